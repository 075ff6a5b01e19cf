"""Whatever a base sends, the engine keeps only what is sound, and never says "ok" of nonsense."""

import math
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fieldsum.engine.area import model as area_model
from fieldsum.engine.area.model import AreaModel
from fieldsum.engine.snapshot import Snapshot
from fieldsum.protocol.backhaul import Delivery, DeliveryError, Health, Readings, split_by_area
from fieldsum.site.history import SiteHistory
from tests.engine.recording import recording
from tests.engine.story import Story


@pytest.fixture
def model():
    return AreaModel(SiteHistory(recording().site), recording().plan, recording().west)


def add(model, *readings, round_=0, health=()):
    model.add(Delivery(recording().west, recording().west, round_, readings, health))
    return model.snapshot(round_)


@pytest.mark.parametrize(
    ("channel", "low", "high"),
    [
        (0, 2**12, 2**12 + 7),
        (0, 2**300, 2**300 + 7),
        (0, -20, -13),
        (0, 207, 200),
        (0, math.nan, math.nan),
        (0, 0, 600),
        (9, 200, 207),
        (-1, 200, 207),
    ],
)
def test_a_reading_that_cannot_be_true_or_says_too_little_makes_no_contributor(
    model, channel, low, high
):
    snapshot = add(model, Readings(channel, (int(model.sensors[0]),), (low,), (high,)))
    assert not any(field.heard.any() for field in snapshot.fields.values())
    assert np.isfinite(snapshot.fields["moisture"].lower + snapshot.fields["moisture"].upper).all()


def test_strangers_and_sensors_named_twice_are_dropped_and_the_rest_kept(model):
    first, second = model.sensors[:2].tolist()
    stranger = int(recording().plan.areas[recording().east][0])
    ids = (first, second, second, stranger, -1, 10**9)
    field = add(model, Readings(0, ids, (200,) * 6, (207,) * 6, ids[3:])).fields["moisture"]
    assert np.flatnonzero(field.state).tolist() == [0]


def test_a_second_reading_narrows_the_first_or_else_puts_both_in_dispute(model):
    sensor = (int(model.sensors[0]),)
    for low, high, ends in (
        (192, 207, (19.2, 20.7)),
        (200, 207, (20, 20.7)),
        (300, 307, (19.2, 30.7)),
    ):
        field = add(model, Readings(0, sensor, (low,), (high,))).fields["moisture"]
        assert (field.lower[0], field.upper[0], field.heard[0]) == (*ends, low < 300)


@pytest.mark.parametrize("is_forged_first", [True, False])
def test_sources_that_contradict_each_other_widen_the_answer_and_it_says_so(is_forged_first):
    story = Story()
    sensors = tuple(story.recording.plan.areas[story.east][:5].tolist())
    forged = Delivery(story.east, story.west, 0, (Readings(0, sensors, (0,) * 5, (0,) * 5),))
    if is_forged_first:
        story.engine.deliver(forged)
    story.play([0])
    story.engine.deliver(forged)
    story.play([1])
    answer, ids = story.answers("all", 0)[-1], np.arange(story.recording.site.sensor_count)
    assert answer.status == "degraded" and "contradict each other about 5" in answer.reason
    truth = story.recording.moisture[0]
    for mean in truth.mean(), np.where(np.isin(ids, sensors), 0, truth).mean():
        assert answer.region_lower <= mean <= answer.region_upper


def test_the_latest_sound_health_report_is_kept(model):
    sensor = int(model.sensors[0])
    report = Health(sensor, 7, 1.5, 12.0, 2, 1.25)
    add(model, round_=5, health=(report,))
    add(model, round_=3, health=(report._replace(parent=8),))
    snapshot = add(model, round_=6, health=(report._replace(etx=math.inf),))
    snapshot = Snapshot.decode(snapshot.encode())
    assert [column[0] for column in snapshot.health] == [5, *report[1:]]
    assert (snapshot.last_heard_round[0], snapshot.heard_by[0]) == (5, recording().west)


@pytest.mark.parametrize("spoilt", [math.nan, math.inf])
def test_records_that_are_not_finite_are_never_ok_and_the_next_round_is_unharmed(
    monkeypatch, spoilt
):
    story, rebuild = Story(), area_model.rebuild

    def spoil(*arguments):
        field = rebuild(*arguments)
        return replace(
            field, **{k: getattr(field, k) + spoilt for k in ("value", "lower", "upper")}
        )

    with monkeypatch.context() as patch:
        patch.setattr(area_model, "rebuild", spoil)
        story.play([0])
    story.play([1])
    assert [story.answers("all", round_)[0].status for round_ in (0, 1)] == ["refused", "ok"]


def test_a_delivery_survives_its_encoding_and_is_split_by_area():
    readings = Readings(1, (3, 0, 1, 9), (-2, 5, 6, 0), (4, 9, 9, 0), failed=(2,))
    health = Health(1, 2, 1.5, -20.0, 0, 1.25)
    east, west = split_by_area([9, 8, 9, 9], 9, 3, [readings], [health])
    assert west == Delivery(9, 9, 3, (Readings(1, (0, 3), (5, -2), (9, 4), (2,)),))
    assert east == Delivery(8, 9, 3, (Readings(1, (1,), (6,), (9,)),), (health,))
    assert [Delivery.decode(each.encode()) for each in (east, west)] == [east, west]


@given(st.data())
def test_a_damaged_delivery_is_an_error_or_keeps_its_readings(data):
    whole = recording().deliveries[recording().west, 0][0]
    damaged = bytearray(whole.encode())
    damaged[data.draw(st.integers(0, len(damaged) - 1))] ^= data.draw(st.integers(1, 255))
    try:
        decoded = Delivery.decode(bytes(damaged[: data.draw(st.integers(0, len(damaged)))]))
    except DeliveryError:
        return
    assert decoded.readings == whole.readings
