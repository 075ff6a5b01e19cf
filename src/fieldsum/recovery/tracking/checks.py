"""Holding a prediction against sums that it has not seen.

A zone is dealt into pieces afresh each round, so the differences between its pieces are random
projections of the prediction's error. Their size measures that error, whatever its cause (Ward
2009). The zone's total is left out of that measure, as the weather was read from it. So is a row
that comes in every round, such as one side of a cut: fitting that well says nothing of the rest.

See journal/bounds-that-hold.md.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import chdtri

from fieldsum.recovery.arrays import Flags, Floats
from fieldsum.recovery.tracking.kalman import Innovation

SURPRISE = 1e-3
"""A block fails if a right model would fit as badly less often than this."""
STALE, FRESH = 0.55, 0.8
"""The novelty up to which a row is no check, and from which it is a whole one. A row that
was asked last round has at most a half: it is then known as well as its noise allows."""
BLOCK_TRUST = 5.0
"""For how many of a block's own checks the verdict of the whole area counts."""


class Findings(NamedTuple):
    checked: Flags
    """By sensor: its block had a sum."""
    missing: Floats
    """By sensor: the variance that it lacks, if its block failed, and otherwise 0."""
    jump: Floats
    """By block: how far a single probe would have had to jump to fail it so, or 0."""
    misfit: Floats
    checks: Floats
    """By block: `misfit` is chi-squared on this many degrees of freedom, if all is well."""

    def factors(self, overall: float) -> Floats:
        """By block, what to multiply its variances by, if the area's need `overall`."""
        factors = (BLOCK_TRUST * overall + self.misfit) / (BLOCK_TRUST + self.checks)
        # Good news from other blocks is no reason to trust one that has not been checked.
        return np.asarray(np.maximum(factors, 1 - self.checks))


def check(news: Innovation, heard: Flags, novelty: Floats) -> Findings:
    """`novelty` is that of the rows to the last round's belief."""
    blocks, rows, misfit = news.blocks, news.rows_in, news.misfit()
    limit = chdtri(np.arange(rows.max() + 1).clip(1), SURPRISE)[rows]
    missing = np.where(misfit > limit, news.missing_variance(), 0)
    jump = np.sqrt(missing * blocks.total(1.0 * heard) / rows.clip(1))
    squares, expected = news.contrasts()
    fresh = np.interp(novelty, [STALE, FRESH], [0, 1])
    # An old question can still show that the variances are too small, if it is answered badly.
    alarm = ((1 - fresh) * (squares - 2 * expected)).sum(axis=0) - BLOCK_TRUST
    # A block that fails is dealt with on its own, and must not loosen all the others.
    unseen = np.minimum((fresh * squares).sum(axis=0) + alarm.clip(0), limit)
    checks = (fresh * expected).sum(axis=0)
    return Findings(rows[blocks.block] > 0, missing[blocks.block], jump, unseen, checks)
