"""Who sends to whom: fieldsum's own balanced trees, or the rings of Synopsis Diffusion.

A rival's site is surveyed without error, which spares it any repair of its routes.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from fieldsum.planner.install import make_plan
from fieldsum.planner.trees.routing import route
from fieldsum.sim.workload import Workload
from fieldsum.site import Site

SHALLOW_HOPS = 14
"""No rival overhears its grandchildren, so the planner need not spend depth on letting it."""
GOOD_LINK = 0.9
"""Of the best link's chance."""


@dataclass(frozen=True)
class Routes:
    parents: dict[int, tuple[int, ...]]
    """Every sensor comes after its parents."""

    @cached_property
    def children(self) -> dict[int, list[int]]:
        children = defaultdict(list)
        for sensor, parents in self.parents.items():
            for parent in parents:
                children[parent].append(sensor)
        return children

    @cached_property
    def below(self) -> dict[int, list[int]]:
        """Of a tree: each sensor's subtree, depth first. A place in such a list is a *seat*."""
        below: dict[int, list[int]] = {}
        for sensor in reversed(self.parents):
            below[sensor] = [sensor, *(s for child in self.children[sensor] for s in below[child])]
        return below

    @cached_property
    def roots(self) -> list[int]:
        return [sensor for sensor, above in self.parents.items() if above[0] not in self.parents]


def ideal_site(workload: Workload) -> Site:
    """With the true links for a survey, and crystals that do not drift."""
    site = workload.site
    return replace(site, survey=workload.world.links, radio=replace(site.radio, clock_ppm=0))


def balanced_trees(site: Site, workload: Workload) -> Routes:
    plan = make_plan(
        site, workload.queries, lambda land: route(replace(land, easy_hops=SHALLOW_HOPS))
    )
    homes = (plan.parents(plan.home(base)) for base in site.bases)
    return Routes({sensor: (parent,) for home in homes for sensor, parent in home.items()})


def rings(site: Site, paths: int) -> Routes:
    """Rings by hops from a base. Each sensor is heard by the least busy few of the next ring in."""
    src, dst, prr = site.survey
    good = prr >= GOOD_LINK * np.max(prr)
    heard_from = defaultdict(list)
    for sender, hearer in zip(src[good].tolist(), dst[good].tolist(), strict=True):
        heard_from[hearer].append(sender)
    parents: dict[int, tuple[int, ...]] = {}
    ring, load = list(site.bases), Counter[int]()
    while ring:
        hearers = defaultdict(list)
        for hearer in ring:
            for sender in heard_from[hearer]:
                if sender < site.sensor_count and sender not in parents:
                    hearers[sender].append(hearer)
        ring = sorted(hearers, key=lambda sender: len(hearers[sender]))
        for sender in ring:
            parents[sender] = tuple(sorted(hearers[sender], key=load.__getitem__)[:paths])
            load.update(parents[sender])
    return Routes(parents)
