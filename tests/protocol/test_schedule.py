from itertools import pairwise

from hypothesis import given
from hypothesis import strategies as st

from fieldsum.protocol.schedule import LAST_SLOT, LEAD_US, NACKS, RENDEZVOUS, Schedule
from fieldsum.protocol.settings import Charges, Settings

IDS = ROUNDS = st.integers(0, 2**24 - 1)
SLOTS = st.integers(0, LAST_SLOT - 1)


def schedule_for(round_s=600, frequencies=8, frame_bytes=127):
    charges = Charges(45_000, 4_600, 3_000, [1000], 2100)
    radio = (frequencies, frame_bytes, 28_000, 1_500, 20)
    return Schedule(Settings(b"", 0, round_s * 10**6, 1, *radio, (), charges))


SCHEDULES = st.builds(schedule_for, st.integers(100, 600), st.integers(1, 16), st.integers(32, 255))


@given(SCHEDULES, IDS, IDS, SLOTS, st.integers(0, 63), ROUNDS)
def test_the_phases_come_in_order(schedule, node, other, slot, hops, round_):
    start_us = round_ * schedule.round_us
    control_us = [
        schedule.step_us(0, round_),
        schedule.update_us(node, hops, round_, 1),
        schedule.choosing_us(hops, round_),
        schedule.invited_us(node, hops, round_),
        start_us + schedule.control_us,
    ]
    times_us = [
        start_us,
        schedule.join_us(node, round_),
        *control_us,
        schedule.data_us(other, slot + 1, round_),
        start_us + schedule.round_us,
    ]
    assert times_us == sorted(times_us)
    assert control_us[0] <= schedule.beacon_us(node, round_) < control_us[-1]


@given(SCHEDULES, IDS, IDS, SLOTS, st.integers(0, LAST_SLOT), ROUNDS)
def test_a_child_sends_in_time_for_two_nacks_before_its_parent_sends(
    schedule, child, parent, parent_slot, asked_slot, round_
):
    slot = schedule.slot_under(child, asked_slot, parent_slot)
    end_us = schedule.data_us(child, slot, round_) + schedule.nack_us(child, round_, 2)
    assert end_us + schedule.exchange_us + LEAD_US <= schedule.data_us(parent, parent_slot, round_)


@given(SCHEDULES, IDS, ROUNDS)
def test_each_attempt_has_time_to_end_before_the_next(schedule, node, round_):
    starts_us = [schedule.nack_us(node, round_, n) for n in range(1, NACKS + 1)]
    assert starts_us[0] > schedule.fragments * schedule.spacing_us
    for start_us, next_us in pairwise(starts_us):
        assert next_us - start_us > schedule.exchange_us + LEAD_US


@given(st.integers(1, 16), IDS, ROUNDS)
def test_every_frequency_exists_and_a_retry_takes_another(count, node, round_):
    schedule = schedule_for(frequencies=count)
    attempts = [schedule.data_frequency(node, round_, n) for n in range(NACKS + 1)]
    others = schedule.control_frequency(node, round_, 1), schedule.beacon_frequency(round_)
    assert {*attempts, *others} <= set(range(count))
    assert count == 1 or all(first != second for first, second in pairwise(attempts))
    assert schedule.beacon_frequency(2 * round_) == RENDEZVOUS


def test_a_sensors_retries_hop_evenly_over_the_rounds():
    used = [schedule_for().data_frequency(5, round_, 1) for round_ in range(1400)]
    assert len(set(used)) >= 7
    assert max(map(used.count, set(used))) < 1.4 * min(map(used.count, set(used)))
