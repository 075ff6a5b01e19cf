"""A sensor's place in the tree: its state, parent, route, slot, frequency and helpers.

It is a distance-vector protocol, and `selection` chooses the parents. Whatever the routes say,
data cannot circle, since a parent always sends after its child.

Nothing outside this class writes its fields. The others tell it what they have heard.
"""

from typing import Final

from fieldsum.node import objective
from fieldsum.node.budget import ESSENTIAL, IMPORTANT, OPTIONAL, USEFUL
from fieldsum.node.children import Children
from fieldsum.node.link import STRANGER_GUARD_US, first_frequency
from fieldsum.node.mac import Mac
from fieldsum.node.neighbours import Frequencies, Neighbour, Neighbours
from fieldsum.node.objective import HOP
from fieldsum.protocol import frames
from fieldsum.protocol.frames import ANY_ROOT, MAX_AGE, MAX_HOPS, NO_ROUTE, Route, Status
from fieldsum.protocol.schedule import LAST_SLOT, UPDATE_COPIES, choice, has_beacon, hint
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
_GIVE_UP: Final = 12
_BASE_ROUNDS: Final = 3
"""A silent base has so long to come back, before its tree is given up."""
_MOST_UNHEARD: Final = 4
"""A parent that is there is left only when it has missed so many messages in a row."""

HEAVY_LOAD: Final = 8
"""From this load, a lost round costs more than the frames that would prevent it."""
USUAL_CHILDREN: Final = 3
_MOST_CHILDREN: Final = 4
"""The last place is for a sensor that has no other parent."""
SETTLING_ROUNDS: Final = 5
"""After a move, the costs that it changed take about this long to come back to the sensor."""
_BACKOFF_ROUNDS: Final = 5
_SHUNNED_ROUNDS: Final = 12
_WISH_ROUNDS: Final = 18
_NEWS_ROUNDS: Final = 2
"""For so long it still invites after gaining a route, or repeats an update that moved a child."""
_FRESH_ROUNDS: Final = 4
"""After so long without a source, its clock is no longer one that others may learn from."""
_EASY_GAP: Final = 2
"""A sensor tries to stay this many slots further from its parent than it must."""
_SLACK_SHARE: Final = 24
"""It moves to a later slot only to give back more than this share of the slots that are left."""
_NEWS_PERCENT: Final = 20
_NEWS_LOAD: Final = 4
"""From this load, children are told at once of so large a change in their branch's load."""
_BACKOFF, _HELPERS = 1, 2


