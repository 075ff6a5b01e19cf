"""Every aggregate, from sums to a published answer."""

from dataclasses import replace

import numpy as np
import pytest

from fieldsum.engine.answers.merge import merge
from fieldsum.engine.answers.partial import Partial
from fieldsum.engine.area.model import AreaModel
from fieldsum.query.members import members
from fieldsum.query.model import Query
from tests.recovery.plot import Plot, holds

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

AGGREGATES = {
    "mean": ({}, np.mean),
    "sum": ({}, np.sum),
    "min": ({}, np.min),
    "max": ({}, np.max),
    "quantile": ({"quantile": 0.8}, lambda readings: np.quantile(readings, 0.8)),
    "count_above": ({"threshold": 27.0}, lambda readings: np.sum(readings > 27.05)),
}


@pytest.mark.parametrize("confidence", [0.9, 0.99])
def test_unplanned_questions_hold_their_bounds_from_the_first_round_through_a_storm(confidence):
    plot = Plot()
    gain, held = plot.rng.lognormal(0, 0.5, plot.count), {name: [] for name in AGGREGATES}
    for round_ in range(40):
        readings = plot.read(gain * 8 * np.clip(round_ - 8 - plot.column / 2, 0, 8))
        readings[plot.rng.random(plot.count) < 0.002] = np.nan
        lost = np.hypot(plot.column - round_ * 7 % 24, plot.row - round_ * 5 % 24) < 3
        view = plot.advance(readings, silent=lost, shift=3)
        for _ in range(4):
            corner = plot.rng.uniform(0, 3000, 2)
            box = (*corner, *(corner + plot.rng.uniform(1400, 2500, 2)))
            read = plot.inside(box) & ~np.isnan(readings)
            for name, (keys, truth) in AGGREGATES.items():
                answer = plot.ask(view, aggregate=name, box=box, confidence=confidence, **keys)
                assert answer.contributors.ids().tolist() == np.flatnonzero(read & ~lost).tolist()
                miss = abs(answer.value - truth(readings[read & ~lost]))
                held[name] += [miss <= answer.bound + 1e-9, holds(answer, truth(readings[read]))]
    assert all(np.mean(each) >= confidence for each in held.values()), held.keys()


def test_whole_zones_are_known_to_their_rounding_whatever_the_readings():
    plot = Plot().settle()
    readings = plot.rng.integers(0, 600, plot.count) / 10
    answer = plot.ask(plot.advance(readings, shift=3), box=(0, 0, 1600, 1600))
    assert answer.bound <= 8 * 0.4 / 64 + 0.002
    assert abs(answer.value - readings[plot.inside((0, 0, 1600, 1600))].mean()) <= answer.bound


def test_a_tally_is_exact_in_the_first_round():
    plot = Plot()
    view = plot.advance(readings := plot.read(), tally=25.0)
    answer = plot.ask(view, aggregate="count_above", threshold=25.04)
    assert (answer.region_value, answer.region_bound) == (np.sum(readings > 25.05), 0)


def test_a_tally_of_another_threshold_is_not_taken_for_this_one():
    plot = Plot()
    view = plot.advance(readings := plot.read(), tally=25.0)
    answer = plot.ask(view, aggregate="count_above", threshold=25.1)
    assert answer.bound > 0
    assert holds(answer, np.sum(readings > 25.15))


def test_the_chances_of_being_over_mean_what_they_say():
    plot = Plot(side=40).settle(3)
    view = plot.advance(readings := plot.read(), tally=25.0)
    answer = plot.ask(view, aggregate="which_above", threshold=25.0)
    gauge, chance = np.array(answer.gauges).T
    over = readings[gauge.astype(int)] > 25.05
    assert chance.sum() == pytest.approx(answer.value, rel=0.02)
    for low, high in ((0, 0.25), (0.25, 0.75), (0.75, 1)):
        band = (low < chance) & (chance <= high)
        assert over[band].mean() == pytest.approx(chance[band].mean(), abs=0.08)


def test_a_failed_probe_is_no_member_of_a_sum_but_a_silent_one_is():
    plot = Plot().settle()
    readings = plot.read()
    readings[:40] = np.nan
    answer = plot.ask(plot.advance(readings, silent=plot.zone == plot.zone[300]), aggregate="sum")
    assert holds(answer, np.nansum(readings))
    assert answer.region_bound < 100


def test_a_map_holds_in_every_cell_at_once_and_has_no_value_where_nobody_was_heard():
    plot = Plot().settle()
    cell, held = plot.column // 4 * 6 + plot.row // 4, []
    for round_ in range(30):
        readings = plot.read(round_ * (1 + plot.column / 8))
        silent = (cell == round_) | (plot.rng.random(plot.count) < 0.1)
        answer = plot.ask(plot.advance(readings, silent=silent), aggregate="map", cell_m=800)
        assert (answer.value[round_], answer.bound[round_]) == (None, None)
        miss = np.abs(np.bincount(cell, readings) / 16 - answer.region_value)
        held.append((miss <= answer.region_bound).all())
    assert np.mean(held) >= 0.95


def test_a_bound_grows_for_as_long_as_a_patch_stays_silent():
    plot = Plot().settle()
    bounds = [
        plot.ask(plot.advance(plot.read(), silent=plot.column < 8)).region_bound for _ in range(12)
    ]
    assert bounds[11] > bounds[5] > 2 * bounds[0]


def test_an_answer_says_which_demand_it_falls_short_of():
    plot = Plot().settle()
    view = plot.advance(plot.read(), silent=plot.column < 6)
    assert plot.ask(view, max_error=5).status == "ok"
    assert "coverage is 75.0%" in plot.ask(view, max_error=5, min_coverage=0.8).reason
    assert "bound" in plot.ask(view, max_error=0.001).reason
    refusal = plot.ask(view, box=(0, 0, 1000, 1000))
    assert (refusal.status, refusal.region_value) == ("refused", None)
    assert plot.ask(view, box=(-9, -9, -1, -1)).reason == "the region has no sensor"


def two_areas(plot: Plot, readings: np.ndarray) -> list:
    halves = (plot.column < 12, plot.column >= 12)
    return [
        AreaModel(plot.site, np.flatnonzero(half)).advance(0, plot.sums(readings, silent=~half))
        for half in halves
    ]


@pytest.mark.parametrize("aggregate", AGGREGATES)
def test_an_area_that_is_missing_may_read_anything(aggregate):
    plot, (keys, truth) = Plot(), AGGREGATES[aggregate]
    west, east = two_areas(plot, readings := plot.read())
    assert holds(plot.ask(west, east, aggregate=aggregate, **keys), truth(readings))

    answer = plot.ask(west, aggregate=aggregate, **keys)

    assert answer.status == "degraded"
    for extreme in (0.0, 60.0):
        assert holds(answer, truth(np.where(plot.column < 12, readings, extreme)))


def test_shares_merge_the_same_in_any_order_and_after_a_journey():
    plot = Plot()
    views = two_areas(plot, plot.read())
    plain = Query(name="q", aggregate="mean", channel="soil", max_error=1)
    for query in (
        replace(plain, aggregate="map", cell_m=1000),
        replace(plain, aggregate="which_above", threshold=25),
        replace(plain, aggregate="quantile", quantile=0.5),
        replace(plain, box=(0, 0, 900, 900)),
    ):
        region = members(plot.site, query)
        shares = [view.partial(query, region) for view in views]
        sent = [Partial.decode(share.encode()) for share in reversed(shares)]
        assert merge(query, region, 0, shares, 1, 0) == merge(query, region, 0, sent, 1, 0)
