"""Whatever is lost, late or void, all that is derived comes to agree with the deliveries."""

import asyncio
from dataclasses import replace
from datetime import timedelta
from itertools import product

import pytest

from fieldsum.engine.answers.selection import TooMuchError
from fieldsum.engine.area.rounds import Rounds
from fieldsum.engine.history.sealing import Sealer
from fieldsum.engine.live import archive, publisher, recorder
from fieldsum.engine.live.archive import read_progress
from fieldsum.protocol.backhaul import Delivery, Readings
from fieldsum.query.language import parse
from fieldsum.site.changes import MarkBad, Revoke
from fieldsum.store.streams import DERIVED_STREAMS, STREAMS, replace_stream, stream_config
from tests.engine.recording import POLL_S, ROUND_S
from tests.engine.test_worker import live  # noqa: F401
from tests.store.running import until

LATER_ROUND = 2 * 144 + 20
PEAK = "SELECT MAX(moisture) FROM sensors LAST 3 ROUNDS"


@pytest.fixture
async def idle(live):  # noqa: F811
    """Its queries end after round 5, so that days can pass without their answers."""
    for query in live.recording.queries:
        await live.store.queries.cancel(query.name, lambda: 6)
    table = parse(PEAK, live.recording.site, 0, "peak").query
    await live.store.queries.save(replace(table, until_round=6))
    return live


async def heard(engine, round_):
    [table] = await engine.ask(f"SELECT AVG(moisture) FROM sensors GROUP BY ALL AT ROUND {round_}")
    return len(table.contributors)


async def eventually(test):
    while not await test():
        await asyncio.sleep(POLL_S)


async def until_whole(engine, name, round_):
    async def is_whole():
        answer = (await engine.answers(name, round_))[-1]
        return len(answer.contributors) == answer.members

    await eventually(is_whole)


async def until_sealed(engine):
    async def is_sealed():
        await engine.store.history.catch_up()
        return all(
            len(engine.store.history.files[area]) == 2 for area in engine.recording.plan.areas
        )

    engine.clock.time_s = (LATER_ROUND + 0.5) * ROUND_S
    await eventually(is_sealed)


async def test_a_backlog_of_days_reaches_sealed_history_and_the_standing_answers(idle):
    async with idle.worker():
        for round_ in range(6):
            await idle.deliver(round_, idle.recording.west)
        await idle.answers("west", 5)
        await until_sealed(idle)
        assert 0 < await heard(idle, 3) < 120
        for round_ in range(6):
            await idle.deliver(round_, idle.recording.east)
        for name in "all", "peak":
            await until_whole(idle, name, 3)
        assert await heard(idle, 3) == 120
    async for _, listing in idle.store.history.follow(0):
        if listing.day == 0 and listing.file == idle.store.history.files[idle.recording.east][0]:
            assert set(listing.changed) <= set(range(6)), "the day's other answers stand"
            break


async def test_a_day_is_not_sealed_while_deliveries_still_come_for_it(idle):
    await idle.store.site.read()
    sealer = Sealer(idle.store, idle.clock, None, idle.recording.west, 1)
    idle.clock.time_s = LATER_ROUND * ROUND_S
    sealer.note([(0, 1)])
    sealer.postpone(1)
    assert sealer.due() == [0]
    await until(lambda: sealer.due() == [0, 1])


async def test_days_that_no_worker_saw_reach_the_history_and_show_as_a_hole_until_then(idle):
    for round_ in range(6):
        await idle.deliver(round_)
    # So long after that only a file can fill the first day.
    idle.clock.time_s = (LATER_ROUND + 2 * 144 + 0.5) * ROUND_S

    async def holes():
        return {
            each.hole
            for each in (await read_progress(idle.store, idle.recording.plan.areas)).values()
        }

    may_write = asyncio.Event()
    async with idle.worker() as store:
        add_file = store.history.add_file

        async def add_later(content):
            await may_write.wait()
            return await add_file(content)

        store.history.add_file = add_later
        while await holes() != {0}:
            await asyncio.sleep(POLL_S)
        may_write.set()
        while await holes() != {None}:
            await asyncio.sleep(POLL_S)
        assert await heard(idle, 3) == 120
        await until_whole(idle, "all", 3)


