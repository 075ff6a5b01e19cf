"""A sensor's place in the tree: its state, parent, slot and helpers, and when to change them.

It is a distance-vector protocol. Two rules keep it free of loops. A sensor never takes a parent
from among its own members, and one that has lost its route takes only a fresher route to that base
(the feasibility condition of Babel, RFC 8966). Data could not circle even so, since a parent always
sends after its child.

Nothing outside this class writes its fields. The others tell it what they have heard.
"""

from typing import Final

from fieldsum.node import objective
from fieldsum.node.budget import ESSENTIAL, IMPORTANT, OPTIONAL, USEFUL
from fieldsum.node.children import Children
from fieldsum.node.link import first_frequency
from fieldsum.node.mac import Mac
from fieldsum.node.neighbours import ONE, Frequencies, Neighbour, Neighbours
from fieldsum.node.objective import HOP
from fieldsum.protocol import frames
from fieldsum.protocol.frames import MAX_AGE, MAX_HOPS, NO_ROUTE, Route, Status
from fieldsum.protocol.schedule import BEACON_ROUNDS, LAST_SLOT, UPDATE_COPIES, choice, has_beacon, hint
from fieldsum.protocol.settings import Place

# States.
SEARCHING: Final = 0
"""It has no clock."""
DETACHED: Final = 1
"""It has the time and no route. It keeps its parent and children, in case the route comes back."""
ATTACHED: Final = 2
PROBING: Final = 3
"""It still sends to its parent, but doubts that it is heard."""

# Events.
TIME_FOUND: Final = 0
CLOCK_LOST: Final = 1
ROUTE_CONFIRMED: Final = 2
PARENT_SILENT: Final = 3
ROUTE_LOST: Final = 4

TRANSITIONS: Final = {
    (SEARCHING, TIME_FOUND): DETACHED,
    (DETACHED, ROUTE_CONFIRMED): ATTACHED,
    (DETACHED, CLOCK_LOST): SEARCHING,
    (ATTACHED, PARENT_SILENT): PROBING,
    (ATTACHED, ROUTE_LOST): DETACHED,
    (PROBING, ROUTE_CONFIRMED): ATTACHED,
    (PROBING, ROUTE_LOST): DETACHED,
}

# What to do after so many frames in a row that should have come from the parent, and did not.
_ASK_FOR_ACK: Final = 2
_PROBE: Final = 3
_LEAVE: Final = 6
_GIVE_UP: Final = 10
_MOST_UNHEARD: Final = 4

USUAL_CHILDREN: Final = 3
_MOST_CHILDREN: Final = 4
_BACKOFF_ROUNDS: Final = 5
_SHUNNED_ROUNDS: Final = 12
_SETTLING_ROUNDS: Final = 5
"""After a move, the costs that it changed take about this long to come back to the sensor."""
_LEAST_GAIN: Final = 2 * HOP
_LEAST_GAIN_PERCENT: Final = 8
_MOST_MOVES_PERCENT: Final = 60
_SCATTER: Final = 2 * HOP
_OVERLOADED_PEAK: Final = 200
_WAVE_ROUNDS: Final = 3
_FAILING_PRR: Final = 135
_NIMBLE_LOAD: Final = 40
_CROWD: Final = 2
_FIRST_PEAK: Final = 170
_PEAK_STEP: Final = 8
_NEW_HELPER_COST: Final = HOP
_ANY_ROOT: Final = 0
_URGENT_LOAD: Final = 8
_PUSH_COST: Final = 2 * HOP
_FRESH_ROUNDS: Final = 4
_PUSH_ROUNDS: Final = 2
_PARDON_ROUNDS: Final = 24
_WISH_ROUNDS: Final = 18
_EASY_GAP: Final = 2
"""A sensor tries to stay this many slots further from its parent than it must."""
_MOVE_GAIN: Final = 30
_OTHER_BASE_COST: Final = 2 * HOP
"""Another base must first be sent whole values."""
_FIRST_LINK_COST: Final = 3 * HOP
"""The worst link that a detached sensor takes at once. Each round of waiting doubles it."""
_NEWS_PERCENT: Final = 20
_NEWS_RESERVE: Final = IMPORTANT
_NEWS_LOAD: Final = 4
"""A lighter relay's children can wait for its next message to learn that the cost has changed."""
_COPIED_LOAD: Final = 4
"""From this load, an update on which the subtree's readings depend is sent twice."""
_MOVE: Final = 1


