"""Requests to one neighbour: to be its child, or to have it as a helper.

Every sensor with a route listens in a cell of its own at the start of each round, and in sixteen
after it has sent an invitation. It gives one answer to all the join requests of those cells. That
one exchange makes every change of parent. A request to a helper has no answer but its next beacon.
"""

from typing import Final

from fieldsum.node import mac as radio
from fieldsum.node import salts
from fieldsum.node.beacons import Beacons
from fieldsum.node.budget import ESSENTIAL, IMPORTANT
from fieldsum.node.children import Children
from fieldsum.node.link import stranger_guard_us
from fieldsum.node.mac import ANY_FRAME, Mac
from fieldsum.node.neighbours import Neighbour, Neighbours
from fieldsum.node.routing import ATTACHED, DETACHED, HEAVY_LOAD, PROBING, Routing
from fieldsum.node.selection import Selection
from fieldsum.protocol import frames
from fieldsum.protocol.frames import Request, Status
from fieldsum.protocol.keys import TAG_BYTES
from fieldsum.protocol.schedule import BEACON_ROUNDS, INVITED_CELLS, JOIN_CELLS, LEAD_US, choice

_REQUESTS: Final = {DETACHED: 2, ATTACHED: 1, PROBING: 4}
_CANDIDATES: Final = 4
"""A sensor sends at most so many join requests in a round, among so many of the best."""
_MOST_VERDICTS: Final = 8


