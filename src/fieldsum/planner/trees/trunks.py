"""Trunks: one path from each piece of ground to the base, no two sharing a sensor.

See journal/shaping-the-trees.md.
"""

import numpy as np
from scipy.optimize import linear_sum_assignment
from scipy.sparse import csr_array
from scipy.sparse.csgraph import min_weight_full_bipartite_matching

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.energy import FRAME_OVERHEAD_BYTES
from fieldsum.planner.trees.terrain import Terrain
from fieldsum.planner.trees.territory import ROOT_EXCESS

TRUNK_REACH = 0.3
"""The share of a wedge that lies nearer the base than the end of its trunk."""
TRUNK_EXCESS, BRACE_EXCESS = 2.0, 0.25
"""The weakest link on a trunk, and the weakest that is worth adding for a triangle's sake."""

# What a choice costs, in hops.
TRUNK_WEAKNESS, TRUNK_PROBE, TRUNK_TRIANGLE, OFF_CENTRE = 15.0, 3.0, 4.0, 2.0
FORFEIT = 800.0
"""The price of a trunk that reaches no base: more than any path costs."""


def count_roots(terrain: Terrain) -> int:
    links = terrain.links
    roots = int(np.sum((links.parent == terrain.size) & (links.excess <= ROOT_EXCESS)))
    return min(max(roots, 1), terrain.max_roots)


def wedge_centres(terrain: Terrain) -> Ints:
    """A sensor on the middle line of each of as many even wedges as there can be roots."""
    offsets, centres = terrain.xy - terrain.base_xy, []
    bearing = np.arctan2(*offsets.T)
    order = np.argsort(bearing, kind="stable")
    # No wedge may straddle the widest gap, which on a coast is the sea.
    order = np.roll(order, -1 - np.diff(bearing[order], append=bearing.min() + 2 * np.pi).argmax())
    for wedge in np.array_split(order, count_roots(terrain)):
        middle = bearing[wedge[len(wedge) // 2]]
        radius_m = np.quantile(np.hypot(*offsets[wedge].T), TRUNK_REACH)
        aim = radius_m * np.array([np.sin(middle), np.cos(middle)])
        centres.append(wedge[np.argmin(np.hypot(*(offsets[wedge] - aim).T))])
    return np.array(centres)


def patch_centres(terrain: Terrain) -> Ints:
    """A sensor in the middle of each of as many compact patches as there can be roots."""
    return np.array(_centres(terrain.xy, np.arange(terrain.size), count_roots(terrain)))


def lay_trunks(terrain: Terrain, ends: Ints) -> list[list[int]]:
    """The cheapest set of paths that share no sensor, each listed from its root outward.

    This is an assignment problem. Every sensor is given a parent: itself if it is on no trunk,
    or another sensor, or one of the base's places. A trunk's far end may not be anyone's parent,
    so its path can end only at the base, or else at a forfeit.
    """
    links, size = terrain.links, terrain.size
    is_end = np.isin(np.arange(size + 1), ends)
    cost = 1 + TRUNK_WEAKNESS * links.excess + _probe_price(terrain)[links.child]
    usable = (links.excess <= TRUNK_EXCESS) & ~is_end[links.parent]
    inner, last = usable & (links.parent < size), usable & (links.parent == size)
    # The far ends' own columns stand for the base's places.
    entries = [
        (links.child[inner], links.parent[inner], cost[inner]),
        (
            np.repeat(links.child[last], len(ends)),
            np.tile(ends, last.sum()),
            np.repeat(cost[last], len(ends)),
        ),
    ]
    is_root = np.isin(np.arange(size), links.child[last])
    alone = np.flatnonzero(~(is_end[:size] & is_root))
    entries.append((alone, alone, is_end[alone] * FORFEIT))
    rows, columns, costs = map(np.concatenate, zip(*entries, strict=True))
    matrix = csr_array(
        (np.round(costs * 20) + 1, (rows.astype(np.int32), columns.astype(np.int32))),
        shape=(size, size),
    )
    above = min_weight_full_bipartite_matching(matrix)[1].tolist()
    trunks = [[end] for end in ends.tolist()]
    for trunk in trunks:
        while not is_end[above[trunk[-1]]]:
            trunk.append(above[trunk[-1]])
    return [trunk[::-1] for trunk in trunks if is_root[trunk[-1]]]


def _centres(xy: Floats, sensors: Ints, count: int) -> list[int]:
    """A sensor in the middle of each of `count` even patches, by halving across the long axis."""
    offsets = xy[sensors] - xy[sensors].mean(axis=0)
    if count == 1:
        return [int(sensors[np.argmin(np.hypot(*offsets.T))])]
    east, north = offsets.T
    angle = np.arctan2(2 * np.sum(east * north), np.sum(east**2 - north**2)) / 2
    along = sensors[np.argsort(east * np.cos(angle) + north * np.sin(angle), kind="stable")]
    half = count // 2
    cut = len(sensors) * half // count
    return _centres(xy, along[:cut], half) + _centres(xy, along[cut:], count - half)


def brace(terrain: Terrain, trunks: list[list[int]], most_hops: int) -> list[list[int]]:
    """Put a sensor halfway along each link, so that every frame has two relays that can hear it.

    Room is scarcest near the base, so all trunks take their next sensor together, outward.
    """
    free = ~np.isin(np.arange(terrain.size), [sensor for trunk in trunks for sensor in trunk])
    braced, probe_price = [trunk[:1] for trunk in trunks], _probe_price(terrain)
    for step in range(1, max(map(len, trunks), default=0)):
        growing = [
            (done, trunk) for done, trunk in zip(braced, trunks, strict=True) if step < len(trunk)
        ]
        prices = np.full((len(growing), terrain.size), FORFEIT)
        for row, (done, trunk) in zip(prices, growing, strict=True):
            if len(done) + len(trunk) - step < most_hops:
                near, price = _halfway(terrain, done, trunk[step])
                row[near] = np.where(free[near], price + probe_price[near], FORFEIT)
        for row, sensor in zip(*linear_sum_assignment(prices), strict=True):
            done, trunk = growing[row]
            if prices[row, sensor] < FORFEIT:
                done.append(int(sensor))
                free[sensor] = False
            done.append(trunk[step])
    return braced


def _halfway(terrain: Terrain, done: list[int], outer: int) -> tuple[Ints, Floats]:
    """The sensors that could go between a trunk's tip and its next sensor, and their prices."""
    links, xy, inner = terrain.links, terrain.xy, done[-1]
    first = links.leaving(np.array([outer]))
    first = first[(links.excess[first] <= BRACE_EXCESS) & (links.parent[first] < terrain.size)]
    near = links.parent[first]
    second = links.find(near, np.full(len(near), inner))
    fits = (second >= 0) & (links.excess[second] <= BRACE_EXCESS)
    price = TRUNK_WEAKNESS * (links.excess[first] + links.excess[second])
    price += OFF_CENTRE * np.hypot(*(xy[near] - (xy[inner] + xy[outer]) / 2).T) / links.reach_m
    if len(done) > 1:
        skip = links.find(near, np.full(len(near), done[-2]))
        price += TRUNK_TRIANGLE * np.where(skip >= 0, links.deafness[skip], 1)
    return near[fits], price[fits]


def _probe_price(terrain: Terrain) -> Floats:
    return TRUNK_PROBE * terrain.probe_mc / terrain.tariff.send_mc(FRAME_OVERHEAD_BYTES)
