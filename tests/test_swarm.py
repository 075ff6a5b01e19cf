"""Forty seeds of the swarm, and proof that its checks can fail. See journal/the-swarm.md."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.swarm import checks
from benchmarks.swarm.checks import BrokenPromiseError
from benchmarks.swarm.trial import replay_command, run_seed
from tests.node.plot import Plot, chain


@pytest.mark.parametrize("seed", range(40))
def test_the_promises_hold_and_the_network_converges(seed):
    try:
        run_seed(seed)
    except Exception as error:
        error.add_note(f"To watch it: {replay_command(seed)}")
        raise


@pytest.fixture(scope="module")
def plot():
    plot = Plot(chain(3))
    plot.run(8)
    plot.check()
    return plot


def test_a_reading_from_another_sensor_is_noticed(plot):
    delivery = next(each for each in plot.deliveries if each.readings)
    swapped = delivery.readings[0]._replace(sensors=delivery.readings[0].sensors[::-1])
    with pytest.raises(BrokenPromiseError, match="a wrong reading"):
        checks.readings_are_true(plot.site, plot.world, [replace(delivery, readings=(swapped,))])


def test_a_reading_that_is_counted_twice_is_noticed(plot):
    answer = plot.engine.stored_answers()[0]
    value = answer.value + plot.world.readings["moisture"][answer.round].min()
    with pytest.raises(BrokenPromiseError, match="promise 2"):
        checks.nothing_counts_twice(plot.site, plot.deliveries, [replace(answer, value=value)])


def test_a_burst_of_messages_is_noticed(plot):
    burst = replace(plot.logs[3], time_s=np.linspace(1900, 1910, 30), sender=np.zeros(30))
    with pytest.raises(BrokenPromiseError, match="promise 5"):
        checks.messages_are_even(plot.site, plot.world, [*plot.logs[:3], burst, *plot.logs[4:]])


def test_a_quiet_hour_is_noticed_though_the_median_holds(plot):
    logs = [
        replace(log, time_s=log.time_s[log.sender > 0], sender=log.sender[log.sender > 0])
        for log in plot.logs
    ]
    checks.messages_are_even(plot.site, plot.world, logs)
    with pytest.raises(BrokenPromiseError, match="promise 5"):
        checks.messages_are_bounded(plot.site, plot.world, logs)


def test_a_lasting_ring_of_routes_is_noticed():
    loops = checks.Loops()
    with pytest.raises(BrokenPromiseError, match="a routing loop"):
        for round_ in range(checks.LOOP_ROUNDS + 1):
            loops.check(round_, {0: 1, 1: 2, 2: 1, 3: 9})
