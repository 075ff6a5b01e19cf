"""Writes that no answer waits for, because they could be computed again.

Each of the store's streams elects its own leader, so one may be away long after the rest return.
The writes keep their order: a checkpoint is never stored before the snapshots that it would spare a
successor from making (run H in journal/chaos.md).
"""

import asyncio
from collections.abc import Awaitable, Callable

import structlog

from fieldsum.store.link import insist

MOST_WAITING = 32
PATIENCE_S = 0.5
"""For room, in real seconds. A store that works makes room sooner, even in a catch-up."""

Write = Callable[[], Awaitable[object]]

log = structlog.get_logger()


class WriteBehind:
    def __init__(self) -> None:
        self._waiting: asyncio.Queue[Write] = asyncio.Queue(MOST_WAITING)

    async def add(self, write: Write) -> None:
        try:
            # Not `wait_for`, which in Python 3.11 can swallow a cancellation.
            async with asyncio.timeout(PATIENCE_S):
                await self._waiting.put(write)
        except TimeoutError:
            log.warning("the store is behind, so a snapshot or checkpoint is left out")

    async def run(self) -> None:
        """Until it is cancelled."""
        while True:
            await insist(await self._waiting.get())
