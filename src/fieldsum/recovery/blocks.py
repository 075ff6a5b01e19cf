"""Covariance kept only between sensors that are summed together.

A sum ties together the errors of its sensors: if one is too high, another must be too low. Those
ties are how later sums come to tell the sensors apart, and they never leave a zone. So a matrix
over the sensors is kept as one number for each *pair* in the same *block*, in a flat array. Time
and memory then grow with the sensors times the size of a zone, and not with the square of an area.
"""

import numpy as np
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import connected_components

from fieldsum.recovery.arrays import Floats, Ints, add_up
from fieldsum.recovery.rows import Rows


class Blocks:
    """A partition of the sensors. Pair `p` is the sensors `left[p]` and `right[p]`."""

    def __init__(self, block: Ints) -> None:
        self.block = block
        self.size = np.bincount(block)
        self._order = np.argsort(block, kind="stable")
        self._start = np.cumsum(self.size) - self.size
        self._rank = ranks_within(block)
        self._width = self.size[block]
        self._first_pair = np.append(0, np.cumsum(self._width))
        self.left, place = _expand(self._width)
        self.right = self._order[self._start[block][self.left] + place]
        self.diagonal: Ints = self._first_pair[:-1] + self._rank

    def __len__(self) -> int:
        return len(self.size)

    def _pair(self, left: Ints, right: Ints) -> Ints:
        return np.asarray(self._first_pair[left] + self._rank[right])

    def total(self, by_sensor: Floats) -> Floats:
        return add_up(self.block, by_sensor, len(self))

    def totals(self, layers: Floats) -> Floats:
        """`total` for each row of `layers`."""
        return np.add.reduceat(layers[:, self._order], self._start, axis=1)

    def outer(self, by_sensor: Floats) -> Floats:
        return np.repeat(by_sensor, self._width) * by_sensor.take(self.right)

    def matrix(self, by_pair: Floats) -> csr_array:
        return csr_array((by_pair, self.right, self._first_pair), (len(self.block),) * 2)

    def pairs_from(self, sensors: Ints) -> Ints:
        """The pairs whose left sensor is one of `sensors`."""
        which, place = _expand(self._width[sensors])
        return np.asarray(self._first_pair[sensors][which] + place)

    def folded(self, by_pair: Floats) -> Floats:
        """The half of a symmetric matrix that says it all."""
        return np.asarray(by_pair[self.left <= self.right])

    def unfolded(self, half: Floats) -> Floats:
        upper = self.left <= self.right
        by_pair = np.empty(len(upper), half.dtype)
        by_pair[upper] = by_pair[self._pair(self.right[upper], self.left[upper])] = half
        return by_pair

    def regrouped(self, rows: Rows) -> "Blocks":
        """Blocks that no zone of `rows` crosses. A silent sensor stays with its old company."""
        count = len(self.block)
        silent, heard = np.flatnonzero(~rows.heard), np.flatnonzero(rows.heard)
        company = np.zeros(len(self), np.int64)
        company[self.block[silent]] = silent
        company[self.block[heard]] = heard
        zones, zone = np.unique(rows.zone, return_inverse=True)
        tails = np.append(rows.sensor, silent)
        heads = np.append(count + zone[rows.row], company[self.block[silent]])
        links = coo_array((np.ones(len(tails)), (tails, heads)), (count + len(zones),) * 2)
        block = connected_components(links, directed=False)[1][:count].astype(np.int64)
        return self if np.array_equal(block, self.block) else Blocks(block)

    def carried(self, old: "Blocks", by_old_pair: Floats) -> Floats:
        """A matrix moved over from other blocks. Sensors that were apart start uncorrelated."""
        if old is self:
            return by_old_pair
        together = old.block[self.left] == old.block[self.right]
        by_pair = np.zeros(len(self.left), by_old_pair.dtype)
        by_pair[together] = by_old_pair[old._pair(self.left[together], self.right[together])]
        return by_pair


def ranks_within(group: Ints) -> Ints:
    """For each item, how many earlier items are in its group."""
    rank = np.empty(len(group), np.int64)
    rank[np.argsort(group, kind="stable")] = _expand(np.bincount(group))[1]
    return rank


def _expand(lengths: Ints) -> tuple[Ints, Ints]:
    """Runs of these lengths, laid end to end: each item's run, and its place in that run."""
    run = np.repeat(np.arange(len(lengths)), lengths)
    return run, np.arange(len(run)) - (np.cumsum(lengths) - lengths)[run]
