"""Answers plain aggregates: one function of one channel, over a region or over a map's cells.

Each is a plan such as that of `SELECT AVG(level) FROM sensors`, grouped by its cells. Those with
the same plan are put to the evaluator together, since a run costs far more than a member does.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import lru_cache, partial
from typing import Any

import numpy as np

from fieldsum.engine.answers import judging
from fieldsum.engine.answers.columns import Columns, joined
from fieldsum.engine.answers.selection import (
    DOUBTS,
    Readings,
    fetch_columns,
    found,
    prepare,
    probes,
    risks,
    stretches,
)
from fieldsum.engine.containment import contained
from fieldsum.query.contributors import Contributors
from fieldsum.query.language import plan_for
from fieldsum.query.members import Members, members_at
from fieldsum.query.model import Answer, Query
from fieldsum.query.period import Period
from fieldsum.query.tables import aggregates, duck, intervals
from fieldsum.query.tables.intervals import HEARD, TRUE, Term, Type, all_of
from fieldsum.query.tables.plan import Plan
from fieldsum.site import Site
from fieldsum.site.history import SiteHistory

LISTED_CHANCE = 0.01
"""A list of gauges has each one that is at least this likely to be over the threshold."""
_SAME_AS = {"map": "mean", "which_above": "count_above"}
_KEYS = ["question", "round", "cell"]
_NOBODY = Members(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros((1, 2), np.int64))


def region_of(sites: SiteHistory, query: Query, round_: int) -> Members:
    """A query that does not fit the site has no members, so it is refused in each round."""
    with contained("finding a query's members", query=query.name):
        return members_at(sites, query, round_)
    return _NOBODY


def answer_plain(
    sites: SiteHistory, queries: Iterable[Query], rounds: range, readings: Readings, now_s: float
) -> list[Answer]:
    """Give revision 1 of each query in each round, read against the site of its day."""
    answers, queries = list[Answer](), list(queries)
    with duck.connect(is_large=bool(readings.files)) as connection:
        duck.register(connection, "recent", readings.recent)
        for site, stretch in stretches(sites, rounds[0], rounds[-1]):
            some = [round_ for round_ in rounds if round_ in stretch]
            regions = {query: region_of(sites, query, stretch[0]) for query in queries}
            alike, given = defaultdict(list), dict[tuple[str, int], Answer]()
            for query in (query for query in queries if some and len(regions[query])):
                aggregate = _SAME_AS.get(query.aggregate, query.aggregate)
                alike[query.channel, aggregate, query.quantile].append(query)
            for shape, batch in alike.items():
                with contained("evaluating", query=batch[0].name, round=some[0]):
                    period = Period(some[0], some[-1])
                    plan = replace(_plan(site, *shape), period=period, step=rounds.step)
                    rows = _evaluate(connection, site, plan, batch, regions, readings)
                    for number, round_, cells in _by_answer(rows):
                        query = batch[number]
                        with contained("judging", query=query.name, round=round_):
                            answer = _answer(site, query, regions[query], cells, readings, now_s)
                            given[query.name, round_] = answer
            for query, region in regions.items():
                why = judging.FAILED if len(region) else "the region has no sensor"
                answers += (
                    given.get((query.name, round_))
                    or judging.refusal(site, query, round_, now_s, why, len(region))
                    for round_ in some
                )
    return answers


@lru_cache(256)
def _plan(site: Site, channel: str, aggregate: str, quantile: float | None) -> Plan:
    """A count compares with the members' column `threshold`, so that one plan serves them all."""
    sql = f'SELECT AVG("{channel}") FROM sensors'
    plan = plan_for(
        Query(name="plain", aggregate="table", channel="", max_error=0, sql=sql), site, 0, {}
    )
    reading = plan.sources.reading(site.channel(channel))
    over = intervals.compare(reading, ">", intervals.exact(Type.NUMBER, "threshold"))
    functions: dict[str, Callable[[Term, Term], Term]] = {
        "mean": aggregates.mean,
        "sum": aggregates.total,
        "min": aggregates.minimum,
        "max": aggregates.maximum,
        "quantile": partial(aggregates.quantile, share=quantile or 0.0),
        "count_above": lambda _, rows: aggregates.count("*", all_of([over, rows]), ""),
    }
    region, heard = (functions[aggregate](reading, rows) for rows in (TRUE, HEARD))
    outputs = [plan.outputs[0]._replace(region=region, heard=heard)]
    return replace(plan, keys=_KEYS, outputs=outputs, picked=over)