async def test_snapshots_that_are_lost_under_a_running_worker_are_made_again(idle, monkeypatch):
    monkeypatch.setattr(recorder, "AUDIT_S", 0.2)
    async with idle.worker():
        await idle.play(range(6))
        for name in DERIVED_STREAMS:
            await replace_stream(idle.store.link, idle.config.store, name)
        while await heard(idle, 0) + await heard(idle, 5) < 240:
            await asyncio.sleep(POLL_S)
        await replace_stream(idle.store.link, idle.config.store, "rounds")
        await until_sealed(idle)
        assert await heard(idle, 3) == 120


async def test_answers_wait_for_no_stalled_snapshot_and_are_revised_when_it_is_saved(
    idle, monkeypatch
):
    may_save, save = asyncio.Event(), archive.save_snapshot

    async def save_later(*arguments):
        await may_save.wait()
        await save(*arguments)

    monkeypatch.setattr(archive, "save_snapshot", save_later)
    monkeypatch.setattr(publisher.Publisher, "_be_patient", lambda _: None)
    async with idle.worker():
        await idle.deliver(0)
        idle.clock.time_s = 1.5 * ROUND_S
        assert (await idle.answers("all", 0))[0].status == "refused"
        may_save.set()
        await until_whole(idle, "all", 0)


async def test_a_fresh_area_answers_the_present_without_reading_every_delivery(idle, monkeypatch):
    now, areas, read = 10 * 144, idle.recording.plan.areas, []
    for round_ in 0, now - 3 * 144, now - 1, 1, now:  # A base may send old rounds late.
        await idle.store.deliveries.add(Delivery(area, area, round_) for area in areas)
    monkeypatch.setattr(Sealer, "seal", lambda *_: asyncio.Future())
    monkeypatch.setattr(Rounds, "deliver", lambda _, delivery: read.append(delivery.round))
    idle.clock.time_s = (now + 0.4) * ROUND_S
    async with idle.worker():
        await until(lambda: now in read)
    assert set(read) == {now - 3 * 144, now - 1, now}


async def test_a_restart_does_not_undo_a_long_catch_up(idle, monkeypatch):
    saved, save, areas = [], archive.save_snapshot, idle.recording.plan.areas

    async def stall_once_at_the_last(store, snapshot):
        saved.append(snapshot.round)
        is_stalled = snapshot.round == 5 and saved.count(5) <= len(areas)
        await (asyncio.Future() if is_stalled else save(store, snapshot))

    for round_ in range(6):
        await idle.deliver(round_)
    monkeypatch.setattr(archive, "save_snapshot", stall_once_at_the_last)
    async with idle.worker():
        while await archive.newest_rounds(idle.store, areas) != dict.fromkeys(areas, 4):
            await asyncio.sleep(POLL_S)
        await until(lambda: saved.count(5) == len(areas))
    before = len(saved)
    async with idle.worker():
        for query, round_ in product(idle.recording.queries, range(6)):
            [answer] = await idle.answers(query.name, round_)
            assert answer.status != "refused"
    assert set(saved[before:]) == {5}


async def test_a_question_about_too_much_history_is_refused_with_advice(idle):
    idle.clock.time_s = 10**5 * ROUND_S
    with pytest.raises(TooMuchError, match="shorter time"):
        await idle.ask("SELECT MAX(moisture) FROM sensors BETWEEN ROUND 0 AND ROUND 99999")


async def test_revisions_that_a_worker_died_owing_are_made_by_the_next(idle, monkeypatch):
    began = asyncio.Event()

    async def never_finish(*_):
        began.set()
        await asyncio.Future()

    monkeypatch.setattr(publisher, "_MARK_S", 0)
    async with idle.worker():
        for round_ in range(6):
            await idle.deliver(round_, idle.recording.west)
        idle.clock.time_s = 9 * ROUND_S
        for name in "all", "peak":
            await idle.answers(name, 5)
        with monkeypatch.context() as patch:
            patch.setattr(publisher.Publisher, "_revise", never_finish)
            for round_ in range(6):
                await idle.deliver(round_, idle.recording.east)
            await began.wait()
            while await heard(idle, 5) < 120:
                await asyncio.sleep(POLL_S)
    async with idle.worker():
        for name, round_ in ("all", 0), ("peak", 0), ("peak", 5):
            await until_whole(idle, name, round_)


