"""A statement of the query language, turned into queries. docs/language.md is the reference."""

import hashlib
import math
import re
from dataclasses import dataclass, replace
from datetime import timedelta
from typing import Any

from lark import Token

from fieldsum.query.check import why_empty
from fieldsum.query.grammar import Phrase, parse_tree
from fieldsum.query.members import basin_names, members
from fieldsum.query.model import COUNTING, Aggregate, Query, QueryError
from fieldsum.query.where import Where
from fieldsum.query.words import METRES, Words, parts, spoken, unquoted
from fieldsum.site import Channel, Site

MAX_PAST_ROUNDS = 1008
"""A week of ten-minute rounds."""

_FUNCTIONS: dict[str, Aggregate] = {
    "AVG": "mean",
    "MEAN": "mean",
    "SUM": "sum",
    "COUNT": "count_above",
    "MAP": "map",
    "MIN": "min",
    "MAX": "max",
    "QUANTILE": "quantile",
    "MEDIAN": "quantile",
}
_DEFAULT_CELL_M = 2000.0
# Default errors are shares of the channel's range, or of the members: journal/the-language.md.
_AVERAGE_ERROR, _LOCAL_ERROR, _COUNT_ERROR = 1 / 60, 1 / 20, 0.015
# An average can stand in for sensors that were not heard. A count or an extreme cannot.
_NEEDS_NEARLY_ALL = (*COUNTING, "min", "max")
_NEARLY_ALL = 0.9
_MAX_CONFIDENCE = 0.999


@dataclass(frozen=True)
class Statement:
    queries: tuple[Query, ...]
    """One, or with GROUP BY one for each basin that has members."""
    explain: bool
    past: range | None
    """The rounds that AT or BETWEEN asks about. None for a standing query."""
    is_named: bool
    """False if the name was made up."""


def parse(sql: str, site: Site, now_round: int = 0, name: str | None = None) -> Statement:
    """A standing query starts at `now_round`; earlier rounds are the past.

    Raises `LanguageError` for anything wrong in `sql`. With no `name` and no AS, the name is made
    from the query, and is the same whenever the same thing is asked.
    """
    return _Reader(sql, site, now_round).statement(name)


