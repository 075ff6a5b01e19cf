"""Plan a first tree from the survey, so that a new network starts balanced.

It minimises the sensors' own objective function (`node/objective.py`), but with the whole view:
from a shortest-path tree, one sensor at a time takes the parent that lowers the total the most.
The result is only a start. Sensors correct it by radio, and with no survey they build the same
kind of tree themselves.
"""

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
from fieldsum.protocol.frames import MAX_HELPERS, MAX_HOPS, max_roots
from fieldsum.protocol.schedule import LAST_SLOT, Schedule
from fieldsum.site import Site

Floats = NDArray[np.float64]

NO_PARENT = -1
USABLE_PRR = 0.3
_SAFE_LENGTH = 0.72
_SHORT_M = 100.0
"""A link has margin up to this share of the longer sound links' length, or of so many metres."""
_SWEEPS = 40
_CROWDING = 1e9
"""The cost of each child that a parent has no room for."""


@dataclass(frozen=True)
class Links:
    """Pairs that the survey found in both directions, sorted by `src`, with their PRR."""

    src: Ints
    dst: Ints
    prr: Floats


def two_way_links(site: Site) -> Links:
    survey, count = site.radio_survey, site.node_count
    shape = (count, count)
    forward = csr_array((survey.prr, (survey.src, survey.dst)), shape=shape)
    worse, better = forward.minimum(forward.T), forward.maximum(forward.T)
    both = ((3 * worse + better).multiply(worse >= USABLE_PRR) / 4).tocoo()
    kept = np.flatnonzero(both.data > 0)
    kept = kept[np.lexsort((both.col[kept], both.row[kept]))]
    return Links(both.row[kept].astype(np.int64), both.col[kept].astype(np.int64), both.data[kept])


def plan_tree(site: Site, links: Links, seed: int, keeps_margin: bool = True) -> Ints:
    """Return each node's parent, or `NO_PARENT`."""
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
        fees = np.array([objective.child_fee(each) for each in range(count + 1)], float)
        prices = np.cumsum([objective.price(each) for each in range(count + 1)], dtype=float)
        for _ in range(_SWEEPS):
            _improve(parent, rng.permutation(placed), starts, links.dst, cost, room, fees, prices)
    return parent


def assign_slots(parent: Ints, bases: tuple[int, ...], schedule: Schedule) -> Ints:
    """Return each node's slot, or -1 for one that is outside the tree or too deep in it."""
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
