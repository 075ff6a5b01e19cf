"""Whose clock a process believes."""

import time

import pytest

from fieldsum.store.timekeeping import Timekeeper

HOUR_S = 3600


@pytest.mark.parametrize(
    ("own_s", "members_s", "believed_s"),
    [
        (HOUR_S, [], HOUR_S),
        (HOUR_S, [0], 0),
        (-HOUR_S, [0, 0, 0], 0),
        (HOUR_S, [HOUR_S, 0, 0], 0),
        (0, [HOUR_S, 0, -HOUR_S], 0),
        (0, [HOUR_S, 0], 0),
        (0, [-HOUR_S, 0], 0),
    ],
)
def test_most_clocks_outvote_a_wrong_one(monkeypatch, own_s, members_s, believed_s):
    monkeypatch.setattr(time, "time", lambda: own_s)
    monkeypatch.setattr(time, "monotonic", lambda: 77.0)
    keeper = Timekeeper()
    for number, stamp_s in enumerate(members_s):
        keeper.note(f"store-{number}", stamp_s, asked_s=77.0)
    assert keeper.unix_s() == believed_s


def test_a_reply_that_waited_through_our_pause_does_not_set_us_back():
    keeper = Timekeeper()
    keeper.note("store-0", time.time() - HOUR_S, asked_s=time.monotonic() - HOUR_S - 1)
    before_s = time.time()
    assert keeper.unix_s() >= before_s
