"""Who sends to whom, for one base.

The first battery to die is at the top of a branch, so a tree is built from its hardest part:

1. The ground is cut into as many wedges as the base has good neighbours. Where wedges cannot be
   made even, as on a strip or beyond a narrows, it is cut into compact patches instead.
2. A trunk runs from each to the base. Trunks share no sensor and use the best links, and all are
   found at once, so that no branch is walled in by the others (`trunks`).
3. Borders between the branches move until every trunk would spend the same (`territory`).
4. The other sensors join, nearest first, each where its grandparent can overhear it.
5. Subtrees move off the sensors that still spend most (`relief`).

journal/shaping-the-trees.md has the designs that lost.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.energy import FRAME_OVERHEAD_BYTES, LIGHT_ASKS, expected_frames
from fieldsum.planner.shape import Shape
from fieldsum.planner.trees.relief import relieve
from fieldsum.planner.trees.terrain import Terrain
from fieldsum.planner.trees.territory import Seeds, Shares, share_out
from fieldsum.planner.trees.trunks import (
    brace,
    count_roots,
    lay_trunks,
    patch_centres,
    wedge_centres,
)
from fieldsum.protocol.plan import MAX_CHILDREN

BALANCE_STEPS = 40
EVEN_ENOUGH = 0.25
"""Wedges will do if the dearest branch's sums cost at most this much more than the mean."""
PATCH_PULL = 0.7
"""At 1 a branch gathers around the far end of its trunk; at 0 it lies evenly along it."""
CROWDED, LONG_TRUNK, FEWEST_TRUNKS = 0.45, 10, 6
"""Long trunks that take over this share of the sensors force each other onto weak links."""
CROWN_HOPS = 12
"""About how far a branch reaches beyond its trunk."""

# What a choice of link costs, in hops.
WEAKNESS, OTHER_BRANCH, LAST_RESORT = 20.0, 12.0, 60.0
SECOND_CHILD, RELAY_PROBE = 0.5, 6.0
OPEN_TRIANGLE = (6.0, 2.0, 0.0)
"""A grandparent that cannot overhear. Tried in turn, until the round has time for the depth."""


class Outline(NamedTuple):
    """The trunks of a tree, each from its root outward, and which one each sensor should join."""

    trunks: list[list[int]]
    shares: Shares

    def heaviest(self) -> float:
        return (1 + self.shares.overload) / max(len(self.trunks), 1)


def route(terrain: Terrain) -> Ints:
    """Each sensor's parent."""
    if not terrain.size:
        return np.zeros(0, np.int64)
    outline = draw_outline(terrain, wedge_centres(terrain), pull=0.0)
    if outline.shares.overload > EVEN_ENOUGH or len(outline.trunks) < count_roots(terrain):
        patches = draw_outline(terrain, patch_centres(terrain), PATCH_PULL)
        outline = min(outline, patches, key=Outline.heaviest)
    on_trunks, count = sum(map(len, outline.trunks)), len(outline.trunks)
    if on_trunks > max(CROWDED * terrain.size, LONG_TRUNK * count) and count > FEWEST_TRUNKS:
        fewer = max(FEWEST_TRUNKS, int(count * CROWDED * terrain.size / on_trunks))
        return route(replace(terrain, max_roots=fewer))
    for triangle_price in OPEN_TRIANGLE:
        parent = grow(terrain, outline, SECOND_CHILD, triangle_price)
        if Shape.of(np.arange(terrain.size), parent).depth.max() <= terrain.easy_hops:
            break
    return relieve(terrain, parent)


def draw_outline(terrain: Terrain, ends: Ints, pull: float) -> Outline:
    trunks = brace(terrain, lay_trunks(terrain, ends), terrain.easy_hops - CROWN_HOPS)
    return Outline(trunks, balance(terrain, trunks, pull))


