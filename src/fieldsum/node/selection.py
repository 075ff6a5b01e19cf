"""Parent selection: which neighbours a sensor may ask, and when it should move to another.

A sensor without a working parent asks at once. One that has a parent moves only for a clear gain,
on fresh news, and by chance, since many see the same gain at the same time.

Two rules keep the routes free of loops. A sensor never asks one of its own members, and one that
has lost its route takes only another route, or a fresher one (the feasibility condition of Babel,
RFC 8966). journal/balancing-the-tree.md has the measurements.
"""

from typing import Final

from fieldsum.node import objective, salts
from fieldsum.node.budget import IMPORTANT
from fieldsum.node.children import Children
from fieldsum.node.mac import Mac
from fieldsum.node.neighbours import Neighbour, Neighbours
from fieldsum.node.objective import HOP
from fieldsum.node.routing import ATTACHED, DETACHED, HEAVY_LOAD, PROBING, SETTLING_ROUNDS, Routing
from fieldsum.protocol.frames import MAX_HELPERS, NO_ROUTE, Status
from fieldsum.protocol.schedule import BEACON_ROUNDS, LAST_SLOT, choice, has_beacon

_LEAST_GAIN: Final = 2 * HOP
_LEAST_GAIN_PERCENT: Final = 8
"""A move must gain both of these, and then some."""
_MOVE_PERCENT: Final = 30
"""The chance of a move that would gain the whole of the present cost."""
_FAILING_PRR: Final = 120
"""On a link this poor, readings are being lost now."""
_HEAVY_PEAK: Final = 130
_OLD_NEWS_ROUNDS: Final = 12
"""In a branch this heavy, relays watch all neighbours that were not in it so lately."""

# What a move itself costs.
_OTHER_BASE_COST: Final = 2 * HOP
_PUSH_COST: Final = 20 * HOP
_NEW_HELPER_COST: Final = HOP
_SCATTER: Final = 2 * HOP
"""Chance added to each cost, or all who need a parent at once would ask the same one."""
_DEARER_PERCENT: Final = 5
"""For each frame missed from its parent, a sensor would take a route this much over the best."""

# A detached sensor is less choosy with each round for which it has had offers.
_FIRST_LINK_COST: Final = 3 * HOP
_MOST_DOUBLINGS: Final = 8


