"""One round's equations, sorted by kind and numbered as one tracker numbers its sensors."""

from dataclasses import dataclass
from functools import cached_property
from typing import Self

import numpy as np

from fieldsum.recovery.arrays import Flags, Floats, Ints, add_up
from fieldsum.recovery.equations import Equations


@dataclass(frozen=True)
class Rows:
    """Sparse rows over the sensors 0 to `sensor_count`. The last three arrays are by term."""

    sensor_count: int
    value: Floats
    slack: Floats
    threshold: Floats
    zone: Ints
    row: Ints
    sensor: Ints
    coefficient: Floats

    @classmethod
    def of(cls, equations: Equations | None, ids: Ints) -> Self:
        """The rows that speak only of the sensors `ids`, which must ascend."""
        if equations is None or not len(ids):
            no, none = np.zeros(0), np.zeros(0, np.int64)
            return cls(len(ids), no, no, no, none, none, none, no)
        sizes = np.diff(equations.starts)
        row = np.repeat(np.arange(len(sizes)), sizes)
        sensor, known = locate(ids, equations.sensors)
        by_row = equations.value, equations.slack, equations.threshold, equations.zone
        rows = cls(len(ids), *by_row, row, sensor, equations.coefficients)
        return rows.only((sizes > 0) & (add_up(row, ~known, len(sizes)) == 0))

    def __len__(self) -> int:
        return len(self.value)

    def only(self, kept: Flags) -> Self:
        terms = kept[self.row]
        return type(self)(
            self.sensor_count,
            self.value[kept],
            self.slack[kept],
            self.threshold[kept],
            self.zone[kept],
            (np.cumsum(kept) - 1)[self.row[terms]],
            self.sensor[terms],
            self.coefficient[terms],
        )

    def total(self, by_term: Floats | Flags) -> Floats:
        return add_up(self.row, by_term, len(self))

    def residual(self, readings: Floats) -> Floats:
        return self.value - self.total(self.coefficient * readings[self.sensor])

    @cached_property
    def size(self) -> Ints:
        return np.bincount(self.row, minlength=len(self))

    @cached_property
    def heard(self) -> Flags:
        return np.bincount(self.sensor, minlength=self.sensor_count) > 0

    @cached_property
    def row_of(self) -> Ints:
        """For each sensor, a row that it is in, or -1."""
        row_of = np.full(self.sensor_count, -1)
        row_of[self.sensor] = self.row
        return row_of

    def shared_out(self, by_row: Floats) -> Floats:
        """For each sensor, an equal share of its row's amount, or 0."""
        return np.asarray(np.append(by_row / self.size, 0)[self.row_of])

    @cached_property
    def pieces(self) -> Self:
        """Rows that are plain totals, no two of which share a sensor."""
        plain = self.only(self.total(self.coefficient != 1) == 0)
        return plain.only(plain.total(plain.row_of[plain.sensor] != plain.row) == 0)

    def enclosed(self, sensors: Ints, cell: Ints) -> Flags:
        """Which of `sensors` are in a piece that lies wholly among them, and in one cell."""
        row = self.row_of[sensors] + 1
        cell_of_row = np.zeros(len(self) + 1, np.int64)
        cell_of_row[row] = cell
        together = add_up(row, cell == cell_of_row[row], len(self) + 1)
        whole: Flags = np.append(False, together[1:] == self.size)
        return whole[row]


def locate(ids: Ints, wanted: Ints) -> tuple[Ints, Flags]:
    """Where each of `wanted` is in the ascending `ids`, and whether it is there at all."""
    if not len(ids):
        return np.zeros(len(wanted), np.int64), np.zeros(len(wanted), np.bool_)
    place = np.minimum(np.searchsorted(ids, wanted), len(ids) - 1)
    return place, ids[place] == wanted
