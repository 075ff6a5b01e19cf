"""Values of any size by key, of which only the latest is kept.

A value too large for one record is written in pieces under a fresh name, and then a record that
lists them takes the old one's place by compare-and-set. A crash at any point leaves the old value
or the new.

On a permanent stream nothing is removed: old values stay behind the latest, and a deletion is one
more record.
"""

import secrets
from collections.abc import AsyncGenerator, Collection
from contextlib import aclosing
from functools import partial
from typing import NamedTuple

from fieldsum.store.errors import ConflictError, StoreUnavailableError
from fieldsum.store.link import insist
from fieldsum.store.log import Log, Record, token
from fieldsum.store.streams import PERMANENT_STREAMS

PIECE_BYTES = 900_000
_WHOLE, _IN_PIECES, _DELETED = b"=", b"+", b"-"


class Entry(NamedTuple):
    key: str
    version: int
    value: bytes


class Table:
    """A key is words joined by dots, such as `6000.31`. In a pattern, `*` is any one word.

    Pass a name that a user chose through `log.token` first.
    """

    def __init__(self, log: Log, name: str) -> None:
        self._log = log
        self._name = name
        self._is_permanent = log.name in PERMANENT_STREAMS

    async def get(self, key: str) -> Entry | None:
        return (await self.get_many([key])).get(key)

    async def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        heads = await self._log.heads([self._subject(key) for key in keys])
        entries = [await self._entry(head) for head in heads.values() if _version(head)]
        return {entry.key: entry for entry in entries}

    async def keys(self, pattern: str = ">") -> list[str]:
        barrier = await self._log.barrier()
        subjects = await self._log.subjects(self._subject(pattern), barrier)
        if self._is_permanent:
            heads = await self._log.heads(subjects, barrier)
            subjects = [subject for subject in subjects if _version(heads.get(subject))]
        return [self._key(subject) for subject in subjects]

    async def items(self, pattern: str = ">") -> dict[str, Entry]:
        return await self.get_many(await self.keys(pattern))

    async def barrier(self) -> int:
        """A version at or past that of every value saved before this call."""
        return await self._log.barrier()

    async def follow(self, pattern: str, after: int) -> AsyncGenerator[Entry, None]:
        """Each value saved after that version, for ever, unless it has been replaced since."""
        async with aclosing(self._log.follow(self._subject(pattern), after)) as pages:
            async for page in pages:
                for record in page:
                    yield await insist(partial(self._entry, record))

    async def put(self, key: str, value: bytes, version: int | None = None) -> int:
        """Save, and return the new version.

        Given a `version` (0 for none yet), raise `ConflictError` if the stored one is another.
        """
        subject = self._subject(key)
        if version is None and len(value) <= PIECE_BYTES:
            return await self._log.append(subject, _WHOLE + value)
        head = await self._log.head(subject) if version is None else None
        while True:
            stored = head.cursor if head else version or 0
            data, first_piece = await self._lay_out(subject, value)
            try:
                saved = await self._log.swap(subject, data, stored)
            except ConflictError:
                head = await self._log.head(subject)
                if head is None or head.data != data:
                    if version is None or _version(head) == version:
                        continue
                    raise
                saved = head.cursor
            if first_piece and stored and not self._is_permanent:
                await self._log.discard(f"piece.{token(subject)}.>", before=first_piece)
            return saved

    async def delete(self, key: str) -> None:
        subject = self._subject(key)
        if self._is_permanent:
            if _version(await self._log.head(subject)):
                await self._log.append(subject, _DELETED)
            return
        before = await self._log.barrier()
        await self._log.discard(subject, before)
        await self._log.discard(f"piece.{token(subject)}.>", before)

    async def discard(self, pattern: str) -> None:
        """Remove all the values that match, from a stream that is not permanent."""
        for key in await self.keys(pattern):
            await self.delete(key)

    async def _lay_out(self, subject: str, value: bytes) -> tuple[bytes, int]:
        """The record that stands for a value, and the cursor of its first piece, if any."""
        if len(value) <= PIECE_BYTES:
            return _WHOLE + value, 0
        starts = range(0, len(value), PIECE_BYTES)
        name = f"piece.{token(subject)}.{secrets.token_hex(8)}"
        pieces = {f"{name}.{start}": value[start : start + PIECE_BYTES] for start in starts}
        cursors = [await self._log.append(piece, data) for piece, data in pieces.items()]
        return _IN_PIECES + " ".join(pieces).encode(), cursors[0]

    async def _entry(self, record: Record) -> Entry:
        while record.data.startswith(_IN_PIECES):
            barrier = await self._log.barrier()
            names = record.data[1:].decode().split()
            pieces = [(await self._log.heads([name], barrier)).get(name) for name in names]
            if all(pieces):
                value = b"".join(piece.data for piece in pieces if piece)
                return Entry(self._key(record.subject), record.cursor, value)
            newer = await self._log.head(record.subject)
            if newer is None or newer.cursor == record.cursor:
                raise StoreUnavailableError(f"a piece of {record.subject} is missing")
            record = newer
        return Entry(self._key(record.subject), record.cursor, record.data[1:])

    def _subject(self, key: str) -> str:
        return f"{self._name}.{key}"

    def _key(self, subject: str) -> str:
        return subject[len(self._name) + 1 :]


def _version(record: Record | None) -> int:
    """0 if there is no value."""
    return record.cursor if record and record.data != _DELETED else 0
