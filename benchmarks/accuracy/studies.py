"""The four studies. Each prints a table and draws one figure."""

from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from functools import partial

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd
from matplotlib.figure import Figure

from benchmarks.accuracy.gathering import Design, gather
from benchmarks.accuracy.questions import CONFIDENCES, unplanned
from benchmarks.accuracy.rivals import DesignBased, Greedy, Stale
from benchmarks.accuracy.scoring import Product, Scores, score
from fieldsum.planner.install import make_plan
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example

BREAKING = ("fronts", "patchy", "sluices", "bad-probes", "drowning", "other-channels")
SEEDS = (1, 2, 3)
DETAILS = (1, 2, 3, 5, 8, 16, 24)
STORM_ROUND = 50
"""When the storm of the example "storm" arrives."""
COLOURS = ("#0072B2", "#D55E00", "#009E73", "#CC79A7", "#E69F00", "#56B4E9")


@dataclass(frozen=True)
class Trial:
    world: str
    seed: int = 1
    design: Design = field(default_factory=Design)
    decoder: Callable = Product
    aggregates: tuple[str, ...] | None = ("mean", "map")
    """None is all of them."""

    def run(self) -> Scores:
        workload = make_workload(example(self.world, seed=self.seed))
        plan = make_plan(workload.site, workload.queries)
        queries = [*workload.queries, *unplanned(workload)]
        if self.aggregates is not None:
            first = workload.site.channels[0].name
            queries = [q for q in queries if q.aggregate in self.aggregates and q.channel == first]
        decoder = self.decoder(workload.site, plan)
        return score(workload, gather(workload, plan, self.design), decoder, queries)


def _run(pool: Executor, trials: dict) -> dict:
    return dict(zip(trials, pool.map(Trial.run, trials.values()), strict=True))


def _soil(scores: Scores) -> pd.DataFrame:
    fields = scores.fields[scores.fields.channel == scores.fields.channel[0]]
    return fields.assign(error=np.sqrt(fields.square)).set_index("round", drop=False)


def _summary(scores: Scores) -> dict[str, float]:
    soil, answers = scores.settled(_soil(scores)), scores.settled(scores.answers)
    planned, means = answers[answers.planned], answers["aggregate"] == "mean"
    return {
        "sums": soil.sums.mean(),
        "field error": np.sqrt(soil.square.mean()),
        "field held": soil.held.mean(),
        "basin error": answers[answers.planned & means].region_error.quantile(0.95),
        "box error": answers[~answers.planned & means].region_error.quantile(0.95),
        "answers held": answers.region_held.mean(),
        "means useful": planned[planned["aggregate"] == "mean"].useful.mean(),
        "maps useful": planned[planned["aggregate"] == "map"].useful.mean(),
    }


def _table(runs: dict) -> pd.DataFrame:
    return pd.DataFrame({name: _summary(scores) for name, scores in runs.items()}).T


def rivals(pool: Executor) -> tuple[pd.DataFrame, Figure]:
    """Decoders on the same sums, and kinds of sum under the same decoder, in a storm."""
    decoders = {
        "Kalman, shaped": Trial("storm"),
        "greedy, shaped": Trial("storm", decoder=Greedy),
        "design-based, shaped": Trial("storm", decoder=DesignBased),
        "greedy, dense": Trial("storm", design=Design("dense"), decoder=Greedy),
    }
    kinds = {f"Kalman, {k}": Trial("storm", design=Design(k)) for k in ("sparse", "dense", "raw")}
    runs = _run(pool, decoders | kinds)
    figure, axes = plt.subplots(2, 2, figsize=(10, 6), sharex=True, sharey="row")
    for (top, bottom), title, names in zip(
        axes.T, ("Decoders", "Kinds of sum"), (decoders, ["Kalman, shaped", *kinds]), strict=True
    ):
        for name, colour in zip(names, COLOURS, strict=False):
            answers = runs[name].answers
            basins = answers[answers.planned & (answers["aggregate"] == "mean")]
            top.plot(_soil(runs[name]).error, color=colour, label=name)
            bottom.plot(basins.groupby("round").region_error.mean(), color=colour)
        top.set(title=title, ylim=(0, 5))
        top.legend(ncols=2)
        bottom.set(xlabel="round", yscale="log")
    axes[0, 0].set_ylabel("error at a sensor (rms, %)")
    axes[1, 0].set_ylabel("mean error of a basin (%)")
    return _table(runs), figure


