"""One thing goes wrong at a time. `Rig.heard` checks every sum against the truth as it goes."""

import pytest

from fieldsum.protocol.frames import ASK, NOTICE, SUMS
from fieldsum.protocol.recipe import VERSIONS
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.workload import Fault
from tests.node.rig import Rig

SENSORS = 12
EVERYONE = set(range(SENSORS))
FARTHEST = SENSORS - 1


@pytest.fixture
def rig():
    """Past the first rounds, in which the clocks settle."""
    return Rig.ladder(SENSORS).run(3)


def fail(rig, kind, node, at_round, **more):
    rig.network.field.add_fault(Fault(kind, at_round * rig.site.round_s, (node,), **more))


def slot_share(rig, sensor):
    """How far through the round it sends."""
    slot = rig.plan.sensor_kit(sensor, b"").parts[0].place.slot
    return slot * rig.plan.air.tick_s / rig.site.round_s


def test_on_perfect_links_everyone_is_heard_for_one_frame_a_round(rig):
    rig.run(3)
    assert rig.heard(5, in_time=True) == EVERYONE
    assert sorted(sender for sender in rig.logs[5].sender if sender < SENSORS) == sorted(EVERYONE)


def test_a_lost_ack_does_not_count_the_branch_twice(rig):
    rig.drop(lambda kind, sender, _: kind == ASK and sender == SENSORS)
    rig.run().drop(None)
    rig.run(3)
    frames = [d for d in rig.deliveries if d.payload and d.round > 3]
    assert max(len(d.payload) for d in frames) > min(len(d.payload) for d in frames), "sent again"
    assert rig.heard(3) == EVERYONE


def test_a_frame_that_no_one_heard_is_asked_for_again(rig):
    child, lost = rig.path(FARTHEST)[2], set()

    def first_try(kind, sender, receiver):
        again = (sender, receiver) in lost
        lost.add((sender, receiver))
        return kind == SUMS and sender == child and not again

    rig.drop(first_try)
    assert rig.run().heard(3, in_time=True) == EVERYONE


def test_a_cut_link_is_bridged_by_overhearing():
    rig = Rig.ladder(SENSORS, reach=3).run(3)
    parts = (rig.plan.sensor_kit(sensor, b"").parts[0] for sensor in range(SENSORS))
    child = next(part.place.node for part in parts if part.grandparent)
    rig.drop(lambda _, sender, receiver: (sender, receiver) == (child, rig.parent(child)))
    assert rig.run().heard(3, in_time=True) == EVERYONE


def test_stranded_sums_arrive_in_a_later_round(rig):
    root = rig.path(FARTHEST)[-2]
    rig.drop(lambda kind, sender, _: kind == SUMS and sender == root)
    rig.run().drop(None)
    rig.run(3)
    assert FARTHEST not in rig.heard(3, in_time=True)
    assert rig.heard(3) == EVERYONE


def test_orphans_switch_parents_and_are_counted_once(rig):
    dead = rig.path(FARTHEST)[-3]
    fail(rig, "death", dead, 3)
    rig.run(12).check_every_sum()
    assert rig.heard(14, in_time=True) == EVERYONE - {dead}


def test_a_child_whose_parent_only_seemed_dead_is_counted_once(rig):
    child = rig.path(FARTHEST)[2]
    above = rig.path(child)[1:3]
    rig.drop(lambda _, sender, receiver: receiver == child and sender in above)
    rig.run(10).drop(None)
    rig.run(10).check_every_sum()
    assert rig.heard(22, in_time=True) == EVERYONE


def test_a_death_between_hearing_and_sending_loses_no_more_than_the_subtree(rig):
    relay = rig.path(FARTHEST)[2]
    fail(rig, "death", relay, 3 + slot_share(rig, relay) - 1e-4)
    heard = rig.run().heard(3)
    assert relay not in heard
    assert heard >= {sensor for sensor in EVERYONE if relay not in rig.path(sensor)}


@pytest.mark.parametrize("flash", ["kept", "stale", "blank"])
def test_a_restart_just_after_sending_does_not_send_that_round_again(rig, flash):
    relay = rig.path(FARTHEST)[2]
    fail(rig, "restart", relay, 3 + slot_share(rig, relay) + 1e-3, down_s=1, flash=flash)
    rig.run(7).check_every_sum()
    assert list(rig.logs[3].sender).count(relay) == 1
    assert rig.heard(9, in_time=True) == EVERYONE


def test_a_sensor_alone_on_its_frequency_finds_the_time_after_a_long_outage():
    rig = Rig.ladder(SENSORS, rounds=52)
    fail(rig, "restart", FARTHEST, 3, down_s=33.4 * rig.site.round_s)
    assert FARTHEST in rig.run(52).heard(51)


def test_a_network_that_restarts_all_at_once_wakes_itself():
    rig = Rig(make_workload(example("strip", sensors=150, rounds=16, troubles=())))
    everyone = tuple(range(rig.site.sensor_count))
    rig.network.field.add_fault(Fault("restart", 4.8 * rig.site.round_s, everyone, down_s=100))
    assert len(rig.run(16).heard(15)) > 0.75 * len(everyone)
    assert rig.busiest_over_median() <= 3


