"""A split field against a whole one, with nodes that make as much trouble at a border as can be."""

import random
from collections import deque

import numpy as np
import pytest

from fieldsum.protocol.hardware import COMPUTE_US, Send, Step
from fieldsum.sim.field import Field
from fieldsum.sim.link_changes import LinkChanges
from fieldsum.sim.patch import Patch, divide
from fieldsum.sim.record import RadioRecord
from fieldsum.sim.workload import Fault
from tests.sim.bench import TURNAROUND_US, make_site, make_world, us, window

SENSORS, ROUND_S, ROUNDS = 24, 10.0, 4


class Chatterer:
    """Sends and listens at random, often at once on hearing, and notes all that happens to it."""

    def __init__(self, node, diary):
        self.node, self.diary, self.chance = node, diary, random.Random(node)

    def start(self, now_us, clock_is_set):
        return self.wake(now_us)

    def hear(self, now_us, started_us, frame, snr_db):
        self.diary.append((now_us / 1e6, started_us / 1e6, frame, snr_db))
        return self.wake(now_us, self.node < SENSORS) if self.chance.random() < 0.7 else None

    def wake(self, now_us, may_reply=False):
        draw, now_s, size = self.chance.random, now_us / 1e6, self.chance.choice([1, 1, 60])
        ahead_us = TURNAROUND_US if may_reply and size == 1 else COMPUTE_US
        ahead_us += self.chance.choice([0, 0, us(0.7)])
        send = Send(int(2 * draw()), bytes([self.node]) * size, now_us + ahead_us)
        listen = [window(int(2 * draw()), now_s + draw() / 4, draw() / 5, 3, 0.3) for _ in "ab"]
        # Whole tenths, so that nodes with true clocks often act at the very same instant.
        wake_us = us(round(now_s + 0.1 + draw(), 1))
        return Step(send if draw() < 0.4 else None, tuple(listen), wake_us)


class Ground:
    def __init__(self, patches, clock_ppm=20.0, seed=1):
        rng = np.random.default_rng(seed)
        x_m, y_m = rng.random((2, SENSORS + 1))
        near = np.hypot(x_m - x_m[:, None], y_m - y_m[:, None]) < rng.uniform(0.2, 0.4, (25, 25))
        links = [(one, other, 0.8) for one, other in np.argwhere(near) if one != other]
        self.site = make_site(SENSORS, links, clock_ppm, x_m=x_m, y_m=y_m, round_s=ROUND_S)
        faults = (
            Fault("restart", 7.0, tuple(range(0, SENSORS, 3)), 5.0),
            Fault("death", 21.03, (1, 2)),
            Fault("replace", 26.0, (2,)),
            Fault("base_outage", 15.0, (SENSORS,), 3.3),
        )
        src, dst = np.argwhere(
            (np.hypot(x_m - x_m[:, None], y_m - y_m[:, None]) - 0.25) ** 2 < 0.05
        ).T
        changed, prr = rng.integers(len(src), size=200), rng.choice([0, 0.5, 0.9], 200)
        self.world = make_world(
            self.site,
            rounds=ROUNDS,
            readings={"level": np.zeros((ROUNDS, SENSORS), np.float32)},
            fade_share=0.1,
            faults=faults,
            wander_ppm=200.0,
            link_changes=LinkChanges(np.arange(200) / 5, src[changed], dst[changed], prr),
            frequency_kappa=4,
            temperature_c=rng.uniform(-20, 50, (ROUNDS, SENSORS)) if clock_ppm else None,
        )
        self.owner = divide(self.site, patches)
        self.diaries = [[] for _ in self.owner]
        self.record = RadioRecord(self.site, ROUNDS)
        self.patches = [self.make_patch(index) for index in range(patches)]
        self.post = {}

    def make_patch(self, index, first_round=0):
        def make_node(node, board=None, is_replacement=False):
            return Chatterer(node, self.diaries[node])

        def note(log):
            self.record.note([log])

        nodes = np.flatnonzero(self.owner == index)
        field = Field(self.site, self.world, make_node, make_node, note, nodes, first_round)
        return Patch(field, self.world.all_links(), self.owner, index)

    def run(self, until_s, stalled=None):
        """In any order, until nothing more can happen."""
        order, moved = random.Random(0), True
        while moved:
            moved = False
            for index in order.sample(range(len(self.patches)), len(self.patches)):
                patch, inbox = self.patches[index], self.post.setdefault(index, deque())
                if index == stalled:
                    continue
                before_s = patch.field.now_s
                if inbox:
                    patch.hear(inbox.popleft())
                    moved = True
                for to, message in patch.advance(until_s).items():
                    self.post.setdefault(to, deque()).append(message)
                    moved = True
                moved |= patch.field.now_s > before_s
        return self


@pytest.mark.parametrize("clock_ppm", [0.0, 20.0])
@pytest.mark.parametrize("patches", [2, 5, SENSORS])
def test_a_split_field_does_exactly_what_a_whole_one_does(patches, clock_ppm):
    whole, split = (Ground(n, clock_ppm, patches).run(ROUNDS * ROUND_S) for n in (1, patches))
    assert sum(map(len, whole.diaries)) > 200
    assert split.diaries == whole.diaries
    np.testing.assert_equal(split.record.arrays(), whole.record.arrays())


def test_patches_are_even_and_hold_every_node():
    assert np.bincount(Ground(5).owner[:SENSORS]).tolist() == [4, 5, 5, 5, 5]


@pytest.mark.parametrize("restarts", [False, True], ids=["stalls", "dies"])
def test_a_host_that_stops_is_dead_ground_until_it_rejoins(restarts):
    ground = Ground(2).run(10.0).run(30.0, stalled=1)
    survivor = ground.patches[0]
    assert survivor.awaited() == [1]
    stopped_s = survivor.field.now_s
    survivor.give_up(1)
    ground.run(30.0, stalled=1)
    assert (survivor.field.now_s, survivor.absent()) == (30.0, [1])

    if restarts:
        ground.patches[1] = ground.make_patch(1, first_round=3)
    ground.run(30.0).run(40.0)
    assert survivor.absent() == []
    true_clocks = [n for n in np.flatnonzero(ground.owner == 0) if n % 3 and n != 2]
    across_s = np.array(
        [
            at_s
            for n in true_clocks
            for _, at_s, frame, _ in ground.diaries[n]
            if ground.owner[frame[0]]
        ]
    )
    assert not ((stopped_s + 0.01 < across_s) & (across_s < 29.99)).any()
    assert (across_s > 30).any()
