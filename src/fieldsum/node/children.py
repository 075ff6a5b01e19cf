"""A parent's side of its links: admit children, receive their messages, and NACK what is missing.

Retransmission is receiver-initiated. An acknowledgement for every frame would double the messages
of the network, so a parent stays silent unless it has missed something. It acknowledges later, for
a byte, in the header of its own message. Sensors and bases both use this module.
"""

from typing import TYPE_CHECKING, Final

from fieldsum.node import link
from fieldsum.node.budget import ESSENTIAL, IMPORTANT, USEFUL
from fieldsum.node.link import Inbound
from fieldsum.node.mac import CHILD_DATA, REPLY_GUARD_US, SEND_NACK, Mac, Window
from fieldsum.protocol import frames
from fieldsum.protocol.bitstream import BitReader
from fieldsum.protocol.frames import Request
from fieldsum.protocol.health import HealthReport, read_report
from fieldsum.protocol.membership import MAX_MEMBERS, MemberReceiver
from fieldsum.protocol.schedule import LAST_SLOT, LEAD_US, NACKS, POSITIONS

_NACKS_AFTER_MISSES: Final = (NACKS, 5, 2, 1, 0, 1)
"""By the rounds for which a child has been silent. After the last it is forgotten."""
_UNLIST_AFTER_MISSES: Final = 4
_NEW_CHILD_ERROR_US: Final = 4_000

if TYPE_CHECKING:
    from collections.abc import Callable

    Consumer = Callable[[int, list[int], BitReader, bool], bool]
    """Takes a child's id, the sensors in its message, their payload, and whether it is too late to
    ask for more sums. Returns whether it wants more."""


class Child(Inbound):
    def __init__(self, node: int, slot: int, error_us: int) -> None:
        super().__init__(node, slot, error_us)
        self.membership = MemberReceiver()
        self.is_listed = False
        """Its members count among this node's own."""

        # Of this round.
        self.outcome = frames.MISSED
        self.took_orders = False
        self.next_slot = 0
        self.next_frequency = 0
        self.nacks = 0
        self.wanted = 0
        """The flags of the next NACK."""


