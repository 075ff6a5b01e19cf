"""What is decided once for a site, and kept in the store."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from fieldsum.planner.arrays import Ints

NO_AREA = -1


@dataclass(frozen=True, eq=False)
class Plan:
    seed: int
    """Of the dither and of the coefficients in sums."""
    cell_steps: tuple[int, ...]
    """By channel number: the width of a quantiser cell, in the channel's steps."""
    cuts: tuple[tuple[int, ...], ...]
    """By channel number, ascending: no cell holds both this reading, in steps, and the next."""
    area_of: Ints
    """By node id. An area has the id of a base. A base itself is in `NO_AREA`."""
    bases: tuple[int, ...]
    exact: Ints = field(default_factory=lambda: np.zeros(0, np.int64))
    """By node id: a bit for each channel that it carries to the step. Fixed when it is added."""
    first_parent: Ints = field(default_factory=lambda: np.zeros(0, np.int64))
    first_slot: Ints = field(default_factory=lambda: np.zeros(0, np.int64))
    """By node id: the first tree. A node outside it has -1, and one added later has no entry."""
    first_roots: tuple[dict[int, list[int]], ...] = ()
    """For the loss of each base: the other bases' children in the tables that were installed."""

    def first_children(self, node: int) -> list[tuple[int, int, list[int]]]:
        """Return the id, slot and members of each of a node's children in the first tree."""
        children = self._first_children.get(node, [])
        return [(each, int(self.first_slot[each]), self.first_members(each)) for each in children]

    def first_members(self, node: int) -> list[int]:
        """Return a sensor and all that are below it in the first tree, ascending."""
        members = [node]
        for member in members:
            members += self._first_children.get(member, [])
        return sorted(members)

    @cached_property
    def _first_children(self) -> dict[int, list[int]]:
        children: dict[int, list[int]] = {}
        nodes = np.flatnonzero(self.first_slot > 0)
        for node, parent in zip(nodes.tolist(), self.first_parent[nodes].tolist(), strict=True):
            children.setdefault(parent, []).append(node)
        return children

    @cached_property
    def areas(self) -> dict[int, Ints]:
        """Each area's sensors, ascending. An area may have none."""
        order = np.argsort(self.area_of, kind="stable")
        ranked = self.area_of[order]
        return {
            base: order[slice(*np.searchsorted(ranked, [base, base + 1]))] for base in self.bases
        }
