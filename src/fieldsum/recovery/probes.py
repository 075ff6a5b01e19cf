"""What is known of a channel's probes before any reading: where they are, and what they can say.

See journal/recovering-the-field.md.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.spatial import KDTree

from fieldsum.recovery.arrays import Floats, Ints
from fieldsum.recovery.blocks import Blocks

NEAREST = 8
LIKENESS_SPACINGS = 3
"""The distance, in probe spacings, over which errors in the weather are alike."""


@dataclass(frozen=True)
class Scale:
    """A reading is `low` plus a whole number of `step`, and at most `high`."""

    low: float
    high: float
    step: float

    @property
    def span(self) -> float:
        return self.high - self.low

    @property
    def middle(self) -> float:
        return (self.low + self.high) / 2

    def furthest_from(self, value: Floats) -> Floats:
        return np.asarray(np.maximum(value - self.low, self.high - value))


@dataclass(frozen=True, eq=False)
class Probes:
    xy: Floats
    scale: Scale

    def __len__(self) -> int:
        return len(self.xy)

    @cached_property
    def nearest(self) -> Ints:
        """For each probe, those nearest to it, itself included."""
        nearest = KDTree(self.xy).query(self.xy, range(1, min(NEAREST + 1, len(self)) + 1))[1]
        return np.asarray(nearest, np.int32)

    @cached_property
    def spacing_m(self) -> float:
        """The side of the square that a typical probe has to itself."""
        radius = np.linalg.norm(self.xy - self.xy[self.nearest[:, -1]], axis=1)
        return max(1.0, float(np.median(radius) * np.sqrt(np.pi / self.nearest.shape[1])))

    def likeness(self, blocks: Blocks) -> Floats:
        """By pair, the correlation of anything that varies smoothly from place to place."""
        x, y = self.xy.T / (LIKENESS_SPACINGS * self.spacing_m)
        across, along = x[blocks.left] - x[blocks.right], y[blocks.left] - y[blocks.right]
        return np.asarray(np.exp(-np.sqrt(across**2 + along**2)))