class Routing:
    def __init__(self, mac: Mac, neighbours: Neighbours, children: Children) -> None:
        self.state = SEARCHING
        self.parent: Neighbour | None = None
        self.slot = LAST_SLOT - choice(mac.node, 0, _MOVE, LAST_SLOT // 2)
        self.frequency = first_frequency(mac.node)
        self.next_slot = 0
        self.next_frequency = 0
        self.wanted_slot = 0
        """An earlier slot, for which its children should make room."""
        self.helpers: list[int] = []
        self.route = Route(NO_ROUTE, 0, MAX_HOPS, 0, _ANY_ROOT, -MAX_AGE)
        """With no route, its base and round say which routes are too old to be trusted."""
        self.misses = 0
        self.watched = -1
        """A neighbour that may be a better parent, but whose news is old."""
        self._unheard = 0
        """Its messages in a row that the parent has said that it lacks."""
        self.changed_round = 0
        """When it last gained, lost or changed its route."""
        self.news = 0
        """How many copies of an update its children should be sent."""
        self.is_inviting = False
        """It has just gained a route, which its neighbours may lack."""
        self._mac = mac
        self._neighbours = neighbours
        self._children = children
        self._link_cost = HOP
        self._told_peak = 0
        self._frequencies = Frequencies(mac.settings.frequencies)
        self._wished_slot = 0
        self._wished_until_round = 0
        """It would move to a better parent, if it sent in that slot."""
        self._pushed_round = -1
        self._offers = 0
        """The rounds for which it has been detached beside a neighbour with a route."""

    def handle(self, event: int) -> None:
        """Make the transition for an event, if this state has one."""
        had_route = self.has_route()
        self.state = TRANSITIONS.get((self.state, event), self.state)
        if self.has_route() != had_route or event == TIME_FOUND:
            self.changed_round, self.is_inviting = self._mac.round, self.has_route()
            if self._children.all:
                self._announce()
        if had_route and not self.has_route():
            self.route.cost, self.next_slot = NO_ROUTE, 0
            self._children.unlist()

    def has_route(self) -> bool:
        return self.state >= ATTACHED

    def load(self) -> int:
        return len(self._children.members())

    def has_room(self, is_urgent: bool) -> bool:
        """Return whether it would accept another child."""
        mac, most = self._mac, _MOST_CHILDREN if is_urgent else USUAL_CHILDREN
        reserve = ESSENTIAL if mac.budget.is_recovering(mac.now_us) else IMPORTANT
        return (
            self.state == ATTACHED
            and len(self._children.all) < most
            and mac.budget.allows(mac.now_us, reserve if is_urgent else USEFUL)
        )

    def status(self) -> Status:
        self._update_route()
        status = Status(self.route, self.slot, self.parent.node if self.parent else self._mac.node)
        status.weight = objective.weight(self.load(), len(self._children.all))
        status.frequency = self.frequency
        status.has_room = self.has_room(False)
        return status

    def needed(self) -> list[int]:
        """Return the neighbours whose next beacon it must hear."""
        table = self._neighbours.all
        nodes = [node for node in self.helpers if node in table and (table[node].recruits or table[node].misses or self.load() >= _URGENT_LOAD)]
        nodes += [child.node for child in self._children.all if child.misses]
        return nodes + [self.watched, self.parent.node if self.parent else -1]  # noqa: RUF005

    def kept(self) -> list[int]:
        """Return the neighbours that must stay in the table."""
        nodes = [child.node for child in self._children.all] + self.helpers + [self.watched]
        return nodes + [self.parent.node] if self.parent else nodes  # noqa: RUF005

    # What it has heard.

    def install(self, place: Place) -> None:
        """Start from a first plan."""
        parent = self.parent = self._neighbours.all[place.parent]
        route = Route(
            HOP * (place.hops - 1),
            0,
            place.hops - 1,
            frames.base_hint(place.base),
            0,
            self._mac.round,
        )
        parent.status, parent.slot = Status(route, place.parent_slot, -1), place.parent_slot
        self.slot, self.helpers = place.slot, [node for node in place.helpers if node in self._neighbours.all]
        for node in self.helpers:
            self._neighbours.all[node].is_recruited = True
        self._children.restore(place.children)
        self.handle(ROUTE_CONFIRMED)
        self.changed_round, self.news, self.is_inviting = self._mac.round + _SETTLING_ROUNDS, 0, False
        self._update_route()

    def adopt(self, parent: Neighbour, asked_slot: int) -> None:
        """Take the parent that has just accepted a join request for this slot."""
        mac, old = self._mac, self.parent
        if not (self.has_route() or parent.route_to(self.route.base)):
            self._children.clear()  # Each must ask again, so that a branch grows no faster than it can.
        if parent is not old:
            if old is not None and self.state == PROBING:
                old.shunned_until_round = mac.round + _SHUNNED_ROUNDS
            self.parent, self.changed_round = parent, mac.round
            self._frequencies, self._wished_until_round = Frequencies(mac.settings.frequencies), 0
            self._children.drop(parent.node)
            self.note_news()
        self._move_to(mac.schedule.slot_under(mac.node, asked_slot, parent.slot))
        unheard = self._unheard if parent is old else 0
        self.note_acknowledged()
        self._unheard = unheard
        self.follow_parent()
        self.choose_helpers()

    def follow_parent(self) -> None:
        """Take up what the parent has just said of its route and its slot."""
        mac, parent = self._mac, self.parent
        if parent is None or parent.status is None:
            return
        theirs = parent.status.route
        planned = self.next_slot or self.slot
        slot = mac.schedule.slot_under(mac.node, planned, parent.slot)
        if not theirs.exists():
            self.route.base, self.route.round = theirs.base, max(self.route.round, theirs.round)
            self.route.root = theirs.root
            self.handle(ROUTE_LOST)
        elif slot > LAST_SLOT or theirs.hops + 1 >= MAX_HOPS or parent.status.parent == mac.node:
            self._abandon_parent()
        elif not self.has_route() and theirs.base != self.route.base:
            self.parent = None
        elif self.has_route() or self._is_feasible(theirs):
            if slot != planned:
                self.frequency = self.next_frequency if self.next_slot else self.frequency
                self._move_to(slot)
            if not self.has_route():
                self.note_acknowledged()
            self._update_route()
            change = abs(self.route.peak - self._told_peak)
            is_large = 100 * change > _NEWS_PERCENT * (self._told_peak + objective.FREE_LOAD)
            if is_large and self.load() >= _NEWS_LOAD and mac.budget.allows(mac.now_us, _NEWS_RESERVE):
                self.note_news()

    def note_acknowledged(self) -> None:
        self.misses, self._unheard = 0, 0
        self.handle(ROUTE_CONFIRMED)

    def note_silence(self, frames_: int = 1) -> None:
        """Count frames that should have come from the parent, and did not."""
        self.misses += frames_
        if self.misses >= _PROBE:
            self.handle(PARENT_SILENT)

    def note_outcome(self, outcome: int) -> None:
        """Take what the parent has said of this round's message."""
        if outcome in (frames.MISSED, frames.NOT_A_CHILD):
            # A parent that is there is worth more patience than one that may be dead.
            self._unheard, self.misses = self._unheard + 1, 0
            is_disowned = outcome == frames.NOT_A_CHILD or self.load() >= _URGENT_LOAD
            self.note_silence(_LEAVE if self._unheard >= _MOST_UNHEARD else _PROBE if is_disowned or self._unheard > 1 else 0)
        else:
            self.note_acknowledged()
        if self.parent is not None and outcome <= frames.MISSED:
            self.parent.note_sent(outcome == frames.HEARD)
        if outcome <= frames.REPAIRED:
            self._frequencies.note(self.frequency, outcome == frames.HEARD)
        else:
            self.next_slot = 0

    def note_news(self, copies: int = 1) -> None:
        """Record that the children, if there are any, should not wait for the next message."""
        self.news = max(self.news, copies if self._children.all else 0)

    def note_unanswered(self, neighbour: Neighbour) -> None:
        """Back off from a neighbour that did not answer a join request: others may be asking too."""
        mac = self._mac
        if neighbour is self.parent:
            self.note_silence()
        else:
            neighbour.note_sent(False)
            backoff = choice(mac.node, mac.round + neighbour.node, _MOVE, _BACKOFF_ROUNDS)
            neighbour.shunned_until_round = mac.round + backoff

    def note_refused(self, neighbour: Neighbour, was_heard: bool) -> None:
        """Take an answer that does not accept this sensor, or that does not mention it."""
        if not was_heard:
            self.note_unanswered(neighbour)
        elif neighbour is self.parent:
            self.note_silence(max(1, _LEAVE - self.misses))
        else:
            neighbour.shunned_until_round = self._mac.round + _BACKOFF_ROUNDS

    def note_told(self, is_update: bool, is_invitation: bool) -> None:
        """Record that the children have been sent the route, in an update or in a message."""
        self._told_peak = self.route.peak
        if is_update:
            self.news, self.is_inviting = 0, self.is_inviting and not is_invitation

    # What it decides.

    def is_overloaded(self) -> bool:
        """Return whether its path is so dear that readings are probably being dropped on it."""
        return self.has_route() and (self.route.peak > _OVERLOADED_PEAK or self._is_link_failing())

    def _is_link_failing(self) -> bool:
        return self.parent is not None and self.parent.quality(self._neighbours.bits) < _FAILING_PRR

    def wants_ack(self) -> bool:
        return self.misses >= (1 if self.load() >= 2 * _URGENT_LOAD else _ASK_FOR_ACK)

    def begin_round(self) -> None:
        mac = self._mac
        self.is_inviting = self.is_inviting and mac.round <= self.changed_round + _PUSH_ROUNDS
        self._offers = self._offers + 1 if self.state == DETACHED and self._neighbours.count(True) else 0
        is_missing = any([child.misses for child in self._children.all])
        if is_missing and mac.round <= self._pushed_round + _PUSH_ROUNDS:
            self._announce()
        if self.next_slot and self.parent is not None:
            self.frequency = self.next_frequency
            self._move_to(mac.schedule.slot_under(mac.node, self.next_slot, self.parent.slot))
        if (mac.round + mac.node) % _PARDON_ROUNDS == 0:
            for each in self._neighbours.all.values():
                each.recruits = max(0, each.recruits - 1)
        self._children.members()
        if self.has_route() and (
            self._children.has_loop or mac.round - self.route.round >= MAX_AGE
        ):
            self._abandon_parent()

    def give_up_if_alone(self) -> None:
        """Give up the route, if the parent is silent and no other will have this sensor."""
        parent = self.parent
        if self.state == PROBING and parent is not None and self.misses >= _LEAVE:
            others = [each for each in self.candidates() if each is not parent]
            if self.misses >= (_LEAVE + 1 if parent.is_base() else _GIVE_UP) or not others:
                if parent.is_base():  # Another root may have heard it for a round longer.
                    self.route.root, self.route.round = _ANY_ROOT, self.route.round + 1
                self.handle(ROUTE_LOST)
                if self._unheard > 1:  # Or it would take the route again at the parent's next frame.
                    self._abandon_parent()

    def candidates(self) -> list[Neighbour]:
        """Return the neighbours to ask to be its parent in this round, the best first."""
        mac, parent = self._mac, self.parent
        if self.state == PROBING and parent is not None and self.misses < _LEAVE:
            return [parent]
        if self.state == DETACHED and self.route.root == _ANY_ROOT and mac.round < self.route.round + _WAVE_ROUNDS:
            return [each for _, each in self._ranked(True) if each.route_to(self.route.base)]
        if self.state != ATTACHED or parent is None or parent.status is None:
            found = [each for _, each in self._ranked(True)]
            return found or ([parent] if parent is not None and self.has_route() else [])
        is_failing = self._is_link_failing()
        if not ((is_failing or has_beacon(mac.node, mac.round)) and mac.round >= self.changed_round + _SETTLING_ROUNDS):
            return []
        ranked = self._ranked(False) if mac.budget.allows(mac.now_us, IMPORTANT) else []
        watched, self.watched = self.watched, -1
        if not ranked:
            return []
        cost, best = ranked[0]
        if is_failing:
            self.choose_helpers()
        self._update_route()
        parent.status.route.peak = self.route.peak if not parent.is_base() else 0
        present = self._link_cost + objective.path_cost(parent.status, self.load(), True, True)
        gain = present - cost - _LEAST_GAIN - present * _LEAST_GAIN_PERCENT // 100
        # Many see the same gain at once, so each moves only with a chance in proportion to it.
        percent = min(_MOST_MOVES_PERCENT, _MOVE_GAIN * gain // present)
        is_wishing = mac.round < self._wished_until_round
        is_clear = self.route.peak > _OVERLOADED_PEAK and self.load() <= _NIMBLE_LOAD and 2 * cost < present
        is_drawn = is_clear or is_failing or is_wishing or watched == best.node or choice(mac.node, mac.round, _MOVE, 100) < percent
        if gain <= 0 or not is_drawn:
            return []
        if best.heard_round < mac.round - BEACON_ROUNDS:
            self.watched = best.node
            return []
        if self._room() > best.slot + mac.schedule.least_gap or (is_failing and is_wishing and mac.round + _WISH_ROUNDS > self._wished_until_round + 4):
            return [best]
        self._wished_slot = best.slot + mac.schedule.least_gap + 1
        if not is_wishing:
            self._wished_until_round = mac.round + _WISH_ROUNDS
        return []

    def choose_inviter(self, inviters: list[int]) -> Neighbour | None:
        """Return the one to join, of the neighbours that have just sent an invitation.

        Each cheap branch has the same chance, however many of its sensors were heard. Otherwise
        the largest would soon shut out the rest.
        """
        branches: dict[int, Neighbour] = {}
        most = NO_ROUTE
        for cost, each in self._ranked(True) if self.state == DETACHED else []:
            if each.node in inviters and each.status is not None and cost <= most:
                most = min(most, cost * 3 // 2 + _SCATTER)
                branches[each.status.route.root] = branches.get(each.status.route.root, each)
        draw = choice(self._mac.node, self._mac.round, _MOVE + 2, max(1, len(branches)))
        return branches[sorted(branches)[draw]] if branches else None

    def slot_to_ask_for(self) -> int:
        """Return the slot for a join request: its own, which its helpers and children know."""
        return self.slot if self.has_route() else 0

    def choose_helpers(self) -> None:
        parent, bits = self.parent, self._neighbours.bits
        if parent is not None and self._mac.round >= self.changed_round:
            draw = choice(self._mac.node, self._mac.round, _MOVE + 1, 1 << 16)
            possible = objective.possible_helpers(self._neighbours.good(), parent, bits)
            self.helpers = objective.choose_helpers(self._neighbours.all, possible, self.helpers, self.load(), draw)
            self._link_cost = objective.link_cost(parent.quality(bits), objective.helper_count(possible))

    def plan_slot(self) -> None:
        """Plan a better slot and frequency, for a round whose beacon will confirm them.

        To send earlier it may need room from its children, and they from theirs. So a subtree
        moves from the leaves inwards, and no link is broken on the way.
        """
        mac, parent, schedule = self._mac, self.parent, self._mac.schedule
        self.wanted_slot = 0
        if parent is None or self.state != ATTACHED:
            return
        above, slot = max(parent.slot, parent.wanted_slot), self.slot
        preferred = min(LAST_SLOT, schedule.preferred_slot(mac.node, above))
        least = min(preferred, above + schedule.least_gap + _EASY_GAP)
        is_wishing = mac.round < self._wished_until_round
        least = max(least, self._wished_slot if is_wishing else 0)
        if slot < least <= self._room():
            slot = max(least, min(preferred, self._room() - _EASY_GAP))
        elif slot < least:
            self.wanted_slot = least
        elif slot > preferred + 2 + (LAST_SLOT - slot) // 24 and not is_wishing:
            slot = preferred if mac.budget.allows(mac.now_us, OPTIONAL) else slot
        frequency = self._frequencies.best(self.frequency)
        if has_beacon(mac.node, mac.round + 1) and self.misses < _ASK_FOR_ACK and (slot, frequency) != (self.slot, self.frequency):
            self.next_slot, self.next_frequency = slot, frequency

    def _room(self) -> int:
        """Return the earliest slot that it could take without moving a child."""
        least_gap = self._mac.schedule.least_gap
        return min([child.slot - least_gap for child in self._children.all] + [LAST_SLOT])

    def _ranked(self, is_urgent: bool) -> list[tuple[int, Neighbour]]:
        """Return the neighbours that could be its parent, each with the cost, the cheapest first."""
        mac, load, members = self._mac, self.load(), self._children.members()
        good, bits, table = self._neighbours.good(), self._neighbours.bits, self._neighbours.all
        worst = _FIRST_LINK_COST << max(0, min(8, self._offers - 1))
        room, found = self._room(), []
        is_crowd = self.state == DETACHED and self._neighbours.count(False) >= _CROWD
        for each in table.values():
            status = each.status
            if status is None or not self._may_ask(each, status, is_urgent) or each.node in members:
                continue
            prr = each.quality(bits)
            is_new_load = is_crowd and (status.route.base != self.route.base or self.route.hops == MAX_HOPS)
            if is_new_load and status.route.peak > _FIRST_PEAK + _PEAK_STEP * self._offers:
                continue
            if not prr or (self.state == DETACHED and objective.link_cost(prr, 3) > worst):
                continue
            is_same_root = self.has_route() and (status.route.base, status.route.root) == (self.route.base, self.route.root) and status.route.hops > 0
            if is_same_root:  # Its own figure is the fresher.
                status.route.peak = self.route.peak
            possible = objective.possible_helpers(good, each, bits)
            cost = objective.link_cost(prr, objective.helper_count(possible))
            kept = len([node for node in self.helpers if possible.get(node) == 2])
            cost += _NEW_HELPER_COST * max(0, min(2, len(self.helpers)) - kept) if self.has_route() else 0
            cost += objective.path_cost(status, load, False, is_same_root)
            if self.has_route():
                cost += _OTHER_BASE_COST if status.route.base != self.route.base else 0
                cost += (
                    _PUSH_COST if each.slot + mac.schedule.least_gap > room else 0
                )
            if is_urgent:  # Or all who seek a parent at once would ask the same one.
                cost += choice(mac.node + each.node, mac.round, _MOVE, _SCATTER + cost // 8)
            found.append((cost + (0 if status.has_room else cost // 4), each.node))
        return [(cost, table[node]) for cost, node in sorted(found)]

    def _may_ask(self, each: Neighbour, status: Status, is_urgent: bool) -> bool:
        mac, parent = self._mac, self.parent
        if not status.route.exists() or mac.round < each.shunned_until_round:
            return False
        if status.parent == mac.node or each.slot + mac.schedule.least_gap >= LAST_SLOT:
            return False
        mine, theirs = self.route, status.route
        if self.has_route() and (theirs.base, theirs.root) == (mine.base, mine.root):
            if theirs.hops > mine.hops + 1 and theirs.round <= mine.round and is_urgent:
                return False  # It may be a descendant whose message has not come.
        if not is_urgent:
            return status.has_room and each is not parent and each.misses < 2
        if self.has_route() and parent is not None:
            if parent.is_base():  # Another root will refuse if it too has lost the base.
                return each is not parent and (theirs.hops <= 1 or theirs.base != mine.base)
            return parent.node not in (each.node, status.parent)
        return self._is_feasible(theirs)

    def _is_feasible(self, route: Route) -> bool:
        """Return whether a route cannot be the one that it has lost: it is another, or fresher."""
        lost = self.route
        is_another = route.base != lost.base or lost.root not in (_ANY_ROOT, route.root)
        return is_another or route.round > lost.round

    def _abandon_parent(self) -> None:
        if self.parent is not None:
            self.parent.shunned_until_round = self._mac.round + _SETTLING_ROUNDS
        self.parent = None
        self.handle(ROUTE_LOST)

    def _move_to(self, slot: int) -> None:
        # A later slot leaves some hour one message short, and the update makes up for it.
        self.news = max(self.news, 1 if slot < self.slot else 0)
        if slot not in (self.slot, self.next_slot) and self.load() >= _URGENT_LOAD:
            for node in self.helpers:  # They must be told at once.
                if node in self._neighbours.all:
                    self._neighbours.all[node].is_recruited = False
        self.slot, self.next_slot = min(slot, LAST_SLOT), 0
        if self._children.push(slot):
            self._pushed_round = self._mac.round
            self._announce()

    def _announce(self) -> None:
        self.news = UPDATE_COPIES if self.load() >= _COPIED_LOAD or self.news > 1 else 1

    def _update_route(self) -> None:
        parent, route, mac = self.parent, self.route, self._mac
        is_fresh = mac.clock.rounds_since_synchronised(mac.now_us) <= _FRESH_ROUNDS
        route.is_calibrated = mac.clock.is_calibrated and is_fresh
        if parent is None or parent.status is None or not self.has_route():
            return
        theirs = parent.status.route
        route.is_calibrated = route.is_calibrated and theirs.is_calibrated
        route.cost, route.hops = min(NO_ROUTE - HOP, theirs.cost + self._link_cost), theirs.hops + 1
        route.base, route.round = theirs.base, theirs.round
        route.peak = max(theirs.peak, self.load())
        route.root = theirs.root if theirs.hops else max(1, hint(mac.node, 0, frames.ROOT_BITS))

    def etx_tenths(self) -> int:
        """Return the expected transmissions on the link to its parent, in tenths."""
        prr = self.parent.quality(self._neighbours.bits) if self.parent else ONE
        return 10 * ONE // max(ONE // 16, min(ONE, prr))
