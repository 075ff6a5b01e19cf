"""Running a decoder over gathered sums, and holding what it says against the truth."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np
import pandas as pd

from benchmarks.accuracy.gathering import Round
from benchmarks.truth import truth
from fieldsum.engine.answers.merge import merge
from fieldsum.engine.area.model import AreaModel
from fieldsum.planner.plan import Plan
from fieldsum.query.members import Members, members
from fieldsum.query.model import Answer, Query
from fieldsum.sim.workload import Workload
from fieldsum.site import Site


class Decoder(Protocol):
    def advance(self, round_: int, equations: Round) -> None: ...

    def field(self, channel: str) -> tuple[np.ndarray, np.ndarray]:
        """Every sensor's reading, and its bound."""

    def answer(self, query: Query, region: Members) -> Answer: ...


class Product:
    def __init__(self, site: Site, plan: Plan) -> None:
        self.site, self.plan = site, plan
        self.models = {area: AreaModel(site, sensors) for area, sensors in plan.areas.items()}

    def advance(self, round_: int, equations: Round) -> None:
        self.round = round_
        self.views = {a: model.advance(round_, equations[a]) for a, model in self.models.items()}

    def field(self, channel: str) -> tuple[np.ndarray, np.ndarray]:
        field = np.empty((2, self.site.sensor_count))
        for area, view in self.views.items():
            field[:, self.plan.areas[area]] = view.field(channel)
        return field[0], field[1]

    def answer(self, query: Query, region: Members) -> Answer:
        partials = [view.partial(query, region) for view in self.views.values()]
        return merge(query, region, self.round, partials, 1, 0.0)


@dataclass
class Scores:
    answers: pd.DataFrame
    """A row for each answer that was not refused."""
    fields: pd.DataFrame
    """A row for each round and channel."""
    warmup_rounds: int

    def settled(self, table: pd.DataFrame) -> pd.DataFrame:
        return table[table["round"] >= self.warmup_rounds]


def score(
    workload: Workload, rounds: Iterable[Round], decoder: Decoder, queries: Sequence[Query]
) -> Scores:
    site, answers, fields = workload.site, [], []
    regions = [members(site, query) for query in queries]
    for round_, equations in enumerate(rounds):
        due = [(q, region) for q, region in zip(queries, regions, strict=True) if q.is_due(round_)]
        decoder.advance(round_, equations)
        given = [decoder.answer(query, region) for query, region in due]
        readings = {}
        for channel in site.channels:
            steps = (workload.world.readings[channel.name][round_] - channel.min) / channel.step
            readings[channel.name] = channel.min + np.round(steps).astype(float) * channel.step
            mean, bound = decoder.field(channel.name)
            read = ~np.isnan(steps)
            error = np.abs(mean - readings[channel.name])[read]
            sums = sum(np.isnan(area[channel.name].threshold).sum() for area in equations.values())
            fields.append(
                {"round": round_, "channel": channel.name, "sums": sums}
                | {"square": np.mean(error**2), "held": np.mean(error <= bound[read])}
                | {"bound": np.mean(bound[read])}
            )
        for (query, region), answer in zip(due, given, strict=True):
            if answer.status != "refused":
                answers.append(_grade(site, query, region, answer, readings[query.channel]))
    return Scores(pd.DataFrame(answers), pd.DataFrame(fields), workload.world.warmup_rounds)


def _grade(site: Site, query: Query, region: Members, answer: Answer, readings: np.ndarray) -> dict:
    own = readings[region.ids]
    heard = np.where(np.isin(region.ids, answer.contributors.ids()), own, np.nan)
    row = {"round": answer.round, "query": query.name, "aggregate": query.aggregate}
    row |= {"channel": query.channel, "confidence": query.confidence}
    for prefix, values in (("", heard), ("region_", own)):
        true = truth(site, query, region, values)
        known = ~np.isnan(true)
        value, bound = (
            np.array(getattr(answer, prefix + name), float, ndmin=1)[known]
            for name in ("value", "bound")
        )
        error = np.abs(value - true[known])
        row[prefix + "held"] = bool((error <= bound + 1e-6).all())
        row[prefix + "error"], row[prefix + "bound"] = error.max(initial=0), bound.max(initial=0)
    row["ok"], row["planned"] = answer.status == "ok", not query.name.startswith("unplanned")
    row["useful"] = row["ok"] and row["region_error"] <= query.max_error
    return row
