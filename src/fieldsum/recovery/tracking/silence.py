"""Who has not been heard, for how long, and whether their probes still give readings at all.

fears.py says what such a silence may hide. The constants are chosen in journal/the-long-silent.md.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np
from scipy.spatial import KDTree

from fieldsum.recovery.arrays import Flags, Floats, Ints
from fieldsum.recovery.probes import Probes

FAILURE_MEMORY = 0.05
BROKEN_CHANCE = 0.02
"""That a probe has failed for good, before its run of failures is weighed against luck.
Also that such a probe comes back, in each round in which its sensor is not heard."""


class RollCall(NamedTuple):
    """By sensor. At most one is true, and none for a sensor that was silent."""

    heard: Flags
    """Its reading is in a sum."""
    failed: Flags
    resting: Flags


@dataclass(frozen=True)
class Silence:
    rounds: Ints
    """Since each sensor last showed that it was alive."""
    moved: Floats
    """How far its surroundings have moved since its last reading."""
    unwatched: Floats
    """The variance of the weather, since its last reading, that no neighbour could vouch for."""
    failures: Ints
    """How many times running it has said that its probe failed."""
    struck: Flags
    """Its block had just failed a check, or jumped, when it was last heard."""
    failure_rate: float
    """How often a working probe fails."""
    tries: int
    """How many readings that rate has been learnt from."""

    @classmethod
    def none(cls, unwatched: Floats) -> Self:
        count = len(unwatched)
        zeros, nobody = np.zeros(count, np.int32), np.zeros(count, np.bool_)
        return cls(zeros, np.zeros(count), unwatched, zeros, nobody, 0.0, 0)

    def rewound(self, unwatched: Floats) -> Self:
        """For a past round. Its silences are in its forecast, but probes fail as they did."""
        fresh = self.none(unwatched)
        return replace(
            fresh, failures=self.failures, failure_rate=self.failure_rate, tries=self.tries
        )

    def after(
        self, rounds: int, roll: RollCall, change: Floats, unwatched: Floats, struck: Flags
    ) -> Self:
        tried = roll.heard | roll.failed
        alive, working = tried | roll.resting, tried & (self.failures == 0)
        rate = float(roll.failed[working].mean()) if working.any() else self.failure_rate
        tries = self.tries + int(working.sum())
        weight = max(FAILURE_MEMORY, 1 - self.tries / max(tries, 1))
        return type(self)(
            np.where(alive, 0, self.rounds + rounds).astype(np.int32),
            np.where(roll.heard, 0, self.moved + change),
            np.where(roll.heard, 0, self.unwatched + unwatched),
            np.where(roll.heard, 0, self.failures + roll.failed).astype(np.int32),
            np.where(alive, struck, self.struck | struck & (self.rounds == 0)),
            self.failure_rate + weight * (rate - self.failure_rate),
            tries,
        )

    def presence(self, roll: RollCall) -> Floats:
        """The chance that each probe gave a reading, or would have."""
        by_luck = max(self.failure_rate, BROKEN_CHANCE) ** self.failures
        works = by_luck / (by_luck + BROKEN_CHANCE * (self.failures > 0))
        mended = np.minimum(BROKEN_CHANCE * self.rounds, 0.5)
        untried = np.maximum(works, mended) * (1 - self.failure_rate)
        return np.where(roll.heard | roll.failed, roll.heard, untried)


def remoteness(probes: Probes, heard: Flags) -> Floats:
    """How far each probe is from one that was heard, in spacings."""
    distance_m = np.where(heard, 0, np.inf)
    if heard.any() and not heard.all():
        tree = KDTree(probes.xy[heard], balanced_tree=False)
        distance_m[~heard] = tree.query(probes.xy[~heard])[0]
    return distance_m / probes.spacing_m
