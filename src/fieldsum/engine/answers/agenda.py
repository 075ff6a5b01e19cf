"""Which standing answers are owed or may be out of date, and whether a new one is a revision.

Nothing here needs to be kept. What has been answered is in the store's answers, and what may be out
of date follows from its logs of snapshots, day files and site versions.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fieldsum.query.model import Answer, Query
from fieldsum.site.history import Period, explain

DEADLINE = 1.5
"""In rounds from a round's start. An area has a snapshot even if its base is silent, so this is
reached only if no worker is running the area: see journal/when-a-round-closes.md."""
LEAST_GAIN = 0.01
"""Of coverage, for a revision of a table over a period that changes nothing else that matters."""
_RANK = {"refused": 0, "degraded": 1, "ok": 2}


class Mark(NamedTuple):
    """How far the store's logs have been read."""

    snapshots: int = 0
    days: int = 0
    site_version: int = 1
    round: int = 0
    """In which they were read so far. An old mark shows that revisions are overdue."""


class Doubt(NamedTuple):
    changed: int
    """The latest round, up to the answer's own, whose records have changed."""
    since: Mark
    """Reading the logs again from here would raise this doubt again."""


class Agenda:
    def __init__(self, round_s: float, patient_until_s: float) -> None:
        """After an outage every deadline has passed, but the missing records are about to come."""
        self._round_s, self.patient_until_s = round_s, patient_until_s
        self.answered: dict[str, int] = {}
        """By query: the newest round that has an answer, or -1."""
        self.closed: dict[int, int] = {}
        """By area: the newest round that has a snapshot."""
        self.doubted: dict[str, dict[int, Doubt]] = defaultdict(dict)
        """By query and due round."""
        self.read = Mark()

    def owed(self, query: Query) -> int | None:
        return query.next_due(self.answered.get(query.name, -1) + 1)

    def ready_s(self, round_: int, areas: Iterable[int]) -> float:
        """When a first answer is to be given, unless more areas close the round before then."""
        if all(self.closed.get(area, -1) >= round_ for area in areas):
            return round_ * self._round_s
        return max((round_ + DEADLINE) * self._round_s, self.patient_until_s)

    def doubt(self, query: Query, first: int, last: int) -> None:
        """Note that the records of these rounds, both included, have changed.

        This marks the next due round too. `pass_on` takes it from there to others that look back.
        """
        round_ = query.next_due(first)
        while round_ is not None:
            self.add(query, round_, Doubt(min(round_, last), self.read))
            round_ = query.next_due(round_ + 1) if round_ < last else None

    def pass_on(self, query: Query, round_: int, doubt: Doubt) -> None:
        """Note that the answer which follows this one may look back to the same change."""
        if (following := query.next_due(round_ + 1)) is not None:
            self.add(query, following, doubt)

    def add(self, query: Query, round_: int, doubt: Doubt) -> None:
        changed, since = self.doubted[query.name].get(round_, doubt)
        self.doubted[query.name][round_] = Doubt(
            max(changed, doubt.changed), min(since, doubt.since)
        )

    def dealt_with(self, in_hand: Iterable[Doubt]) -> Mark:
        """Find a mark from which a successor would learn of every doubt that is left."""
        left = (
            doubt
            for name, doubted in self.doubted.items()
            for round_, doubt in doubted.items()
            if round_ <= self.answered.get(name, round_)
        )
        return min([self.read, *(doubt.since for doubt in (*left, *in_hand))])

    def stale(self, query: Query) -> list[int]:
        """List the answered rounds that are in doubt, oldest first."""
        answered = self.answered.get(query.name, -1)
        return sorted(round_ for round_ in self.doubted[query.name] if round_ <= answered)


def revision(new: Answer, old: Answer, corrections: Sequence[Period] = ()) -> Answer | None:
    """Number `new` to follow `old`, if it rests on more readings or on one of these corrections.

    So a worker that is behind can never undo another's revision.
    """
    missed = [each for each in corrections if each.version.number > old.site_version]
    if new.site_version < old.site_version or not (missed or _knows_more(new, old)):
        return None
    return replace(new, revision=old.revision + 1, correction=explain(missed) if missed else None)


def _knows_more(new: Answer, old: Answer) -> bool:
    if new.disputed != old.disputed:
        return new.disputed > old.disputed
    gain = _heard_share(new) - _heard_share(old)
    if gain < 0 or _RANK[new.status] > _RANK[old.status]:
        return gain >= 0
    if gain > 0 and new.table and old.table and new.table.first_round < new.round:
        # Nearly every round has a late reading, and it is in the period of very many answers.
        return gain >= LEAST_GAIN or new.status != old.status or _differs(new, old)
    return gain > 0


def _heard_share(answer: Answer) -> float:
    if answer.table is not None:
        return answer.table.coverage
    return len(answer.contributors) / max(answer.members or 0, 1)


def _differs(new: Answer, old: Answer) -> bool:
    """Whether a table has other rows, or any number outside the ends that it had."""
    assert new.table is not None and old.table is not None
    if len(new.table) != len(old.table) or new.table.match != old.table.match:
        return True
    for column, ours, theirs in zip(
        new.table.columns, new.table.cells, old.table.cells, strict=False
    ):
        if not column.estimated and ours != theirs:
            return True
        if column.estimated and column.type == "number":
            value, lower, upper = np.array([ours[3], theirs[4], theirs[5]], float)
            if ((value < lower) | (value > upper)).any():
                return True
    return False