def balance(terrain: Terrain, trunks: list[list[int]], pull: float) -> Shares:
    """Give each sensor to a trunk, so that all trunks would spend about the same."""
    links, tariff, count = terrain.links, terrain.tariff, len(trunks)
    if not trunks:
        seeds = Seeds(np.array([terrain.size]), np.zeros(1, np.int64), np.zeros(1))
        return share_out(links, terrain.size + 1, seeds, lambda _: np.zeros(1), [0.0])
    nodes = np.concatenate(trunks)
    owners = np.repeat(np.arange(count), [len(trunk) for trunk in trunks])
    above = np.concatenate([[terrain.size, *trunk[:-1]] for trunk in trunks])
    sends, asks = expected_frames(*links.chances(nodes, above), LIGHT_ASKS)
    worst_sends = np.array([sends[owners == owner].max() for owner in range(count)])
    good_sends, good_asks = float(np.median(sends)), float(np.median(asks))

    def overload(owner: Ints) -> Floats:
        frame_mc = tariff.send_mc(FRAME_OVERHEAD_BYTES + terrain.branch_bytes(owner[:-1], count))
        # A trunk with a weak link is no worse off until that link costs more than a fork does.
        fork_mc = frame_mc * good_sends + tariff.child_mc(FRAME_OVERHEAD_BYTES, good_asks)
        spend_mc = np.maximum(frame_mc * worst_sends, fork_mc)
        scale_mc = (frame_mc.mean() - tariff.send_mc(FRAME_OVERHEAD_BYTES)) * good_sends
        excess: Floats = (spend_mc - spend_mc.mean()) / max(scale_mc, 1e-9)
        return excess

    ends = np.array([trunk[-1] for trunk in trunks])
    start_m = pull * np.hypot(*(terrain.xy[nodes] - terrain.xy[ends[owners]]).T)
    patch_m = float(np.hypot(*terrain.xy.std(axis=0))) / np.sqrt(count)
    steps_m = patch_m * np.geomspace(1.5, 0.4, BALANCE_STEPS)
    return share_out(links, terrain.size + 1, Seeds(nodes, owners, start_m), overload, steps_m)


def _outwardness(shares: Shares) -> Floats:
    """From 0 for the sensor nearest its trunk, to 1 for the furthest of the same branch."""
    order = np.lexsort((shares.distance_m, shares.owner))
    _, starts, counts = np.unique(shares.owner[order], return_index=True, return_counts=True)
    rank = np.empty(len(order))
    rank[order] = (np.arange(len(order)) - np.repeat(starts, counts)) / np.repeat(counts, counts)
    return rank


def grow(terrain: Terrain, outline: Outline, fork_price: float, triangle_price: float) -> Ints:
    """Each sensor's parent. Nearest its trunk first, each joins the neighbour that costs least."""
    links, base, (trunks, shares) = terrain.links, terrain.size, outline
    parent = np.full(base + 1, -1)
    owner = shares.owner.copy()
    depth, children = np.zeros((2, base + 1), np.int64)
    price = np.full(base + 1, np.inf)  # of becoming this node's next child
    price[base] = 0.0 if not trunks else LAST_RESORT

    def join(sensor: int, above: int) -> None:
        parent[sensor] = above
        price[sensor] = depth[sensor] = depth[above] + 1
        children[above] += 1
        if above != base:
            owner[sensor] = owner[above]
            price[above] += fork_price if children[above] == 1 else LAST_RESORT
        if children[above] >= (terrain.max_roots if above == base else MAX_CHILDREN):
            price[above] = np.inf

    for trunk in trunks:
        for sensor, above in zip(trunk, [base, *trunk], strict=False):
            join(sensor, above)

    starts = np.searchsorted(links.child, np.arange(base + 1)).tolist()
    link_price = WEAKNESS * links.excess
    deafness = np.ones(base + 1)  # of each node, to the sensor in hand
    # Those that join first will carry most, so their triangles and their parents' probes matter.
    inwardness = 1 - _outwardness(shares)
    probe_price = (
        RELAY_PROBE * np.r_[terrain.probe_mc, 0] / terrain.tariff.send_mc(FRAME_OVERHEAD_BYTES)
    )
    waiting = [s for s in np.argsort(shares.distance_m[:base], kind="stable") if parent[s] < 0]
    while waiting:
        for sensor in waiting:
            rows = slice(starts[sensor], starts[sensor + 1])
            near = links.parent[rows]
            prices = price[near] + link_price[rows] + OTHER_BRANCH * (owner[near] != owner[sensor])
            deafness[near], deafness[base] = links.deafness[rows], 0.0
            prices += inwardness[sensor] * (
                triangle_price * deafness[parent[near]] + probe_price[near]
            )
            deafness[near] = 1.0
            if len(near) and prices[best := prices.argmin()] < np.inf:
                join(sensor, near[best])
        left = [sensor for sensor in waiting if parent[sensor] < 0]
        if len(left) == len(waiting):
            break
        waiting = left

    reach_m = links.reach_m
    # The survey shows no route for these. It may be wrong, so each tries the nearest it could.
    for sensor in waiting:
        prices = price[:base] + np.hypot(*(terrain.xy - terrain.xy[sensor]).T) / reach_m
        prices[terrain.is_guest & ~terrain.is_guest[sensor]] = np.inf
        join(sensor, int(prices.argmin()) if prices.min() < np.inf else base)
    return parent[:base]
