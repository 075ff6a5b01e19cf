"""Limit what a node sends in any hour.

No sensor may send more than three times the median sensor's messages. So every sensor, whatever its
state, sends at least a **floor** of messages in any hour, and never more than three times as many.
That keeps the promise without knowing anything of the others.

The floor is a message in each round, a beacon in every third, and a few **extras**: NACKs, repeats
and joins. A sensor with too few of those sends a copy of its message or, if it is a relay, an
acknowledgement: journal/the-message-budget.md says what they buy. A sensor that restarts cannot
know what it has sent, so the cap is kept by a token bucket, which a restart empties.

A sender says how important a frame is by a **reserve**: the share of the hour's extras, in
twelfths, that must be left for more important ones.
"""

from typing import Final

from fieldsum.protocol.hardware import DUTY_US
from fieldsum.protocol.schedule import BEACON_ROUNDS, HOUR_US, Schedule

SCHEDULED: Final = -1
"""The round's message and the beacon, for which room is always kept."""
ESSENTIAL: Final = 0
IMPORTANT: Final = 2
USEFUL: Final = 4
OPTIONAL: Final = 6

FEWEST_EXTRAS: Final = 5
"""In an hour. Each raises the cap by three: see journal/the-message-budget.md."""
_MARGIN_US: Final = 1_000_000
"""For the crystal's error. The floor and the cap hold over an hour that is this much longer."""
_SCHEDULED_TOKENS: Final = 2
"""The last tokens are for the round's message and the beacon."""
_SPARE_TOKENS: Final = 5
"""In the hour after a restart, it may send so many more messages than the floor."""
_RECOVERING_EXTRAS: Final = 8
"""Its reserves are shares of so many, or it would send no update and recruit no helper."""
_RESTART_SHARE: Final = 8
"""One extra in so many is held back."""


def _in_an_hour(period_us: int, jitter_us: int) -> tuple[int, int]:
    """Return the fewest and the most frames in an hour, of one that is sent in every period."""
    if HOUR_US % period_us == 0:  # The schedule's jitter repeats every hour.
        return HOUR_US // period_us, HOUR_US // period_us
    return (HOUR_US - jitter_us) // period_us, (HOUR_US + jitter_us) // period_us + 1


def scheduled_frames(schedule: Schedule) -> tuple[int, int]:
    """Return the fewest and the most scheduled frames that a sensor sends in an hour."""
    data = _in_an_hour(schedule.round_us, schedule.jitter_us)
    beacons = _in_an_hour(BEACON_ROUNDS * schedule.round_us, schedule.control_us)
    return data[0] + beacons[0], data[1] + beacons[1] + 1  # A move to an earlier slot adds one.


class Budget:
    """A sensor's budget, which is counted in messages."""

    def __init__(self, schedule: Schedule) -> None:
        fewest, most = scheduled_frames(schedule)
        self.floor = fewest + FEWEST_EXTRAS
        spare = 3 * self.floor - most
        self._round_us = schedule.round_us
        self.extras = spare - spare // _RESTART_SHARE
        """Messages in an hour, beyond the scheduled ones."""
        self._spent_us: list[int] = []
        self._refill_us = (HOUR_US + _MARGIN_US) // (self.floor + _SPARE_TOKENS) + 1
        self._depth = 2 * self.floor - _SPARE_TOKENS
        """The bucket gains a token in that time, and holds this many: an hour's is the cap."""
        self._sent_us: list[int] = []
        """When it sent its last messages of any kind, ascending."""
        self._started_us = 0
        self._has_restarted = False

    def start(self, now_us: int, has_restarted: bool) -> None:
        """Begin to count. The hour that a restart has erased is taken to have been spent."""
        self._started_us, self._has_restarted = now_us, has_restarted

    def left(self, now_us: int) -> int:
        """Return how many extra messages may still be sent."""
        spent_us = self._spent_us
        while spent_us and spent_us[0] < now_us - HOUR_US - _MARGIN_US:
            spent_us.pop(0)
        left, tokens = self.extras - len(spent_us), self._tokens(now_us)
        if self.is_recovering(now_us):
            return min(left, tokens)
        return left if tokens > _SCHEDULED_TOKENS else 0

    def allows(self, now_us: int, reserve: int) -> bool:
        share = _RECOVERING_EXTRAS if self.is_recovering(now_us) else self.extras
        return 12 * self.left(now_us) > reserve * share

    def spend(self, at_us: int, round_: int, air_us: int, reserve: int) -> bool:
        """Count a frame that is to be sent at `at_us`, or return False if it may not be."""
        if not (self._tokens(at_us) > 0 if reserve == SCHEDULED else self.allows(at_us, reserve)):
            return False
        if reserve != SCHEDULED:
            self._spent_us.append(at_us)
        self._sent_us = sorted(self._sent_us + [at_us])[-3 * self.floor :]  # noqa: RUF005
        return True

    def due_us(self, is_paced: bool) -> int:
        """Return when it must send again to keep to the floor: at the latest, or evenly paced."""
        sent_us, owed = self._sent_us, self.floor - len(self._sent_us)
        due_us = self._started_us + HOUR_US - owed * _MARGIN_US
        if owed <= 0:
            due_us = sent_us[-self.floor] + HOUR_US + _MARGIN_US
        last_us = sent_us[-1] if sent_us else self._started_us
        return min(due_us, last_us + (HOUR_US - _MARGIN_US) // self.floor) if is_paced else due_us

    def is_idle(self, next_us: int) -> bool:
        """Return whether an hour will hold too few extras, unless one is sent before `next_us`."""
        latest_us = self._spent_us[-FEWEST_EXTRAS:]
        for index, at_us in enumerate(latest_us):
            if at_us + HOUR_US + _MARGIN_US < next_us + index * self._round_us:
                return True
        return len(latest_us) < FEWEST_EXTRAS

    def is_recovering(self, now_us: int) -> bool:
        """Return whether it restarted within the hour, and so has only a few tokens."""
        return self._has_restarted and now_us <= self._started_us + HOUR_US + _MARGIN_US

    def _tokens(self, now_us: int) -> int:
        """Return how many more messages of any kind every stretch of the last hour has room for."""
        sent_us, tokens = self._sent_us, self._depth
        if self.is_recovering(now_us):
            tokens = (now_us - self._started_us) // self._refill_us - len(sent_us)
        for count in range(1, len(sent_us) + 1):
            age_us = max(0, now_us - sent_us[-count])
            if age_us > HOUR_US + _MARGIN_US:
                break
            tokens = min(tokens, self._depth + age_us // self._refill_us - count)
        return tokens


class AirtimeBudget(Budget):
    """A base's budget. It has no battery, and is limited only by the legal duty cycle."""

    def __init__(self, schedule: Schedule) -> None:
        super().__init__(schedule)
        self._allowed_us = DUTY_US * 9 // 10 // (HOUR_US // schedule.round_us + 2)
        self._round = -1
        self._used_us = 0
        self._scheduled_us = 0

    def allows(self, now_us: int, reserve: int) -> bool:
        return True

    def spend(self, at_us: int, round_: int, air_us: int, reserve: int) -> bool:
        """Share the hour equally between its rounds, so that a restart cannot overspend it."""
        if round_ != self._round:
            # The acknowledgements come last in a round, so they are paid for in the next.
            self._round, self._used_us, self._scheduled_us = round_, self._scheduled_us, 0
        allowed_us = self._allowed_us * (11 - reserve) // 12
        if reserve != SCHEDULED and self._used_us + air_us > allowed_us:
            return False
        self._used_us += air_us
        self._scheduled_us += air_us if reserve == SCHEDULED else 0
        return True
