"""What a sensor saves: its repairs to the plan, its crystal's rate, and roughly the round.

No answer depends on it. With old or blank flash a sensor merely takes a few rounds longer to find
its place, for its neighbours call it until it does.

See journal/keeping-time.md.
"""

import struct
from typing import Final

from fieldsum.node.children import Child
from fieldsum.node.clock import Clock
from fieldsum.node.route import Route
from fieldsum.protocol.hardware import Board
from fieldsum.protocol.notices import Move, Slots

RATE_CHANGE: Final = 1e-6
"""Less is not worth a write."""
ROUNDS_CHANGE: Final = 1000
"""A search for the time tries the rounds from the saved one, and so many take a moment."""

_TIME: Final = struct.Struct(">dI")
_UPLINK: Final = struct.Struct(">IIIII")
_CHILD: Final = struct.Struct(">IHII?")


class Flash:
    def __init__(self, board: Board, route: Route, clock: Clock) -> None:
        self._board, self._route, self._clock = board, route, clock
        self._saved_route, self._saved_rate = self._encode_route(), 0.0
        self.round = 0
        """One that has certainly begun."""

    def restore(self) -> None:
        if not (data := self._board.load()):
            return
        self._saved_rate, self.round = _TIME.unpack_from(data)
        self._saved_route = data[_TIME.size :]
        if self._saved_rate:
            self._clock.rate, self._clock.has_rate = self._saved_rate, True
        moved_round, tree, parent, slot, parent_slot = _UPLINK.unpack_from(self._saved_route)
        children = [Child(*each) for each in _CHILD.iter_unpack(self._saved_route[_UPLINK.size :])]
        self._route.restore(Move(moved_round, tree), parent, Slots(slot, parent_slot), children)

    def save_route(self) -> None:
        if (route := self._encode_route()) != self._saved_route:
            self._saved_route = route
            self._save()

    def save_time(self, round_: int) -> None:
        rate = self._clock.rate if self._clock.has_rate else 0.0
        if abs(rate - self._saved_rate) > RATE_CHANGE or abs(round_ - self.round) > ROUNDS_CHANGE:
            self._saved_rate, self.round = rate, round_
            self._save()

    def _save(self) -> None:
        self._board.save(_TIME.pack(self._saved_rate, self.round) + self._saved_route)

    def _encode_route(self) -> bytes:
        route, uplink = self._route, self._route.uplink
        head = _UPLINK.pack(*route.move, uplink.parent_node, uplink.slot, uplink.parent_slot)
        return head + b"".join(
            _CHILD.pack(c.node, c.frequency, c.slot, c.door, c.planned) for c in route.children
        )
