"""The saved queries, and how they and their answers look to a client."""

from collections.abc import Iterable, Mapping
from contextlib import aclosing, suppress
from dataclasses import replace
from datetime import datetime, timedelta
from difflib import get_close_matches
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
import orjson

from fieldsum.api import schemas
from fieldsum.api.problems import NotFoundError
from fieldsum.api.rows import table_json
from fieldsum.api.schemas import AnswerRow, Column, Gauge, QueryInfo
from fieldsum.clock import Clock
from fieldsum.query.language import plan_for, sampling_note
from fieldsum.query.members import MIN_CELL_MEMBERS, Members, members_at
from fieldsum.query.model import COUNTING, Answer, Query, QueryError, name_of
from fieldsum.query.render import to_sql
from fieldsum.query.table import Table
from fieldsum.query.tables.plan import Plan
from fieldsum.query.words import Places
from fieldsum.site import Site
from fieldsum.site.history import SiteHistory
from fieldsum.store import Store

_AS_SAVED = (
    "name", "aggregate", "channel", "basin", "threshold", "cell_m", "every", "version",
    "confidence", "min_coverage", "quantile", "from_round", "until_round", "owner",
)  # fmt: skip
_PLACES = 10
"""Enough to drop the noise that adding two floats leaves, and nothing else."""


