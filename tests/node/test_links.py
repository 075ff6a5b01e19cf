"""Stories of one link: lost frames, fades and helpers."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.swarm.worlds import RADIO
from fieldsum.node.helping import helper_hint
from fieldsum.protocol import frames
from fieldsum.protocol.keys import TAG_BYTES
from tests.node.plot import Plot, chain, ladder


def is_message(sent):
    return frames.kind_of(sent.frame) == frames.DATA


def test_on_perfect_links_all_are_heard_from_the_first_round():
    plot = Plot(chain(6))
    assert plot.run(12).all()
    plot.check()


def test_a_lost_message_is_nacked_and_counted_once():
    plot = Plot(chain(3))
    plot.run(4)
    plot.is_lost = lambda sent, receiver: (
        (sent.sender, receiver) == (1, 2) and not plot.frames([frames.NACK], 2, 1)
    )
    assert plot.run(1).all()
    assert len(plot.frames([frames.NACK], 2, 1)) == 1
    assert [plot.times_delivered(4, sensor) for sensor in range(3)] == [1, 1, 1]
    plot.check()


def test_a_lost_nack_is_sent_again():
    plot = Plot(chain(3))
    plot.run(4)
    plot.is_lost = lambda sent, receiver: (
        {sent.sender, receiver} == {2, 3}
        and len(plot.frames([frames.NACK], 3, 2)) < (2 if is_message(sent) else 1)
    )
    assert plot.run(1).all()
    assert len(plot.frames([frames.NACK], 3, 2)) == 2


def test_a_lost_acknowledgement_does_not_count_the_child_twice():
    plot = Plot(chain(3))
    plot.run(4)
    plot.is_lost = lambda sent, receiver: (sent.sender, receiver) == (2, 1)
    plot.run(2)
    plot.is_lost = lambda sent, receiver: False
    plot.run(3)
    assert {plot.times_delivered(r, sensor) for r in range(9) for sensor in range(3)} == {1}
    plot.check()


def test_a_message_of_several_frames_is_mended_when_any_one_is_lost():
    links = [(leaf, 16 + leaf // 4) for leaf in range(16)] + [
        (relay, 20) for relay in range(16, 20)
    ]
    plot = Plot([*links, (20, 21)], site={"radio": replace(RADIO, max_frame_bytes=32)})
    lost = []

    def is_lost(sent, receiver):
        if receiver == 21 and not lost and is_message(sent):
            lost.extend([sent] * frames.decode_fragment(sent.frame)[0])
        return sent in lost

    plot.is_lost = is_lost
    assert plot.run(2).all()
    assert lost
    plot.check()


def test_a_helper_carries_a_branch_through_a_fade_that_lasts_the_whole_round():
    child, parent, helper, base = 8, 9, 10, 11
    branch = [(leaf, 6 + leaf // 3) for leaf in range(6)] + [(6, child), (7, child)]
    tree = [*branch, (child, parent), (helper, parent), (parent, base)]
    plot = Plot([*tree, (child, helper)])
    plot.run(12)
    assert plot.parents()[child] == parent
    plot.is_lost = lambda sent, receiver: {sent.sender, receiver} == {child, parent}
    assert plot.run(2).all()
    assert plot.parents()[child] == parent
    assert {plot.times_delivered(12, sensor) for sensor in range(base)} == {1}


def test_a_helper_that_missed_the_message_fetches_it_from_the_child():
    child, parent, helper, base = 8, 9, 10, 11
    branch = [(leaf, 6 + leaf // 3) for leaf in range(6)] + [(6, child), (7, child)]
    tree = [*branch, (child, parent), (helper, parent), (parent, base)]
    plot = Plot([*tree, (child, helper)])
    plot.run(12)
    plot.is_lost = lambda sent, receiver: (
        {sent.sender, receiver} == {child, parent}
        or (sent.sender == child and not plot.frames([frames.NACK], helper, child, 12))
    )
    assert plot.run(1).all()
    assert plot.frames([frames.NACK], helper, child, 12)
    assert {plot.times_delivered(12, sensor) for sensor in range(base)} == {1}


def test_a_child_that_helps_its_parent_still_hears_its_acknowledgement():
    child, parent, base = 0, 1, 2
    plot = Plot(chain(2))
    plot.run(4)
    routing = plot.node(parent).routing
    request = frames.Request(parent, routing.slot, routing.frequency)
    request.seat, request.seats = 1, 2
    for _ in range(3):
        plot.node(child).helping.enlist(request, 0)
        plot.run(1)
        assert plot.node(child).routing.route.round >= plot.node(parent).routing.route.round - 1
        assert plot.node(child).routing.misses == 0
    assert plot.parents()[parent] == base


def test_only_the_helpers_that_a_sensor_names_repeat_its_message():
    """Eight sensors hear each other and the base, so more could help than are wanted."""
    plot = Plot([(a, b) for b in range(9) for a in range(b)])
    plot.run(18)
    plot.is_lost = lambda sent, receiver: (sent.sender, receiver) == (0, 8)
    assert plot.run(1).all()
    [first, *_] = plot.frames([frames.DATA], 0, 8, since_round=18)
    repeaters = {sent.sender for sent, _ in plot.received if sent.frame == first.frame} - {0}
    named = frames.decode_beacon(plot.frames([frames.BEACON], 0, 1)[-1].frame[:-TAG_BYTES]).helpers
    assert repeaters and {helper_hint(each, 0) for each in repeaters} <= set(named)
    assert len(named) <= frames.MAX_HELPERS
    assert plot.times_delivered(18, 0) == 1


def test_a_dead_helper_is_replaced():
    plot = Plot([(a, b) for b in range(9) for a in range(b)])
    plot.run(18)
    plot.fault("death", *plot.node(0).routing.helpers)
    plot.run(24)
    plot.is_lost = lambda sent, receiver: (sent.sender, receiver) == (0, 8)
    assert plot.run(1)[0, 0]


@pytest.mark.parametrize("round_s", [601, 900, 2500, 3600])
def test_a_long_round_has_several_of_the_radio_and_one_reading(round_s):
    plot = Plot(chain(3), site={"round_s": round_s})
    assert plot.run(8).all()
    assert {plot.times_delivered(r, sensor) for r in range(8) for sensor in range(3)} == {1}
    assert [d.round for d in plot.deliveries if d.closes_round] == list(range(8))
    starts_s = [sent.start_s for sent in plot.frames([frames.DATA], 0, 1)]
    assert np.diff(starts_s).max() < 660
    plot.check()


def test_health_reports_reach_the_base_and_agree_with_the_meter():
    plot = Plot(ladder(2), site={"round_s": 3600})
    plot.run(100)
    reports = {each.sensor: (d.round, each) for d in plot.deliveries for each in d.health}
    assert set(reports) == set(range(4))
    for sensor, (round_, report) in reports.items():
        spent_mah = sum(log.charge_mc(plot.site)[sensor] for log in plot.logs[:round_]) / 3600
        assert 0.8 < report.charge_mah / spent_mah < 1.25
        assert abs(report.temperature_c - 25) <= 2
        assert report.restarts == 0
