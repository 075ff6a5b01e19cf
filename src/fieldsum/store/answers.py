"""Published answers: one chain for each query and day, in one stream that orders them all.

A writer extends a chain only by compare-and-set, and only after reading all of it. So two workers,
or one that was paused, can never put different content under one revision.
"""

import asyncio
from collections import OrderedDict
from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import NamedTuple

from fieldsum.query.model import Answer
from fieldsum.store.errors import ConflictError
from fieldsum.store.log import PAGE_RECORDS, Log, Record, token
from fieldsum.store.streams import ROUNDS_A_SUBJECT

_ANSWERS = "*.*"
_CHAINS_REMEMBERED = 20_000
"""A writer that has forgotten a chain reads it again before it extends it."""


class Published(NamedTuple):
    cursor: int
    answer: Answer


class Changes(NamedTuple):
    answers: list[Published]
    cursor: int
    """Where to go on from."""
    more: bool


@dataclass(slots=True)
class _Chain:
    """What a writer knows of one subject."""

    last: Record | None = None
    cursors: dict[int, list[int]] = field(default_factory=dict)
    """For each round, where its revisions are."""
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    def add(self, round_: int, record: Record) -> None:
        self.cursors.setdefault(round_, []).append(record.cursor)
        self.last = record


class Answers:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._chains: OrderedDict[str, _Chain] = OrderedDict()

    async def publish(self, answer: Answer) -> Answer:
        """Returns what stands under the answer's revision: another's, if they came first."""
        subject = _subject(answer.query, answer.round // ROUNDS_A_SUBJECT)
        async with (chain := self._chain(subject)).lock:
            caught_up = chain.last is None
            if caught_up:
                await self._catch_up(subject, chain)
            while (stored := len(chain.cursors.get(answer.round, ()))) < answer.revision:
                if stored + 1 == answer.revision:
                    try:
                        record = await self._log.extend(subject, answer.encode(), chain.last)
                        chain.add(answer.round, record)
                        return answer
                    except ConflictError:
                        pass
                elif caught_up:
                    raise ConflictError(
                        f"{answer.query}, round {answer.round}: revision {answer.revision} "
                        f"cannot follow revision {stored}"
                    )
                await self._catch_up(subject, chain)
                caught_up = True
        return await self._read(subject, chain.cursors[answer.round][answer.revision - 1])

    async def standing(self, query: str, round_: int) -> Answer | None:
        """The last revision of a round that this writer knows of. `publish` tells of any later."""
        subject = _subject(query, round_ // ROUNDS_A_SUBJECT)
        async with (chain := self._chain(subject)).lock:
            if round_ not in chain.cursors:
                await self._catch_up(subject, chain)
        cursors = chain.cursors.get(round_)
        return await self._read(subject, cursors[-1]) if cursors else None

    async def barrier(self) -> int:
        """A cursor that covers every answer published before this call. Fails without a quorum."""
        return await self._log.barrier()

    async def history(self, query: str, first_round: int, last_round: int) -> list[Answer]:
        """Every revision in these rounds, both included, by round and then by revision."""
        barrier = await self._log.barrier()
        first_day, last_day = first_round // ROUNDS_A_SUBJECT, last_round // ROUNDS_A_SUBJECT
        days: Iterable[int] = range(max(0, first_day), last_day + 1)
        if last_day - first_day > PAGE_RECORDS:
            days = [day for day in await self._days(query, barrier) if first_day <= day <= last_day]
        answers = await self._read_days(query, days, barrier)
        return [answer for answer in answers if first_round <= answer.round <= last_round]

    async def latest(self, query: str, barrier: int = 0) -> Answer | None:
        """The last revision of the newest round, as of `barrier` or else of now."""
        barrier = barrier or await self._log.barrier()
        answers = await self._read_days(query, (await self._days(query, barrier))[-1:], barrier)
        return answers[-1] if answers else None

    async def changes(self, after: int, limit: int = PAGE_RECORDS, barrier: int = 0) -> Changes:
        """The next answers of all queries, in the order of publishing, up to `barrier` or now."""
        barrier = barrier or await self._log.barrier()
        found: list[Published] = []
        while after < barrier and len(found) < limit:
            # Only by reading the last barriers too can we tell that no answer is left.
            page = await self._log.peek(_ANSWERS, after) or await self._log.page(
                ">", after, barrier
            )
            for record in page:
                if len(found) < limit:
                    after = record.cursor
                    found += _published([record])
        return Changes(found, after, more=after < barrier)

    async def follow(self, after: int = 0) -> AsyncGenerator[Published, None]:
        """Every answer after the cursor, for ever, with no gap and no repeat."""
        async with aclosing(self._log.follow(_ANSWERS, after)) as pages:
            async for page in pages:
                for published in _published(page):
                    yield published

    def _chain(self, subject: str) -> _Chain:
        chain = self._chains[subject] = self._chains.pop(subject, _Chain())
        if len(self._chains) > _CHAINS_REMEMBERED:
            self._chains.popitem(last=False)
        return chain

    async def _read(self, subject: str, cursor: int) -> Answer:
        [record] = await self._log.read(subject, cursor - 1, cursor)
        return Answer.decode(record.data)

    async def _catch_up(self, subject: str, chain: _Chain) -> None:
        if head := await self._log.head(subject):
            after = chain.last.cursor if chain.last else 0
            for record in await self._log.read(subject, after, head.cursor):
                chain.add(Answer.round_of(record.data), record)

    async def _days(self, query: str, barrier: int) -> list[int]:
        subjects = await self._log.subjects(_subject(query, "*"), barrier)
        return sorted(int(subject.rpartition(".")[2]) for subject in subjects)

    async def _read_days(self, query: str, days: Iterable[int], barrier: int) -> list[Answer]:
        heads = await self._log.heads([_subject(query, day) for day in days], barrier)
        answers = [Answer.decode(record.data) for record in await self._log.read_whole(heads)]
        return sorted(answers, key=lambda answer: (answer.round, answer.revision))


def _subject(query: str, day: int | str) -> str:
    return f"{token(query)}.{day}"


def _published(records: list[Record]) -> list[Published]:
    """Barriers, which are empty, are left out."""
    return [Published(r.cursor, Answer.decode(r.data)) for r in records if r.data]
