"""Stories in which nodes die, restart, arrive or are cut off."""

import random

import pytest

from fieldsum.protocol import frames
from fieldsum.protocol.schedule import LAST_SLOT
from fieldsum.sim.network import Network
from fieldsum.sim.workload import Fault
from fieldsum.units import MC_PER_MAH
from tests.node.plot import Plot, chain, ladder

HOUR = 6
"""In rounds."""


def test_with_no_survey_the_network_forms_itself():
    plot = Plot(ladder(5), surveyed=[])
    plot.run(3 * HOUR)
    assert plot.run(HOUR).all()
    plot.check()


def test_the_children_of_a_dead_relay_find_another_parent():
    plot = Plot(ladder(4))
    plot.run(HOUR)
    relay = plot.parents()[plot.parents()[0]]
    plot.fault("death", relay)
    plot.run(3 * HOUR)
    assert plot.run(HOUR).all(axis=0).tolist() == [sensor != relay for sensor in range(8)]
    plot.check()


@pytest.mark.parametrize("sensor", [0, 3, 7])
def test_a_replacement_that_knows_no_neighbour_is_heard_within_an_hour(sensor):
    plot = Plot(ladder(4))
    plot.fault("death", sensor)
    plot.run(4 * HOUR)
    plot.fault("replace", sensor)
    assert plot.run(HOUR)[:, sensor].any()
    assert plot.run(HOUR).all()
    plot.check()


def test_a_replacement_is_heard_within_an_hour_in_year_twelve_too():
    """The field starts late, with no clock set. By then the round's number takes 20 bits."""
    plot, first = Plot(ladder(4)), 12 * 365 * 24 * HOUR
    network = Network(plot.site, plot.world, plot.plan, first_round=first)

    def heard_by(hours):
        output = network.advance((first + hours * HOUR) * plot.site.round_s, ())
        deliveries = output.deliveries.get(8, [])
        return {sensor for d in deliveries for each in d.readings for sensor in each.sensors}

    heard_by(6)
    network.field.add_fault(Fault("death", network.field.now_s + 1, (3,)))
    heard_by(9)
    assert heard_by(10) == set(range(8)) - {3}
    network.field.add_fault(Fault("replace", network.field.now_s + 1, (3,)))
    assert heard_by(11) == set(range(8))


def test_a_restarted_relay_has_its_place_and_its_children_again_an_hour_after_it_has_the_time():
    plot = Plot(chain(4), surveyed=[])
    plot.run(8 * HOUR)
    plot.fault("restart", 2, rounds=0.01)
    plot.run(1)
    while plot.clock_error_s(2) > 1:
        plot.run(1)
    plot.run(HOUR)
    assert plot.run(HOUR).all()
    plot.check()


def test_a_sensor_beside_a_base_is_heard_two_rounds_after_it_restarts():
    plot = Plot(chain(1))
    plot.run(HOUR)
    plot.fault("restart", 0, rounds=0.001)
    assert plot.run(3)[-1, 0]


def test_a_sensor_that_finds_the_time_early_in_a_round_is_heard_in_that_round():
    plot = Plot(chain(1))
    plot.run(HOUR)
    plot.fault("restart", 0, rounds=0.001)
    plot.run(1)
    while plot.clock_error_s(0) > 1:
        plot.run(1)
    assert plot.heard[plot.round - 1, 0]


def test_restarts_are_counted_in_flash_and_reported():
    plot = Plot(ladder(2))
    for _ in range(2):
        plot.fault("restart", 0, rounds=0.01)
        plot.run(2 * HOUR)
    reports = [each for d in plot.deliveries for each in d.health if each.sensor == 0]
    assert reports[-1].restarts == 2


@pytest.mark.parametrize("flash", ["kept", "stale", "blank"])
def test_half_the_sensors_restart_and_are_back_in_three_hours(flash):
    plot = Plot(ladder(5))
    plot.run(2 * HOUR)
    plot.fault("restart", 0, 3, 4, 7, 8, rounds=0.3, flash=flash)
    plot.run(3 * HOUR)
    assert plot.run(HOUR).all()
    plot.check()


@pytest.mark.parametrize("flash", ["kept", "stale", "blank"])
def test_a_sensor_that_keeps_restarting_does_not_get_a_new_budget_each_time(flash):
    plot = Plot(ladder(3))
    plot.run(2 * HOUR)
    plot.is_lost = lambda sent, receiver: sent.sender == 4  # So it asks, and is never answered.
    for _ in range(3 * HOUR):
        plot.fault("restart", 4, rounds=0.001, flash=flash)
        plot.run(1)
    plot.check()


