"""Cutting one tree into the parts that its nodes hold."""

from collections import defaultdict
from collections.abc import Mapping
from functools import cached_property

import numpy as np

from fieldsum.planner.arrays import Ints
from fieldsum.planner.layout import NO_WITNESS, Branch, Hearing, Layout
from fieldsum.planner.shape import BASE
from fieldsum.planner.timing import first_door
from fieldsum.protocol.plan import Air, BasePart, Grandchild, Part, Place, Witness

MAX_NEIGHBOURS = 12
"""The stand-in parents that a sensor is installed with."""
PARENTS_ASKS = 0.7
"""A sensor's own frequency also carries these, which are worth most of a good neighbour."""


class Seating:
    def __init__(
        self,
        air: Air,
        layout: Layout,
        frequency: Ints,
        hearing: Hearing,
        branches: Mapping[int, Branch],
    ) -> None:
        self._air, self._layout, self._hearing, self._branches = air, layout, hearing, branches
        shape = layout.shape
        seat = np.zeros(len(shape), np.int64)
        for rows in layout.branch_rows.values():
            seat[rows] = np.arange(len(rows))
        columns = (shape.sensors, frequency[shape.sensors], layout.branch, seat)
        self._places = [
            Place(*row)
            for row in np.column_stack([*columns, layout.slot, layout.door, shape.size]).tolist()
        ]
        self._row_of = {place.node: row for row, place in enumerate(self._places)}
        self._witnesses = {}
        for row in np.flatnonzero(layout.witness != NO_WITNESS).tolist():
            by, slot = self._places[layout.witness[row]], int(layout.witness_slot[row])
            period = layout.tree.period
            self._witnesses[row] = Witness(by.node, by.frequency, slot, period, self._places[row])
        self._duties = {witness.node: witness for witness in self._witnesses.values()}

    @cached_property
    def _awaited(self) -> dict[tuple[int, int], list[int]]:
        """By a parent and a frequency, the slots of its children."""
        awaited, layout = defaultdict(list), self._layout
        parents = layout.shape.parents(layout.tree.base).tolist()
        for parent, place in zip(parents, self._places, strict=True):
            awaited[parent, place.frequency].append(place.slot)
        return awaited

    @cached_property
    def _completes(self) -> dict[int, set[tuple[int, int, int]]]:
        """By row, the (branch, channel, zone) that lie wholly within its subtree."""
        completes, layout = defaultdict(set), self._layout
        for number, rows in layout.branch_rows.items():
            for channel, zones in enumerate(layout.zone[:, rows]):
                for zone in range(zones.max() + 1):
                    first, last = rows[zones == zone][[0, -1]].tolist()
                    completes[layout.shape.meeting(first, last)].add((number, channel, zone))
        for row in np.argsort(-layout.shape.depth, kind="stable").tolist():
            completes[int(layout.shape.above[row])] |= completes[row]
        return completes

    def part(self, node: int) -> Part:
        tree, shape = self._layout.tree, self._layout.shape
        row = self._row_of[node]
        place, above = self._places[row], int(shape.above[row])
        branch, good = self._branches[place.branch], self._hearing.of(node, good_only=True)
        heard = self._hearing.of(node)
        audible = [self._places[self._row_of[n]] for n in heard if n in self._row_of]
        busiest = _easiest_frequency(place, audible)
        beyond = BASE if above == BASE else int(shape.above[above])
        grandparent = None if beyond == BASE else self._places[beyond]
        return Part(
            tree=tree,
            place=place,
            parent=None if above == BASE else self._places[above],
            grandparent=grandparent if grandparent and grandparent.node in heard else None,
            children=tuple(self._places[child] for child in shape.children(row)),
            grandchildren=self._grandchildren(row, heard),
            duty=self._duties.get(node),
            neighbours=self._stand_ins(row, heard, good),
            landmarks=tuple(sorted(audible, key=lambda other: other.frequency != busiest)),
            rival_slots=self._rival_slots(place, heard),
            hears_base=above == BASE or tree.base in good,
            zones=tuple(zones[place.seat] for zones in branch.zones),
            completes=frozenset(self._completes.get(row, ())),
            samples_every=tuple(every[place.seat] for every in branch.samples_every),
            recipe=branch.recipe,
        )

    def base_part(self) -> BasePart:
        tree, roots = self._layout.tree, self._layout.shape.children(BASE)
        depth = self._layout.shape.depth
        return BasePart(
            tree=tree,
            children=tuple(self._places[row] for row in roots),
            witnesses=tuple(w for row, w in self._witnesses.items() if depth[row] == 2),
            door=first_door(self._air),
            areas={number: self._branches[number].area for number in self._layout.branch_rows},
        )

    def _stand_ins(self, row: int, heard: list[int], good: list[int]) -> tuple[Place, ...]:
        """Those that could be its parent, best first. `heard` begins with the `good`."""
        tree, shape, place = self._layout.tree, self._layout.shape, self._places[row]
        above, end = int(shape.above[row]), row + int(shape.size[row])
        near = [self._row_of[n] for n in good if self._row_of.get(n, above) != above]
        # Sums that join another branch share no zones with it, and lengthen every frame above.
        near.sort(
            key=lambda other: (
                row <= other < end,
                self._places[other].slot <= place.slot,
                self._places[other].branch != place.branch,
            )
        )
        near += [self._row_of[n] for n in heard[len(good) :] if self._row_of.get(n, above) != above]
        # A frame names its addressee by a low byte. A parent must see that its child has left.
        namesake = (tree.base if above == BASE else self._places[above].node) & 255
        near = [other for other in near if self._places[other].node & 255 != namesake]
        return tuple(self._places[other] for other in near[:MAX_NEIGHBOURS])

    def _rival_slots(self, place: Place, heard: list[int]) -> frozenset[int]:
        awaited = (self._awaited.get((node, place.frequency), ()) for node in heard)
        return frozenset(slot for slots in awaited for slot in slots) - {place.slot}

    def _grandchildren(self, row: int, heard: list[int]) -> dict[int, tuple[Grandchild, ...]]:
        shape, places, found = self._layout.shape, self._places, {}
        for child in shape.children(row):
            every = (
                Grandchild(places[below], places[below].node in heard, self._witnesses.get(below))
                for below in shape.children(child)
            )
            found[places[child].node] = tuple(g for g in every if g.is_audible or g.witness)
        return found


def _easiest_frequency(own: Place, audible: list[Place]) -> int:
    """Where a sensor that has lost the time is surest to hear someone. `audible` is best first."""
    worth: dict[int, float] = defaultdict(float)
    for rank, other in enumerate(audible):
        worth[other.frequency] += 1 - rank / len(audible)
    if own.frequency in worth:
        worth[own.frequency] += PARENTS_ASKS
    return max(worth, key=worth.__getitem__, default=own.frequency)
