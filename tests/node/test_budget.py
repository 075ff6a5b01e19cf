"""Promise 5 in two halves: every sensor keeps to a floor, and none passes three times that."""

import random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.swarm.checks import CLOCK_SLACK_S, HOUR_S
from fieldsum.node.budget import ESSENTIAL, SCHEDULED, AirtimeBudget, Budget
from fieldsum.protocol import frames
from fieldsum.protocol.hardware import DUTY_US
from fieldsum.protocol.schedule import BASE_COPIES, HOUR_US, has_beacon
from tests.node.plot import Plot, chain, ladder
from tests.protocol.test_schedule import schedule_for

SCHEDULES = (st.sampled_from([300, 450, 599, 600]) | st.integers(60, 600)).map(schedule_for)
SHARES = st.floats(0, 1, exclude_max=True)
ROUNDS_S = [60, 420, 600, 601, 900, 1800, 2500, 3600]


def busiest_hour(times_us):
    times_us = np.sort(times_us)
    return (times_us.searchsorted(times_us + HOUR_US, "right") - np.arange(len(times_us))).max()


def sent_s(plot, sensor):
    return np.sort(np.concatenate([log.time_s[log.sender == sensor] for log in plot.logs]))


def quietest_hour(plot, sensor, since_s=0):
    times_s = sent_s(plot, sensor)
    starts_s = np.array([since_s, *times_s[times_s >= since_s] + 1e-6])
    starts_s = starts_s[starts_s + HOUR_S + CLOCK_SLACK_S < plot.field.now_s]
    ends_s = starts_s + HOUR_S + CLOCK_SLACK_S
    return (times_s.searchsorted(ends_s) - times_s.searchsorted(starts_s)).min()


DEEDS = st.tuples(st.floats(0, 0.3), st.sampled_from([SCHEDULED, ESSENTIAL, "restart"]))


@given(SCHEDULES, st.lists(DEEDS, max_size=60))
def test_a_sensor_that_sends_all_it_may_and_restarts_at_will_keeps_to_the_cap(schedule, deeds):
    budget, at_us, sent_us = Budget(schedule), 0, []
    for hours, deed in deeds:
        at_us += round(hours * HOUR_US)
        if deed == "restart":
            budget = Budget(schedule)
            budget.start(at_us, has_restarted=True)
        while deed != "restart" and budget.spend(at_us, 0, 50_000, deed):
            sent_us.append(at_us)
    assert not sent_us or busiest_hour(sent_us) <= 3 * budget.floor


@given(SCHEDULES, st.integers(0, 10**4), st.integers(1, 255), st.lists(st.floats(0, 4), max_size=9))
def test_extra_messages_do_not_crowd_out_the_message_of_a_sensor_that_keeps_its_slot(
    schedule, node, slot, bursts
):
    rounds = range(4 * HOUR_US // schedule.round_us)
    events = [(round(hours * HOUR_US), "burst") for hours in bursts]
    events += [(schedule.data_us(node, slot, each), "message") for each in rounds]
    events += [
        (schedule.beacon_us(node, each), "beacon") for each in rounds if has_beacon(node, each)
    ]
    budget = Budget(schedule)
    for at_us, kind in sorted(events):
        assert kind == "burst" or budget.spend(at_us, 0, 50_000, SCHEDULED), kind
        while kind != "beacon" and budget.spend(at_us, 0, 50_000, ESSENTIAL):
            pass


@given(SCHEDULES, SHARES)
def test_a_base_that_sends_all_it_may_keeps_the_duty_cycle(schedule, share):
    budget, sent = AirtimeBudget(schedule), []
    for round_ in range(3 * HOUR_US // schedule.round_us):
        at_us = int((round_ + (share if round_ % 2 else 1 - share) * 0.9) * schedule.round_us)
        while budget.spend(at_us, round_, 10_000, ESSENTIAL):
            sent.append((at_us, 10_000))
        for air_us in (76_000, *[218_500] * BASE_COPIES):  # Its beacon, and two full frames.
            assert budget.spend(at_us, round_, air_us, SCHEDULED)
            sent.append((at_us, air_us))
    times_us, total_us = np.array(sent)[:, 0], np.r_[0, np.array(sent)[:, 1].cumsum()]
    assert (total_us[times_us.searchsorted(times_us + HOUR_US)] - total_us[:-1]).max() <= DUTY_US


@pytest.mark.parametrize("round_s", ROUNDS_S)
def test_a_sensor_keeps_to_the_floor_as_it_loses_its_route_and_its_clock_and_finds_them(round_s):
    plot, hour = Plot(chain(3), site={"round_s": round_s}), -(-3600 // round_s)
    plot.run(2 * hour)
    plot.fault("base_outage", 3, rounds=3.3 * hour)
    plot.run(2 * hour)
    plot.fault("restart", 0, rounds=0.4)
    plot.run(6 * hour)
    floor = plot.node(0).mac.budget.floor
    assert quietest_hour(plot, 0, plot.world.faults[-1].until_s) >= floor
    assert min(quietest_hour(plot, 1), quietest_hour(plot, 2)) >= floor
    plot.check()


def test_a_settled_sensor_keeps_to_the_floor_with_frames_that_somebody_listens_for():
    plot = Plot(ladder(3))
    plot.run(48)
    assert min(quietest_hour(plot, each) for each in range(6)) >= plot.node(0).mac.budget.floor
    assert frames.SOLICITATION not in {frames.kind_of(sent.frame) for sent, _ in plot.received}


@pytest.mark.parametrize("round_s", ROUNDS_S[1:])
def test_promise_5_holds_when_most_sensors_restart_again_and_again(round_s):
    """The links are poor, so that the few that run on send all that they may."""
    plot, rng = Plot(ladder(5), site={"round_s": round_s}), random.Random(round_s)
    plot.is_lost = lambda sent, receiver: rng.random() < 0.4
    for _ in range(6):
        plot.run(-(-rng.randint(3000, 9000) // round_s))
        plot.fault("restart", *rng.sample(range(10), 8), rounds=rng.uniform(0, 600 / round_s))
    plot.run(-(-7200 // round_s))
    plot.check()


def test_a_sensor_that_restarts_every_minute_does_not_flood_the_air():
    plot = Plot(chain(3))
    plot.run(8)
    for minute in range(90):
        plot.fault("restart", 2, rounds=0.001, after_s=60 * minute + 1)
    plot.run(18)
    plot.check()
