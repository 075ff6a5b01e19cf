"""The first plan, made from the site and the standing queries before any node is installed.

survey -> links -> areas -> trees -> slots and doors -> zones and recipes -> witnesses
"""

import os
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from multiprocessing import get_context

import numpy as np

from fieldsum.planner import energy, spending
from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.layout import NO_PROBE, NO_WITNESS, Hearing, Layout
from fieldsum.planner.plan import Plan
from fieldsum.planner.schedule import Scheduler
from fieldsum.planner.shape import Shape
from fieldsum.planner.sums.demand import find_demand
from fieldsum.planner.sums.framing import Framer
from fieldsum.planner.sums.recipes import allowance
from fieldsum.planner.sums.sparing import Sparing
from fieldsum.planner.timing import easy_hops, max_roots, time_tree, unasked_copies
from fieldsum.planner.trees.links import Links, estimate_links
from fieldsum.planner.trees.routing import route
from fieldsum.planner.trees.terrain import Terrain
from fieldsum.planner.trees.territory import assign_areas, choose_hosts
from fieldsum.planner.witnesses import appoint_witnesses
from fieldsum.protocol.plan import Air, Tree
from fieldsum.protocol.recipe import Recipe
from fieldsum.query.model import Query
from fieldsum.site import Site

STAND_IN_EXCESS = 1.0
"""The weakest link by which an orphan should look for a new parent."""
SENSORS_PER_PROCESS = 20_000
"""With fewer, starting a process costs too much of what its routing does."""
MAX_PROCESSES = 8

Router = Callable[[Terrain], Ints]


def make_plan(site: Site, queries: Sequence[Query], router: Router = route) -> Plan:
    """The same site and queries always give the same plan. One that starts later has no say."""
    return _Installer(site, [query for query in queries if query.from_round == 0]).plan(router)


