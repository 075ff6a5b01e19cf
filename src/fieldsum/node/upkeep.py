"""A sensor's account of itself: the charge that it has used, its health report, and its flash.

Flash keeps only the charge, the count of restarts and the crystal's rate. A sensor that restarts
finds its neighbours and its parent again by radio, so stale or blank flash misleads nobody.
"""

from hashlib import sha256
from typing import Final

from fieldsum.node.children import Children
from fieldsum.node.mac import Mac
from fieldsum.node.neighbours import ONE, Neighbours
from fieldsum.node.routing import Routing
from fieldsum.protocol.bitstream import BitReader, BitWriter, unzigzag, zigzag
from fieldsum.protocol.hardware import Board
from fieldsum.protocol.health import HealthReport
from fieldsum.protocol.schedule import HOUR_US, mix

_REPORT_HOURS: Final = 48
_SAVE_HOURS: Final = 6
_REPORTS_QUEUED: Final = 4
_VERSION: Final = 3
_CHECK_BYTES: Final = 4
_ORDER: Final = 7


def encode_saved(numbers: list[int]) -> bytes:
    """Return a record for the flash, with a checksum against a torn write."""
    writer = BitWriter()
    writer.golomb(_VERSION, _ORDER)
    for number in numbers:
        writer.golomb(zigzag(number), _ORDER)
    data = writer.to_bytes()
    return sha256(data).digest()[:_CHECK_BYTES] + data


def decode_saved(record: bytes | None, count: int) -> list[int]:
    """Return the saved numbers, or zeros if the flash is blank, damaged or of another version."""
    data = b"" if record is None else record[_CHECK_BYTES:]
    reader = BitReader(data)
    if record != sha256(data).digest()[:_CHECK_BYTES] + data or reader.golomb(_ORDER) != _VERSION:
        return [0] * count
    return [unzigzag(reader.golomb(_ORDER)) for _ in range(count)]


class Upkeep:
    def __init__(
        self, mac: Mac, board: Board, neighbours: Neighbours, children: Children, routing: Routing
    ) -> None:
        self._mac = mac
        self._board = board
        self._neighbours = neighbours
        self._children = children
        self._routing = routing
        bias_ppb, used_mc, restarts = decode_saved(board.load(), 3)
        mac.clock.bias_ppb, self._used_uc, self._restarts = bias_ppb, 1000 * used_mc, restarts
        self._centidegrees = 2500
        self._rounds_on = 0
        self._owes_report = False

    def note_restart(self) -> None:
        """Count a restart, and report it."""
        self._restarts, self._owes_report = self._restarts + 1, True
        self._save()

    def read_thermometer(self) -> None:
        self._centidegrees = self._board.temperature()
        self._mac.clock.compensate(self._mac.now_us, self._centidegrees)

    def count_round(self, probes_uc: int) -> None:
        """Add a round to the charge meter, and save that now and then."""
        mac, charges = self._mac, self._mac.settings.charges
        radio_uc = (
            mac.sent_us * charges.send_ua + mac.listened_us * charges.listen_ua
        ) // 1_000_000
        radio_uc += mac.wakeups * charges.wake_uc + mac.frames * charges.frame_uc
        self._used_uc += (
            radio_uc + charges.sleep_na * mac.schedule.round_us // 1_000_000_000 + probes_uc
        )
        mac.sent_us, mac.listened_us, mac.wakeups, mac.frames = 0, 0, 0, 0
        self._rounds_on += 1
        if self._rounds_on % self._rounds(_SAVE_HOURS) == 0:
            self._save()

    def next_report(self) -> HealthReport | None:
        """Return the health report to carry in this round: its own, or one from below."""
        mac, routing, reports = self._mac, self._routing, self._children.reports
        is_turn = (mac.round + mix(mac.node, 0, 1)) % self._rounds(_REPORT_HOURS) == 0
        self._owes_report = self._owes_report or is_turn
        if routing.parent is None or not routing.has_route():
            return None
        if self._owes_report:
            self._owes_report = False
            used_mc, celsius = max(0, self._used_uc // 1000), (self._centidegrees + 50) // 100
            parent, prr = routing.parent.node, routing.parent.quality(self._neighbours.bits)
            etx_tenths = 10 * ONE // max(ONE // 16, min(ONE, prr))
            reports.append(
                HealthReport(mac.node, parent, used_mc, celsius, self._restarts, etx_tenths)
            )
        del reports[:-_REPORTS_QUEUED]
        return reports.pop(0) if reports else None

    def _save(self) -> None:
        numbers = [self._mac.clock.bias_ppb, self._used_uc // 1000, self._restarts]
        self._board.save(encode_saved(numbers))

    def _rounds(self, hours: int) -> int:
        return max(1, hours * HOUR_US // self._mac.schedule.round_us)