class Children:
    def __init__(self, mac: Mac, consume: "Consumer") -> None:
        self.all: list[Child] = []
        self.reports: list[HealthReport] = []
        """Heard and not yet passed on."""
        self._has_loop = False
        self._mac = mac
        self._consume = consume
        self._deadline_us = 0
        self._lists: list[list[int]] = []
        self._members = [mac.node]

    def find(self, node: int) -> Child | None:
        for child in self.all:
            if child.node == node:
                return child
        return None

    def restore(self, children: list[tuple[int, int, list[int]]]) -> None:
        """Take up children of which the id, the slot and the members are known."""
        for node, slot, members in children:
            child = Child(node, slot, self._mac.clock.error_us)
            child.membership.assume(members)
            child.is_listed = True
            self.all.append(child)

    def admit(self, request: Request, own_slot: int, has_room: bool) -> int:
        """Take a join request, and return the kind of frame that answers it."""
        slot = self._mac.schedule.slot_under(request.sender, request.slot, own_slot)
        child = self.find(request.sender)
        if slot > LAST_SLOT or (child is None and not has_room):
            return frames.REFUSED
        if child is None:
            self.all.append(Child(request.sender, slot, _NEW_CHILD_ERROR_US))
            self.all[-1].frequency = request.frequency
            return frames.ADOPTED
        child.slot, child.frequency, child.misses = slot, request.frequency, 0
        child.note_lateness(2 * _NEW_CHILD_ERROR_US)
        return frames.ALREADY_A_CHILD

    def note_status(self, node: int, status: frames.Status) -> None:
        """Follow a child to another slot, or forget it if it has another parent."""
        child = self.find(node)
        if child is not None and status.parent != self._mac.node:
            self.drop(node)
        elif child is not None:
            child.slot, child.frequency = status.slot, status.frequency

    def drop(self, node: int) -> None:
        self._stop_asking(node)
        self.all = [child for child in self.all if child.node != node]

    def clear(self) -> None:
        self.all = []

    def push(self, own_slot: int) -> bool:
        """Move the children that would now send too late, as they will. Return whether any did."""
        is_moved = False
        for child in self.all:
            slot = self._mac.schedule.slot_under(child.node, child.slot, own_slot)
            is_moved, child.slot = is_moved or slot != child.slot, slot
        self.all = [child for child in self.all if child.slot <= LAST_SLOT]
        return is_moved

    def unlist(self) -> None:
        """Doubt every child until it is heard again: with no route, it may go elsewhere."""
        for child in self.all:
            child.is_listed, child.misses = False, max(1, child.misses)

    def members(self) -> list[int]:
        """Return this node and all the sensors below it, ascending."""
        lists = [child.membership.members for child in self.all if child.is_listed]
        is_same = len(lists) == len(self._lists)
        for index in range(len(lists)):
            is_same = is_same and lists[index] is self._lists[index]
        if not is_same:
            members = set()
            for each in lists:
                members.update(each)
            self._has_loop = self._mac.node in members
            members.add(self._mac.node)
            self._lists, self._members = lists, sorted(members)[:MAX_MEMBERS]
        return self._members

    def has_loop(self) -> bool:
        """Return whether a child's message has listed this node itself."""
        self.members()
        return self._has_loop

    def open_round(self, deadline_us: int) -> None:
        """Listen for each child's message. Nothing that ends after the deadline is of use."""
        mac, self._deadline_us = self._mac, deadline_us
        for child in self.all:
            child.outcome, child.nacks, child.wanted = frames.MISSED, 0, 0
            child.listen(mac, CHILD_DATA)
            self._plan_nack(child, 1)

    def close_round(self) -> None:
        """Stop listening, and forget the children that have been silent for too long."""
        for child in self.all:
            self._stop_asking(child.node)
            if child.next_slot:
                child.slot, child.frequency = child.next_slot, child.next_frequency
            child.next_slot, child.fragments = 0, {}
            if child.outcome >= frames.MISSED:
                child.misses += 1
                child.is_listed = child.is_listed and child.misses < _UNLIST_AFTER_MISSES
        self.all = [child for child in self.all if child.misses < len(_NACKS_AFTER_MISSES)]

    def send_nack(self, node: int, attempt: int) -> None:
        """Ask a child and its helpers for what is still missing."""
        mac, child, schedule = self._mac, self.find(node), self._mac.schedule
        if child is None:
            return
        held = sum([1 << index for index in child.fragments])
        at_us = mac.now_us + LEAD_US
        is_clear = not mac.would_deafen(at_us, at_us + schedule.reply_us // 3, node)
        if (is_clear or not self._has_time(child, attempt + 2)) and self._send(
            child, attempt, frames.encode_nack(child.wanted, held), at_us, self._reserve(child)
        ):
            child.nacks += 1
            frequency = schedule.data_frequency(node, mac.round, attempt)
            at_us += schedule.reply_us
            mac.expect(
                CHILD_DATA,
                node,
                attempt,
                frequency,
                at_us,
                REPLY_GUARD_US,
                POSITIONS,
                schedule.spacing_us,
            )
        self._plan_nack(child, attempt + 1)

    def hear(self, window: Window, started_us: int, frame: bytes) -> None:
        """Take a fragment whose tag was right, and the message if that completes it."""
        mac, child = self._mac, self.find(window.peer)
        if child is None:
            return
        child.misses = 0
        message = child.take(mac, window, started_us, frame)
        if frames.decode_fragment(frame)[0] == 0:
            header = frames.read_header(BitReader(frame[1:]), mac.round)
            child.next_slot, child.next_frequency = header.next_slot, header.next_frequency
            child.took_orders = header.took_orders
        if message is None:
            return
        child.fragments, reader = {}, BitReader(message)
        header = frames.read_header(reader, mac.round)
        if header.parent_hint != frames.parent_hint(mac.node, mac.round):
            self.drop(child.node)
            return
        if header.route is not None and not header.route.exists():
            child.is_listed = False
            self._stop_asking(child.node)
            return
        present = child.membership.read(reader, mac.round)
        if present is None:
            child.outcome = frames.MEMBERS_UNKNOWN
            child.wanted |= frames.WANT_MEMBERS
            return
        members = child.membership.members
        while members and reader.fixed(1):
            self.reports.append(read_report(reader, members))
        if child.outcome >= frames.MISSED:
            is_repaired = window.attempt != 0 and not child.wanted
            child.outcome = frames.REPAIRED if is_repaired else frames.HEARD
        child.is_listed, attempt = True, max(0, window.attempt) + 1
        is_last = child.wanted & frames.WANT_SUMS != 0 or not self._has_time(child, attempt)
        if present and self._consume(child.node, present, reader, is_last) and not is_last:
            child.wanted |= frames.WANT_SUMS
            return
        self._stop_asking(child.node)
        if header.wants_ack and self._has_time(child, attempt):
            body = frames.encode_nack(frames.WANT_NOTHING, 0)
            self._send(child, attempt, body, self._nack_us(child, attempt), IMPORTANT)

    def _send(self, child: Child, attempt: int, body: bytes, at_us: int, reserve: int) -> bool:
        mac = self._mac
        frame = mac.signer.seal(mac.round, child.node, link.nack_context(attempt), body)
        frequency = mac.schedule.data_frequency(child.node, mac.round, attempt)
        return mac.send_sealed(frequency, frame, at_us, reserve)

    def _plan_nack(self, child: Child, attempt: int) -> None:
        if child.nacks < _NACKS_AFTER_MISSES[child.misses] and self._has_time(child, attempt):
            at_us = self._nack_us(child, attempt) - LEAD_US
            if at_us >= self._mac.now_us:  # A node that has just started may be too late.
                self._mac.set_timer(at_us, SEND_NACK, child.node, attempt)

    def _has_time(self, child: Child, attempt: int) -> bool:
        end_us = self._nack_us(child, attempt) + self._mac.schedule.exchange_us
        return attempt <= NACKS and end_us <= self._deadline_us

    def _nack_us(self, child: Child, attempt: int) -> int:
        """Return when a NACK is due. It is by this node's clock, which the child follows."""
        mac, schedule = self._mac, self._mac.schedule
        sent_us = schedule.data_us(child.node, child.slot, mac.round)
        return mac.clock.local_us(sent_us + schedule.nack_us(child.node, mac.round, attempt))

    def _reserve(self, child: Child) -> int:
        """Return the priority of a NACK, which follows the share of the load that is at stake."""
        if child.misses > 1:
            return USEFUL
        is_minor = 4 * len(child.membership.members) < len(self.members())
        return IMPORTANT if is_minor and child.is_listed and not self._mac.is_base else ESSENTIAL

    def _stop_asking(self, node: int) -> None:
        self._mac.cancel_timer(SEND_NACK, node)
        self._mac.close_windows(CHILD_DATA, node)
