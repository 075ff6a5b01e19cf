"""What may have befallen the sensors that were not heard.

One lost frame says nothing about a reading, and the filter's own doubt covers it. But silence is
not always blind. A flood drowns the highest, a breach kills what it wets, and under a patch that
stays silent anything may happen unseen. No sum can check those sensors, so each such story adds an
allowance, as far as there is a sign of it or the silence has outlasted any repair.

The constants are chosen in journal/bounds-that-hold.md and journal/the-long-silent.md.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray
from scipy.special import bdtrc

from fieldsum.recovery.arrays import Flags, Floats, Ints
from fieldsum.recovery.probes import Probes, Scale
from fieldsum.recovery.rows import locate
from fieldsum.recovery.tracking.belief import Belief
from fieldsum.recovery.tracking.motion import BLIND_SPREAD_SPANS, JUMP_SPREADS, beyond
from fieldsum.recovery.tracking.silence import Silence

FLAT_GAIN = 6
"""The most that a flat field's spread is enlarged by. Some ranges are far wider than any flood."""
LOST_ROUNDS = (7, 11)
"""Over these rounds of silence, a sensor goes from awaiting a repair to being lost."""
LOST_SHARES = (0.3, 0.6)
"""Over these shares of its neighbours lost too, it goes from being alone to being in a patch."""
LONE_SPREADS, PATCH_SPREADS = 0.7, 3.5
"""The standard deviation of a lost sensor, and how far a lost patch may have moved as one."""
UNSEEN_SPACINGS, UNSEEN_ROUNDS = (15, 25), (0, 3)
"""A patch this deep is feared as much after only this long."""
FORGOTTEN_ROUNDS = 432
"""After this long, even the scattered lost may lean one way, by their share of a spread."""
LONE_GAIN = 0.45
"""No check reaches a silent sensor, so its doubt stays at least this share of the weather since."""
HOLE_GAIN, HOLE_SPACINGS, HOLE_ROUNDS = 0.7, 3, (4, 12)
"""Once a patch this deep has been silent this long, it may have moved so much more than its rim."""
SIGN_FROM, SIGN_FULL = 2.0, 3.5
"""Standard errors by which the silent must differ from their neighbours to seem picked out."""
EXTRA_GAIN = 0.5
"""If so, they may all have moved this much more, or less, than their surroundings."""
PICKED_SIGMAS = 1.7
"""The top share f of Gaussian errors average about this times (1 - f) standard deviations."""
SPREADING_SPREADS = 2.1
"""How far the sensors of a spreading silence may all have moved."""
CREEPING_STEPS, SPREADING_ROUNDS, SPARED_SHARE = 3, 5, 0.5
"""A silence spreads if it grew in this many rounds. It also does if it grows within this many
rounds of a surprise, and fewer surprised sensors than this are heard for each that is silent."""
LEAST_STRUCK_SHARE = 0.05
"""However calm the field, so many losses are expected to follow a surprise by chance."""
ALARM_ROUNDS = 2
"""The fewest rounds in which such losses must have begun, to raise an alarm."""
ALARM_FROM, ALARM_FULL = 1.5, 2.5
"""How unlikely, in powers of ten, it must be that chance put so many losses after a surprise."""
_HIGHEST_BIT = 62


class Omens(NamedTuple):
    """Signs of a breach. It takes whole sensors, so what one channel sees is told to the rest."""

    alarm: float
    """From 0 to 1: whether losses keep following surprises."""
    near: Ints
    """The sensors around any that lately fell silent just after a surprise."""

    @classmethod
    def seen(cls, silence: Silence, probes: Probes, block: Ints, ids: Ints) -> Self:
        lately = silence.struck & (silence.rounds > 0) & (silence.rounds < LOST_ROUNDS[1])
        return cls(_alarm(silence, block), ids[lately[probes.nearest].any(axis=1)])

    @classmethod
    def pooled(cls, omens: Iterable[Self]) -> Self:
        alarms, near = zip(*omens, strict=True)
        return cls(max(alarms), np.concatenate(near))

    def among(self, ids: Ints) -> Self:
        """With `near` as places in `ids`, as one channel's tracker numbers its sensors."""
        place, is_there = locate(ids, self.near)
        return self._replace(near=place[is_there])


NO_OMENS = Omens(0.0, np.zeros(0, np.int64))


