"""Following one channel of one area from round to round.

The readings are not sparse, but their change since the last round is mostly weather, which is
smooth. Each sensor departs from the weather in its own way, in proportion to it. A round goes:

1. Read the weather from this round's own sums, and move every level by it (weather.py).
2. Hold the moved belief against the sums (checks.py). A block that fails loses its certainty; the
   rest set the scale of all variances (habits.py).
3. Only then learn from the sums (kalman.py).
4. Widen the estimate for what no sum can check: the silent (fears.py), and one sensor that may
   hold most of a sum (lopsided.py).

docs/why-the-bounds-hold.md has the argument, and journal/recovering-the-field.md the constants.
"""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple, Self

import numpy as np

from fieldsum.recovery.arrays import Flags, Floats, Ints
from fieldsum.recovery.estimate import Estimate
from fieldsum.recovery.probes import Probes
from fieldsum.recovery.rows import Rows
from fieldsum.recovery.tracking.belief import Belief
from fieldsum.recovery.tracking.checks import check
from fieldsum.recovery.tracking.fears import Fears, Omens, feared_spread
from fieldsum.recovery.tracking.first_guess import first_guess
from fieldsum.recovery.tracking.habits import Habits
from fieldsum.recovery.tracking.lopsided import Lopsided
from fieldsum.recovery.tracking.motion import Motion
from fieldsum.recovery.tracking.silence import RollCall, Silence, remoteness
from fieldsum.recovery.tracking.weather import read_weather

FIRST_NOISE_SPREADS = 0.05
LEAST_NOISE_SPREADS = 0.005
"""The noise that is assumed at the start, and the least that is ever believed."""
SUSPECT_CHECKS = 16
"""A block that fails twice within this many rounds is believed to have really changed."""
STRUCK_CHECKS = 3
"""A silence that begins within this many rounds of a failed check may have the same cause."""
BYSTANDER_SPREADS = 0.5
"""The most doubt that a first surprise casts on the block's silent sensors, which were not in it.
See journal/a-map-of-many-cells.md."""
LASTING_JUMP_SPANS = 0.3
"""A lasting change that single sensors would have to jump further than this to make is shared."""
STRANGER_SPREADS = 2.0
"""However long a sensor is silent, it is no more of a mystery than this."""


class Forecast(NamedTuple):
    """Each reading of a round, as it was expected before the filter learnt from that round."""

    mean: Floats
    """Above the lowest reading, so that single precision is enough."""
    sigma: Floats
    unwatched: Floats


