"""A child's side of its link: who its parent is, whether that still works, and where else to go.

Frames go unacknowledged, so a child learns that its parent lives by overhearing the parent's frame,
or failing that, finding the parent on the roll of the grandparent's. A round with neither is a
miss, and a child whose misses run on:

1. says that it is unsure, which makes a parent that hears it answer;
2. hunts: it knocks at its grandparent's door, then at those of neighbours that send late enough;
3. says, when they have failed it too, that it is marooned, so that its children hunt in turn.

A child that keeps overhearing frames without itself on the roll hunts too. No repair moves any slot
but the hunter's own, so none spreads (journal/repairing-routes.md).
"""

from typing import Final

from fieldsum.node.children import LEAST_GAP
from fieldsum.protocol import frames
from fieldsum.protocol.notices import Slots
from fieldsum.protocol.plan import Part, Place

UNSURE_MISSES: Final = 2
"""The misses before it asks its parent for an ack."""
PATIENCE: Final = 3
"""The misses before a hunt."""
LONG_PATIENCE: Final = 4
"""The same with no grandparent to overhear, which makes misses common, or while the grandparent
carries its sums, which makes them harmless. A false alarm can double another trunk's frames."""
BASE_PATIENCE: Final = 9
"""A silent base is silent for all its children, and the engine will move them. Wait for that."""
SNUBS: Final = 5
"""So many frames of its parent in a row, without it on the roll, start a hunt."""
MAROONED_AFTER: Final = 2
"""The rounds of fruitless hunting after which its children are told to look elsewhere."""
EAGER_PAIRS: Final = (2, 3)
"""In these hunts it tries two doors. To do so always would use up its allowance."""
EAGER_HUNTS: Final = 12
"""After so many rounds of knocking, a child knocks ever more rarely."""
TIRED_EVERY, WEARY_HUNTS, WEARY_EVERY = 4, 48, 16
"""Once in so many rounds; and from so many hunts on, once in so many."""
NEIGHBOUR_SKIP_ROUNDS: Final = 32
"""Its turns among its neighbours slip by one this often, so that the widest windows, which also
come in turn, do not always fall to the same ones."""
MAX_PLEAS: Final = 4
"""Rounds in which it asks to be moved out of another sensor's slot."""
MAX_RETURNS: Final = 2
RETURNS_ROUNDS: Final = 1000
"""How often, in how long, a child goes back to a planned parent that keeps failing it."""


class Uplink:
    def __init__(self, part: Part) -> None:
        self._part = part
        self.misses = self._snubs = self._hunts = self._knocks = self._pleas = 0
        self._is_marooned = self._is_bridged = False
        self.weight = part.place.subtree
        """How many readings it usually sends."""
        self._departures: list[int] = []
        """The rounds in which it gave up on its planned parent."""
        self.attach(part.parent, Slots(part.place.slot, part.parent.slot if part.parent else 0))

    def attach(self, parent: Place | None, slots: Slots) -> None:
        """None is the base."""
        part, tree = self._part, self._part.tree
        self.parent, self.slot, self.parent_slot = parent, slots.child, slots.parent
        self.parent_node = parent.node if parent else tree.base
        self.grandparent = part.grandparent if parent == part.parent else None
        self.period = tree.period if parent else tree.base_period
        self.attempts = tree.attempts if parent else tree.base_attempts
        self.parent_flags = 0

    def place_of(self, node: int) -> Place | None:
        return next((place for place in self._places() if place.node == node), None)

    def is_unsure(self) -> bool:
        return self.misses >= UNSURE_MISSES

    def is_hunting(self) -> bool:
        patience = PATIENCE if self.grandparent and not self._is_bridged else LONG_PATIENCE
        failing = (
            self.misses >= (patience if self.parent else BASE_PATIENCE) or self._snubs >= SNUBS
        )
        return failing or self.parent_flags & frames.MAROONED == frames.MAROONED

    def is_above(self, node: int) -> bool:
        """Whether that is its parent or its grandparent, who alone can say that its sums came."""
        grandparent = self.grandparent
        return node == self.parent_node or (grandparent is not None and node == grandparent.node)

    def is_in_the_way(self) -> bool:
        """An adopter keeps its slot clear of those that it hears, but cannot hear them all."""
        return self.slot in self._part.rival_slots

    def pleads_for_a_slot(self) -> bool:
        """Whether to ask the parent for an earlier one this round. There may be none to give."""
        self._pleas = self._pleas + 1 if self.is_in_the_way() else 0
        return 0 < self._pleas <= MAX_PLEAS

    def flags(self, is_spent: bool) -> int:
        """What this sensor's frames tell its children."""
        if self._is_marooned:
            return frames.MAROONED
        if self.is_unsure() or self.parent_flags & frames.ADRIFT:
            return frames.ADRIFT
        return frames.SPENT * is_spent

    def miss(self, is_bridged: bool) -> None:
        """A round with no sign of the parent."""
        self.misses, self._is_bridged = self.misses + 1, is_bridged

    def confirm(self, heard: bool) -> None:
        """The parent lives, and did or did not hear this sensor."""
        self.misses, self._snubs = 0, 0 if heard else self._snubs + 1
        if self._hunts and not self.is_hunting():
            self._hunts, self._knocks, self._is_marooned = 0, 0, False

    def timekeeper(self, round_: int, is_steady: bool) -> Place | None:
        """A neighbour to overhear for the time, if the parent is not giving it."""
        neighbours = self._part.neighbours
        if not neighbours or not round_ or (is_steady and not self.is_unsure()):
            return None
        return neighbours[(round_ - 1 + round_ // NEIGHBOUR_SKIP_ROUNDS) % len(neighbours)]

    def doors_to_try(self, earliest_slot: int) -> list[Place | None]:
        """Where to knock this round. None is the base."""
        self._hunts += 1
        hunts, parent = self._hunts, self.parent
        places = [place for place in self._places() if place.slot - LEAST_GAP >= earliest_slot]
        # Those that the plan routes through its parent likely share its trouble.
        troubled = [place for place in places if parent and place.is_under(parent)]
        places.sort(key=lambda place: (place in troubled, place.slot - LEAST_GAP < self.slot))
        doors: list[Place | None] = [None, *places] if self._part.hears_base else [*places]
        hopeless = all(place in troubled for place in doors)
        self._is_marooned = parent is not None and (hopeless or hunts > MAROONED_AFTER)
        every = TIRED_EVERY if hunts < WEARY_HUNTS else WEARY_EVERY
        if not doors or (hunts > EAGER_HUNTS and hunts % every):
            return []
        first, self._knocks = self._knocks, self._knocks + (2 if hunts in EAGER_PAIRS else 1)
        return list(
            dict.fromkeys(doors[knock % len(doors)] for knock in range(first, self._knocks))
        )

    def accepts(self, parent: Place | None, round_: int) -> bool:
        """Another node says that it is this sensor's parent. Is it wanted as one?"""
        self._departures = [left for left in self._departures if round_ - left < RETURNS_ROUNDS]
        going_home = parent == self._part.parent and len(self._departures) <= MAX_RETURNS
        return going_home or self.is_hunting()

    def switch(self, parent: Place | None, slots: Slots, round_: int) -> None:
        if self.parent == self._part.parent:
            self._departures.append(round_)
        self.attach(parent, slots)
        self.confirm(heard=True)

    def _places(self) -> list[Place]:
        part = self._part
        return list(dict.fromkeys(filter(None, (part.grandparent, *part.neighbours, part.parent))))