def _evaluate(
    connection: duck.Connection,
    site: Site,
    plan: Plan,
    batch: Sequence[Query],
    regions: dict[Query, Members],
    readings: Readings,
) -> Columns:
    """Return a row for each query, round and cell, in that order."""
    each = [regions[query] for query in batch]
    members = joined([{"sensor": region.ids, "cell": region.cell} for region in each])
    question = members["question"] = np.repeat(np.arange(len(batch)), list(map(len, each)))
    confidence, cells = [q.confidence for q in batch], [region.cell_count for region in each]
    members |= {k: v[question] for k, v in risks(np.array(confidence), cells).items()}
    members["threshold"] = np.array([query.threshold or 0.0 for query in batch])[question]
    # A map misses if any cell does. Large cells can allow for larger jumps at little cost.
    sizes = np.concatenate([np.bincount(region.cell)[region.cell] for region in each])
    members["widening"] *= np.where(np.array(cells)[question] > 1, np.log10(sizes).clip(1), 1)
    members |= probes(site, plan, members["sensor"])
    members["from_round"] = np.full(len(question), plan.period.first)
    members["to_round"] = np.full(len(question), plan.period.last)
    more = [*_KEYS, *DOUBTS, "list(sensor) FILTER (WHERE heard) AS ids"]
    if plan.picked.chances and any(query.aggregate == "which_above" for query in batch):
        least, likely, most = plan.picked.chances
        chance = f"greatest(coalesce({likely}, {most} / 2), {least}, {LISTED_CHANCE})"
        more.append(f"list([sensor, {chance}]) FILTER (WHERE {most} >= {LISTED_CHANCE}) AS gauges")
    sql = prepare(connection, site, plan, readings.files, members)
    rows = fetch_columns(connection, f"{sql} {found(plan, more)} ORDER BY {', '.join(_KEYS)}")
    ends = [*judging.rounded(site, rows, "h0"), *judging.rounded(site, rows, "o0")]
    return rows | {"ends": np.transpose(ends)}


def _by_answer(rows: Columns) -> Iterator[tuple[int, int, Columns]]:
    keys = np.column_stack([rows["question"], rows["round"]])
    starts = np.flatnonzero(np.diff(keys, axis=0, prepend=-1).any(axis=1)).tolist()
    for start, stop in zip(starts, [*starts[1:], len(keys)], strict=False):
        number, round_ = keys[start].tolist()
        yield number, round_, {name: values[start:stop] for name, values in rows.items()}


def _answer(
    site: Site, query: Query, region: Members, rows: Columns, readings: Readings, now_s: float
) -> Answer:
    round_, heard = int(rows["round"][0]), rows["contributors"] > 0
    disputed, suspects = int(rows["disputed"].sum()), int(rows["suspect"].sum())
    answer = judging.refusal(site, query, round_, now_s, "", len(region))
    if not heard.any():
        why = ["no sensor of the region was heard", *judging.causes(True, disputed, 0, readings)]
        return replace(answer, reason="; ".join(why), disputed=disputed)
    ends = np.full((6, region.cell_count), np.nan)
    ends[:, rows["cell"]] = rows["ends"].T
    ends[:3, rows["cell"][~heard]] = np.nan
    bounds = judging.bound_of(ends[:3]), judging.bound_of(ends[3:])
    # NaN compares false with every limit, so it would otherwise pass as "ok".
    if not np.isfinite(np.array(bounds)[:, rows["cell"][heard]]).all():
        return replace(answer, reason="the estimate is not finite")
    # A map's cell has no ends only if none of its probes gave a reading.
    widest = float(np.max([np.nanmax(bounds[0]), *bounds[1][~np.isnan(ends[4])]]))
    contributors = Contributors.of(np.concatenate(list(rows["ids"][heard])))
    shortfalls = []
    if not (coverage := len(contributors) / len(region)) >= query.min_coverage - 1e-12:
        shortfalls.append(judging.too_thin(coverage, query.min_coverage))
    if not widest <= query.max_error:
        shortfalls.append(judging.too_wide(widest, query.max_error))
    shortfalls += judging.causes(bool(shortfalls), disputed, suspects, readings)
    names = "value", "lower", "upper", "region_value", "region_lower", "region_upper"
    numbers: dict[str, Any] = dict(
        zip((*names, "bound", "region_bound"), (*ends, *bounds), strict=True)
    )
    cell = slice(None) if query.aggregate == "map" else 0
    return replace(
        answer,
        status="degraded" if shortfalls else "ok",
        reason="; ".join(shortfalls) or None,
        contributors=contributors,
        disputed=disputed,
        gauges=_gauges(rows["gauges"][0]) if query.aggregate == "which_above" else None,
        **{name: values[cell] for name, values in numbers.items()},
    )


def _gauges(pairs: Iterable[Sequence[float]] | None) -> tuple[tuple[int, float], ...]:
    """List the likeliest first."""
    listed = [(int(id_), round(chance, 3)) for id_, chance in (() if pairs is None else pairs)]
    return tuple(sorted(listed, key=lambda pair: (-pair[1], pair[0])))
