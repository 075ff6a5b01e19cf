"""Plan balanced trees from what is known of the links: the survey, or the sensors' reports.

It minimises the sensors' own objective function (`node/objective.py`), but with the whole view:
from a shortest-path tree, one sensor at a time takes the parent that lowers the total the most.
The result is only a start, which sensors correct by radio.
"""

from collections import Counter
from dataclasses import dataclass
from functools import cache

import numba
import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from fieldsum.node import objective
from fieldsum.node.neighbours import GOOD_PRR, ONE
from fieldsum.node.objective import CHILD_WEIGHT
from fieldsum.node.routing import USUAL_CHILDREN
from fieldsum.planner.arrays import Ints
from fieldsum.protocol.frames import MAX_HELPERS, MAX_HOPS, base_hint, max_roots
from fieldsum.protocol.orders import encode_order
from fieldsum.protocol.schedule import LAST_SLOT, Schedule
from fieldsum.protocol.settings import Place
from fieldsum.site import Site

Floats = NDArray[np.float64]

NO_PARENT = -1
USABLE_PRR = 0.3
_SAFE_LENGTH = 0.72
_SHORT_M = 100.0
"""A link has margin up to this share of the longer sound links' length, or of so many metres."""
_SWEEPS = 40
_HEIRS = 2
"""So many bases share the sensors of a lost one."""
_CROWDING = 1e9
"""The cost of each child that a parent has no room for."""


@dataclass(frozen=True)
class Links:
    """Pairs that were found in both directions, sorted by `src`, with their PRR."""

    src: Ints
    dst: Ints
    prr: Floats

    @classmethod
    def of(cls, src: Ints, dst: Ints, prr: Floats) -> "Links":
        order = np.lexsort((dst, src))
        return cls(src[order].astype(np.int64), dst[order].astype(np.int64), prr[order])

    def among(self, is_kept: NDArray[np.bool_]) -> "Links":
        kept = is_kept[self.src] & is_kept[self.dst]
        return Links(self.src[kept], self.dst[kept], self.prr[kept])


@dataclass(frozen=True)
class Tree:
    parent: Ints
    slot: Ints
    """By node. A node that is outside the tree, or too deep in it, has slot -1."""

    def places(self) -> dict[int, Place]:
        """Return each sensor's place, as far as an order gives it."""
        places: dict[int, Place] = {}
        sensors = np.flatnonzero(self.slot > 0)
        for sensor in sensors[np.argsort(self.slot[sensors])].tolist():
            parent, slot = int(self.parent[sensor]), int(self.slot[sensor])
            above = places.get(parent) or Place(0, 0, 0, 0, base_hint(parent), [], [], [], [])
            above.children.append((sensor, slot, []))
            places[sensor] = Place(
                parent, above.slot, slot, above.hops + 1, above.base, [], [], [], []
            )
        roots: dict[int, int] = {}
        for sensor, place in places.items():
            roots[sensor] = roots.get(place.parent, sensor)
        loads = Counter(roots.values())
        for sensor, place in places.items():
            place.peak = loads[roots[sensor]]
        return places

    def roots(self) -> dict[int, list[int]]:
        """Return each base's children."""
        roots = np.flatnonzero((self.slot > 0) & (self.slot[self.parent] == 0))
        return {
            int(base): roots[self.parent[roots] == base].tolist()
            for base in np.unique(self.parent[roots])
        }


def two_way_links(site: Site) -> Links:
    survey, count = site.radio_survey, site.node_count
    shape = (count, count)
    forward = csr_array((survey.prr, (survey.src, survey.dst)), shape=shape)
    worse, better = forward.minimum(forward.T), forward.maximum(forward.T)
    both = ((3 * worse + better).multiply(worse >= USABLE_PRR) / 4).tocoo()
    kept = both.data > 0
    return Links.of(both.row[kept], both.col[kept], both.data[kept])


