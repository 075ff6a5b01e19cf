"""One sensor: it hands each timer and each frame to the part that deals with it."""

from typing import Final

from fieldsum.node import link
from fieldsum.node import mac as radio
from fieldsum.node import routing as states
from fieldsum.node.aggregator import Aggregator
from fieldsum.node.beacons import Beacons, read_beacon
from fieldsum.node.children import Children
from fieldsum.node.helping import Helping
from fieldsum.node.joining import Joining, read_request
from fieldsum.node.mac import Mac, Window
from fieldsum.node.neighbours import Neighbour, Neighbours
from fieldsum.node.orders import Orders
from fieldsum.node.routing import Routing
from fieldsum.node.search import Search, answer_solicitation
from fieldsum.node.selection import Selection
from fieldsum.node.survey import Survey
from fieldsum.node.updates import Updates
from fieldsum.node.upkeep import Upkeep
from fieldsum.node.uplink import Uplink
from fieldsum.protocol import frames
from fieldsum.protocol.bitstream import BitReader, MalformedFrameError
from fieldsum.protocol.frames import Header, Status
from fieldsum.protocol.hardware import Board, Step
from fieldsum.protocol.schedule import BASE_COPIES, LEAD_US, NACKS, UPDATE_COPIES
from fieldsum.protocol.settings import Place, Provisioning

_OUTWARD: Final = (frames.UPDATE, frames.INVITATION, frames.ORDERS)
_CONFIRM_ROUNDS: Final = 8
"""The time came from one frame, which may have been a recording, until a later one agrees."""
_NEVER: Final = 1 << 29
_LOST_CLOCK_US: Final = 1_000_000
"""With a clock that may be this far out, windows cost more than a search."""
_REPLAY_US: Final = 2 * _LOST_CLOCK_US + 500_000
"""A beacon that comes this much after its time is a recording."""