@dataclass(frozen=True)
class Tracker:
    """Never changed: each round makes the next."""

    probes: Probes
    belief: Belief
    habits: Habits
    silence: Silence
    motion: Motion
    lopsided: Lopsided
    suspect: Ints
    """For how many more checks each sensor's block is on trial."""

    @classmethod
    def start(cls, probes: Probes, sums: Rows) -> Self:
        """A tracker that knows only what these first sums suggest."""
        count, guess = len(probes), first_guess(sums.pieces, probes.scale)
        belief = Belief.independent(np.full(count, guess.mean), np.full(count, guess.own))
        belief = belief.ready_for(sums)
        belief = belief.loosened(0.0, guess.shared * probes.likeness(belief.blocks))
        habits = Habits(noise=FIRST_NOISE_SPREADS**2 * guess.own)
        return cls._fresh(
            probes,
            belief,
            habits,
            Silence.none(np.full(count, guess.shared)),
            Lopsided.unknown(count),
        )

    def rewound(self, forecast: Forecast) -> Self:
        """A tracker for a past round, of which only the forecast was kept."""
        mean, sigma, unwatched = (array.astype(np.float64) for array in forecast)
        belief = Belief.independent(self.probes.scale.low + mean, sigma**2)
        return self._fresh(
            self.probes, belief, self.habits, self.silence.rewound(unwatched**2), self.lopsided
        )

    @classmethod
    def _fresh(
        cls, probes: Probes, belief: Belief, habits: Habits, silence: Silence, lopsided: Lopsided
    ) -> Self:
        count = len(probes)
        return cls(
            probes, belief, habits, silence, Motion.still(count), lopsided, np.zeros(count, np.int8)
        )

    @cached_property
    def _spread(self) -> float:
        variance = np.var(self.belief.mean) + np.median(self.belief.variance) + self.habits.noise
        return max(float(np.sqrt(variance)), self.probes.scale.step)

    def step(
        self, sums: Rows, tallies: Rows, roll: RollCall, rounds: int, omens: Omens
    ) -> tuple[Self, Estimate, Forecast]:
        """Take in the round that is `rounds` after the last."""
        spread, remote = self._spread, remoteness(self.probes, sums.heard)
        moved, novelty = self._moved(sums, roll, remote, rounds)
        checked, readings, rescale = moved._checked(sums, novelty, spread)
        news = readings.against(sums)
        learnt = checked.belief.updated(news).scaled(rescale)
        known = readings.updated(news).scaled(rescale)
        fears = Fears(self.probes, checked.silence, spread, omens)
        estimate = checked._estimate(known, learnt, sums, tallies, roll, remote, fears)
        forecast = checked._forecast(readings, estimate, fears)
        ceiling = np.minimum(1, STRANGER_SPREADS * spread / np.sqrt(learnt.variance))
        learnt = learnt.scaled(np.where(sums.heard, 1, ceiling))
        return replace(checked, belief=learnt.compact()), estimate, forecast

    def _moved(
        self, sums: Rows, roll: RollCall, remote: Floats, rounds: int
    ) -> tuple[Self, Floats]:
        """Carried on to this round by its weather; with how new its sums were."""
        probes, spread, heard = self.probes, self._spread, sums.heard
        least_noise = max((LEAST_NOISE_SPREADS * spread) ** 2, probes.scale.step**2 / 12)
        habits = replace(self.habits, noise=max(self.habits.noise, least_noise))
        belief, expected = self.belief.ready_for(sums), habits.persistence * self.motion.last
        news = belief.moved(expected).loosened(habits.noise).against(sums)
        weather = read_weather(probes, news, heard)
        motion, stir = self.motion.after(
            weather, expected, remote, rounds, spread, probes.scale.span
        )
        shared = probes.likeness(belief.blocks) * belief.blocks.outer(np.sqrt(stir.shared))
        belief = belief.moved(stir.change).loosened(stir.own + habits.wander * rounds, shared)
        if len(sums):
            habits = habits.with_trend(self.motion.last, motion.last)
            habits = habits.with_roughness(weather.roughness, least_noise)
        struck = (self.suspect > SUSPECT_CHECKS - STRUCK_CHECKS) | (weather.local > 0)
        silence = self.silence.after(rounds, roll, stir.change, stir.unwatched, struck)
        lopsided = self.lopsided.after(probes, sums.pieces, self.belief.mean)
        moved = replace(
            self, belief=belief, habits=habits, silence=silence, motion=motion, lopsided=lopsided
        )
        return moved, news.novelty(habits.noise)

    def _checked(self, sums: Rows, novelty: Floats, spread: float) -> tuple[Self, Belief, Floats]:
        """After its check; with a belief about the readings, and a factor on each sigma."""
        habits = self.habits
        findings = check(self.belief.loosened(habits.noise).against(sums), sums.heard, novelty)
        # A first surprise may be one probe's spike, gone next round. A second is a real change.
        lasting = np.where(self.suspect > 0, findings.missing, 0)
        belief = self._changed_for_good(lasting, sums.heard)
        most = np.where(
            sums.heard, np.inf, (BYSTANDER_SPREADS * feared_spread(self.probes.scale, spread)) ** 2
        )
        passing = np.minimum(findings.missing - lasting, most)
        passing += habits.spikes(spread).unnoticed(belief)
        readings = belief.loosened(habits.noise + passing)
        suspect = np.where(findings.missing > 0, SUSPECT_CHECKS, self.suspect - findings.checked)
        suspect = suspect.clip(0).astype(np.int8)

        habits, factor = habits.checked(findings, belief.variance)
        if len(sums):
            jumps = findings.jump[findings.jump > 0].clip(max=self.probes.scale.span)
            habits = habits.with_jumps(jumps, int(sums.heard.sum()))
        rescale = np.sqrt(findings.factors(factor))[belief.blocks.block]
        return replace(self, belief=belief, habits=habits, suspect=suspect), readings, rescale

    def _changed_for_good(self, missing: Floats, heard: Flags) -> Belief:
        """With the `missing` variance: each sensor's own, up to what jumps explain, then shared.

        A block of n whose mean has moved by u is missing n u². Jumps of size J explain u J of that.
        """
        blocks = self.belief.blocks
        count = blocks.total(1.0 * heard).clip(1)[blocks.block]
        jump = LASTING_JUMP_SPANS * self.probes.scale.span
        own = np.minimum(missing, np.sqrt(missing / count) * jump)
        return self.belief.loosened(own, blocks.outer(np.sqrt((missing - own) / count)))

    def _forecast(self, readings: Belief, estimate: Estimate, fears: Fears) -> Forecast:
        """A rewound tracker remembers no silence, so what was feared of it goes into the doubts."""
        sigma = np.hypot(np.sqrt(readings.variance), self.motion.unseen)
        doubts = (
            np.maximum(sigma, fears.least_sigma) + estimate.drift,
            estimate.unwatched + estimate.drift,
        )
        return Forecast(*np.array([readings.mean - self.probes.scale.low, *doubts], np.float32))

    def _estimate(
        self,
        known: Belief,
        levels: Belief,
        sums: Rows,
        tallies: Rows,
        roll: RollCall,
        remote: Floats,
        fears: Fears,
    ) -> Estimate:
        """`known` is the belief about the readings, once it has learnt from the sums."""
        caution, unseen, pieces = self.habits.caution, self.motion.unseen, sums.pieces
        known = replace(
            known, covariance=known.covariance * caution**2 + known.blocks.outer(unseen)
        )
        known = known.loosened((fears.least_sigma**2 - known.variance).clip(0))
        return Estimate(
            scale=self.probes.scale,
            mean=known.mean + pieces.shared_out(pieces.residual(known.mean)),
            blocks=known.blocks,
            covariance=known.covariance,
            level_sigma=np.sqrt(levels.variance) * caution,
            unwatched=np.hypot(np.sqrt(self.silence.unwatched) * caution, unseen),
            drift=fears.drift(known, remote) + pieces.shared_out(pieces.slack),
            presence=self.silence.presence(roll),
            spread=fears.spread,
            spikes=self.habits.spikes(fears.spread),
            lopsided=self.lopsided,
            heard=sums.heard,
            pieces=pieces,
            tallies=tallies,
            is_guess=not self.habits.age and not len(tallies),
        )
