"""Which bases a round must wait for, and how far each of them has got."""

from collections import defaultdict
from collections.abc import Collection

from fieldsum.protocol.backhaul import Delivery


class Closings:
    """An area waits for each base that has delivered readings in this round or the last."""

    def __init__(self, area: int) -> None:
        self._area = area
        self.closed_round: dict[int, int] = {}
        """By base: the last round that it has closed for this area."""
        self._claimed: dict[int, list[int]] = defaultdict(list)
        """By base: the rounds that it has said are closed, and that are not yet believed."""
        self._senders: dict[int, set[int]] = defaultdict(set)
        """By round: the bases that have delivered readings."""

    def note(self, delivery: Delivery) -> None:
        if delivery.readings:
            self._senders[delivery.round].add(delivery.base)
        if delivery.closes_round:
            # A base that closes an earlier round after a later one has had its clock put right.
            earlier = [r for r in self._claimed[delivery.base] if r < delivery.round]
            self._claimed[delivery.base] = [*earlier, delivery.round]

    def believe(self, present_round: int) -> None:
        """Accept the closings of rounds that have begun. Others come from a wrong clock."""
        for base, rounds in self._claimed.items():
            if begun := [round_ for round_ in rounds if round_ <= present_round]:
                self.closed_round[base] = max(self.closed_round.get(base, -1), *begun)
                del rounds[: len(begun)]

    def has_closed(self, base: int, round_: int) -> bool:
        return self.closed_round.get(base, -1) >= round_

    def is_complete(self, round_: int, bases: Collection[int]) -> bool:
        """Whether every awaited base has closed the round, given the `bases` in service.

        The area's own is always awaited until it is retired. With none, only the deadline is left.
        """
        awaited = {base for base, last in self.closed_round.items() if last == round_ - 1}
        awaited &= self._senders.get(round_ - 1, set())
        awaited |= {self._area, *self._senders.get(round_, ())}
        awaited.intersection_update(bases)
        return bool(awaited) and all(self.has_closed(base, round_) for base in awaited)

    def forget_before(self, round_: int) -> None:
        for old in [old for old in self._senders if old < round_ - 1]:
            del self._senders[old]
