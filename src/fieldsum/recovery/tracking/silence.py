"""What it means that a sensor was not heard.

One lost frame says nothing about a reading. A long silence may: a flood drowns the sensors that
read highest. And a probe that is not heard may have failed, so that it has no reading at all.
The constants are chosen in journal/bounds-that-hold.md.
"""

from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
from scipy.spatial import KDTree

from fieldsum.recovery.arrays import Flags, Floats, Ints
from fieldsum.recovery.probes import Probes
from fieldsum.recovery.tracking.belief import Belief

FORGOTTEN_ROUNDS = 432
"""After this long, a patch that is wholly silent may be off by the spread of the field."""
SIGN_FROM, SIGN_FULL = 2.0, 3.5
"""Standard errors by which the silent must differ from their neighbours to give such a sign."""
EXTRA_GAIN = 0.5
"""The silent may all have moved this much more, or less, than their surroundings."""
PICKED_SIGMAS = 1.7
"""The top share f of Gaussian errors average about this times (1 - f) standard deviations."""
FAILURE_MEMORY = 0.05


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
    """How far its surroundings have moved since."""
    unwatched: Floats
    """The variance of the weather, since its last reading, that no neighbour could vouch for."""
    broken: Flags
    """Its last word was that its probe had failed."""
    failure_rate: float
    """How often a working probe fails."""

    @classmethod
    def none(cls, unwatched: Floats) -> Self:
        count = len(unwatched)
        nobody = np.zeros(count, np.bool_)
        return cls(np.zeros(count, np.int32), np.zeros(count), unwatched, nobody, 0.0)

    def after(self, rounds: int, roll: RollCall, change: Floats, unwatched: Floats) -> Self:
        tried = roll.heard | roll.failed
        alive, working = tried | roll.resting, tried & ~self.broken
        rate = float(roll.failed[working].mean()) if working.any() else self.failure_rate
        return type(self)(
            np.where(alive, 0, self.rounds + rounds).astype(np.int32),
            np.where(alive, 0, self.moved + change),
            np.where(roll.heard, 0, self.unwatched + unwatched),
            np.where(tried, roll.failed, self.broken),
            self.failure_rate + FAILURE_MEMORY * (rate - self.failure_rate),
        )

    def presence(self, roll: RollCall) -> Floats:
        """The chance that each probe gave a reading, or would have."""
        untried = np.where(self.broken, 0.5, 1 - self.failure_rate)
        return np.where(roll.heard | roll.failed, roll.heard, untried)

    def drift(self, probes: Probes, belief: Belief, spread: float) -> Floats:
        """A bias that grows with how long, and how densely, sensors have been silent."""
        silent = self.rounds > 0
        density = silent[probes.nearest].mean(axis=1)
        age = np.minimum(self.rounds / FORGOTTEN_ROUNDS, 1)
        # A few that are picked out of a crowd may be the very ones that we underestimate.
        picked = PICKED_SIGMAS * np.sqrt(belief.variance) * (1 - density)
        outran = EXTRA_GAIN * np.abs(self.moved)
        fear = silent * self._sign(probes, belief.mean)
        return np.asarray(fear * (picked + outran) + age * density * spread)

    def _sign(self, probes: Probes, level: Floats) -> float:
        """From 0 to 1. A lost frame is blind to what it held, but a flood takes the highest."""
        standing = level - level[probes.nearest].mean(axis=1)
        scores = [
            abs(standing[group].sum()) / (standing.std() * np.sqrt(group.sum()))
            for group in (self.rounds > 0, self.rounds > 2)
            if group.any() and standing.std() > 0
        ]
        return float(np.interp(max(scores, default=0), [SIGN_FROM, SIGN_FULL], [0, 1]))


def remoteness(probes: Probes, heard: Flags) -> Floats:
    """How far each probe is from one that was heard, in spacings."""
    distance_m = np.where(heard, 0, np.inf)
    if heard.any() and not heard.all():
        tree = KDTree(probes.xy[heard], balanced_tree=False)
        distance_m[~heard] = tree.query(probes.xy[~heard])[0]
    return distance_m / probes.spacing_m
