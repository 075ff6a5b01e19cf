"""Recognising a channel on which one sensor may hold most of a sum, such as the flow of rivers.

The filter takes neighbours to differ by about the same amount everywhere, and shares out evenly
what it cannot place. So its own belief never looks lopsided, and only the bare sums can tell.
Readings that are crowded at one end, their *base*, can only differ widely from their neighbours if
a few of them are far from it. The sign is therefore the scatter, over the mean distance from there.

The constants are chosen in journal/a-long-tail.md.
"""

from dataclasses import dataclass
from typing import Self

import numpy as np
from scipy.spatial import KDTree

from fieldsum.recovery.arrays import Floats
from fieldsum.recovery.probes import NEAREST, Probes
from fieldsum.recovery.rows import Rows

SIGNS_FOR_HEARD, SIGNS_FOR_SILENT = (0.7, 1.05), (0.85, 1.2)
"""Where allowing for it begins, and is full. A bell curve gives about a half, and an exponential
curve about one. A false alarm about the heard is the cheaper, as steering then cuts their zones."""
RAIL_SIGN = 0.42
"""From here the rail is taken as the base, since a few pieces can point to the wrong side."""
DOUBTFUL_PIECES = 4
"""A few pieces may all miss the tail, so the sign at the rail gains this over their number."""
SIGN_RISE, SIGN_FALL = 0.5, 0.1
"""It is slow to fade, as the sensor that gave it may merely have gone unheard."""
BASE_MARGIN = 0.5
"""Single sensors may lie this much further from the mean than the most extreme piece does."""
STRANGER_GAIN = 10
"""A sensor that was never heard may outdo all those that were by this much."""
FEWEST_PIECES = 3


@dataclass(frozen=True)
class Lopsided:
    sign: float
    """The scatter over the mean distance from `base`, smoothed over rounds. 0 until it is seen."""
    base: float
    """The reading at which the sensors are crowded."""
    most: Floats
    """By sensor, its distance from `base` if it held all of the last piece that it was in, or NaN.
    While it is silent, this grows in proportion to the sums that are heard."""

    @classmethod
    def unknown(cls, count: int) -> Self:
        return cls(0.0, 0.0, np.full(count, np.nan))

    @property
    def for_heard(self) -> float:
        """From 0 to 1: how far the bounds should allow for it."""
        return float(np.interp(self.sign, SIGNS_FOR_HEARD, [0, 1]))

    @property
    def for_silent(self) -> float:
        return float(np.interp(self.sign, SIGNS_FOR_SILENT, [0, 1]))

    @property
    def reach(self) -> Floats:
        """`most`, for those that were never heard too."""
        return np.nan_to_num(self.most, nan=STRANGER_GAIN * np.fmax.reduce(self.most, initial=0))

    def after(self, probes: Probes, pieces: Rows, levels: Floats) -> Self:
        """With one more round's pieces, given the `levels` that were believed in the last."""
        if len(pieces) < FEWEST_PIECES:
            return self
        sign, base = _sign_and_base(probes, pieces)
        if self.sign:  # The fewer sensors are heard, the less it moves.
            rate = pieces.heard.mean() * (SIGN_RISE if sign > self.sign else SIGN_FALL)
            sign = float(self.sign + rate * (sign - self.sign))
        held = np.abs(pieces.value - base * pieces.size)
        before = np.abs(pieces.total(levels[pieces.sensor] - base))
        grown = self.most * _growth(before, held, probes.scale.step)
        most = np.where(pieces.heard, held[pieces.row_of], grown)
        return type(self)(sign, base, np.minimum(most, probes.scale.span))


def _growth(before: Floats, now: Floats, step: float) -> float:
    """The median piece may be a dry bed, and the total one steady river. Either can hide a rise."""
    typical = np.median((now + step) / (before + step))
    return float(max(typical, (now.sum() + step) / (before.sum() + step)))


def _sign_and_base(probes: Probes, pieces: Rows) -> tuple[float, float]:
    """The readings may be crowded at the channel's limit, its *rail*, or at their own edge."""
    means, scale = pieces.value / pieces.size, probes.scale
    mean, grain = float(means.mean()), max(scale.step, float(np.mean(pieces.slack / pieces.size)))
    squares = (means - _surroundings(probes, pieces, means)) ** 2
    edge = min(means.min() - mean, means.max() - mean, key=abs)
    rail = min(scale.low - mean, scale.high - mean, key=abs)
    at_edge = np.sqrt(squares.mean()) / (abs(edge) + grain)
    # Large pieces hide a tail, but their sensors scatter sqrt(n) times as much as they do.
    at_rail = np.sqrt((squares * pieces.size).mean()) / (abs(rail) + grain)
    at_rail *= 1 + DOUBTFUL_PIECES / len(pieces)
    base = mean + (rail if at_rail > RAIL_SIGN else (1 + BASE_MARGIN) * edge)
    return float(max(at_edge, at_rail)), float(np.clip(base, scale.low, scale.high))


def _surroundings(probes: Probes, pieces: Rows, means: Floats) -> Floats:
    """For each piece, the median of those nearest to it, so that a storm's edge is no tail."""
    centres = np.column_stack([pieces.total(axis[pieces.sensor]) for axis in probes.xy.T])
    centres /= pieces.size[:, None]
    near = KDTree(centres).query(centres, min(NEAREST + 1, len(pieces)))[1]
    return np.asarray(np.median(means[near], axis=1))
