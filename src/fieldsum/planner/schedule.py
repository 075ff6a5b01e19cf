"""When, and on which frequency, each sensor sends and listens.

Slots are given out from the base downward, each as late as leaves its subtree time. Doors are given
out in the same order, each as early as it can be, so that news crosses a tree in one round. Sets of
ticks are integers, with bit `t` for tick `t`. journal/timing-a-round.md chose the constants.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.shape import BASE, Shape
from fieldsum.planner.timing import (
    AMPLE_PERIODS,
    LEAST_PERIOD,
    PHASE_TICKS,
    first_door,
    first_slot,
    last_door,
)
from fieldsum.planner.trees.links import Links
from fieldsum.protocol.plan import Air, Tree
from fieldsum.site import Site

DOOR_GAP = 2
"""The fewest ticks from a parent's door to its child's."""
HEAVY_SUBTREE, GAP_GROWTH = 60, 0.5
"""Spare time is shared by this power of a subtree's size, up to this size."""
LIKELY_ATTEMPTS = 3
"""Later ones are too rare to be worth keeping apart."""
MAX_RIVALS = 64
"""The nearest sensors on its frequency whose slots a sensor keeps clear of."""


class _Attempts(NamedTuple):
    first: int
    likely: int


class Scheduler:
    """Remembers what it has given out, so that trees keep clear of each other."""

    def __init__(self, site: Site, links: Links, air: Air) -> None:
        self._air = air
        xy = np.column_stack([site.x_m, site.y_m])[: site.sensor_count]
        self.frequency = np.empty(len(xy), np.int64)
        self.frequency[KDTree(xy, leafsize=1).indices] = np.arange(len(xy)) % air.frequencies
        self._rivals = _find_rivals(xy, self.frequency, links)
        self._home_attempts: dict[int, _Attempts] = {}
        self._own_doors = [0] * site.node_count
        self._busy_doors = [0] * site.node_count

    def slots(self, tree: Tree, shape: Shape) -> Ints:
        """Each row's slot.

        Roots go last in the round, a tick apart. Any other sensor wants a slot some whole periods
        before its parent's, and gets the nearest that is out of phase with its family. If there is
        a choice, it also avoids the attempts of *rivals*: sensors within earshot on the same
        frequency.
        """
        # A refuge tree replaces the home trees around it, so it need keep clear only of itself.
        used = self._home_attempts if tree.guest is None else {}
        period, start = tree.period, first_slot(self._air)
        weight = np.minimum(shape.size / HEAVY_SUBTREE, 1) ** GAP_GROWTH
        share, hops = (weight / shape.height(weight)).tolist(), shape.hops_down.tolist()
        # Light subtrees take no more time than they need: late slots make them fit to adopt.
        worth = (1 + np.ceil(AMPLE_PERIODS * weight)).astype(np.int64).tolist()
        phase, likely = _comb(period, tree.closing // period + 2), _comb(period, LIKELY_ATTEMPTS)
        last_slot = tree.closing - period * (tree.attempts - 1) - 1
        sensors, aboves = shape.sensors.tolist(), shape.above.tolist()
        # The phases of each row and its children, and those of its grandchildren.
        slot, family, overheard = [0] * len(shape), [0] * len(shape), [0] * len(shape)

        latest = tree.closing - 1 - (tree.base_attempts - 1) * tree.base_period
        for turn, row in enumerate(sorted(shape.roots.tolist(), key=lambda row: -hops[row])):
            slot[row] = max(latest, len(shape.roots)) - turn
            family[row] = phase << slot[row] % period
            attempts = _comb(tree.base_period, LIKELY_ATTEMPTS)
            used[sensors[row]] = _Attempts(1 << slot[row], attempts << slot[row])

        for row in np.argsort(shape.depth, kind="stable")[len(shape.roots) :].tolist():
            above, beyond = aboves[row], aboves[aboves[row]]
            gap, leeway = _gap(tree, slot[above] - start, hops[row], share[row], worth[row])
            wanted = max(0, min(slot[above] - gap, last_slot))
            rivals = self._rivals_attempts(sensors[row], used, period)
            window = _span(wanted - leeway, wanted)
            clear = -1 if beyond == BASE else ~overheard[beyond] & ~family[beyond]
            # Where sensors huddle, it goes early rather than collide, if its subtree has time.
            ample = start + (hops[row] - 1) * (worth[row] * period + PHASE_TICKS)
            roomy = window | _span(ample, wanted)
            anywhere = _span(0, max(slot[above] - 1, LEAST_PERIOD))
            choices = (
                roomy & clear & ~rivals.likely,
                window & clear & ~rivals.first,
                roomy & ~rivals.first,
            )
            free = (ticks & ~family[above] for ticks in (*choices, window, anywhere))
            slot[row] = _nearest(next(filter(None, free), 1), wanted)
            family[row] = phase << slot[row] % period
            family[above] |= family[row]
            if beyond != BASE:
                overheard[beyond] |= family[row]
            used[sensors[row]] = _Attempts(1 << slot[row], likely << slot[row])
        return np.array(slot, np.int64)

    def _rivals_attempts(
        self, sensor: int, used: Mapping[int, _Attempts], period: int
    ) -> _Attempts:
        """The slots at which its first attempt, or any likely one, would meet a rival's."""
        first = theirs = likely = 0
        for rival in self._rivals[sensor]:
            if attempts := used.get(rival):
                first, theirs = first | attempts.first, theirs | attempts.likely
        for attempt in range(LIKELY_ATTEMPTS):
            likely |= theirs >> attempt * period
        return _Attempts(first, likely)

    def doors(self, tree: Tree, shape: Shape) -> Ints:
        """A sensor is busy at its own doors and its children's, in whichever tree they are."""
        opening = first_door(self._air)
        last = last_door(self._air) - opening
        own, busy = self._own_doors, self._busy_doors
        busy[tree.base] = 0
        below = (shape.hops_down - 1).tolist()
        sensors, aboves = shape.sensors.tolist(), shape.above.tolist()
        door = [0] * (len(shape) + 1)
        for row in np.lexsort((-shape.hops_down, shape.depth)).tolist():
            sensor, above = sensors[row], aboves[row]
            parent = tree.base if above == BASE else sensors[above]
            rivals = 0
            for rival in self._rivals[sensor]:
                rivals |= own[rival]
            free = _span(1, last) & ~busy[sensor] & ~busy[parent]
            later = free & _span(door[above] + DOOR_GAP, last)
            unhurried = later & _span(0, last - (DOOR_GAP + 1) * below[row])
            # Where a round is too short for all this, news takes more than one to cross the tree.
            choices = (unhurried & ~rivals, later, free & ~rivals, free, 2 << sensor % last)
            door[row] = _nearest(next(filter(None, choices)), 0)
            own[sensor] |= 1 << door[row]
            busy[sensor] |= 1 << door[row]
            busy[parent] |= 1 << door[row]
        return opening + np.array(door[:-1], np.int64)


def _gap(tree: Tree, room: int, hops: int, share: float, most_periods: int) -> tuple[int, int]:
    """Ticks from a slot to its parent's, and how many more may be taken to avoid a collision.

    Only attempts that end before the parent's slot save it from being late, so a gap is whole
    periods and a little. Every hop below is promised one period, and the rest is shared by weight.
    """
    period = tree.period
    spare = room - hops * (period + PHASE_TICKS)
    if spare < 0:
        return max(1, room // hops - 1), 1
    periods = min(
        1 + round(spare * share / period), 1 + spare // period, tree.attempts - 1, most_periods
    )
    return periods * period + 2, min(period - 3, max(PHASE_TICKS, spare // hops))


def _find_rivals(xy: Floats, frequency: Ints, links: Links) -> list[list[int]]:
    """The sensors on each one's frequency that could be heard at either end of its link."""
    radius_m = links.reach_m + (np.quantile(links.length_m, 0.99) if len(links.child) else 0)
    rivals: list[list[int]] = [[] for _ in xy]
    for each in np.unique(frequency):
        sensors = np.flatnonzero(frequency == each)
        near = KDTree(xy[sensors]).query(xy[sensors], MAX_RIVALS, distance_upper_bound=radius_m)[1]
        found = near < len(sensors)
        ids = sensors[near[found]].tolist()
        stops = found.sum(axis=1).cumsum().tolist()
        for sensor, start, stop in zip(sensors.tolist(), [0, *stops], stops, strict=False):
            rivals[sensor] = ids[start:stop]
    return rivals


def _span(first: int, last: int) -> int:
    """The set of ticks from `first` to `last`."""
    first = max(first, 0)
    return (1 << last + 1) - (1 << first) if first <= last else 0


def _comb(period: int, teeth: int) -> int:
    """The set of so many ticks from 0, a period apart."""
    return sum(1 << period * tooth for tooth in range(teeth))


def _nearest(ticks: int, wanted: int) -> int:
    """The tick of the set that is nearest to the one wanted."""
    earlier, later = ticks & (1 << wanted) - 1, ticks >> wanted
    before, after = earlier.bit_length() - 1, wanted + (later & -later).bit_length() - 1
    return after if later and (not earlier or after - wanted <= wanted - before) else before
