"""What is believed of one channel's readings in one round."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fieldsum.recovery.arrays import Flags, Floats
from fieldsum.recovery.blocks import Blocks
from fieldsum.recovery.probes import Scale
from fieldsum.recovery.rows import Rows
from fieldsum.recovery.tracking.habits import Spikes
from fieldsum.recovery.tracking.lopsided import Lopsided

FIELD_SIGMAS = 2.2
"""A little over a Gaussian's 95%. See journal/bounds-that-hold.md."""
ALIKE = 0.5
"""The correlation allowed for between errors in the weather, however far apart."""
LEANING = 0.1
"""The share of any sensor's error, as a standard deviation, that may be common to all."""


@dataclass(frozen=True, eq=False)
class Estimate:
    scale: Scale
    mean: Floats
    """It adds up to the value of every one of `pieces`, exactly."""
    blocks: Blocks
    covariance: Floats
    level_sigma: Floats
    """Each sensor's standard deviation without this round's noise and spikes."""
    unwatched: Floats
    """The standard deviation of the weather at each sensor since it was last heard."""
    drift: Floats
    """An error that may lie the same way in all: the bias of silence, or a share of rounding."""
    presence: Floats
    """The chance that each probe gave a reading."""
    spread: float
    """The standard deviation of the readings from sensor to sensor."""
    spikes: Spikes
    lopsided: Lopsided
    heard: Flags
    pieces: Rows
    tallies: Rows
    is_guess: bool
    """It rests on no sum, of this round or any before, and on no tally. No answer may use it."""

    @cached_property
    def sigma(self) -> Floats:
        return np.sqrt(self.covariance[self.blocks.diagonal])

    @cached_property
    def heard_in_block(self) -> Floats:
        return self.blocks.total(1.0 * self.heard)

    @cached_property
    def sway(self) -> Floats:
        """The part of `sigma` that may lie the same way in every block."""
        weather = np.sqrt(ALIKE) * np.minimum(self.unwatched, self.sigma)
        return np.asarray(np.maximum(weather, LEANING * self.sigma))

    def field(self) -> tuple[Floats, Floats]:
        """Each sensor's reading, and a bound on it at 95%."""
        mean = np.clip(self.mean, self.scale.low, self.scale.high)
        bound = FIELD_SIGMAS * self.sigma + self.drift + self.scale.step / 2
        return mean, np.minimum(bound, self.scale.furthest_from(mean) + self.scale.step / 2)
