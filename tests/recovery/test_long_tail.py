"""Channels on which one sensor may hold most of a sum, such as the flow of rivers."""

import numpy as np
import pytest

from tests.recovery.plot import SPACING_M, Plot, holds

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

ALL_BUT_THE_RIVER = (SPACING_M, 0, 4 * SPACING_M, 4 * SPACING_M)
"""The first zone, less the column in which its great river is."""


def rivers() -> tuple[Plot, np.ndarray]:
    """A plot, and flows of which the greatest is at its first sensor."""
    plot = Plot()
    plot.usual = np.zeros(plot.count)
    flows = plot.rng.lognormal(1, 1.5, plot.count).clip(max=100)
    flows[0] = 150
    return plot, flows


def test_a_rise_in_a_sum_may_be_all_that_of_one_great_river_across_the_border():
    plot, flows = rivers()
    for _ in range(12):
        plot.advance(plot.read(flows), pieces=4)
    for gain in np.linspace(1, 4, 25):
        readings = plot.read(flows * gain)
        answer = plot.ask(plot.advance(readings, pieces=1), box=ALL_BUT_THE_RIVER)
        assert abs(answer.value - readings[plot.inside(ALL_BUT_THE_RIVER)].mean()) <= answer.bound


@pytest.mark.parametrize(("base", "direction"), [(0, 1), (250, 1), (600, -1), (350, -1)])
def test_a_long_tail_is_recognised_wherever_it_starts_and_whichever_way_it_points(base, direction):
    plot, flows = rivers()
    plot.zone = np.arange(plot.count) // 2
    for _ in range(6):
        readings = plot.read(base + 2 * direction * flows)
        view = plot.advance(readings, pieces=1)
    beside_the_river = (0, SPACING_M, SPACING_M, 2 * SPACING_M)
    assert holds(plot.ask(view, box=beside_the_river), readings[1])


def test_small_streams_are_not_counted_as_floods_for_sharing_a_sum_with_a_river():
    plot, flows = rivers()
    for _ in range(6):
        readings = plot.read(flows)
        answer = plot.ask(plot.advance(readings, pieces=1), aggregate="count_above", threshold=1.0)
        assert abs(answer.value - np.sum(readings > 1.05)) <= answer.bound


def test_a_sensor_that_was_never_heard_may_be_the_greatest_river_of_all():
    plot, flows = rivers()
    readings = plot.read(np.append(600, flows[1:]))
    for _ in range(3):
        view = plot.advance(readings, silent=np.arange(plot.count) == 0)
    assert holds(plot.ask(view), readings.mean())


def test_a_great_river_that_falls_silent_may_rise_in_proportion_to_the_streams():
    plot, flows = rivers()
    flows = np.append(100, flows[1:] / 10)
    plot.zone = np.arange(plot.count) // 2
    for _ in range(6):
        plot.advance(plot.read(flows), pieces=4)
    for gain in np.linspace(1, 6, 6):
        readings = plot.read(flows * gain)
        view = plot.advance(readings, silent=np.arange(plot.count) == 0, pieces=4)
    box = (0, 0, 2 * SPACING_M, 2 * SPACING_M)
    assert holds(plot.ask(view, box=box), readings[plot.inside(box)].mean())


def test_an_even_field_under_the_edge_of_a_storm_is_not_taken_for_a_long_tail():
    plot = Plot().settle()
    for _ in range(6):
        view = plot.advance(plot.read(150 * (plot.column < 4)), pieces=4)
    assert plot.ask(view, box=(2500, 2500, 3900, 3900), max_error=0.3).status == "ok"