class Joining:
    def __init__(
        self,
        mac: Mac,
        neighbours: Neighbours,
        children: Children,
        routing: Routing,
        selection: Selection,
        beacons: Beacons,
    ) -> None:
        self._mac = mac
        self._neighbours = neighbours
        self._children = children
        self._routing = routing
        self._selection = selection
        self._beacons = beacons
        self._requests = 0
        """Sent in this round."""
        self._asked_slot = 0
        self._awaited: Neighbour | None = None
        self._verdicts: list[tuple[int, int]] = []
        self._answer_us = 0

    def begin_round(self) -> None:
        mac, self._requests, self._verdicts = self._mac, 0, []
        if self._routing.has_route():
            cells = JOIN_CELLS if self._neighbours.count(False) else 1
            self.listen(mac.schedule.join_us(mac.node, mac.round), cells, JOIN_CELLS)
        if not self._beacons.is_forming():
            mac.set_timer(mac.now_us, radio.CHOOSE_PARENT)
        self._plan_recruits()

    def end(self) -> None:
        """Give up a silent parent, if no request has found another."""
        routing = self._routing
        if routing.should_leave():
            routing.give_up(routing.parent not in self._selection.candidates())

    # The child's side.

    def choose_parent(self) -> None:
        """Plan a join request to the best candidate whose cells are still to come."""
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        if self._awaited is not None:
            routing.note_unanswered(self._awaited)
            self._awaited = None
        if self._requests >= _REQUESTS[routing.state]:
            return
        draw = choice(mac.node, mac.round, salts.CELL + self._requests, 1 << 16)
        # A neighbour opens all its cells only once it has heard that this sensor is detached.
        is_known = not routing.has_route() and mac.round > routing.changed_round + BEACON_ROUNDS
        offers = [
            (schedule.join_us(draw if each.is_base() else each.node, mac.round), each.node)
            for each in self._selection.candidates()[:_CANDIDATES]
        ]
        # Half of all requests fail, so a subtree that is being lost asks as many as it can.
        for first_us, node in sorted(offers) if routing.state == PROBING else offers:
            cells = 1 if self._neighbours.all[node].is_base() else JOIN_CELLS
            if self._plan_join(node, first_us, draw % cells if is_known else 0, cells):
                return

    def join_inviter(self, inviter: Neighbour, step: int) -> None:
        """Plan a join request to a neighbour that has sent an invitation in this step."""
        mac = self._mac
        cell = choice(mac.node, mac.round, salts.CELL + step, INVITED_CELLS)
        first_us = mac.schedule.invited_us(inviter.node, step, mac.round)
        self._plan_join(inviter.node, first_us, cell, INVITED_CELLS)

    def _plan_join(self, node: int, first_us: int, cell: int, cells: int) -> bool:
        mac = self._mac
        at_us = mac.clock.local_us(first_us + cell * mac.schedule.cell_us) - LEAD_US
        if at_us >= mac.now_us:
            mac.set_timer(at_us, radio.SEND_JOIN, node, cells - cell)
        return at_us >= mac.now_us

    def send_join(self, node: int, cells_left: int) -> None:
        """Send a join request, and listen for the answer that follows the last cell."""
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        at_us, frequency = mac.now_us + LEAD_US, schedule.control_frequency(node, mac.round)
        self._requests += 1
        self._asked_slot = routing.slot if routing.has_route() else 0
        request = Request(mac.node, self._asked_slot, routing.frequency)
        request.is_urgent = routing.state != ATTACHED
        if mac.send(frequency, node, request.encode(frames.JOIN), at_us, ESSENTIAL):
            at_us += answer_delay_us(mac, cells_left)
            mac.expect(radio.JOIN_ANSWER, node, 0, frequency, at_us, stranger_guard_us(mac))
            if at_us < mac.clock.local_us(schedule.step_us(0, mac.round)):
                self._awaited = self._neighbours.all.get(node)
                mac.set_timer(at_us + schedule.reply_us, radio.CHOOSE_PARENT)

    def hear_answer(self, neighbour: Neighbour, verdict: int) -> None:
        """Take the answer to a join request. The neighbour's status is the one that it gave."""
        self._awaited = None
        if verdict <= frames.REFUSED:
            self._routing.note_refused(neighbour, verdict == frames.REFUSED)
            return
        self._routing.adopt(neighbour, self._asked_slot)
        self._mac.cancel_timer(radio.CHOOSE_PARENT)
        self._plan_recruits()

    def _plan_recruits(self) -> None:
        """Plan a request to each helper that may not know of its duty."""
        mac, routing = self._mac, self._routing
        is_heard_anyway = self._beacons.is_alert() and routing.load() < HEAVY_LOAD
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
        request.weight, request.parent = routing.weight(), routing.status().parent
        frequency, body = (
            mac.schedule.control_frequency(node, mac.round),
            request.encode(frames.RECRUIT),
        )
        if mac.send(frequency, node, body, mac.now_us + LEAD_US, IMPORTANT):
            helper.is_recruited, helper.recruits = True, helper.recruits + 1

    # The parent's side.

    def listen(self, first_us: int, open_cells: int, cells: int) -> None:
        """Listen in the first few of a row of cells, after which the answer is due."""
        mac, guard_us, cell_us = self._mac, stranger_guard_us(self._mac), self._mac.schedule.cell_us
        frequency = mac.schedule.control_frequency(mac.node, mac.round)
        first_us = mac.clock.local_us(first_us)
        if 4 * guard_us < cell_us:
            mac.expect(ANY_FRAME, 0, 0, frequency, first_us, guard_us, open_cells, cell_us)
        else:
            half_us = (open_cells - 1) * cell_us // 2
            mac.expect(ANY_FRAME, 0, 0, frequency, first_us + half_us, half_us + guard_us)
        self._answer_us = first_us + answer_delay_us(mac, cells)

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
        self._beacons.discover(request.sender, True)
        if not self._verdicts:
            mac.set_timer(self._answer_us - LEAD_US, radio.SEND_ANSWER)
        self._verdicts.append((request.sender, verdict))

    def send_answer(self) -> None:
        mac, verdicts, self._verdicts = self._mac, self._verdicts, []
        send_answer(mac, mac.now_us + LEAD_US, self._beacons.status(), verdicts)


def read_request(mac: Mac, frame: bytes) -> Request | None:
    """Return a request that was made to this node, in this round."""
    request = frames.decode_request(frame[:-TAG_BYTES])
    return request if mac.signer.unseal(mac.round, request.sender, mac.node, frame) else None


def answer_delay_us(mac: Mac, cells: int) -> int:
    """Return the time from the start of so many cells for join requests to their answer."""
    return cells * mac.schedule.cell_us + mac.schedule.reply_us


def send_answer(mac: Mac, at_us: int, status: Status, verdicts: list[tuple[int, int]]) -> None:
    body = frames.encode_answer(status, mac.round, verdicts[:_MOST_VERDICTS])
    mac.send(
        mac.schedule.control_frequency(mac.node, mac.round), frames.ANSWER, body, at_us, ESSENTIAL
    )
