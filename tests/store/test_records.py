"""Queries, answers, deliveries and leases on a real store, with writers that race."""

import asyncio
import os
from contextlib import aclosing
from dataclasses import replace

import pytest

from fieldsum.protocol.backhaul import Delivery, Readings
from fieldsum.store import ConflictError, Store, leases
from fieldsum.store.queries import NameTakenError
from fieldsum.store.streams import PERMANENT_STREAMS
from fieldsum.store.table import PIECE_BYTES
from tests.store.running import PATIENCE_S, QUERY, answer, make_config, running_store


@pytest.fixture
async def rival(config, store):
    async with Store.open(config) as second:
        yield second


async def test_the_same_key_makes_no_second_query(store, rival):
    saves = [
        each.queries.save(replace(QUERY, name=f"q{n}"), "key")
        for n, each in enumerate([store, rival] * 3)
    ]
    assert len({saved.queries[0] for saved in await asyncio.gather(*saves)}) == 1
    assert len(await store.queries.all()) == 1
    assert not (await rival.queries.save(QUERY, "key")).created


async def test_a_name_stays_taken_after_its_query_is_cancelled(store, rival):
    await store.queries.save(QUERY)
    assert (await rival.queries.cancel(QUERY.name, lambda: 7)).until_round == 7
    assert (await store.queries.cancel(QUERY.name, lambda: 9)).until_round == 7
    assert await store.queries.cancel("unheard of", lambda: 7) is None
    with pytest.raises(NameTakenError):
        await store.queries.save(QUERY)


async def test_a_cancellation_by_a_slow_clock_spares_every_round_that_is_open(store, rival):
    await store.queries.save(QUERY)
    await asyncio.gather(store.queries.open_round(8), rival.queries.open_round(5))
    assert (await rival.queries.cancel(QUERY.name, lambda: 7)).until_round == 9
    await store.queries.open_round(9)
    assert not store.queries.known[QUERY.name].is_due(9)


async def test_a_watcher_sees_queries_come_and_go(store, rival):
    async with aclosing(store.queries.watch()) as watch:
        assert await anext(watch) == []
        await rival.queries.save(QUERY)
        assert await anext(watch) == [QUERY]
        await rival.queries.cancel(QUERY.name, lambda: 3)
        assert await anext(watch) == [replace(QUERY, until_round=3)]


async def test_racing_workers_agree_on_every_revision(store, rival):
    async def work(writer, value):
        return [
            await writer.answers.publish(answer(round_, revision, value))
            for round_ in range(140, 150)
            for revision in (1, 2)
        ]

    ours, theirs = await asyncio.gather(work(store, 1.0), work(rival, 2.0))
    assert ours == theirs == await store.answers.history(QUERY.name, 0, 10**9)


async def test_a_revision_cannot_be_skipped(store):
    await store.answers.publish(answer(5))
    with pytest.raises(ConflictError, match="cannot follow revision 1"):
        await store.answers.publish(answer(5, revision=3))


async def test_a_late_revision_of_an_old_round_is_a_change_but_not_the_latest(store):
    published = [answer(1), answer(200), answer(200, 2), answer(1, 2), answer(1, query="other")]
    assert await store.answers.latest(QUERY.name) is None
    for each in published:
        await store.answers.publish(each)
    assert await store.answers.latest(QUERY.name) == answer(200, 2)
    assert await store.answers.history(QUERY.name, 0, 199) == [answer(1), answer(1, 2)]
    first = await store.answers.changes(0, limit=3)
    rest = await store.answers.changes(first.cursor)
    assert (first.more, rest.more) == (True, False)
    assert [each.answer for each in first.answers + rest.answers] == published
    async with aclosing(store.answers.follow(first.cursor)) as feed:
        assert [await anext(feed), await anext(feed)] == rest.answers


async def test_reading_leaves_nothing_in_the_streams_that_are_kept_for_good(store):
    async def sizes():
        infos = [await store.link.manage(f"STREAM.INFO.{n}", PATIENCE_S) for n in PERMANENT_STREAMS]
        return [info["state"]["bytes"] for info in infos]

    await store.answers.publish(answer(1))
    before = await sizes()
    assert await store.answers.latest(QUERY.name) == answer(1)
    assert not await store.queries.all()
    assert await sizes() == before


async def test_deliveries_keep_their_order_and_a_repeat_is_ignored(store):
    ours = [
        Delivery(9, 9, round_, (Readings(0, (sensor,), (8,), (15,)),))
        for round_ in (143, 144)
        for sensor in (3, 1)
    ]
    for _ in range(2):
        await store.deliveries.add([*ours, Delivery(8, 9, 143)])
    assert (await store.deliveries.since(9)).deliveries == ours
    assert await store.deliveries.between(9, 144, 500) == ours[2:]
    async with aclosing(store.deliveries.follow(9)) as feed:
        assert (await anext(feed)).deliveries == ours


async def test_a_value_larger_than_a_message_is_replaced_whole(store):
    old, new = os.urandom(10 * PIECE_BYTES), os.urandom(2 * PIECE_BYTES + 1)
    version = await store.health.put("9", old, version=0)
    assert (await store.health.get("9")).value == old
    await store.health.put("9", new, version)
    with pytest.raises(ConflictError):
        await store.health.put("9", old, version)
    assert {key: e.value for key, e in (await store.health.items()).items()} == {"9": new}


async def test_a_lease_passes_on_only_once_it_lapses(store, rival, monkeypatch):
    monkeypatch.setattr(leases, "LAPSE_S", 1e9)
    assert await store.leases.claim("area.9", "a")
    assert not await rival.leases.claim("area.9", "b")
    assert await rival.leases.holders(["area.9", "area.8"]) == {"area.9": "a"}
    monkeypatch.setattr(leases, "LAPSE_S", 0)
    assert await rival.leases.claim("area.9", "b")


async def test_what_was_acknowledged_survives_a_killed_server(tmp_path):
    config = make_config(tmp_path / "José")
    async with running_store(config) as store:
        await store.install_plan(b"plan")
        await store.queries.save(QUERY)
        await store.answers.publish(answer(1))
    async with running_store(config) as store:
        assert await store.plan() == b"plan"
        assert await store.queries.all() == [QUERY]
        assert await store.answers.publish(answer(1, value=2.0)) == answer(1)


async def test_a_key_of_a_permanent_table_can_be_deleted_and_used_again(store):
    version = await store.alerts.put("a", b"first", version=0)
    await store.alerts.delete("a")
    assert await store.alerts.get("a") is None
    assert await store.alerts.keys() == []
    with pytest.raises(ConflictError):
        await store.alerts.put("a", b"from before the deletion", version)
    for value in (b"x" * 2_000_000, b"y" * 2_000_000):
        await store.alerts.put("a", value)
    await store.alerts.delete("a")
    await store.alerts.put("a", b"second", version=0)
    assert [entry.value for entry in (await store.alerts.items()).values()] == [b"second"]
