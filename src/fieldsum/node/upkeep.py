"""A sensor's account of itself: the charge that it has used, its health report, and its flash.

Flash keeps the charge, the count of restarts, the crystal's rate and the sensor's place in the
tree. A sensor that restarts takes that place again as soon as it has the time, so its subtree need
not move. The place is only a hint, as the first tree is: what is stale in it is corrected by radio.
"""

import json
from hashlib import sha256
from typing import Any, Final

from fieldsum.node.children import Children
from fieldsum.node.helping import Helping
from fieldsum.node.link import Peer
from fieldsum.node.mac import Mac
from fieldsum.node.neighbours import ONE, Neighbours
from fieldsum.node.orders import Orders
from fieldsum.node.routing import Routing
from fieldsum.protocol.hardware import Board
from fieldsum.protocol.health import HealthReport
from fieldsum.protocol.schedule import HOUR_US, mix
from fieldsum.protocol.settings import Place

_REPORT_HOURS: Final = 48
_SAVE_HOURS: Final = 6
_REPORTS_QUEUED: Final = 24
_VERSION: Final = b"4"
_CHECK_BYTES: Final = 4


def encode_saved(fields: list[Any]) -> bytes:
    """Return a record for the flash, with a checksum against a torn write."""
    data = json.dumps(fields).encode()
    return sha256(_VERSION + data).digest()[:_CHECK_BYTES] + data


def decode_saved(record: bytes | None, count: int) -> list[Any]:
    """Return the saved fields, or zeros if the flash is blank, damaged or of another version."""
    data = b"" if record is None else record[_CHECK_BYTES:]
    is_whole = record == sha256(_VERSION + data).digest()[:_CHECK_BYTES] + data
    return json.loads(data) if is_whole else [0] * count


class Upkeep:
    def __init__(
        self,
        mac: Mac,
        board: Board,
        neighbours: Neighbours,
        children: Children,
        routing: Routing,
        helping: Helping,
        orders: Orders,
    ) -> None:
        self._mac = mac
        self._board = board
        self._neighbours = neighbours
        self._children = children
        self._routing = routing
        self._helping = helping
        bias_ppb, used_mc, restarts, place = decode_saved(board.load(), 4)
        self._place: list[Any] = place or []
        self._links: list[tuple[int, int, int]] = []
        """To its parent and its children, as they were last saved."""
        mac.clock.bias_ppb, self._used_uc, self._restarts = bias_ppb, 1000 * used_mc, restarts
        self._centidegrees = 2500
        self._rounds_on = 0
        self._orders = orders
        self.owes_report = False
        self._was_beside_lost = False

    def note_restart(self) -> Place | None:
        """Count a restart, and report it. Return the place that was saved, if any."""
        self._restarts, self.owes_report = self._restarts + 1, True
        self._save()
        if not self._place:
            return None
        head, helpers, *tables = self._place
        children, neighbours, wards, frequencies = [list(map(tuple, each)) for each in tables]
        parent, parent_slot, slot, hops, base = head
        place = Place(parent, parent_slot, slot, hops, base, children, neighbours, helpers, wards)
        place.frequencies = dict(frequencies)
        return place

    def keep_place(self) -> None:
        """Save the sensor's place if a link in the tree has changed, and now and then anyway."""
        routing, parent, children = self._routing, self._routing.parent, self._children.all
        if parent is None or not routing.has_route():
            return
        peers: list[Peer] = [parent]
        peers.extend(children)
        links = [(each.node, each.slot, each.frequency) for each in peers]
        links.append((self._mac.node, routing.slot, routing.frequency))
        if links != self._links or self._rounds_on % self._rounds(_SAVE_HOURS) == 0:
            wards, heard = [ward for _, ward in sorted(self._helping.wards.items())], [parent]
            heard += [each for each in self._neighbours.good() if each is not parent]
            peers.extend(wards)
            self._links, self._place = (
                links,
                [
                    (
                        parent.node,
                        parent.slot,
                        routing.slot,
                        routing.route.hops,
                        routing.route.base,
                    ),
                    list(routing.helpers),
                    [(each.node, each.slot, each.membership.members) for each in children],
                    [(each.node, 100 * each.inbound() // ONE) for each in heard],
                    [(each.node, each.slot, each.seat, each.seats) for each in wards],
                    [(each.node, each.frequency) for each in peers]
                    + [(self._mac.node, routing.frequency)],
                ],
            )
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
        if self._rounds_on % self._rounds(_SAVE_HOURS) == 0 and not self._routing.has_route():
            self._save()

    def reports(self, links: list[tuple[int, int]]) -> list[HealthReport]:
        """Return the health reports that wait to be carried: its own, and those from below."""
        mac, routing, reports = self._mac, self._routing, self._children.reports
        is_turn = (mac.round + mix(mac.node, 0, 1)) % self._rounds(_REPORT_HOURS) == 0
        self.owes_report = self.owes_report or is_turn
        if routing.parent is None or not routing.has_route():
            return []
        is_beside_lost = self._neighbours.have_lost_a_base(mac.round)
        is_alarmed, self._was_beside_lost = is_beside_lost > self._was_beside_lost, is_beside_lost
        if self.owes_report or links or is_alarmed:
            self.owes_report = False
            used_mc, celsius = max(0, self._used_uc // 1000), (self._centidegrees + 50) // 100
            parent, prr = routing.parent.node, routing.parent.quality(self._neighbours.bits)
            etx_tenths = 10 * ONE // max(ONE // 16, min(ONE, prr))
            report = HealthReport(mac.node, parent, used_mc, celsius, self._restarts, etx_tenths)
            report.version, report.links = self._orders.version(), links
            report.is_beside_lost = is_beside_lost
            reports.append(report)
        del reports[_REPORTS_QUEUED:]
        return reports

    def _save(self) -> None:
        numbers: list[Any] = [self._mac.clock.bias_ppb, self._used_uc // 1000, self._restarts]
        self._board.save(encode_saved(numbers + [self._place]))  # noqa: RUF005

    def _rounds(self, hours: int) -> int:
        return max(1, hours * HOUR_US // self._mac.schedule.round_us)
