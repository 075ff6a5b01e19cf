"""Sharing sensors out evenly, among bases or among the trunks of one base.

Each sensor goes to the owner that is nearest by radio, after a handicap. Raising the handicap of
whoever has most moves borders until loads are even, and every share stays connected to its owner:
a Voronoi diagram of the graph with additive weights (Aurenhammer, Hoffmann and Aronov 1998).

See journal/shaping-the-trees.md.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra
from scipy.spatial import KDTree

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.trees.links import Links
from fieldsum.site import Site

ROOT_EXCESS = 0.4
"""The weakest link to a base that is still worth a branch of its own."""
MAX_GUESTS = 3
"""The most areas that have one base as their refuge."""
AREA_STEPS = 8
AREA_STEP_HOPS = 1.2


class Seeds(NamedTuple):
    """The nodes that each owner starts from."""

    node: Ints
    owner: Ints
    start_m: Floats


class Shares(NamedTuple):
    owner: Ints
    """Of each node; -1 if no link leads to it."""
    distance_m: Floats
    """From its owner, with weak links counted long."""
    overload: float
    """By what fraction the worst-off owner has too much."""


def share_out(
    links: Links,
    node_count: int,
    seeds: Seeds,
    overload: Callable[[Ints], Floats],
    steps_m: Iterable[float],
) -> Shares:
    """The most even shares found. `overload` says by what fraction each owner has too much."""
    is_seed = np.zeros(node_count, np.bool_)
    is_seed[seeds.node] = True
    free = ~is_seed[links.child]
    length_m = (links.length_m + links.reach_m / 4) * (1 + 4 * links.excess)
    source = node_count
    graph = csr_array(
        (
            np.r_[length_m[free], np.ones(len(seeds.node))],
            (
                np.r_[links.parent[free], np.full(len(seeds.node), source)].astype(np.int32),
                np.r_[links.child[free], seeds.node].astype(np.int32),
            ),
        ),
        shape=(source + 1, source + 1),
    )
    owner_of_seed = np.full(node_count, -1)
    owner_of_seed[seeds.node] = seeds.owner
    handicap_m = np.zeros(seeds.owner.max() + 1)
    best = None
    for step_m in steps_m:
        start_m = seeds.start_m + handicap_m[seeds.owner]
        graph.data[graph.indptr[source] :] = start_m[np.argsort(seeds.node)] + 1
        distance_m, before = dijkstra(graph, indices=source, return_predecessors=True)
        before = before[:source]
        towards_seed = np.where(is_seed | (before < 0), np.arange(source), before)
        owner = owner_of_seed[find_tops(towards_seed)]
        excess = overload(owner)
        if best is None or excess.max() < best.overload:
            best = Shares(owner, distance_m[:source] - handicap_m[owner], float(excess.max()))
        handicap_m += step_m * excess.clip(-1, 1)
        handicap_m -= handicap_m.min()
    assert best is not None
    return best


def find_tops(above: Ints) -> Ints:
    """Follow `above` from each node until it points at itself."""
    while not np.array_equal(higher := above[above], above):
        above = higher
    return above


def assign_areas(site: Site, links: Links) -> Ints:
    """The base of each node. A base with more good neighbours takes more sensors."""
    bases, sensors = np.array(site.bases), site.sensor_count
    to_base = (links.parent >= sensors) & (links.child < sensors) & (links.excess <= ROOT_EXCESS)
    roots = np.bincount(links.parent[to_base] - sensors, minlength=len(bases)).clip(1)

    def overload(owner: Ints) -> Floats:
        sizes = np.bincount(owner[owner >= 0], minlength=len(bases))
        excess: Floats = sizes / roots * (roots.sum() / sizes.sum()) - 1
        return excess

    seeds = Seeds(bases, np.arange(len(bases)), np.zeros(len(bases)))
    steps_m = np.full(AREA_STEPS if len(bases) > 1 else 1, 4 * AREA_STEP_HOPS * links.reach_m)
    owner = share_out(links, site.node_count, seeds, overload, steps_m).owner
    xy = np.column_stack([site.x_m, site.y_m])
    owner[owner < 0] = KDTree(xy[bases]).query(xy[owner < 0])[1]
    return bases[owner]


def choose_hosts(site: Site, links: Links, area: Ints) -> dict[int, int]:
    """For each area that has a neighbour, the base that takes it in if its own is lost."""
    border = (area[links.child] != area[links.parent]) & (links.child < site.sensor_count)
    pairs, pair = np.unique(
        area[links.child[border]] * site.node_count + area[links.parent[border]],
        return_inverse=True,
    )
    width = np.bincount(pair, (links.up * links.down)[border], len(pairs))
    hosts: dict[int, int] = {}
    guests = dict.fromkeys(site.bases, 0)
    for widest in pairs[np.argsort(-width, kind="stable")].tolist():
        guest, host = divmod(widest, site.node_count)
        if guest not in hosts and guests[host] < MAX_GUESTS:
            hosts[guest] = host
            guests[host] += 1
    return dict(sorted(hosts.items()))
