"""What to expect of a plan before it runs: battery life, messages, and the bounds of answers.

Queries that the plan was not made for are put to the real steering, so their cost is that of the
sums that it would order. journal/forecasting-battery-life.md holds these figures against replays.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.special import ndtri

from fieldsum.planner import energy, spending
from fieldsum.planner.arrays import Flags, Floats, Ints
from fieldsum.planner.layout import NO_PROBE
from fieldsum.planner.plan import Plan
from fieldsum.planner.steering import Situation, steer, straining_bound
from fieldsum.planner.sums.demand import spread
from fieldsum.protocol.backhaul import Orders
from fieldsum.protocol.recipe import DETAIL_SENSORS, FIRST_ROUNDS, FOREVER, Recipe
from fieldsum.query.members import Members, members, threshold_steps
from fieldsum.query.model import COUNTING, Query
from fieldsum.site import Site
from fieldsum.units import HOUR_S

SHARED_VARIANCE, NEIGHBOURHOOD = 0.1, 60
"""An unknown reading shares this much of its variance with up to this many others."""
WORST_ROUND = 1.5
"""A storm's widest bound, over the expected one. To be strained in one round is enough."""
FAILED_SHARE = 0.02
"""Readings that are missing on a good day, beyond those that links are expected to lose."""


@dataclass(frozen=True, eq=False)
class Outlook:
    """An entry for each sensor, by id."""

    parent: Ints
    hops: Ints
    carried: Ints
    """The sensors whose readings pass through it, itself included."""
    samples_every: Ints
    """Of the probe that it rests least."""
    uplink: Floats
    """The chance that one frame reaches its parent."""
    frame_bytes: Floats
    messages_per_hour: Floats
    years: Floats


def outlook(
    site: Site, plan: Plan, queries: Sequence[Query], in_refuge: Collection[int] = ()
) -> Outlook:
    """How each sensor would fare, with the areas `in_refuge` sending to their hosts."""
    recipes = _steered(site, plan, queries, in_refuge)
    whole, real = np.zeros((4, site.sensor_count), np.int64), np.zeros((4, site.sensor_count))
    refuges = [tree for area in in_refuge if (tree := plan.refuge(area))]
    for tree in [*map(plan.home, site.bases), *refuges]:
        layout = plan.layouts[tree.number]
        shape, size = layout.shape, spending.frame_bytes(site, layout, recipes)
        parents = shape.parents(tree.base)
        every = np.where(layout.zone != NO_PROBE, layout.samples_every, layout.samples_every.max(0))
        whole[:, shape.sensors] = parents, shape.depth, shape.size, every.min(axis=0)
        years = energy.Tariff.of(site).years(spending.round_mc(site, layout, size))
        hourly = spending.messages(layout) * HOUR_S / site.round_s
        real[:, shape.sensors] = layout.up, size, hourly, years
    return Outlook(whole[0], whole[1], whole[2], whole[3], real[0], real[1], real[2], real[3])


def battery_years(site: Site, plan: Plan, queries: Sequence[Query]) -> float:
    """Until the first battery dies."""
    return float(outlook(site, plan, queries).years.min())


class Expected(NamedTuple):
    members: int
    coverage: float
    bound: float
    """On the whole region's value in unsettled weather; for a map, on its worst cell's."""

    def meets(self, query: Query) -> bool:
        return self.bound <= query.max_error and self.coverage >= query.min_coverage


def expected_answers(site: Site, plan: Plan, queries: Sequence[Query]) -> list[Expected]:
    sums = _ExpectedSums(site, plan, _steered(site, plan, queries, ()))
    return [sums.expected(query, members(site, query)) for query in queries]


def _steered(
    site: Site, plan: Plan, queries: Sequence[Query], in_refuge: Collection[int]
) -> list[Recipe]:
    """The recipe of each branch, once steering has seen which queries are strained."""
    recipes = list(plan.recipes)
    installed = _ExpectedSums(site, plan, recipes)
    asked: dict[int, list[Query]] = {area: [] for area in site.bases}
    strained = set()
    for query in queries:
        region = members(site, query)
        for area in np.unique(plan.area_of[region.ids]).tolist():
            asked[area].append(query)
        worst_bound = WORST_ROUND * installed.expected(query, region).bound
        if worst_bound > straining_bound(query, region.cell_count):
            strained.add(query.name)
    for area, wanted in asked.items():
        # Steering holds back in the first rounds, so they would make a tight query look free.
        heard_round = -FOREVER if area in in_refuge else FIRST_ROUNDS
        situation = Situation(FIRST_ROUNDS, heard_round, wanted, strained, {})
        orders = steer(site, plan, Orders(area), situation)
        for recipe in orders.recipes:
            recipes[recipe.branch] = recipe
    return recipes


