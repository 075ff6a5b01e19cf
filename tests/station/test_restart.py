"""A base that restarts, with its checkpoints as it left them or worse."""

import zlib
from contextlib import closing

import numpy as np
import pytest

from fieldsum.protocol import frames
from fieldsum.station.checkpoints import KEPT_ROUNDS, Checkpoint
from fieldsum.station.decoding import Recovered
from fieldsum.station.journal import Journal
from tests.node.plot import Plot

BASE = 40
BRANCH = [(sensor, BASE - 1 - (BASE - 2 - sensor) // 3) for sensor in range(BASE - 1)]
"""Three children each, under one root. That is enough for the root to send sums."""


def settled():
    plot = Plot([*BRANCH, (BASE - 1, BASE)])
    plot.run(12)
    return plot


def restart(plot):
    plot.fault("base_outage", BASE, rounds=0.01)
    return plot.run(2)


def test_with_its_checkpoints_a_base_loses_no_round_and_asks_for_nothing():
    plot = settled()
    assert restart(plot).all()
    assert not plot.frames([frames.NACK], BASE, BASE - 1, since_round=12)
    plot.check()


def test_a_base_remembers_children_that_were_in_no_plan():
    plot = Plot([(0, 2), (1, 2)], surveyed=[])
    plot.run(18)
    plot.fault("base_outage", 2, rounds=0.01)
    assert plot.run(2).all()


def wrong(checkpoint):
    readings = [
        Recovered(r.round, r.channel, r.ids, r.low[::-1], r.high[::-1]) for r in checkpoint.readings
    ]
    roots = [(node, slot + 9, members[5:]) for node, slot, members in checkpoint.roots]
    return checkpoint._replace(roots=roots, readings=readings)


def from_the_future(checkpoint):
    readings = [
        Recovered(r.round + 800, r.channel, r.ids, r.low, r.high) for r in checkpoint.readings
    ]
    return checkpoint._replace(round=checkpoint.round + 800, readings=readings)


@pytest.mark.parametrize("harm", ["missing", "stale", "torn", "foreign", wrong, from_the_future])
def test_without_sound_checkpoints_it_loses_only_time(harm):
    plot = settled()
    shelf = plot.shelves[BASE]
    if harm == "stale":
        old = dict(shelf)
        plot.run(30)
        shelf.update(old)
    elif harm == "missing":
        shelf.clear()
    elif harm in ("torn", "foreign"):
        for place, record in shelf.items():
            shelf[place] = record[:-9] if harm == "torn" else zlib.compress(b"[2, 0]")
    else:
        for checkpoint in Checkpoint.load(shelf, plot.round):
            harm(checkpoint).keep(shelf)
    plot.fault("base_outage", BASE, rounds=0.01)
    # One round alone, since after the next the base may solve it late.
    assert not plot.run(1).all() or harm == "stale", "the checkpoints must matter"
    plot.run(7)
    assert plot.run(6).all()
    plot.check()


def test_the_journal_keeps_the_last_checkpoints_through_a_restart(tmp_path):
    readings = Recovered(3, 0, *np.array([[1, 2], [80, -1], [87, -1]]))
    with closing(Journal(tmp_path / "journal.db")) as journal:
        for round_ in range(20):
            Checkpoint(round_, [(2, 9, [1, 2])], [5], [readings]).keep(journal.checkpoints)
    with closing(Journal(tmp_path / "journal.db")) as journal:
        kept = Checkpoint.load(journal.checkpoints, 20)
    assert [each.round for each in kept] == list(range(20 - KEPT_ROUNDS, 20))
    assert (kept[-1].roots, kept[-1].frequencies) == ([(2, 9, [1, 2])], [5])
    np.testing.assert_equal(vars(kept[-1].readings[0]), vars(readings))