def test_a_restarted_sensor_reads_the_round_from_a_neighbours_sums():
    rig = Rig.ladder(SENSORS, reach=4).run(3)
    rig.drop(lambda kind, _, receiver: receiver == FARTHEST and kind != SUMS)
    fail(rig, "restart", FARTHEST, 3.7, down_s=5)
    assert FARTHEST in rig.run(3).heard(5)


def test_one_answered_call_wakes_sensors_whose_sweeps_have_grown_rare():
    rig, round_s = Rig.ladder(SENSORS).run(3), 600
    rig.network.field.add_fault(Fault("restart", 3.5 * round_s, tuple(EVERYONE), down_s=5))
    fail(rig, "base_outage", SENSORS, 3.4, down_s=19 * round_s)
    assert rig.run(25).heard(27) == EVERYONE


def test_the_median_holds_while_most_sensors_have_lost_the_time_and_hear_nothing(rig):
    lost = tuple(range(4, SENSORS))
    rig.network.field.add_fault(Fault("restart", 3.5 * rig.site.round_s, lost, down_s=5))
    rig.drop(lambda _, __, receiver: receiver in lost)
    hours_since = rig.run(20).sent_by_hour()[36:]
    assert 3 * hours_since[:, lost].min() >= hours_since.max()


def test_a_restart_does_not_renew_a_spent_allowance(rig):
    relay = rig.path(FARTHEST)[2]
    rig.drop(lambda kind, sender, _: kind == SUMS and sender >= relay)
    for at_round in (6.5, 9.5, 18.5):
        fail(rig, "restart", relay, at_round, down_s=1)
    assert rig.run(24).sent_by_hour().max() == rig.plan.branches[0].recipe.allowance


def test_a_sensor_that_hears_nothing_for_days_drifts_away_and_finds_the_time_again():
    rig = Rig.ladder(3, rounds=1700)
    rig.is_steered = False
    rig.drop(lambda _, __, receiver: receiver == 2)
    rig.run(1000).drop(None)
    assert 2 in rig.run(700).heard(1699)


def test_a_base_that_hears_nothing_closes_no_round_until_it_does(rig):
    rig.drop(lambda _, __, receiver: receiver == SENSORS)
    rig.run(3).drop(None)
    assert [d.round for d in rig.run(1).deliveries if d.closes_round] == [0, 1, 2, 6]


def test_a_restarted_sensor_recovers_from_a_recording_of_an_old_notice():
    rig, recorded = Rig.ladder(SENSORS, rounds=60), []
    field = rig.network.field
    field.air.drop = lambda sent, to: to == FARTHEST and recorded.append(sent.frame)
    rig.run(10)
    notice = next(frame for frame in recorded if frame[0] >> 6 == NOTICE)

    def play_back(sent, to):
        if to == FARTHEST:
            sent.frame, field.air.drop = notice, None

    fail(rig, "restart", FARTHEST, 10, down_s=5)
    field.air.drop = play_back
    rig.run(50).check_every_sum()
    assert FARTHEST not in rig.heard(20), "it was fooled"
    assert FARTHEST in rig.heard(59)


def test_sensors_on_different_recipes_are_each_decoded_with_their_own(rig):
    deaf = rig.path(FARTHEST)[1]
    rig.drop(lambda kind, _, receiver: kind == NOTICE and receiver == deaf)
    rig.lease(1, 20, detail=128, dense=2, centre=700)
    rig.run(3).drop(None)
    assert rig.versions(5) == {0, 1}
    assert rig.heard(5, in_time=True) == EVERYONE
    assert rig.run(4).versions(9) == {1}


def test_a_version_number_that_comes_round_again_names_the_new_recipe(rig):
    for centre in (100, 900, 500):
        rig.lease(VERSIONS - 1, 5, centre=centre)
        assert rig.run(5).versions(rig.round - 1) == {VERSIONS - 1}
    assert all(rig.heard(round_, in_time=True) == EVERYONE for round_ in range(3, rig.round))


def test_a_lease_lapses_without_a_word(rig):
    rig.lease(1, 4, detail=128)
    rig.run(6)
    assert rig.versions(6) == {1}
    assert rig.versions(7) == {0}
    assert sum(sender < SENSORS for sender in rig.logs[7].sender) == SENSORS


def test_an_area_moves_to_the_other_base_and_back():
    workload = make_workload(example("tiny", sensors=120, bases=2, rounds=44, troubles=()))
    rig = Rig(workload)
    lost = rig.site.bases[0]
    area = set(rig.plan.areas[lost].tolist())
    fail(rig, "base_outage", lost, 3, down_s=20 * rig.site.round_s)
    rig.run(44).check_every_sum()

    def share(rounds, base):
        bases = {
            d.base for d in rig.deliveries if d.area == lost and d.round in rounds and d.payload
        }
        assert bases == {base}
        return sum(len(rig.heard(r, in_time=True) & area) for r in rounds) / len(rounds) / len(area)

    assert share(range(17, 23), rig.site.bases[1]) > 0.85
    assert share(range(38, 44), lost) > 0.85
