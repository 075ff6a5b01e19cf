"""Stories about the rebuilt field, most of which break its model."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fieldsum.engine.area.model import AreaModel
from tests.recovery.plot import Plot, field_error, holds, share_held

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
each_seed = pytest.mark.parametrize("seed", range(3))


@each_seed
def test_fresh_pieces_come_to_tell_every_sensor_apart(seed):
    plot = Plot(seed=seed)
    errors = []
    for _ in range(25):
        view = plot.advance(readings := plot.read())
        errors.append(field_error(view, readings))
        assert share_held(view, readings) >= 0.93
    assert errors[0] > 3
    assert errors[-1] < 0.5


def test_nothing_depends_on_the_unit():
    fields = []
    for low, step in ((0.0, 0.1), (-70_000.0, 250.0)):
        plot = Plot(low=low, step=step).settle(6)
        mean, bound = plot.advance(plot.read(plot.column), silent=plot.row < 3).field("soil")
        fields.append(np.array([mean - low, bound]) / step)
    assert fields[0] == pytest.approx(fields[1], rel=1e-3)


@each_seed
def test_a_front_widens_the_bounds_behind_it_in_the_round_that_it_arrives(seed):
    plot = Plot(seed=seed).settle()
    before = plot.advance(plot.read()).field("soil")[1]
    rain = 60 * plot.rng.lognormal(0, 0.4, plot.count) * (plot.column < 10)

    view = plot.advance(readings := plot.read(rain))

    widening = view.field("soil")[1] / before
    assert np.median(widening[plot.column < 8]) > 4
    assert np.median(widening[plot.column > 20]) < 2
    assert share_held(view, readings) >= 0.95


@each_seed
def test_a_spike_widens_its_zone_for_one_round_and_is_forgotten(seed):
    plot = Plot(seed=seed).settle(16)
    spike = 300.0 * (np.arange(plot.count) == 250)
    zone = plot.zone == plot.zone[250]

    assert plot.advance(plot.read(spike)).field("soil")[1][zone].min() > 5

    mean, bound = plot.advance(readings := plot.read()).field("soil")
    assert np.abs(mean - readings)[zone].max() < 2
    assert np.median(bound[zone]) < 3


@each_seed
def test_a_probe_that_jumps_and_stays_is_found(seed):
    plot = Plot(seed=seed).settle()
    jump = 250.0 * (np.arange(plot.count) == 250)
    for _ in range(25):
        mean, bound = plot.advance(readings := plot.read(jump)).field("soil")
    assert abs(mean[250] - readings[250]) <= min(bound[250], 3)


@each_seed
def test_changes_that_cancel_in_every_zone_are_caught_by_the_unseen_pieces(seed):
    plot = Plot(seed=seed).settle()
    chequered = np.where((plot.column + plot.row) % 2, 50.0, -50.0)
    held = [
        share_held(plot.advance(readings := plot.read(chequered), pieces=3), readings)
        for _ in range(8)
    ]
    assert np.mean(held[2:]) >= 0.95


@each_seed
def test_sensors_that_each_wander_their_own_way_stay_within_their_bounds(seed):
    plot, walk, held = Plot(seed=seed), 0.0, []
    for _ in range(60):
        walk = walk + plot.rng.normal(0, 5, plot.count)
        held.append(share_held(plot.advance(readings := plot.read(walk)), readings))
    assert np.mean(held) >= 0.95


@each_seed
def test_a_flood_that_silences_the_highest_is_allowed_for(seed):
    plot = Plot(seed=seed).settle()
    gain = plot.rng.lognormal(0, 0.3, plot.count)
    drowned, held = np.zeros(plot.count, bool), []
    for hour in range(1, 25):
        readings = plot.read(6 * hour * gain)
        drowned |= readings > 40
        view = plot.advance(readings, silent=drowned)
        count = plot.ask(view, aggregate="count_above", threshold=42)
        held += [holds(plot.ask(view), readings.mean()), holds(count, (readings > 42.05).sum())]
    assert np.mean(held) >= 0.95
    assert drowned.mean() > 0.2


@each_seed
def test_sums_that_repeat_every_round_are_not_mistaken_for_checks(seed):
    plot = Plot(seed=seed).settle()
    gain = plot.rng.lognormal(0, 0.3, plot.count)
    for round_ in range(40):
        readings = plot.read(gain * 10 * min(round_, 10))
        view = plot.advance(readings, pieces=1, side=plot.row % 4, shift=4)
    assert share_held(view, readings) >= 0.95


def test_new_zones_lose_nothing_that_was_known_of_single_sensors():
    plot = Plot().settle(20)
    plot.zone = (plot.column + 2) // 4 * 100 + plot.row // 6
    view = plot.advance(readings := plot.read())
    assert field_error(view, readings) < 0.5
    assert share_held(view, readings) >= 0.95


@each_seed
def test_a_storm_that_passed_during_an_outage_is_within_the_bounds(seed):
    plot = Plot(seed=seed).settle()
    plot.round += 40
    view = plot.advance(readings := plot.read(plot.rng.normal(80, 30, plot.count)))
    assert share_held(view, readings) >= 0.95


def test_with_nothing_ever_heard_the_bound_is_the_whole_range():
    mean, bound = Plot(side=4).model.advance(0, {}).field("soil")
    assert (mean - bound <= 0).all()
    assert (mean + bound >= 60).all()


@pytest.mark.parametrize("rounds", [0, 7])
def test_a_restored_model_carries_on_to_the_same_bytes(rounds):
    plot = Plot(side=12).settle(rounds)
    twin = AreaModel(plot.site, np.arange(plot.count))
    twin.load(plot.model.dump())
    for round_ in range(rounds, rounds + 4):
        sums = plot.sums(plot.read(plot.column * round_), silent=plot.row == round_)
        fields = [model.advance(round_, sums).field("soil") for model in (plot.model, twin)]
        np.testing.assert_array_equal(*fields)
    assert twin.dump() == plot.model.dump()


@pytest.mark.parametrize("rounds_late", [2, 30])
def test_late_sums_narrow_an_old_round_and_leave_the_present_alone(rounds_late):
    plot = Plot().settle()
    readings = plot.read(40 * plot.rng.lognormal(0, 0.3, plot.count) * (plot.column < 12))
    first, late_round = plot.ask(plot.advance(readings, silent=plot.column < 12)), plot.round
    before = plot.settle(rounds_late).model.dump()

    view = plot.model.revise(late_round, plot.sums(readings))

    assert plot.ask(view).region_bound < min(first.region_bound, 0.01)
    assert holds(plot.ask(view), readings.mean())
    assert share_held(view, readings) >= 0.95
    assert plot.model.dump() == before


@settings(max_examples=60)
@given(st.integers(0, 2**32), st.sampled_from([1, 2, 3, 9]))
def test_no_nonsense_makes_a_bound_that_is_not_a_number(seed, side):
    plot = Plot(side=side, seed=seed)
    rng = plot.rng
    plot.usual = 300 + rng.choice([0, 1, 300]) * rng.standard_normal(plot.count)
    for _ in range(10):
        plot.round += rng.choice([0, 0, 0, 500])
        readings = plot.read(rng.choice([0, 0, 1000]) * rng.standard_normal(plot.count) ** 9)
        readings[rng.random(plot.count) < rng.choice([0, 0, 0.3, 1])] = np.nan
        silent = rng.random(plot.count) < rng.choice([0, 0.5, 1])
        view = plot.advance(readings, silent=silent, pieces=rng.choice([1, 2, 32]), tally=30)
        assert np.isfinite(view.field("soil")).all()
        for keys in ({}, {"aggregate": "max"}, {"aggregate": "which_above", "threshold": 30}):
            answer = plot.ask(view, **keys)
            assert answer.status == "refused" or min(answer.bound, answer.region_bound) >= 0
