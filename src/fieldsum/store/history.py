"""The history of readings: a Parquet file for each area and day, and one chain that lists them.

A file is saved under the digest of its content before the record that names it. A day may be listed
again, if more of its readings arrive; of its files, the one that rests on most is the one to use.
"""

import asyncio
import hashlib
import json
from collections import defaultdict
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from typing import NamedTuple

from fieldsum.formats import FORMATS
from fieldsum.store.errors import ConflictError, StoreUnavailableError
from fieldsum.store.link import insist
from fieldsum.store.log import Log, Record
from fieldsum.store.table import Table

_SUBJECT = f"days-v{FORMATS['history']}"


class DayFile(NamedTuple):
    digest: str
    cursor: int
    """It takes in every delivery up to this one."""
    revocation: int
    """The `SiteHistory.revocation` that it took account of."""
    first_round: int
    """That any base delivered for."""


class Listing(NamedTuple):
    area: int
    day: int
    file: DayFile
    changed: list[int]
    """The first and last round whose records differ from what could be read before, if any do."""

    @classmethod
    def decode(cls, data: bytes) -> "Listing":
        area, day, file, changed = json.loads(data)
        return cls(area, day, DayFile(*file), changed)


def digest_of(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:32]


class HistoryFiles:
    def __init__(self, log: Log) -> None:
        self._log, self._files = log, Table(log, "file")
        self._last: Record | None = None
        self._reading = asyncio.Lock()
        self.files: dict[int, dict[int, DayFile]] = defaultdict(dict)
        """By area and day, as of the last `catch_up`."""

    async def catch_up(self) -> None:
        """Learn of every day that was listed before this call."""
        head = await self._log.head(_SUBJECT)
        async with self._reading:
            after = self._last.cursor if self._last else 0
            for record in await self._log.read(_SUBJECT, after, head.cursor if head else 0):
                area, day, file, _ = Listing.decode(record.data)
                both = file, self.files[area].get(day, file)
                self.files[area][day] = max(both, key=lambda each: (each.revocation, each.cursor))
                self._last = record

    async def follow(self, after: int) -> AsyncGenerator[tuple[int, Listing], None]:
        """Each listing after the cursor, with its own, for ever. `files` has it by then."""
        async with aclosing(self._log.follow(_SUBJECT, after)) as pages:
            async for page in pages:
                await insist(self.catch_up)
                for record in page:
                    yield record.cursor, Listing.decode(record.data)

    async def add_file(self, content: bytes) -> str:
        """Save a file, unless it is there already, and return its digest."""
        digest = digest_of(content)
        if not await self._files.keys(digest):
            with suppress(ConflictError):
                await self._files.put(digest, content, version=0)
        return digest

    async def list_day(self, listing: Listing) -> None:
        is_listed = False
        while not is_listed:
            with suppress(ConflictError):  # Another day was listed since the last `catch_up`.
                await self._log.extend(_SUBJECT, json.dumps(listing).encode(), self._last)
                is_listed = True
            await self.catch_up()

    async def read_file(self, digest: str) -> bytes:
        entry = await self._files.get(digest)
        if entry is None or digest_of(entry.value) != digest:
            raise StoreUnavailableError(f"no member gave a sound copy of history file {digest}")
        return entry.value
