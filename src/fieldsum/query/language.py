"""A statement of the query language, turned into a query. docs/language.md is the reference.

One aggregate of one channel over a plain region becomes a `Query` with those fields, whose answer
is plain numbers. Any other statement is a `table`. The same evaluator works out both.
"""

import hashlib
import math
import re
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

from fieldsum.query.check import why_empty
from fieldsum.query.grammar import Kind, Node
from fieldsum.query.members import members
from fieldsum.query.model import COUNTING, Aggregate, Query, QueryError
from fieldsum.query.period import split_period
from fieldsum.query.statements import FOR_A_WHILE, parse_select
from fieldsum.query.tables.functions import standard_name
from fieldsum.query.tables.outputs import COUNT_ALLOWANCE, asked_allowance, default_error
from fieldsum.query.tables.plan import Plan
from fieldsum.query.tables.planner import plan_table
from fieldsum.query.tables.sources import is_about_silence
from fieldsum.query.times import shown
from fieldsum.query.units import spoken
from fieldsum.query.where import plain_where
from fieldsum.query.words import Places, Words
from fieldsum.site import Site
from fieldsum.units import DAY_S, HOUR_S

MAX_PAST_ROUNDS = 1008
"""A week of ten-minute rounds: the most answers that the engine gives to one question."""
MAX_STANDING_S = 31 * DAY_S
"""The longest period that a standing query may look back over."""

_OF_A_CHANNEL: dict[str, Aggregate] = {"AVG": "mean", "SUM": "sum", "MIN": "min", "MAX": "max"}
_DEFAULT_CELL_M = 2000.0
# An average can stand in for sensors that were not heard. A count or an extreme cannot.
_NEEDS_NEARLY_ALL = (*COUNTING, "min", "max")
_NEARLY_ALL = 0.9
_MAX_CONFIDENCE = 0.999


@dataclass(frozen=True)
class Statement:
    query: Query
    explain: bool = False
    past: range | None = None
    """The rounds that it asks about, if it names a time and so cannot be a standing query."""
    is_named: bool = True
    """False if the name was made up."""
    plan: Plan | None = None
    """For a table."""
    notes: tuple[str, ...] = ()
    """How it was understood, where a person might expect otherwise."""


def parse(
    sql: str,
    site: Site,
    now_round: int = 0,
    name: str | None = None,
    *,
    once: bool = False,
    places: Places | None = None,
    site_at: Callable[[int], Site] | None = None,
) -> Statement:
    """A standing query starts at `now_round`; earlier rounds are the past.

    Raises `LanguageError` for anything wrong in `sql`. With no `name` and no AS, the name is made
    from the query, and is the same whenever the same thing is asked. `once` says that it will be
    answered now and not saved. With `site_at`, names mean what they did in the round asked about.
    """
    return _Reader(Words(sql, site, now_round, places or {}), once, site_at).statement(name)


def plan_for(query: Query, site: Site, round_: int, places: Places) -> Plan:
    """The plan of a standing table in one round, which is the last of any period that it names."""
    words = Words(query.sql or "", site, round_ + 1, places)
    return plan_table(words, parse_select(words.text), once=False)


def sampling_note(query: Query, site: Site) -> str | None:
    """EVERY picks rounds, and is easily taken for an average over them."""
    if query.every * site.round_s < 3 * HOUR_S:
        return None
    every, first = spoken(query.every * site.round_s), shown(site, 0)[-5:]
    by = "DAY" if every == "1 DAY" else every
    return (
        f"EVERY {every} takes one round in each, such as that at {first} ({site.timezone}), and is "
        f"not an average over them. For that, write GROUP BY {by} LAST 7 DAYS"
    )