class _Reader:
    def __init__(self, sql: str, site: Site, now_round: int) -> None:
        self._words, self._site = Words(sql, site, now_round), site
        explain, _, selection, alias, _, table, clauses = parts(parse_tree(sql))
        self._explain, self._selection, self._alias = explain is not None, selection, alias
        self._words.choice(table, "table", ["sensors"])
        self._clauses: dict[str, Phrase] = {}
        for clause in parts(clauses):
            kind = "past" if clause.data in ("at", "between") else clause.data
            if self._clauses.setdefault(kind, clause) is not clause:
                self._words.fail(clause, "this repeats an earlier clause", "remove one of them")
        self._where = Where(self._words, self._clauses.get("where"))

    def statement(self, name: str | None) -> Statement:
        query = self._timed(self._assured(self._selected()))
        past = self._past(query.every)
        grouped = "group" in self._clauses
        sized = [
            (each, len(members(self._site, each)))
            for each in (replace(query, basin=basin) for basin in self._basins())
        ]
        queries = [
            replace(each, max_error=self._max_error(each, size)) for each, size in sized if size
        ]
        if not queries:
            place = self._clauses.get("where", self._selection)
            self._words.fail(place, *why_empty(self._site, sized[0][0]))
        stem = name or (unquoted(parts(self._alias)[1]) if self._alias else _name_for(queries))
        try:
            named = tuple(
                replace(
                    each,
                    name=f"{stem}-{each.basin}" if grouped else stem,
                    sql=self._words.text.strip(),
                )
                for each in queries
            )
        except QueryError:
            if name or not self._alias:
                raise
            self._words.fail(self._alias, "this is no name", "use 1 to 200 printable characters")
        return Statement(named, self._explain, past, is_named=bool(name or self._alias))

    def _selected(self) -> Query:
        """The query as far as its SELECT and WHERE say."""
        if isinstance(self._selection, Token):
            if self._selection.upper() not in ("GAUGES", "ID"):
                channel = self._site.channels[0].name
                hint = f"select an aggregate such as AVG({channel}) or MAP({channel}), or GAUGES"
                self._words.fail(self._selection, "single readings are not gathered", hint)
            return self._counting("which_above")
        word, subject, argument = parts(self._selection)
        function = self._words.choice(word, "function", list(_FUNCTIONS))
        if argument is not None and function not in ("MAP", "QUANTILE"):
            self._words.fail(argument, f"{function} takes one argument", "remove this one")
        if function == "COUNT":
            query = self._counting("count_above")
            if subject != "*" and self._words.channel(subject).name != query.channel:
                self._words.fail(subject, f"the threshold is on {query.channel}", "write COUNT(*)")
            return query
        if self._where.over_condition:
            self._words.fail(
                self._where.over_condition,
                f"{function} cannot pick sensors by their readings",
                "a threshold goes with COUNT(*) or GAUGES",
            )
        cell_m = quantile = None
        if function == "MAP":
            cell_m = self._words.quantity(argument, METRES) if argument else _DEFAULT_CELL_M
            if cell_m < 1:
                self._words.fail(argument, "a cell is at least 1 m across", "try 2 KM")
        elif function == "QUANTILE" and argument is None:
            self._words.fail(word, "which quantile?", f"write QUANTILE({subject}, 0.9)")
        elif _FUNCTIONS[function] == "quantile":
            quantile = self._words.share(argument) if argument else 0.5
        channel_name = self._words.channel(subject).name
        return self._draft(_FUNCTIONS[function], channel_name, cell_m=cell_m, quantile=quantile)

    def _counting(self, aggregate: Aggregate) -> Query:
        if self._where.over is None:
            channel = self._site.channels[-1]
            hint = f"add one, such as WHERE {channel.name} > {(channel.min + channel.max) / 2:g}"
            self._words.fail(self._selection, "this needs a threshold", hint)
        channel, threshold = self._where.over
        return self._draft(aggregate, channel.name, threshold=threshold)

    def _draft(self, aggregate: Aggregate, channel: str, **parameters: float | None) -> Query:
        """Its name, basin and error are settled last, since they differ within a group."""
        keys: dict[str, Any] = parameters | self._where.region
        return Query(name="draft", aggregate=aggregate, channel=channel, max_error=0, **keys)

    def _assured(self, query: Query) -> Query:
        """The query with its confidence and coverage."""
        if clause := self._clauses.get("confidence"):
            confidence = self._words.share(parts(clause)[-1])
            if not 0.5 <= confidence <= _MAX_CONFIDENCE:
                hint = f"give from 50% to {_MAX_CONFIDENCE:.1%}"
                self._words.fail(parts(clause)[-1], "no bound comes with this confidence", hint)
            query = replace(query, confidence=confidence)
        if clause := self._clauses.get("coverage"):
            return replace(query, min_coverage=self._words.share(parts(clause)[-1]))
        if query.aggregate in _NEEDS_NEARLY_ALL:
            return replace(query, min_coverage=_NEARLY_ALL)
        return query

    def _timed(self, query: Query) -> Query:
        """The query with its period and lifetime."""
        if clause := self._clauses.get("every"):
            query = replace(query, every=self._words.whole_rounds(parts(clause)[-1]))
        now, lifetime = self._words.now_round, self._clauses.get("lifetime")
        if "past" in self._clauses:
            if lifetime:
                self._words.fail(lifetime, "FOR ends a standing query", "for the past use BETWEEN")
            return replace(query, every=1) if self._clauses["past"].data == "at" else query
        if lifetime is None:
            return replace(query, from_round=now)
        rounds = math.ceil(self._words.seconds(parts(lifetime)[-1]) / self._site.round_s)
        if rounds < query.every:
            least = spoken(query.every * self._site.round_s)
            self._words.fail(lifetime, "the query may end before it is due", f"try FOR {least}")
        return replace(query, from_round=now, until_round=now + rounds)

    def _past(self, every: int) -> range | None:
        if (clause := self._clauses.get("past")) is None:
            return None
        first, last = (self._words.round_at(parts(clause)[place]) for place in (1, -1))
        latest = self._words.now_round - 1
        if first > last:
            self._words.fail(clause, "these times are in the wrong order", "put the earlier first")
        if latest < 0:
            self._words.fail(clause, "no round has finished yet", "ask again after the first")
        if first > latest or last < 0:
            end = self._site.start + timedelta(seconds=latest * self._site.round_s)
            hint = f"rounds run from '{self._site.start:%Y-%m-%d %H:%M}' to '{end:%Y-%m-%d %H:%M}'"
            self._words.fail(clause, "nothing was gathered then", hint)
        rounds = range(math.ceil(max(first, 0) / every) * every, min(last, latest) + 1, every)
        if not rounds:
            self._words.fail(clause, "no round that EVERY picks is in this span", "widen it")
        if len(rounds) > MAX_PAST_ROUNDS:
            sparser = every * math.ceil(len(rounds) / MAX_PAST_ROUNDS) * self._site.round_s
            problem = (
                f"this is {len(rounds):,} rounds, and one question may span {MAX_PAST_ROUNDS:,}"
            )
            self._words.fail(clause, problem, f"narrow it, or add EVERY {spoken(sparser)}")
        return rounds

    def _basins(self) -> list[str] | list[None]:
        named = self._where.basins
        if clause := self._clauses.get("group"):
            self._words.choice(parts(clause)[-1], "grouping", ["basin"])
            return named or basin_names(self._site)
        if self._where.basin_condition and len(named) > 1:
            problem = "each of these basins gets its own answer"
            self._words.fail(self._where.basin_condition, problem, "add GROUP BY basin")
        return named or [None]

    def _max_error(self, query: Query, size: int) -> float:
        channel = self._site.channel(query.channel)
        if (clause := self._clauses.get("error")) is None:
            return _default_error(query.aggregate, channel, size)
        counts = {"SENSORS": 1, "GAUGES": 1, "%": size / 100}
        quantity = parts(clause)[-1]
        error = self._words.quantity(
            quantity, counts if query.aggregate in COUNTING else {channel.unit: 1}
        )
        if error <= 0:
            usual = _default_error(query.aggregate, channel, size)
            self._words.fail(quantity, "an error must be more than 0", f"the default is {usual:g}")
        return error


def _default_error(aggregate: Aggregate, channel: Channel, size: int) -> float:
    if aggregate in COUNTING:
        return max(1, math.ceil(_COUNT_ERROR * size))
    share = _AVERAGE_ERROR if aggregate in ("mean", "sum") else _LOCAL_ERROR
    each = max(float(f"{share * (channel.max - channel.min):.1g}"), channel.step)
    return round(each * size, 9) if aggregate == "sum" else each


def _name_for(queries: list[Query]) -> str:
    """Readable, with a digest of all that the words leave out."""
    first = queries[0]
    timeless = (replace(q, from_round=0) if q.until_round is None else q for q in queries)
    digest = hashlib.sha256(b"".join(query.encode() for query in timeless)).hexdigest()[:6]
    words = f"{first.aggregate.removesuffix('_above')}-{first.channel[:40]}"
    return re.sub(r"[^\w-]+", "-", words) + f"-{digest}"
