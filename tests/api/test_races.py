"""Two servers in this process, so that a test can put one's request in the midst of the other's."""

import asyncio
import time
from contextlib import AsyncExitStack, aclosing
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import httpx
import pytest

from fieldsum.api.app import create_app
from fieldsum.api.service import Service
from fieldsum.clock import Clock
from fieldsum.config import Limits
from tests.api.running import MEAN, NOW_ROUND, answer, install, site_config
from tests.store.running import PATIENCE_S, interrupt, until

SQL = {"sql": "SELECT AVG(level) FROM sensors"}
KEY = {"Idempotency-Key": "once"}


class Server(NamedTuple):
    """It does not follow the store, so it knows only what its requests have made it read."""

    service: Service
    http: httpx.AsyncClient


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr("fieldsum.api.service.STORE_PATIENCE_S", PATIENCE_S)
    return site_config(tmp_path)


@pytest.fixture
async def start(config, store):
    await install(config, store, [MEAN])
    token = next(token for token, role in config.tokens().items() if role == "write")
    async with AsyncExitStack() as stack:

        async def start_server(**changes):
            opened = Service.open(config.model_copy(update=changes))
            service = await stack.enter_async_context(opened)
            http = httpx.AsyncClient(
                transport=httpx.ASGITransport(create_app(service)),
                base_url="http://api/v1",
                headers={"Authorization": f"Bearer {token}"},
            )
            return Server(service, await stack.enter_async_context(http))

        yield start_server


async def test_one_key_sent_to_two_servers_is_created_by_only_one(start):
    slow, quick = await start(), await start()
    save = partial(quick.http.post, "/queries", json=SQL, headers=KEY)
    twin = interrupt(slow.service.store.queries._log, "extend", save)
    reply = await slow.http.post("/queries", json=SQL, headers=KEY)
    assert ((await twin).status_code, reply.status_code) == (201, 200)


async def test_a_repeat_is_no_stranger_if_its_twin_is_saved_between_two_look_ups(start):
    slow, quick = await start(), await start()
    queries, named = slow.service.store.queries, SQL | {"name": "twin"}
    saved_with = queries.saved_with

    async def then_overtaken(key):
        found, queries.saved_with = await saved_with(key), saved_with
        await quick.http.post("/queries", json=named, headers=KEY)
        await quick.http.delete("/queries/twin")
        return found

    queries.saved_with = then_overtaken
    reply = await slow.http.post("/queries", json=named, headers=KEY)
    assert (reply.status_code, reply.json()["name"]) == (200, "twin")


async def test_a_cancellation_that_was_held_up_does_not_backdate_its_repeat(start, config, store):
    slow, quick = await start(), await start()

    async def repeat_a_round_later():
        later = replace(config.clock, start_s=config.clock.start_s + slow.service.site.round_s)
        slow.service.directory._clock = quick.service.directory._clock = later
        return await quick.http.delete("/queries/mean")

    repeat = interrupt(slow.service.store.queries, "_catch_up", repeat_a_round_later)
    await slow.http.delete("/queries/mean")
    stored = await store.queries.get("mean")
    assert stored.until_round == (await repeat).json()["until_round"] == NOW_ROUND + 2


async def test_a_cancellation_on_one_server_shows_at_once_on_the_other(start):
    one, other = await start(), await start()
    await one.http.delete("/queries/mean")
    assert not (await other.http.get("/queries/mean")).json()["active"]


async def test_a_query_cancelled_before_the_clock_starts_is_never_due(start, store):
    server = await start(clock=Clock(time.time() + 3600, speed=2))
    await server.http.delete("/queries/mean")
    assert not (await store.queries.get("mean")).is_due(0)


async def test_a_subscriber_whose_read_ran_ahead_of_its_server_gets_nothing_twice(start, store):
    site = (await start()).service.site
    await store.answers.publish(answer(site, MEAN, 0))
    feed = (await start()).service.feed
    await store.answers.publish(answer(site, MEAN, 1))
    async with aclosing(feed.subscribe(0, ())) as subscription:
        assert [item.answer.round for item in (await anext(subscription)).items] == [0, 1]
        live = asyncio.ensure_future(anext(subscription))
        await store.answers.publish(answer(site, MEAN, 2))
        await feed.refresh()
        items = (await live).items or (await anext(subscription)).items
        assert [item.answer.round for item in items] == [2]


async def test_a_flood_of_questions_about_the_past_fails_no_save(start, monkeypatch):
    server = await start()
    monkeypatch.setattr(server.service.history, "plain", lambda *_, **__: asyncio.Future())
    asked = [asyncio.create_task(server.http.post("/ask", json=SQL)) for _ in range(70)]
    try:
        await until(lambda: sum(t.done() for t in asked) >= 70 - Limits().computations // 2)
        assert {task.result().status_code for task in asked if task.done()} == {429}
        assert (await server.http.post("/queries", json=SQL)).status_code == 201
    finally:
        for task in asked:
            task.cancel()


async def test_queries_are_turned_away_once_the_engine_has_no_room(start):
    server = await start(limits=Limits(queries_per_sensor=0.5))
    assert (await server.http.post("/queries", json=SQL)).status_code == 201
    refusal = await server.http.post("/queries", json=SQL | {"name": "third"})
    assert (refusal.status_code, "no room" in refusal.text) == (409, True)
    await server.http.delete("/queries/mean")
    assert (await server.http.post("/queries", json=SQL | {"name": "third"})).status_code == 201


async def test_one_tokens_reads_take_turns_and_leave_the_store_to_others(start, config):
    server, reading = await start(), []

    async def read_for_ever(*_):
        reading.append(None)
        await asyncio.Future()

    server.service.store.answers.history = read_for_ever
    asked = [asyncio.create_task(server.http.get("/queries/mean/answers/0")) for _ in range(100)]
    try:
        await until(lambda: server.service.requests.used == 100)
        other = {"Authorization": f"Bearer {next(iter(config.tokens()))}"}
        assert (await server.http.get("/queries", headers=other)).status_code == 200
        assert len(reading) <= 10
    finally:
        for task in asked:
            task.cancel()
