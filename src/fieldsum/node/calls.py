"""How sensors that have lost the time together get it back together.

A lost sensor calls once a round, by its own crystal, on a frequency that all share. A base that
hears a call answers with the time. A lost neighbour that hears one notes the moment, and listens
for it in each later round. Whoever finds the time keeps its next appointment, and states the time
in place of the call. So one lucky search wakes a whole district (journal/calling-for-the-time.md).

Sensors that lost power together call in the order of their doors, which is from the base outward.
They find each other at a *muster*, a short spell of listening around their own call.
"""

from math import floor
from typing import Final

from fieldsum.protocol.hardware import PREAMBLE_S, Listen
from fieldsum.protocol.plan import CALLING_FREQUENCY, Air, Part
from fieldsum.protocol.recipe import draw
from fieldsum.units import HOUR_S

SPREAD: Final = 0.13
"""The share of a round over which calls are spread: the doors' share."""
MUSTER: Final = 0.04
"""The share of a round either side of its own call."""
MOST_FOLLOWED: Final = 8
"""The lost neighbours whose calls it listens for. Each costs a window a round."""
FORGOTTEN_ROUNDS: Final = 6
"""A neighbour that is not heard for so long has died, or found the time unheard."""


class Calls:
    """All times here are by the sensor's own crystal."""

    def __init__(self, air: Air, part: Part, now_s: float) -> None:
        self._air, self._part, self._began_s = air, part, now_s
        # Sensors on different frequencies may share a door, and their calls must not collide.
        tick = part.place.door - draw(air.seed, 0, part.place.node) % 1024 / 1024
        self._early_s = min(air.round_s - tick * air.tick_s, SPREAD * air.round_s)
        self._heard_s: dict[int, float] = {}

    def times_s(self, nth: int) -> list[float]:
        """Its nth call, in as many copies as it would send of its sums.

        A call stands in for one round's sums, and no hour may hold more or fewer of the two than
        usual. It may have sent sums just before the restart, so in the first hour calls are never
        early. After that they are never late.
        """
        air = self._air
        at_s = nth * air.round_s - self._early_s
        if nth * air.round_s <= HOUR_S:
            at_s = min(at_s + SPREAD * air.round_s, HOUR_S)
        return [self._began_s + at_s + n * air.tick_s for n in range(self._part.tree.copies)]

    def follow(self, neighbour: int, started_s: float) -> None:
        if neighbour in self._heard_s or len(self._heard_s) < MOST_FOLLOWED:
            self._heard_s[neighbour] = started_s

    def muster(self, nth: int) -> Listen:
        half_s = MUSTER * self._air.round_s
        return Listen(CALLING_FREQUENCY, self.times_s(nth)[0] - half_s, 2 * half_s)

    def appointments(self, now_s: float) -> list[Listen]:
        """The next moment at which each neighbour might state the time."""
        air = self._air
        oldest_s = now_s - FORGOTTEN_ROUNDS * air.round_s
        self._heard_s = {node: at_s for node, at_s in self._heard_s.items() if at_s > oldest_s}
        windows = []
        for heard_s in self._heard_s.values():
            rounds = max(1, floor((now_s - air.tick_s - heard_s) / air.round_s) + 1)
            guard_s = air.drift * rounds * air.round_s
            windows.append(self.wait(heard_s + rounds * air.round_s, guard_s))
        return windows

    def wait(self, at_s: float, guard_s: float = 0.0) -> Listen:
        """The time is stated on a half-tick, so it may come up to one after the moment."""
        return Listen(
            CALLING_FREQUENCY, at_s - guard_s, self._air.tick_s + 2 * guard_s + PREAMBLE_S
        )
