"""When, and on which frequency, each frame of a round is sent.

The schedule is autonomous, as in Orchestra (Duquennoy et al. 2015): a node's cells follow from its
id and the round, so whoever knows the id can listen. A round has three phases:

    | join requests | beacons, and updates outwards from the base | data, inwards | close |
    0              3%                                            18%             96%

A node's **slot** says when it sends its data: 0 for a base, which is last, and higher than its
parent's for a sensor. Its **hops** from the base say when it sends an update. So data crosses the
whole tree inwards in one round, and an update crosses 16 hops outwards.

All times are network time, in microseconds.
"""

from typing import TYPE_CHECKING, Final

from fieldsum.protocol.hardware import COMPUTE_US
from fieldsum.protocol.settings import Settings

if TYPE_CHECKING:
    from mypy_extensions import i64

HOUR_US: Final = 3_600_000_000
LONGEST_ROUND_US: Final = 600_000_000
"""Where readings are wanted less often, the radio keeps several rounds for each."""
LAST_SLOT: Final = 255
RENDEZVOUS: Final = 0
"""The frequency of every second round's beacons, on which a sensor with no clock listens."""
LEAD_US: Final = COMPUTE_US + 5_000
"""How far ahead a frame is committed, with a margin for the crystal's error."""
BEACON_ROUNDS: Final = 3
"""A sensor sends one beacon in so many rounds."""
EXTRA_BEACONS_US: Final = 800_000
"""Extra beacons all start in so short a time, on `RENDEZVOUS`, that waiting for them is cheap."""
MAX_FRAGMENTS: Final = 8
NACKS: Final = 9
"""The most that a parent sends for one message."""
POSITIONS: Final = 3
"""The frames that may answer one NACK."""
UPDATE_COPIES: Final = 2
BASE_COPIES: Final = 2
"""A base has no helpers and no battery, so it sends its acknowledgements twice."""
JOIN_CELLS: Final = 4
INVITED_CELLS: Final = 16
"""The cells for join requests at the start of a round, and after an invitation."""

_MOST_STEPS: Final = 16
_MESSAGE_US: Final = 1_000_000
"""The time for all the fragments of one message."""
_LONGEST_JOIN_BYTES: Final = 16
_JOIN_BYTES: Final = 10
_CELL_MARGIN_US: Final = 10_000
_GAP_PERMILLE: Final = 16
_ROOT_SLOTS: Final = 48
"""A base hears all its children, so they spread over this many slots."""
_TIME, _FREQUENCY, _RETRY, _JOIN, _BEACON, _UPDATE, _HINT, _GAP, _CHOICE = range(1, 10)


def mix(first: int, second: int, third: int) -> int:
    """Hash three numbers to 31 bits. No product exceeds 62 bits."""
    # The annotations do nothing at run time. Compiled, they keep the products in registers.
    one: i64 = first
    two: i64 = second
    three: i64 = third
    state: i64 = (one * 0x2C1B3C6D + two * 0x297A2D39 + three * 0x1B873593) & 0x7FFFFFFF
    state = ((state ^ state >> 15) * 0x2C1B3C6D) & 0x7FFFFFFF
    state = ((state ^ state >> 13) * 0x297A2D39) & 0x7FFFFFFF
    return state ^ state >> 16


def hint(node: int, salt: int, bits: int) -> int:
    """Return a hash of an id, which names a node on the air in a few bits."""
    return mix(node, salt, _HINT) & ((1 << bits) - 1)


def choice(node: int, round_: int, purpose: int, limit: int) -> int:
    """Return a pseudo-random number in `range(limit)`."""
    return mix(node, round_, _CHOICE + (purpose << 8)) % limit


def has_beacon(node: int, round_: int) -> bool:
    """Return whether it is a sensor's turn to send a beacon. A base sends one in every round."""
    return (node + round_) % BEACON_ROUNDS == 0


