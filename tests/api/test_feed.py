"""The feed in this process, where a test can choose when each subscriber reads."""

import asyncio
from contextlib import AsyncExitStack, aclosing

import pytest

from fieldsum.api import feed
from fieldsum.api.server import open_server
from fieldsum.api.service import Service
from tests.api.running import GAUGES, MEAN, answer, install, site_config
from tests.store.running import PATIENCE_S, running_store, until


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr("fieldsum.api.service.STORE_PATIENCE_S", PATIENCE_S)
    return site_config(tmp_path)


async def publish(service, rounds, queries=(MEAN,)):
    for round_ in rounds:
        for query in queries:
            await service.store.answers.publish(answer(service.site, query, round_))


async def take(subscription, count):
    rounds = []
    while len(rounds) < count:
        rounds += [item.answer.round for item in (await anext(subscription)).items]
    return rounds


@pytest.mark.parametrize("recent", [4000, 10**6], ids=["from the store", "from memory"])
async def test_a_stalled_subscriber_delays_no_one_and_misses_nothing(
    config, store, monkeypatch, recent
):
    monkeypatch.setattr(feed, "RECENT_BYTES", recent)
    monkeypatch.setattr(feed, "MAILBOX_ANSWERS", 3)
    monkeypatch.setattr(feed, "PAGE_ANSWERS", 5)
    await install(config, store)
    async with open_server(config, 0) as server:
        service = server.service
        now = await service.feed.start_at(None)
        async with (
            aclosing(service.feed.subscribe(now, {"mean"})) as quick,
            aclosing(service.feed.subscribe(now, {"mean"})) as slow,
        ):
            first = await asyncio.gather(take(quick, 1), take(slow, 1), publish(service, [0]))
            assert first == [[0], [0], None]
            rest = range(1, 30)
            taken, _ = await asyncio.gather(take(quick, 29), publish(service, rest, [MEAN, GAUGES]))
            assert taken == list(rest)
            await publish(service, [30])
            assert await take(slow, 30) == [*rest, 30]


async def test_the_latest_is_never_older_than_what_was_acknowledged(config, store):
    await install(config, store)
    async with open_server(config, 0) as server:
        for round_ in range(20):
            await publish(server.service, [round_])
            assert (await server.service.feed.latest(None)).items[0].answer.round == round_


async def test_a_new_server_is_not_misled_by_a_late_revision_of_an_old_round(config, store):
    await install(config, store)
    async with open_server(config, 0) as server:
        await publish(server.service, [1, 300])
    async with open_server(config, 0) as server:
        await store.answers.publish(answer(server.service.site, MEAN, 1, revision=2))
        assert (await server.service.feed.latest(None)).items[0].answer.round == 300


async def test_subscribing_from_the_latest_neither_skips_nor_repeats(config, store):
    await install(config, store)
    async with open_server(config, 0) as server:
        service = server.service
        await publish(service, [0])
        _, (items, cursor) = await asyncio.gather(
            publish(service, range(1, 20)), service.feed.latest(["mean"])
        )
        await publish(service, [20])
        expected = list(range(items[0].answer.round + 1, 21))
        async with aclosing(service.feed.subscribe(cursor, ())) as subscription:
            assert await take(subscription, len(expected)) == expected


async def test_a_server_outlasts_a_store_that_is_lost_just_as_it_starts(config):
    async with AsyncExitStack() as stack:
        async with running_store(config) as store:
            await install(config, store, [MEAN])
            service = await stack.enter_async_context(Service.open(config))
        service.store.link.patience_s = 0
        following = asyncio.create_task(service.directory.follow())
        async with running_store(config) as store:
            await store.queries.save(GAUGES)
            await until(lambda: following.done() or GAUGES.name in service.directory.known)
        assert following.cancel()
