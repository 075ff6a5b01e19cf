"""A sensor pays for all that it does, and only once."""

import numpy as np
import pytest

from fieldsum.protocol.hardware import Listen
from tests.sim.bench import ALWAYS, Bench, Scripted, air_s


def listened_s(windows, own_sends=(), other_sends=(), prr=1.0):
    nodes = [Scripted(own_sends, windows), Scripted(other_sends), Scripted()]
    return [log.listen_s[0] for log in Bench(nodes, [(1, 0, prr)]).run(2).logs]


def test_empty_windows_are_paid_for_in_their_own_round():
    assert listened_s([Listen(0, 50.0, 0.5, count=8, period_s=100.0)]) == [3.0, 1.0]


def test_overlapping_windows_are_paid_for_once():
    assert listened_s([Listen(0, 1.0, 2.0), Listen(1, 2.0, 3.0), Listen(2, 3.0, 1.0)]) == [4, 0]


def test_a_window_is_paid_for_in_full_when_the_length_of_a_round_is_an_integer():
    """The moment at which windows were replaced was once cut down to a whole second."""
    sensor = Scripted([(5.75, 0, b"x")], [Listen(0, 5.0, 0.5)])
    bench = Bench([sensor, Scripted()], [], {"round_s": 600}).run()
    assert bench.logs[0].listen_s[0] == 0.5


def test_sending_is_not_listening():
    assert listened_s([ALWAYS], own_sends=[(5.0, 0, b"x" * 20)]) == [600 - air_s(20), 600]


@pytest.mark.parametrize("prr", [1.0, 0.0], ids=["heard", "lost"])
def test_a_caught_frame_is_paid_for_to_its_end(prr):
    paid_s = listened_s([Listen(0, 0.99, 0.02)], other_sends=[(1.0, 0, b"x" * 100)], prr=prr)
    assert paid_s == pytest.approx([0.01 + air_s(100), 0])


def busy_sensor(board):
    board.sample(0)
    board.save(b"state")
    return Scripted([(1.0, 0, b"x" * 46)], [Listen(0, 2.0, 1.0)])


def test_charge_is_time_in_each_state_plus_readings_and_writes():
    bench = Bench([busy_sensor, Scripted()], []).run()
    assert bench.field.spent_mc[0] == pytest.approx(air_s(46) * 45 + 4.6 + 1.8 + 1.0 + 0.1)


def test_a_sensor_stops_when_its_battery_is_spent():
    one_round_mah = 600 * 4.6 / 3600
    nodes = [Scripted(listen=[ALWAYS]), Scripted()]
    bench = Bench(nodes, [], {"battery_mah": 2.5 * one_round_mah}, drains=True).run(5)
    assert [log.listen_s[0] for log in bench.logs] == [600, 600, 600, 0, 0]


def test_a_probe_gives_this_rounds_reading_in_steps_or_fails():
    boards = []
    readings = {"level": np.array([[1.23], [np.nan]], np.float32)}
    nodes = [lambda board: boards.append(board) or Scripted(), Scripted()]
    bench = Bench(nodes, [], readings=readings, rounds=2)
    bench.field.run_until(599.0)
    assert boards[0].sample(0) == 623
    bench.field.run_until(601.0)
    assert boards[0].sample(0) is None
