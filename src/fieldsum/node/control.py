"""The control phase of a round: join requests, beacons and updates.

A **beacon** goes out in every third round, for any neighbour that cares to listen. An **update**
goes out only when the children should not wait for news, and they always listen for it. An update
from a sensor that has just gained a route is an **invitation**: its detached neighbours join it in
the same step, and invite in the next. One exchange, a join request and its answer, makes every
change of parent.
"""

from typing import Final

from fieldsum.node import mac as radio
from fieldsum.node.aggregator import Aggregator
from fieldsum.node.budget import ESSENTIAL, IMPORTANT, OPTIONAL, SCHEDULED, USEFUL
from fieldsum.node.children import Children
from fieldsum.node.helping import Helping, helper_hint
from fieldsum.node.mac import ANY_FRAME, Mac
from fieldsum.node.neighbours import MAX_NEIGHBOURS, Neighbour, Neighbours, filter_of
from fieldsum.node.routing import ATTACHED, DETACHED, Routing
from fieldsum.node.search import scan_briefly
from fieldsum.node.uplink import Uplink
from fieldsum.protocol import frames
from fieldsum.protocol.frames import Beacon, Request, Status
from fieldsum.protocol.keys import TAG_BYTES
from fieldsum.protocol.schedule import (
    BEACON_ROUNDS,
    INVITED_CELLS,
    JOIN_CELLS,
    LEAD_US,
    RENDEZVOUS,
    UPDATE_COPIES,
    choice,
    has_beacon,
)

_SCAN_ROUNDS: Final = 2 * BEACON_ROUNDS
"""A sensor that has just found the time listens to all beacons for so long."""
_SAMPLED_BEACONS: Final = 6
"""The neighbours' beacons that an idle sensor listens to in three rounds, beside those it must."""
_ALERT_ROUNDS: Final = 2 * BEACON_ROUNDS
_RECRUITING_LOAD: Final = 8
_DOUBT_GUARD_US: Final = 15_000
_MOST_DOUBLINGS: Final = 6
_MOST_CREDIT_US: Final = 20_000_000
_WIDE_GUARD_US: Final = 25_000
_EAGER_LISTEN_US: Final = 5_000_000
_FORMING_LISTEN_US: Final = 60_000_000
_FORMING_ROUNDS: Final = 36
_MOST_REACH: Final = 2
_LOAD_PER_REACH: Final = 100
_EAGER_ROUNDS: Final = 12
_EAGER_NEIGHBOURS: Final = 18
"""A sensor that is newly detached listens for invitations from so many, for so long."""
_PATIENT_LISTEN_US: Final = 1_000_000
"""Later it spends this in a round on invitations, and the next on scanning."""
_PATIENT_SCAN_US: Final = 700_000
_GOSSIP_ODDS: Final = 2
_JOINS_A_ROUND: Final = 2
_CANDIDATES: Final = 4
_MOST_VERDICTS: Final = 8
_JOIN_GUARD_US: Final = 8_000
_URGENT_FEEDBACK_LOAD: Final = 16
_LOAD_PER_BUSY: Final = 32
_SAMPLE, _GOSSIP, _CELL = 10, 11, 13