@pytest.mark.parametrize("has_clock", [True, False])
def test_a_sensor_that_is_cut_off_loses_under_a_hundredth_of_its_battery_in_a_week(has_clock):
    plot = Plot(ladder(2))
    plot.run(HOUR)
    plot.fault("interference", 0, prr_factor=0)
    plot.fault("death", 1, 2, 3, 4)
    if not has_clock:
        plot.fault("restart", 0, rounds=0.01)
    plot.run(7 * 24 * HOUR)
    assert plot.field.spent_mc[0] < 0.01 * plot.site.battery_mah * MC_PER_MAH


def test_when_a_base_is_lost_its_sensors_go_to_the_other():
    plot = Plot([*ladder(4), (0, 9), (1, 9)], bases=2)
    plot.run(HOUR)
    assert {8, 9} <= set(plot.parents().values())
    plot.fault("base_outage", 8, rounds=5 * HOUR)
    plot.run(3 * HOUR)
    assert plot.run(HOUR).all()
    plot.run(24 * HOUR)
    assert 8 in plot.parents().values()
    plot.check()


def test_after_a_day_with_no_base_all_are_heard_within_three_hours():
    plot = Plot(ladder(4))
    plot.run(2 * HOUR)
    plot.fault("base_outage", 8, rounds=24 * HOUR)
    plot.run(27 * HOUR)
    assert plot.run(HOUR).all()
    assert max(map(plot.clock_error_s, range(8))) < 0.05
    plot.check()


def test_nobody_adopts_a_sensor_that_would_not_send_before_it():
    """Slots rise strictly along every link that carries data, which is what rules out loops."""
    plot = Plot(chain(2))
    plot.run(1)
    children, own_slot = plot.node(1).children, plot.node(1).routing.slot
    for slot in (0, own_slot - 1, own_slot):
        assert children.admit(frames.Request(7, slot, 0), own_slot, True) != frames.REFUSED
        assert children.find(7).slot > own_slot
    assert children.admit(frames.Request(8, 0, 0), LAST_SLOT, True) == frames.REFUSED


@pytest.mark.parametrize("seed", range(3))
def test_with_the_only_base_gone_nobody_counts_to_infinity(seed):
    """Each sensor has neighbours that still offer the lost route, some of them its descendants."""
    plot, rng = Plot(ladder(8), seed=seed), random.Random(seed)
    plot.run(3 * HOUR)
    plot.is_lost = lambda sent, receiver: rng.random() < 0.25  # So that bad news travels slowly.
    plot.fault("death", 16)
    plot.run(3 * HOUR)
    for _ in range(3 * HOUR):
        plot.run(1)
        assert plot.parents() == {}


@pytest.mark.parametrize("flash", ["kept", "stale"])
def test_a_relay_that_restarts_resumes_its_place_and_nobody_moves(flash):
    plot = Plot(ladder(6))
    plot.run(3 * HOUR)
    parents = plot.parents()
    plot.fault("restart", parents[parents[parents[0]]], rounds=0.15, after_s=300, flash=flash)
    plot.run(2)
    for _ in range(HOUR):
        assert plot.run(1).all()
        assert plot.parents() == parents
    plot.check()


def test_the_subtree_of_a_relay_that_has_forgotten_its_place_keeps_its_route():
    plot = Plot(ladder(6))
    plot.run(3 * HOUR)
    parents = plot.parents()
    relay = parents[parents[parents[0]]]
    plot.fault("restart", relay, rounds=0.15, flash="blank")
    for _ in range(HOUR):
        plot.run(1)
        assert set(plot.parents()) | {relay} == set(parents)
    assert plot.run(HOUR).all()
    plot.check()


def test_all_are_heard_in_the_first_round_after_a_base_was_off_for_three():
    """It comes back after the join requests of that round, so its tree must have waited."""
    plot = Plot([*ladder(4), (0, 9), (1, 9)], bases=2)
    plot.run(3 * HOUR)
    parents = plot.parents()
    plot.fault("base_outage", 8, rounds=2.5, after_s=390)
    plot.run(3)
    assert plot.run(1).all()
    assert plot.parents() == parents
    plot.check()


def test_a_root_leaves_a_base_that_it_hears_and_that_does_not_hear_it():
    plot = Plot(ladder(3))
    plot.run(3 * HOUR)
    root = next(sensor for sensor, parent in plot.parents().items() if parent == 6)
    plot.is_lost = lambda sent, receiver: (sent.sender, receiver) == (root, 6)
    plot.run(3 * HOUR)
    assert plot.run(HOUR).all()
    plot.check()