class Tables:
    """A tree for the loss of each base, which takes in the sensors of the nearest bases too.

    Each is planned when it is first wanted: a host of a large site needs only a few.
    """

    def __init__(self, site: Site, links: Links, schedule: Schedule, seed: int) -> None:
        self._site, self._links, self._schedule, self._seed = site, links, schedule, seed
        ends = links.src.astype(np.int32), links.dst.astype(np.int32)
        graph = csr_array((1 / links.prr, ends), (site.node_count, site.node_count))
        self._home = dijkstra(graph, indices=site.bases, min_only=True, return_predecessors=True)[2]
        ours, theirs = self._home[links.src], self._home[links.dst]
        ours, theirs = ours[ours != theirs], theirs[ours != theirs]
        self._regions = {}
        """By table: the bases whose sensors are in it."""
        for table, base in enumerate(site.bases):
            if heirs := Counter(theirs[ours == base].tolist()).most_common(_HEIRS):
                self._regions[table] = [base, *(heir for heir, _ in heirs)]
        self._planned = cache(self._plan)

    def order(self, version: int, sensor: int) -> bytes:
        """Return a sensor's order, which is empty if it is in no table."""
        home = int(self._home[sensor])
        tables = {t: self._planned(t)[0] for t, bases in self._regions.items() if home in bases}
        places = {table: each[sensor] for table, each in tables.items() if sensor in each}
        return encode_order(version, places) if places else b""

    def roots(self) -> tuple[dict[int, list[int]], ...]:
        """Return each base's children in each table."""
        tables = range(len(self._site.bases))
        return tuple(self._planned(each)[1] if each in self._regions else {} for each in tables)

    def _plan(self, table: int) -> tuple[dict[int, Place], dict[int, list[int]]]:
        is_kept = np.isin(self._home, self._regions[table])
        is_kept[self._site.bases[table]] = False
        tree = plan_tree(self._site, self._links.among(is_kept), self._schedule, self._seed)
        return tree.places(), tree.roots()


def plan_tree(
    site: Site, links: Links, schedule: Schedule, seed: int, keeps_margin: bool = True
) -> Tree:
    count, rng = site.node_count, np.random.default_rng(seed)
    is_base, cost = np.isin(np.arange(count), site.bases), _link_costs(count, links)
    cost += _edge_costs(site, links) if keeps_margin else 0
    outward = (links.dst.astype(np.int32), links.src.astype(np.int32))
    graph = csr_array((cost * rng.uniform(1, 1.05, len(cost)), outward), shape=(count, count))
    nearer = dijkstra(graph, indices=site.bases, min_only=True, return_predecessors=True)[1]
    parent: Ints = np.maximum(nearer, NO_PARENT).astype(np.int64)
    if (placed := np.flatnonzero(parent >= 0)).size:
        room = np.where(is_base, max_roots(site.radio.max_frame_bytes), USUAL_CHILDREN)
        starts = np.searchsorted(links.src, np.arange(count + 1))
        fees = np.array([objective.child_fee(each) for each in range(len(placed) + 1)], float)
        prices = np.cumsum([objective.price(each) for each in range(len(placed) + 1)], dtype=float)
        for _ in range(_SWEEPS):
            _improve(parent, rng.permutation(placed), starts, links.dst, cost, room, fees, prices)
    slot = _assign_slots(parent, site.bases, schedule)
    if keeps_margin and (slot[placed] < 0).any():  # Short links make a tree too deep to fit.
        return plan_tree(site, links, schedule, seed, False)
    return Tree(parent, slot)


def _assign_slots(parent: Ints, bases: tuple[int, ...], schedule: Schedule) -> Ints:
    slot, level = np.full(len(parent), -1), np.array(bases)
    slot[level] = 0
    for _ in range(MAX_HOPS - 1):
        level = np.flatnonzero(np.isin(parent, level))
        above = slot[parent[level]].tolist()
        wanted = np.array(list(map(schedule.preferred_slot, level.tolist(), above)), np.int64)
        level = level[wanted <= LAST_SLOT]
        slot[level] = wanted[wanted <= LAST_SLOT]
    return slot