class Control:
    def __init__(
        self,
        mac: Mac,
        neighbours: Neighbours,
        children: Children,
        routing: Routing,
        uplink: Uplink,
        helping: Helping,
        aggregator: Aggregator,
    ) -> None:
        self._mac = mac
        self._neighbours = neighbours
        self._children = children
        self._routing = routing
        self._uplink = uplink
        self._helping = helping
        self._aggregator = aggregator
        self._scans_left = 0
        self._asked: list[int] = []
        """In this round."""
        self._is_forming = False
        self._credit_us = 0
        self._alert_until_round = 0
        self._asked_slot = 0
        self._verdicts: list[tuple[int, int]] = []
        self._answer_us = 0
        self._awaited: Neighbour | None = None
        self._reaches: dict[int, int] = {}
        """Of each neighbour that has sent an invitation in this step."""
        self._reach = 0
        self._told_hops = 0
        """The depth at which the children listen for its update."""

    def note_time_found(self, is_forming: bool) -> None:
        """Begin to scan. If all are doing so, it joins only afterwards, when they hear invitations."""
        self._scans_left, self._is_forming = 1 if self._neighbours.all else _SCAN_ROUNDS, is_forming

    def on_timer(self, timer: int, peer: int, detail: int) -> None:
        if timer == radio.CHOOSE_PARENT:
            self.choose_parent()
        elif timer == radio.SEND_JOIN:
            self.send_join(peer, detail)
        elif timer == radio.SEND_RECRUIT:
            self.send_recruit(peer)
        elif timer == radio.SEND_ANSWER:
            self.send_answer()
        elif timer == radio.JOINS_OVER:
            self.begin_beacons()
        elif timer == radio.CHOOSE_INVITER:
            self.choose_inviter(detail)
        elif timer == radio.SEND_UPDATE:
            self.send_update(detail)
        else:
            self.send_beacon()

    def begin_round(self) -> None:
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        self._asked, self._reaches, self._verdicts, self._reach = [], {}, [], _MOST_REACH
        self._told_hops = routing.route.hops
        if routing.has_route():
            cells = JOIN_CELLS if self._neighbours.count(False) else 1
            self._listen_for_joins(schedule.join_us(mac.node, mac.round), cells, JOIN_CELLS)
        if not (self._scans_left and self._is_forming):
            mac.set_timer(mac.now_us, radio.CHOOSE_PARENT)
        self._plan_recruits()
        mac.set_timer(
            mac.clock.local_us(schedule.step_us(0, mac.round)) - LEAD_US, radio.JOINS_OVER
        )
        is_extra = not has_beacon(mac.node, mac.round)
        if not is_extra or self._may_be_only_way_in():
            mac.reserved_us = mac.clock.local_us(schedule.beacon_us(mac.node, mac.round, is_extra))
            if mac.reserved_us - LEAD_US >= mac.now_us:  # Its hearers set their clocks by it.
                mac.set_timer(mac.reserved_us - LEAD_US, radio.SEND_BEACON)

    def begin_beacons(self) -> None:
        """Plan the rest of the control phase, now that the join requests are over."""
        mac, routing = self._mac, self._routing
        routing.give_up_if_alone()
        self.plan_update()
        self._listen_for_beacons()
        if routing.parent is not None:
            self._listen_for_update(routing.parent, UPDATE_COPIES)
        if routing.state == DETACHED:
            self.listen_for_invitations()

    def end(self) -> None:
        """Count the beacons that did not come."""
        routing, parent = self._routing, self._routing.parent
        if parent is not None and parent.is_due and routing.misses and routing.has_route():
            routing.note_silence()
        self._neighbours.close_round(self._kept(), routing.has_route())

    # Joining.

    def choose_parent(self) -> None:
        """Plan a join request to the best candidate whose cells are still to come."""
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        if self._awaited is not None:
            routing.note_unanswered(self._awaited)
            self._awaited = None
        if len(self._asked) >= (1 if routing.state == ATTACHED else _JOINS_A_ROUND):
            return
        draw = choice(mac.node, mac.round, _CELL + len(self._asked), 1 << 16)
        is_known = not routing.has_route() and mac.round > routing.changed_round + BEACON_ROUNDS
        for each in routing.candidates()[:_CANDIDATES]:
            if each.is_base():
                is_planned = self._plan_join(each, schedule.join_us(draw, mac.round), 0, 1)
            else:
                first_us, cell = schedule.join_us(each.node, mac.round), draw % JOIN_CELLS
                is_planned = self._plan_join(each, first_us, cell if is_known else 0, JOIN_CELLS)
            if is_planned:
                return

    def choose_inviter(self, step: int) -> None:
        """Plan a join request to one of those that have sent an invitation in this step."""
        mac, reaches, self._reaches = self._mac, self._reaches, {}
        inviter = self._routing.choose_inviter(list(reaches))
        if inviter is not None:
            self._reach = reaches[inviter.node] - 1
            cell = choice(mac.node, mac.round, _CELL + step, INVITED_CELLS)
            first_us = mac.schedule.invited_us(inviter.node, step, mac.round)
            self._plan_join(inviter, first_us, cell, INVITED_CELLS)

    def _plan_join(self, neighbour: Neighbour, first_us: int, cell: int, cells: int) -> bool:
        mac = self._mac
        at_us = mac.clock.local_us(first_us + cell * mac.schedule.cell_us) - LEAD_US
        if at_us >= mac.now_us:
            mac.set_timer(at_us, radio.SEND_JOIN, neighbour.node, cells - cell)
        return at_us >= mac.now_us

    def send_join(self, node: int, cells_left: int) -> None:
        """Send a join request, and listen for the answer that follows the last cell."""
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        at_us, frequency = mac.now_us + LEAD_US, schedule.control_frequency(node, mac.round)
        self._asked.append(node)
        self._asked_slot = routing.slot_to_ask_for()
        request = Request(mac.node, self._asked_slot, routing.frequency)
        request.is_urgent = routing.state != ATTACHED
        if mac.send(frequency, node, request.encode(frames.JOIN), at_us, ESSENTIAL):
            at_us += answer_delay_us(mac, cells_left)
            mac.expect(radio.JOIN_ANSWER, node, 0, frequency, at_us, self._join_guard_us())
            if at_us < mac.clock.local_us(schedule.step_us(0, mac.round)):
                self._awaited = self._neighbours.all.get(node)
                mac.set_timer(at_us + schedule.reply_us, radio.CHOOSE_PARENT)

    def hear_answer(self, neighbour: Neighbour, verdict: int) -> None:
        """Take the answer to a join request. The neighbour's status is the one that it gave."""
        routing, self._awaited = self._routing, None
        if verdict <= frames.REFUSED:
            routing.note_refused(neighbour, verdict == frames.REFUSED)
            return
        if verdict == frames.ADOPTED or neighbour is not routing.parent:
            self._uplink.membership.reset()
        if neighbour is not routing.parent:
            self._aggregator.note_new_parent()
        routing.adopt(neighbour, self._asked_slot)
        self._mac.cancel_timer(radio.CHOOSE_PARENT)
        self._plan_recruits()
        self.plan_update()

    def hear_join(self, started_us: int, frame: bytes) -> None:
        mac, routing = self._mac, self._routing
        request, parent = read_request(mac, frame), routing.parent
        is_in_time = started_us < self._answer_us - LEAD_US
        if request is None or not is_in_time or not mac.budget.allows(mac.now_us, ESSENTIAL):
            return
        verdict = frames.REFUSED
        if routing.has_route() and parent is not None and parent.node != request.sender:
            has_room = routing.has_room(request.is_urgent)
            verdict = self._children.admit(request, routing.slot, has_room)
        self.discover(request.sender, True)
        if not self._verdicts:
            mac.set_timer(self._answer_us - LEAD_US, radio.SEND_ANSWER)
        self._verdicts.append((request.sender, verdict))

    def send_answer(self) -> None:
        mac, verdicts, self._verdicts = self._mac, self._verdicts, []
        send_answer(mac, mac.now_us + LEAD_US, self.status(), verdicts)

    def _listen_for_joins(self, first_us: int, open_cells: int, cells: int) -> None:
        mac, guard_us, cell_us = self._mac, self._join_guard_us(), self._mac.schedule.cell_us
        frequency = mac.schedule.control_frequency(mac.node, mac.round)
        first_us = mac.clock.local_us(first_us)
        if 4 * guard_us < cell_us:
            mac.expect(ANY_FRAME, 0, 0, frequency, first_us, guard_us, open_cells, cell_us)
        else:
            half_us = (open_cells - 1) * cell_us // 2
            mac.expect(ANY_FRAME, 0, 0, frequency, first_us + half_us, half_us + guard_us)
        self._answer_us = first_us + answer_delay_us(mac, cells)

    def _join_guard_us(self) -> int:
        return _JOIN_GUARD_US + self._mac.clock.uncertainty_us(self._mac.now_us)

    # Helpers.

    def _plan_recruits(self) -> None:
        """Plan a request to each helper that may not know of its duty."""
        mac, routing = self._mac, self._routing
        is_heard_anyway = mac.round < self._alert_until_round and routing.load() < _RECRUITING_LOAD
        for node in routing.helpers if routing.has_route() and not is_heard_anyway else []:
            at_us = mac.clock.local_us(mac.schedule.join_us(node, mac.round)) - LEAD_US
            if at_us >= mac.now_us:
                mac.set_timer(at_us, radio.SEND_RECRUIT, node)

    def send_recruit(self, node: int) -> None:
        mac, routing, helper = self._mac, self._routing, self._neighbours.all.get(node)
        if helper is None or helper.is_recruited or node not in routing.helpers:
            return
        request = Request(mac.node, routing.slot, routing.frequency)
        request.seat, request.seats = 1 + routing.helpers.index(node), 1 + len(routing.helpers)
        request.weight = routing.status().weight
        frequency, body = mac.schedule.control_frequency(node, mac.round), request.encode(frames.RECRUIT)
        if mac.send(frequency, node, body, mac.now_us + LEAD_US, IMPORTANT):
            helper.is_recruited, helper.recruits = True, helper.recruits + 1

    def hear_recruit(self, frame: bytes) -> None:
        request = read_request(self._mac, frame)
        if request is not None:
            self.discover(request.sender, True)
            self._helping.enlist(request, _JOIN_GUARD_US)

    # Beacons.

    def status(self) -> Status:
        status, mac = self._routing.status(), self._mac
        busy = (self._helping.weight() + status.weight) // _LOAD_PER_BUSY
        is_spent = not mac.budget.allows(mac.now_us, USEFUL)
        status.busy = frames.MAX_BUSY if is_spent else min(frames.MAX_BUSY, busy)
        status.feedback = self._aggregator.feedback()
        return status

    def _may_be_only_way_in(self) -> bool:
        """Return whether to send an extra beacon: a lost neighbour may have nobody else to hear."""
        return self._routing.load() < _RECRUITING_LOAD and self._neighbours.are_few()

    def send_beacon(self) -> None:
        mac, routing = self._mac, self._routing
        if has_beacon(mac.node, mac.round):
            routing.choose_helpers()
        helpers = routing.helpers if routing.has_route() else []
        send_beacon(mac, self.status(), self._neighbours, helpers, list(self._helping.wards))

    def discover(self, node: int, is_needed: bool = False) -> Neighbour | None:
        """Return a node's entry in the table, and make one if there is room or it is needed."""
        if node in self._neighbours.all:
            return self._neighbours.all[node]
        kept = self._kept() + [node] * is_needed
        return self._neighbours.discover(node, _JOIN_GUARD_US + self._mac.clock.error_us, kept)

    def _kept(self) -> list[int]:
        return self._routing.kept() + list(self._helping.wards)

    def note_gossip(self, node: int) -> None:
        """Try a neighbour's neighbour, if there is room for it, and else now and then."""
        mac = self._mac
        is_roomy = len(self._neighbours.all) < MAX_NEIGHBOURS
        if choice(node + mac.node, mac.round, _GOSSIP, _GOSSIP_ODDS * (1 if is_roomy else 4)) == 0:
            self.discover(node)

    def _listen_for_beacons(self) -> None:
        """Listen for the beacons that it depends on, and for a sample of the others."""
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        table, frequency = self._neighbours.all, schedule.beacon_frequency(mac.round)
        from_us = mac.clock.local_us(schedule.step_us(0, mac.round))
        span_us = schedule.control_us - schedule.joins_us
        needed = self._routing.kept() if mac.round // BEACON_ROUNDS % 3 == 0 else self._routing.needed()
        needed += [ward.node for ward in self._helping.wards.values() if ward.misses or mac.round // BEACON_ROUNDS % 3 == 1]
        sampled = len(table) if routing.has_route() else _SAMPLED_BEACONS
        if self._scans_left or not routing.has_route():
            self._alert_until_round = mac.round + _ALERT_ROUNDS
        if routing.state == ATTACHED and mac.round >= self._alert_until_round and not routing.is_overloaded():
            sampled = _SAMPLED_BEACONS * _LOAD_PER_BUSY * 2 // (_LOAD_PER_BUSY * 2 + routing.load())
        self._credit_us = min(self._credit_us + self._listening_budget_us(), _MOST_CREDIT_US) if routing.state == DETACHED else 0
        for each in [table[node] for node in sorted(table)]:
            if has_beacon(each.node, mac.round) or each.is_base():
                draw = choice(each.node + mac.node, mac.round, _SAMPLE, len(table))
                is_drawn = draw < sampled
                each.is_due = is_drawn or each.node in needed or each.status is None
                guard_us = each.guard_us(mac)
                if not routing.has_route():  # Its clock may be further out than it believes.
                    guard_us += _DOUBT_GUARD_US << min(each.misses, _MOST_DOUBLINGS) if each.misses else 0
                    each.is_due = 2 * guard_us < self._credit_us and (each.misses < _MOST_DOUBLINGS or is_drawn)
                    self._credit_us -= 2 * guard_us if each.is_due else 0
                if each.is_due:
                    at_us = mac.clock.local_us(schedule.beacon_us(each.node, mac.round))
                    mac.expect(ANY_FRAME, 0, 0, frequency, at_us, guard_us)
        if self._scans_left:
            self._scans_left -= 1
            mac.scan(frequency, from_us, from_us + span_us)
        elif routing.state == DETACHED and mac.round > routing.changed_round + _EAGER_ROUNDS:
            scan_briefly(mac, mac.round, _PATIENT_SCAN_US)

    # Updates.

    def plan_update(self) -> None:
        """Set the timer for an update, if there is news and its step is still to come."""
        mac, routing = self._mac, self._routing
        if routing.load() > _URGENT_FEEDBACK_LOAD and self._aggregator.feedback_is_urgent():
            routing.note_news()
        mac.cancel_timer(radio.SEND_UPDATE)
        if routing.news or self._invited_hops():
            hops = routing.route.hops if self._invited_hops() else self._told_hops
            at_us = mac.clock.local_us(mac.schedule.update_us(mac.node, hops, mac.round)) - LEAD_US
            if at_us >= mac.now_us:
                mac.set_timer(at_us, radio.SEND_UPDATE, 0, hops)

    def _invited_hops(self) -> int:
        """Return how many hops of joins it would invite now: the fewer, the heavier its branch."""
        routing = self._routing
        if not (routing.is_inviting and routing.has_room(True) and self._neighbours.count(False)):
            return 0
        return min(self._reach, max(1, _MOST_REACH - routing.route.peak // _LOAD_PER_REACH))

    def send_update(self, hops: int) -> None:
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        is_inviting = self._invited_hops() > 0
        copies = UPDATE_COPIES if is_inviting else routing.news if self._children.all or routing.has_route() else 0
        body = self.status().encode(frames.UPDATE, mac.round)
        if is_inviting:
            body = frames.encode_invitation(self.status(), mac.round, self._invited_hops())
        for copy in range(copies):
            frequency = schedule.control_frequency(mac.node, mac.round, copy)
            if is_inviting and copy:
                frequency = schedule.beacon_frequency(mac.round)
            at_us = mac.now_us + LEAD_US + copy * schedule.reply_us
            mac.send(frequency, frames.UPDATE, body, at_us, USEFUL if copy else IMPORTANT)
        if is_inviting:
            first_us = schedule.invited_us(mac.node, hops, mac.round)
            self._listen_for_joins(first_us, INVITED_CELLS, INVITED_CELLS)
        routing.note_told(True, is_inviting)

    def note_invitation(self, node: int, step: int, reach: int) -> None:
        mac = self._mac
        if self._routing.state == DETACHED:
            if not self._reaches:
                at_us = mac.clock.local_us(mac.schedule.choosing_us(step, mac.round))
                mac.set_timer(at_us, radio.CHOOSE_INVITER, 0, step)
            self._reaches[node] = reach

    def listen_for_invitations(self) -> None:
        """Listen in every step to as many good neighbours as the battery allows.

        Wide windows would block each other, so those wait for the second copy of an invitation,
        which is on the one frequency of the round's beacons.
        """
        mac, schedule = self._mac, self._mac.schedule
        left_us, guard_us = self._listening_budget_us(), self._join_guard_us()
        copy = 1 if guard_us > _WIDE_GUARD_US else 0
        step_us = schedule.step_us(1, 0) - schedule.step_us(0, 0)
        draws = [(choice(each.node, mac.round, _SAMPLE, 256), each.node) for each in self._neighbours.good()]
        for _, node in sorted(draws)[: min(_EAGER_NEIGHBOURS, left_us // (2 * guard_us * schedule.steps))]:
            at_us = mac.clock.local_us(schedule.update_us(node, 0, mac.round, copy))
            frequency = schedule.control_frequency(node, mac.round)
            frequency = schedule.beacon_frequency(mac.round) if copy else frequency
            mac.expect(radio.UPDATE, node, copy, frequency, at_us, guard_us, schedule.steps, step_us)

    def _listening_budget_us(self) -> int:
        waited = self._mac.round - self._routing.changed_round
        if self._is_forming and not self._mac.clock.is_calibrated and waited < _FORMING_ROUNDS:
            return _FORMING_LISTEN_US
        is_eager = waited <= _EAGER_ROUNDS
        return _EAGER_LISTEN_US if is_eager else _PATIENT_LISTEN_US

    def _listen_for_update(self, parent: Neighbour, copies: int) -> None:
        mac, schedule = self._mac, self._mac.schedule
        if parent.status is not None and not parent.is_base():
            for copy in range(copies):
                at_us = schedule.update_us(parent.node, parent.status.route.hops, mac.round, copy)
                frequency = schedule.control_frequency(parent.node, mac.round, copy)
                guard_us = parent.guard_us(mac)
                mac.expect(
                    radio.UPDATE, parent.node, copy, frequency, mac.clock.local_us(at_us), guard_us
                )


# What a base does too.


def send_beacon(mac: Mac, status: Status, neighbours: Neighbours, helpers: list[int], wards: list[int]) -> None:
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
    mac.send(frequency, frames.BEACON, body, mac.now_us + LEAD_US, reserve)


def read_beacon(mac: Mac, frame: bytes) -> Beacon | None:
    """Return a beacon whose tag is right for the round that it names."""
    beacon = frames.decode_beacon(frame[:-TAG_BYTES])
    return beacon if mac.signer.unseal(beacon.round, beacon.sender, frames.BEACON, frame) else None


def read_request(mac: Mac, frame: bytes) -> Request | None:
    """Return a join request that was made to this node, in this round."""
    request = frames.decode_request(frame[:-TAG_BYTES])
    return request if mac.signer.unseal(mac.round, request.sender, mac.node, frame) else None


def answer_delay_us(mac: Mac, cells: int) -> int:
    """Return the time from the start of so many cells for join requests to their answer."""
    return cells * mac.schedule.cell_us + mac.schedule.reply_us


def send_answer(mac: Mac, at_us: int, status: Status, verdicts: list[tuple[int, int]]) -> None:
    body = frames.encode_answer(status, mac.round, verdicts[:_MOST_VERDICTS])
    mac.send(mac.schedule.control_frequency(mac.node, mac.round), frames.ANSWER, body, at_us, ESSENTIAL)
