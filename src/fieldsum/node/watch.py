"""What a parent has had so far this round from one child, and from those below it."""

from dataclasses import dataclass
from typing import Final

from fieldsum.node.allowance import URGENT, USEFUL
from fieldsum.node.children import ABSENT, Child, Children
from fieldsum.protocol.frames import Frame
from fieldsum.protocol.plan import Grandchild, Place, Witness

HEAVY: Final = 4
"""So many readings are worth every ask, and holding a frame for."""


@dataclass(slots=True)
class Lookout:
    """How it stands with one grandchild."""

    place: Place
    is_audible: bool
    witness: Witness | None
    frame: Frame | None = None
    weight: int = 0
    """The readings in that frame."""
    asks: int = 0
    asked_tick: int = 0
    """When its witness was last asked."""
    last_tick: int = 0
    """Until when it, or its witness, will be asked."""
    has_arrived: bool = False
    """In the child's frame."""


@dataclass(slots=True)
class Watch:
    """How it stands with one child."""

    child: Child
    grandchildren: list[Lookout]
    copies: int
    """How many it is expected to send unasked."""
    last_attempt: int
    awaited: int
    """The readings that it usually brings, less any that it has brought."""
    heard: bool = False
    is_short: bool = False
    """Its frame came without a heavy grandchild's sums."""
    excused: bool = False

    def give_up(self) -> None:
        """Listen no further this round, for the child or for those below it."""
        self.last_attempt, self.grandchildren = 0, []

    def missing(self) -> int:
        """The readings still awaited, less those that were overheard from its children."""
        return self.awaited - sum([g.weight for g in self.grandchildren if not g.has_arrived])

    def lacks(self, grandchild: Lookout) -> bool:
        """A grandchild that has left is soon not lacked, for the child then usually brings less."""
        subtree = grandchild.place.subtree
        is_missed = grandchild.frame is None and not grandchild.has_arrived
        return is_missed and subtree >= HEAVY and self.missing() >= max(HEAVY, subtree // 2)

    def worth_of_bridging(self) -> float:
        """An absent child's children will soon knock, and frames must be left to answer them."""
        return USEFUL if self.child.silent >= ABSENT else URGENT

    def is_urgent(self) -> bool:
        child = self.child
        is_there = child.silent < ABSENT and not child.is_unproven()
        return is_there and not self.heard and self.missing() >= HEAVY


def lookouts_below(
    child: Child, planned: tuple[Grandchild, ...], children: Children
) -> list[Lookout]:
    """Its planned children and its newcomers, but not any that we have adopted ourselves."""
    lookouts = [Lookout(each.place, each.is_audible, each.witness) for each in planned]
    lookouts += [Lookout(place, True, None) for place in child.newcomers]
    return [each for each in lookouts if each.place.node not in children.by_node]
