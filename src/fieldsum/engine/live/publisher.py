"""Keeps the standing answers up to date with the records: each due round once, and its revisions.

It follows three logs in the store: of snapshots, of day files and of site versions. An entry in any
puts some answers in doubt, and those are worked out again. A mark says how far the logs have been
dealt with. A successor reads on from there, so no revision lives only in memory.

The store has the last word on what is published, so two publishers of one query do no harm.
"""

import asyncio
import time
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from contextlib import aclosing, contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np
import structlog

from fieldsum.clock import Clock
from fieldsum.engine.answers import judging
from fieldsum.engine.answers.agenda import Agenda, Doubt, Mark, revision
from fieldsum.engine.answers.plain import region_of
from fieldsum.engine.history.reader import History
from fieldsum.engine.live.archive import newest_rounds, read_marks, save_mark
from fieldsum.engine.live.recorder import PATIENCE_S, grace_s
from fieldsum.errors import FieldsumError
from fieldsum.query.language import plan_for
from fieldsum.query.members import members
from fieldsum.query.model import Answer, Query, QueryError
from fieldsum.query.tables.plan import Plan
from fieldsum.query.words import Places
from fieldsum.site import Site
from fieldsum.site.history import Period, SiteHistory
from fieldsum.site.layers import places_of
from fieldsum.store import Store, StoreUnavailableError

MOST_ROWS = 2000
"""In a standing table, whose every answer is kept for good."""
MAX_ANSWER_BYTES = 6_000_000
"""An answer must fit one record of the store."""
_ROUNDS_AT_ONCE, _READS_AT_ONCE, _TABLES_AT_ONCE = 6, 16, 3
_YOUNG_S = 1.0
_LOOK_AGAIN_S, _MARK_S, _RETRY_S = 0.1, 5.0, 0.5
_TOO_LONG = "the answer is too long to store: ask about a smaller region, or for larger squares"

Work = Sequence[tuple[Query, int]]
"""Queries, each with a round."""

log = structlog.get_logger()


class _Lane(NamedTuple):
    table: str | None
    """None for the plain aggregates, which share one."""
    is_revision: bool


_LEARNING = _Lane("/", False)


