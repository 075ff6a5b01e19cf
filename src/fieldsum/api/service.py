"""All that one API server holds. None of it is lost with the server: the store has the rest."""

import asyncio
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, asynccontextmanager
from typing import TYPE_CHECKING, Self, TypeVar

from fieldsum.api.accounts.book import UserBook
from fieldsum.api.accounts.tokens import Tokens
from fieldsum.api.alerting.senders import Senders
from fieldsum.api.directory import Directory
from fieldsum.api.feed import Feed
from fieldsum.api.intake.gauges import Intake
from fieldsum.api.limits import Capacity, Lane, PacedLane, Rates
from fieldsum.api.progress import Progress
from fieldsum.config import Config
from fieldsum.engine.history.reader import History
from fieldsum.planner.codec import decode_plan
from fieldsum.planner.plan import Plan
from fieldsum.site import Site
from fieldsum.site.history import SiteHistory
from fieldsum.site.layers import Layers, places_of
from fieldsum.store import Store

if TYPE_CHECKING:
    from fieldsum.api.accounts.oidc import Provider

T = TypeVar("T")

STORE_PATIENCE_S = 3.0
"""Short, so that a client hears why and tries another server before its own timeout."""
_PAST_QUESTIONS_AT_ONCE = 3
"""More than one, so that a question about a minute need not wait for one about a week."""
_READS_AT_ONCE, _READS_EACH = 24, 8
"""Many more long replies at once overfill the connection to the store, which then drops it."""
_EXPORTS_AT_ONCE = 2
_TESTS_AT_ONCE = 8
_SIGN_INS_AT_ONCE = 64


class Service:
    def __init__(
        self, config: Config, index: int, plan: Plan, store: Store, cursor: int, layers: Layers
    ) -> None:
        self.store = store
        self.clock = config.clock.told_by(store.unix_s)
        self.demo, self.limits = config.demo, config.limits
        self.users, self.rates = UserBook(store), Rates(self.limits)
        self.tokens = Tokens(config.tokens() if config.plain_tokens else {}, self.users)
        self.provider = _provider(config)
        self.directory = Directory(store, self.clock, places_of(layers))
        self.layers, self.tiles = layers, config.tiles
        self.history = History(store, config.data / f"history/api-{index}", plan)
        self.feed = Feed(store, self.directory, cursor)
        self.progress = Progress(self.directory, self.feed, store, self.history)
        self.intake = Intake(store, self.clock, lambda: self.plan)
        self.senders = Senders(config, self.site.name)
        self.tests = Capacity(_TESTS_AT_ONCE, "tests of alerts in progress")
        self.sign_ins = Capacity(_SIGN_INS_AT_ONCE, "sign-ins in progress")
        self.requests = Capacity(self.limits.requests, "requests in progress")
        self.subscribers = Capacity(self.limits.subscribers, "subscribers")
        # Each kind of work has a lane of its own, so that a flood of one fails none of another.
        most = self.limits.computations
        self.admitting = Lane(most, "saves in progress")
        self.solving = Lane(most, "questions about the past", _PAST_QUESTIONS_AT_ONCE, each=2)
        self.exporting = Lane(most, "exports in progress", _EXPORTS_AT_ONCE)
        self.receiving = Lane(self.limits.requests, "uploads of readings", 8, each=4)
        self.reading = PacedLane(
            self.limits.requests, "reads in progress", _READS_AT_ONCE, _READS_EACH
        )
        self._computing = Lane(most, "computations in progress")
        self._thread = ThreadPoolExecutor(1)
        # One thread, since the NetCDF library allows no more.
        self._export_thread = ThreadPoolExecutor(1)

    @classmethod
    @asynccontextmanager
    async def open(cls, config: Config, index: int = 0) -> AsyncIterator[Self]:
        async with Store.open(config) as store:
            plan = decode_plan(await store.plan())
            config.check_clock((await store.site.read()).installed.start)
            layers = await store.site.layers()
            service = cls(config, index, plan, store, await store.answers.barrier(), layers)
            # After the barrier, so that a query which is not known has no answer before it.
            await service.directory.all()
            store.link.patience_s = STORE_PATIENCE_S
            with service._thread, service._export_thread:
                yield service

    @property
    def sites(self) -> SiteHistory:
        """Every version of the site. It may be a moment behind the store."""
        return self.store.site.known

    @property
    def site(self) -> Site:
        """The site in this round."""
        return self.sites.at(self.directory.round)

    @property
    def plan(self) -> Plan:
        """It covers every node of `sites`."""
        return self.history.plan()

    async def follow_site(self) -> None:
        async with aclosing(self.store.site.watch()) as updates:
            async for _ in updates:
                pass

    async def compute(self, work: Callable[[], T]) -> T:
        """Run short work, such as parsing, on another thread, so that answers keep flowing."""
        async with self._computing.turn():
            return await asyncio.get_running_loop().run_in_executor(self._thread, work)

    async def write_export(self, work: Callable[[], T]) -> T:
        """Make a file on the thread that is kept for that. Hold a turn of `exporting` first."""
        return await asyncio.get_running_loop().run_in_executor(self._export_thread, work)


def _provider(config: Config) -> "Provider | None":
    if config.oidc is None:
        return None
    from fieldsum.api.accounts.oidc import Provider  # Most servers never need to load Authlib.

    return Provider(config.oidc, config.oidc_secret())
