"""Run the network's manager on the bases' news, once in each of the radio's rounds."""

import asyncio
from contextlib import suppress

from pydantic import ValidationError

from fieldsum.clock import Clock
from fieldsum.planner.manager import NEWS, Manager
from fieldsum.planner.plan import Plan
from fieldsum.planner.provisioning import schedule_of
from fieldsum.store import Store

_PHASE = 0.99
"""Of a round: the bases have closed it, and have not begun the next."""


async def manage(store: Store, clock: Clock, plan: Plan) -> None:
    """Until it is cancelled. If its state is lost or damaged, it starts again from the survey."""
    schedule, manager = schedule_of(store.site.known.installed, plan), Manager()
    round_s, saved, sent = schedule.round_us / 1e6, "", ""
    if entry := await store.manager.get("state"):
        with suppress(ValidationError):
            manager = Manager.model_validate_json(entry.value)
    while True:
        round_ = int(clock.now_s() / round_s + 1 - _PHASE)
        await clock.sleep_until((round_ + _PHASE) * round_s)
        for base, entry in (await store.news.items("*")).items():
            with suppress(ValidationError):  # Only the key proves which base wrote it.
                news = NEWS.validate_json(entry.value)
                manager.hear(
                    each for each in news if str(each.base) == base and each.round <= round_
                )
        site = store.site.known.latest
        directions = await asyncio.to_thread(manager.direct, site, schedule, plan.seed)
        if (state := manager.model_dump_json(exclude={"closed"})) != saved:
            await store.manager.put("state", (saved := state).encode())
        if (latest := directions.model_dump_json()) != sent:
            await store.manager.put("directions", (sent := latest).encode())