class Routing:
    def __init__(self, mac: Mac, neighbours: Neighbours, children: Children) -> None:
        self.state = SEARCHING
        self.parent: Neighbour | None = None
        self.route = Route(NO_ROUTE, 0, MAX_HOPS, 0, ANY_ROOT, -MAX_AGE)
        """With no route, its base, root and round say which routes cannot be trusted."""
        self.slot = LAST_SLOT - choice(mac.node, 0, _BACKOFF, LAST_SLOT // 2)
        self.frequency = first_frequency(mac.node)
        self.next_slot = 0
        self.next_frequency = 0
        self.wanted_slot = 0
        """An earlier slot, for which its children should make room."""
        self.helpers: list[int] = []
        self.misses = 0
        self.changed_round = 0
        """When it last gained, lost or changed its route."""
        self.news = 0
        """How many copies of an update its children should be sent."""
        self.is_inviting = False
        """It has just gained a route, which its neighbours may lack."""
        self._mac = mac
        self._neighbours = neighbours
        self._children = children
        self._frequencies = Frequencies(mac.settings.frequencies)
        self._link_cost = HOP
        self._unheard = 0
        self._told_peak = 0
        self._wished_slot = 0
        self._wished_round = -_WISH_ROUNDS
        """Since then it would have moved to a better parent, if it sent in that slot."""
        self._pushed_round = -1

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

    def weight(self) -> int:
        return objective.weight(self.load(), len(self._children.all))

    def cost(self) -> int:
        """Return what each of its readings costs on the present route."""
        status, load = self.parent.status if self.parent else None, self.load()
        if status is None:
            return NO_ROUTE
        self._update_route()
        others = self.route.peak - load if status.route.hops else 0
        return self._link_cost + objective.path_cost(status, load, others, True)

    def room(self) -> int:
        """Return the earliest slot that it could take without moving a child."""
        least_gap = self._mac.schedule.least_gap
        return min([child.slot - least_gap for child in self._children.all] + [LAST_SLOT])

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
        status.weight, status.frequency = self.weight(), self.frequency
        status.has_room = self.has_room(False)
        return status

    def is_feasible(self, route: Route) -> bool:
        """Return whether a route cannot be the one that it has lost: it is another, or fresher."""
        lost = self.route
        is_another = route.base != lost.base or lost.root not in (ANY_ROOT, route.root)
        return is_another or route.round > lost.round

    def wants_ack(self) -> bool:
        return self.misses >= (1 if self.load() >= HEAVY_LOAD else _ASK_FOR_ACK)

    def should_leave(self) -> bool:
        return self.state == PROBING and self.misses >= _LEAVE

    def awaits_base(self) -> bool:
        """Return whether its parent is a base that may be restarting: it has just fallen silent."""
        is_root = self.parent is not None and self.parent.is_base()
        return is_root and self._mac.round <= self.route.round + _BASE_ROUNDS

    def rounds_wished(self) -> int:
        """Return for how long it has waited for room to move, or -1 if it is not waiting."""
        rounds = self._mac.round - self._wished_round
        return rounds if rounds < _WISH_ROUNDS else -1

    # What it has heard.

    def install(self, place: Place) -> None:
        """Start from a first plan, or from the flash."""
        table, hops, round_ = self._neighbours.all, place.hops - 1, self._mac.round
        parent = self.parent = table[place.parent]
        route = Route(HOP * hops, 0, hops, frames.base_hint(place.base), 0, round_)
        parent.status, parent.slot = Status(route, place.parent_slot, -1), place.parent_slot
        self.slot, self.helpers = place.slot, [node for node in place.helpers if node in table]
        for node in self.helpers:
            table[node].is_recruited = True
        self._children.restore(place.children)
        self.frequency = place.frequencies.get(self._mac.node, self.frequency)
        parent.frequency = place.frequencies.get(parent.node, parent.frequency)
        for child in self._children.all:
            child.frequency = place.frequencies.get(child.node, child.frequency)
        self.handle(ROUTE_CONFIRMED)
        self.changed_round, self.news, self.is_inviting = round_ + SETTLING_ROUNDS, 0, False
        self._update_route()

    def switch_to(self, place: Place) -> None:
        """Take a place in another tree, as the new parent and children do in the same round."""
        self._children.clear()
        self.frequency, self.next_slot = first_frequency(self._mac.node), 0
        self._frequencies = Frequencies(self._mac.settings.frequencies)
        self._wished_round, self.route.peak = -_WISH_ROUNDS, 0
        for each in self._neighbours.all.values():
            each.is_recruited, each.recruits, each.frequency = False, 0, first_frequency(each.node)
        self.install(place)
        self.note_acknowledged()
        for child in self._children.all:
            child.error_us = STRANGER_GUARD_US
        self.changed_round = self._mac.round
        self.choose_helpers()

    def adopt(self, parent: Neighbour, asked_slot: int) -> None:
        """Take the parent that has just accepted a join request for this slot."""
        mac, old = self._mac, self.parent
        if not (self.has_route() or parent.route_to(self.route.base)):
            self._children.clear()  # Each must ask again, or a branch would grow all at once.
        if parent is not old:
            if old is not None and self.state == PROBING:
                old.shunned_until_round = mac.round + _SHUNNED_ROUNDS
            self.parent, self.changed_round = parent, mac.round
            self._frequencies = Frequencies(mac.settings.frequencies)
            self._wished_round = -_WISH_ROUNDS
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
        elif self.has_route() or self.is_feasible(theirs):
            if slot != planned:
                self.frequency = self.next_frequency if self.next_slot else self.frequency
                self._move_to(slot)
            if not self.has_route():
                self.note_acknowledged()
            self._update_route()
            change = abs(self.route.peak - self._told_peak)
            is_large = 100 * change > _NEWS_PERCENT * (self._told_peak + objective.FREE_LOAD)
            if is_large and self.load() >= _NEWS_LOAD and mac.budget.allows(mac.now_us, IMPORTANT):
                self.note_news()

    def note_acknowledged(self) -> None:
        self.misses, self._unheard = 0, 0
        self.handle(ROUTE_CONFIRMED)

    def note_alive(self) -> None:
        """Take a NACK as proof that the parent is there, though not that it hears."""
        self.misses = min(self.misses, 1)

    def note_silence(self, frames_: int = 1) -> None:
        """Count frames that should have come from the parent, and did not."""
        self.misses += frames_
        if self.misses >= _PROBE:
            self.handle(PARENT_SILENT)

    def note_outcome(self, outcome: int) -> None:
        """Take what the parent has said of this round's message."""
        if outcome in (frames.MISSED, frames.NOT_A_CHILD):
            self._unheard, self.misses = self._unheard + 1, 0
            if self._unheard >= _MOST_UNHEARD:
                self.note_silence(_LEAVE)
            elif outcome == frames.NOT_A_CHILD or self.load() >= HEAVY_LOAD or self._unheard > 1:
                self.note_silence(_PROBE)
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
        """Back off from a neighbour that did not answer: others may be asking it too."""
        mac = self._mac
        if neighbour is self.parent:
            self.note_silence()
        else:
            neighbour.note_sent(False)
            backoff = choice(mac.node, mac.round + neighbour.node, _BACKOFF, _BACKOFF_ROUNDS)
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

    def begin_round(self) -> None:
        mac, children = self._mac, self._children
        self.is_inviting = self.is_inviting and mac.round <= self.changed_round + _NEWS_ROUNDS
        if mac.round <= self._pushed_round + _NEWS_ROUNDS and any(c.misses for c in children.all):
            self._announce()
        if self.next_slot and self.parent is not None:
            self.frequency = self.next_frequency
            self._move_to(mac.schedule.slot_under(mac.node, self.next_slot, self.parent.slot))
        if self.has_route() and (children.has_loop() or mac.round - self.route.round >= MAX_AGE):
            self._abandon_parent()

    def give_up(self, has_others: bool) -> None:
        """Give up the route to a silent parent, unless another may yet have this sensor."""
        is_root = self.parent is not None and self.parent.is_base()
        if self.awaits_base() or (has_others and not is_root and self.misses < _GIVE_UP):
            return
        if is_root:  # Another root may have heard the base for a round longer.
            self.route.root, self.route.round = ANY_ROOT, self.route.round + 1
        self.handle(ROUTE_LOST)
        if self._unheard > 1:  # Or it would take the route again at the parent's next frame.
            self._abandon_parent()

    def wish_for(self, slot: int) -> None:
        """Ask the children to make room, so that it can move to a parent that sends earlier."""
        self._wished_slot = slot
        if self.rounds_wished() < 0:
            self._wished_round = self._mac.round

    def choose_helpers(self) -> None:
        mac, parent, neighbours = self._mac, self.parent, self._neighbours
        if parent is not None and mac.round >= self.changed_round:
            possible = objective.possible_helpers(neighbours.good(), parent, neighbours.bits)
            draw = choice(mac.node, mac.round, _HELPERS, 1 << 16)
            self.helpers = objective.choose_helpers(
                neighbours.all, possible, self.helpers, self.load(), draw
            )
            self._link_cost = objective.link_cost(
                parent.quality(neighbours.bits), objective.helper_count(possible)
            )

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
        is_wishing = self.rounds_wished() >= 0
        least = max(least, self._wished_slot if is_wishing else 0)
        if slot < least <= self.room():
            slot = max(least, min(preferred, self.room() - _EASY_GAP))
        elif slot < least:
            self.wanted_slot = least
        elif slot > preferred + _EASY_GAP + (LAST_SLOT - slot) // _SLACK_SHARE and not is_wishing:
            slot = preferred if mac.budget.allows(mac.now_us, OPTIONAL) else slot
        frequency = self._frequencies.best(self.frequency)
        is_safe = has_beacon(mac.node, mac.round + 1) and self.misses < _ASK_FOR_ACK
        if is_safe and (slot, frequency) != (self.slot, self.frequency):
            self.next_slot, self.next_frequency = slot, frequency

    def _abandon_parent(self) -> None:
        if self.parent is not None:
            self.parent.shunned_until_round = self._mac.round + SETTLING_ROUNDS
        self.parent = None
        self.handle(ROUTE_LOST)

    def _move_to(self, slot: int) -> None:
        # A later slot leaves some hour one message short, and the update makes up for it.
        self.news = max(self.news, 1 if slot < self.slot else 0)
        if slot not in (self.slot, self.next_slot) and self.load() >= HEAVY_LOAD:
            for node in self.helpers:  # They must be told at once.
                if node in self._neighbours.all:
                    self._neighbours.all[node].is_recruited = False
        self.slot, self.next_slot = min(slot, LAST_SLOT), 0
        if self._children.push(slot):
            self._pushed_round = self._mac.round
            self._announce()

    def _announce(self) -> None:
        self.news = UPDATE_COPIES if self.load() >= _NEWS_LOAD or self.news > 1 else 1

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
