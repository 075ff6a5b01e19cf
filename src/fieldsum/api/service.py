"""All that one API server holds. None of it is lost with the server: the store has the rest."""

import asyncio
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from typing import Self, TypeVar

from fieldsum.api.directory import Directory
from fieldsum.api.feed import Feed
from fieldsum.api.limits import Capacity, Tokens
from fieldsum.config import Config
from fieldsum.planner.codec import decode_plan
from fieldsum.planner.plan import Plan
from fieldsum.site import Site, load_site
from fieldsum.store import Store

T = TypeVar("T")

STORE_PATIENCE_S = 3.0
"""Short, so that a client hears why and tries another server before its own timeout."""
_PAST_QUESTIONS_AT_ONCE = 3
"""More than one, so that a question about a minute need not wait for one about a week."""


class Service:
    def __init__(self, config: Config, site: Site, plan: Plan, store: Store, cursor: int) -> None:
        self.site, self.plan, self.store = site, plan, store
        self.clock = config.clock.told_by(store.unix_s)
        self.demo, self.limits = config.demo, config.limits
        self.tokens = Tokens(config.tokens(), self.limits)
        self.directory = Directory(site, store, self.clock)
        self.feed = Feed(store, self.directory, cursor)
        self.requests = Capacity(self.limits.requests, "requests in progress")
        self.subscribers = Capacity(self.limits.subscribers, "subscribers")
        self.computations = Capacity(self.limits.computations, "computations in progress")
        self.admitting, self.solving = asyncio.Lock(), asyncio.Semaphore(_PAST_QUESTIONS_AT_ONCE)
        # One thread, since the NetCDF library allows no more.
        self._thread = ThreadPoolExecutor(1)

    @classmethod
    @asynccontextmanager
    async def open(cls, config: Config) -> AsyncIterator[Self]:
        site = load_site(config.site, with_survey=False)
        async with Store.open(config) as store:
            plan = decode_plan(await store.plan())
            service = cls(config, site, plan, store, await store.answers.barrier())
            # After the barrier, so that a query which is not known has no answer before it.
            await service.directory.all()
            store.link.patience_s = STORE_PATIENCE_S
            with service._thread:
                yield service

    async def compute(self, work: Callable[[], T]) -> T:
        """Long work takes turns on another thread, so that answers keep flowing."""
        with self.computations.one():
            return await asyncio.get_running_loop().run_in_executor(self._thread, work)