def choose_helpers(links: Links, parent: Ints, slot: Ints) -> dict[int, list[int]]:
    """Return each sensor's helpers: the least busy of those with a sound link to both its ends."""
    is_kept = (
        (links.prr >= objective.SOUND_PRR / ONE) & (links.src < len(slot)) & (links.dst < len(slot))
    )
    src, dst = links.src[is_kept], links.dst[is_kept]
    starts, others = np.searchsorted(src, np.arange(len(slot) + 1)).tolist(), dst.tolist()
    above, is_sensor, busy = parent.tolist(), (slot > 0).tolist(), [1] * len(slot)
    outward = [node for node in np.argsort(slot).tolist() if is_sensor[node]]
    for sensor in reversed(outward):
        busy[above[sensor]] += busy[sensor]
    helpers = {}
    for sensor in outward:
        near, far = (others[starts[end] : starts[end + 1]] for end in (sensor, above[sensor]))
        common = sorted(
            (busy[node], node) for node in set(near).intersection(far) if is_sensor[node]
        )
        helpers[sensor] = [node for _, node in common[: MAX_HELPERS - 1]]
        for node in helpers[sensor]:
            busy[node] += CHILD_WEIGHT
    return helpers


def _link_costs(count: int, links: Links) -> Floats:
    """Return the cost of each link, with as helpers the neighbours that its ends have in common."""
    prr = np.rint(ONE * links.prr).astype(np.int64)
    if not len(prr):
        return np.zeros(0)
    good = csr_array(((prr >= GOOD_PRR).astype(np.int32), (links.src, links.dst)), (count, count))
    helpers = np.minimum((good @ good)[links.src, links.dst], MAX_HELPERS)
    table = [[objective.link_cost(p, h) for h in range(MAX_HELPERS + 1)] for p in range(ONE + 1)]
    return np.asarray(np.array(table, float)[prr, helpers])


def _edge_costs(site: Site, links: Links) -> Floats:
    """Return a guess at what each link costs for its lack of margin: a survey has no SNR."""
    apart = np.hypot(*(each[links.src] - each[links.dst] for each in (site.x_m, site.y_m)))
    sound = apart[links.prr >= objective.SOUND_PRR / ONE]
    longest = max(_SHORT_M, float(np.quantile(sound, 0.9))) if len(sound) else np.inf
    lack = np.clip((apart / longest - _SAFE_LENGTH) / (1 - _SAFE_LENGTH), 0, 1)
    return np.asarray(objective.EDGE_COST * lack**2)


@numba.njit(cache=True)
def _improve(
    parent: Ints,
    order: Ints,
    starts: Ints,
    dst: Ints,
    cost: Floats,
    room: Ints,
    fees: Floats,
    prices: Floats,
) -> None:
    """Give each sensor in turn its best parent. `prices` are summed over a root's load."""
    load, children = np.zeros(len(parent)), np.zeros(len(parent))
    uplink = np.zeros(len(parent))
    for sensor in order:
        children[parent[sensor]] += 1
        _carry(parent, load, sensor, 1.0)
        for link in range(starts[sensor], starts[sensor + 1]):
            if dst[link] == parent[sensor]:
                uplink[sensor] = cost[link]
    for sensor in order:
        moved, best, least = load[sensor], -1, np.inf
        children[parent[sensor]] -= 1
        _carry(parent, load, parent[sensor], -moved)
        for link in range(starts[sensor], starts[sensor + 1]):
            node, root_load = dst[link], 0.0
            total = moved * cost[link] + _CROWDING * max(0, children[node] + 1 - room[node])
            if parent[node] >= 0:
                total += fees[min(len(fees) - 1, int(load[node] + CHILD_WEIGHT * children[node]))]
            while node != sensor and parent[node] >= 0:
                total += moved * uplink[node]
                node, root_load = parent[node], load[node]
            total += prices[int(root_load + moved)] - prices[int(root_load)]
            if node != sensor and total < least:
                best, least = link, total
        parent[sensor], uplink[sensor] = dst[best], cost[best]
        children[parent[sensor]] += 1
        _carry(parent, load, parent[sensor], moved)


@numba.njit(cache=True)
def _carry(parent: Ints, load: Floats, node: int, amount: float) -> None:
    """Add to the load of a node and of all above it."""
    while node >= 0:
        load[node] += amount
        node = parent[node]
