"""The pieces of a plan: each tree row by row, its branches, and who can hear whom."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.shape import Shape
from fieldsum.protocol.plan import Tree
from fieldsum.protocol.recipe import Recipe, Zone

NO_PROBE = NO_WITNESS = -1


@dataclass(frozen=True, eq=False)
class Layout:
    """One tree. Every array has an entry for each row of `shape`."""

    tree: Tree
    shape: Shape
    up: Floats
    """The chance that a frame reaches the parent, in whole thousandths."""
    down: Floats
    slot: Ints
    door: Ints
    branch: Ints
    witness: Ints
    """The row that overhears it for its grandparent, or `NO_WITNESS`."""
    witness_slot: Ints
    samples_every: Ints
    """By channel, then row."""
    zone: Ints
    """By channel, then row. `NO_PROBE` where the sensor lacks the channel."""

    @cached_property
    def branch_rows(self) -> dict[int, Ints]:
        """The rows of each branch, in seat order."""
        order = np.argsort(self.branch, kind="stable")
        numbers, starts = np.unique(self.branch[order], return_index=True)
        return dict(zip(numbers.tolist(), np.split(order, starts[1:]), strict=False))


@dataclass(frozen=True, eq=False)
class Branch:
    """The sensors of one area that send through one root."""

    number: int
    area: int
    tree: Tree
    sensors: tuple[int, ...]
    """In seat order."""
    zones: tuple[tuple[Zone | None, ...], ...]
    """By channel, then seat."""
    samples_every: tuple[tuple[int, ...], ...]
    """By channel, then seat."""
    recipe: Recipe


class Hearing(NamedTuple):
    """Node `n` can hear `heard[starts[n] : starts[n + 1]]`, the best links first."""

    starts: Ints
    heard: Ints
    good: Ints
    """For each node, how many of them are fit to be its parent."""

    def of(self, node: int, good_only: bool = False) -> list[int]:
        start = self.starts[node]
        stop = start + self.good[node] if good_only else self.starts[node + 1]
        return list(self.heard[start:stop].tolist())
