"""The measurement step of a Kalman filter, for every block at once.

With H the rows, P the covariance of the readings and R that of the rounding, the sums have the
covariance S = H P H' + R = L L'. All else follows from the whitened rows W = inv(L) H and the
whitened innovation z = inv(L) (sums - H mean), as in Rasmussen and Williams 2006, algorithm 2.1:

    mean += P W' z            P -= (P W')(P W')'            z'z is chi-squared if the model is right

No row crosses a block, so the k-th rows of all blocks fit in one vector over the sensors, called a
*layer*. Whitening is then Gram-Schmidt on a few layers, in the inner product that P defines.
"""

import numpy as np

from fieldsum.recovery.arrays import Floats
from fieldsum.recovery.blocks import Blocks, ranks_within
from fieldsum.recovery.rows import Rows

JITTER = 1e-6
"""No sum is taken as quite exact, so that floating point cannot carry a variance below zero."""


class Innovation:
    """What a round's sums say that a prediction of the readings did not."""

    def __init__(self, blocks: Blocks, rows: Rows, mean: Floats, covariance: Floats) -> None:
        self.blocks = blocks
        block = np.zeros(len(rows), np.int64)
        block[rows.row] = blocks.block[rows.sensor]
        layer = ranks_within(block)
        depth = int(layer.max(initial=-1)) + 1
        self.rows_in = np.bincount(block, minlength=len(blocks))
        self._rows = np.zeros((depth, len(mean)))
        self._rows[layer[rows.row], rows.sensor] = rows.coefficient
        self._whitened = np.zeros((depth, len(blocks)))
        self._whitened[layer, block] = rows.residual(mean)
        # Rounding is uniform. A block with no row in a layer has 0 = 0 there, give or take 1.
        rounding = np.ones((depth, len(blocks)))
        size = rows.total(covariance[blocks.diagonal][rows.sensor])
        rounding[layer, block] = rows.slack**2 / 3 + JITTER * size
        self._rounding = self._whiten(covariance, rounding)

    def _whiten(self, covariance: Floats, rounding: Floats) -> Floats:
        """Returns the share of each whitened row's variance that is rounding."""
        blocks, rows, whitened = self.blocks, self._rows, self._whitened
        depth = len(rows)
        reach = self._reach(covariance)
        # `errors` holds each whitened row's share of each rounding.
        errors = np.zeros((depth, depth, len(blocks)))
        errors[np.arange(depth), np.arange(depth)] = np.sqrt(rounding)
        for k in range(depth):
            if k:
                overlap = blocks.totals(rows[:k] * reach[k])
                by_sensor = overlap[:, blocks.block]
                rows[k] -= np.einsum("ls,ls->s", by_sensor, rows[:k])
                reach[k] -= np.einsum("ls,ls->s", by_sensor, reach[:k])
                whitened[k] -= np.einsum("lb,lb->b", overlap, whitened[:k])
                errors[k] -= np.einsum("lb,lmb->mb", overlap, errors[:k])
            length = np.sqrt(blocks.total(rows[k] * reach[k]) + (errors[k] ** 2).sum(axis=0))
            whitened[k] /= length
            errors[k] /= length
            rows[k] /= length[blocks.block]
            reach[k] /= length[blocks.block]
        return np.asarray((errors**2).sum(axis=1))

    def update(self, covariance: Floats) -> tuple[Floats, Floats]:
        """What the sums add to the mean of something, and take from its covariance.

        `covariance` is also that of the thing with the readings.
        """
        reach = self._reach(covariance)
        explained = np.zeros(len(covariance))
        for layer in reach:
            explained += self.blocks.outer(layer)
        return self._combined(reach), explained

    def _reach(self, covariance: Floats) -> Floats:
        """(P W')', a layer to a row."""
        return np.ascontiguousarray((self.blocks.matrix(covariance) @ self._rows.T).T)

    def _combined(self, layers: Floats) -> Floats:
        return np.asarray(np.einsum("ls,ls->s", layers, self._whitened[:, self.blocks.block]))

    def misfit(self) -> Floats:
        """By block. If the model is right, chi-squared on `rows_in` degrees of freedom."""
        return np.asarray((self._whitened**2).sum(axis=0))

    def shift(self) -> tuple[Floats, Floats]:
        """The one change to all of a block's readings that fits best, and its precision."""
        response = self.blocks.totals(self._rows)
        precision = (response**2).sum(axis=0)
        pull = (response * self._whitened).sum(axis=0)
        return np.divide(pull, precision, np.zeros(len(pull)), where=precision > 0), precision

    def contrasts(self) -> tuple[Floats, Floats]:
        """By layer and block, once the shift is taken out: the misfit, and what it should be."""
        response, (shift, precision) = self.blocks.totals(self._rows), self.shift()
        asked = np.arange(len(response))[:, None] < self.rows_in
        expected = asked - response**2 / precision.clip(np.finfo(float).tiny)
        return (self._whitened - shift * response) ** 2, expected

    def novelty(self, noise: float) -> Floats:
        """By layer and block, the share of a row's variance that is neither noise nor rounding.

        It is near 1 for a new question, and small for one that earlier sums have all but answered.
        """
        return 1 - self._rounding - noise * self.blocks.totals(self._rows**2)

    def missing_variance(self) -> Floats:
        """By block, the variance that each reading must gain to make the misfit ordinary.

        It is exact for a block of one row, and one scoring step towards the answer otherwise.
        """
        misfit = self.misfit()
        slope = self.blocks.total(self._combined(self._rows) ** 2)
        excess = misfit * np.maximum(misfit - self.rows_in, 0)
        return np.asarray(np.divide(excess, slope, np.zeros(len(slope)), where=slope > 0))
