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
    """Run for ever. The state is kept for good at each plan, and as derived data in between."""
    manager, saved, sent = Manager(), "", ""
    round_s = schedule_of(store.site.known.installed, plan).round_us / 1e6
    if entry := await store.manager.get("state") or await store.plans.get("state"):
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
        plans = manager.ready, manager.newest
        directions = await asyncio.to_thread(manager.direct, store.site.known.latest, plan)
        if (state := manager.model_dump_json(exclude={"closed", "alarm_round"})) != saved:
            if plans != (manager.ready, manager.newest):
                await store.plans.put("state", state.encode())
            await store.manager.put("state", (saved := state).encode())
        if (latest := directions.model_dump_json()) != sent:
            await store.manager.put("directions", (sent := latest).encode())