class _Installer:
    def __init__(self, site: Site, queries: Sequence[Query]) -> None:
        radio = site.radio
        self.site = site
        self.air = Air(
            site.round_s,
            radio.frame_s,
            radio.byte_s,
            radio.max_frame_bytes,
            radio.frequencies,
            radio.clock_ppm,
            seed=zlib.crc32(site.name.encode()),
        )
        self.links = estimate_links(site)
        self.area_of = assign_areas(site, self.links)
        demand = find_demand(site, queries)
        self.kinds = demand.kinds
        self.framer = Framer(site, demand, self.area_of)
        self.sparing = Sparing(site, demand)
        self.scheduler = Scheduler(site, self.links, self.air)
        self.recipes: list[Recipe] = []

    def plan(self, router: Router) -> Plan:
        hosts = choose_hosts(self.site, self.links, self.area_of)
        ends: list[tuple[int, int | None]] = [(base, None) for base in self.site.bases]
        ends += [(host, guest) for guest, host in hosts.items()]
        held = [self._sensors_of(base, guest) for base, guest in ends]
        terrains = (self._terrain(sensors, *end) for sensors, end in zip(held, ends, strict=True))
        parents = _route_all(router, terrains, self.site.sensor_count // SENSORS_PER_PROCESS)
        shapes = [Shape.of(*each) for each in zip(held, parents, strict=True)]
        chances = [
            np.round(self.links.chances(shape.sensors, shape.parents(base)), 3)
            for shape, (base, _) in zip(shapes, ends, strict=True)
        ]
        # Fairness is measured over the whole site, so every area sends as many copies.
        usual_chance = float(
            np.median(np.concatenate([up for up, _ in chances[: len(self.site.bases)]]))
        )
        copies = unasked_copies(self.air, usual_chance)
        layouts = [
            self._lay_out(time_tree(self.air, n, *ends[n], shape, copies), shape, chances[n])
            for n, shape in enumerate(shapes)
        ]
        frequency, hearing = self.scheduler.frequency, _hearing(self.site, self.links)
        return Plan(
            self.air,
            self.area_of,
            frequency,
            tuple(layouts),
            tuple(self.recipes),
            partial(Hearing, *hearing),
        )

    def _sensors_of(self, base: int, guest: int | None) -> Ints:
        area = self.area_of[: self.site.sensor_count]
        return np.flatnonzero((area == base) | (area == (base if guest is None else guest)))

    def _terrain(self, sensors: Ints, base: int, guest: int | None) -> Terrain:
        number = np.full(self.site.node_count, -1)
        number[sensors], number[base] = np.arange(len(sensors)), len(sensors)
        links = self.links.select(self.links.leaving(sensors))
        into_guest = (self.area_of[links.child] == base) & (self.area_of[links.parent] != base)
        links = links.select(np.flatnonzero((number[links.parent] >= 0) & ~into_guest))
        return Terrain(
            links=replace(links, child=number[links.child], parent=number[links.parent]),
            xy=np.column_stack([self.site.x_m[sensors], self.site.y_m[sensors]]),
            base_xy=np.array([self.site.x_m[base], self.site.y_m[base]]),
            is_guest=self.area_of[sensors] != base,
            probe_mc=self.sparing.relay_probe_mc[sensors],
            carries=np.array([self.site.carries[c.name][sensors] for c in self.site.channels]),
            own_bytes=self.framer.own_bytes(sensors),
            kind=self.kinds[sensors],
            tariff=energy.Tariff.of(self.site),
            max_roots=max_roots(self.air),
            easy_hops=easy_hops(self.air),
        )

    def _lay_out(self, tree: Tree, shape: Shape, chances: Floats) -> Layout:
        up, down = chances
        frames = allowance(tree.copies, self.site.round_s)
        branch = np.zeros(len(shape), np.int64)
        zone = np.full((len(self.site.channels), len(shape)), NO_PROBE)
        for root in shape.roots.tolist():
            rows = np.arange(root, root + shape.size[root])
            areas = self.area_of[shape.sensors[rows]]
            branches = [rows[areas == area] for area in np.unique(areas)]
            contents = self.framer.fill([shape.sensors[seats] for seats in branches])
            for seats, (zones, mixes, tallies) in zip(branches, contents, strict=True):
                branch[seats], zone[:, seats] = len(self.recipes), zones
                self.recipes.append(Recipe(len(self.recipes), mixes, tallies, frames))
        slot, door = self.scheduler.slots(tree, shape), self.scheduler.doors(tree, shape)
        nobody, every = np.full(len(shape), NO_WITNESS), np.ones_like(zone)
        layout = Layout(tree, shape, up, down, slot, door, branch, nobody, nobody, every, zone)
        size = energy.BAD_DAY * spending.frame_bytes(self.site, layout, self.recipes)
        layout = appoint_witnesses(layout, self.links, spending.round_mc(self.site, layout, size))
        every = self.sparing.samples_every(
            shape.sensors, spending.round_mc(self.site, layout, size)
        )
        return replace(layout, samples_every=every)


def _route_all(router: Router, terrains: Iterable[Terrain], wanted: int) -> Iterator[Ints]:
    """In order, and with only a few terrains in memory at once."""
    processes = min(wanted, MAX_PROCESSES, os.cpu_count() or 1)
    if processes <= 1:
        yield from map(router, terrains)
        return
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        pending: deque[Future[Ints]] = deque()
        for terrain in terrains:
            pending.append(pool.submit(router, terrain))
            if len(pending) > 2 * processes:
                yield pending.popleft().result()
        yield from (future.result() for future in pending)


def _hearing(site: Site, links: Links) -> Hearing:
    return Hearing(
        starts=np.searchsorted(links.child, np.arange(site.node_count + 1)),
        heard=links.parent[np.lexsort((links.excess, links.child))],
        good=np.bincount(links.child[links.excess <= STAND_IN_EXCESS], minlength=site.node_count),
    )
