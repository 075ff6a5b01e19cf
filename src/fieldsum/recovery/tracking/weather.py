"""How the field moved in one round, read from that round's own sums.

Each heard block shows how far its readings moved together. Between blocks the movement is taken
to be smooth, and the doubt about it is how much the nearby blocks disagree. So the variances of
the filter are today's: they rise in the round in which a storm arrives, and only where it is.
The constants are chosen in journal/recovering-the-field.md.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from fieldsum.recovery.arrays import Flags, Floats, Ints
from fieldsum.recovery.probes import Probes
from fieldsum.recovery.tracking.kalman import Innovation

NEIGHBOURS = 8
LONE_SIGMAS = 2.0
"""How far a block may move beyond all its neighbours and still speak for the weather."""
_MEDIAN_OF_CHI_SQUARED = 0.455


class Shifts(NamedTuple):
    """For each heard block: where it is, how far it moved beyond the forecast, and how surely."""

    xy: Floats
    shift: Floats
    variance: Floats


class Weather(NamedTuple):
    change: Floats
    """At each sensor, the movement of its surroundings beyond the forecast."""
    variance: Floats
    """How far the movement at that very place may be from it."""
    local: Floats
    """The size of the movement that most of the blocks around do not share."""
    roughness: float
    """Variance between neighbouring blocks over what noise explains; NaN if too few to tell."""


def read_weather(probes: Probes, news: Innovation, heard: Flags) -> Weather:
    """`news` holds the sums against the forecast."""
    shift, precision = news.shift()
    seen, blocks = precision > 0, news.blocks
    if not seen.any():
        still = np.zeros(len(probes))
        return Weather(still, still, still, np.nan)
    centres = blocks.totals(probes.xy.T * heard)[:, seen] / blocks.total(1.0 * heard)[seen]
    shifts = Shifts(centres.T, shift[seen], 1 / precision[seen])
    return _interpolate(probes.xy, shifts, probes.spacing_m)


def _interpolate(xy: Floats, seen: Shifts, spacing_m: float) -> Weather:
    tree = KDTree(seen.xy)
    count = min(NEIGHBOURS, len(seen.xy))
    shift, roughness = seen.shift, np.nan
    if len(seen.xy) > NEIGHBOURS // 2:
        distance, others = tree.query(seen.xy, range(2, min(count + 1, len(seen.xy)) + 1))
        weight = _weights(distance, others, seen, spacing_m)
        apart = seen.shift - (weight * seen.shift[others]).sum(axis=1)
        expected = seen.variance + (weight**2 * seen.variance[others]).sum(axis=1)
        roughness = float(np.median(apart**2 / expected)) / _MEDIAN_OF_CHI_SQUARED
        # One spiking probe moves one block, and must not look like rain to those around it.
        margin = LONE_SIGMAS * np.sqrt(seen.variance)
        around = seen.shift[others]
        shift = np.clip(shift, around.min(axis=1) - margin, around.max(axis=1) + margin)
    distance, near = tree.query(xy, range(1, count + 1))
    weight = _weights(distance, near, seen, spacing_m)
    shift, unsure = shift[near], seen.variance[near]
    change = (weight * shift).sum(axis=1)
    # Yamamoto 2000, interpolation variance. Flatter weights keep one near block from hiding it.
    flat = np.sqrt(weight)
    flat /= flat.sum(axis=1, keepdims=True)
    disagreement = (flat * ((shift - change[:, None]) ** 2 - unsure)).sum(axis=1)
    noise = (weight**2 * unsure).sum(axis=1)
    variance = np.maximum(disagreement, 0) + noise + change**2 / count**2
    # The two middle values add up to twice the median, and are quicker to find.
    middle = np.sort(np.abs(shift), axis=1)[:, [(count - 1) // 2, count // 2]]
    widespread = middle.sum(axis=1) + 2 * LONE_SIGMAS * np.sqrt(noise)
    return Weather(change, variance, np.maximum(np.abs(change) - widespread, 0), roughness)


def _weights(distance: Floats, near: Ints, seen: Shifts, spacing_m: float) -> Floats:
    """Near blocks count for more, and so do those whose shift is known better than most."""
    ordinary = np.median(seen.variance) + np.median(seen.shift**2)
    weight = (1 + (distance / (2 * spacing_m)) ** 2) ** -2 / (seen.variance[near] + ordinary)
    return np.asarray(weight / weight.sum(axis=1, keepdims=True))
