"""How each format in `formats.STORED` is brought up to date.

A step is given the version that it starts from, which is 0 if the store has never held that format.
It must be safe to repeat, since an upgrade may be killed at any moment. Steps run in the order of
`STORED`, after any missing stream has been created. A format with no entry needs no work.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from fieldsum.cluster.install import install_planned
from fieldsum.config import Config
from fieldsum.formats import FIRST
from fieldsum.planner.install import make_plan
from fieldsum.site import load_site
from fieldsum.store import ConflictError, Store
from fieldsum.store.log import Log
from fieldsum.store.streams import DERIVED_STREAMS, replace_stream
from fieldsum.store.table import Table

Step = Callable[[Store, Config, int], Awaitable[None]]


async def _move_alerts(store: Store, config: Config, version: int) -> None:
    """Version 1 kept them in a stream that a power cut can empty."""
    if version == 1:
        for key, entry in (await Table(Log(store.link, "state"), "alert").items()).items():
            with suppress(ConflictError):
                await store.alerts.put(key, entry.value, version=0)


async def _install_site(store: Store, config: Config, version: int) -> None:
    """Release 0.1.0 kept the site only in its files."""
    await store.site.install(load_site(config.site))


async def _rebuild_plan(store: Store, config: Config, version: int) -> None:
    """Version 2 is left as it is: it can still be read, and the history depends on its areas."""
    if version > FIRST:
        return
    queries = [query for query in await store.queries.all() if query.until_round is None]
    site = load_site(config.site)  # The store does not keep the survey.
    plan = await asyncio.to_thread(make_plan, site, queries)
    await install_planned(store, site, plan, [], replace=True)


async def _drop_derived(store: Store, config: Config, version: int) -> None:
    for name in DERIVED_STREAMS:
        await replace_stream(store.link, config.store, name)


# Deliveries need no step: each version has its own subjects, and the old ones expire unread.
STEPS: dict[str, Step] = {
    "alerts": _move_alerts,
    "site": _install_site,
    "plan": _rebuild_plan,
    "derived": _drop_derived,
}
