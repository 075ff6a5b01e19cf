"""Every area's engine in one process, on the caller's clock, over a store held in memory."""

import math
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path

import numpy as np

from fieldsum.engine.answers.agenda import Agenda, revision
from fieldsum.engine.answers.columns import Fields, columns_of, joined
from fieldsum.engine.answers.plain import answer_plain, region_of
from fieldsum.engine.answers.selection import Readings
from fieldsum.engine.area.model import AreaModel
from fieldsum.engine.area.rounds import Rounds
from fieldsum.engine.record import Record
from fieldsum.planner.plan import Plan
from fieldsum.protocol.backhaul import Delivery
from fieldsum.query.model import Answer, Query
from fieldsum.site import Site
from fieldsum.site.history import SiteHistory

PATIENCE = 0.01
"""In rounds: how long the bases have, after a restart, to send what they held back."""
_SNAPSHOTS_KEPT = 4
"""For each area. An older one is made again if it is needed."""


class LocalEngine:
    """A crash keeps the queries, deliveries, answers and snapshots, as a store would."""

    def __init__(self, site: Site, plan: Plan, rounds: int) -> None:
        self._sites, self._plan, self._rounds = SiteHistory(site), plan, rounds
        self._queries: dict[str, Query] = {}
        self._areas_of = cache(self._find_areas)
        self._answers: dict[tuple[str, int], list[Answer]] = defaultdict(list)
        self._deliveries: list[bytes] = []
        self._bases: dict[int, dict[int, str | None]] = {area: {} for area in plan.areas}
        self._snapshots: dict[int, dict[int, Fields]] = {area: {} for area in plan.areas}
        self.record = Record(site, plan, rounds)
        self.statuses: Counter[str] = Counter()
        """Of first revisions."""
        self._areas: dict[int, Rounds] = {}
        self.restart(0.0)

    def save_query(self, query: Query) -> None:
        self._queries[query.name] = query

    def deliver(self, delivery: Delivery) -> None:
        self._deliveries.append(delivery.encode())
        if delivery.area in self._areas:
            self._areas[delivery.area].deliver(delivery)

    def crash(self) -> None:
        self._areas = {}

    def restart(self, now_s: float) -> None:
        round_s = self._sites.installed.round_s
        self._agenda = Agenda(round_s, now_s + (1 + PATIENCE) * round_s)
        self._agenda.answered = dict(sorted(self._answers))
        self._areas = {}
        for area, bases in self._bases.items():
            model = AreaModel(self._sites, self._plan, area)
            self._agenda.closed[area] = closed = max(bases, default=-1)
            rounds = self._areas[area] = Rounds(model, closed + 1, now_s + PATIENCE * round_s)
            for round_ in range(closed + 1):
                rounds.note_stored(round_, bases.get(round_))
        for delivery in map(Delivery.decode, self._deliveries):
            if delivery.area in self._areas:
                self._areas[delivery.area].deliver(delivery)

    @property
    def wake_s(self) -> float:
        if not self._areas:
            return math.inf
        waits = [rounds.wake_s for rounds in self._areas.values()]
        return min([*waits, *(ready_s for ready_s, _, _ in self._owed())])

    def run(self, now_s: float) -> None:
        """Do all that can be done by now."""
        while self._areas and (self._make_snapshots(now_s) | self._publish(now_s)):
            pass

    def stored_answers(self) -> list[Answer]:
        return [answer for revisions in self._answers.values() for answer in revisions]

    def write_record(self, folder: Path) -> None:
        self.record.write(folder, self.stored_answers())

    def _find_areas(self, query: Query) -> list[int]:
        ids = region_of(self._sites, query, 0).ids
        return list(np.unique(self._plan.area_of[ids]).tolist())

    def _owed(self) -> list[tuple[float, int, Query]]:
        return [
            (self._agenda.ready_s(round_, self._areas_of(query)), round_, query)
            for query in self._queries.values()
            if (round_ := self._agenda.owed(query)) is not None
        ]

    def _make_snapshots(self, now_s: float) -> bool:
        made = [each for rounds in self._areas.values() if (each := rounds.step(now_s, now_s))]
        for snapshot in made:
            area, round_, kept = snapshot.area, snapshot.round, self._snapshots[snapshot.area]
            self._bases[area][round_], kept[round_] = snapshot.basis, snapshot.fields
            if len(kept) > _SNAPSHOTS_KEPT:
                del kept[next(each for each in kept if each != round_)]
            self._agenda.closed[area] = max(round_, self._agenda.closed[area])
            self.record.note_round(snapshot)
            for query in self._queries.values():
                if query.is_due(round_) and area in self._areas_of(query):
                    self._agenda.doubt(query, round_, round_)
        return bool(made)

    def _publish(self, now_s: float) -> bool:
        work: dict[int, list[Query]] = defaultdict(list)
        for ready_s, round_, query in self._owed():
            if ready_s <= now_s:
                work[round_].append(query)
        for query in self._queries.values():
            for round_ in self._agenda.stale(query):
                work[round_].append(query)
        for round_, queries in sorted(work.items()):
            for query in queries:
                self._agenda.doubted[query.name].pop(round_, None)
            readings = self._readings(queries, round_)
            rounds = range(round_, round_ + 1)
            for answer in answer_plain(self._sites, queries, rounds, readings, now_s):
                self._store(answer)
        return bool(work)

    def _readings(self, queries: list[Query], round_: int) -> Readings:
        areas = {area for query in queries for area in self._areas_of(query)} or self._areas.keys()
        channels, parts = {query.channel for query in queries}, []
        for area in areas:
            fields, sensors = self._snapshots[area].get(round_, {}), self._plan.areas[area]
            if not fields and round_ in self._bases[area]:
                fields = self._areas[area].model.snapshot(round_).fields
            parts.append(columns_of(channels, sensors, np.arange(len(sensors)), [round_], [fields]))
        solved = sum(round_ in self._bases[area] for area in areas)
        return Readings([], joined(parts), len(areas), solved)

    def _store(self, new: Answer) -> None:
        revisions = self._answers[new.query, new.round]
        if answer := revision(new, revisions[-1]) if revisions else new:
            revisions.append(answer)
            self.record.note_answer(answer)
        if len(revisions) == 1 and answer:
            self._agenda.answered[new.query] = new.round
            self.statuses[new.status] += new.round < self._rounds
