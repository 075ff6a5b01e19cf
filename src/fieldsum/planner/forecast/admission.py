"""What a new query would give and cost, and on what terms the network can take it on."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal

from fieldsum.planner.forecast.outlook import battery_years, expected_answers
from fieldsum.planner.plan import Plan
from fieldsum.query.model import Query
from fieldsum.site import Site

Verdict = Literal["accepted", "loosened", "refused"]

REQUIRED_YEARS = 3.0
"""No query is taken on that would bring the first battery below this."""
LOOSENINGS = (1.5, 2, 3, 5, 10)
"""Multiples of the error asked for. Beyond ten, the answer is to some other question."""


@dataclass(frozen=True, kw_only=True)
class Admission:
    """For a group, `max_error` and `expected_bound` are of the query that has least to spare."""

    verdict: Verdict
    reason: str
    queries: tuple[Query, ...]
    """As they are to be saved; if refused, as they were asked."""
    members: int
    max_error: float
    expected_bound: float
    battery_years_before: float
    battery_years_after: float
    battery_years_required: float


def explain(
    site: Site,
    plan: Plan,
    standing: Sequence[Query],
    asked: Sequence[Query],
    required_years: float = REQUIRED_YEARS,
) -> Admission:
    """`asked` stands or falls as one. See journal/admitting-a-query.md."""
    names = {query.name for query in asked}
    others = [query for query in standing if query.name not in names]
    before = battery_years(site, plan, others)
    # A network already short of its life may still take a query that costs it nothing.
    floor = min(required_years, before)
    verdict: Verdict = "accepted"
    queries, after = tuple(asked), battery_years(site, plan, [*others, *asked])
    reason = _cost(before, after)
    if after < floor:
        verdict = "refused"
        reason = f"as asked, {reason}, and {required_years:g} are required"
        if looser := _affordable(site, plan, others, asked, floor):
            verdict, (queries, after) = "loosened", looser
    expected = expected_answers(site, plan, [*others, *queries])[len(others) :]
    pairs = list(zip(queries, expected, strict=True))
    tightest, forecast = max(pairs, key=lambda pair: pair[1].bound / max(pair[0].max_error, 1e-12))
    if verdict == "refused":
        reason += "; no looser error helps, so ask about a smaller region or cancel another query"
    elif verdict == "loosened":
        reason += f"; it is accepted with ERROR WITHIN {tightest.max_error:g} instead"
    if verdict != "refused":
        if forecast.bound > tightest.max_error:
            reason += f"; expect degraded answers in unsettled weather (± {forecast.bound:.2g})"
        if short := [each.coverage for query, each in pairs if each.coverage < query.min_coverage]:
            reason += f"; expect degraded answers, as only about {min(short):.0%} will be heard"
    return Admission(
        verdict=verdict,
        reason=reason,
        queries=queries,
        members=sum(each.members for each in expected),
        max_error=tightest.max_error,
        expected_bound=forecast.bound,
        battery_years_before=before,
        battery_years_after=after,
        battery_years_required=required_years,
    )


def _affordable(
    site: Site, plan: Plan, others: Sequence[Query], asked: Sequence[Query], floor: float
) -> tuple[tuple[Query, ...], float] | None:
    """The queries at the tightest looser error that leaves `floor` years, and what it leaves."""
    best = None
    for factor in reversed(LOOSENINGS):
        looser = tuple(replace(q, max_error=round(q.max_error * factor, 9)) for q in asked)
        years = battery_years(site, plan, [*others, *looser])
        if years < floor:
            break
        best = looser, years
    return best


def _cost(before: float, after: float) -> str:
    if after >= before:
        return f"it costs the busiest sensor nothing: the first battery lasts {after:.1f} years"
    return f"it takes the first battery from {before:.2f} to {after:.2f} years"
