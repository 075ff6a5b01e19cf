"""What a base keeps on its own disk, so that a restart does not cost it the rounds that follow.

At the close of each round it writes a **checkpoint**: its children, and the readings that it has
recovered since the last one. A base that starts runs the last few through a new decoder, which
rebuilds the forecasts. Nothing here is trusted. A member list has a checksum and a solution has a
tag, so a checkpoint that is stale or wrong costs only time. See journal/restarting-a-base.md.
"""

import json
import zlib
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple, Protocol, Self

import numpy as np

from fieldsum.station.decoding import Recovered

KEPT_ROUNDS = 8
_VERSION = 1


class Shelf(Protocol):
    """Numbered records that outlive the base's power. In a simulation it is a dict."""

    def __setitem__(self, place: int, record: bytes, /) -> None: ...

    def values(self) -> Iterable[bytes]: ...


class Checkpoint(NamedTuple):
    round: int
    roots: list[tuple[int, int, list[int]]]
    """The id, slot and members of each of the base's children."""
    frequencies: list[int]
    """On which each of them sends."""
    readings: list[Recovered]

    def keep(self, shelf: Shelf) -> None:
        """Write it in the place of the one that is `KEPT_ROUNDS` older."""
        readings = [(r.round, r.channel, [r.ids, r.low, r.high]) for r in self.readings]
        fields = [_VERSION, self.round, self.roots, self.frequencies, readings]
        text = json.dumps(fields, default=np.ndarray.tolist)
        shelf[self.round % KEPT_ROUNDS] = zlib.compress(text.encode(), 1)

    @classmethod
    def load(cls, shelf: Shelf, until_round: int) -> list[Self]:
        """Return those that can be read, the oldest first. Later ones are from a wrong clock."""
        found = []
        for record in shelf.values():
            with suppress(zlib.error, ValueError):
                version, round_, roots, frequencies, rows = json.loads(zlib.decompress(record))
                if version == _VERSION and round_ <= until_round:
                    readings = [Recovered(r, c, *np.array(ends, np.int64)) for r, c, ends in rows]
                    found.append(cls(round_, list(map(tuple, roots)), frequencies, readings))
        return sorted(found, key=lambda checkpoint: checkpoint.round)
