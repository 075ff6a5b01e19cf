"""Telling a breach from a failed link, by how the silence came about."""

from dataclasses import replace

import numpy as np

from fieldsum.recovery.probes import Probes, Scale
from fieldsum.recovery.tracking.belief import Belief
from fieldsum.recovery.tracking.fears import NO_OMENS, Fears
from fieldsum.recovery.tracking.silence import Silence

COUNT, SPREAD = 40, 4.0


def feared(silent_rounds: list[int], surprised: list[int]) -> float:
    """The least drift among the first sensors of a row, which have been silent so long."""
    probes = Probes(np.column_stack([np.arange(COUNT), np.zeros(COUNT)]), Scale(0, 60, 0.1))
    rounds = np.pad(silent_rounds, (0, COUNT - len(silent_rounds)))
    struck = np.isin(np.arange(COUNT), surprised)
    silence = replace(Silence.none(np.zeros(COUNT)), rounds=rounds, struck=struck)
    belief = Belief.independent(np.full(COUNT, 20.0), np.ones(COUNT))
    drift = Fears(probes, silence, SPREAD, NO_OMENS).drift(belief, np.zeros(COUNT))
    return float(drift[rounds > 0].min())


def test_sensors_that_fall_silent_all_at_once_are_behind_a_failed_link():
    assert feared([4, 4, 4], surprised=[0]) < SPREAD / 100


def test_sensors_that_fall_silent_one_by_one_with_no_surprise_are_not_feared():
    assert feared([4, 3, 2], surprised=[]) < SPREAD / 100


def test_a_silence_that_grows_once_after_a_surprise_is_feared_unless_a_front_surprised_others():
    assert feared([2, 1, 1], surprised=[0]) > SPREAD
    assert feared([2, 1, 1], surprised=[0, 20, 21]) < SPREAD / 100


def test_a_silence_that_keeps_growing_after_a_surprise_is_feared_even_at_a_front():
    assert feared([4, 3, 2], surprised=[0, 20, 21]) > SPREAD
