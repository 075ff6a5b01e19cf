"""Over contributors, bounds follow from the intervals and the dither, whatever the field does."""

import numpy as np
import pytest

from fieldsum.planner.install import make_plan
from fieldsum.planner.quantiser import MOST_CUTS
from tests.recovery.plot import SENSORS, Plot, ask

QUERIES = [
    ask("mean"),
    ask("sum"),
    ask("map", cell_m=1500),
    ask("min"),
    ask("max"),
    ask("quantile", quantile=0.5),
    ask("quantile", quantile=0.97),
    ask("count_above", 5, threshold=1.5),
    ask("which_above", 5, threshold=1.53),
]
FIELDS = {
    "all on a threshold": lambda rng: np.full(SENSORS, 1.5),
    "all just over one": lambda rng: np.full(SENSORS, 1.51),
    "all at the bottom of the range": lambda rng: np.full(SENSORS, -5.0),
    "all at the top": lambda rng: np.full(SENSORS, 15.0),
    "noise": lambda rng: rng.uniform(-5, 15, SENSORS),
    "crowded round a threshold": lambda rng: rng.normal(1.5, 0.03, SENSORS),
    "half of the probes failed": lambda rng: rng.choice([np.nan, 1.2, 1.8, np.nan], SENSORS),
}


@pytest.mark.parametrize("field", FIELDS)
@pytest.mark.parametrize("is_planned", [True, False])
def test_every_aggregate_is_within_its_bound(field, is_planned):
    for seed in range(4):
        plot = Plot(QUERIES[-2:-1] * is_planned, seed)
        plot.play(FIELDS[field](plot.rng))
        assert [query for query in QUERIES if plot.holds(query) != (True, True)] == []


def test_a_heard_sensor_is_pinned_within_its_tolerance():
    plot = Plot()
    plot.play(plot.calm())
    assert (np.abs(plot.field.value - plot.readings) <= plot.field.bound + 1e-9).all()
    assert plot.field.bound.max() <= plot.site.channels[0].tolerance


def test_the_bound_on_a_mean_is_within_twice_what_would_just_hold():
    shares = []
    for seed in range(150):
        plot = Plot(seed=seed)
        plot.play(np.full(SENSORS, 1.234))
        answer = plot.answer(QUERIES[0])
        shares.append(abs(answer.value - 1.23) / answer.bound)
    assert 0.5 < np.quantile(shares, 0.95) < 0.7


def test_a_probe_that_rests_at_its_minimum_reads_exactly_that():
    plot = Plot()
    plot.play(np.full(SENSORS, -5.0), silent=np.arange(30))
    for query in ask("mean"), ask("max"), ask("min"):
        assert (plot.answer(query).region_value, plot.answer(query).region_bound) == (-5, 0)
    assert plot.answer(ask("count_above", threshold=-5)).region_upper == 0


def test_a_count_that_was_asked_at_the_start_is_exact_and_lists_just_its_gauges():
    query = ask("which_above", 5, threshold=1.1)
    plot = Plot([query])
    plot.play(plot.calm())
    answer, over = plot.answer(query), np.flatnonzero(plot.readings > 1.105)
    assert (answer.value, answer.bound) == (len(over), 0)
    assert answer.gauges == tuple((sensor, 1.0) for sensor in over)


def test_cells_are_narrowed_only_for_a_first_query_that_needs_it():
    def cell_steps(*queries):
        return make_plan(Plot().site, queries).cell_steps[0]

    counts = [ask("count_above", 9, threshold=1 + n / 10) for n in range(MOST_CUTS + 1)]
    assert cell_steps() == cell_steps(ask("mean", 0.02), *counts[:-1]) == 8
    assert cell_steps(ask("max", 0.001, from_round=1)) == 8
    assert cell_steps(ask("max", 0.02)) == 3
    assert cell_steps(ask("max", 0)) == 1
    assert cell_steps(*counts) == 2
