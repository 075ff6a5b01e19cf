"""From a confidence to how far an error may go."""

from collections.abc import Callable

import numpy as np
from scipy.special import ndtri, stdtrit

from fieldsum.recovery.arrays import Flags, Floats

RISK_SPENT = 0.4
"""Aim at 98% to promise 95%. See journal/bounds-that-hold.md."""
EVEN_RISK, WIDEST_RISK = 0.08, 0.72
"""Of the risk that a map allows, what all its cells share evenly, and what goes to the widest.
See journal/a-map-of-many-cells.md."""
RUNGS = 32
TAIL_FREEDOM = 10
"""Variances are learnt from about this many nearby sums, so errors follow Student's t."""


def risk(confidence: float) -> float:
    return RISK_SPENT * (1 - confidence)


def sigmas(chance_outside: Floats | float) -> Floats:
    return -np.asarray(stdtrit(TAIL_FREEDOM, np.asarray(chance_outside) / 2))


def rare_errors(expected: Floats, squares: Floats, chance_outside: Floats) -> Floats:
    """A bound on the total of a Poisson number of Gaussian errors, whose variance is `squares`.

    It is 0 if even one is unlikely enough, and tends to the Gaussian bound when they are many.
    """
    any_at_all = np.maximum(-np.expm1(-expected), chance_outside)
    one = squares / np.maximum(expected, 1e-300)
    # In the tail there are more of them than on average, by about the root of that.
    many = 1 + expected + np.sqrt(expected)
    return np.asarray(-ndtri(chance_outside / any_at_all / 2) * np.sqrt(one * many))


def all_at_once(
    at: Callable[[Floats], Floats], at_risk: Flags, sizes: Floats, confidence: float
) -> Floats:
    """Bounds that hold together, from `at`, which gives every cell's for a column of risks.

    Bonferroni's inequality allows any split of the risk that does not look at the errors. The
    widest bound for its cell's size decides a map's status. So all cells start on the lowest rung
    of a ladder of risks, and the widest climbs, again and again, until the risk is spent.
    """
    if at_risk.sum() < 2:
        return at(np.array([risk(confidence)]))
    ladder = (1 - confidence) * np.geomspace(EVEN_RISK / at_risk.sum(), WIDEST_RISK, RUNGS)
    bounds = at(ladder[:, None])
    widths = at_risk * bounds[:-1] / sizes
    rung, cell = np.unravel_index(np.argsort(-widths, axis=None, kind="stable"), widths.shape)
    afforded = np.cumsum(np.diff(ladder)[rung]) <= (1 - confidence) * WIDEST_RISK
    return np.asarray(bounds[np.bincount(cell[afforded], None, len(sizes)), np.arange(len(sizes))])
