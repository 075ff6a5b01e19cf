"""Stories about silent sensors: the calibrated prediction, and the worst case."""

from dataclasses import replace

import numpy as np
import pytest

from fieldsum.engine.area.model import AreaModel
from fieldsum.recovery.field import State
from fieldsum.recovery.rebuilding import rounds_needed
from fieldsum.sim.examples.spec import LEVEL
from tests.recovery.plot import SENSORS, Plot, ask

MEAN, MAP, HIGHEST = ask("mean"), ask("map", 0.5, cell_m=1500), ask("max", 0.25)
FLOODED = ask("count_above", 9, threshold=2.0)


def suspected(plot):
    return plot.field.state == State.SUSPECT


def share_held(plot, queries, rounds, play):
    """Play rounds, and return the share of them in which the worst query's region bound held."""
    held = []
    for _ in range(rounds):
        play()
        held.append([plot.holds(query)[1] for query in queries])
    return np.mean(held, axis=0).min()


def test_patches_that_are_lost_as_a_front_passes_are_within_their_bounds():
    plot, covered = Plot(), []
    gain, west_m = plot.rng.lognormal(0, 0.4, SENSORS), plot.xy[:, 0] - plot.xy[:, 0].min()
    lost = []

    def play():
        lost[:] = [*lost[-2:], plot.nearest(plot.rng.choice([3, 20, 60]))]
        wet = np.tanh((200 * plot.round - west_m).clip(0) / 1500)
        plot.play(plot.calm() + wet * gain, np.concatenate(lost))
        is_within = np.abs(plot.field.value - plot.readings) <= plot.field.bound
        covered.extend(is_within[~plot.field.heard])

    queries = MEAN, MAP, HIGHEST, FLOODED, ask("min"), ask("quantile", quantile=0.9)
    assert share_held(plot, queries, 40, play) >= 0.95
    assert np.mean(covered) >= 0.95


def test_unheard_probes_that_fail_or_spike_do_not_break_a_map():
    plot = Plot()

    def play():
        faults = plot.rng.choice([0, np.nan, 3], SENSORS, p=[0.79, 0.2, 0.01])
        plot.play(plot.calm() + faults, loss=0.05)

    assert share_held(plot, [MEAN, MAP, HIGHEST], 60, play) >= 0.95


def test_an_unheard_probe_that_flickers_between_nonsense_and_nothing_does_not_break_a_mean():
    plot = Plot()

    def play():
        readings = plot.calm()
        readings[:12] = plot.rng.choice([-5, np.nan], 12, p=[0.7, 0.3])
        plot.play(readings, loss=0.2)

    assert share_held(plot, [MEAN, MAP], 60, play) >= 0.95


def test_sensors_that_were_never_heard_are_predicted_from_their_neighbours():
    plot = Plot()
    plot.rest(30, silent=np.arange(30))
    plot.play(plot.calm(), np.arange(30))
    assert plot.holds(MEAN)[1]
    assert plot.answer(MEAN).region_bound < 0.02
    assert not suspected(plot).any()


def test_with_too_few_heard_to_calibrate_the_rest_are_within_the_surge():
    plot = Plot()
    plot.rest(3, loss=0)
    plot.play(plot.calm() + 1.9 * (np.arange(SENSORS) > 2), np.arange(3, SENSORS))
    assert (np.abs(plot.field.value - plot.readings) <= plot.field.bound + 1e-9).all()
    assert plot.answer(replace(MEAN, min_coverage=0)).status == "degraded"


def drown(plot, gauges, rounds):
    for _ in range(rounds):
        plot.play(np.where(np.isin(np.arange(SENSORS), gauges), 2.4, plot.calm()), gauges, 0.02)


@pytest.mark.parametrize("one_in", [None, 1, 3])
def test_gauges_that_drown_unannounced_never_give_an_ok_no_flood(one_in):
    """They are scattered, or are one in so many of a patch. A patch is noticed a round later."""
    plot = Plot([FLOODED])
    plot.rest(60)
    gauges = plot.nearest(25 * one_in)[::one_in] if one_in else plot.rng.choice(SENSORS, 25, False)
    drown(plot, gauges, 2 if one_in else 1)
    assert share_held(plot, [MEAN, FLOODED, HIGHEST], 40, lambda: drown(plot, gauges, 1)) == 1
    for query in FLOODED, HIGHEST:
        assert "may be under water" in plot.answer(query).reason

    plot.rest(1, loss=0)
    plot.play(plot.calm())
    assert plot.answer(FLOODED).status == "ok"


def test_one_gauge_that_drowns_unannounced_is_never_missed_by_an_ok_maximum_after_its_first_round():
    plot = Plot([FLOODED])
    plot.rest(60)
    drown(plot, [7], 1)
    assert share_held(plot, [MEAN, FLOODED, HIGHEST], 12, lambda: drown(plot, [7], 1)) == 1
    assert [plot.answer(q).status for q in (MEAN, FLOODED, HIGHEST)] == ["ok", "ok", "degraded"]


def test_the_worst_case_is_the_same_when_a_round_is_rebuilt_and_time_alone_never_ends_it():
    plot = Plot([FLOODED])
    plot.rest(60)
    drown(plot, np.arange(25), 3)
    plot.rest(600, np.arange(25))
    drown(plot, np.arange(25), 1)
    assert plot.answer(FLOODED).status == "degraded" and plot.holds(FLOODED)[1]

    first = plot.round - 5
    earlier = {each: plot.model.snapshot(each).fields for each in rounds_needed(first)}
    rebuilt = AreaModel(plot.sites, plot.plan, plot.area, first, earlier)
    for delivery in plot.deliveries:
        rebuilt.add(delivery)
    for name, part in vars(rebuilt.snapshot(plot.round).fields["level"]).items():
        assert part == pytest.approx(getattr(plot.field, name), nan_ok=True)


