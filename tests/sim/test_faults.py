"""What each kind of fault does to a simulated node."""

import numpy as np
import pytest

from fieldsum.protocol.hardware import Send, Step
from fieldsum.sim.workload import Fault
from tests.sim.bench import LONG, Bench, Scripted, assert_binomial, talk


class Diarist:
    """Every 100 s it sends, and saves how many times it ever has."""

    def __init__(self, board, lives):
        self.board, self.lives = board, lives
        self.count = int(board.load() or 0)

    def start(self, now_s, clock_is_set):
        self.lives.append((now_s, clock_is_set, self.count))
        return Step(None, (), now_s + 100)

    def wake(self, now_s):
        self.count += 1
        self.board.save(b"%d" % self.count)
        return Step(Send(0, b"x"), (), now_s + 100)


def keep_diary(*faults, rounds=10):
    lives = []
    bench = Bench([lambda board: Diarist(board, lives), Scripted()], [], faults=faults).run(rounds)
    return lives, np.concatenate([log.time_s for log in bench.logs]).round(3).tolist()


def test_a_dead_sensor_never_sends_again():
    assert keep_diary(Fault("death", 250, (0,)))[1] == [100, 200]


@pytest.mark.parametrize(("flash", "count"), [("kept", 50), ("stale", 14), ("blank", 0)])
def test_a_restart_loses_memory_and_clock(flash, count):
    lives, _ = keep_diary(Fault("restart", 5050, (0,), 90, flash))
    assert lives[0] == (0, True, 0)
    assert lives[1][1:] == (False, count)
    assert abs(lives[1][0] - 5140) > 1


def test_a_sensor_is_down_while_any_fault_holds_it():
    faults = Fault("restart", 150, (0,), 100), Fault("restart", 200, (0,), 230)
    lives, sent_s = keep_diary(*faults, rounds=1)
    assert (len(lives), sent_s) == (2, [100, 530])


def test_a_restart_does_not_raise_the_dead():
    assert keep_diary(Fault("death", 150, (0,)), Fault("restart", 160, (0,), 9))[1] == [100]


def test_a_frame_is_lost_if_its_sender_dies_before_the_end():
    base = Scripted()
    faults = (Fault("death", 1.1, (0,)),)
    Bench([Scripted([(1.0, 0, LONG)]), base], [(0, 1, 1.0)], faults=faults).run()
    assert base.heard == []


def test_interference_multiplies_and_ends():
    base = Scripted()
    faults = [Fault("interference", 0, (1,), down_s, prr_factor=0.5) for down_s in (200, 400)]
    Bench([talk(5999, 0.1), base], [(0, 1, 0.8)], faults=faults).run()
    heard = np.histogram([at_s for at_s, _ in base.heard], [0, 200, 400, 600])[0]
    for count, chance in zip(heard, (0.2, 0.4, 0.8), strict=True):
        assert_binomial(count, 2000, chance)


def test_a_base_hears_nothing_in_an_outage_and_returns_with_true_time():
    base = Scripted()
    faults = (Fault("base_outage", 150, (1,), 200),)
    Bench([talk(5, 100), base], [(0, 1, 1.0)], faults=faults).run()
    assert [round(at_s) for at_s, _ in base.heard] == [100, 400, 500]
    assert base.starts == [(0, True), (350, True)]
