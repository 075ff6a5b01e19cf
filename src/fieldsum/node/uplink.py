"""A child's side of its link: compose the round's message, send it, and send it again if asked."""

from typing import Final

from fieldsum.node import link
from fieldsum.node.aggregator import Aggregator
from fieldsum.node.budget import ESSENTIAL, SCHEDULED, USEFUL
from fieldsum.node.mac import Mac
from fieldsum.node.routing import HEAVY_LOAD
from fieldsum.protocol import frames
from fieldsum.protocol.bitstream import BitWriter
from fieldsum.protocol.frames import Header
from fieldsum.protocol.health import HealthReport
from fieldsum.protocol.membership import MemberSender
from fieldsum.protocol.schedule import NACKS, POSITIONS

_LIGHT_WINDOWS: Final = (2, 2)
_HEAVY_WINDOWS: Final = (3, 4)
"""For how many NACKs it listens: from its parent, and from its helpers."""
_MOST_FRAGMENTS: Final = 4
"""Every fragment must arrive, at every hop, so a longer message is more often lost."""
_KEPT_FOR_REPAIR: Final = 1
"""Extra messages that are never spent on making a message longer."""
_BACKLOG: Final = 6
_HEADER_BYTES: Final = 10
"""About what a heavy relay's header and members take."""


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
        aggregator.sustainable_bits = 8 * (self._chunk_bytes - _HEADER_BYTES)
        self._header = Header(0)
        self._members: list[int] = []
        self._reports: list[HealthReport] = []
        self.reported = 0
        """How many of the reports the last message held."""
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
        if (
            len(self._chunks) == 1
            and len(members) < HEAVY_LOAD
            and mac.budget.is_idle(at_us + mac.schedule.round_us)
        ):
            self._send_fragment(link.COPY, 0, at_us + mac.schedule.copy_us)

    def await_nacks(self, sent_us: int, guard_us: int, deadline_us: int) -> None:
        mac = self._mac
        self._repair = link.Repair(
            mac.node, link.CHILD_SEAT, self.seats, sent_us, guard_us, deadline_us
        )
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
        direct, relayed = _HEAVY_WINDOWS if len(self._members) >= HEAVY_LOAD else _LIGHT_WINDOWS
        if self.seats == 1:
            direct, relayed = direct + relayed, 0
        self._repair.listen(self._mac, heard, direct, relayed)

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
        self.reported = 0
        spare = max(0, mac.budget.left(mac.now_us) - _KEPT_FOR_REPAIR) * 3 // 4
        room = 8 * min(mac.schedule.fragments, _MOST_FRAGMENTS, 1 + spare) * size - 1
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
            self.reported += 1
        writer.fixed(0, 1)

    def _fit_readings(self, members: list[int], room: int) -> tuple[BitWriter, BitWriter]:
        """Return the absent members and the payload. Each reading left out lengthens the first."""
        max_bits = room - 2
        is_rich = self._flags & frames.WANT_SUMS != 0
        while self.has_readings and max_bits > 0:
            ids, payload = self._aggregator.encode(max_bits, self._is_root, is_rich, set(members))
            absent = self.membership.write_absent(ids)
            if absent.length + payload.length <= room:
                return absent, payload
            max_bits = min(max_bits * 7 // 8, room - absent.length)
        return self.membership.write_absent([]), BitWriter()
