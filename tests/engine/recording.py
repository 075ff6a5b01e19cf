"""What two bases deliver over some rounds, to be played to an engine in any order."""

import asyncio
from dataclasses import dataclass
from functools import cache

import numpy as np

from benchmarks.accuracy.network import quantise
from fieldsum.planner.install import make_plan
from fieldsum.planner.plan import Plan
from fieldsum.protocol.backhaul import Delivery
from fieldsum.query.model import Answer, Query
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.spec import Spec
from fieldsum.site import Site

ROUNDS = 18
ROUND_S = 600
BRANCHES = 4
POLL_S = 0.05


@dataclass(frozen=True)
class Recording:
    site: Site
    plan: Plan
    moisture: np.ndarray
    deliveries: dict[tuple[int, int], list[Delivery]]
    """By area and round. The closing comes last."""
    west: int
    east: int
    queries: tuple[Query, ...]
    """`all` spans both areas; `west` and `east` each lie in one."""

    def holds(self, answer: Answer) -> bool:
        truth = self.moisture[answer.round, answer.contributors.ids()].mean()
        return abs(answer.value - truth) <= answer.bound + 1e-4


class HandClock:
    speed = 1.0

    def __init__(self, time_s=0.0):
        self.time_s = time_s

    def told_by(self, unix_s):
        return self

    def now_s(self):
        return self.time_s

    def next_round(self, round_s):
        return int(self.time_s // round_s) + 1

    def wall_delay_s(self, until_s):
        return POLL_S

    async def sleep_until(self, until_s):
        while self.time_s < until_s:
            await asyncio.sleep(POLL_S)


def mean(name: str, **changes) -> Query:
    return Query(name=name, aggregate="mean", channel="moisture", **{"max_error": 3.0} | changes)


@cache
def recording() -> Recording:
    spec = Spec(shape="strip", sensors=120, sensors_per_basin=30, rounds=ROUNDS)
    workload = make_workload(spec)
    site = workload.site
    plan = make_plan(site)
    west, east = sorted(site.bases, key=lambda base: site.x_m[base])
    far_m = 1e8
    queries = (
        mean("all", min_coverage=0.75),
        mean("west", box=(-far_m, -far_m, float(site.x_m[plan.areas[east]].min()), far_m)),
        mean("east", box=(float(site.x_m[plan.areas[west]].max()) + 1, -far_m, far_m, far_m)),
    )
    # Nothing is lost, so that each story chooses what is late.
    deliveries = {
        (area, round_): [
            *(
                Delivery(area, area, round_, tuple(quantise(workload, plan, round_, branch)))
                for branch in np.array_split(sensors, BRANCHES)
            ),
            Delivery(area, area, round_, closes_round=True),
        ]
        for area, sensors in plan.areas.items()
        for round_ in range(ROUNDS)
    }
    moisture = workload.world.readings["moisture"]
    return Recording(site, plan, moisture, deliveries, west, east, queries)