class Publisher:
    """It takes the queries whose `home_of` is among its `areas`."""

    def __init__(
        self, store: Store, clock: Clock, history: History, areas: Collection[int]
    ) -> None:
        self._store, self._clock, self._history = store, clock, history
        site = store.site.known.installed
        self._site, self._round_s = site, site.round_s
        self._mine = [area for area in site.bases if area in areas]
        self._agenda, self._grace_s = Agenda(site.round_s, 0.0), grace_s(clock, site.round_s)
        self._queries: dict[str, Query] = {}
        self._regions: dict[str, tuple[Site, list[int]]] = {}
        self._places: Places = {}
        self._busy: dict[_Lane, float] = {}
        """When each began its present job, in monotonic seconds."""
        self._ended_s: dict[_Lane, float] = {}
        self._in_hand: dict[tuple[str, int], Doubt] = {}
        self._woken = asyncio.Event()

    async def run(self) -> None:
        """Until it is cancelled."""
        store, agenda = self._store, self._agenda
        marks, agenda.closed, layers, barrier, queries, _ = await asyncio.gather(
            read_marks(store, self._mine),
            newest_rounds(store, self._history.areas()),
            store.site.layers(),
            store.fields.barrier(),
            store.queries.all(),
            store.history.catch_up(),
        )
        each = [marks.get(area, Mark(round=self._now_round())) for area in self._mine]
        saved = agenda.read = Mark(*map(min, zip(*each, strict=True)))
        if saved.snapshots > barrier:  # The store has been restored from a backup.
            agenda.read = saved._replace(snapshots=0)
        self._places, saved_s = places_of(layers), time.monotonic()
        self._take_queries(queries)
        self._be_patient()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._history.follow(agenda.read.snapshots, self._note_snapshot))
            tasks.create_task(self._follow_days())
            tasks.create_task(self._follow_queries())
            while True:
                self._woken.clear()
                self._note_site()
                for lane, job in self._jobs():
                    if self._may_begin(lane):
                        self._busy[lane] = time.monotonic()
                        tasks.create_task(self._work_in(lane, job))
                if agenda.read.snapshots >= barrier:
                    barrier, agenda.read = 0, agenda.read._replace(round=self._now_round())
                if time.monotonic() > saved_s + min(_MARK_S, self._round_s / self._clock.speed):
                    saved_s, mark = time.monotonic(), agenda.dealt_with(self._in_hand.values())
                    if mark != saved:
                        tasks.create_task(self._save_mark(saved := mark))
                with suppress(TimeoutError):
                    async with asyncio.timeout(_LOOK_AGAIN_S):
                        await self._woken.wait()

    def _now_round(self) -> int:
        return int(self._clock.now_s() // self._round_s)

    def _be_patient(self) -> None:
        """Give the areas time to solve what they missed, before any is given up on."""
        patience_s = PATIENCE_S * self._clock.speed + self._round_s
        self._agenda.patient_until_s = self._clock.now_s() + patience_s

    async def _save_mark(self, mark: Mark) -> None:
        with suppress(StoreUnavailableError):
            for area in self._mine:
                await save_mark(self._store, area, mark)

    def _take_queries(self, queries: Sequence[Query]) -> None:
        for query in queries:
            if home_of(query, self._site) in self._mine:
                self._queries[query.name] = query
        self._woken.set()

    async def _follow_queries(self) -> None:
        async with aclosing(self._store.queries.watch()) as lists:
            async for queries in lists:
                self._take_queries(queries)

    def _note_snapshot(self, cursor: int, area: int, round_: int) -> None:
        if round_ > self._agenda.closed.get(area, -1):
            self._agenda.closed[area] = round_
            if self._agenda.patient_until_s > self._clock.now_s() > (round_ + 2) * self._round_s:
                self._be_patient()  # It is still catching up.
        for query in self._queries.values():
            if _is_table(query) or (query.is_due(round_) and area in self._areas_of(query, round_)):
                self._agenda.doubt(query, round_, round_)
        self._agenda.read = self._agenda.read._replace(snapshots=cursor)
        self._woken.set()

    async def _follow_days(self) -> None:
        async with aclosing(self._store.history.follow(self._agenda.read.days)) as listings:
            async for cursor, listing in listings:
                for query in self._queries.values() if listing.changed else ():
                    self._agenda.doubt(query, *listing.changed)
                self._agenda.read = self._agenda.read._replace(days=cursor)

    def _note_site(self) -> None:
        """Doubt the answers that each new version corrects. Those after it already rest on it."""
        sites = self._store.site.known
        if sites.version <= self._agenda.read.site_version:
            return
        for period in (
            each for each in sites.periods if each.version.number > self._agenda.read.site_version
        ):
            first, last = (
                period.from_round,
                int(min(period.until_round, period.version.from_round)) - 1,
            )
            rounds = [
                first,
                *(v.from_round for v in sites.versions if first < v.from_round <= last),
            ]
            for query in self._queries.values():
                if (
                    first <= last
                    and query.next_due(first) is not None
                    and (
                        _is_table(query) or any(_bears_on(period, sites, query, r) for r in rounds)
                    )
                ):
                    self._agenda.doubt(query, first, last)
        self._agenda.read = self._agenda.read._replace(site_version=sites.version)

    def _areas_of(self, query: Query, round_: int) -> Collection[int]:
        if _is_table(query):
            return self._history.areas()
        sites = self._store.site.known
        if self._regions.get(query.name, [None])[0] is not (site := sites.at(round_)):
            area_of = self._history.plan().area_of[region_of(sites, query, round_).ids]
            self._regions[query.name] = site, np.unique(area_of).tolist()
        return self._regions[query.name][1]

    def _jobs(self) -> Iterator[tuple[_Lane, Callable[[], Awaitable[None]]]]:
        """Find the work that can be done now, by lane: first answers, and then revisions."""
        agenda, now_s, unread = self._agenda, self._clock.now_s(), list[Query]()
        lanes: dict[_Lane, list[tuple[Query, int]]] = defaultdict(list)
        may_revise_table = self._may_begin(_LEARNING._replace(is_revision=True))
        for query in self._queries.values():
            if query.name not in agenda.answered:
                unread.append(query)
                continue
            table = query.name if _is_table(query) else None
            if (round_ := agenda.owed(query)) is not None and round_ * self._round_s <= now_s:
                ready_s = agenda.ready_s(round_, self._areas_of(query, round_))
                if ready_s == round_ * self._round_s or ready_s + self._grace_s <= now_s:
                    lanes[_Lane(table, False)].append((query, round_))
            if agenda.doubted[query.name] and (may_revise_table or not table):
                for round_ in agenda.stale(query)[: 1 if table else _ROUNDS_AT_ONCE]:
                    lanes[_Lane(table, True)].append((query, round_))
        if unread:
            unread.sort(key=lambda query: -(query.until_round or 2**62))
            yield _LEARNING, partial(self._learn_latest, unread[:_READS_AT_ONCE])
        # Lanes take turns, the one that has waited longest first.
        for lane in sorted(lanes, key=lambda lane: (lane.is_revision, self._ended_s.get(lane, 0))):
            # A query that is far behind must not keep those that are due now waiting.
            first = (min if lane.is_revision else max)(round_ for _, round_ in lanes[lane])
            span = _ROUNDS_AT_ONCE if lane == _Lane(None, True) else 1
            work = [each for each in lanes[lane] if first <= each[1] < first + span]
            yield lane, partial(self._revise if lane.is_revision else self._answer, work)

    def _may_begin(self, lane: _Lane) -> bool:
        """Let only a few tables share the interpreter, and only one of them be a revision.

        A job that has gone on for a while is waiting for DuckDB or the store, and does not count.
        """
        if lane in self._busy or lane.table is None or lane == _LEARNING:
            return lane not in self._busy
        young = [each for each, s in self._busy.items() if s > time.monotonic() - _YOUNG_S]
        tables = [each for each in young if each.table and each != _LEARNING]
        return len(tables) < _TABLES_AT_ONCE and not (
            lane.is_revision and any(each.is_revision for each in tables)
        )

    async def _work_in(self, lane: _Lane, job: Callable[[], Awaitable[None]]) -> None:
        try:
            await job()
        except FieldsumError as error:
            log.warning("answering failed, and is tried again", why=str(error))
            self._be_patient()
            await asyncio.sleep(_RETRY_S)
        except Exception:  # The other lanes must go on.
            log.exception("answering failed, and is tried again", table=lane.table)
            await asyncio.sleep(_MARK_S)
        del self._busy[lane]
        self._ended_s[lane] = time.monotonic()
        self._woken.set()

    async def _learn_latest(self, queries: Sequence[Query]) -> None:
        answers, barrier = self._store.answers, await self._store.answers.barrier()
        latest = await asyncio.gather(*(answers.latest(each.name, barrier) for each in queries))
        for query, answer in zip(queries, latest, strict=True):
            self._agenda.answered[query.name] = answer.round if answer else -1

    async def _answer(self, work: Work) -> None:
        """Publish the first revisions of one round."""
        store, agenda, round_ = self._store, self._agenda, work[0][1]
        await store.site.settle(round_)  # This also fences any cancellation.
        self._take_queries([store.queries.known[query.name] for query, _ in work])
        queries = [query for query, _ in work if self._queries[query.name].is_due(round_)]
        for query in queries:
            agenda.doubted[query.name].pop(round_, None)
        # What changes from now on may be missed, and counts as a doubt only once it is answered.
        with self._holding({(query.name, round_): Doubt(round_, agenda.read) for query in queries}):
            answers, _ = await self._evaluate(store.site.known, queries, range(round_, round_ + 1))
            # If a write's fate is unknown, it is tried again. As for a rival's, the first stands.
            for answer, standing in zip(answers, await self._publish(answers), strict=True):
                agenda.answered[answer.query] = round_
                if standing is not answer:
                    agenda.doubt(self._queries[answer.query], round_, round_)

    @contextmanager
    def _holding(self, doubts: dict[tuple[str, int], Doubt]) -> Iterator[None]:
        """Keep the mark from passing these doubts, and put them back if the work fails."""
        self._in_hand |= doubts
        try:
            yield
        except BaseException:
            for (name, round_), doubt in doubts.items():
                self._agenda.add(self._queries[name], round_, doubt)
            raise
        finally:
            for key in doubts:
                del self._in_hand[key]

    async def _revise(self, work: Work) -> None:
        """Work these answers out again, and publish those that have gained or been corrected."""
        agenda, sites = self._agenda, self._store.site.known
        doubts = {(query.name, r): agenda.doubted[query.name].pop(r) for query, r in work}
        with self._holding(doubts):
            (query, round_), doubt = work[0], next(iter(doubts.values()))
            plan = await self._plan(sites, query, round_) if _is_table(query) else None
            if not isinstance(plan, Plan):
                work = [each for each in work if doubts[each[0].name, each[1]].changed == each[1]]
                await self._work_out_again(sites, work)
            elif plan.first_read <= doubt.changed:
                if plan.period.is_span or plan.first_read < round_:
                    agenda.pass_on(query, round_, doubt)
                await self._work_out_again(sites, work, plan)

    async def _work_out_again(
        self, sites: SiteHistory, work: Work, plan: Plan | None = None
    ) -> None:
        if not work:
            return
        queries, rounds = {query.name: query for query, _ in work}, [round_ for _, round_ in work]
        answers, is_whole = await self._evaluate(
            sites, [*queries.values()], range(min(rounds), max(rounds) + 1)
        )
        wanted, revisions = {(query.name, round_) for query, round_ in work}, list[Answer]()
        answers = [answer for answer in answers if (answer.query, answer.round) in wanted]
        standing = await asyncio.gather(
            *(self._store.answers.standing(a.query, a.round) for a in answers)
        )
        for new, old in zip(answers, standing, strict=True):
            if not old:
                continue
            first = plan.first_read if plan else new.round
            corrections = [
                period
                for period in sites.periods
                if period.version.number > old.site_version
                if period.from_round <= new.round and first < period.until_round
                if _bears_on(period, sites, plan or queries[new.query], new.round)
            ]
            if is_whole or len(new.contributors) >= len(old.contributors):
                revisions += filter(None, [revision(new, old, corrections)])
            elif len(work) > 1:
                # If its own records are missing, making them brings it back. Another's would not.
                await self._work_out_again(sites, [(queries[new.query], new.round)])
        for answer, stands in zip(revisions, await self._publish(revisions), strict=True):
            if stands is not answer:
                self._agenda.doubt(queries[answer.query], answer.round, answer.round)

    async def _publish(self, answers: Sequence[Answer]) -> list[Answer]:
        return await asyncio.gather(*map(self._store.answers.publish, answers))

    async def _plan(self, sites: SiteHistory, query: Query, round_: int) -> Plan | QueryError:
        try:
            return await asyncio.to_thread(plan_for, query, sites.at(round_), round_, self._places)
        except QueryError as error:  # Such as a basin that has since been renamed.
            return error

    async def _evaluate(
        self, sites: SiteHistory, queries: Sequence[Query], rounds: range
    ) -> tuple[list[Answer], bool]:
        """Answer one table in one round, or any plain queries. Say if no record was missing."""
        if not queries:
            return [], True
        query, round_, site, is_whole = queries[0], rounds[0], sites.at(rounds[0]), True
        if not _is_table(query):
            answers, is_whole = await self._history.plain(sites, queries, rounds)
        else:
            plan, reason = None, judging.FAILED
            try:
                if isinstance(plan := await self._plan(sites, query, round_), QueryError):
                    raise plan
                answer, is_whole = await self._history.table(sites, query, plan, MOST_ROWS)
            except StoreUnavailableError:
                raise
            except Exception as error:  # It is refused, and does not stop the others.
                if isinstance(error, QueryError):
                    reason = str(error)
                else:
                    log.exception("a table failed", query=query.name, round=round_)
                size = len(plan.members(site)) if isinstance(plan, Plan) else 0
                answer = judging.refusal(site, query, round_, 0.0, reason, size)
            answers = [replace(answer, round=round_)]
        by_name, now_s = {query.name: query for query in queries}, self._clock.now_s()
        return [
            replace(each, published_s=now_s)
            if len(each.encode()) <= MAX_ANSWER_BYTES
            else judging.refusal(
                site, by_name[each.query], each.round, now_s, _TOO_LONG, each.members or 0
            )
            for each in answers
        ], is_whole


def home_of(query: Query, installed: Site) -> int:
    """Return the area whose worker answers a query. It never changes."""
    return installed.bases[zlib.crc32(query.name.encode()) % len(installed.bases)]


def _is_table(query: Query) -> bool:
    return query.aggregate == "table"


def _bears_on(period: Period, sites: SiteHistory, asked: Query | Plan, round_: int) -> bool:
    """Whether a correction is to a probe that is in the region in this round, trusted or not."""
    if period.is_of_base:
        return True
    if isinstance(asked, Plan):
        is_ours = period.sensor in asked.region and any(map(period.bears_on, asked.channels))
        return is_ours or any(_bears_on(period, sites, each, round_) for each in asked.subqueries)
    if (
        _is_table(asked)
        or asked.channel not in sites.latest.carries
        or not period.bears_on(asked.channel)
    ):
        return False
    return period.sensor in members(sites.layout(round_), replace(asked, aggregate="mean")).ids
