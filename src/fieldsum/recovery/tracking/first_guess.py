"""A prior from one round's sums alone, for a site of which nothing is known.

The mean of a piece of n sensors has the variance `shared + own / n`. Small pieces therefore show
how much neighbours differ, and large ones how much places do.

See journal/recovering-the-field.md.
"""

from typing import NamedTuple

import numpy as np

from fieldsum.recovery.probes import Scale
from fieldsum.recovery.rows import Rows

PLAUSIBLE = 2.0
"""Variances within this much of the best log-likelihood are plausible. The largest are taken."""
_GRID = 64


class Guess(NamedTuple):
    mean: float
    shared: float
    """The variance that a sensor has in common with its neighbours."""
    own: float


def first_guess(pieces: Rows, scale: Scale) -> Guess:
    if len(pieces) < 3:
        return Guess(scale.middle, scale.span**2 / 8, scale.span**2 / 8)
    means = pieces.value / pieces.size
    mean = float(means.mean())
    sizes, kind, count = np.unique(pieces.size, return_inverse=True, return_counts=True)
    squares = np.bincount(kind, (means - mean) ** 2 + (pieces.slack / pieces.size) ** 2 / 3)
    ladder = np.geomspace(scale.step / 2, max(scale.step, scale.span / 2), 2 * _GRID) ** 2
    shared, own = (axis.ravel() for axis in np.meshgrid(ladder[::2], ladder))
    variance = shared[:, None] + own[:, None] / sizes
    likelihood = -0.5 * (count * np.log(variance) + squares / variance).sum(axis=1)
    plausible = likelihood >= likelihood.max() - PLAUSIBLE
    best = np.argmax(likelihood)
    return Guess(mean, float(shared[best] + own[best] / len(pieces)), float(own[plausible].max()))
