"""Whether answers are still coming, judged by the clock against what has been published."""

import asyncio
import math
import time
from typing import NamedTuple

from fieldsum.api.directory import Directory
from fieldsum.api.feed import Feed
from fieldsum.engine.history.reader import History
from fieldsum.engine.live.archive import read_marks, read_progress
from fieldsum.query.alerts import overdue_round
from fieldsum.query.model import Answer
from fieldsum.store import Store

_RECENT_S = 1.0
_REVISION_ROUNDS = 3
"""Two for the revision, and one because a publisher may save its mark only once a round."""


class Report(NamedTuple):
    latest: list[Answer]
    """Of each active query that has any."""
    overdue: dict[str, int]
    """The active queries whose answers have stopped, and the first round that each lacks."""


class Progress:
    def __init__(self, directory: Directory, feed: Feed, store: Store, history: History) -> None:
        self._directory, self._feed, self._store, self._history = directory, feed, store, history
        self._trouble = ""
        self._read_s = -math.inf
        self._reading = asyncio.Lock()

    async def read(self) -> Report:
        """The clock is read before the store, so that a slow read makes nothing look late."""
        directory, now_round = self._directory, self._directory.round
        active = list(filter(directory.is_active, directory.known.values()))
        latest = [item.answer for item in (await self._feed.latest(None)).items]
        answered = {answer.query: answer.round for answer in latest}
        late = {
            query.name: overdue_round(query, answered.get(query.name, -1), now_round)
            for query in active
            if directory.is_active(directory.known[query.name])
        }
        return Report(latest, {name: first for name, first in late.items() if first is not None})

    async def recent_trouble(self) -> str:
        """Say what is wrong, as of a second ago at most. Anyone may ask, so it must cost little."""
        self._feed.check()
        if self._reading.locked() and self._read_s > -math.inf:
            return self._trouble
        async with self._reading:
            if time.monotonic() - self._read_s > _RECENT_S:
                self._trouble, self._read_s = await self._find_trouble(), time.monotonic()
        return self._trouble

    async def _find_trouble(self) -> str:
        if overdue := (await self.read()).overdue:
            return (
                f"answers have stopped: {len(overdue)} of the queries are overdue, "
                f"the first since round {min(overdue.values())}"
            )
        areas = (await read_progress(self._store, self._history.areas())).values()
        if holes := [each.hole for each in areas if each.hole is not None]:
            return f"the history has a hole from round {min(holes)}, which is being filled"
        marks = (await read_marks(self._store, self._history.areas())).values()
        if owed := [m.round for m in marks if m.round < self._directory.round - _REVISION_ROUNDS]:
            return f"revisions have been owed since round {min(owed)}, and are being worked out"
        return ""
