"""The record of each sensor in one round, from which every answer is computed."""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from fieldsum.recovery.arrays import Flags, Floats, Ints


class State(IntEnum):
    UNHEARD = 0
    HEARD = 1
    FAILED = 2
    """The sensor said that its probe gave no reading, so no aggregate includes it."""
    SUSPECT = 3
    """Unheard, and it may have been silenced by what it measures."""
    DISPUTED = 4
    """Two sources gave readings that cannot both be true."""


@dataclass(frozen=True, eq=False)
class Field:
    """One channel's records, as arrays by sensor, in its unit. NaN where there is no such probe.

    A reading is `value`, plus an error in three parts: `sigma`, `shared` and `bias`.
    """

    state: Ints
    value: Floats
    """The best estimate, or NaN if there is no basis for one."""
    lower: Floats
    upper: Floats
    """Certain for a heard sensor. For the rest, wide enough that many hold together."""
    sigma: Floats
    """The standard deviation of the part that is independent between sensors, and averages out."""
    shared: Floats
    """The standard deviation of the part that may be the same for all the unheard."""
    bias: Floats
    """A limit on the part that may take any value."""
    present: Floats
    """The chance that its probe gave a reading."""
    age: Ints
    """The rounds since the probe was last heard, or -1 if it never was."""
    last: Floats
    """If it was not heard: the last reading that was, or NaN."""
    moving: Flags
    """Its reading was changing fast when it was last heard."""

    @property
    def heard(self) -> Flags:
        return np.asarray(self.state == State.HEARD)

    @property
    def bound(self) -> Floats:
        """The distance from the estimate to the farther end."""
        return np.maximum(self.value - self.lower, self.upper - self.value)
