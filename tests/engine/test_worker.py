"""Live workers on a real store. The site's clock moves only when a test moves it."""

import asyncio
import time
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from fieldsum.clock import Clock
from fieldsum.engine.answers.agenda import revision
from fieldsum.engine.area.model import AreaModel
from fieldsum.engine.history.reader import History
from fieldsum.engine.live import publisher, recorder
from fieldsum.engine.live.archive import newest_rounds, read_snapshots
from fieldsum.engine.live.crew import share
from fieldsum.engine.live.worker import Worker
from fieldsum.query.language import parse
from fieldsum.site.changes import Edit, MarkBad, Retire
from tests.engine.recording import POLL_S, ROUND_S, HandClock, mean, recording
from tests.store.running import answer, interrupt, until


class Live:
    def __init__(self, config, store):
        self.recording, self.store, self.clock = recording(), store, HandClock()
        self.config = config.model_copy(update={"clock": self.clock})

    @asynccontextmanager
    async def worker(self, index=0, of=1):
        config = self.config.model_copy(update={"workers": of})
        async with type(self.store).open(config, self.store.link.patience_s) as store:
            await store.site.read()
            worker = Worker(config, index, store, self.recording.plan)
            task = asyncio.create_task(worker.run())
            try:
                yield store
            finally:
                task.cancel()
                with suppress(asyncio.CancelledError):
                    await task

    async def deliver(self, round_, *areas):
        for area in areas or self.recording.plan.areas:
            await self.store.deliveries.add(self.recording.deliveries[area, round_])
        self.clock.time_s = max(self.clock.time_s, (round_ + 0.4) * ROUND_S)

    async def answers(self, name, round_, revisions=1):
        while len(found := await self.store.answers.history(name, round_, round_)) < revisions:
            await asyncio.sleep(POLL_S)
        return found

    async def ask(self, sql):
        """Ask once about the past, as an API server would."""
        sites, now = await self.store.site.read(), int(self.clock.time_s // ROUND_S) + 1
        await self.store.history.catch_up()
        history = History(self.store, self.config.data / "asked", self.recording.plan)
        statement = parse(sql, sites.latest, now, once=True, site_at=sites.layout)
        if statement.plan:
            return [(await history.table(sites, statement.query, statement.plan, 1000))[0]]
        return (await history.plain(sites, [statement.query], statement.past))[0]

    async def play(self, rounds):
        for round_ in rounds:
            await self.deliver(round_)
            for query in self.recording.queries:
                [answer] = await self.answers(query.name, round_)
                assert answer.status != "refused"


@pytest.fixture
async def live(config, store):
    await store.site.install(recording().site)
    for query in recording().queries:
        await store.queries.save(query)
    return Live(config, store)


def test_every_area_has_one_worker_and_a_failure_moves_only_its_own_areas():
    areas, everyone = range(100, 130), {0, 1, 2, 3}
    before = {worker: share(areas, 4, everyone, worker) for worker in everyone}
    after = {worker: share(areas, 4, everyone - {2}, worker) for worker in everyone - {2}}
    assert sorted(area for some in after.values() for area in some) == list(areas)
    assert all(
        before[worker] <= after[worker] and 9 <= len(after[worker]) <= 11 for worker in after
    )


async def test_two_workers_merge_the_query_that_spans_their_areas(live):
    async with live.worker(0, of=2), live.worker(1, of=2):
        await live.play(range(4))
        await live.store.queries.save(mean("new", from_round=3))
        [answer] = await live.answers("new", 3)
        assert answer.status == "ok"
        assert live.recording.holds(answer)
        areas = live.recording.plan.areas
        while await newest_rounds(live.store, areas) != dict.fromkeys(areas, 3):
            await asyncio.sleep(POLL_S)
    snapshot = (await read_snapshots(live.store, areas))[live.recording.west]
    assert snapshot.fields["moisture"].heard.mean() > 0.8
    assert snapshot.last_heard_round.max() == snapshot.base_heard_round == 3


async def test_a_table_is_answered_once_for_each_round_whichever_worker_is_there(live):
    sql = "SELECT basin, AVG(moisture), COUNT(moisture < 30) FROM sensors GROUP BY basin"
    await live.store.queries.save(parse(sql, live.recording.site, 0, "table").query)
    for rounds in (range(2), range(2, 4)):
        async with live.worker():
            await live.play(rounds)
            await live.answers("table", rounds[-1])
    answers = await live.store.answers.history("table", 0, 9)
    assert [answer.round for answer in answers if answer.revision == 1] == [0, 1, 2, 3]
    assert all(answer.table for answer in {each.round: each for each in answers}.values())


async def test_a_cancellation_holds_though_the_watch_on_queries_lags(live, monkeypatch):
    monkeypatch.setattr(publisher.Publisher, "_follow_queries", lambda _: asyncio.Event().wait())
    async with live.worker():
        await live.play(range(2))
        await live.store.queries.cancel("west", lambda: 2)
        for round_ in (2, 3):
            await live.deliver(round_)
            await live.answers("all", round_)
    assert not await live.store.answers.history("west", 2, 3)


async def test_a_cancellation_whose_write_stalls_spares_the_round_answered_meanwhile(live):
    queries = live.store.queries
    async with live.worker():
        await live.play(range(2))
        interrupt(queries._log, "extend", partial(live.play, [2]))
        ended = await queries.cancel("west", partial(live.clock.next_round, ROUND_S))
    assert ended.until_round == 3


async def test_the_answers_of_an_open_round_do_not_wait_for_the_queries(live, monkeypatch):
    async with live.worker() as store:
        await live.play(range(2))
        live.clock.time_s = 2 * ROUND_S
        await until(lambda: store.queries._open_round == 2)
        monkeypatch.setattr(store.queries, "_catch_up", asyncio.Future)
        await live.play([2])


async def test_a_worker_takes_over_the_areas_of_one_that_has_gone(live):
    async with live.worker(0, of=2):
        async with live.worker(1, of=2):
            await live.play(range(5))
        await live.play(range(5, 7))


async def test_two_workers_that_both_run_every_area_publish_each_revision_once(live):
    async with live.worker(), live.worker():
        await live.play(range(3))
        await live.deliver(3, live.recording.west)
        live.clock.time_s = 4 * ROUND_S
        await live.answers("all", 3)
        await live.deliver(3, live.recording.east)
        await live.answers("all", 3, revisions=2)
        await live.play([4])
    published = [each.answer for each in (await live.store.answers.changes(0)).answers]
    names = [(answer.query, answer.round, answer.revision) for answer in published]
    assert len(names) == len(set(names))


async def test_rounds_that_no_worker_saw_are_answered_from_the_store(live):
    async with live.worker():
        await live.play(range(4))
    for round_ in range(4, 9):
        await live.deliver(round_)
    async with live.worker():
        await live.answers("all", 8)
    answers = await live.store.answers.history("all", 4, 8)
    assert [(a.round, a.status) for a in answers] == [(round_, "ok") for round_ in range(4, 9)]


async def test_a_takeover_makes_no_stored_snapshot_again(live, monkeypatch):
    async with live.worker():
        await live.play(range(6))
        areas = live.recording.plan.areas
        while await newest_rounds(live.store, areas) != dict.fromkeys(areas, 5):
            await asyncio.sleep(POLL_S)
    made, snapshot = [], AreaModel.snapshot
    monkeypatch.setattr(AreaModel, "snapshot", lambda *a: made.append(a[1]) or snapshot(*a))
    async with live.worker():
        await live.play([6])
    assert set(made) == {6}


async def test_a_revision_names_a_correction_that_it_takes_in(live):
    site = live.recording.site
    name = site.names[int(site.carries["moisture"].argmax())]
    bad = MarkBad(name=name, channel="moisture", start=site.start)
    await live.store.site.change([bad], lambda: 5, key="mud")
    periods, old = (await live.store.site.read()).periods, answer(2, query="all")
    corrected = revision(replace(old, site_version=2), old, periods)
    assert corrected.revision == 2
    assert name in corrected.correction
    assert revision(corrected, corrected, periods) is revision(old, corrected, periods) is None


async def test_a_worker_that_wakes_past_a_deadline_reads_the_store_before_giving_up(
    live, monkeypatch
):
    async def hear_nothing(self):
        await asyncio.Future()

    monkeypatch.setattr(recorder.Recorder, "_follow", hear_nothing)
    async with live.worker():
        for round_ in range(3):
            await live.deliver(round_)
            live.clock.time_s = (round_ + 0.99) * ROUND_S
            [answer] = await live.answers("east", round_)
            assert answer.status != "refused"


@pytest.mark.parametrize("wrong_rounds", [6, -6])
async def test_a_worker_whose_clock_goes_wrong_keeps_the_time_of_the_store(
    live, monkeypatch, wrong_rounds
):
    true_unix_s = time.time
    live.config = live.config.model_copy(update={"clock": Clock(true_unix_s(), 2.1 * ROUND_S)})
    monkeypatch.setattr(recorder, "PATIENCE_S", 0.0)
    for round_ in range(2):
        await live.deliver(round_)
    async with live.worker():
        await live.answers("all", 1)
        monkeypatch.setattr(time, "time", lambda: true_unix_s() + wrong_rounds * ROUND_S)
        await live.play([2])
        await live.store.queries.save(mean("new", from_round=2))
        await live.answers("new", 2)
    assert not await live.store.answers.history("all", 3, 9)


async def test_a_question_about_the_past_has_the_same_bounds_however_it_is_put(live):
    async with live.worker():
        await live.play(range(8))
    answers = await live.ask("SELECT AVG(moisture) FROM sensors BETWEEN ROUND 5 AND ROUND 7")
    assert [answer.status for answer in answers] == ["ok"] * 3
    assert all(map(live.recording.holds, answers))
    [standing] = await live.answers("all", 7)
    [table] = await live.ask("SELECT AVG(moisture) FROM sensors GROUP BY ALL AT ROUND 7")
    assert table.interval() == standing.interval() == answers[-1].interval()


async def test_a_change_of_the_site_holds_from_the_next_round_and_never_for_the_past(live):
    site, store = live.recording.site, live.store
    gone, moved = np.flatnonzero(site.carries["moisture"])[:30], site.names[40]
    questions = [
        "SELECT AVG(moisture) FROM sensors AT ROUND 2",
        "SELECT basin, AVG(moisture) FROM sensors GROUP BY basin AT ROUND 2",
        f"SELECT name, moisture FROM sensors WHERE basin = '{site.basin[40]}' AT ROUND 2",
    ]
    async with live.worker():
        await live.play(range(3))
        asked = [await live.ask(sql) for sql in questions]
        changes = [Retire(name=site.names[sensor]) for sensor in gone]
        # A server whose clock is far behind still cannot change a round that has been answered.
        version = await store.site.change(
            [*changes, Edit(name=moved, basin="new")], lambda: 0, key="once"
        )
        assert version.from_round == 3
        await live.play([3])
    before, after = await store.answers.history("all", 2, 3)
    assert (before.members - after.members, after.site_version) == (len(gone), 2)
    assert not np.isin(after.contributors.ids(), gone).any()
    assert [await live.ask(sql) for sql in questions] == asked
    sql = (
        f"SELECT basin, COUNT(*) FROM readings WHERE name = '{moved}' GROUP BY basin LAST 4 ROUNDS"
    )
    names, counts = (await live.ask(sql))[0].table.cells
    assert (names, counts.region_value) == ([site.basin[40], "new"], [3, 1])


async def test_a_backlog_after_a_correction_adds_its_readings_and_keeps_the_correction(live):
    recording, store = live.recording, live.store
    site = recording.site
    async with live.worker():
        await live.play(range(4))
        for round_ in range(4, 10):
            await live.deliver(round_, recording.west)
            live.clock.time_s = (round_ + 0.99) * ROUND_S
            await live.answers("all", round_)
        [first] = await live.answers("all", 4)
        bad = first.contributors.ids()[0]
        change = MarkBad(name=site.names[bad], channel="moisture", start=site.start)
        await store.site.change([change], lambda: 0, key="once")
        corrected = (await live.answers("all", 4, revisions=2))[1]
        await live.deliver(4, recording.east)
        live.clock.time_s = 10.4 * ROUND_S
        late = (await live.answers("all", 4, revisions=3))[2]
    assert len(corrected.contributors) == len(first.contributors) - 1 < len(late.contributors)
    assert bad not in late.contributors.ids()
    assert (late.site_version, late.members) == (2, first.members - 1)
