"""Who was heard in each round of one area, and whether late arrivals are worth a revision."""

import zlib
from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from fieldsum.engine.catalog import Catalog, Entry
from fieldsum.engine.packing import pack, unpack
from fieldsum.recovery.equations import Equations

WORTHWHILE_GAIN = 0.05
"""Of a query's members in the area: see journal/which-late-data-is-worth-a-revision.md."""

ABSENT, LATE, ON_TIME = 0, 1, 2
"""Not heard; heard since the round was first solved; heard by then."""


class Attendance:
    """Holds one mark for each round, channel and sensor."""

    def __init__(self, catalog: Catalog, area: int) -> None:
        self._catalog, self._area = catalog, area
        site, sensors = catalog.site, catalog.plan.areas[area]
        self._shape = (len(site.channels), len(sensors))
        self._marks: dict[int, NDArray[np.uint8]] = {}
        self._reported: dict[int, dict[str, int]] = {}
        """By round and query, how many late readings were in the last partial that was revised."""
        self.last_heard_round = np.full(len(sensors), -1, np.int32)

    def count(
        self, round_: int, equations: Mapping[str, Equations], entries: Iterable[Entry]
    ) -> NDArray[np.bool_]:
        """These sums are now behind these queries' partials. Returns who is in them, by channel."""
        heard = self._heard(round_, equations)
        if round_ in self._marks:
            late = {entry.query.name: self._late(round_, entry) for entry in entries}
            self._reported.setdefault(round_, {}).update(late)
        else:
            self._marks[round_] = heard * np.uint8(ON_TIME)
        return heard

    def note_late(self, round_: int, equations: Mapping[str, Equations]) -> bool:
        """True if these sums of a round that is closed hold anyone new."""
        if round_ not in self._marks:
            return False
        new = self._heard(round_, equations) & (self._marks[round_] == ABSENT)
        self._marks[round_][new] = LATE
        return bool(new.any())

    def is_worth_revising(self, round_: int, entry: Entry) -> bool:
        """Each area judges its own share, so gains that are spread over several are not missed."""
        if round_ not in self._marks:
            return False
        gain = self._late(round_, entry) - self._reported.get(round_, {}).get(entry.query.name, 0)
        return gain >= WORTHWHILE_GAIN * len(entry.places[self._area])

    def forget_before(self, round_: int) -> None:
        self._marks = {kept: marks for kept, marks in self._marks.items() if kept >= round_}
        self._reported = {kept: late for kept, late in self._reported.items() if kept >= round_}

    def dump(self) -> bytes:
        marks = b"".join(marks.tobytes() for marks in self._marks.values())
        head = [list(self._marks), list(self._reported.items())]
        return pack(head, [self.last_heard_round.tobytes(), zlib.compress(marks, 1)])

    def load(self, data: bytes) -> None:
        (rounds, reported), (last_heard, marks) = unpack(data)
        self._reported = dict(reported)
        self.last_heard_round = np.frombuffer(last_heard, np.int32).copy()
        table = np.frombuffer(zlib.decompress(marks), np.uint8).reshape(len(rounds), *self._shape)
        self._marks = {round_: row.copy() for round_, row in zip(rounds, table, strict=True)}

    def _late(self, round_: int, entry: Entry) -> int:
        channel = self._catalog.site.channel_number(entry.query.channel)
        return int(np.count_nonzero(self._marks[round_][channel, entry.places[self._area]] == LATE))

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
