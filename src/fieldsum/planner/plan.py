"""A whole site's plan, and the kit that it installs in each node."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fieldsum.planner.arrays import Ints
from fieldsum.planner.layout import NO_PROBE, Branch, Hearing, Layout
from fieldsum.planner.seating import Seating
from fieldsum.protocol.keys import node_key
from fieldsum.protocol.plan import Air, BaseKit, SensorKit, Tree
from fieldsum.protocol.recipe import Recipe, Zone


@dataclass(frozen=True, eq=False)
class Plan:
    air: Air
    area_of: Ints
    """By node id. A base is in its own area."""
    frequency: Ints
    layouts: tuple[Layout, ...]
    """By tree number. Home trees come first."""
    recipes: tuple[Recipe, ...]
    """By branch number."""
    read_hearing: Callable[[], Hearing]
    """It is most of a plan's size, and only installing a node needs it."""

    @cached_property
    def hearing(self) -> Hearing:
        return self.read_hearing()

    @cached_property
    def trees(self) -> dict[int, Tree]:
        return {layout.tree.number: layout.tree for layout in self.layouts}

    @cached_property
    def areas(self) -> dict[int, Ints]:
        """Each base's own sensors, ascending."""
        homes = (layout for layout in self.layouts if layout.tree.guest is None)
        return {layout.tree.base: np.sort(layout.shape.sensors) for layout in homes}

    @cached_property
    def branches(self) -> Mapping[int, Branch]:
        return _Branches(self)

    def home(self, area: int) -> Tree:
        return self._trees_holding[area][0]

    def refuge(self, area: int) -> Tree | None:
        return next((tree for tree in self._trees_holding[area] if tree.guest == area), None)

    def parents(self, tree: Tree) -> dict[int, int]:
        """The planned parent of each sensor in a tree."""
        shape = self.layouts[tree.number].shape
        return dict(zip(shape.sensors.tolist(), shape.parents(tree.base).tolist(), strict=True))

    def sensor_kit(self, node: int, secret: bytes) -> SensorKit:
        node = int(node)
        trees = self._trees_holding[int(self.area_of[node])]
        parts = tuple(self._kept_seating(tree).part(node) for tree in trees)
        known = {node, *self.hearing.of(node)}
        for part in parts:
            known.add(part.parent.node if part.parent else part.tree.base)
            known.update(child.node for child in part.children)
            known.update(g.place.node for each in part.grandchildren.values() for g in each)
        return SensorKit(node, self.air, parts, self._keys(known, secret))

    def base_kit(self, node: int, secret: bytes) -> BaseKit:
        trees = (tree for tree in self._trees_holding[node] if tree.base == node)
        parts = tuple(self._seating(tree).base_part() for tree in trees)
        known = {node, *self.hearing.of(node), *(c.node for part in parts for c in part.children)}
        known.update(witness.of.node for part in parts for witness in part.witnesses)
        return BaseKit(node, self.air, parts, self._keys(known, secret))

    @cached_property
    def _trees_holding(self) -> dict[int, list[Tree]]:
        holding = defaultdict(list)
        for tree in self.trees.values():
            for area in (tree.base,) if tree.guest is None else (tree.base, tree.guest):
                holding[area].append(tree)
        return dict(holding)

    @cached_property
    def _seatings(self) -> dict[int, Seating]:
        return {}

    @cached_property
    def _known_keys(self) -> dict[tuple[bytes, int], bytes]:
        return {}

    def _kept_seating(self, tree: Tree) -> Seating:
        if tree.number not in self._seatings:
            self._seatings[tree.number] = self._seating(tree)
        return self._seatings[tree.number]

    def _seating(self, tree: Tree) -> Seating:
        layout = self.layouts[tree.number]
        return Seating(self.air, layout, self.frequency, self.hearing, self.branches)

    def _keys(self, nodes: set[int], secret: bytes) -> dict[int, bytes]:
        keys = self._known_keys
        for node in nodes:
            if (secret, node) not in keys:
                keys[secret, node] = node_key(secret, node)
        return {node: keys[secret, node] for node in sorted(nodes)}


class _Branches(Mapping[int, Branch]):
    """Each is made when it is first asked for: a worker needs only those of its own areas."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._layouts = {n: each for each in plan.layouts for n in np.unique(each.branch).tolist()}
        self._made: dict[int, Branch] = {}

    def __iter__(self) -> Iterator[int]:
        return iter(self._layouts)

    def __len__(self) -> int:
        return len(self._layouts)

    def __getitem__(self, number: int) -> Branch:
        if number not in self._made:
            self._made[number] = self._make(self._layouts[number], number)
        return self._made[number]

    def _make(self, layout: Layout, number: int) -> Branch:
        plan, rows, zones = self._plan, layout.branch_rows[number], []
        for numbers in layout.zone[:, rows]:
            sizes = np.bincount(numbers[numbers != NO_PROBE]).tolist()
            choices = [*map(Zone._make, enumerate(sizes)), None]
            zones.append(tuple(map(choices.__getitem__, numbers.tolist())))
        sensors = tuple(layout.shape.sensors[rows].tolist())
        every = tuple(map(tuple, layout.samples_every[:, rows].tolist()))
        area = int(plan.area_of[sensors[0]])
        return Branch(number, area, layout.tree, sensors, tuple(zones), every, plan.recipes[number])
