"""Who was heard in each round of one area, and whether late arrivals are worth a revision."""

import zlib
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fieldsum.engine.catalog import Catalog, Entry
from fieldsum.engine.packing import pack, unpack
from fieldsum.recovery.equations import Equations

WORTHWHILE_GAIN = 0.05
"""Of a query's members. It was chosen in journal/which-late-data-is-worth-a-revision.md."""

ABSENT, LATE, COUNTED = 0, 1, 2
"""Not heard; heard since the round was last solved; behind its answers."""


class Attendance:
    """Holds one mark for each round, channel and sensor."""

    def __init__(self, catalog: Catalog, area: int) -> None:
        self._catalog, self._area = catalog, area
        site, sensors = catalog.site, catalog.plan.areas[area]
        self._shape = (len(site.channels), len(sensors))
        self._probes = [int(site.carries[channel.name][sensors].sum()) for channel in site.channels]
        self._marks: dict[int, NDArray[np.uint8]] = {}
        self.last_heard_round = np.full(len(sensors), -1, np.int32)

    def count(self, round_: int, equations: Mapping[str, Equations]) -> NDArray[np.bool_]:
        """These sums are now behind the round's answers. Returns who is in them, by channel."""
        heard = self._heard(round_, equations)
        self._marks[round_] = heard * np.uint8(COUNTED)
        return heard

    def note_late(self, round_: int, equations: Mapping[str, Equations]) -> bool:
        """True if these sums of a round that is closed hold anyone new."""
        if round_ not in self._marks:
            return False
        new = self._heard(round_, equations) & (self._marks[round_] == ABSENT)
        self._marks[round_][new] = LATE
        return bool(new.any())

    def is_worth_revising(self, round_: int, entry: Entry) -> bool:
        """A query larger than the area is judged as if it were the area's size.

        Otherwise a whole base's backlog would never revise a national map.
        """
        if round_ not in self._marks:
            return False
        channel = self._catalog.site.channel_number(entry.query.channel)
        gain = np.count_nonzero(self._marks[round_][channel, entry.places[self._area]] == LATE)
        return bool(gain >= WORTHWHILE_GAIN * min(len(entry.members), self._probes[channel]))

    def forget_before(self, round_: int) -> None:
        self._marks = {kept: marks for kept, marks in self._marks.items() if kept >= round_}

    def dump(self) -> bytes:
        marks = b"".join(marks.tobytes() for marks in self._marks.values())
        return pack(list(self._marks), [self.last_heard_round.tobytes(), zlib.compress(marks, 1)])

    def load(self, data: bytes) -> None:
        rounds, (last_heard, marks) = unpack(data)
        self.last_heard_round = np.frombuffer(last_heard, np.int32).copy()
        table = np.frombuffer(zlib.decompress(marks), np.uint8).reshape(len(rounds), *self._shape)
        self._marks = {round_: row.copy() for round_, row in zip(rounds, table, strict=True)}

    def _heard(self, round_: int, equations: Mapping[str, Equations]) -> NDArray[np.bool_]:
        heard = np.zeros(self._shape, np.bool_)
        for channel, sums in equations.items():
            places = self._catalog.place_of[sums.sensors]
            heard[self._catalog.site.channel_number(channel), places] = True
            alive = np.concatenate(
                [places, self._catalog.place_of[np.append(sums.failed, sums.resting)]]
            )
            self.last_heard_round[alive] = np.maximum(self.last_heard_round[alive], round_)
        return heard
