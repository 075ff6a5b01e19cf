"""What the parent, the child and the helpers of one link share: fragments, guards and turns.

A child sends its message once. Its parent and its **helpers** listen. If the parent misses any of
it, it sends a NACK, and those who hold the message answer in turn. A helper's path to the parent
fades independently of the child's, so the repair works through a fade that outlasts the round.
Only the parent that the message names adds it, however many repeat it.
"""

from typing import Final

from fieldsum.node.mac import NACK_FOR_ME, NACK_FOR_WARD, REPLY_GUARD_US, Mac, Window
from fieldsum.protocol import frames
from fieldsum.protocol.keys import TAG_BYTES
from fieldsum.protocol.schedule import NACKS, POSITIONS, hint

COPY: Final = -1
"""The attempt that is sent unasked, by a sensor that has had little else to send."""
COPYING_LOAD: Final = 8
"""From this load a copy is too long, and such a sensor acknowledges a child instead."""
CHILD_SEAT: Final = 0
"""A child's helpers have the seats after it."""
STRANGER_GUARD_US: Final = 8_000
_LEAST_GUARD_US: Final = 1_500
_WIDEST_GUARD_US: Final = 100_000
_MISS_GUARD_US: Final = 3_000
_PLAIN_NACKS: Final = 2
"""So many NACKs for one fragment are answered by one helper, and later ones by two."""
FIRST_RELAY: Final = 2
"""From this attempt, a helper that lacks the message passes the NACK on to the child."""


def first_frequency(node: int) -> int:
    """Return the frequency on which a sensor sends until it has found a better one."""
    return hint(node, 0, frames.FREQUENCY_BITS)


def stranger_guard_us(mac: Mac) -> int:
    """Return how early or late a frame may be, from a node whose clock this one does not follow."""
    return STRANGER_GUARD_US + mac.clock.uncertainty_us(mac.now_us)


