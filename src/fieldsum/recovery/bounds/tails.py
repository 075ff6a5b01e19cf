"""From a confidence to how far an error may go."""

import numpy as np
from scipy.special import ndtri, stdtrit

from fieldsum.recovery.arrays import Floats

RISK_SPENT = 0.4
"""Aim at 98% to promise 95%. See journal/bounds-that-hold.md."""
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
