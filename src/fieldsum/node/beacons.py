"""Beacons: send one in every third round, and listen to enough of the neighbours' to know them.

A sensor that has just found the time scans for all of them. After that it opens a window for the
neighbours that it depends on and for a sample of the rest, and learns of new ones by gossip.
"""

from typing import Final

from fieldsum.node import mac as radio
from fieldsum.node.aggregator import Aggregator
from fieldsum.node.budget import IMPORTANT, OPTIONAL, SCHEDULED, USEFUL
from fieldsum.node.children import Children
from fieldsum.node.helping import Helping, helper_hint
from fieldsum.node.link import STRANGER_GUARD_US
from fieldsum.node.mac import ANY_FRAME, Mac
from fieldsum.node.neighbours import MAX_NEIGHBOURS, Neighbour, Neighbours, filter_of
from fieldsum.node.orders import Orders
from fieldsum.node.routing import DETACHED, HEAVY_LOAD, Routing
from fieldsum.node.search import scan_briefly
from fieldsum.node.selection import Selection
from fieldsum.node.survey import Survey
from fieldsum.protocol import frames
from fieldsum.protocol.frames import Beacon, Status
from fieldsum.protocol.keys import TAG_BYTES
from fieldsum.protocol.schedule import BEACON_ROUNDS, LEAD_US, RENDEZVOUS, choice, has_beacon

_SCAN_ROUNDS: Final = 2 * BEACON_ROUNDS
"""It scans for so long after it finds the time, and hears every neighbour for as long again."""
_SAMPLED_BEACONS: Final = 6
_HALVING_WEIGHT: Final = 48
"""In three rounds a leaf samples so many beacons, and a relay with this load half as many."""
_CHECK_CYCLES: Final = 3
"""Of a child, helper or ward that gives no trouble, it hears one beacon in so many."""
_GOSSIP_ODDS: Final = (2, 8)
"""It tries one name in so many: with room in its table, and with none."""
_WEIGHT_PER_BUSY: Final = 24
_PARDON_ROUNDS: Final = 24
"""In this time, one unconfirmed request to be a helper is forgotten."""

# What a detached sensor may spend in a round, on beacons and again on invitations.
_FORMING_ROUNDS: Final = 36
_FORMING_LISTEN_US: Final = 60_000_000
_EAGER_ROUNDS: Final = 12
_EAGER_LISTEN_US: Final = 5_000_000
_PATIENT_LISTEN_US: Final = 1_000_000
_PATIENT_SCAN_US: Final = 700_000
_MOST_CREDIT_US: Final = 20_000_000
_DOUBT_GUARD_US: Final = 15_000
_MOST_DOUBLINGS: Final = 6
"""Its clock may be further out than it believes, so each missed beacon doubles that guard."""
_SAMPLE, _GOSSIP = 10, 11


