"""What it means that a sensor was not heard.

One lost frame says nothing about a reading. A long silence may: a flood drowns the sensors that
read highest. And a probe that is not heard may have failed, so that it has no reading at all.
The constants are chosen in journal/bounds-that-hold.md and journal/the-long-silent.md.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np
from scipy.spatial import KDTree
from scipy.special import bdtrc

from fieldsum.recovery.arrays import Flags, Floats, Ints
from fieldsum.recovery.probes import Probes
from fieldsum.recovery.tracking.belief import Belief
from fieldsum.recovery.tracking.motion import JUMP_SPREADS, beyond

FORGOTTEN_ROUNDS = 432
"""After this long, a patch that is wholly silent may be off by the spread of the field."""
SIGN_FROM, SIGN_FULL = 2.0, 3.5
"""Standard errors by which the silent must differ from their neighbours to give such a sign."""
EXTRA_GAIN = 0.5
"""The silent may all have moved this much more, or less, than their surroundings."""
PICKED_SIGMAS = 1.7
"""The top share f of Gaussian errors average about this times (1 - f) standard deviations."""
LONE_GAIN = 0.45
"""No check reaches a silent sensor, so its doubt stays at least this share of the weather since."""
HOLE_GAIN, HOLE_SPACINGS, HOLE_ROUNDS = 0.7, 3, (4, 12)
"""Once a patch this deep has been silent this long, it may have moved so much more than its rim."""
LEAST_STRUCK_SHARE, ALARM_ROUNDS = 0.05, 2
ALARM_FROM, ALARM_FULL = 1.5, 2.5
"""How unlikely, in powers of ten, it must be that chance put so many losses after a surprise."""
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
    """How far its surroundings have moved since."""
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
            np.where(alive, 0, self.moved + change),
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

    @property
    def least_variance(self) -> Floats:
        return np.asarray((LONE_GAIN * self.moved) ** 2)

    def drift(self, probes: Probes, belief: Belief, remote: Floats, spread: float) -> Floats:
        """A bias that grows with how long, and how densely, sensors have been silent."""
        silent = self.rounds > 0
        density = silent[probes.nearest].mean(axis=1)
        age = np.minimum(self.rounds / FORGOTTEN_ROUNDS, 1)
        # A few that are picked out of a crowd may be the very ones that we underestimate.
        picked = PICKED_SIGMAS * np.sqrt(belief.variance) * (1 - density)
        outran = EXTRA_GAIN * np.abs(self.moved)
        fear = silent * self._sign(probes, belief.mean)
        hole = beyond(HOLE_SPACINGS, remote) * np.interp(self.rounds, HOLE_ROUNDS, [0, 1])
        swept = (self.rounds > 1) * self._alarm(belief.blocks.block) * JUMP_SPREADS
        return np.asarray(
            fear * (picked + outran)
            + hole * HOLE_GAIN * np.abs(self.moved)
            + (swept + age * density) * spread
        )

    def _alarm(self, block: Ints) -> float:
        """From 0 to 1. A breach surprises a block and then silences it, block after block.

        One link may silence many at once, just as a front arrives. So the losses must have begun
        in several rounds, and sensors of one block that fell silent together are one loss.
        """
        gone, present = self.rounds > 1, self.rounds == 0
        if len(np.unique(self.rounds[gone & self.struck])) < ALARM_ROUNDS:
            return 0.0
        loss = block << 32 | self.rounds
        losses, struck = (len(np.unique(loss[some])) for some in (gone, gone & self.struck))
        usual = max(LEAST_STRUCK_SHARE, self.struck[present].sum() / (present.sum() + 1))
        chance = max(float(bdtrc(struck - 1, losses, usual)), 10**-ALARM_FULL)
        return float(np.interp(-np.log10(chance), [ALARM_FROM, ALARM_FULL], [0, 1]))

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
