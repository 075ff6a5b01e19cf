"""The deliveries that bases send to the engine."""

import asyncio
import hashlib
import json
import math
import struct
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator, Sequence
from contextlib import aclosing
from itertools import groupby
from typing import NamedTuple

import structlog

from fieldsum.formats import FORMATS
from fieldsum.protocol.backhaul import EXTERNAL, Delivery, DeliveryError
from fieldsum.store.log import Log, Record
from fieldsum.store.streams import ROUNDS_A_SUBJECT
from fieldsum.store.table import Table

log = structlog.get_logger()

_LENGTH = struct.Struct(">I")
_EARLY_ROUNDS = 1
"""What is allowed for a sender's clock."""
_FEW_RECORDS = 50

Now = Callable[[], int] | None
"""Gives the round that is under way."""


class Delivered(NamedTuple):
    cursor: int
    deliveries: list[Delivery]


class Deliveries:
    """Each area's deliveries, in the order in which they reached the store.

    A base that repeats itself within two minutes is ignored. A later repeat is stored again, and
    the engine keeps only one reading for each round, sensor and channel.

    A reader that gives its clock refuses deliveries from the future. It notes them in `early`, so
    that they stay refused when their round has come, and in every rebuilding.
    """

    def __init__(self, log: Log, early: Table) -> None:
        self._log, self._early = log, early

    async def add(self, deliveries: Iterable[Delivery]) -> None:
        """Returns once all are on disk. Within an area their order is kept."""
        by_area = sorted(deliveries, key=lambda delivery: delivery.area)
        for (area, base, round_), batch in groupby(by_area, lambda d: (d.area, d.base, d.round)):
            await self._append(_subject(area, round_ // ROUNDS_A_SUBJECT, base), batch)

    async def add_external(self, deliveries: Iterable[Delivery]) -> None:
        """As `add`, for plain readings. A day's go in one record, so that an import is quick."""
        for (area, day), batch in groupby(
            deliveries, lambda d: (d.area, d.round // ROUNDS_A_SUBJECT)
        ):
            await self._append(_subject(area, day, EXTERNAL), batch)

    async def external_of(self, area: int, day: int, after: int = 0) -> Delivered:
        """An area's plain readings of one day that have reached the store, after the cursor."""
        head = await self._log.head(subject := _subject(area, day, EXTERNAL))
        records = await self._log.read(subject, after, head.cursor) if head else []
        return Delivered(head.cursor if head else after, list(_unpack(records)))

    async def follow(
        self, area: int, after: int = 0, now_round: Now = None
    ) -> AsyncGenerator[Delivered, None]:
        async with aclosing(self._log.follow(_subject(area), after)) as pages:
            async for page in pages:
                yield Delivered(page[-1].cursor, await self._timely(area, page, now_round))

    async def since(self, area: int, after: int = 0, now_round: Now = None) -> Delivered:
        """All that has reached the store by now, after the cursor."""
        through = max((head.cursor for head in (await self._heads(area)).values()), default=0)
        records = await self._log.read(_subject(area), after, through)
        return Delivered(max(after, through), await self._timely(area, records, now_round))

    async def days(self, area: int) -> dict[int, int]:
        """Each day that has deliveries, with the cursor of its last."""
        heads = sorted((await self._heads(area)).values(), key=lambda head: head.cursor)
        return {day: head.cursor for head in heads if (day := _day_of(head.subject)) >= 0}

    async def barrier(self) -> int:
        """A cursor that covers every delivery that was stored before this call."""
        return await self._log.barrier()

    async def between(
        self, area: int, first: int, last: int, now_round: Now = None, after: int = 0
    ) -> list[Delivery]:
        """All that the store has by now for these rounds, both included, after the cursor."""
        barrier = await self._log.barrier()
        days = range(first // ROUNDS_A_SUBJECT, last // ROUNDS_A_SUBJECT + 1)
        subjects = await self._log.subjects(
            _subject(area, "*" if len(days) > 1 else days[0]), barrier
        )
        heads = await self._log.heads([each for each in subjects if _day_of(each) in days], barrier)
        later = (record for record in await self._log.read_whole(heads) if record.cursor > after)
        records = sorted(later, key=lambda record: record.cursor)
        noted = [
            json.loads(entry.value) for entry in (await self._early.items(f"{area}.*")).values()
        ]
        timely = await self._timely(area, records, now_round, noted)
        return [each for each in timely if first <= each.round <= last]

    async def _heads(self, area: int) -> dict[str, Record]:
        barrier = await self._log.barrier()
        return await self._log.heads(await self._log.subjects(_subject(area), barrier), barrier)

    async def _timely(
        self, area: int, records: list[Record], now_round: Now, noted: Sequence[list[int]] = ()
    ) -> list[Delivery]:
        """Unpack records, less what is from the future. `noted` has what `early` holds."""
        last_round = now_round() + _EARLY_ROUNDS if now_round else math.inf

        def unpack() -> list[Delivery]:
            return [
                delivery
                for record in records
                for delivery in _unpack([record])
                if not any(record.cursor <= at and delivery.round > last for at, last in noted)
            ]

        deliveries = await asyncio.to_thread(unpack) if len(records) > _FEW_RECORDS else unpack()
        if early := {each.base for each in deliveries if each.round > last_round}:
            log.warning("refused deliveries from the future", area=area, bases=sorted(early))
            note = records[-1].cursor, last_round
            await self._early.put(f"{area}.{note[0]}", json.dumps(note).encode())
        return [each for each in deliveries if each.round <= last_round]

    async def _append(self, subject: str, deliveries: Iterable[Delivery]) -> None:
        encoded = [delivery.encode() for delivery in deliveries]
        data = b"".join(_LENGTH.pack(len(each)) + each for each in encoded)
        await self._log.append(subject, data, hashlib.blake2b(data, digest_size=16).hexdigest())


def _subject(area: int | str, day: int | str = "*", base: int | str = "*") -> str:
    """Deliveries in an older format stay under their own subjects, unread."""
    return f"v{FORMATS['deliveries']}.{base}.{area}.{day}"


def _day_of(subject: str) -> int:
    """A base can write any ending. Returns -1 for one that is no day."""
    day = subject.rpartition(".")[2]
    return int(day) if day.isdecimal() and len(day) < 10 else -1


def _unpack(records: Iterable[Record]) -> Iterator[Delivery]:
    """Only the subject proves which base wrote a record, so the rest must agree with it."""
    for record in records:
        try:
            deliveries = list(_decode(record.data))
        except (struct.error, DeliveryError):
            log.warning("a record of deliveries cannot be read", subject=record.subject)
            continue
        for each in deliveries:
            if record.subject == _subject(each.area, each.round // ROUNDS_A_SUBJECT, each.base):
                yield each
            else:
                log.warning("a delivery is not what its subject says", subject=record.subject)


def _decode(data: bytes) -> Iterator[Delivery]:
    end = 0
    while end < len(data):
        start = end + _LENGTH.size
        end = start + _LENGTH.unpack_from(data, end)[0]
        yield Delivery.decode(data[start:end])
