"""How many readings are over a threshold, and which.

A tally that lies wholly among the sensors is exact. Any other sensor is *open*: it counts by its
chance of being over, from the field and from the tally that it is in, if any.
The constants are chosen in journal/bounds-that-hold.md.
"""

import math
from typing import NamedTuple, Self

import numpy as np
from scipy.special import expit, logit, ndtr

from fieldsum.recovery.arrays import Flags, Floats, Ints
from fieldsum.recovery.bounds.tails import risk, sigmas
from fieldsum.recovery.estimate import Estimate
from fieldsum.recovery.rows import Rows

STRAY_CHANCE, STRAY_SIGMAS = 0.02, 3.0
"""Now and then a reading is this much further from its estimate than is usual."""
NARROWER, WIDER = 0.5, 1.5
"""A tail may be this much shorter or longer than believed: wet soil saturates, for one."""
NARROWER_IF_HEARD = 0.02
"""A block that failed its check is given a vast doubt, which says nothing of its true scatter."""
_SURE = 1e-9


class Marginals(NamedTuple):
    """Some sensors' readings, each on its own."""

    mean: Floats
    sigma: Floats
    sway: Floats
    """How far they may all be off the same way, at the confidence asked."""
    spike_chance: Floats
    spike_sigma: Floats
    presence: Floats
    narrower: Floats

    @classmethod
    def of(cls, estimate: Estimate, sensors: Ints, confidence: float) -> Self:
        sigma, z, lopsided = estimate.sigma[sensors], sigmas(risk(confidence)), estimate.lopsided
        # Where a few sensors hold most of each sum, all the others are overestimated together.
        misplaced = z * sigma + np.abs(estimate.mean[sensors] - lopsided.base)
        misplaced *= lopsided.for_heard * estimate.heard[sensors]
        return cls(
            estimate.mean[sensors],
            sigma,
            z * estimate.sway[sensors] + estimate.drift[sensors] + misplaced,
            estimate.spikes.chance * ~estimate.heard[sensors],
            sigma + estimate.spikes.sigma,
            estimate.presence[sensors],
            np.where(estimate.heard[sensors], NARROWER_IF_HEARD, NARROWER),
        )

    def chances(self, edge: float) -> Floats:
        """Of being over `edge`, in three rows: all swayed down, as estimated, all swayed up."""
        gap = self.mean - edge
        ends = gap / self.narrower, gap / WIDER
        over = np.array([np.minimum(*ends) - self.sway, gap, np.maximum(*ends) + self.sway])
        chance = (1 - STRAY_CHANCE) * ndtr(over / self.sigma)
        chance += STRAY_CHANCE * ndtr(over / (STRAY_SIGMAS * self.sigma))
        chance += self.spike_chance * (ndtr(over[1] / self.spike_sigma) - chance)
        return np.asarray(chance * self.presence)


class Count(NamedTuple):
    """The counts of two sets of sensors, field by field, add up to that of both."""

    sensors: float
    sure: float
    open: float
    fewer: float
    expected: float
    more: float
    """The last three are of the open sensors, under the three rows of `Marginals.chances`."""
    variance: float

    @classmethod
    def of(cls, chances: Floats, sure: float = 0, known: int = 0) -> Self:
        """From the chances of the open sensors; `sure` of `known` others are over."""
        fewer, expected, more = chances.sum(axis=1).tolist()
        variance = float((chances * (1 - chances)).sum(axis=1).max())
        return cls(
            known + chances.shape[1], sure, chances.shape[1], fewer, expected, more, variance
        )

    def between(self, confidence: float) -> tuple[int, int]:
        """The fewest and the most that may be over."""
        z = float(sigmas(risk(confidence)))
        # The second term allows for the skew of a count of rare events (Cornish and Fisher).
        luck = z * math.sqrt(self.variance) + (z**2 - 1) / 6
        if self.variance <= risk(confidence) / 2:
            luck = 0.0
        below = math.hypot(luck, self.expected - self.fewer)
        above = math.hypot(luck, self.more - self.expected)
        fewest = min(math.ceil(self.expected - below), round(self.fewer))
        most = max(math.floor(self.expected + above), round(self.more))
        return round(self.sure + max(fewest, 0)), round(self.sure + min(most, self.open))


class Threshold:
    """One round's knowledge of who is over `edge`, which lies half way between two readings."""

    def __init__(self, estimate: Estimate, edge: float, confidence: float) -> None:
        scale, tallies = estimate.scale, estimate.tallies
        # A tally's threshold is the reading half a step below its edge, give or take rounding.
        same = np.floor((tallies.threshold - edge) / scale.step + 1e-3 + 0.5) == 0
        self._tallies = tallies.only(same).pieces
        self.heard = estimate.heard | self._tallies.heard
        marginals = Marginals.of(estimate, np.arange(len(estimate.mean)), confidence)
        self._read = (marginals.presence > 0) | self.heard
        chances = marginals.chances(edge)
        if not scale.low < edge < scale.high:
            chances[:] = marginals.presence * (edge < scale.low)
        self.chances = _given(self._tallies, chances)

    def count(self, sensors: Ints) -> Count:
        known = self._tallies.enclosed(sensors, np.zeros(len(sensors), np.int64))
        sure = self._tallies.value[np.unique(self._tallies.row_of[sensors[known]])].sum()
        is_open: Flags = ~known & self._read[sensors]
        return Count.of(self.chances[:, sensors[is_open]], float(sure), int((~is_open).sum()))


def _given(tallies: Rows, chances: Floats) -> Floats:
    """The chances, with the odds in each tally multiplied so that they add up to its value.

    The logarithm of each tally's factor, its `tilt`, is found by bisection.
    """
    if not len(tallies):
        return chances
    odds = logit(np.clip(chances[:, tallies.sensor], _SURE, 1 - _SURE))
    tilt, stride = np.zeros(len(tallies)), -float(logit(_SURE))
    for _ in range(16):
        expected = tallies.total(expit(odds[1] + tilt[tallies.row]))
        tilt += np.where(expected < tallies.value, stride, -stride)
        stride /= 2
    share = (tallies.value / tallies.size)[tallies.row]
    chances[:, tallies.sensor] = np.where(share % 1 == 0, share, expit(odds + tilt[tallies.row]))
    return chances
