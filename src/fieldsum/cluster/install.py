"""Giving a new store its streams, the plan and the first queries."""

import asyncio
from pathlib import Path

from fieldsum.config import Config
from fieldsum.planner.codec import encode_plan
from fieldsum.planner.install import make_plan
from fieldsum.planner.plan import Plan
from fieldsum.query.check import check_name, check_query
from fieldsum.query.model import Query, QueryError, load_queries
from fieldsum.site import load_site
from fieldsum.station.kit import encode_kit
from fieldsum.store import Store

_PATIENCE_S = 60.0
"""The members may only just have been started."""


def first_queries(config: Config, path: Path | None = None) -> list[Query]:
    """Those in the file, or else those of the simulated workload."""
    if path is None and config.simulation:
        path = config.simulation.workload / "queries.json"
    site, queries = load_site(config.site, with_survey=False), load_queries(path) if path else []
    for query in queries:
        try:
            check_name(query.name)
            check_query(site, query)
        except QueryError as error:
            raise QueryError(f"{path}, query {query.name!r}: {error}") from None
    return queries


async def install_site(config: Config, queries: list[Query]) -> None:
    """Safe to repeat, and to interrupt: the plan, which goes last, marks it as done."""
    async with Store.open(config, _PATIENCE_S) as store:
        await store.create_streams(config)
        if await store.has_plan():
            return
        plan = await asyncio.to_thread(make_plan, load_site(config.site), queries)
        await install_planned(store, plan, queries)


async def install_planned(store: Store, plan: Plan, queries: list[Query]) -> None:
    for query in queries:
        await store.queries.save(query, key=f"installed {query.name}")
    for base in plan.areas:
        kit = await asyncio.to_thread(plan.base_kit, base, secret=b"")
        await store.install_kit(base, encode_kit(kit))
    await store.install_plan(await asyncio.to_thread(encode_plan, plan))
