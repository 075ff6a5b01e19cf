"""Updates: news that a sensor's children should not wait for, passed outwards within one round.

Children always listen for their parent's update, though it is seldom sent. An update from a sensor
that has just gained a route is an **invitation**: its detached neighbours join it in the same
step, and invite in the next. Such a wave goes only a hop or two in a round, so that a branch's
load is known before it takes on more (journal/forming-a-tree.md).
"""

from typing import Final

from fieldsum.node import mac as radio
from fieldsum.node import salts
from fieldsum.node.aggregator import Aggregator
from fieldsum.node.beacons import Beacons
from fieldsum.node.budget import ESSENTIAL, IMPORTANT, USEFUL
from fieldsum.node.children import Children
from fieldsum.node.joining import Joining
from fieldsum.node.link import stranger_guard_us
from fieldsum.node.mac import Mac
from fieldsum.node.neighbours import Neighbour, Neighbours
from fieldsum.node.orders import Orders
from fieldsum.node.routing import DETACHED, Routing
from fieldsum.node.selection import Selection
from fieldsum.protocol import frames
from fieldsum.protocol.payload.feedback import TOP_SCALE
from fieldsum.protocol.schedule import INVITED_CELLS, LEAD_US, UPDATE_COPIES, choice

_MOST_REACH: Final = 2
_LOAD_PER_REACH: Final = 100
"""A wave goes so many hops in a round, and one fewer in a branch of this load."""
_MOST_INVITERS: Final = 18
"""A detached sensor listens for invitations from so many neighbours."""
_WIDE_GUARD_US: Final = 25_000


