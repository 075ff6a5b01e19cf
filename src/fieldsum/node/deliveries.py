"""Judge what the base still knows of each child's sensors, and ask for what it lacks.

Sums are of no use to a base that lacks the sensors' recent values. A relay answers only for its own
links, and trusts its children for theirs:

- a child whose readings it did not pass on for a few rounds costs more sums;
- whole values that were lost on the way must be sent whole again;
- a child of whose sensors the base knows too little is **stale**. Its sums travel apart, as
  **doubtful**, and it is asked for a **refresh** in every round until its whole values come.

A relay that is asked for a refresh makes all its own children stale.
"""

from fieldsum.node import merging
from fieldsum.node.merging import Part
from fieldsum.protocol.bitstream import bit_length
from fieldsum.protocol.payload import feedback
from fieldsum.protocol.payload.groups import COST_UNIT, Group

MEMORY_ROUNDS = 8
"""After a longer absence, a sensor counts as unknown."""
_UNKNOWN_COST = 14 * COST_UNIT
"""Of finding, in sums, a sensor that the base does not know."""
_LEARNING_COST = 6
"""Eighths of a bit more for a sensor that the base has only just met."""
_LUCKY_GAIN = 200
"""In 256ths. The base seldom solves sums that are fewer than the cost needs at this gain."""
_MAY_SUM = 10
"""A child with fewer sensors sends whole values unasked."""


class _Source:
    """A child, or the relay's own probes."""

    def __init__(self) -> None:
        self.missed = 0  # Rounds since then.
        self.is_stale = False
        self.learning_cost = 0  # Of the sensors that went whole lately. It fades.
        self.may_sum = False  # Judging by its message of the latest round.


class Deliveries:
    def __init__(self, sensor: int) -> None:
        self._id = sensor
        self._sources = {sensor: _Source()}
        # Sensors that had to go whole: in a message that was lost, and in one that may have been.
        self._lost: set[int] = set()
        self._unconfirmed: set[int] = set()

    def note_children(self, children: list[int]) -> None:
        known = self._sources
        self._sources = {each: known.get(each) or _Source() for each in children}
        self._sources[self._id] = known[self._id]

    def refresh(self) -> None:
        for source in self._sources.values():
            source.is_stale = True

    def note_missed(self, rounds: int) -> None:
        """Record rounds that were lost without the parent's knowing of it."""
        for source in self._sources.values():
            source.missed += rounds

    def request(self) -> int:
        """Return the feedback that asks the stale children for a refresh, or NOTHING."""
        code = feedback.NOTHING
        for child, source in self._sources.items():
            if source.is_stale and source.may_sum:
                code |= feedback.refresh_of(child)
        return code

    def has_summing_child(self) -> bool:
        return any(source.may_sum for source in self._sources.values())

    def assess(self, child: int, ids: list[int], groups: list[Group]) -> list[Part]:
        """Make parts of a child's groups, with what the base has missed added to their cost."""
        source = self._sources[child] = self._sources.get(child) or _Source()
        is_stale = source.is_stale or source.missed > MEMORY_ROUNDS
        source.is_stale, parts = False, []
        for group in groups:
            part, owed = Part(child, group), group.unconfirmed if source.missed else 0
            new = [each for each in group.ids if is_stale or each in self._lost]
            new = [each for each in new if each not in group.whole]
            if not group.length:
                group.whole.update(group.ids if owed else new)
                part.learning_cost = min(source.learning_cost, _LEARNING_COST * len(group.ids))
            elif (new or owed) and not group.is_doubtful:
                cost = group.cost + _UNKNOWN_COST * (len(new) + owed)
                if is_stale or merging.sums_needed(cost, _LUCKY_GAIN) > group.length:
                    group.is_doubtful = source.is_stale = True
                else:
                    group.cost = cost
            group.cost += bit_length(source.missed) * (group.cost // 3 + len(group.ids))
            parts.append(part)
        source.may_sum = len(ids) >= _MAY_SUM or any(group.length for group in groups)
        return parts

    def count_unconfirmed(self, group: Group) -> int:
        """Count the sensors that were to go whole in unanswered messages, and now need not."""
        if not self._unconfirmed:
            return 0
        return len([s for s in group.ids if s in self._unconfirmed and s not in group.whole])

    def settle(self, parts: list[Part], sent: list[Part], is_lost: bool, is_known: bool) -> None:
        """Close a round in which it held `parts`, and sent some in a message that may be lost."""
        self._lost = set()
        if is_known:
            self._unconfirmed = set()
        for child, source in self._sources.items():
            source.missed += 1
            source.learning_cost = source.learning_cost * 2 // 3
            for part in [each for each in parts if each.child == child]:
                whole, is_sent = part.group.whole, part in sent
                source.learning_cost = max(source.learning_cost, _LEARNING_COST * len(whole))
                if is_sent:
                    source.missed = 0
                if is_lost or not is_sent:
                    self._lost |= whole
                    source.is_stale |= 4 * len(whole) > len(part.group.ids) >= _MAY_SUM
                elif not is_known:
                    self._unconfirmed |= whole
            source.may_sum = source.may_sum and source.missed <= 2
