"""Which sums the engine believes. Each story spoils one real frame, and leaves the rest sound."""

from dataclasses import replace

import numpy as np
import pytest
from structlog.testing import capture_logs

from fieldsum.engine.area.decoding import decode
from fieldsum.protocol.backhaul import Orders
from fieldsum.protocol.recipe import EXACT, TALLIES, sum_key
from fieldsum.protocol.sums import decode_sections, encode_sections
from tests.engine.recording import recording

ROUND = 3


def section_of(frame):
    [section] = decode_sections(frame.payload, ROUND)
    return section


@pytest.fixture
def frames():
    """Of the west area, the largest first."""
    *frames, _closing = recording().deliveries[recording().west, ROUND]
    return sorted(frames, key=lambda frame: -section_of(frame).weight)


def moisture(frames):
    site, plan, west = recording().site, recording().plan, recording().west
    return decode(site, plan, Orders(west), frames)[ROUND]["moisture"]


def heard(frames):
    return sorted(moisture(frames).sensors.tolist())


def test_each_equation_is_true_to_within_its_slack(frames):
    sums = moisture(frames)
    terms = sums.coefficients * recording().moisture[ROUND, sums.sensors]
    true = np.add.reduceat(terms, sums.starts[:-1])
    assert len(true) >= len(frames)
    assert (abs(true - sums.value) <= sums.slack + 1e-3).all()


def test_sums_that_come_again_by_another_route_are_counted_once(frames):
    again = replace(frames[0], sender=frames[1].sender)
    later = replace(again, round=ROUND + 1, payload=encode_sections([section_of(again)], ROUND + 1))
    assert heard([*frames, again, later]) == heard(frames)


@pytest.mark.parametrize(
    ("spoil", "why"),
    [
        (lambda s: replace(s, branch=9999), "has no branch"),
        (lambda s: replace(s, roll=s.roll | 1 << 500), "has only"),
        (lambda s: replace(s, version=7), "had no recipe 7"),
        (lambda s: s.with_sums({}), "is missing"),
        (lambda s: s.with_sums(s.sums | {sum_key(EXACT, 200, 0): 1}), "that no sensor joins"),
        (lambda s: s.with_sums(s.sums | {sum_key(TALLIES, 0, 0): 1}), "that no sensor joins"),
    ],
    ids=["branch", "seat", "recipe", "a sum too few", "a sum too many", "a tally too many"],
)
def test_a_section_that_its_sensors_could_not_have_made_is_not_believed(frames, spoil, why):
    first, *rest = frames
    spoilt = replace(first, payload=encode_sections([spoil(section_of(first))], ROUND))
    with capture_logs() as complaints:
        assert heard([spoilt, *rest]) == heard(rest)
        assert why in complaints[0]["why"]
        assert heard([spoilt, *frames]) == heard(frames), "it must not shut out the true one"


def test_a_frame_that_is_cut_short_takes_no_other_with_it(frames):
    first, *rest = frames
    assert heard([replace(first, payload=first.payload[:-2]), *rest]) == heard(rest)