class Updates:
    def __init__(
        self,
        mac: Mac,
        neighbours: Neighbours,
        children: Children,
        routing: Routing,
        selection: Selection,
        beacons: Beacons,
        joining: Joining,
        aggregator: Aggregator,
        orders: Orders,
    ) -> None:
        self._orders = orders
        self._mac = mac
        self._neighbours = neighbours
        self._children = children
        self._routing = routing
        self._selection = selection
        self._beacons = beacons
        self._joining = joining
        self._aggregator = aggregator
        self._reaches: dict[int, int] = {}
        """Of each invitation that it has heard in this step."""
        self._reach = 0
        self._announced_round = -1
        self._told_hops = 0
        """The depth at which the children listen for its update."""

    def begin_round(self) -> None:
        self._reaches, self._reach, self._told_hops = {}, _MOST_REACH, self._routing.route.hops
        if self._is_flooding() and not self._routing.news:
            self._told_hops = 0

    def listen(self) -> None:
        if self._routing.parent is not None:
            self._listen_to_parent(self._routing.parent)
        if self._routing.state == DETACHED:
            self.listen_for_invitations()

    def tell_aggregator(self) -> None:
        parent, route = self._routing.parent, self._routing.route
        if parent is not None and route.exists():
            children = [child.node for child in self._children.all]
            self._aggregator.note_place(parent.node, route.base, route.peak, children)

    def plan(self) -> None:
        """Set the timer for an update, if there is news and its step is still to come."""
        mac, routing = self._mac, self._routing
        self.tell_aggregator()
        if routing.has_route() and self._aggregator.feedback_is_urgent():
            routing.note_news(UPDATE_COPIES)
        mac.cancel_timer(radio.SEND_UPDATE)
        if self._is_announcing() and routing.has_route():
            routing.note_news(UPDATE_COPIES if self._announced_round < mac.round - 1 else 1)
        if routing.news or self._invited_hops() or self._orders.waiting or self._is_flooding():
            hops = routing.route.hops if self._invited_hops() else self._told_hops
            at_us = mac.clock.local_us(mac.schedule.update_us(mac.node, hops, mac.round)) - LEAD_US
            if at_us >= mac.now_us:
                mac.set_timer(at_us, radio.SEND_UPDATE, 0, hops)

    def send(self, hops: int) -> None:
        mac, routing, schedule = self._mac, self._routing, self._mac.schedule
        is_inviting = self._invited_hops() > 0
        copies = routing.news if self._children.all or routing.has_route() else 0
        first = ESSENTIAL if self._aggregator.feedback() > TOP_SCALE else IMPORTANT
        copies = max(copies, 1 if self._is_flooding() else 0)
        if not (copies or is_inviting):
            orders = self._orders.frame_for(self._children.all)
            frequency = schedule.control_frequency(mac.node, mac.round)
            if orders is not None:
                mac.send(frequency, frames.UPDATE, orders, mac.now_us + LEAD_US, IMPORTANT)
            return
        body = self._beacons.status().encode(frames.UPDATE, mac.round)
        if is_inviting:
            body = frames.encode_invitation(self._beacons.status(), mac.round, self._invited_hops())
        for copy in range(UPDATE_COPIES if is_inviting else copies):
            frequency = schedule.control_frequency(mac.node, mac.round, copy)
            if is_inviting and copy:
                frequency = schedule.beacon_frequency(mac.round)
            at_us = mac.now_us + LEAD_US + copy * schedule.reply_us
            mac.send(frequency, frames.UPDATE, body, at_us, USEFUL if copy else first)
        if is_inviting:
            first_us = schedule.invited_us(mac.node, hops, mac.round)
            self._joining.listen(first_us, INVITED_CELLS, INVITED_CELLS)
        routing.note_told(True, is_inviting)
        self._announced_round = mac.round

    def spread_switch(self) -> None:
        """Pass on a switch that it has just heard of: with no route, in the very next step."""
        mac = self._mac
        if self._is_flooding():
            since_us = mac.clock.network_us(mac.now_us) - mac.schedule.step_us(0, mac.round)
            self._told_hops = mac.schedule.whole_steps(since_us)[0] + 1
        self.plan()

    def _is_flooding(self) -> bool:
        """Return whether to pass a switch on with no tree to follow, as early as it can."""
        return self._routing.state == DETACHED and self._is_announcing()

    def _is_announcing(self) -> bool:
        return self._announced_round < self._mac.round and self._orders.is_announcing()

    def note_invitation(self, node: int, step: int, reach: int) -> None:
        mac = self._mac
        if self._routing.state == DETACHED:
            if not self._reaches:
                at_us = mac.clock.local_us(mac.schedule.choosing_us(step, mac.round))
                mac.set_timer(at_us, radio.CHOOSE_INVITER, 0, step)
            self._reaches[node] = reach

    def choose_inviter(self, step: int) -> None:
        reaches, self._reaches = self._reaches, {}
        inviter = self._selection.choose_inviter(list(reaches))
        if inviter is not None:
            self._reach = reaches[inviter.node] - 1
            self._joining.join_inviter(inviter, step)

    def _invited_hops(self) -> int:
        """Return how many hops of joins it would invite now: the fewer, the heavier its branch."""
        routing = self._routing
        if not (routing.is_inviting and routing.has_room(True) and self._neighbours.count(False)):
            return 0
        return min(self._reach, max(1, _MOST_REACH - routing.route.peak // _LOAD_PER_REACH))

    def listen_for_invitations(self) -> None:
        """Listen in every step to as many good neighbours as the battery allows.

        Wide windows would block each other, so those wait for the second copy of an invitation,
        which is on the one frequency of the round's beacons.
        """
        mac, schedule = self._mac, self._mac.schedule
        left_us, guard_us = self._beacons.listening_budget_us(), stranger_guard_us(mac)
        copy = 1 if guard_us > _WIDE_GUARD_US else 0
        step_us = schedule.step_us(1, 0) - schedule.step_us(0, 0)
        draws = [
            (choice(each.node, mac.round, salts.INVITERS, 256), each.node)
            for each in self._neighbours.good()
        ]
        count = min(_MOST_INVITERS, left_us // (2 * guard_us * schedule.steps))
        for _, node in sorted(draws)[:count]:
            at_us = mac.clock.local_us(schedule.update_us(node, 0, mac.round, copy))
            frequency = schedule.control_frequency(node, mac.round)
            frequency = schedule.beacon_frequency(mac.round) if copy else frequency
            mac.expect(
                radio.UPDATE, node, copy, frequency, at_us, guard_us, schedule.steps, step_us
            )

    def _listen_to_parent(self, parent: Neighbour) -> None:
        mac, schedule = self._mac, self._mac.schedule
        if parent.is_base():
            at_us = mac.clock.local_us(schedule.orders_us(mac.node, mac.round))
            frequency = schedule.control_frequency(mac.node, mac.round)
            mac.expect(radio.UPDATE, parent.node, 0, frequency, at_us, parent.guard_us(mac))
        if parent.status is not None:
            for copy in range(UPDATE_COPIES):
                at_us = schedule.update_us(parent.node, parent.status.route.hops, mac.round, copy)
                frequency = schedule.control_frequency(parent.node, mac.round, copy)
                guard_us = parent.guard_us(mac)
                mac.expect(
                    radio.UPDATE, parent.node, copy, frequency, mac.clock.local_us(at_us), guard_us
                )
