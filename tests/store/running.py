"""A real store, for any test that needs one."""

import asyncio
import subprocess
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from fieldsum.clock import Clock
from fieldsum.cluster.layout import local_store
from fieldsum.config import Config
from fieldsum.ports import free_ports
from fieldsum.query.model import Answer, Query
from fieldsum.store import Store
from fieldsum.store.member.server import server_command

PATIENCE_S = 60
QUERY = Query(name="wet fields.*", aggregate="mean", channel="moisture", max_error=1.0)


def answer(round_, revision=1, value=1.0, query=QUERY.name):
    return Answer(
        query=query,
        round=round_,
        revision=revision,
        published_s=0.0,
        status="ok",
        confidence=0.95,
        value=value,
    )


async def until(condition: Callable[[], object], patience_s: float = 2 * PATIENCE_S):
    """Wait for something to come true, and return it."""
    async with asyncio.timeout(patience_s):
        while not (outcome := condition()):
            await asyncio.sleep(0.1)
    return outcome


def interrupt(owner, method, interruption):
    """The next call of the method is held up until `interruption` has run. Returns its result."""
    original, outcome = getattr(owner, method), asyncio.Future()

    async def held_up(*arguments, **options):
        setattr(owner, method, original)
        outcome.set_result(await interruption())
        return await original(*arguments, **options)

    setattr(owner, method, held_up)
    return outcome


async def limit_age(store: Store, stream: str, age_s: float) -> None:
    """Let a stream's records expire, as they do in a store that has yet to be upgraded."""
    settings = (await store.link.manage(f"STREAM.INFO.{stream}", PATIENCE_S))["config"]
    settings |= {"max_age": int(age_s * 1e9), "duplicate_window": 0}
    await store.link.manage(f"STREAM.UPDATE.{stream}", PATIENCE_S, **settings)


def make_config(folder: Path, members: int = 1, **changes) -> Config:
    store = local_store(iter(free_ports(3 * members)), members)
    settings = {"site": folder / "site", "clock": Clock(time.time()), "store": store}
    config = Config(data=folder, secrets=folder / "secrets", **settings | changes)
    config.make_secrets()
    return config


@asynccontextmanager
async def running_store(config: Config) -> AsyncIterator[Store]:
    """One member, which is killed outright at the end. Its folder can be used again."""
    server = subprocess.Popen(server_command(config, 0), stderr=subprocess.DEVNULL)
    try:
        async with Store.open(config, PATIENCE_S) as store:
            await store.create_streams(config)
            yield store
    finally:
        server.kill()
        server.wait()
