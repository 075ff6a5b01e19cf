"""Bounds that are no wider than they need be, and those that silence must widen."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.special import ndtr, ndtri

from fieldsum.engine.area.model import AreaModel
from fieldsum.recovery.bounds.tails import all_at_once
from tests.recovery.plot import SPACING_M, Plot, holds

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


@pytest.mark.parametrize("cells", [1, 2, 40, 5000])
def test_the_cells_of_a_map_risk_less_between_them_than_the_query_allows(cells):
    sigma = np.random.default_rng(cells).lognormal(0, 1, cells)
    bounds = all_at_once(lambda risks: -ndtri(risks / 2) * sigma, sigma > 0, np.ones(cells), 0.95)
    assert (2 * ndtr(-bounds / sigma)).sum() < 0.05
    assert bounds.max() < 2.6 * sigma.max()


def test_a_border_that_cuts_one_sensor_off_a_zone_leaves_only_that_sensor_in_doubt():
    plot = Plot()
    stray = plot.column * plot.row == 23 * 23
    plot.zone[stray] = plot.zone[0]
    plot.settle(3)
    view = plot.advance(plot.read(), pieces=3)
    answer = plot.ask(view, box=(0, 0, 4 * SPACING_M, 4 * SPACING_M))
    assert 16 * answer.bound < 1.4 * view.field("soil")[1][stray]


def test_one_spike_does_not_make_a_mystery_of_the_silent_sensors_of_its_zone():
    plot = Plot().settle()
    readings, zone = plot.read(), plot.zone == plot.zone[0]
    readings[0] += 30
    view = plot.advance(readings, silent=zone & (np.arange(plot.count) > 0))
    answer = plot.ask(view, box=(0, 0, 4 * SPACING_M, 4 * SPACING_M))
    assert holds(answer, readings[zone].mean())
    assert answer.region_bound < 3


def test_a_patch_that_is_long_silent_may_rise_far_more_than_its_rim():
    plot = Plot().settle()
    from_middle = np.hypot(plot.column - 11.5, plot.row - 11.5)
    gain, box = 1 + 0.8 * np.exp(-((from_middle / 5) ** 4)), (1400, 1400, 3400, 3400)
    for round_ in range(30):
        readings = plot.read(gain * 4 * max(0, round_ - 10))
        answer = plot.ask(plot.advance(readings, silent=from_middle < 6), box=box)
    assert holds(answer, readings[plot.inside(box)].mean())


def test_a_flood_that_surprises_sensors_and_then_silences_them_is_feared():
    plot = Plot().settle()
    wet_round = plot.column // 4 + plot.row // 4
    for round_ in range(6):
        wet = plot.row + plot.column < 16
        readings = plot.read(wet * 50 * np.clip(round_ - wet_round + 1, 0, 3))
        answer = plot.ask(plot.advance(readings, silent=wet & (round_ > wet_round)))
    assert holds(answer, readings.mean())


def test_a_cloudburst_on_a_patch_that_was_lost_long_ago_is_within_the_bound():
    plot = Plot().settle()
    patch = np.hypot(plot.column - 11.5, plot.row - 11.5) < 4
    for _ in range(11):
        plot.advance(plot.read(), silent=patch)
    readings = plot.read(120 * patch)
    view = plot.advance(readings, silent=patch)
    for seen in view, plot.model.revise(plot.round, plot.sums(readings, silent=patch)):
        assert holds(plot.ask(seen), readings.mean())


def test_a_patch_that_a_repair_may_yet_bring_back_is_not_given_up_for_lost():
    plot = Plot().settle()
    patch = np.hypot(plot.column - 11.5, plot.row - 11.5) < 4
    for _ in range(6):
        view = plot.advance(plot.read(), silent=patch)
    assert plot.ask(view, max_error=0.3).status == "ok"


def test_a_breach_that_only_the_soil_probes_saw_is_feared_for_the_gauges_too():
    plot = Plot()
    gauged = np.arange(plot.count) % 5 == 0
    channels = plot.channel, replace(plot.channel, name="water")
    site = replace(plot.site, channels=channels, carries=plot.site.carries | {"water": gauged})
    model = AreaModel(site, np.arange(plot.count))
    wet, wet_round = plot.row + plot.column < 16, 12 + plot.column // 4 + plot.row // 4
    for round_ in range(17):
        silent = wet & (round_ > wet_round)
        soil = plot.read(wet * 50 * np.clip(round_ - wet_round + 1, 0, 3))
        water = plot.read(silent * 100)
        sums = plot.sums(soil, silent) | {"water": plot.sums(water, silent | ~gauged)["soil"]}
        mean, bound = model.advance(round_, sums).field("water")
    assert (np.abs(mean - water) <= bound)[silent & gauged].all()


def test_a_sensor_that_is_alive_but_rests_its_probe_is_not_vouched_for_by_its_zone():
    plot = Plot().settle()
    rests = np.arange(plot.count) == 0
    for rise in np.linspace(0, 100, 30):
        readings = plot.read(rise * (1 + 0.8 * rests))
        sums = replace(plot.sums(readings, rests, pieces=8)["soil"], resting=np.array([0]))
        plot.round += 1
        mean, bound = plot.model.advance(plot.round, {"soil": sums}).field("soil")
    assert abs(mean[0] - readings[0]) <= bound[0]


def test_an_area_that_was_never_heard_may_have_no_sensor_over_a_threshold():
    plot = Plot()
    east = plot.column >= 4
    models = [AreaModel(plot.site, np.flatnonzero(side)) for side in (~east, east)]
    sums = plot.sums(np.zeros(plot.count), silent=east, tally=1.0)
    plot.round = 0
    for solve in AreaModel.advance, AreaModel.revise:
        views = [solve(model, 0, sums) for model in models]
        assert holds(plot.ask(*views, aggregate="count_above", threshold=1.0), 0)


def test_a_front_may_cross_most_of_the_field_in_the_rounds_after_it_falls_silent():
    plot = Plot(side=40).settle()
    far = plot.column >= 4
    for round_ in range(1, 4):
        readings = plot.read(45 * round_ * (plot.column >= 20))
        view = plot.advance(readings, silent=far)
    assert holds(plot.ask(view), readings.mean())


def test_a_flat_field_that_is_wholly_silent_is_not_sworn_to_be_flat_still():
    plot = Plot()
    for _ in range(12):
        plot.advance(np.zeros(plot.count))
    for _ in range(12):
        view = plot.advance(np.zeros(plot.count), silent=True)
    assert view.field("soil")[1].min() > 0.1 * plot.channel.max


@pytest.mark.parametrize("rounds_ago", [0, 3, 15])
def test_a_count_of_the_unheard_allows_for_probes_that_fail_in_a_revision_too(rounds_ago):
    plot, rounds = Plot(), []
    for _ in range(16):
        readings = np.where(plot.rng.random(plot.count) < 0.25, np.nan, plot.read())
        rounds.append((readings, plot.sums(readings, silent=plot.rng.random(plot.count) < 0.5)))
        view = plot.model.advance(len(rounds) - 1, rounds[-1][1])
    readings, sums = rounds[-1 - rounds_ago]
    if rounds_ago:
        view = plot.model.revise(15 - rounds_ago, sums)
    assert holds(plot.ask(view, aggregate="count_above", threshold=5.0), np.sum(readings > 5))
