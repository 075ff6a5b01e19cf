"""What passes between a base and the engine."""

import json
import struct
from dataclasses import astuple, dataclass
from typing import Self

from fieldsum.protocol.recipe import Mix, Recipe, Tally

_DELIVERY = struct.Struct(">IIII")


@dataclass(frozen=True, slots=True)
class Delivery:
    """One area's share of one frame that a base heard. The first four fields name it.

    When a round closes, a base adds an empty delivery from itself for each area that it serves,
    and always for its own: nothing more will come in this round, and the base is alive.
    """

    area: int
    base: int
    round: int
    """In which it was heard. It may also carry sums stranded in earlier rounds."""
    sender: int
    payload: bytes = b""

    @property
    def closes_round(self) -> bool:
        return self.sender == self.base

    def encode(self) -> bytes:
        return _DELIVERY.pack(self.area, self.base, self.round, self.sender) + self.payload

    @classmethod
    def decode(cls, data: bytes) -> Self:
        area, base, round_, sender = _DELIVERY.unpack_from(data)
        return cls(area, base, round_, sender, data[_DELIVERY.size :])


@dataclass(frozen=True, slots=True)
class Orders:
    """All that the engine has decided for one area. Each replaces the last.

    Orders must be in the store before a base sees them, or sums could arrive that no one can
    decode. They go to the area's own base and to the base of its refuge tree.
    """

    area: int
    issued_round: int = -1
    in_refuge: bool = False
    moved_round: int = 0
    """When `in_refuge` last changed. Sensors follow the latest move that they hear of."""
    recipes: tuple[Recipe, ...] = ()
    """Oldest first. A recipe stays for as long as sums made with it could still arrive."""

    def lease(self, branch: int, version: int, round_: int) -> Recipe | None:
        """The recipe that these three name."""
        for recipe in self.recipes:
            is_in_force = recipe.from_round <= round_ < recipe.until_round
            if is_in_force and (recipe.branch, recipe.version) == (branch, version):
                return recipe
        return None

    def encode(self) -> bytes:
        return json.dumps(astuple(self), separators=(",", ":")).encode()

    @classmethod
    def decode(cls, data: bytes) -> Self:
        area, issued_round, in_refuge, moved_round, rows = json.loads(data)
        recipes = tuple(
            Recipe(
                branch,
                tuple(Mix._make((*mix[:-1], tuple(mix[-1]))) for mix in mixes),
                tuple(Tally(*tally) for tally in tallies),
                *rest,
            )
            for branch, mixes, tallies, *rest in rows
        )
        return cls(area, issued_round, in_refuge, moved_round, recipes)