class _ExpectedSums:
    """Which sum each reading is in, and how likely it is to arrive."""

    def __init__(self, site: Site, plan: Plan, recipes: Sequence[Recipe]) -> None:
        self._site, self._mixes = site, plan.recipes[0].mixes
        self._group = np.zeros((len(site.channels), site.sensor_count), np.int64)
        self._branch = np.zeros(site.sensor_count, np.int64)
        self._heard = np.zeros(self._group.shape)
        self._recipes = recipes
        for layout in plan.layouts[: len(site.bases)]:
            sensors = layout.shape.sensors
            lost = (1 - layout.up) * (1 - layout.up * layout.down) ** (layout.tree.attempts - 1)
            arrives = np.exp(layout.shape.path_sum(np.log1p(-lost)))
            self._heard[:, sensors] = arrives * (1 - FAILED_SHARE) / layout.samples_every
            self._branch[sensors] = layout.branch
            for number, rows in layout.branch_rows.items():
                for channel, mix in enumerate(recipes[number].mixes):
                    group = spending.cut_zones(layout.zone[channel, rows], mix.cuts)
                    self._group[channel, sensors[rows]] = number << 16 | group & 0xFFFF
        self._group = np.array([np.unique(row, return_inverse=True)[1] for row in self._group])
        self._group_size = [np.bincount(row) for row in self._group]

    def expected(self, query: Query, region: Members) -> Expected:
        if not len(region):
            return Expected(0, 0.0, np.inf)
        channel, cells = self._site.channel(query.channel), region.cell_count
        sizes = np.bincount(region.cell, minlength=cells)
        heard = self._heard[self._site.channel_number(query.channel), region.ids]
        unheard = np.bincount(region.cell, 1 - heard, cells)
        sigmas = ndtri(1 - (1 - query.confidence) / 2 / cells)
        if query.aggregate in COUNTING:
            # A reading that no tally holds is, at worst, a toss of a coin.
            unknown = unheard + np.sum(~self._tallied(query, region))
            bound = sigmas * np.sqrt(_total_variance(unknown)) / 2
        elif query.aggregate in ("mean", "map", "sum"):
            of_unheard = spread(channel) ** 2 * _total_variance(unheard)
            variance = self._variance(query, region) + of_unheard
            bound = sigmas * np.sqrt(variance) / (1 if query.aggregate == "sum" else sizes)
        elif query.aggregate == "quantile":
            bound = sigmas * spread(channel) * np.sqrt(_total_variance(sizes)) / sizes
        else:
            bound = ndtri(1 - (1 - query.confidence) / 2 / sizes) * spread(channel)
        return Expected(len(region), float(1 - unheard.sum() / len(region)), float(bound.max()))

    def _tallied(self, query: Query, region: Members) -> Flags:
        assert query.threshold is not None
        channel = self._site.channel(query.channel)
        wanted = self._site.channel_number(channel.name), threshold_steps(channel, query.threshold)
        numbers, branch = np.unique(self._branch[region.ids], return_inverse=True)
        has = [any(t[:2] == wanted for t in self._recipes[n].tallies) for n in numbers.tolist()]
        return np.array(has)[branch]

    def _variance(self, query: Query, region: Members) -> Floats:
        """Of each cell's sum, from sums that straddle its border, and from rounding."""
        number = self._site.channel_number(query.channel)
        channel = self._site.channels[number]
        group_size = self._group_size[number]
        pairs, inside = np.unique(
            region.cell * len(group_size) + self._group[number, region.ids], return_counts=True
        )
        cell, group = np.divmod(pairs, len(group_size))
        mixed = inside * (1 - inside / group_size[group])
        mix = self._mixes[number]
        pieces = 1 + group_size[group] * mix.detail / DETAIL_SENSORS
        pieces = pieces * (inside / group_size[group]) ** 2
        rounding = (4**mix.shift - 1) / 12 * channel.step**2 * pieces
        variance = spread(channel) ** 2 * _total_variance(mixed) + rounding
        return np.bincount(cell, variance, region.cell_count).astype(np.float64)


def _total_variance(readings: Floats | Ints) -> Floats:
    """Of the sum of so many unknown readings that lie near each other, if one has variance 1."""
    return readings * (1.0 + SHARED_VARIANCE * np.minimum(readings, NEIGHBOURHOOD))