class Sensor:
    def __init__(self, provisioning: Provisioning, board: Board) -> None:
        settings, node = provisioning.settings, provisioning.sensor
        self._board, self._channels, self._place = board, provisioning.channels, provisioning.place
        self.mac = mac = Mac(node, settings, False)
        self._aggregator = aggregator = Aggregator(
            node, provisioning.key, settings.seed, settings.grids, provisioning.exact
        )
        self.neighbours = neighbours = Neighbours(node)
        self.children = children = Children(mac, self._add_child)
        self.routing = routing = Routing(mac, neighbours, children)
        self.helping = helping = Helping(mac, neighbours)
        self.orders = orders = Orders(mac, children, provisioning.key, provisioning.order)
        self._survey = Survey(mac, neighbours)
        self._uplink = Uplink(mac, aggregator)
        self._selection = selection = Selection(mac, neighbours, children, routing)
        self._beacons = beacons = Beacons(
            mac, neighbours, children, routing, selection, helping, aggregator, orders, self._survey
        )
        self._joining = joining = Joining(mac, neighbours, children, routing, selection, beacons)
        self._updates = Updates(
            mac, neighbours, children, routing, selection, beacons, joining, aggregator, orders
        )
        self._search = Search(mac)
        self._upkeep = Upkeep(mac, board, neighbours, children, routing, helping, orders)
        self._probes_uc = 0
        """Spent in this round."""
        self._awaited = 0
        """The frames that the parent still owes in this round."""
        self._confirm_by_round = _NEVER

    def start(self, now_us: int, clock_is_set: bool) -> Step:
        mac = self.mac
        mac.now_us = now_us
        self._upkeep.read_thermometer()
        mac.budget.start(now_us, not clock_is_set)
        if clock_is_set:
            is_unplanned = self._place is None
            self._take_time(now_us, now_us)
            self._beacons.note_time_found(is_unplanned)
            self._uplink.membership.assume(self.children.members())
        else:
            self._place = self._upkeep.note_restart()
            self._search.begin(False)
        return mac.step()

    def wake(self, now_us: int) -> Step:
        mac = self.mac
        mac.now_us = now_us
        while mac.has_due_timer():
            _, timer, peer, attempt = mac.pop_timer()
            if timer == radio.ROUND_START:
                self._begin_round(peer)
            elif timer == radio.DATA_PHASE:
                self._begin_data_phase()
            elif timer == radio.SEND_DATA:
                self._send_data()
            elif timer == radio.SEND_NACK:
                self.children.send_nack(peer, attempt)
            elif timer == radio.SOLICIT:
                self._search.solicit_if_due(self.routing.state == states.SEARCHING)
            elif timer == radio.SEARCH:
                self._upkeep.count_round(0)
                self._search.listen()
            elif timer == radio.CHOOSE_PARENT:
                self._joining.choose_parent()
            elif timer == radio.SEND_JOIN:
                self._joining.send_join(peer, attempt)
            elif timer == radio.SEND_RECRUIT:
                self._joining.send_recruit(peer)
            elif timer == radio.SEND_ANSWER:
                self._joining.send_answer()
            elif timer == radio.JOINS_OVER:
                self._joining.end()
                self._updates.keep_to_floor()
                self._updates.plan()
                self._beacons.listen()
                self._updates.listen()
            elif timer == radio.CHOOSE_INVITER:
                self._updates.choose_inviter(attempt)
            elif timer == radio.SEND_UPDATE:
                self._updates.send(attempt)
            else:
                self._beacons.send()
        return mac.step()

    def hear(self, now_us: int, started_us: int, frame: bytes, snr_db: int) -> Step | None:
        mac, kind = self.mac, frames.kind_of(frame)
        mac.now_us = now_us
        mac.note_received(len(frame))
        try:
            if kind == frames.BEACON:
                self._hear_beacon(started_us, frame, snr_db)
            elif self.routing.state == states.SEARCHING:
                sent_us = self._search.read_time(frame) if kind == frames.TIME else -1
                if sent_us >= 0:
                    self._take_time(started_us, sent_us)
            elif kind == frames.JOIN:
                self._joining.hear_join(started_us, frame)
            elif kind == frames.RECRUIT:
                self._hear_recruit(frame)
            elif kind == frames.SOLICITATION and self.routing.has_route():
                answer_solicitation(mac, started_us, frame)
            else:
                for window in mac.windows_at(started_us):
                    if self._hear_in(window, kind, started_us, frame):
                        break
        except MalformedFrameError:
            pass  # It is treated as lost.
        return mac.step()

    # The round.

    def _take_time(self, local_us: int, network_us: int) -> None:
        """Set the clock, and take part in what is left of this round."""
        mac = self.mac
        mac.clear()
        self._upkeep.read_thermometer()
        mac.clock.set(local_us, network_us)
        mac.budget.begin(mac.now_us)
        mac.round = network_us // mac.schedule.round_us
        self.routing.handle(states.TIME_FOUND)
        if self._place is not None:
            self._take_place(self._place)
        self._beacons.note_time_found(False)
        mac.set_timer(mac.now_us, radio.ROUND_START, mac.round)
        mac.set_timer(mac.now_us, radio.SOLICIT)

    def _take_place(self, place: Place) -> None:
        self._place = None
        self._survey.assume(place.neighbours)
        for node, percent in place.neighbours:
            neighbour = self._beacons.discover(node)
            if neighbour is not None:
                neighbour.assume(percent)
        for node, slot, seat, seats in place.wards:
            request = frames.Request(node, slot, link.first_frequency(node))
            request.seat, request.seats = seat, seats
            request.frequency = place.frequencies.get(node, request.frequency)
            self.helping.enlist(request, self.mac.clock.error_us)
        self.routing.install(place)

    def _begin_round(self, round_: int) -> None:
        mac, routing, schedule = self.mac, self.routing, self.mac.schedule
        self._upkeep.read_thermometer()
        self._upkeep.count_round(self._probes_uc)
        if self._awaited:
            routing.note_silence(self._awaited)
        mac.round, self._probes_uc, self._awaited = round_, 0, 0
        is_doubted = round_ > self._confirm_by_round
        if is_doubted:
            routing.handle(states.ROUTE_LOST)
        if routing.state == states.DETACHED and (
            is_doubted or mac.clock.uncertainty_us(mac.now_us) > _LOST_CLOCK_US
        ):
            routing.handle(states.CLOCK_LOST)
            self._confirm_by_round = _NEVER
            self._search.begin(not is_doubted)
            return
        start_us, every = round_ * schedule.round_us, mac.settings.rounds_per_reading
        mac.set_timer(
            mac.clock.local_us(start_us + schedule.round_us), radio.ROUND_START, round_ + 1
        )
        if round_ % every == 0:
            self._aggregator.begin(round_ // every)
        self.orders.settle()
        self._switch_if_due()
        routing.begin_round()
        self._selection.begin_round()
        self._updates.begin_round()
        self._joining.begin_round()
        self._beacons.plan()
        mac.set_timer(mac.clock.local_us(start_us + schedule.joins_us) - LEAD_US, radio.JOINS_OVER)
        mac.set_timer(mac.clock.local_us(start_us + schedule.control_us), radio.DATA_PHASE)

    def _switch_if_due(self) -> None:
        place = self.orders.due_place()
        parent = None if place is None else self._beacons.discover(place.parent, True)
        if place is not None and parent is not None:
            parent.error_us = link.STRANGER_GUARD_US
            self.helping.wards = {}
            self.routing.switch_to(place)
            self._uplink.membership.reset()
            self._aggregator.note_new_parent()

    def _begin_data_phase(self) -> None:
        self._switch_if_due()
        mac, routing, parent = self.mac, self.routing, self.routing.parent
        self._upkeep.read_thermometer()
        self._beacons.end()
        self._upkeep.keep_place()
        at_us = mac.clock.local_us(mac.schedule.data_us(mac.node, routing.slot, mac.round))
        mac.reserved_us = at_us
        mac.set_timer(at_us - LEAD_US, radio.SEND_DATA)
        if routing.has_route():
            self.children.open_round(at_us - LEAD_US)
            self.helping.open_round(routing.weight())
            self._search.listen_for_solicitations(self.neighbours)
        if parent is not None:
            for copy in range(BASE_COPIES if parent.is_base() else 1):
                at_us = mac.clock.local_us(self._parent_us(parent, copy))
                frequency = parent.tuning(mac)
                if parent.is_base():
                    frequency = mac.schedule.data_frequency(parent.node, mac.round, copy)
                guard_us = parent.guard_us(mac)
                mac.expect(radio.PARENT_DATA, parent.node, copy, frequency, at_us, guard_us)
                self._awaited += 1 if routing.has_route() else 0

    def _parent_us(self, parent: Neighbour, copy: int) -> int:
        schedule = self.mac.schedule
        return schedule.data_us(parent.node, parent.slot, self.mac.round) + copy * schedule.copy_us

    def _add_child(self, child: int, sensors: list[int], reader: BitReader, is_last: bool) -> bool:
        self._aggregator.add_child(child, sensors, reader)
        return False

    def _send_data(self) -> None:
        mac, routing, parent = self.mac, self.routing, self.routing.parent
        header = Header(0 if parent is None else frames.parent_hint(parent.node, mac.round))
        members, at_us = [], mac.now_us + LEAD_US
        self._uplink.has_readings, self._uplink.frequency = False, routing.frequency
        self._uplink.seats = 1 + len(routing.helpers)
        if parent is not None and routing.has_route():
            self.children.close_round()
            members = self.children.members()
            self._uplink.has_readings = mac.round % mac.settings.rounds_per_reading == 0
            if self._uplink.has_readings:
                self._sample()
            routing.plan_slot()
            header.next_slot, header.next_frequency = routing.next_slot, routing.next_frequency
            header.wanted_slot, header.wants_ack = routing.wanted_slot, routing.wants_ack()
            self._awaited += 1 if header.wants_ack else 0
        if self.children.all or not members:
            header.route, header.feedback = routing.status().route, self._aggregator.feedback()
            for child in self.children.all:
                header.acks.append(frames.sensor_ack(child.node, mac.round, child.outcome))
            routing.note_told(False, False)
        is_root = parent is not None and parent.is_base()
        header.took_orders = self.orders.took_round == mac.round
        links = self._survey.links_due(routing.route.peak) if members else []
        self._uplink.send(at_us, header, members, list(self._upkeep.reports(links)), is_root)
        del self.children.reports[: self._uplink.reported]
        if parent is not None and members:
            deadline_us = mac.clock.local_us(self._parent_us(parent, 0)) - LEAD_US
            self._uplink.await_nacks(at_us, parent.guard_us(mac), deadline_us)

    def _sample(self) -> None:
        settings = self.mac.settings
        readings: list[int | None] = [None for _ in settings.grids]
        for channel in self._channels:
            readings[channel] = self._board.sample(channel)
            self._probes_uc += settings.charges.sample_uc[channel]
        self._aggregator.add_own(readings)

    # Frames.

    def _hear_in(self, window: Window, kind: int, started_us: int, frame: bytes) -> bool:
        """Try a frame as the one that a window awaits. Return whether it was."""
        mac, purpose, peer = self.mac, window.purpose, window.peer
        if purpose in (radio.CHILD_DATA, radio.PARENT_DATA, radio.WARD_DATA):
            is_awaited, context = kind == frames.DATA, 0
        elif purpose in (radio.NACK_FOR_ME, radio.NACK_FOR_WARD):
            is_awaited, context = kind == frames.NACK, link.nack_context(window.attempt)
        elif purpose == radio.UPDATE:
            is_awaited, context = kind in _OUTWARD, frames.UPDATE
        else:
            is_awaited, context = purpose == radio.JOIN_ANSWER and kind == frames.ANSWER, kind
        body = mac.signer.unseal(mac.round, peer, context, frame) if is_awaited else None
        if body is None:
            return False
        if purpose == radio.CHILD_DATA:
            self.children.hear(window, started_us, frame)
        elif purpose == radio.WARD_DATA:
            self.helping.hear(window, started_us, frame)
        elif purpose == radio.PARENT_DATA:
            self._hear_parent(window, started_us, body)
        elif kind == frames.NACK:
            self._hear_nack(window, started_us, body)
        elif kind == frames.ORDERS:
            self._hear_orders(peer, body)
        else:
            self._hear_status(window, started_us, body)
        return True

    def _hear_recruit(self, frame: bytes) -> None:
        request = read_request(self.mac, frame)
        if request is not None:
            self._beacons.discover(request.sender, True)
            self.helping.consider(request, link.STRANGER_GUARD_US)

    def _hear_orders(self, sender: int, body: bytes) -> None:
        parent = self.routing.parent
        if parent is not None and parent.node == sender:
            self._upkeep.owes_report = self.orders.hear(body) or self._upkeep.owes_report
            self._updates.plan()

    def _hear_nack(self, window: Window, started_us: int, body: bytes) -> None:
        flags, held = frames.decode_nack(body)
        if window.purpose == radio.NACK_FOR_WARD:
            self.helping.answer(window, started_us, flags, held)
        elif flags & frames.WANT_NOTHING:
            self._awaited = 0
            self.routing.note_acknowledged()
            self.mac.close_windows(radio.NACK_FOR_ME, self.mac.node)
        else:
            if window.attempt <= NACKS:
                self.routing.note_alive()
            self._uplink.answer(window.attempt, started_us, flags, held)

    def _hear_parent(self, window: Window, started_us: int, body: bytes) -> None:
        """Take the time, the route and the acknowledgement from the parent's message."""
        mac, routing, parent = self.mac, self.routing, self.routing.parent
        if parent is None or parent.status is None or frames.decode_fragment(body)[0]:
            return
        mac.close_windows(radio.PARENT_DATA, parent.node)
        status, was_sent, self._awaited = parent.status, routing.has_route(), 0
        parent.misses = 0
        late_us = mac.clock.network_us(started_us) - self._parent_us(parent, window.attempt)
        if parent.is_base():
            outcome, feedback = frames.decode_base_ack(body, mac.node, mac.round)
            status.route.round, status.route.is_calibrated = mac.round, True
        else:
            header = frames.read_header(BitReader(body[1:]), mac.round)
            outcome, feedback = header.outcome_for(mac.node, mac.round), header.feedback
            parent.wanted_slot, status.route = header.wanted_slot, header.route or status.route
            if header.next_slot:
                parent.slot, parent.frequency = header.next_slot, header.next_frequency
        self._note_time(parent, late_us)
        routing.follow_parent()
        if not (was_sent and routing.has_route()):
            return
        if outcome <= frames.REPAIRED:
            self._uplink.membership.acknowledge()
            self._aggregator.set_feedback(feedback)
        elif self._uplink.has_readings:
            self._aggregator.note_undelivered()
        if outcome >= frames.MEMBERS_UNKNOWN:
            self._uplink.membership.reset()
        routing.note_outcome(outcome)

    def _hear_status(self, window: Window, started_us: int, body: bytes) -> None:
        """Take an update, an invitation, or the answer to a join request."""
        mac, neighbour = self.mac, self.neighbours.all.get(window.peer)
        if neighbour is None:
            return
        if body[0] == frames.ANSWER:
            status, verdict = frames.decode_answer(body, mac.node, mac.round)
            # A base times its answer by the request, so that says nothing of this sensor's clock.
            known_us = started_us - window.expected_us if status.route.hops else None
            self._note_status(neighbour, status, known_us)
            is_new = verdict > frames.REFUSED and neighbour is not self.routing.parent
            if is_new or verdict == frames.ADOPTED:
                self._uplink.membership.reset()
            if is_new:
                self._aggregator.note_new_parent()
            self._joining.hear_answer(neighbour, verdict)
            self._updates.plan()
            return
        mac.close_windows(radio.UPDATE, neighbour.node)
        status = frames.decode_status(body, mac.round)
        sent_us = mac.schedule.update_us(neighbour.node, 0, mac.round, window.attempt)
        step, late_us = mac.schedule.whole_steps(mac.clock.network_us(started_us) - sent_us)
        self._note_status(neighbour, status, late_us)
        if body[0] == frames.INVITATION:
            self._updates.note_invitation(neighbour.node, step, body[-1])

    def _hear_beacon(self, started_us: int, frame: bytes, snr_db: int) -> None:
        mac, routing = self.mac, self.routing
        beacon = read_beacon(mac, frame)
        if beacon is None or beacon.round < mac.round:
            return
        sent_us = mac.schedule.beacon_us(beacon.sender, beacon.round, beacon.is_extra())
        if beacon.round > mac.round and not routing.has_route():
            self._take_time(started_us, sent_us)
            self._confirm_by_round = beacon.round + _CONFIRM_ROUNDS
        late_us = mac.clock.network_us(started_us) - sent_us
        if abs(late_us) < _REPLAY_US and beacon.round + _CONFIRM_ROUNDS > self._confirm_by_round:
            self._confirm_by_round = _NEVER
        if abs(late_us) < _REPLAY_US:
            neighbour = self._beacons.discover(beacon.sender, beacon.status.route.hops == 0)
            if neighbour is not None and neighbour.heard_round != beacon.round:
                self._note_status(neighbour, beacon.status, late_us)
                self._beacons.hear(neighbour, beacon, snr_db)

    def _note_status(self, neighbour: Neighbour, status: Status, late_us: int | None) -> None:
        neighbour.status, neighbour.slot, neighbour.frequency = (
            status,
            status.slot,
            status.frequency,
        )
        if late_us is not None:
            self._note_time(neighbour, late_us)
        self._survey.is_wanted = self._survey.is_wanted or status.wants_links
        if self.orders.note_switch(status.switch):
            self._updates.spread_switch()
        self.children.note_status(neighbour.node, status)
        if neighbour is self.routing.parent:
            self._aggregator.set_feedback(status.feedback)
            had_route = self.routing.has_route()
            self.routing.follow_parent()
            self._updates.plan()
            if had_route and not self.routing.has_route():
                self._updates.listen_for_invitations()

    def _note_time(self, neighbour: Neighbour, late_us: int) -> None:
        """Follow the parent's clock or, with no route, that of any neighbour that has one."""
        clock, routing, status = self.mac.clock, self.routing, neighbour.status
        neighbour.note_lateness(late_us)
        if status is None:
            return
        is_source = status.route.exists() and (
            neighbour is routing.parent or not routing.has_route()
        )
        if is_source or (status.route.is_calibrated and not clock.is_calibrated):
            was_calibrated = clock.is_calibrated
            self.mac.synchronise(late_us, status.route.is_calibrated)
            if self.mac.round + _CONFIRM_ROUNDS > self._confirm_by_round:
                self._confirm_by_round = _NEVER
            if clock.is_calibrated and not was_calibrated:
                routing.note_news(UPDATE_COPIES)
