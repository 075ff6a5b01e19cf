"""Finds the readings that a question needs: sealed days in files, and later rounds in snapshots.

The folder of files is only a cache of the store. A process that comes back with an old or empty
disk reads the store's list first, and fetches whatever it lacks before it answers.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import aclosing, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from fieldsum.disk import replace_file
from fieldsum.engine.answers.columns import Fields, columns_of, joined, read_records
from fieldsum.engine.answers.plain import answer_plain, region_of
from fieldsum.engine.answers.selection import (
    Readings,
    Selection,
    TooMuchError,
    members_of,
    select,
    stretches,
)
from fieldsum.engine.answers.tables import answer_of
from fieldsum.engine.live.archive import read_progress, round_of, snapshot_key
from fieldsum.engine.snapshot import Snapshot
from fieldsum.errors import FieldsumError
from fieldsum.planner import plan as planned
from fieldsum.planner.install import current_plan
from fieldsum.query.members import Ids
from fieldsum.query.model import Answer, Query
from fieldsum.query.tables import duck
from fieldsum.query.tables.plan import Plan
from fieldsum.site.history import SiteHistory
from fieldsum.store import Store
from fieldsum.store.history import digest_of
from fieldsum.store.link import insist
from fieldsum.store.streams import ROUNDS_A_SUBJECT as DAY

MOST_READINGS = 2_000_000_000
"""In one question: about six years of the delta."""
MOST_UNSEALED_READINGS = 10_000_000
LONGEST_S = 60.0
_SMALL_READINGS = 200_000
_CACHED_BYTES = 64_000_000
_FETCHES_AT_ONCE = 4
_SNAPSHOTS_AT_ONCE = 200
_PREFETCH_S = 30.0


class History:
    """Its callers see to it that the store's list of files is as fresh as they need."""

    def __init__(self, store: Store, folder: Path, plan: planned.Plan) -> None:
        self._store, self._folder, self._plan, self._plan_version = store, folder, plan, 0
        self._snapshots: OrderedDict[str, tuple[int, bytes]] = OrderedDict()
        self._cached_bytes = 0
        self._following = 0
        self._checked: set[str] = set()
        self._locks = [asyncio.Lock() for _ in range(_FETCHES_AT_ONCE)]

    def plan(self) -> planned.Plan:
        """It covers every node of the site as the store last gave it."""
        if self._plan_version != (sites := self._store.site.known).version:
            self._plan, self._plan_version = current_plan(self._plan, sites), sites.version
        return self._plan

    def areas(self) -> Mapping[int, Ids]:
        return self.plan().areas

    async def follow(
        self, after: int | None = None, on_snapshot: Callable[[int, int, int], None] | None = None
    ) -> None:
        """Keep the cache of snapshots current, and tell of each one's cursor, area and round."""
        after = await insist(self._store.fields.barrier) if after is None else after
        self._following += 1
        try:
            async with aclosing(self._store.fields.follow("*.*.*", after)) as entries:
                async for key, version, value in entries:
                    self._keep(key, version, value)
                    if on_snapshot:
                        on_snapshot(version, int(key.partition(".")[0]), round_of(key))
        finally:
            self._following -= 1
            self._snapshots, self._cached_bytes = OrderedDict(), 0

    async def prefetch(self) -> None:
        """Keep every day's files on this disk, newest first, so that no question waits for one."""
        while True:
            with suppress(FieldsumError):
                await self._store.history.catch_up()
                for area, files in list(self._store.history.files.items()):
                    for day in sorted(files, reverse=True):
                        await self._file(day, area)
                await asyncio.to_thread(self._remove_superseded)
            await asyncio.sleep(_PREFETCH_S)

    async def snapshots(self, area: int, rounds: Iterable[int]) -> dict[int, bytes]:
        """Those that the store has, encoded."""
        keys = {snapshot_key(area, round_): round_ for round_ in rounds}
        found = {r: self._snapshots[key][1] for key, r in keys.items() if key in self._snapshots}
        missing = [key for key, round_ in keys.items() if round_ not in found]
        for start in range(0, len(missing), _SNAPSHOTS_AT_ONCE):
            cache = self._snapshots if self._following else None  # Or a newer one could be missed.
            entries = await self._store.fields.get_many(missing[start : start + _SNAPSHOTS_AT_ONCE])
            for key, version, value in entries.values():
                found[keys[key]] = value
                if cache is self._snapshots:
                    self._keep(key, version, value)
        return found

    async def sealed_records(self, area: int, rounds: Sequence[int]) -> dict[int, Fields]:
        """Read those of these rounds that are in files."""
        days = {round_ // DAY for round_ in rounds} & self._store.history.files[area].keys()
        if not (paths := await asyncio.gather(*(self._file(day, area) for day in days))):
            return {}
        channels = list(self._store.site.known.latest.carries)
        return await asyncio.to_thread(read_records, paths, channels, self.areas()[area], rounds)

    async def records(self, sites: SiteHistory, round_: int) -> dict[int, Fields]:
        """Read one round's, by area. An area that has none is left out."""

        async def of_area(area: int) -> Fields | None:
            if self._is_sealed(sites, area, round_ // DAY):
                return (await self.sealed_records(area, [round_])).get(round_)
            data = (await self.snapshots(area, [round_])).get(round_)
            return Snapshot.decode(data).fields if data and _is_current(sites, data) else None

        found = await asyncio.gather(*map(of_area, areas := list(self.areas())))
        return {area: fields for area, fields in zip(areas, found, strict=True) if fields}

    async def plain(
        self, sites: SiteHistory, queries: Sequence[Query], rounds: range
    ) -> tuple[list[Answer], bool]:
        """Give revision 1 of each query in each round, and say whether no record was missing."""

        def find_members() -> list[Ids]:
            firsts = [each[0] for _, each in stretches(sites, rounds[0], rounds[-1])]
            return [region_of(sites, query, first).ids for first in firsts for query in queries]

        channels = {query.channel for query in queries}
        regions = await asyncio.to_thread(find_members)
        readings = await self._readings(sites, regions, channels, np.array(rounds))
        answers = await asyncio.to_thread(answer_plain, sites, queries, rounds, readings, 0.0)
        return answers, readings.is_whole

    async def table(
        self, sites: SiteHistory, query: Query, plan: Plan, most_rows: int
    ) -> tuple[Answer, bool]:
        """The same for a table, in the last round of its period."""
        selection = await self._select(sites, plan, query.confidence, most_rows)
        answer = await asyncio.to_thread(answer_of, sites, query, selection, 0.0)
        return answer, selection.readings.is_whole

    async def _select(
        self, sites: SiteHistory, plan: Plan, confidence: float, most_rows: int
    ) -> Selection:
        inner = [await self._select(sites, each, confidence, 1) for each in plan.subqueries]
        plan = _within_history(plan, begins := await self._begins())
        lags = {0, *(reading.lag for reading in plan.sources.readings)}
        if (size := len(plan.region) * len(plan.rounds)) > MOST_READINGS:
            raise TooMuchError(f"this is over {MOST_READINGS:,} readings")
        rounds = np.unique(np.concatenate([np.array(plan.rounds, int) - lag for lag in lags]))
        members = await asyncio.to_thread(members_of, sites, plan, confidence)
        regions = [members["sensor"]] * plan.reads_history
        readings = await self._readings(sites, regions, plan.channels, rounds[rounds >= 0])
        connection = duck.connect(is_large=size > _SMALL_READINGS)
        work = asyncio.to_thread(
            select,
            connection,
            sites,
            plan,
            members,
            readings._replace(begins=begins),
            inner,
            most_rows,
        )
        try:
            async with asyncio.timeout(LONGEST_S):
                return await work
        except TimeoutError:
            raise TooMuchError(f"this took over {LONGEST_S:g} s") from None
        finally:
            with suppress(duck.Error):  # It is closed, unless the asker has gone.
                connection.interrupt()

    async def _begins(self) -> int:
        """Find the first round that the history covers."""
        files = self._store.history.files.values()
        if sealed := [each[min(each)].first_round for each in files if each]:
            return min(sealed)
        areas = (await read_progress(self._store, self.areas())).values()
        return min((each.first for each in areas), default=0)

    async def _readings(
        self, sites: SiteHistory, regions: Sequence[Ids], channels: Collection[str], rounds: Ids
    ) -> Readings:
        is_wanted, nobody = np.zeros(len(self.plan().area_of), bool), np.zeros(0, np.int64)
        for ids in regions:
            is_wanted[ids] = True
        places = {area: np.flatnonzero(is_wanted[ids]) for area, ids in self.areas().items()}
        unsealed, sealed, days = {}, list[tuple[int, int]](), np.unique(rounds // DAY).tolist()
        for area in (area for area, some in places.items() if len(some)):
            sound = [day for day in days if self._is_sealed(sites, area, day)]
            sealed += ((day, area) for day in sound)
            unsealed[area] = rounds[~np.isin(rounds // DAY, sound)].tolist()
        if (
            sum(len(places[area]) * len(some) for area, some in unsealed.items())
            > MOST_UNSEALED_READINGS
        ):
            raise TooMuchError(f"this is over {MOST_UNSEALED_READINGS:,} readings of the last day")
        paths = await asyncio.gather(*(self._file(*each) for each in sealed))
        stored = await asyncio.gather(*(self.snapshots(*each) for each in unsealed.items()))
        sensors = self.areas()

        def gather() -> Readings:
            parts, solved, is_whole = [columns_of(channels, nobody, nobody, [], [])], 0, True
            for (area, some), found in zip(unsealed.items(), stored, strict=True):
                # A day of snapshots is decoded one at a time, since together they are large.
                sound = {r for r, data in found.items() if _is_current(sites, data)}
                records = (Snapshot.decode(found[r]).fields if r in sound else {} for r in some)
                parts.append(columns_of(channels, sensors[area], places[area], some, records))
                solved += not some or rounds[-1] in sound or rounds[-1] != some[-1]
                is_whole &= len(sound) == len(some)
            return Readings(paths, joined(parts), len(unsealed), solved, is_whole=is_whole)

        return await asyncio.to_thread(gather)

    def _is_sealed(self, sites: SiteHistory, area: int, day: int) -> bool:
        file = self._store.history.files[area].get(day)
        return file is not None and file.revocation >= sites.revocation((day + 1) * DAY - 1)

    async def _file(self, day: int, area: int) -> Path:
        """The path of a sound copy on this disk."""
        digest = self._store.history.files[area][day].digest
        path = self._folder / f"{day:05}-{area}-{digest}.parquet"
        if digest in self._checked and path.exists():
            return path
        async with self._locks[hash(digest) % len(self._locks)]:
            if not await asyncio.to_thread(_is_sound, path, digest):
                content = await self._store.history.read_file(digest)
                await asyncio.to_thread(replace_file, path, content)
            self._checked.add(digest)
        return path

    def _remove_superseded(self) -> None:
        """Leave one file for each day and area, so that other tools can read the whole folder."""
        areas = list(self._store.history.files.values())
        current = {file.digest for files in areas for file in list(files.values())}
        for path in self._folder.glob("*.parquet"):
            if path.stem.rpartition("-")[2] not in current:
                with suppress(OSError):
                    path.unlink()

    def _keep(self, key: str, version: int, value: bytes) -> None:
        kept = self._snapshots.pop(key, (0, b""))
        self._snapshots[key] = newer = max(kept, (version, value))
        self._cached_bytes += len(newer[1]) - len(kept[1])
        while self._cached_bytes > _CACHED_BYTES:
            self._cached_bytes -= len(self._snapshots.popitem(last=False)[1][1])


def _is_current(sites: SiteHistory, snapshot: bytes) -> bool:
    """Records from before a base was revoked count as missing."""
    head = Snapshot.head(snapshot)
    return bool(head["revocation"] >= sites.revocation(head["round"]))


def _within_history(plan: Plan, first_round: int) -> Plan:
    """Cut a period to the rounds that history covers, with room to look back from each."""
    period = plan.period
    lag = max((reading.lag for reading in plan.sources.readings), default=0)
    first = min(max(period.first, first_round + lag), period.last)
    return replace(plan, period=replace(period, first=first))


def _is_sound(path: Path, digest: str) -> bool:
    try:
        return digest_of(path.read_bytes()) == digest
    except OSError:
        return False
