"""Rival shapes of tree, each run by the real nodes on the simulated radio, without an engine.

    python -m benchmarks.trees WORKLOAD [--rounds N] [--only NAME ...]

The first rounds, in which a new network sends extra sums, are left out. `rotated` is the life of
the average root: no rotation of relay duty can beat it, because every root is already in use.
"""

import argparse

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from benchmarks.workloads import named_workload
from fieldsum.planner.energy import Tariff
from fieldsum.planner.forecast.outlook import outlook
from fieldsum.planner.install import make_plan
from fieldsum.planner.trees import routing, trunks
from fieldsum.planner.trees.relief import relieve
from fieldsum.protocol.recipe import FIRST_ROUNDS
from fieldsum.protocol.sums import decode_rolls
from fieldsum.sim.network import Network


def shortest_paths(terrain):
    """Fewest expected transmissions, with any number of children, as CTP would settle on."""
    links, base = terrain.links, terrain.size
    graph = csr_array((1 + links.excess, (links.parent, links.child)), shape=(base + 1, base + 1))
    parent = dijkstra(graph, indices=base, return_predecessors=True)[1][:base]
    return np.where(parent < 0, base, parent).astype(np.int64)


def two_children(terrain):
    """Outward from the base, each sensor to the shallowest neighbour that has room."""
    return routing.grow(terrain, routing.Outline([], routing.balance(terrain, [], 0.0)), 0.0, 0.0)


def chains(terrain):
    """Long hops to even patches, and a second child only where it saves four hops."""
    paths = trunks.lay_trunks(terrain, trunks.patch_centres(terrain))
    outline = routing.Outline(paths, routing.balance(terrain, paths, routing.PATCH_PULL))
    return relieve(terrain, routing.grow(terrain, outline, 4.0, 0.0))


def _triangles(terrain, ends, pull):
    outline = routing.draw_outline(terrain, ends, pull)
    return routing.grow(terrain, outline, routing.SECOND_CHILD, routing.OPEN_TRIANGLE[0])


def patches(terrain):
    return relieve(terrain, _triangles(terrain, trunks.patch_centres(terrain), routing.PATCH_PULL))


def unrelieved(terrain):
    return _triangles(terrain, trunks.wedge_centres(terrain), 0.0)


ROUTERS = {
    "shortest-paths": shortest_paths,
    "two-children": two_children,
    "chains": chains,
    "patches": patches,
    "unrelieved": unrelieved,
    "fieldsum": routing.route,
}


def race(workload, router, rounds):
    site, queries = workload.site, workload.queries
    plan = make_plan(site, queries, router)
    network, expected = Network(site, workload.world, plan), outlook(site, plan, queries)
    network.run_until(rounds * site.round_s + 1)
    deliveries, logs = network.collect([])
    heard = np.zeros(rounds + 1)
    for delivery in (d for journal in deliveries.values() for d in journal if d.payload):
        for section in decode_rolls(delivery.payload, delivery.round):
            heard[section.round] += section.weight * (section.round == delivery.round)
    heard, logs = heard[FIRST_ROUNDS:rounds] / site.sensor_count, logs[FIRST_ROUNDS:]
    round_mc, years = np.mean([log.charge_mc(site) for log in logs], axis=0), Tariff.of(site).years
    sent = np.mean([np.sum(log.sender < site.sensor_count) for log in logs])
    return {
        "hops": expected.hops.max(),
        "branch": expected.carried.max(),
        "heard": f"{heard.mean():.1%}",
        "worst": f"{heard.min():.1%}",
        "messages": f"{sent / site.sensor_count * 3600 / site.round_s:.2f}",
        "years": f"{years(round_mc.max()):.2f}",
        "forecast": f"{expected.years.min():.2f}",
        "rotated": f"{years(round_mc[expected.hops == 1].mean()):.2f}",
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", help="an example's name, or a folder")
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--only", nargs="+", choices=ROUTERS, default=ROUTERS)
    args = parser.parse_args()
    loaded = named_workload(args.workload)
    for name in args.only:
        figures = race(loaded, ROUTERS[name], args.rounds or loaded.world.rounds)
        print(f"{name:15}", *(f"{key} {value}" for key, value in figures.items()), sep="  ")