class Peer:
    """Another node to which this one listens: when it sends, and how punctually."""

    def __init__(self, node: int, slot: int, error_us: int) -> None:
        self.node = node
        self.slot = slot
        self.frequency = first_frequency(node)
        """Of the first attempt at its message."""
        self.error_us = error_us
        """The largest recent error in the time of its frames."""
        self.misses = 0
        """Frames in a row that were due and did not come."""

    def tuning(self, mac: Mac) -> int:
        return self.frequency % mac.settings.frequencies

    def note_lateness(self, late_us: int) -> None:
        self.error_us = max(self.error_us // 2, abs(late_us))

    def guard_us(self, mac: Mac) -> int:
        """Return how early or late its next frame may be."""
        guard_us = _LEAST_GUARD_US + self.error_us * 3 // 2 + _MISS_GUARD_US * self.misses
        return min(guard_us, _WIDEST_GUARD_US) + 2 * mac.clock.uncertainty_us(mac.now_us)


class Inbound(Peer):
    """A sender whose whole message this node collects, as its parent or as a helper."""

    def __init__(self, node: int, slot: int, error_us: int) -> None:
        super().__init__(node, slot, error_us)
        self.due_us = 0
        """When this round's message is to start."""
        self.count = 1
        """The fragments in its latest message."""
        self.fragments: dict[int, bytes] = {}
        """This round's frames, by index."""

    def listen(self, mac: Mac, purpose: int) -> None:
        """Open this round's windows: for as many fragments as last time, or for a copy."""
        schedule, guard_us, gap_us = mac.schedule, self.guard_us(mac), mac.schedule.spacing_us
        self.fragments = {}
        self.due_us = mac.clock.local_us(schedule.data_us(self.node, self.slot, mac.round))
        count = self.count if 4 * guard_us < gap_us else 1
        mac.expect(purpose, self.node, 0, self.tuning(mac), self.due_us, guard_us, count, gap_us)
        if self.count == 1:
            frequency = schedule.data_frequency(self.node, mac.round, COPY)
            at_us = self.due_us + schedule.copy_us
            mac.expect(purpose, self.node, COPY, frequency, at_us, min(guard_us, gap_us // 4))

    def take(self, mac: Mac, window: Window, started_us: int, frame: bytes) -> bytes | None:
        """Keep a frame whose tag was right. Return the message, if this completes it."""
        index, count = frames.decode_fragment(frame)
        purpose, gap_us = window.purpose, mac.schedule.spacing_us
        if count != self.count:
            self.count, self.fragments = count, {}
        if window.attempt == 0 and not self.fragments:
            late_us = started_us - index * gap_us - self.due_us
            self.note_lateness(late_us)
            self.due_us += late_us
            mac.close_windows(purpose, self.node)
            frequency, at_us, left = window.listen.frequency, started_us + gap_us, count - 1 - index
            mac.expect(purpose, self.node, 0, frequency, at_us, REPLY_GUARD_US, left, gap_us)
        self.fragments[index] = frame
        if len(self.fragments) < count:
            return None
        mac.close_windows(purpose, self.node)
        return b"".join([self.fragments[each][1:-TAG_BYTES] for each in range(count)])


def nack_context(attempt: int) -> int:
    """Return what a NACK is signed with. It is signed as from the child, which all three know."""
    return frames.NACK + attempt


def turns(seat: int, seats: int, attempt: int, missing: list[int]) -> list[tuple[int, int]]:
    """Return the position and the fragment of each answer that a seat gives to a NACK.

    Helpers answer first, in rotation, and then the child.
    """
    helpers, order = seats - 1, [CHILD_SEAT] * POSITIONS
    if helpers:
        order[0], order[1] = 1 + (attempt - 1) % helpers, 1 + (attempt - 1 + helpers // 2) % helpers
    if attempt <= _PLAIN_NACKS and len(missing) == 1:
        order[1] = -1
    answers: list[tuple[int, int]] = []
    for position in range(POSITIONS if missing else 0):
        fragment = missing[(attempt + position) % len(missing)]
        if order[position] == seat and fragment not in [answer[1] for answer in answers]:
            answers.append((position, fragment))
    return answers


def await_answers(mac: Mac, purpose: int, child: int, attempt: int, at_us: int, first: int) -> None:
    """Listen for the answers to the NACK that starts at `at_us`, from the `first` position on."""
    schedule, gap_us, count = mac.schedule, mac.schedule.spacing_us, POSITIONS - first
    frequency = schedule.data_frequency(child, mac.round, attempt)
    at_us += schedule.reply_us + first * gap_us
    mac.expect(purpose, child, attempt, frequency, at_us, REPLY_GUARD_US, count, gap_us)


class Repair:
    """One seat's windows for the NACKs of one message.

    Most messages need none, so it listens for only a few beyond the last that it has heard. A NACK
    that a helper passes on is numbered `NACKS` higher.
    """

    def __init__(
        self, child: int, seat: int, seats: int, sent_us: int, guard_us: int, last_us: int
    ):
        self._child = child
        self._seat = seat
        self._seats = seats
        self._sent_us = sent_us
        self._guard_us = guard_us
        self._last_us = last_us
        """No exchange that ends after this is of use."""

    def listen(self, mac: Mac, heard: int, direct: int, relayed: int = 0) -> None:
        """Listen for so many NACKs from the parent, and from helpers, after attempt `heard`."""
        schedule, is_child = mac.schedule, self._seat == CHILD_SEAT
        purpose = NACK_FOR_ME if is_child else NACK_FOR_WARD
        mac.close_windows(purpose, self._child)
        for attempt in range(heard + 1, NACKS + 1):
            at_us = self._sent_us + schedule.nack_us(self._child, mac.round, attempt)
            if direct + relayed == 0 or at_us + schedule.exchange_us > self._last_us:
                break
            frequency = schedule.data_frequency(self._child, mac.round, attempt)
            if direct and (is_child or turns(self._seat, self._seats, attempt, [0])):
                mac.expect(purpose, self._child, attempt, frequency, at_us, self._guard_us)
                direct -= 1
            if relayed and attempt >= FIRST_RELAY:
                at_us += schedule.reply_us
                mac.expect(purpose, self._child, NACKS + attempt, frequency, at_us, self._guard_us)
                relayed -= 1
