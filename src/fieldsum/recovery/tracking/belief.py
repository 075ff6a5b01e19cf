"""A Gaussian belief about each sensor's level: its reading, without the noise."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from fieldsum.recovery.arrays import Floats
from fieldsum.recovery.blocks import Blocks
from fieldsum.recovery.rows import Rows
from fieldsum.recovery.tracking.kalman import Innovation


@dataclass(frozen=True)
class Belief:
    blocks: Blocks
    mean: Floats
    covariance: Floats
    """By pair of `blocks`."""

    @classmethod
    def independent(cls, mean: Floats, variance: Floats) -> Self:
        return cls(Blocks(np.arange(len(mean))), mean, variance)

    @property
    def variance(self) -> Floats:
        return self.covariance[self.blocks.diagonal]

    def ready_for(self, sums: Rows) -> Self:
        """In blocks that none of `sums` crosses."""
        blocks = self.blocks.regrouped(sums)
        return type(self)(blocks, self.mean, blocks.carried(self.blocks, self.covariance))

    def moved(self, change: Floats) -> Self:
        return replace(self, mean=self.mean + change)

    def loosened(self, own: Floats | float, shared: Floats | float = 0.0) -> Self:
        """With more variance: `own` by sensor, and `shared` by pair."""
        covariance = np.add(self.covariance, shared, dtype=np.float64)
        covariance[self.blocks.diagonal] += own
        return replace(self, covariance=covariance)

    def scaled(self, factor: Floats) -> Self:
        """With each standard deviation multiplied by `factor`."""
        return replace(self, covariance=self.covariance * self.blocks.outer(factor))

    def against(self, sums: Rows) -> Innovation:
        return Innovation(self.blocks, sums, self.mean, self.covariance)

    def updated(self, news: Innovation) -> Self:
        """`news` is of this belief, or of this belief with independent noise added."""
        correction, explained = news.update(self.covariance)
        return type(self)(self.blocks, self.mean + correction, self.covariance - explained)

    def compact(self) -> Self:
        """In single precision, which halves a checkpoint and is still far finer than the noise."""
        return replace(self, covariance=self.covariance.astype(np.float32))
