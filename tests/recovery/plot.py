"""A square of level gauges whose readings and losses a test chooses, with the real engine."""

from dataclasses import replace
from functools import cache
from types import SimpleNamespace

import numpy as np

from benchmarks.accuracy.network import quantise
from benchmarks.truth import is_within, true_readings, truth
from fieldsum.engine.answers.columns import columns_of
from fieldsum.engine.answers.plain import answer_plain
from fieldsum.engine.answers.selection import Readings
from fieldsum.engine.area.model import AreaModel
from fieldsum.planner.install import make_plan
from fieldsum.planner.plan import Plan
from fieldsum.protocol.backhaul import Delivery
from fieldsum.query.members import members
from fieldsum.query.model import Answer, Query
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.spec import LEVEL, Spec
from fieldsum.site import Site
from fieldsum.site.history import SiteHistory

SENSORS = 600


@cache
def _site() -> Site:
    return make_workload(Spec(sensors=SENSORS, bases=1, channels=(LEVEL,), rounds=1)).site


@cache
def _plan(first_queries: tuple[Query, ...]) -> Plan:
    return make_plan(_site(), first_queries)


def ask(aggregate: str, max_error: float = 0.15, **more) -> Query:
    return Query(name=aggregate, aggregate=aggregate, channel="level", max_error=max_error, **more)


class Plot:
    def __init__(self, first_queries=(), seed: int = 0, channel=LEVEL) -> None:
        self.site = replace(_site(), channels=(channel,))
        self.plan = replace(_plan(tuple(first_queries)), seed=seed)
        [self.area] = self.plan.areas
        self.sites, self.rng = SiteHistory(self.site), np.random.default_rng(seed)
        self.model, self.round = AreaModel(self.sites, self.plan, self.area), -1
        self.xy = np.column_stack([self.site.x_m, self.site.y_m])[:SENSORS]
        self.resting = self.rng.normal(1.0, 0.2, SENSORS)
        self.deliveries: list[Delivery] = []

    def calm(self) -> np.ndarray:
        return self.resting + self.rng.normal(0, 0.01, SENSORS)

    def nearest(self, count: int) -> np.ndarray:
        """Find a patch of sensors, anywhere."""
        centre = self.xy[self.rng.integers(SENSORS)]
        return np.argsort(np.linalg.norm(self.xy - centre, axis=1))[:count]

    def play(self, readings: np.ndarray, silent=(), loss: float = 0.0, look: bool = True) -> None:
        """Play one round. `loss` is the share of the other sensors that is lost at random."""
        self.round += 1
        self.readings = np.round(readings.clip(-5, 15), 2)
        heard = np.setdiff1d(np.flatnonzero(self.rng.random(SENSORS) >= loss), silent)
        world = SimpleNamespace(readings={"level": self.readings[None]})
        found = quantise(SimpleNamespace(site=self.site, world=world), self.plan, 0, heard)
        self.deliveries.append(Delivery(self.area, self.area, self.round, tuple(found)))
        self.model.add(self.deliveries[-1])
        if look:
            self.snapshot = self.model.snapshot(self.round)
            self.field = self.snapshot.fields["level"]

    def rest(self, rounds: int, silent=(), loss: float = 0.02) -> None:
        for _ in range(rounds):
            self.play(self.calm(), silent, loss, look=False)

    def answer(self, query: Query) -> Answer:
        ids, rounds = self.model.sensors, range(self.round, self.round + 1)
        columns = columns_of(["level"], ids, ids, rounds, [self.snapshot.fields])
        return answer_plain(self.sites, [query], rounds, Readings([], columns), 0.0)[0]

    def truth(self, query: Query, over: np.ndarray | None = None) -> np.ndarray:
        region, readings = members(self.site, query), true_readings(self.site, query, self.readings)
        if over is not None:
            readings = np.where(np.isin(region.ids, over), readings, np.nan)
        return truth(self.site, query, region, readings)

    def holds(self, query: Query) -> tuple[bool, bool]:
        """Whether the answer's bound holds over its contributors, and over its region."""
        answer = self.answer(query)
        return (
            is_within(answer.value, answer.bound, self.truth(query, answer.contributors.ids())),
            is_within(answer.region_value, answer.region_bound, self.truth(query)),
        )
