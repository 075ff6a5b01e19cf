"""Limit what a node sends in any hour.

No sensor may send more than three times the median sensor's messages. Every sensor, whatever its
state, sends a message in each round and a beacon in every third, so the median is at least that
many. A sensor that keeps under three times as many keeps the promise without knowing anything of
the others. What is left after its scheduled frames are its **extras**: NACKs, repeats and joins.
A few are held back for the hour after a restart, when a sensor cannot know what it has sent.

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

FEWEST_EXTRAS: Final = 4
_LIGHT_LOAD: Final = 8
_MARGIN_US: Final = 1_000_000
_RESTART_SHARE: Final = 8
"""One extra in so many is held back for a restart."""


def is_exempt(load: int, hops: int) -> bool:
    """Return whether a sensor need not keep to the floor, because its message is dear to copy.

    It has more descendants than ancestors, and fewer than half of any tree can have that.
    """
    return load > hops + _LIGHT_LOAD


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
        spare = 3 * (fewest + FEWEST_EXTRAS) - most
        self._round_us = schedule.round_us
        self._latest_us: list[int] = []
        """When the last few extras were sent."""
        self._after_restart = spare // _RESTART_SHARE
        self.extras = spare - self._after_restart
        """Messages in an hour, beyond the scheduled ones."""
        self._spent_us: list[int] = []

    def assume_spent(self, now_us: int) -> None:
        """Count the hour that a restart has erased as spent, but for the part held back.

        That part is released evenly over the hour, so restarting again gains nothing.
        """
        held = self._after_restart
        self._spent_us = [now_us - HOUR_US * (held - each) // (held + 1) for each in range(held)]
        self._spent_us += [now_us] * (self.extras - held)

    def left(self, now_us: int) -> int:
        """Return how many extra messages may still be sent."""
        spent_us = self._spent_us
        while spent_us and spent_us[0] < now_us - HOUR_US - _MARGIN_US:
            spent_us.pop(0)
        return self.extras - len(spent_us)

    def allows(self, now_us: int, reserve: int) -> bool:
        return 12 * self.left(now_us) > reserve * self.extras

    def spend(self, at_us: int, round_: int, air_us: int, reserve: int) -> bool:
        """Count a frame that is to be sent at `at_us`, or return False if it may not be."""
        if reserve != SCHEDULED:
            if not self.allows(at_us, reserve):
                return False
            self._spent_us.append(at_us)
            self._latest_us = self._latest_us[1:] + [at_us]  # noqa: RUF005
        return True

    def begin(self, now_us: int) -> None:
        """Start to count, as if the extras of the last hour had been evenly spaced."""
        self._latest_us = [now_us - each * self._round_us for each in range(FEWEST_EXTRAS, 0, -1)]

    def is_idle(self, next_us: int) -> bool:
        """Return whether some hour will hold too few extras, unless one is sent before `next_us`."""
        for index, at_us in enumerate(self._latest_us):
            if at_us + HOUR_US + _MARGIN_US < next_us + index * self._round_us:
                return True
        return False


class AirtimeBudget(Budget):
    """A base's budget. It has no battery, and is limited only by the legal duty cycle."""

    def __init__(self, schedule: Schedule) -> None:
        super().__init__(schedule)
        self._allowed_us = DUTY_US * 9 // 10 // (HOUR_US // schedule.round_us + 2)
        self._round = -1
        self._used_us = 0

    def allows(self, now_us: int, reserve: int) -> bool:
        return True

    def spend(self, at_us: int, round_: int, air_us: int, reserve: int) -> bool:
        """Share the hour equally between its rounds, so that a restart cannot overspend it."""
        if round_ != self._round:
            self._round, self._used_us = round_, 0
        allowed_us = self._allowed_us * (11 - reserve) // 12
        if reserve != SCHEDULED and self._used_us + air_us > allowed_us:
            return False
        self._used_us += air_us
        return True
