"""Which sensors of a branch share a sum.

If a sum holds `a` members of a target and `b` others, it leaves the members' total uncertain by
`ab / (a + b)` readings' variance. Summed over targets, each scaled by its sensitivity, that is
exactly what Ward's method (1963) minimises when a sensor's coordinates are its sensitivities. So
zones are Ward clusters: slivers that no query would miss merge first, and a frame that is too small
for all the zones loses the least valuable borders. Position is added to keep zones compact.
journal/choosing-zones.md has the measurements.
"""

import numpy as np
from scipy.cluster.hierarchy import fcluster, ward
from scipy.cluster.vq import vq
from scipy.sparse import csr_array

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.protocol.recipe import MAX_ZONES

BORDER_WORTH = 2e-3
"""A border earns a sum if it saves this much variance, in units of allowed error squared."""
TILE_SENSORS, TILE_ZONE = 40, 16
"""Queries aside, zones of `TILE_ZONE` stay apart if there is room for `TILE_SENSORS` between."""
LARGE_ZONE = 64
"""Recovery's work grows with the square of a zone, so larger ones are split if there is room."""
MAX_CLUSTERED = 1200
"""Ward's method takes quadratic time, so a larger branch is zoned from a sample."""


class Zoning:
    """Every way to zone one channel of one branch, from one zone to many."""

    def __init__(self, sensitivity: csr_array, xy: Floats, ground_a_sensor_m2: float) -> None:
        targets, column = np.unique(sensitivity.indices, return_inverse=True)
        self._points = np.zeros((len(xy), len(targets) + 2))
        row = np.repeat(np.arange(len(xy)), np.diff(sensitivity.indptr))
        self._points[row, column] = sensitivity.data
        scale = np.sqrt(2 * BORDER_WORTH / (TILE_ZONE * TILE_SENSORS * ground_a_sensor_m2))
        self._points[:, -2:] = (xy - xy[:1]) * scale
        self._stride = 1 + len(xy) // MAX_CLUSTERED
        self._merges = ward(self._points[:: self._stride]) if len(xy) > 1 else np.zeros((0, 4))

    @property
    def worth(self) -> Floats:
        """Of each border that earns a sum."""
        worth: Floats = self._merges[:, 2] ** 2 / 2 * self._stride
        too_large = np.logical_or.accumulate(self._merges[:, 3] * self._stride > LARGE_ZONE)
        return worth[(worth > BORDER_WORTH) | too_large][1 - MAX_ZONES :]

    def zones(self, borders: int) -> Ints:
        """Each sensor's zone, numbered in order of first appearance."""
        if not borders:
            return np.zeros(len(self._points), np.int64)
        label = fcluster(self._merges, borders + 1, "maxclust")
        if self._stride > 1:
            sample = self._points[:: self._stride]
            centres = np.array([sample[label == each].mean(axis=0) for each in np.unique(label)])
            label = vq(self._points, centres)[0]
        _, first, zone = np.unique(label, return_index=True, return_inverse=True)
        return np.argsort(np.argsort(first))[zone]


def share_borders(zonings: list[Zoning], borders: int) -> list[Ints]:
    """Zones for the branches and channels that share a frame, keeping the best `borders`."""
    worths = [zoning.worth for zoning in zonings]
    owner = np.repeat(np.arange(len(zonings)), [len(worth) for worth in worths])
    best = np.argsort(-np.concatenate(worths), kind="stable")[: max(borders, 0)]
    kept = np.bincount(owner[best], minlength=len(zonings)).tolist()
    return [zoning.zones(count) for zoning, count in zip(zonings, kept, strict=True)]
