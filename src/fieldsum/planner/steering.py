"""What the engine tells the network, round by round: which tree to use, and which sums to gather.

An order costs every sensor of a branch a message, so it is given only when it buys something. A
recipe is a lease: what is no longer wanted is mostly left to lapse, which costs nothing.

    when                                         the order
    the base has been silent for some rounds     move the area to its refuge
    a count has no tally here                    add one
    a query is *strained*: its bound is wide     *cut* the zones along its border
    a branch's field is *blurred*, as by rain    more detail, for a while
    a branch's frame is *crowded*                no detail at all
    a channel is *wanting*: too few are heard    rest no probe, and send twice
    a branch follows a *strange* recipe          replace it with one that the engine knows
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fieldsum.planner.arrays import Flags, Ints
from fieldsum.planner.layout import Branch
from fieldsum.planner.plan import Plan
from fieldsum.planner.sums.recipes import MAX_TALLIES, seat_mask
from fieldsum.protocol.backhaul import Orders
from fieldsum.protocol.notices import notice_bytes
from fieldsum.protocol.recipe import FIRST_FACTOR, FIRST_ROUNDS, MAX_CUTS, VERSIONS, Recipe, Tally
from fieldsum.protocol.sums import MAX_AGE
from fieldsum.query.members import members, threshold_steps
from fieldsum.query.model import COUNTING, Query
from fieldsum.recovery.rows import locate
from fieldsum.site import Site

SILENT_ROUNDS = 7
"""An area moves to its refuge once its base has been silent for so long. It is about what a move
and its return cost in coverage, so a shorter outage is better sat out: see
journal/repairing-routes.md."""
STAY_ROUNDS = 12
"""The shortest stay in a refuge. A recall that overtook the move would split the area in two."""
LEASE_ROUNDS = 240
"""The longest lease. With `MAX_AGE` added it must be under `VERSIONS`, so that no number is issued
again while sums made with it can still arrive."""
RENEW_ROUNDS = 8
"""A lease is renewed this long before its end, to give the notices time."""
SETTLE_ROUNDS = 3
"""A branch gets no further order for so long, while the last one spreads."""
WANTING_ROUNDS = 96
"""The lease of an order to try harder. See journal/asking-again.md."""
BLURRED_SHARE = 0.05
"""A branch gets more detail if its median sensor's bound is over this share of the range."""
STRAINED_SHARES, STRAINED_CELLS = (0.75, 0.5), (100, 500)
"""A query is strained in a round whose bound is over this share of its `max_error`. Some cell of a
large map loses a branch in every round, and needs the room: see journal/a-map-of-many-cells.md."""
STORM_DETAIL, STORM_ROUNDS = 16, 32
"""Enough to learn every sensor twice over. See journal/how-many-sums.md."""
SENSORS_A_BYTE = 3
"""A branch with more sensors than this for each byte of a frame keeps its installed sums: while an
order spread, the roll call of who had it would crowd them out. See
journal/the-cost-of-an-order.md."""


@dataclass(frozen=True)
class Situation:
    """One area, as a round closes."""

    round: int
    base_heard_round: int
    """The last round that its own base closed, or -1."""
    queries: Sequence[Query]
    strained: Collection[str]
    """The queries whose last bound was over their `straining_bound`."""
    field: Mapping[str, tuple[NDArray[np.floating], NDArray[np.floating]]]
    """By channel, the mean and bound of each of the area's sensors."""
    crowded: Collection[int] = ()
    """The branches whose frames have no room for more sums."""
    wanting: Collection[str] = ()
    """The channels of which too few readings have lately been getting through."""
    strange: Collection[int] = ()
    """The branches that follow a recipe of which the engine has no record, as after a restore."""
    late_closing_round: int = -1
    """When the base last closed a round that had been given up on. It is then slow, not lost."""


def straining_bound(query: Query, cells: int) -> float:
    return query.max_error * float(np.interp(cells, STRAINED_CELLS, STRAINED_SHARES))


def steer(site: Site, plan: Plan, orders: Orders, situation: Situation) -> Orders:
    """The orders for the coming rounds: the very same object, if nothing need change."""
    now, refuge = situation.round, plan.refuge(orders.area)
    is_moving = orders.in_refuge and now < orders.moved_round + STAY_ROUNDS
    is_only_late = not orders.in_refuge and now - situation.late_closing_round < SILENT_ROUNDS
    is_lost = now - situation.base_heard_round >= SILENT_ROUNDS and not is_only_late
    in_refuge = refuge is not None and (is_lost or is_moving)
    tree = refuge if refuge and in_refuge else plan.home(orders.area)
    kept = [recipe for recipe in orders.recipes if now < recipe.until_round + MAX_AGE]
    needs = _Needs(site, situation, plan.areas[orders.area])
    issued = []
    for number in plan.layouts[tree.number].branch_rows:
        branch, leases = plan.branches[number], [r for r in kept if r.branch == number]
        if branch.area == orders.area and (recipe := _next_lease(plan, branch, leases, needs, now)):
            issued.append(recipe)
    if not issued and in_refuge == orders.in_refuge:
        return orders
    moved_round = orders.moved_round if in_refuge == orders.in_refuge else now
    return Orders(orders.area, now, in_refuge, moved_round, (*kept, *issued))