class Beacons:
    def __init__(
        self,
        mac: Mac,
        neighbours: Neighbours,
        children: Children,
        routing: Routing,
        selection: Selection,
        helping: Helping,
        aggregator: Aggregator,
        orders: Orders,
        survey: Survey,
    ) -> None:
        self._survey = survey
        self._orders = orders
        self._mac = mac
        self._neighbours = neighbours
        self._children = children
        self._routing = routing
        self._selection = selection
        self._helping = helping
        self._aggregator = aggregator
        self._scans_left = 0
        self._is_first_start = False
        self._alert_until_round = 0
        self._credit_us = 0

    def note_time_found(self, is_first_start: bool) -> None:
        """Begin to scan. At a first start with no plan, all the neighbours are doing so too."""
        self._scans_left = 1 if self._neighbours.all else _SCAN_ROUNDS
        self._is_first_start = is_first_start

    def is_forming(self) -> bool:
        """Return whether it is too soon to choose a parent, since all are still scanning."""
        return self._is_first_start and self._scans_left > 0

    def is_alert(self) -> bool:
        """Return whether it, and so probably its neighbours, are listening to every beacon."""
        return self._mac.round < self._alert_until_round

    def listening_budget_us(self) -> int:
        waited = self._mac.round - self._routing.changed_round
        if self._is_first_start and not self._mac.clock.is_calibrated and waited < _FORMING_ROUNDS:
            return _FORMING_LISTEN_US
        is_eager = waited <= _EAGER_ROUNDS
        return _EAGER_LISTEN_US if is_eager else _PATIENT_LISTEN_US

    def status(self) -> Status:
        status, mac = self._routing.status(), self._mac
        busy = (self._helping.weight() + status.weight) // _WEIGHT_PER_BUSY
        is_spent = not mac.budget.allows(mac.now_us, USEFUL)
        status.busy = frames.MAX_BUSY if is_spent else min(frames.MAX_BUSY, busy)
        status.feedback, status.switch = self._aggregator.feedback(), self._orders.switch
        status.wants_links = self._survey.is_wanted
        return status

    def discover(self, node: int, is_needed: bool = False) -> Neighbour | None:
        """Return a node's entry in the table, and make one if there is room or it is needed."""
        if node in self._neighbours.all:
            return self._neighbours.all[node]
        error_us = STRANGER_GUARD_US + self._mac.clock.error_us
        return self._neighbours.discover(node, error_us, self._kept() + [node] * is_needed)

    def plan(self) -> None:
        """Set the timer for this round's beacon, if it has one.

        A light sensor with few neighbours sends one in every round: a lost neighbour may have
        nobody else to hear.
        """
        mac, is_extra = self._mac, not self._is_turn(self._mac.node)
        if not is_extra or (self._routing.load() < HEAVY_LOAD and self._neighbours.are_few()):
            at_us = mac.schedule.beacon_us(mac.node, mac.round, is_extra)
            mac.reserved_us = mac.clock.local_us(at_us)
            if mac.reserved_us - LEAD_US >= mac.now_us:  # Its hearers set their clocks by it.
                mac.set_timer(mac.reserved_us - LEAD_US, radio.SEND_BEACON)

    def send(self) -> None:
        mac, routing = self._mac, self._routing
        if self._is_turn(mac.node):
            routing.choose_helpers()
        helpers = routing.helpers if routing.has_route() else []
        send_beacon(mac, self.status(), self._neighbours, helpers, list(self._helping.wards))

    def listen(self) -> None:
        """Open this round's windows for beacons, and its scan if it has one."""
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        table, frequency = self._neighbours.all, schedule.beacon_frequency(mac.round)
        if self._scans_left or not routing.has_route() or self._orders.has_just_switched():
            self._alert_until_round = mac.round + _SCAN_ROUNDS
        needed, sampled = self._needed(), _SAMPLED_BEACONS
        if routing.has_route():
            sampled = sampled * _HALVING_WEIGHT // (_HALVING_WEIGHT + routing.weight() - 1)
            sampled = (
                len(table)
                if self.is_alert() or self._selection.is_restless() or self._survey.is_measuring()
                else sampled
            )
        credit_us = min(self._credit_us + self.listening_budget_us(), _MOST_CREDIT_US)
        self._credit_us = credit_us if routing.state == DETACHED else 0
        for each in [table[node] for node in sorted(table)]:
            if self._is_turn(each.node) or each.is_base():
                is_drawn = choice(each.node + mac.node, mac.round, _SAMPLE, len(table)) < sampled
                each.is_due = is_drawn or each.node in needed or each.status is None
                guard_us = each.guard_us(mac)
                if not routing.has_route():
                    doublings = min(each.misses, _MOST_DOUBLINGS)
                    guard_us += _DOUBT_GUARD_US << doublings if doublings else 0
                    each.is_due = 2 * guard_us < self._credit_us and (
                        doublings < _MOST_DOUBLINGS or is_drawn
                    )
                    self._credit_us -= 2 * guard_us if each.is_due else 0
                if each.is_due:
                    at_us = mac.clock.local_us(schedule.beacon_us(each.node, mac.round))
                    mac.expect(ANY_FRAME, 0, 0, frequency, at_us, guard_us)
        if self._scans_left:
            self._scans_left -= 1
            from_us = mac.clock.local_us(schedule.step_us(0, mac.round))
            mac.scan(frequency, from_us, from_us + schedule.control_us - schedule.joins_us)
        elif routing.state == DETACHED and mac.round > routing.changed_round + _EAGER_ROUNDS:
            scan_briefly(mac, mac.round, _PATIENT_SCAN_US)

    def hear(self, neighbour: Neighbour, beacon: Beacon, snr_db: int) -> None:
        """Take what a beacon says of links and duties."""
        mac = self._mac
        neighbour.note_beacon(beacon.round, snr_db)
        neighbour.filters[filter_of(beacon.round)] = beacon.heard
        is_listed = beacon.wards & frames.ward_bit(mac.node, beacon.round) != 0
        neighbour.note_duty(is_listed and neighbour.node in self._routing.helpers)
        self._helping.note_beacon(beacon, neighbour.error_us)
        odds = _GOSSIP_ODDS[0 if len(self._neighbours.all) < MAX_NEIGHBOURS else 1]
        if choice(beacon.gossip + mac.node, mac.round, _GOSSIP, odds) == 0:
            self.discover(beacon.gossip)

    def end(self) -> None:
        """Count the beacons that did not come."""
        mac, routing, parent = self._mac, self._routing, self._routing.parent
        if parent is not None and parent.is_due and routing.misses and routing.has_route():
            routing.note_silence()
        self._neighbours.close_round(self._kept(), routing.has_route())
        if (mac.round + mac.node) % _PARDON_ROUNDS == 0:
            for each in self._neighbours.all.values():
                each.recruits = max(0, each.recruits - 1)

    def _is_turn(self, node: int) -> bool:
        return has_beacon(node, self._mac.round) or self._orders.has_just_switched()

    def _kept(self) -> list[int]:
        """Return the neighbours that must stay in the table."""
        parent, nodes = self._routing.parent, [child.node for child in self._children.all]
        nodes += [self._selection.watched, parent.node if parent else -1]
        return nodes + self._routing.helpers + list(self._helping.wards) + self._orders.parents

    def _needed(self) -> list[int]:
        """Return the neighbours whose beacon it must hear in this round."""
        routing, table = self._routing, self._neighbours.all
        cycle, nodes = self._mac.round // BEACON_ROUNDS % _CHECK_CYCLES, [self._selection.watched]
        if routing.parent is not None and (routing.misses or cycle == 2 or not routing.has_route()):
            nodes.append(routing.parent.node)
        nodes += [child.node for child in self._children.all if child.misses or cycle == 0]
        nodes += [ward.node for ward in self._helping.wards.values() if ward.misses or cycle == 1]
        helpers = [table[node] for node in routing.helpers if node in table]
        return nodes + [h.node for h in helpers if h.recruits or h.misses or cycle == 0]


