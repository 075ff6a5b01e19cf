"""All that routing needs to know about the sensors of one tree."""

from dataclasses import dataclass

import numpy as np

from fieldsum.planner.arrays import Flags, Floats, Ints
from fieldsum.planner.energy import BYTES_A_SUM, Tariff
from fieldsum.planner.trees.links import Links

KIND_SIZE = 16
"""About how many sensors of one kind it takes to earn a zone."""


@dataclass(frozen=True, eq=False)
class Terrain:
    """Sensors are numbered from 0. The base comes last, with the number `size`."""

    links: Links
    """Only those that may be used: a host's sensors never send through a guest's."""
    xy: Floats
    base_xy: Floats
    is_guest: Flags
    probe_mc: Floats
    """What its probes would cost a busy relay, which spares them if the queries allow."""
    carries: Flags
    """By channel, then sensor: whether it has the probe."""
    own_bytes: Floats
    """What a sensor adds to every frame above it, zones aside."""
    kind: Ints
    """Sensors that no query tells apart are of one kind."""
    tariff: Tariff
    max_roots: int
    easy_hops: int
    """The depth that the round has time for."""

    @property
    def size(self) -> int:
        return len(self.xy)

    def branch_bytes(self, branch: Ints, count: int) -> Floats:
        """Roughly what each branch adds to its root's frame. A sensor of branch -1 is in none."""
        placed, kinds = np.flatnonzero(branch >= 0), self.kind.max() + 1
        pairs, sizes = np.unique(branch[placed] * kinds + self.kind[placed], return_counts=True)
        zones = np.bincount(pairs // kinds, np.minimum(sizes / KIND_SIZE, 1), count)
        own = np.bincount(branch[placed], self.own_bytes[placed], count)
        return (BYTES_A_SUM * zones + own).astype(np.float64)
