"""Quantiles, the least and the greatest, by counting.

The k-th largest reading is over a threshold exactly when at least k readings are. So the bounds on
a count, tried at one threshold after another, give bounds on any rank.
"""

import math
from bisect import bisect_left
from collections.abc import Callable
from functools import cache

from fieldsum.recovery.bounds.counts import WIDER, Count, Marginals
from fieldsum.recovery.bounds.tails import risk, sigmas
from fieldsum.recovery.probes import Scale


def quantile_of(
    marginals: Marginals, absent: int, quantile: float, scale: Scale, confidence: float
) -> tuple[float, float]:
    """A quantile and its bound, which covers the readings on both sides of a rank between two."""
    present = float(marginals.presence.sum())
    doubtful = float((marginals.presence * (1 - marginals.presence)).sum())
    leeway = 4 * math.sqrt(doubtful) if doubtful > (1 - confidence) / 10 else 0

    def rank(readings: float) -> float:
        """Counted from 1 for the largest."""
        return 1 + (1 - quantile) * max(0, readings - 1)

    @cache
    def count(steps: int) -> Count:
        return Count.of(marginals.chances(scale.low + (steps + 0.5) * scale.step))

    def lowest_where(holds: Callable[[Count], bool]) -> float:
        readings = range(round(scale.span / scale.step))
        return scale.low + scale.step * bisect_left(readings, True, key=lambda s: holds(count(s)))

    if quantile == 0:
        # The least of some readings is the greatest of their mirror images, however many they are.
        mirrored = marginals._replace(mean=scale.low + scale.high - marginals.mean)
        greatest, bound = quantile_of(mirrored, absent, 1, scale, confidence)
        return scale.low + scale.high - greatest, bound
    deepest = math.ceil(rank(round(present + leeway) + absent))
    highest = math.floor(rank(round(present - leeway) + absent))
    value = lowest_where(lambda over: over.expected < rank(present) - 0.5)
    lower = lowest_where(lambda over: over.between(confidence)[0] < deepest)
    upper = lowest_where(lambda over: over.between(confidence)[1] + absent < highest)
    if quantile == 1:
        # That some sensor among many must be far above its estimate is too much to take on trust.
        z = WIDER * float(sigmas(risk(confidence)))
        surely = marginals.mean - z * marginals.sigma - marginals.sway
        lower = min(lower, float(surely.max(initial=scale.low, where=marginals.presence > 0.5)))
    return value, max(value - lower, upper - value)