def _next_lease(
    plan: Plan, branch: Branch, leases: list[Recipe], needs: "_Needs", now: int
) -> Recipe | None:
    """The order to give a branch, or None if the recipe that it has will do."""
    current = leases[-1] if leases and now + 1 < leases[-1].until_round else branch.recipe
    if current.version and now < current.from_round + SETTLE_ROUNDS:
        return None
    wanted, until_round = needs.recipe(branch, current, plan.air.max_frame_bytes)
    lapsing = current.until_round <= now + RENEW_ROUNDS
    if lapsing:
        is_served = _same(wanted, branch.recipe) or until_round <= current.until_round
    else:
        is_served = _same(wanted, current)
    is_spreading = current.version and now < current.from_round + RENEW_ROUNDS
    if is_served and (is_spreading or not needs.is_strange(branch)):
        return None
    # Numbered by the round, since a store restored from a backup has forgotten some leases.
    version = 1 + now % (VERSIONS - 1)
    lease = replace(wanted, version=version, from_round=now + 1, until_round=until_round)
    return lease if notice_bytes(lease) <= plan.air.max_frame_bytes else None


def _same(a: Recipe, b: Recipe) -> bool:
    return (a.mixes, set(a.tallies), a.wanting) == (b.mixes, set(b.tallies), b.wanting)