@dataclass(frozen=True, eq=False)
class Fears:
    """For one channel in one round."""

    probes: Probes
    silence: Silence
    spread: float
    omens: Omens
    """Those of all the area's channels, as they stood before this one took in the round."""

    @cached_property
    def _feared_spread(self) -> float:
        return feared_spread(self.probes.scale, self.spread)

    @cached_property
    def _silent(self) -> Flags:
        return self.silence.rounds > 0

    @cached_property
    def _density(self) -> Floats:
        """The share of each sensor's neighbourhood that is silent."""
        return np.asarray(self._silent[self.probes.nearest].mean(axis=1))

    @cached_property
    def _lost(self) -> Floats:
        """From 0 while a repair may yet come, to 1."""
        return np.asarray(np.interp(self.silence.rounds, LOST_ROUNDS, [0, 1]))

    @cached_property
    def _struck(self) -> Flags:
        """Silent, and lost just after a surprise or near a sensor that was."""
        struck = self.silence.struck.copy()
        struck[self.omens.near] = True
        return struck & self._silent

    @cached_property
    def least_sigma(self) -> Floats:
        """Errors that are each sensor's own."""
        unknown = self._feared_spread * np.maximum(LONE_SPREADS * self._lost, self._struck)
        return np.asarray(np.maximum(LONE_GAIN * np.abs(self.silence.moved), unknown))

    def drift(self, belief: Belief, remote: Floats) -> Floats:
        """Errors that may lie the same way in all. `remote` is the distance from any heard."""
        jumps = np.maximum.reduce(
            [
                PATCH_SPREADS * np.maximum(self._in_lost_patch(), self._out_of_sight(remote)),
                JUMP_SPREADS * self._swept(belief),
                SPREADING_SPREADS * np.maximum(self._creeping(), self._growing()),
            ]
        )
        unseen = np.maximum(self._under_hole(remote), jumps * self._feared_spread)
        return np.asarray(self._forgotten() + self._drowned(belief) + unseen)

    def _forgotten(self) -> Floats:
        """Even the scattered silent may come to lean one way."""
        return np.minimum(self.silence.rounds / FORGOTTEN_ROUNDS, 1) * self._density * self.spread

    def _drowned(self, belief: Belief) -> Floats:
        """A few that are picked out of a crowd may be the very ones that we underestimate."""
        picked = PICKED_SIGMAS * np.sqrt(belief.variance) * (1 - self._density)
        picked = picked + EXTRA_GAIN * abs(self.silence.moved)
        return np.asarray(self._silent * self._seem_picked(belief.mean) * picked)

    def _under_hole(self, remote: Floats) -> Floats:
        """Weather may be stronger in the middle of a silent patch than at its rim."""
        hole = beyond(HOLE_SPACINGS, remote) * np.interp(self.silence.rounds, HOLE_ROUNDS, [0, 1])
        return np.asarray(hole * HOLE_GAIN * abs(self.silence.moved))

    def _in_lost_patch(self) -> Floats:
        """From 0 to 1: lost, and most of its neighbours with it."""
        around = self._lost[self.probes.nearest].mean(axis=1)
        return np.asarray(self._lost * np.interp(around, LOST_SHARES, [0, 1]))

    def _out_of_sight(self, remote: Floats) -> Floats:
        """From 0 to 1: so far from any that is heard that a whole front could pass unseen."""
        age = np.interp(self.silence.rounds, UNSEEN_ROUNDS, [0, 1])
        return np.asarray(age * np.interp(remote, UNSEEN_SPACINGS, [0, 1]))

    def _swept(self, belief: Belief) -> Floats:
        """From 0 to 1. A frame lost just now is an everyday thing, but not beside a breach."""
        gone = self._silent & (self.silence.rounds > 1)[self.probes.nearest].any(axis=1)
        return gone * max(self.omens.alarm, _alarm(self.silence, belief.blocks.block))

    def _creeping(self) -> Flags:
        """In a silence that began with a surprise, and has grown in several rounds.

        A failed link silences its sensors all at once, and a breach one after another. Each length
        of silence is given a bit, so the bits gathered count the rounds in which one began.
        """
        rounds = self.silence.rounds
        onsets = self._gathered((rounds > 1) << rounds.clip(max=_HIGHEST_BIT).astype(np.int64))
        has_crept = np.bitwise_count(onsets) >= CREEPING_STEPS
        return np.asarray(has_crept & self._gathered(self._struck))

    def _growing(self) -> Floats:
        """In a silence that began with a surprise lately, and has grown in this very round.

        Two steps are enough only if those still heard were not surprised too, as they are by a
        storm's front. The figure is negative if many were.
        """
        rounds, struck = self.silence.rounds, self.silence.struck
        lately = struck & self._silent & (rounds < SPREADING_ROUNDS)
        spared = (struck & ~self._silent).sum() / max(lately.sum(), 1)
        growing = self._gathered(self._gathered(lately & (rounds > 1)) & (rounds == 1))
        return np.asarray(growing * (1 - spared / SPARED_SHARE))

    def _gathered(self, bits: NDArray[Any]) -> NDArray[Any]:
        """For each silent sensor, the bits of its silent neighbours and of theirs, together."""
        silent = np.flatnonzero(self.silence.rounds)
        for _ in range(2):
            bits, around = np.zeros_like(bits), bits[self.probes.nearest[silent]]
            bits[silent] = np.bitwise_or.reduce(around, axis=1)
        return bits

    def _seem_picked(self, level: Floats) -> float:
        """From 0 to 1. A lost frame is blind to what it held, but a flood takes the highest."""
        standing = level - level[self.probes.nearest].mean(axis=1)
        scores = [
            abs(standing[group].sum()) / (standing.std() * np.sqrt(group.sum()))
            for group in (self._silent, self.silence.rounds > 2)
            if group.any() and standing.std() > 0
        ]
        return float(np.interp(max(scores, default=0), [SIGN_FROM, SIGN_FULL], [0, 1]))


def feared_spread(scale: Scale, spread: float) -> float:
    """The unit of what may befall the silent. Water that lies flat on a dry day can still rise."""
    return float(np.clip(BLIND_SPREAD_SPANS * scale.span, spread, FLAT_GAIN * spread))


def _alarm(silence: Silence, block: Ints) -> float:
    """From 0 to 1. A breach surprises a block and then silences it, block after block.

    One link may silence many at once, just as a front arrives. So the losses must have begun
    in several rounds, and sensors of one block that fell silent together are one loss.
    """
    rounds, is_struck = silence.rounds, silence.struck
    gone, present = rounds > 1, rounds == 0
    if len(np.unique(rounds[gone & is_struck])) < ALARM_ROUNDS:
        return 0.0
    loss = block << 32 | rounds  # One number for each block and length of silence.
    losses, struck = (len(np.unique(loss[some])) for some in (gone, gone & is_struck))
    usual = max(LEAST_STRUCK_SHARE, is_struck[present].sum() / (present.sum() + 1))
    chance = max(float(bdtrc(struck - 1, losses, usual)), 10**-ALARM_FULL)
    return float(np.interp(-np.log10(chance), [ALARM_FROM, ALARM_FULL], [0, 1]))
