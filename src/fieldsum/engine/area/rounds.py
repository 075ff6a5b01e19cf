"""Runs one area, with no socket and no clock: closes each round in turn, and mends those before.

A round closes when every base that it waits for has closed it, or else just before the round ends.
An answer that lacks a base would not be ok, and one that comes after the round's end is stale, so
nothing is gained by giving up sooner or by waiting longer.

A closed round is made again whenever its stored snapshot is missing, or rests on other readings
than the deliveries now give. That one rule covers late readings, an outage and a lost stream.
"""

from collections import defaultdict

from fieldsum.engine.area.closing import Closings
from fieldsum.engine.area.model import AreaModel
from fieldsum.engine.snapshot import Snapshot
from fieldsum.protocol.backhaul import Delivery

DEADLINE = 0.985
"""In rounds from a round's start. Bases close at about 0.96."""
CATCH_UP_ROUNDS = 144
"""After an outage, the present waits for no more than these. Earlier ones are mended afterwards."""


class Rounds:
    def __init__(self, model: AreaModel, next_round: int, patient_until_s: float) -> None:
        """It gives up on no base before `patient_until_s`, since a backlog may be on its way."""
        self.model, self._patient_until_s = model, patient_until_s
        self.next_round = max(next_round, model.first_round)
        self.stored: dict[int, str | None] = {}
        """By round: the basis of its stored snapshot, or None if it has none. Others are
        unknown."""
        self._round_s = model.sites.installed.round_s
        self._closings = Closings(model.area)
        self._doubted: set[int] = set()
        self._late: dict[int, dict[int, int]] = defaultdict(dict)
        """By round and base: the round that was next when its late readings began to come."""

    def deliver(self, delivery: Delivery) -> None:
        self.model.add(delivery)
        self._closings.note(delivery)
        if delivery.readings and delivery.round in self.stored:
            self._doubted.add(delivery.round)
            self._late[delivery.round].setdefault(delivery.base, self.next_round)

    def note_stored(self, round_: int, basis: str | None) -> None:
        """Learn what the store holds for a closed round."""
        self.stored[round_] = basis
        self._doubted.add(round_)

    @property
    def wake_s(self) -> float:
        """When the next round closes, unless a delivery closes it sooner."""
        if self._is_complete():
            return self.next_round * self._round_s
        return max((self.next_round + DEADLINE) * self._round_s, self._patient_until_s)

    def step(self, now_s: float, caught_up_s: float) -> Snapshot | None:
        """Make the snapshot that is most urgent, if any. The caller must store it.

        All that the store held at `caught_up_s` has been delivered. Only deadlines up to then are
        acted on, so input that is merely unread is not given up on.
        """
        self._closings.believe(now_round := int(now_s // self._round_s))
        while self.next_round < now_round - CATCH_UP_ROUNDS:
            self.note_stored(self.next_round, None)
            self.next_round += 1
        if self.wake_s <= (now_s if self._is_complete() else caught_up_s):
            self.next_round += 1
            self._closings.forget_before(self.next_round)
            return self._snapshot(self.next_round - 1)
        for round_ in (
            sorted(filter(self._has_settled, self._doubted)) if now_s < self.wake_s else ()
        ):
            self._doubted.remove(round_)
            self._late.pop(round_, None)
            if self.stored[round_] != self.model.basis(round_):
                return self._snapshot(round_)
        return None

    def _snapshot(self, round_: int) -> Snapshot:
        snapshot = self.model.snapshot(round_, self._closings.closed_round.get(self.model.area, -1))
        self.stored[round_] = snapshot.basis
        return snapshot

    def _is_complete(self) -> bool:
        bases = self.model.sites.layout(self.next_round).bases
        return self._closings.is_complete(self.next_round, bases)

    def _has_settled(self, round_: int) -> bool:
        """Wait for the senders to close the round, so that a backlog makes one revision."""
        return all(
            self._closings.has_closed(base, round_) or since < self.next_round
            for base, since in self._late.get(round_, {}).items()
        )
