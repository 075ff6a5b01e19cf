"""What a tracker learns about its site: a few numbers, none of them set for any unit.

The constants are chosen in journal/recovering-the-field.md.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np

from fieldsum.recovery.arrays import Floats
from fieldsum.recovery.tracking.belief import Belief
from fieldsum.recovery.tracking.checks import Findings

EVIDENCE_KEPT = 200.0
"""The past counts for at most this many checks, so that today's can overrule it."""
EVIDENCE_DISCOUNT, PRIOR_CHECKS = 0.95, 10
"""The share of the evidence that outlasts a round, and what the variances count for with none."""
NOISE_RISE = 0.04
"""Weather comes and goes but noise stays, so its estimate falls fast and rises slowly."""
NOISE_FALL = 0.3
TREND_MEMORY = 0.1
WANDER_RATE = 0.05
JUMPS_KEPT = 0.98
FEARED_JUMPS, FEARED_AMONG, FEARED_SPREADS = 2, 2000, 2.5
"""Until more is known, two readings in 2,000 spike, by two and a half spreads of the field."""


class Spikes(NamedTuple):
    """How likely a reading is to be far from its level, and the standard deviation if it is."""

    chance: float
    sigma: float

    def unnoticed(self, belief: Belief) -> Floats:
        """By sensor, the variance of spikes that a belief this vague would let through."""
        vague = 3 * belief.blocks.total(belief.variance)[belief.blocks.block]
        return np.asarray(self.chance * self.sigma**2 * vague / (vague + self.sigma**2))


@dataclass(frozen=True)
class Habits:
    noise: float
    """The variance of a reading about its sensor's level."""
    wander: float = 0.0
    """The variance that a level gains in a round for reasons of its own."""
    persistence: float = 0.0
    """The share of one round's movement that goes on in the next."""
    evidence: float = 0.0
    """How many unseen sums the variances have been checked against, of late."""
    age: float = 0.0
    """The rounds in which any sum was heard."""
    watched: float = 0.0
    """Readings heard of late. The next two count the jumps among them, and add their squares."""
    jumps: float = 0.0
    jump_squares: float = 0.0

    @property
    def caution(self) -> float:
        """A factor on every standard deviation, for how little they have been checked."""
        return 1 + 1 / math.sqrt(4 + self.evidence)

    def spikes(self, spread: float) -> Spikes:
        jumps = self.jumps + FEARED_JUMPS
        squares = self.jump_squares + FEARED_JUMPS * (FEARED_SPREADS * spread) ** 2
        return Spikes(jumps / (self.watched + FEARED_AMONG), math.sqrt(squares / jumps))

    def with_jumps(self, sizes: Floats, heard: int) -> Self:
        return replace(
            self,
            watched=JUMPS_KEPT * self.watched + heard,
            jumps=JUMPS_KEPT * self.jumps + len(sizes),
            jump_squares=JUMPS_KEPT * self.jump_squares + float(sizes @ sizes),
        )

    def with_roughness(self, roughness: float, least: float) -> Self:
        rise = max(NOISE_RISE, 2 / (2 + self.age) ** 1.5)
        step = 0.0 if math.isnan(roughness) else math.log(max(roughness, 1e-9)) / 2
        noise = self.noise * math.exp(min(max(step, -NOISE_FALL), rise))
        return replace(self, noise=max(noise, least), age=self.age + 1)

    def with_trend(self, before: Floats, now: Floats) -> Self:
        size = float(before @ before + now @ now) / 2
        alike = max(0.0, float(before @ now) / size) if size else 0.0
        rate = max(TREND_MEMORY, 1 / (1 + self.age))
        return replace(self, persistence=self.persistence + rate * (alike - self.persistence))

    def checked(self, findings: Findings, variance: Floats) -> tuple[Self, float]:
        """The habits after a check against unseen sums, and what to multiply variances by.

        This is the conjugate update of an unknown scale, with discounting (West and Harrison 1997,
        section 10.8). If variances keep coming out too small, levels must wander more than was
        thought.
        """
        misfit, checks = float(findings.misfit.sum()), float(findings.checks.sum())
        trusted = self.evidence + PRIOR_CHECKS
        factor = (trusted + misfit) / (trusted + checks)
        wander = self.wander + WANDER_RATE * (factor - 1) * float(np.median(variance))
        evidence = min(EVIDENCE_KEPT, EVIDENCE_DISCOUNT * self.evidence + checks)
        return replace(self, wander=max(0.0, wander), evidence=evidence), factor