@pytest.mark.parametrize("change_m", [2.4, -2.4])
def test_one_gauge_that_falls_silent_while_moving_fast_may_be_anywhere_within_its_reach(change_m):
    plot = Plot(channel=replace(LEVEL, drowns_alone=False))
    plot.rest(30)
    for share in np.arange(1, 90).clip(max=6) / 6:
        readings = plot.calm()
        readings[7] += share * change_m
        plot.play(readings, [7] * int(share > 0.5), 0.02, look=plot.round in (34, 117))
        if plot.round in (35, 118):
            for query in HIGHEST, ask("min", 0.25), FLOODED:
                assert plot.holds(query)[1]
    assert np.flatnonzero(suspected(plot)).tolist() == [7]


def test_a_bound_does_not_depend_on_the_error_that_was_asked_for():
    plot = Plot()
    plot.rest(30)
    drown(plot, np.arange(12), 4)
    for query in MEAN, FLOODED, HIGHEST:
        answers = [plot.answer(replace(query, max_error=error)) for error in (0.001, 0.02, 5, 50)]
        assert len({(a.region_value, a.region_lower, a.region_upper) for a in answers}) == 1


def test_the_figure_is_the_best_estimate_and_there_is_none_with_no_basis():
    plot = Plot([FLOODED])
    plot.rest(30)
    drown(plot, plot.nearest(200), 4)
    answer = plot.answer(FLOODED)
    assert (answer.region_value, answer.region_lower) == (0, 0)
    assert answer.region_bound == answer.region_upper >= 200

    plot.rest(10, np.arange(SENSORS))
    plot.play(plot.calm(), np.arange(SENSORS))
    assert np.isnan(plot.field.value).all() and np.isfinite(plot.field.upper).all()


def test_a_cluster_that_was_never_heard_shares_the_error_of_its_guess():
    held = []
    for seed in range(12):
        plot = Plot(seed=seed)
        cluster = plot.nearest(40)
        plot.resting[cluster] = 1.3  # No stranger than any one sensor, but all alike.
        plot.play(plot.calm(), cluster)
        held.append(plot.holds(MEAN)[1])
    assert all(held)


def test_gauges_that_a_weir_holds_on_the_threshold_are_not_counted_as_surely_over_it():
    query = ask("count_above", 50, threshold=1.0)
    plot = Plot([query])
    plot.play(np.minimum(plot.calm() + 0.3, 1.0), np.arange(100))
    assert plot.holds(query)[1]


def test_a_site_may_declare_how_far_and_how_fast_the_water_rises():
    plot = Plot(channel=replace(LEVEL, surge=3.0, surge_s=12 * 600))
    plot.rest(60, loss=0)
    drown(plot, np.arange(25), 4)
    assert np.median(plot.field.bias[:25]) == pytest.approx(1.0, abs=0.15)


@pytest.mark.parametrize("calm_rounds", [0, 144])
def test_a_fifth_dying_one_by_one_leaves_means_narrow_where_none_can_drown_alone(calm_rounds):
    plot = Plot(channel=replace(LEVEL, drowns_alone=False))
    plot.rest(calm_rounds)
    for dead in range(SENSORS // 5):
        plot.rest(1, np.arange(dead))
    plot.play(plot.calm(), np.arange(SENSORS // 5))
    assert plot.holds(MEAN)[1]
    assert plot.answer(MEAN).region_bound < 0.01


def test_a_fifth_drowning_one_by_one_is_not_taken_for_wear():
    plot = Plot()
    for dead in range(SENSORS // 5):
        plot.rest(1, np.arange(dead))
    drown(plot, np.arange(SENSORS // 5), 1)
    assert plot.holds(MEAN)[1] and plot.answer(MEAN).status == "degraded"


def test_a_steady_loss_of_the_lowest_gauges_is_not_taken_for_wear():
    plot = Plot()
    lowest = plot.rng.permutation(np.argsort(plot.site.elevation_m[:SENSORS])[:150])[:40]
    for round_ in range(160):
        plot.rest(1, lowest[: round_ // 4])
    plot.play(plot.calm(), lowest)
    assert suspected(plot)[lowest[:-1]].all()


def test_a_map_holds_from_the_second_round_after_a_relay_drowns_and_silences_its_branch():
    plot = Plot()
    plot.rest(60)
    branch = plot.nearest(40)
    for silent_rounds in 1, 2, 3:
        readings = plot.calm()
        readings[branch[-1]] = 2.4
        plot.play(readings, branch)
        assert silent_rounds == 1 or plot.holds(MAP)[1]


def test_a_branch_that_is_lost_for_two_rounds_leaves_the_answers_ok():
    plot = Plot([FLOODED])
    plot.rest(60)
    branch = plot.nearest(40)
    for _ in range(2):
        plot.play(plot.calm(), branch, 0.02)
        assert {plot.answer(query).status for query in (MEAN, MAP, FLOODED)} == {"ok"}


def test_that_branch_is_marked_in_its_third_round_since_a_drowned_polder_delivers_the_same():
    lost, drowned = plots = Plot([FLOODED]), Plot([FLOODED])
    for plot, depth_m in zip(plots, (0, 1.4), strict=True):
        plot.rest(60)
        branch = plot.nearest(40)
        for _ in range(3):
            plot.play(plot.calm() + depth_m * np.isin(np.arange(SENSORS), branch), branch, 0.02)
    assert lost.deliveries == drowned.deliveries
    assert drowned.truth(FLOODED) > FLOODED.max_error
    assert drowned.answer(FLOODED).status == "degraded" and drowned.holds(FLOODED)[1]