class _Needs:
    """What the queries and the weather want of each branch, beyond what was installed."""

    def __init__(self, site: Site, situation: Situation, sensors: Ints) -> None:
        self._site, self._situation, self._sensors = site, situation, sensors
        self._regions: dict[str, list[Flags]] = {}

    def recipe(self, branch: Branch, current: Recipe, max_bytes: int) -> tuple[Recipe, int]:
        """As much as fits in a notice, counts first, and until when it is wanted."""
        now = self._situation.round
        may_change = len(branch.sensors) <= SENSORS_A_BYTE * max_bytes
        recipe, until_round = (
            self._with_detail(branch, current) if may_change else (branch.recipe, 0)
        )
        if wanting := self._wanting(current):
            recipe = replace(recipe, wanting=wanting)
            is_new = bool(self._situation.wanting)
            until_round = max(until_round, now + WANTING_ROUNDS if is_new else current.until_round)
        for query in sorted(self._situation.queries, key=lambda q: q.aggregate not in COUNTING):
            if query.aggregate in COUNTING:
                more = self._with_tally(recipe, branch, query)
            elif may_change:
                more = self._with_cuts(recipe, branch, query, current)
            else:
                break
            if more is not recipe and _fits(more, max_bytes):
                recipe = more
                until_round = max(until_round, self._wanted_until(query, current))
        return recipe, min(until_round or now + LEASE_ROUNDS, now + LEASE_ROUNDS)

    def is_strange(self, branch: Branch) -> bool:
        return branch.number in self._situation.strange

    def _wanted_until(self, query: Query, current: Recipe) -> int:
        now = self._situation.round
        if query.from_round or query.aggregate in COUNTING:
            return query.until_round or now + LEASE_ROUNDS
        return now + STORM_ROUNDS if query.name in self._situation.strained else _storm_end(current)

    def _with_detail(self, branch: Branch, current: Recipe) -> tuple[Recipe, int]:
        """The installed recipe, with more pieces for a while if weather has blurred the field."""
        now, mixes, until_round = self._situation.round, list(branch.recipe.mixes), 0
        if lean_until := self._lean_until(branch, current):
            lean = tuple(mix._replace(detail=0) for mix in mixes)
            return replace(branch.recipe, mixes=lean), lean_until
        for number, mix in enumerate(mixes):
            wanted_until = 0
            if self._is_blurred(branch, number):
                wanted_until = now + STORM_ROUNDS
            elif current.mixes[number].detail > mix.detail:
                wanted_until = _storm_end(current)
            if wanted_until > now:
                # The planner left room in the frame for the detail of the first rounds.
                mixes[number] = mix._replace(detail=min(STORM_DETAIL, FIRST_FACTOR * mix.detail))
                until_round = max(until_round, wanted_until)
        return replace(branch.recipe, mixes=tuple(mixes)), until_round

    def _wanting(self, current: Recipe) -> int:
        """Extra effort hides the need for it, so once ordered it runs to the end of its lease."""
        wanting = sum(1 << self._site.channel_number(name) for name in self._situation.wanting)
        is_lapsing = current.until_round <= self._situation.round + RENEW_ROUNDS
        return wanting if is_lapsing else wanting | current.wanting

    def _lean_until(self, branch: Branch, current: Recipe) -> int:
        """A frame that overflows sheds whole zones, which blurs the field. More would be worse."""
        now, is_lean = self._situation.round, not any(mix.detail for mix in current.mixes)
        if branch.number in self._situation.crowded and (is_lean or _is_enriched(branch, current)):
            return now + STORM_ROUNDS
        until_round = _storm_end(current)
        return until_round if current.version and is_lean and until_round > now else 0

    def _is_blurred(self, branch: Branch, number: int) -> bool:
        """More sums cannot help while the first rounds have them anyway, or a base is missing."""
        situation, channel = self._situation, self._site.channels[number]
        settled = situation.round >= FIRST_ROUNDS + SETTLE_ROUNDS
        if not settled or situation.base_heard_round < situation.round:
            return False
        if channel.name not in situation.field or branch.number in situation.crowded:
            return False
        bound = situation.field[channel.name][1][np.searchsorted(self._sensors, branch.sensors)]
        wide = np.count_nonzero(bound > BLURRED_SHARE * (channel.max - channel.min))
        return bool(2 * wide > np.count_nonzero(~np.isnan(bound)))

    def _with_tally(self, recipe: Recipe, branch: Branch, query: Query) -> Recipe:
        assert query.threshold is not None
        number = self._site.channel_number(query.channel)
        seats, probes = _seats(self._region(query)[0], branch), _probes(branch, number)
        threshold = threshold_steps(self._site.channel(query.channel), query.threshold)
        tallied = any(
            (t.channel, t.threshold) == (number, threshold)
            and (probes if t.seats is None else t.seats & probes) == seats
            for t in recipe.tallies
        )
        if tallied or not seats or len(recipe.tallies) >= MAX_TALLIES:
            return recipe
        tally = Tally(number, threshold, None if seats == probes else seats)
        return replace(recipe, tallies=(*recipe.tallies, tally))

    def _with_cuts(self, recipe: Recipe, branch: Branch, query: Query, current: Recipe) -> Recipe:
        """A query earns its cuts by being strained once, and keeps them for as long as it runs.

        The installed zones were made for the first queries, so those are strained only by weather,
        and their cuts last only as long as a storm's detail does.
        """
        number = self._site.channel_number(query.channel)
        strained, earned = query.name in self._situation.strained, current.mixes[number].cuts
        # Every bound is wide in the first rounds, and the installed zones were made for later ones.
        strained &= query.from_round > 0 or self._situation.round >= FIRST_ROUNDS
        if not query.from_round and self._situation.round + RENEW_ROUNDS >= _storm_end(current):
            earned = ()
        if not (strained or earned):
            return recipe
        mix = recipe.mixes[number]
        cuts = mix.cuts
        for region in self._region(query):
            cut = _seats(region, branch)
            wanted = cut not in cuts and (strained or cut in earned) and len(cuts) < MAX_CUTS
            if wanted and _splits_a_zone(cut, branch, number):
                cuts = (*cuts, cut)
        if cuts == mix.cuts:
            return recipe
        mixes = (*recipe.mixes[:number], mix._replace(cuts=cuts), *recipe.mixes[number + 1 :])
        return replace(recipe, mixes=mixes)

    def _region(self, query: Query) -> list[Flags]:
        """The sensors to keep apart. Odd columns and rows part a map's cells from each other."""
        if query.name not in self._regions:
            found = members(self._site, query)
            places, is_member = locate(found.ids, self._sensors)
            ours, cell = self._sensors[is_member], found.cell[places[is_member]]
            sets = [ours]
            if query.aggregate == "map":
                sets = [ours[found.cells[cell, axis] % 2 == 1] for axis in (0, 1)]
            self._regions[query.name] = []
            for ids in sets:
                inside = np.zeros(self._site.sensor_count, np.bool_)
                inside[ids] = True
                self._regions[query.name].append(inside)
        return self._regions[query.name]


def _storm_end(current: Recipe) -> int:
    """Until when a lease keeps what it was given for the weather."""
    return min(current.until_round, current.from_round + STORM_ROUNDS)


def _is_enriched(branch: Branch, current: Recipe) -> bool:
    pairs = zip(current.mixes, branch.recipe.mixes, strict=True)
    return any(mix.detail > installed.detail for mix, installed in pairs)


def _fits(recipe: Recipe, max_bytes: int) -> bool:
    longest = replace(recipe, version=VERSIONS, from_round=2**24, until_round=2**24 + LEASE_ROUNDS)
    return notice_bytes(longest) <= max_bytes


def _seats(inside: Flags, branch: Branch) -> int:
    return seat_mask(inside[list(branch.sensors)])


def _probes(branch: Branch, channel: int) -> int:
    return sum(1 << seat for seat, zone in enumerate(branch.zones[channel]) if zone)


def _splits_a_zone(cut: int, branch: Branch, channel: int) -> bool:
    sides = {(zone, cut >> seat & 1) for seat, zone in enumerate(branch.zones[channel]) if zone}
    return len(sides) > len({zone for zone, _ in sides})