def send_beacon(
    mac: Mac, status: Status, neighbours: Neighbours, helpers: list[int], wards: list[int]
) -> None:
    """Send a sensor's or a base's beacon."""
    beacon, good = Beacon(mac.node, mac.round, status), neighbours.good()
    for each in good:
        beacon.heard |= each.bits[filter_of(mac.round)]
    if good:
        beacon.gossip = good[choice(mac.node, mac.round, _GOSSIP, len(good))].node
    beacon.wards = 0
    for ward in wards:
        beacon.wards |= frames.ward_bit(ward, mac.round)
    beacon.helpers = [helper_hint(helper, mac.node) for helper in helpers]
    body = beacon.encode(mac.settings.max_frame_bytes - TAG_BYTES)
    frequency, reserve = mac.schedule.beacon_frequency(mac.round), SCHEDULED
    if beacon.is_extra():
        frequency, reserve = RENDEZVOUS, OPTIONAL
    elif not (mac.is_base or has_beacon(mac.node, mac.round)):
        reserve = IMPORTANT
    mac.send(frequency, frames.BEACON, body, mac.now_us + LEAD_US, reserve)


def read_beacon(mac: Mac, frame: bytes) -> Beacon | None:
    """Return a beacon whose tag is right for the round that it names."""
    beacon = frames.decode_beacon(frame[:-TAG_BYTES])
    return beacon if mac.signer.unseal(beacon.round, beacon.sender, frames.BEACON, frame) else None