class _Reader:
    def __init__(self, words: Words, once: bool, site_at: Callable[[int], Site] | None) -> None:
        self._words, self._select = words, parse_select(words.text)
        nodes = (node for each in self._select.conditions for node in each.walk())
        is_picked = any(words.channel(node) or is_about_silence(node) for node in nodes)
        if once and not is_picked and (lifetime := self._select.clauses.pop("FOR", None)):
            self._select.conditions.append(lifetime.call("LAST", *lifetime.args))
        self._period, self._conditions = split_period(words, self._select, once)
        self._once = once or self._period.is_fixed
        if site_at and self._period.is_fixed:
            words.site = site_at(self._period.last)
        self._site = words.site
        self._first = self._select.items[0]

    def statement(self, name: str | None) -> Statement:
        plan = None
        if query := self._plain():
            query = self._with_error(self._timed(self._assured(query)))
        else:
            plan = plan_table(self._words, self._select, self._once)
            query = self._timed(self._assured(self._table(plan)))
        alias = self._first.alias if len(self._select.items) == 1 else None
        name, is_named = name or (alias and alias.text), bool(name or alias)
        try:
            query = replace(query, name=name or _name_for(query), sql=self._words.text.strip())
        except QueryError:
            if not alias or name != alias.text:
                raise
            self._words.fail(alias, "this is no name", "use 1 to 200 printable characters")
        is_past = self._period.is_fixed or (self._once and self._period.is_span)
        past = self._past(query) if is_past else None
        notes = tuple(self._notes(query, plan))
        return Statement(query, self._select.explain, past, is_named, plan, notes)

    def _plain(self) -> Query | None:
        """The query as far as its SELECT and WHERE say, if it is one plain aggregate."""
        select, period = self._select, self._period
        is_shaped = select.group or select.order or select.clauses.keys() & {"HAVING", "LIMIT"}
        is_each_round = not period.is_span or bool(period.node and period.node.is_call("AT"))
        is_map = self._first.node.is_call("MAP")
        if len(select.items) > 1 or is_shaped or not (is_each_round or (is_map and self._once)):
            return None
        if (where := plain_where(self._words, self._conditions)) is None:
            return None
        node = self._first.node
        if where.over is None:
            keys = self._of_a_channel(node)
        elif node.is_name("GAUGES") or self._counts(node, where.over[0].name):
            aggregate = "count_above" if node.kind is Kind.CALL else "which_above"
            keys = {"aggregate": aggregate, "channel": where.over[0].name}
            keys["threshold"] = where.over[1]
        else:
            return None
        is_long = period.last - period.first >= MAX_PAST_ROUNDS * self._every()
        if keys is None or (is_long and not is_map):
            return None
        return Query(name="draft", max_error=0, **keys, **where.region)

    def _counts(self, node: Node, channel: str) -> bool:
        if not node.is_call("COUNT") or len(node.args) != 1:
            return False
        counted = self._words.channel(node.args[0])
        return counted.name == channel if counted else node.args[0].kind is Kind.SYMBOL

    def _of_a_channel(self, node: Node) -> dict[str, Any] | None:
        words = self._words
        if not node.args or (channel := words.channel(node.args[0])) is None:
            return None
        keys: dict[str, Any] = {"channel": channel.name}
        match standard_name(node), node.args[1:]:
            case function, () if function in _OF_A_CHANNEL:
                return keys | {"aggregate": _OF_A_CHANNEL[function]}
            case "MEDIAN", ():
                return keys | {"aggregate": "quantile", "quantile": 0.5}
            case "QUANTILE", (share,):
                return keys | {"aggregate": "quantile", "quantile": words.quantile(share)}
            case "MAP", ():
                return keys | {"aggregate": "map", "cell_m": _DEFAULT_CELL_M}
            case "MAP", (side,):
                if (cell_m := words.quantity(side, "m")) < 1:
                    words.fail(side, "a cell is at least 1 m across", "try 2 KM")
                return keys | {"aggregate": "map", "cell_m": cell_m}
        return None

    def _with_error(self, query: Query) -> Query:
        if not (size := len(members(self._site, query))):
            self._words.fail(self._place_of_where(), *why_empty(self._site, query))
        channel = self._site.channel(query.channel)
        if error := self._select.argument("ERROR"):
            unit = "sensors" if query.aggregate in COUNTING else channel.unit
            return replace(query, max_error=asked_allowance(self._words, error, unit).among(size))
        if query.aggregate in COUNTING:
            return replace(query, max_error=COUNT_ALLOWANCE.among(size))
        each = default_error(channel, query.aggregate in ("mean", "sum"))
        return replace(query, max_error=round(each * size, 9) if query.aggregate == "sum" else each)

    def _place_of_where(self) -> Node:
        return self._select.clauses.get("WHERE", self._first.node)

    def _table(self, plan: Plan) -> Query:
        channel = [*plan.channels, self._site.channels[0].name][0]
        size = len(plan.members(self._site))
        if not size and len(plan.region) and plan.channels and not self._period.is_fixed:
            probes = " and ".join(plan.channels)
            hint = f"SELECT name FROM sensors WHERE HAS({channel}) lists those that do"
            self._words.fail(self._place_of_where(), f"no sensor here measures {probes}", hint)
        if not len(plan.region):
            hint = "widen them; SELECT * FROM sensors LIMIT 5 shows what the columns hold"
            self._words.fail(self._place_of_where(), "no sensor meets these conditions", hint)
        query = Query(
            name="draft",
            aggregate="table",
            channel=channel,
            max_error=plan.max_error(size) or 0,
            sql=" ".join(self._words.text.split()),
        )
        functions = {
            standard_name(node) for item in self._select.items for node in item.node.walk()
        }
        is_average = bool(plan.keys) or bool(functions & {"AVG", "SUM", "MEDIAN", "QUANTILE"})
        if not self._once and plan.period.node and plan.period.is_span:
            query = replace(query, every=self._default_every(plan.period.node))
        return query if is_average else replace(query, min_coverage=_NEARLY_ALL)

    def _default_every(self, period: Node) -> int:
        """A standing query over more than a day changes little in a round, and costs more."""
        period_s = (self._period.last - self._period.first + 1) * self._site.round_s
        if period.is_call("LAST") and period.args:
            period_s = self._words.seconds(period.args[0])
        if period_s > MAX_STANDING_S:
            hint = "ask it once instead, or shorten the period"
            self._words.fail(period, "a standing query can look back 31 days at most", hint)
        return max(1, round(HOUR_S / self._site.round_s)) if period_s > DAY_S else 1

    def _assured(self, query: Query) -> Query:
        """The query with its confidence and coverage."""
        if given := self._select.argument("CONFIDENCE"):
            confidence = self._words.share(given)
            if not 0.5 <= confidence <= _MAX_CONFIDENCE:
                hint = f"give from 50% to {_MAX_CONFIDENCE:.1%}"
                self._words.fail(given, "no bound comes with this confidence", hint)
            query = replace(query, confidence=confidence)
        if given := self._select.argument("COVERAGE"):
            return replace(query, min_coverage=self._words.share(given))
        if query.aggregate in _NEEDS_NEARLY_ALL:
            return replace(query, min_coverage=_NEARLY_ALL)
        return query

    def _every(self, default: int = 1) -> int:
        every = self._select.argument("EVERY")
        return self._words.whole_rounds(every) if every else default

    def _timed(self, query: Query) -> Query:
        """The query with its period and lifetime."""
        query = replace(query, every=self._every(query.every))
        now, lifetime = self._words.now_round, self._select.clauses.get("FOR")
        if self._once:
            if lifetime:
                self._words.fail(lifetime, "FOR ends a standing query", FOR_A_WHILE)
            return query if self._period.is_span else replace(query, every=1)
        if lifetime is None:
            return replace(query, from_round=now)
        rounds = math.ceil(self._words.seconds(lifetime.args[0]) / self._site.round_s)
        if rounds < query.every:
            least = spoken(query.every * self._site.round_s)
            self._words.fail(lifetime, "the query may end before it is due", f"try FOR {least}")
        return replace(query, from_round=now, until_round=now + rounds)

    def _past(self, query: Query) -> range:
        period, every = self._period, query.every
        if query.aggregate == "table":
            return range(period.first, period.last + 1)
        place = period.node or self._first.node
        rounds = range(math.ceil(period.first / every) * every, period.last + 1, every)
        if not rounds:
            self._words.fail(place, "no round that EVERY picks is in this span", "widen it")
        if len(rounds) > MAX_PAST_ROUNDS:
            sparser = every * math.ceil(len(rounds) / MAX_PAST_ROUNDS) * self._site.round_s
            problem = f"this is {len(rounds):,} maps, and one question may have {MAX_PAST_ROUNDS:,}"
            self._words.fail(place, problem, f"narrow it, or add EVERY {spoken(sparser)}")
        return rounds

    def _notes(self, query: Query, plan: Plan | None) -> list[str]:
        notes = []
        is_sampled = plan is None or plan.step > 1 or not plan.period.is_span
        if is_sampled and (note := sampling_note(query, self._site)):
            notes.append(note)
        if self._once and "EVERY" in self._select.clauses and not self._period.is_span:
            notes.append("EVERY has no effect on one round; for a series, add LAST 7 DAYS")
        if plan is None and self._period.is_span and query.aggregate != "map" and not notes:
            notes.append(
                "BETWEEN answers for each round; WHERE time BETWEEN gives one for them all"
            )
        return notes


def _name_for(query: Query) -> str:
    """Readable, with a digest of all that the words leave out."""
    timeless = replace(query, from_round=0) if query.until_round is None else query
    digest = hashlib.sha256(timeless.encode()).hexdigest()[:6]
    words = f"{query.aggregate.removesuffix('_above')}-{query.channel[:40]}"
    return re.sub(r"[^\w-]+", "-", words) + f"-{digest}"