class Directory:
    """A query's versions are stored as queries of their own. Here they all bear its one name."""

    def __init__(self, store: Store, clock: Clock, places: Places) -> None:
        self._store, self._clock, self.places = store, clock, places
        self._round_s = store.site.known.installed.round_s
        self._versions: dict[str, list[Query]] = {}
        self._known: dict[str, Query] = {}
        self._named: WeakKeyDictionary[Query, Query] = WeakKeyDictionary()
        self._cursor = -1
        self._first_regions: WeakKeyDictionary[Query, _Region] = WeakKeyDictionary()
        self._regions: WeakKeyDictionary[Query, _Region] = WeakKeyDictionary()

    @property
    def known(self) -> Mapping[str, Query]:
        """Each query's newest version. It may be a moment behind the store."""
        if self._cursor != (cursor := self._store.queries.cursor):
            versions: dict[str, list[Query]] = {}
            for query in list(self._store.queries.known.values()):
                if query.version > 1:
                    query = self._named.setdefault(query, replace(query, name=name_of(query.name)))
                versions.setdefault(query.name, []).append(query)
            self._versions, self._known = versions, {name: v[-1] for name, v in versions.items()}
            self._cursor = cursor
        return self._known

    def versions(self, name: str) -> list[Query]:
        """Oldest first."""
        return self._versions[name] if name in self.known else []

    def version_at(self, name: str, round_: int) -> Query:
        first, *later = self.versions(name)
        return next((query for query in reversed(later) if query.from_round <= round_), first)

    async def by_key(self, key: str) -> Query:
        """The version that the store's answers call this."""
        if key not in self._store.queries.known:
            await self.all()
        stored = self._store.queries.known[key]
        return self.versions(name_of(key))[stored.version - 1]

    async def follow(self) -> None:
        """Keep `known` up to date."""
        async with aclosing(self._store.queries.watch()) as updates:
            async for _ in updates:
                pass

    async def all(self) -> list[Query]:
        await self._store.queries.all()
        return list(self.known.values())

    async def get(self, name: str) -> Query:
        """Says that there is no such query only after asking the store."""
        if name not in self.known:
            await self.all()
        if name not in self.known:
            guesses = [f": did you mean {near!r}?" for near in get_close_matches(name, self.known)]
            raise NotFoundError(f"no query {name!r}{guesses[0] if guesses else ''}")
        return self.known[name]

    @property
    def round(self) -> int:
        return int(self._clock.now_s() // self._round_s)

    @property
    def _site(self) -> Site:
        return self._store.site.known.at(self.round)

    def next_round(self) -> int:
        return self._clock.next_round(self._site.round_s)

    def time(self, since_start_s: float) -> datetime:
        return self._site.start + timedelta(seconds=round(since_start_s, 3))

    def is_active(self, query: Query) -> bool:
        return query.until_round is None or query.until_round > self.round + 1

    def unit(self, query: Query) -> str:
        if query.aggregate == "table":
            return plan.unit if (plan := self._first_region(query).plan) else ""
        return "sensors" if query.aggregate in COUNTING else self._site.channel(query.channel).unit

    def members(self, query: Query) -> Members:
        """As they are now, or as they were in a cancelled query's last round."""
        return self._region(query).members

    def members_under(self, sites: SiteHistory, query: Query, round_: int) -> Members:
        """As they would be if the site had this history."""
        return _region_of(sites, query, round_, self.places).members

    def plan(self, query: Query) -> Plan | None:
        """For a table, unless the site has changed so that it no longer makes sense."""
        return self._region(query).plan

    def _region(self, query: Query) -> "_Region":
        sites, round_ = self._store.site.known, self.round
        if query.until_round is not None:
            round_ = min(round_, query.until_round - 1)
        site = sites.at(round_)
        if (region := self._regions.get(query)) is None or region.site is not site:
            region = self._regions[query] = _region_of(sites, query, round_, self.places)
        return region

    def _first_region(self, query: Query) -> "_Region":
        """As of its first round, since a published answer must read the same after any change."""
        if query not in self._first_regions:
            first = SiteHistory(self._store.site.known.layout(query.from_round))
            self._first_regions[query] = _region_of(first, query, self.round, self.places)
        return self._first_regions[query]

    def note(self, query: Query) -> str | None:
        """What the query's answers leave out of the region or the time that it names."""
        _, region, plan = self._first_region(query)
        notes = [None if plan and plan.period.is_span else sampling_note(query, self._site)]
        if region.left_out:
            notes.append(
                f"the map covers {len(region):,} of the region's {len(region) + region.left_out:,} "
                f"sensors, since squares with fewer than {MIN_CELL_MEMBERS} are left out"
            )
        return joined(notes)

    def info(self, query: Query) -> QueryInfo:
        region, plan = self.members(query), self.plan(query)
        return QueryInfo(
            **{name: getattr(query, name) for name in _AS_SAVED},
            max_error=plan.max_error(len(region)) if plan else query.max_error,
            sql=to_sql(query, self._site),
            unit=self.unit(query),
            active=self.is_active(query),
            members=len(region),
            note=joined([self.note(query), *(plan.notes if plan else ())]),
            columns=[Column(**o.column._asdict()) for o in plan.outputs] if plan else None,
            cells=region.cells.tolist() if query.aggregate == "map" else None,
        )

    def row(self, query: Query, answer: Answer, with_ids: bool = False) -> AnswerRow:
        row = self._row_but_table(query, answer, with_ids)
        if answer.table is not None:
            row.table = schemas.Table.model_validate(self._table(answer.table))
        return row

    def row_json(self, query: Query, answer: Answer) -> bytes:
        """The JSON of `row`. A table skips the models, which cost several times as much."""
        row = self._row_but_table(query, answer, with_ids=False)
        if answer.table is None:
            return row.model_dump_json().encode()
        table = self._table(answer.table)
        return orjson.dumps(row.model_dump(mode="json") | {"table": table}, option=orjson.OPT_UTC_Z)

    def _table(self, table: Table) -> dict[str, Any]:
        return table_json(table) | {"start": self.time(max(table.first_round, 0) * self._round_s)}

    def _row_but_table(self, query: Query, answer: Answer, with_ids: bool) -> AnswerRow:
        size = len(self.members(query)) if answer.members is None else answer.members
        names, table = self._store.site.known.latest.names, answer.table
        gauges = [
            Gauge(sensor=id_, name=names[id_], probability=None if table is not None else chance)
            for id_, chance in answer.gauges or ()
        ]
        coverage = len(answer.contributors) / max(size, 1) if table is None else table.coverage
        return AnswerRow(
            query=query.name,
            version=query.version,
            round=answer.round,
            revision=answer.revision,
            time=self.time(answer.round * self._site.round_s),
            published_at=self.time(answer.published_s),
            status=answer.status,
            reason=answer.reason,
            unit=self.unit(query),
            confidence=answer.confidence,
            **_interval("", query, answer),
            **_interval("region_", query, answer),
            contributors=len(answer.contributors),
            members=size,
            coverage=round(coverage, _PLACES),
            note=joined(
                [
                    self.note(query),
                    *(table.notes if table is not None else _stretched(query, answer)),
                ]
            ),
            gauges=None if answer.gauges is None else gauges,
            site_version=answer.site_version,
            correction=answer.correction,
            contributor_ids=answer.contributors.ids().tolist() if with_ids else None,
        )


class _Region(NamedTuple):
    site: Site
    members: Members
    plan: Plan | None


def _stretched(query: Query, answer: Answer) -> list[str]:
    """Keep the warning on a rank from release 0.2, whose figure may be the middle of its range."""
    if answer.lower is not None or query.aggregate not in ("min", "max", "quantile"):
        return []
    figure, heard, bound = np.array([answer.region_value, answer.value, answer.bound], float)
    if not abs(figure - heard) > 2 * bound:
        return []
    return [
        "unheard sensors stretch this range to one side, and the figure may be just its middle; "
        "add GROUP BY ALL for the likeliest figure"
    ]


def joined(notes: Iterable[str | None]) -> str | None:
    return "; ".join(dict.fromkeys(filter(None, notes))) or None


def _region_of(sites: SiteHistory, query: Query, round_: int, places: Places) -> _Region:
    site, plan = sites.at(round_), None
    if query.aggregate != "table":
        return _Region(site, members_at(sites, query, round_), None)
    with suppress(QueryError):
        plan = plan_for(query, site, round_, places)
    ids = plan.members(site) if plan else np.zeros(0, np.int64)
    return _Region(site, Members(ids, np.zeros_like(ids), np.zeros((1, 2), np.int64)), plan)


def _interval(prefix: str, query: Query, answer: Answer) -> dict[str, Any]:
    value, bound = getattr(answer, f"{prefix}value"), getattr(answer, f"{prefix}bound")
    numbers = {"value": value, "bound": bound, "lower": None, "upper": None}
    if answer.status != "refused":
        least = 0.0 if query.aggregate in COUNTING else -np.inf
        for name, ends in zip(("lower", "upper"), answer.interval(bool(prefix)), strict=True):
            ends = np.maximum(ends.round(_PLACES), least)
            cells = np.where(np.isnan(ends), np.array(None), ends).tolist()
            numbers[name] = cells if isinstance(value, tuple) else cells[0]
    return {prefix + name: number for name, number in numbers.items()}