class Schedule:
    def __init__(self, settings: Settings) -> None:
        self.round_us = round_us = settings.round_us
        self._frequencies = settings.frequencies
        self._hour_rounds = HOUR_US // round_us
        self.joins_us = round_us * 3 // 100
        self.control_us = round_us * 18 // 100
        self._close_us = round_us * 96 // 100
        self._slot_us = (self._close_us - self.control_us) // (LAST_SLOT + 1)
        self.spacing_us = settings.air_us(settings.max_frame_bytes) + 10_000
        """Between the fragments of a message, and between the answers to one NACK."""
        self.reply_us = settings.air_us(_LONGEST_JOIN_BYTES) + LEAD_US
        """From the start of a NACK or a join request to the start of its answer."""
        self.fragments = max(2, min(MAX_FRAGMENTS, _MESSAGE_US // self.spacing_us))
        self.copy_us = (self.fragments - 1) * self.spacing_us + LEAD_US // 2
        """From a message to its copy."""
        self.jitter_us = max(self._slot_us, 2 * self.fragments * self.spacing_us)
        """How far into its slot a message may start."""
        self._first_nack_us = self.fragments * self.spacing_us + LEAD_US
        self.exchange_us = self.reply_us + POSITIONS * self.spacing_us
        """A NACK and its answers."""
        self._nack_period_us = self.exchange_us + LEAD_US + self.reply_us
        needed_us = self.jitter_us + self._first_nack_us + 2 * self._nack_period_us
        self.least_gap = needed_us // self._slot_us + 1
        """The slots between a child and its parent that leave time for two NACKs."""
        self.cell_us = settings.air_us(_JOIN_BYTES) + _CELL_MARGIN_US
        self._answer_us = 2 * self.reply_us
        least_step_us = 3 * (INVITED_CELLS * self.cell_us + self._answer_us)
        self.steps = max(1, min(_MOST_STEPS, (self.control_us - self.joins_us) // least_step_us))
        """The hops that an update crosses in one round."""
        self._step_us = (self.control_us - self.joins_us) // self.steps

    # Slots.

    def preferred_slot(self, node: int, parent_slot: int) -> int:
        """Return the slot that a sensor would like. It may be beyond `LAST_SLOT`.

        The gap is a share of the slots that are left: widest near the base, where most is at
        stake, and narrower as a path grows, so that about 50 hops fit.
        """
        draw = mix(node, 0, _GAP)
        if parent_slot == 0:
            return 2 * self.least_gap + draw % _ROOT_SLOTS
        return (
            parent_slot
            + self.least_gap
            + (LAST_SLOT - parent_slot) * (_GAP_PERMILLE + draw % (2 * _GAP_PERMILLE)) // 1000
        )

    def slot_under(self, node: int, slot: int, parent_slot: int) -> int:
        """Return a sensor's slot under a parent: as it was, unless that would be too late.

        Both ends of a link apply this rule, so a parent that moves needs no answer. A slot of 0
        stands for none.
        """
        if slot == 0:
            return self.preferred_slot(node, parent_slot)
        least = parent_slot + self.least_gap
        return slot if slot >= least else least + mix(node, 0, _GAP) % 2

    # Data. Times repeat every hour, so that each hour holds the same number of messages.

    def data_us(self, node: int, slot: int, round_: int) -> int:
        """Return when a node sends its message."""
        jitter_us = mix(node, round_ % self._hour_rounds, _TIME) % self.jitter_us if slot else 0
        return round_ * self.round_us + self._close_us - slot * self._slot_us + jitter_us

    def nack_us(self, node: int, round_: int, attempt: int) -> int:
        """Return the time from a node's message to its parent's NACK, counted from 1.

        It is jittered, or two nodes whose messages collided would collide in every repeat.
        """
        jitter_us = mix(node, round_, _RETRY + (attempt << 8)) % self.reply_us
        return self._first_nack_us + (attempt - 1) * self._nack_period_us + jitter_us

    def data_frequency(self, node: int, round_: int, attempt: int) -> int:
        """Return the frequency of a copy, or of a NACK and its answers. These hop."""
        count, draw = self._frequencies, mix(node, round_, _FREQUENCY)
        return (draw + attempt * (1 + (draw >> 16) % max(1, count - 1))) % count

    # Control.

    def join_us(self, node: int, round_: int) -> int:
        """Return the first of a sensor's cells for join requests. A base listens at any time."""
        span_us = max(1, self.joins_us - JOIN_CELLS * self.cell_us - 2 * self._answer_us)
        return round_ * self.round_us + self._answer_us + mix(node, round_, _JOIN) % span_us

    def beacon_us(self, node: int, round_: int, is_extra: bool = False) -> int:
        """Return when a node sends its beacon, or an extra one in a round in which it has none."""
        span_us = (
            EXTRA_BEACONS_US if is_extra else self.control_us - self.joins_us - self._answer_us
        )
        offset_us = mix(node, round_ % self._hour_rounds, _BEACON) % span_us
        return round_ * self.round_us + self.joins_us + offset_us

    def orders_us(self, root: int, round_: int) -> int:
        """Return when a base sends a root its orders, if there are any."""
        return self.beacon_us(root + _HINT, round_)

    def beacon_frequency(self, round_: int) -> int:
        """Return the frequency of all of a round's beacons, so that one scan hears them all."""
        return round_ // 2 % self._frequencies if round_ % 2 else RENDEZVOUS

    def step_us(self, hops: int, round_: int) -> int:
        """Return when the nodes at this depth begin to send their updates."""
        return round_ * self.round_us + self.joins_us + hops % self.steps * self._step_us

    def whole_steps(self, time_us: int) -> tuple[int, int]:
        """Return the nearest whole number of steps to a time, and what is left over."""
        steps = (time_us + self._step_us // 2) // self._step_us
        return steps, time_us - steps * self._step_us

    def update_us(self, node: int, hops: int, round_: int, copy: int = 0) -> int:
        """Return when a node sends an update, if it has one: in the first half of its step."""
        span_us = max(1, self._step_us // 2 - UPDATE_COPIES * self.reply_us - LEAD_US)
        offset_us = LEAD_US + mix(node, round_, _UPDATE) % span_us + copy * self.reply_us
        return self.step_us(hops, round_) + offset_us

    def choosing_us(self, hops: int, round_: int) -> int:
        """Return when a sensor chooses among the invitations of this step."""
        return self.step_us(hops, round_) + self._step_us // 2

    def invited_us(self, node: int, hops: int, round_: int) -> int:
        """Return the first of the cells for join requests that follow a node's invitation."""
        span_us = max(1, self._step_us // 2 - INVITED_CELLS * self.cell_us - 2 * self._answer_us)
        return self.choosing_us(hops, round_) + self.reply_us + mix(node, round_, _JOIN) % span_us

    def control_frequency(self, node: int, round_: int, copy: int = 0) -> int:
        """Return the frequency of a node's update, and of the join requests that it answers."""
        return (mix(node, round_, _UPDATE) // 256 + 3 * copy) % self._frequencies