def stale(pool: Executor) -> tuple[pd.DataFrame, Figure]:
    """The same storm and the same sums, decoded with today's variances and with yesterday's."""
    frozen = partial(Stale, frozen_round=STORM_ROUND - 4)
    trials = {"learnt each round": Trial("storm"), "yesterday's": Trial("storm", decoder=frozen)}
    runs = _run(pool, trials)
    figure, (sizes, sensors, answers) = plt.subplots(1, 3, figsize=(11, 3.6))
    for (name, scores), colour in zip(runs.items(), COLOURS, strict=False):
        soil, boxes = _soil(scores), scores.answers[~scores.answers.planned]
        sizes.plot(soil.bound, color=colour, label=f"bound, {name}")
        sizes.plot(soil.error, color=colour, linestyle=":", label=f"error, {name}")
        sensors.plot(soil.held, color=colour, label=name)
        held = boxes.groupby("round").region_held.mean()
        answers.plot(held.rolling(6, center=True, min_periods=1).mean(), color=colour)
    sizes.set(title="At a sensor (%)", xlabel="round", ylim=(0, 13))
    sizes.legend()
    for axis, title in ((sensors, "Sensors"), (answers, "Unplanned means and maps")):
        axis.axhline(0.95, color="grey", linewidth=0.8)
        axis.set(title=f"{title} within bound", xlabel="round", ylim=(0, 1.02))
    sensors.legend(title="variances", loc="lower left")
    return _table(runs), figure


def breaking(pool: Executor) -> tuple[pd.DataFrame, Figure]:
    """Every aggregate at three confidences, from the first round, on fields made to mislead."""
    trials = {(w, seed): Trial(w, seed, aggregates=None) for w in BREAKING for seed in SEEDS}
    runs, rows = _run(pool, trials), {}
    figure, axes = plt.subplots(2, 3, figsize=(11, 6), sharey=True, sharex=True)
    for world, axis in zip(BREAKING, axes.flat, strict=True):
        answers = pd.concat([runs[world, seed].answers for seed in SEEDS])
        fields = pd.concat([runs[world, seed].fields for seed in SEEDS])
        answers["both"] = answers.held & answers.region_held
        held = answers.groupby(["confidence", "aggregate"]).both.mean()
        for confidence, colour in zip(CONFIDENCES, COLOURS, strict=False):
            names = held[confidence].index.str.removesuffix("_above")
            axis.plot(names, held[confidence], "o", color=colour, label=f"{confidence:.0%} asked")
            axis.axhline(confidence, color=colour, linewidth=0.8)
        axis.set(title=world, ylim=(0.88, 1.005))
        axis.tick_params(axis="x", rotation=45)
        ok = answers[answers.ok & answers.planned]
        rows[world] = {f"worst at {c:.0%}": held[c].min() for c in CONFIDENCES} | {
            "field held": fields.groupby("channel").held.mean().min(),
            "ok": len(ok) / answers.planned.sum(),
            "ok but wrong": 1 - ok.useful.mean(),
        }
    figure.legend(*axes[0, 0].get_legend_handles_labels(), loc="outside upper center", ncols=3)
    figure.supylabel("share of answers with both bounds held", fontsize="medium")
    return pd.DataFrame(rows).T, figure


def detail(pool: Executor) -> tuple[pd.DataFrame, Figure]:
    """What more pieces buy, with no steering."""
    worlds = {"delta": "a quiet day", "storm": "a storm"}
    trials = {(w, d): Trial(w, design=Design(detail=d)) for w in worlds for d in DETAILS}
    table = _table(_run(pool, trials))
    figure, axis = plt.subplots(figsize=(6, 3.8))
    for (world, label), colour in zip(worlds.items(), COLOURS, strict=False):
        points = table.loc[world]
        axis.plot(points.sums, points["field error"], "o-", color=colour, label=label)
        for each, point in points.iterrows():
            place = point.sums, point["field error"]
            axis.annotate(each, place, xytext=(4, 4), textcoords="offset points", color=colour)
    axis.set(xlabel="moisture sums a round, for 6,000 sensors", ylabel="error at a sensor (rms, %)")
    axis.set(title="What each level of detail buys", ylim=(0, None))
    axis.legend()
    return table, figure
