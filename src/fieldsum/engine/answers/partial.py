"""One area's share of one answer, in a form that merges with those of other areas."""

from dataclasses import dataclass, field
from typing import Self

import numpy as np

from fieldsum.recovery.arrays import Floats, Ints, pack_arrays, unpack_arrays
from fieldsum.recovery.probes import Scale


@dataclass(frozen=True, eq=False)
class Partial:
    scale: Scale
    contributors: Ints
    heard: Floats
    region: Floats
    """A `Totals`, `Count` or `Marginals`, a field to a row: of the contributors, and of all."""
    cells: Ints = field(default_factory=lambda: np.zeros(0, np.int64))
    """The cell of each column of a `Totals`."""
    gauges: Floats = field(default_factory=lambda: np.zeros((0, 2)))
    """Rows of a sensor that may be over the threshold, and the chance that it is."""

    def encode(self) -> bytes:
        scale = [float(self.scale.low), float(self.scale.high), float(self.scale.step)]
        contributors = self.contributors.astype(np.int32)
        return pack_arrays(vars(self) | {"scale": scale, "contributors": contributors})

    @classmethod
    def decode(cls, data: bytes) -> Self:
        arrays = unpack_arrays(data)
        return cls(Scale(*arrays.pop("scale").tolist()), **arrays)