class Selection:
    def __init__(
        self, mac: Mac, neighbours: Neighbours, children: Children, routing: Routing
    ) -> None:
        self.watched = -1
        """A neighbour that may be a better parent, but whose news is old."""
        self._mac = mac
        self._neighbours = neighbours
        self._children = children
        self._routing = routing
        self._offers = 0
        """The rounds for which it has been detached beside a neighbour with a route."""

    def begin_round(self) -> None:
        has_offer = self._routing.state == DETACHED and self._neighbours.count(True) > 0
        self._offers = self._offers + 1 if has_offer else 0

    def is_restless(self) -> bool:
        """Return whether it needs fresh news of all its neighbours."""
        return self._routing.state != ATTACHED or self._is_failing()

    def wants_news(self, each: Neighbour) -> bool:
        """Return whether a neighbour is unknown, or might take load off a heavy branch."""
        routing, status = self._routing, each.status
        if status is None or routing.route.peak < _HEAVY_PEAK or routing.load() < HEAVY_LOAD:
            return status is None
        is_old = each.heard_round < self._mac.round - _OLD_NEWS_ROUNDS
        return self._sends_later(each) and (is_old or not status.route.shares_root(routing.route))

    def candidates(self) -> list[Neighbour]:
        """Return the neighbours to ask to be its parent in this round, the best first."""
        routing, parent = self._routing, self._routing.parent
        if routing.state == ATTACHED:
            return self._better_parent()
        if routing.state == PROBING and parent is not None:
            ranked = self._ranked(True) if routing.should_leave() else []
            percent = 100 + _DEARER_PERCENT * routing.misses
            return [each for cost, each in ranked if 100 * cost <= percent * ranked[0][0]] or [
                parent
            ]
        return [each for _, each in self._ranked(True)]

    def choose_inviter(self, inviters: list[int]) -> Neighbour | None:
        """Return the one to join, of the neighbours that have just sent an invitation.

        Each cheap branch has the same chance, however many of its sensors were heard. Otherwise
        the largest would soon shut out the rest.
        """
        branches: dict[int, Neighbour] = {}
        most = NO_ROUTE
        for cost, each in self._ranked(True) if self._routing.state == DETACHED else []:
            if each.node in inviters and each.status is not None and cost <= most:
                most = min(most, cost * 3 // 2 + _SCATTER)
                branches[each.status.route.root] = branches.get(each.status.route.root, each)
        draw = choice(self._mac.node, self._mac.round, salts.BRANCH, max(1, len(branches)))
        return branches[sorted(branches)[draw]] if branches else None

    def _better_parent(self) -> list[Neighbour]:
        """Return the neighbour to move to now, if there is one."""
        mac, routing, is_failing = self._mac, self._routing, self._is_failing()
        is_turn = is_failing or has_beacon(mac.node, mac.round)  # A beacon will tell of the move.
        if not is_turn or mac.round < routing.changed_round + SETTLING_ROUNDS:
            return []
        ranked = self._ranked(False) if mac.budget.allows(mac.now_us, IMPORTANT) else []
        watched, self.watched = self.watched, -1
        if not ranked:
            return []
        if is_failing:
            routing.choose_helpers()
        (cost, best), present = ranked[0], routing.cost()
        gain = present - cost - _LEAST_GAIN - present * _LEAST_GAIN_PERCENT // 100
        is_drawn = choice(mac.node, mac.round, salts.MOVE, 100) < _MOVE_PERCENT * gain // present
        if gain <= 0 or not (is_drawn or is_failing or watched == best.node):
            return []
        if best.heard_round < mac.round - BEACON_ROUNDS:
            self.watched = best.node
            return []
        return [best]

    def _ranked(self, is_urgent: bool) -> list[tuple[int, Neighbour]]:
        """Return the neighbours that could be its parent, each with its cost, cheapest first."""
        mac, table, good = self._mac, self._neighbours.all, self._neighbours.good()
        members, found = self._children.members(), []
        for each in table.values():
            status = each.status
            if (
                status is not None
                and self._may_ask(each, status, is_urgent)
                and each.node not in members
            ):
                cost = self._cost(each, status, good)
                if is_urgent:
                    cost += choice(
                        mac.node + each.node, mac.round, salts.MOVE, _SCATTER + cost // 8
                    )
                found.append((cost + (0 if status.has_room else cost // 4), each.node))
        return [(cost, table[node]) for cost, node in sorted(found)]

    def _cost(self, each: Neighbour, status: Status, good: list[Neighbour]) -> int:
        """Return what each of its readings would cost by way of this neighbour."""
        routing, bits, mine, theirs = (
            self._routing,
            self._neighbours.bits,
            self._routing.route,
            status.route,
        )
        possible, load = objective.possible_helpers(good, each, bits), routing.load()
        is_same_root = routing.has_route() and theirs.hops > 0 and theirs.shares_root(mine)
        cost = objective.link_cost(each.quality(bits), len(possible))
        cost += objective.edge_cost(each.snr) + objective.path_cost(
            status, load, mine.peak - load if is_same_root else theirs.peak, False
        )
        if routing.has_route():
            kept = len([node for node in routing.helpers if possible.get(node) == 2])
            cost += _NEW_HELPER_COST * max(0, min(2, len(routing.helpers)) - kept)
            cost += _OTHER_BASE_COST if theirs.base != mine.base else 0
            cost += 0 if self._sends_later(each) else _PUSH_COST
        return cost

    def _may_ask(self, each: Neighbour, status: Status, is_urgent: bool) -> bool:
        mac, routing, parent = self._mac, self._routing, self._routing.parent
        mine, theirs, prr = routing.route, status.route, each.quality(self._neighbours.bits)
        if not (theirs.exists() and prr) or mac.round < each.shunned_until_round:
            return False
        if status.parent == mac.node or each.slot + mac.schedule.least_gap >= LAST_SLOT:
            return False
        if not is_urgent:
            is_later = self._sends_later(each) or self._is_failing()
            return is_later and status.has_room and each is not parent and each.misses < 2
        if parent is None or not routing.has_route():
            return routing.is_feasible(theirs) and self._is_good_enough(prr)
        if routing.awaits_base():  # Unless another has heard it since, the base itself is silent.
            return each is not parent and theirs.base == mine.base and theirs.round > mine.round + 1
        if parent.is_base():  # Another root will refuse if it too has lost the base.
            return each is not parent and (theirs.hops <= 1 or theirs.base != mine.base)
        may_be_below = (
            theirs.shares_root(mine) and theirs.hops > mine.hops + 1 and theirs.round <= mine.round
        )
        return not may_be_below and parent.node not in (each.node, status.parent)

    def _is_good_enough(self, prr: int) -> bool:
        """Return whether a detached sensor should take this offer, and not wait for a better."""
        doublings = max(0, min(_MOST_DOUBLINGS, self._offers - 1))
        return objective.link_cost(prr, MAX_HELPERS) <= _FIRST_LINK_COST << doublings

    def _sends_later(self, each: Neighbour) -> bool:
        """Return whether it could be the parent with no change in the children's slots."""
        return each.slot + self._mac.schedule.least_gap < self._routing.room()

    def _is_failing(self) -> bool:
        parent = self._routing.parent
        return parent is not None and parent.quality(self._neighbours.bits) < _FAILING_PRR