async def test_readings_that_come_while_an_answer_is_being_published_survive_a_crash(
    idle, monkeypatch
):
    publish = publisher.Publisher._publish

    async def never_return(*arguments):
        await publish(*arguments)
        await asyncio.Future()

    with monkeypatch.context() as patch:
        patch.setattr(publisher, "_MARK_S", 0)
        patch.setattr(publisher.Publisher, "_publish", never_return)
        async with idle.worker():
            await idle.deliver(0, idle.recording.west)
            await idle.answers("west", 0)
            idle.clock.time_s = 2.9 * ROUND_S
            await idle.answers("peak", 0)
            await idle.deliver(0, idle.recording.east)
            while await heard(idle, 0) < 120:
                await asyncio.sleep(POLL_S)
            await asyncio.sleep(1)  # For a mark to be saved, if it wrongly moves.
    async with idle.worker():
        await until_whole(idle, "peak", 0)


async def test_a_correction_revises_the_answers_that_look_back_over_it(idle):
    site = idle.recording.site
    start, end = (site.start + timedelta(seconds=n * ROUND_S) for n in (2, 3))
    async with idle.worker():
        await idle.play(range(6))
        await idle.answers("peak", 5)
        bad = MarkBad(name=site.names[0], channel="moisture", start=start, end=end)
        await idle.store.site.change([bad], lambda: 6, key="mud")
        for round_ in 2, 3, 4:
            revised = (await idle.answers("peak", round_, revisions=2))[-1]
            assert (revised.site_version, site.names[0] in revised.correction) == (2, True)
    assert len(await idle.answers("peak", 5)) == 1


def forgery(engine, round_):
    sensors = tuple(engine.recording.plan.areas[engine.recording.east].tolist())
    dry = Readings(0, sensors, (0,) * len(sensors), (0,) * len(sensors))
    return Delivery(engine.recording.east, engine.recording.west, round_, (dry,))


async def test_readings_from_the_future_are_refused_for_good(idle):
    async with idle.worker():
        await idle.play([0])
        await idle.store.deliveries.add([forgery(idle, 4)])
        await idle.play([1])
    async with idle.worker():
        for round_ in range(2, 6):
            await idle.deliver(round_)
        idle.clock.time_s = 9 * ROUND_S
        assert (await idle.answers("east", 4))[-1].status == "ok"
        await until_sealed(idle)
        assert await heard(idle, 4) == 120


@pytest.mark.parametrize("is_sealed", [False, True])
async def test_revoking_a_base_revises_what_it_sent(idle, is_sealed):
    site, west = idle.recording.site, idle.recording.west
    async with idle.worker():
        await idle.play(range(6))
        await idle.store.deliveries.add(
            [forgery(idle, 3), Delivery(idle.recording.east, west, 5, closes_round=True)]
        )
        assert "contradict" in (await idle.answers("east", 3, revisions=2))[1].reason
        if is_sealed:
            await until_sealed(idle)
        await idle.store.site.change(
            [Revoke(name=site.names[west], start=site.start)], lambda: 6, key="stolen"
        )
        await until_whole(idle, "east", 3)
        assert (await idle.answers("east", 3))[-1].status == "ok"
        revised = (await idle.answers("west", 3, revisions=2))[-1]
        assert (revised.status, "revoke" in revised.correction) == ("refused", True)


async def test_a_revision_is_not_lost_with_another_that_lacks_its_records(idle, monkeypatch):
    site, save = idle.recording.site, archive.save_snapshot

    async def save_only_west(store, snapshot):
        await (save(store, snapshot) if snapshot.area == idle.recording.west else asyncio.Future())

    async with idle.worker():
        await idle.play(range(2))
        monkeypatch.setattr(archive, "save_snapshot", save_only_west)
        stolen = Revoke(name=site.names[idle.recording.west], start=site.start)
        await idle.store.site.change([stolen], lambda: 2, key="stolen")
        assert (await idle.answers("west", 1, revisions=2))[-1].status == "refused"


def test_no_member_can_expire_anything_by_its_own_clock(config):
    assert not any(stream_config(config.store, name).get("max_age") for name in STREAMS)
