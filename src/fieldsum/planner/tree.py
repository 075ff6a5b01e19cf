"""Plan balanced trees from what is known of the links: the survey, or the sensors' reports.

It minimises the sensors' own objective function (`node/objective.py`), but with the whole view:
from a shortest-path tree, one sensor at a time takes the parent that lowers the total the most.
The result is only a start, which sensors correct by radio.
"""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass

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

    def without(self, nodes: Collection[int]) -> "Links":
        return self.among(~np.isin(np.arange(self.src.max(initial=0) + 1), list(nodes)))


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
        return places

    def root_of(self) -> Ints:
        """Return each sensor's root. Any other node is its own."""
        root = np.where(
            (self.slot > 0) & (self.slot[self.parent] > 0), self.parent, np.arange(len(self.slot))
        )
        for _ in range(MAX_HOPS.bit_length()):
            root = root[root]
        return root

    def roots(self) -> dict[int, list[int]]:
        """Return each base's children."""
        roots = defaultdict(list)
        for root in np.unique(self.root_of()[self.slot > 0]).tolist():
            roots[int(self.parent[root])].append(root)
        return dict(roots)

    def heaviest(self) -> int:
        return int(np.bincount(self.root_of()).max())


def two_way_links(site: Site) -> Links:
    survey, count = site.radio_survey, site.node_count
    shape = (count, count)
    forward = csr_array((survey.prr, (survey.src, survey.dst)), shape=shape)
    worse, better = forward.minimum(forward.T), forward.maximum(forward.T)
    both = ((3 * worse + better).multiply(worse >= USABLE_PRR) / 4).tocoo()
    kept = both.data > 0
    return Links.of(both.row[kept], both.col[kept], both.data[kept])


def plan_tables(site: Site, links: Links, schedule: Schedule, seed: int) -> dict[int, Tree]:
    """Return a tree for the loss of each base. It takes in the sensors of the nearest bases too."""
    if len(site.bases) < 2 or not len(links.src):
        return {}
    count, tables = site.node_count, {}
    graph = csr_array(
        (1 / links.prr, (links.src.astype(np.int32), links.dst.astype(np.int32))), (count, count)
    )
    home = dijkstra(graph, indices=site.bases, min_only=True, return_predecessors=True)[2]
    for number, base in enumerate(site.bases):
        beside = home[links.dst[(home[links.src] == base) & (home[links.dst] != base)]]
        others, borders = np.unique(beside, return_counts=True)
        is_kept = np.isin(home, [base, *others[np.argsort(-borders)[:_HEIRS]]])
        is_kept[base] = False
        if len(others):
            tables[number + 1] = plan_tree(site, links.among(is_kept), schedule, seed)
    return tables


def orders_of(version: int, tables: dict[int, Tree]) -> dict[int, bytes]:
    """Return each sensor's order."""
    places: dict[int, dict[int, Place]] = defaultdict(dict)
    for table, tree in tables.items():
        for sensor, place in tree.places().items():
            places[sensor][table] = place
    return {sensor: encode_order(version, each) for sensor, each in places.items()}


def plan_tree(site: Site, links: Links, schedule: Schedule, seed: int) -> Tree:
    count, rng = site.node_count, np.random.default_rng(seed)
    is_base, cost = np.isin(np.arange(count), site.bases), _link_costs(count, links)
    outward = (links.dst.astype(np.int32), links.src.astype(np.int32))
    graph = csr_array((cost * rng.uniform(1, 1.05, len(cost)), outward), shape=(count, count))
    nearer = dijkstra(graph, indices=site.bases, min_only=True, return_predecessors=True)[1]
    parent: Ints = np.maximum(nearer, NO_PARENT).astype(np.int64)
    if (placed := np.flatnonzero(parent >= 0)).size:
        room = np.where(is_base, max_roots(site.radio.max_frame_bytes), USUAL_CHILDREN)
        starts = np.searchsorted(links.src, np.arange(count + 1))
        fees = np.array([objective.child_fee(each) for each in range(count + 1)], float)
        prices = np.cumsum([objective.price(each) for each in range(count + 1)], dtype=float)
        for _ in range(_SWEEPS):
            _improve(parent, rng.permutation(placed), starts, links.dst, cost, room, fees, prices)
    return Tree(parent, _assign_slots(parent, site.bases, schedule))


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
