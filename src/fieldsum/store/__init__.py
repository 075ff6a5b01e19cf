"""All that a live system must not lose, kept in NATS JetStream.

Every write returns only once a quorum has it on disk, and every read but `follow` and `watch` sees
all that was acknowledged before it began. Otherwise they raise `StoreUnavailableError`.

answers, queries, site, backhaul,
audit, history,
leases, table                  what is kept, each on a `log`, in one of the `streams`
log, read_index                reads that no member can pass off stale
link, connection               requests, repeated until some member answers
signals, timekeeping           what the members pass on and do not keep: messages, and the time
permissions                    what each role may read and write
backup                         copying all of it
member/                        one server
internals/                     the adapter for the server's private files and messages
"""

import json
from collections.abc import AsyncIterator, Mapping
from contextlib import AsyncExitStack, asynccontextmanager
from typing import Self

from fieldsum.config import OPERATOR, Config
from fieldsum.errors import FieldsumError
from fieldsum.formats import FIRST, STORED, FormatError, outdated, refuse_newer
from fieldsum.store.answers import Answers
from fieldsum.store.audit import AuditLog
from fieldsum.store.backhaul import Deliveries
from fieldsum.store.errors import ConflictError, StoreUnavailableError
from fieldsum.store.history import HistoryFiles
from fieldsum.store.leases import Leases
from fieldsum.store.link import PATIENCE_S, Link
from fieldsum.store.log import Log
from fieldsum.store.queries import Queries
from fieldsum.store.read_index import ReadIndex
from fieldsum.store.signals import Signals
from fieldsum.store.site import Sites
from fieldsum.store.streams import STREAMS, create_stream, existing_streams
from fieldsum.store.table import Table

__all__ = ["ConflictError", "Store", "StoreUnavailableError"]

_FORMATS = "formats"
_FIRST_FORMATS = dict.fromkeys(
    ("queries", "answers", "alerts", "plan", "deliveries", "derived"), FIRST
)


class Store:
    def __init__(self, link: Link, members: int) -> None:
        self.link = link
        self.unix_s = link.connection.timekeeper.unix_s
        """The time by most members' clocks."""
        ledger, answers, accounts, history = (
            Log(link, name, ReadIndex(link, members, name))
            for name in ("ledger", "answers", "accounts", "history")
        )
        state, rounds = Log(link, "state"), Log(link, "rounds")
        self.queries = Queries(ledger)
        self.answers = Answers(answers)
        self.history = HistoryFiles(history)
        self.deliveries = Deliveries(Log(link, "deliveries"), Table(history, "early"))
        self.health = Table(state, "health")
        self.manager, self.news = Table(state, "manager"), Table(state, "news")
        self.marks = Table(history, "mark")
        self.alerts = Table(accounts, "alert")
        self.alert_events = Table(accounts, "alert-event")
        self.users = Table(accounts, "user")
        self.audit = AuditLog(accounts)
        self.leases = Leases(Table(state, "lease"))
        self.fields = Table(rounds, "field")
        self.radio = Table(rounds, "radio")
        self.signals = Signals(link)
        self._installed = Table(ledger, "installed")
        self.site = Sites(ledger, self._installed, self.queries)
        self._state = state

    @classmethod
    async def connect(cls, config: Config, patience_s: float = PATIENCE_S) -> Self:
        """Raises `FormatError` to a running role if the store's formats are not this release's."""
        async with AsyncExitStack() as opened:
            opened.push_async_callback((link := await Link.open(config, patience_s)).close)
            store = cls(link, len(config.store.members))
            if config.login != OPERATOR:
                await store.check_formats()
            opened.pop_all()
        return store

    @classmethod
    @asynccontextmanager
    async def open(cls, config: Config, patience_s: float = PATIENCE_S) -> AsyncIterator[Self]:
        store = await cls.connect(config, patience_s)
        try:
            yield store
        finally:
            await store.close()

    async def close(self) -> None:
        await self.link.close()

    async def ping(self) -> None:
        """Fails unless a quorum can write."""
        await self._state.barrier()

    async def formats(self) -> dict[str, int] | None:
        """The version of each format in the store. None if nothing was ever installed."""
        if "ledger" not in await existing_streams(self.link):
            return None
        if entry := await self._installed.get(_FORMATS):
            return dict(json.loads(entry.value))
        return dict(_FIRST_FORMATS) if await self._installed.keys() else None

    async def set_formats(self, formats: Mapping[str, int]) -> None:
        await self._installed.put(_FORMATS, json.dumps(formats).encode())

    async def check_formats(self) -> None:
        """Raise `FormatError` unless the store is empty or in this release's formats."""
        found = await self.formats() or STORED
        refuse_newer(found, "the store")
        if old := outdated(found):
            raise FormatError(
                f"the store's {', '.join(old)} are in an older format: run `fieldsum upgrade`"
            )

    async def create_streams(self, config: Config) -> None:
        """Make the streams, or bring their retention up to date.

        Only an operator's commands call this. A process that found them missing and made them anew
        would hide the loss of the old ones.
        """
        for name in STREAMS:
            await create_stream(self.link, config.store, name)
            await Log(self.link, name).barrier()  # Reads count on finding one.
        if await self.formats() is None:
            await self.set_formats(STORED)

    async def install_plan(self, plan: bytes, replace: bool = False) -> None:
        """The plan that the sensors were given. Only an upgrade may `replace` it."""
        await self._installed.put("plan", plan, version=None if replace else 0)

    async def has_plan(self) -> bool:
        return "plan" in await self._installed.keys("*")

    async def plan(self) -> bytes:
        """For `decode_plan`."""
        return await self._read_installed("plan")

    async def _read_installed(self, key: str) -> bytes:
        if entry := await self._installed.get(key):
            return entry.value
        raise FieldsumError("the store holds no plan: run `fieldsum install` first")
