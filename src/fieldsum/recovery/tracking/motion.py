"""From a round's weather to the doubt that it casts on each sensor: the filter's process noise.

The constants are chosen in journal/recovering-the-field.md.
"""

from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from fieldsum.recovery.arrays import Floats
from fieldsum.recovery.tracking.weather import Weather

GAIN_SIGMA = 0.3
"""Sand wets faster than clay: sensors differ by this share in how far the weather moves them."""
GAIN_LIFE_SPREADS, GAIN_LIFE_ROUNDS = 1.5, 100
"""A sensor keeps its gain until the weather has moved this many spreads, or for this long."""
OWN_SHARE = 0.4
"""The share of the weather that each sensor feels in a way that is new in every round."""
JUMP_SPREADS = 3.0
"""A movement of only a few blocks may really be a jump of this size in a few sensors."""
PATCHY_SHARE = 0.5
"""Soil and rain come in patches, so this much of both departures is alike in neighbours."""
VOUCH_SPACINGS = 1.5
"""A probe that was heard vouches for the weather this many probe spacings around it."""
SIGHT_SPACINGS = 15
"""Weather can begin unseen this far from the nearest probe that was heard."""
UNSEEN_SPREADS = 0.2
"""How far such weather may move the field in a round, if there is none to be seen elsewhere."""
MOST_UNSEEN_SPREADS = 3.0
BLIND_SPREAD_SPANS = 0.05
"""A field that was flat when last seen, such as rain on a dry day, need not have stayed so."""


class Stir(NamedTuple):
    """What one round does to each sensor's level: a change, and variances about it."""

    change: Floats
    own: Floats
    shared: Floats
    """Alike in neighbours."""
    unwatched: Floats
    """The part of `shared` that this round's sums cannot take away again."""


@dataclass(frozen=True)
class Motion:
    last: Floats
    """How the surroundings of each sensor moved in the last round."""
    run: Floats
    """And in all the rounds for which it has kept its present gain."""
    blind: Floats
    """From 0 beside a probe that was heard, to 1 out of sight of them all."""
    unseen: Floats
    """The standard deviation of the weather that may have come and not been seen.

    It is kept out of the belief, because it ends as soon as any neighbour is heard again: that
    neighbour's sums then show the whole movement as the weather of one round.
    """

    @classmethod
    def still(cls, count: int) -> Self:
        return cls(*np.zeros((4, count)))

    def after(
        self,
        weather: Weather,
        expected: Floats,
        remote: Floats,
        rounds: int,
        spread: float,
        span: float,
    ) -> tuple[Self, Stir]:
        """`remote` is how far each probe is from one that was heard, in spacings."""
        change, blind = expected + weather.change, beyond(SIGHT_SPACINGS, remote)
        # Movement that has only now come to light took many rounds, and foretells nothing.
        last = change / rounds * (1 - (self.blind - blind).clip(0))
        feared = np.maximum(spread, BLIND_SPREAD_SPANS * span * blind**2)
        pace = np.hypot(UNSEEN_SPREADS * feared, np.quantile(np.abs(last), 0.95))
        unseen = self.unseen * np.minimum(1, blind / self.blind.clip(1e-9)) + blind * pace * rounds
        # Weather may also have come and gone again while no sum was seen.
        missed = min(np.sqrt(rounds - 1) * UNSEEN_SPREADS, 1) * spread + self.unseen * (remote == 0)
        own = OWN_SHARE**2 * (change**2 + weather.variance + missed**2)
        # Errors from one gain add up, so their variance grows as the square of the whole run.
        own += GAIN_SIGMA**2 * (change**2 + 2 * np.abs(change * self.run))
        # If a few sensors jump by J and lift the mean by u, the variance among them all is u * J.
        alone = beyond(VOUCH_SPACINGS, remote)
        own += weather.local * JUMP_SPREADS * spread * (1 - alone)
        stir = Stir(
            change,
            (1 - PATCHY_SHARE) * own,
            weather.variance + PATCHY_SHARE * own,
            weather.variance * alone,
        )
        kept = np.exp(-np.abs(change) / (GAIN_LIFE_SPREADS * spread) - rounds / GAIN_LIFE_ROUNDS)
        # Weather that went on for long would have reached any heard probe that is near.
        unseen = np.minimum(unseen, blind * (pace + blind * MOST_UNSEEN_SPREADS * feared))
        return type(self)(last, (self.run + change) * kept, blind, unseen), stir


def beyond(reach: float, distance: Floats) -> Floats:
    """From 0 well within `reach`, to 1 well outside it."""
    return np.asarray(-np.expm1(-((distance / reach) ** 2)))
