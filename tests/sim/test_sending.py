"""What a radio enforces: the time to compute, the turnaround, one frame at once, the duty cycle."""

from contextlib import nullcontext

import numpy as np
import pytest

from fieldsum.protocol.hardware import NEVER_US, Send, Step
from fieldsum.sim.field import HardwareError
from tests.sim.bench import ALWAYS, LONG, SHORT, Bench, Scripted, air_s, talk, us


class Hasty(Scripted):
    """Commits a frame so far ahead, when it hears one or else when it starts."""

    def __init__(self, size, ahead_us, replies):
        super().__init__()
        self.frame, self.ahead_us, self.replies = bytes(size), ahead_us, replies

    def start(self, now_us, clock_is_set):
        return Step(None, (ALWAYS,), NEVER_US) if self.replies else self.hear(now_us, 0, b"", 0)

    def hear(self, now_us, started_us, frame, snr_db):
        return Step(Send(0, self.frame, now_us + self.ahead_us), (), NEVER_US)


@pytest.mark.parametrize("short_us", [0, 1])
@pytest.mark.parametrize(
    ("node", "size", "replies", "needed_us"),
    [(1, 16, True, 20_000), (1, 17, True, 100_000), (1, 1, False, 100_000), (2, 1, True, 100_000)],
    ids=["a sensor's short reply", "its long reply", "no reply", "a base's short reply"],
)
def test_a_send_must_be_committed_far_enough_ahead(node, size, replies, needed_us, short_us):
    nodes = [talk(1, 1.0), Scripted(), Scripted()]
    nodes[node] = Hasty(size, needed_us - short_us, replies)
    with pytest.raises(HardwareError, match="µs ahead") if short_us else nullcontext():
        log = Bench(nodes, [(0, node, 1.0)]).run().logs[0]
        expected_s = (1 + air_s(1)) * replies + needed_us / 1e6
        assert log.time_s[log.sender == node] == pytest.approx([expected_s])


def test_sends_committed_in_any_order_go_in_order_of_time_whatever_steps_follow():
    class Planner(Scripted):
        def _step(self, send):
            return Step(send, (), 0 if self.sends else NEVER_US)

    sensor = Planner([(700.0, 0, b"c"), (5.0, 0, b"a"), (6.0, 0, b"b")])
    base = Scripted()
    Bench([sensor, base], [(0, 1, 1.0)]).run(2)
    assert base.frames == [b"a", b"b", b"c"]


def test_a_frame_is_withheld_while_the_radio_is_sending_another():
    log = Bench([Scripted([(1.0, 0, LONG), (1.01, 0, SHORT)]), Scripted()], []).run().logs[0]
    assert (log.time_s.tolist(), log.withheld_by.tolist()) == ([1.0], [0])


@pytest.mark.parametrize("node", [0, 1], ids=["sensor", "base"])
def test_no_node_sends_for_more_than_a_hundredth_of_any_hour(node):
    nodes = [Scripted(), Scripted()]
    nodes[node] = talk(1000, 7.0, LONG)
    time_s = np.concatenate([log.time_s for log in Bench(nodes, []).run(12).logs])
    allowed = int(36 / air_s(len(LONG)))
    assert len(time_s) == 2 * allowed
    assert us((time_s[allowed:] - time_s[:-allowed]).min()) >= us(3600)
