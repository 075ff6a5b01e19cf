"""A child's side of its link: compose the round's message, send it, and send it again if asked."""

from typing import Final

from fieldsum.node import link
from fieldsum.node.aggregator import Aggregator
from fieldsum.node.budget import ESSENTIAL, SCHEDULED, USEFUL
from fieldsum.node.mac import Mac
from fieldsum.protocol import frames
from fieldsum.protocol.bitstream import BitWriter
from fieldsum.protocol.frames import Header
from fieldsum.protocol.health import HealthReport
from fieldsum.protocol.membership import MemberSender
from fieldsum.protocol.schedule import NACKS, POSITIONS

_DIRECT_NACKS: Final = 3
_RELAYED_NACKS: Final = 4
"""It listens for so many from its parent, and so many from its helpers."""
_MOST_FRAGMENTS: Final = 4
"""Every fragment must arrive, at every hop, so a longer message is more often lost."""
_BACKLOG: Final = 6


class Uplink:
    def __init__(self, mac: Mac, aggregator: Aggregator) -> None:
        self.membership = MemberSender()
        self.seats = 1
        """This sensor and its helpers."""
        self.frequency = 0
        self.has_readings = False
        """The last message was to carry readings."""
        self._mac = mac
        self._aggregator = aggregator
        self._chunk_bytes = mac.settings.max_frame_bytes - frames.FRAGMENT_OVERHEAD_BYTES
        aggregator.fragment_bits = 8 * self._chunk_bytes
        self._header = Header(0)
        self._members: list[int] = []
        self._reports: list[HealthReport] = []
        self.reported: list[HealthReport] = []
        """Those that the last message held."""
        self._is_root = False
        self._flags = 0
        """Those of a NACK that the present message already satisfies."""
        self._chunks: list[bytes] = []
        self._repair = link.Repair(0, 0, 1, 0, 0, 0)

    def send(
        self,
        at_us: int,
        header: Header,
        members: list[int],
        reports: list[HealthReport],
        is_root: bool,
    ) -> None:
        """Send the round's message. With no `members` it is a header alone."""
        mac = self._mac
        self._header, self._members, self._reports, self._is_root = (
            header,
            members,
            reports,
            is_root,
        )
        self._flags = 0
        self._compose()
        for index in range(len(self._chunks)):
            self._send_fragment(0, index, at_us + index * mac.schedule.spacing_us)
        is_short = len(self._chunks) == 1 and len(members) < link.COPYING_LOAD
        if is_short and mac.budget.is_idle(at_us + mac.schedule.round_us):
            self._send_fragment(link.COPY, 0, at_us + mac.schedule.copy_us)

    def await_nacks(self, sent_us: int, guard_us: int, last_us: int) -> None:
        node = self._mac.node
        self._repair = link.Repair(node, link.CHILD_SEAT, self.seats, sent_us, guard_us, last_us)
        self._listen(0)

    def answer(self, attempt: int, started_us: int, flags: int, held: int) -> None:
        """Send what a NACK asks for. Helpers cannot if it wants a message that they never heard."""
        schedule = self._mac.schedule
        if attempt > NACKS:
            attempt, started_us = attempt - NACKS, started_us - schedule.reply_us
        self._listen(attempt)
        if flags & ~self._flags:
            if flags & ~self._flags & frames.WANT_MEMBERS:
                self.membership.reset()
            self._flags |= flags
            self._compose()
            held = 0
        missing = [index for index in range(len(self._chunks)) if not held >> index & 1]
        turns = list(enumerate(missing[:POSITIONS]))
        if not flags:
            turns = link.turns(link.CHILD_SEAT, self.seats, attempt, missing)
        for position, index in turns:
            at_us = started_us + schedule.reply_us + position * schedule.spacing_us
            self._send_fragment(attempt, index, at_us)

    def _listen(self, heard: int) -> None:
        relayed = _RELAYED_NACKS if self.seats > 1 else 0
        self._repair.listen(self._mac, heard, _DIRECT_NACKS + _RELAYED_NACKS - relayed, relayed)

    def _send_fragment(self, attempt: int, index: int, at_us: int) -> None:
        mac = self._mac
        body = frames.encode_fragment(index, len(self._chunks), self._chunks[index])
        frequency = self.frequency % mac.settings.frequencies
        if attempt:
            frequency = mac.schedule.data_frequency(mac.node, mac.round, attempt)
        mac.send(frequency, 0, body, at_us, ESSENTIAL if attempt or index else SCHEDULED)

    def _compose(self) -> None:
        """Fill as many fragments as the budget allows: members first, and then readings."""
        mac, writer, size = self._mac, BitWriter(), self._chunk_bytes
        self._header.write(writer, mac.round)
        self.reported = []
        # The first fragment is scheduled, unless it answers a NACK.
        affordable = max(1, mac.budget.left(mac.now_us) + (0 if self._flags else 1))
        room = 8 * min(mac.schedule.fragments, _MOST_FRAGMENTS, affordable) * size - 1
        if self._members:
            most = room - writer.length - 2
            writer.extend(self.membership.write_members(self._members, mac.round, most))
            members = self.membership.members
            absent, payload = self._fit_readings(members, room - writer.length)
            writer.extend(absent)
            if members:
                self._write_reports(writer, members, payload.length + 1, room)
            writer.extend(payload)
        message = writer.to_bytes()
        self._chunks = [message[at : at + size] for at in range(0, len(message), size)]

    def _write_reports(self, writer: BitWriter, members: list[int], rest: int, room: int) -> None:
        """Write the reports that fit beside so many more bits: a backlog gets one more fragment."""
        mac, used = self._mac, writer.length + rest
        spare = -used % (8 * self._chunk_bytes)
        if len(self._reports) >= _BACKLOG and mac.budget.allows(mac.now_us, USEFUL):
            spare = min(room - used, spare + 8 * self._chunk_bytes)
        for each in self._reports:
            report = BitWriter()
            if each.sensor in members:
                report.fixed(1, 1)
                each.write(report, members)
            spare -= report.length
            if spare < 0:
                break
            writer.extend(report)
            self.reported.append(each)
        writer.fixed(0, 1)

    def _fit_readings(self, members: list[int], room: int) -> tuple[BitWriter, BitWriter]:
        """Return the absent members and the payload. Each reading left out lengthens the first."""
        held = self._aggregator.held
        max_bits = room - self.membership.write_absent([m for m in members if m in held]).length
        allowed = set(members) if sum(m in held for m in members) < len(held) else None
        is_rich = self._flags & frames.WANT_SUMS != 0
        while self.has_readings and max_bits > 0:
            ids, payload = self._aggregator.encode(max_bits, self._is_root, is_rich, allowed)
            absent = self.membership.write_absent(ids)
            if absent.length + payload.length <= room:
                return absent, payload
            max_bits = min(max_bits * 7 // 8, room - absent.length)
        return self.membership.write_absent([]), BitWriter()
