"""What `fieldsum site` says of a site: its battery life, its accuracy and its bottlenecks."""

from collections.abc import Sequence

import numpy as np
import typer

from fieldsum.planner.forecast.outlook import Outlook, expected_answers, outlook
from fieldsum.planner.forecast.weaknesses import find_weaknesses
from fieldsum.planner.install import make_plan
from fieldsum.planner.plan import Plan
from fieldsum.query.model import Query
from fieldsum.site import Site

LISTED_NODES, LISTED_QUERIES, LISTED_BATTERIES = 5, 8, 3


def show_prospects(site: Site, names: Sequence[str], queries: Sequence[Query]) -> bool:
    """Returns whether every sensor can be heard. `names` is by node id."""
    plan = make_plan(site, queries)
    expected = outlook(site, plan, queries)
    _show_network(site, plan, expected, names)
    _show_accuracy(site, plan, queries)
    weaknesses = find_weaknesses(site, plan, expected)
    typer.echo("\nBottlenecks" if weaknesses else "\nNo bottlenecks.")
    for weakness in weaknesses:
        listed = ", ".join(names[node] for node in weakness.nodes[:LISTED_NODES])
        more = ", ..." if len(weakness.nodes) > LISTED_NODES else ""
        typer.echo(f"  {weakness.problem} ({listed}{more}): {weakness.remedy}.")
    return not any(weakness.is_fatal for weakness in weaknesses)


def _show_network(site: Site, plan: Plan, expected: Outlook, names: Sequence[str]) -> None:
    closing_s = max(plan.home(base).closing for base in site.bases) * plan.air.tick_s
    messages = expected.messages_per_hour
    typer.echo(
        f"\n{site.name}\n"
        f"  sensors   {site.sensor_count:,}, up to {expected.hops.max()} hops from a base\n"
        f"  bases     {len(site.bases)}, with {np.sum(expected.hops == 1)} branches\n"
        f"  answers   {closing_s:.0f} s into each round of {site.round_s:g} s\n"
        f"  messages  {np.median(messages):.1f} a sensor-hour, {messages.max():.1f} at most\n"
        f"  battery   {expected.years.min():.1f} years for the first, "
        f"{np.median(expected.years):.1f} for the median\n\nFirst to run out"
    )
    for sensor in np.argsort(expected.years, kind="stable")[:LISTED_BATTERIES]:
        typer.echo(
            f"  {names[sensor]}: {expected.years[sensor]:.1f} years, sending "
            f"{expected.frame_bytes[sensor]:.0f} bytes for {expected.carried[sensor]:,} sensors "
            f"to {names[expected.parent[sensor]]}, which hears {expected.uplink[sensor]:.0%}"
        )


def _show_accuracy(site: Site, plan: Plan, queries: Sequence[Query]) -> None:
    rows = list(zip(queries, expected_answers(site, plan, queries), strict=True))
    rows.sort(key=lambda row: (row[1].meets(row[0]), -row[1].bound / (row[0].max_error or 1e-9)))
    met = sum(answer.meets(query) for query, answer in rows)
    typer.echo(f"\nAccuracy in unsettled weather: {met} of {len(rows)} queries as good as asked")
    width = max((len(query.name) for query, _ in rows[:LISTED_QUERIES]), default=0)
    for query, answer in rows[:LISTED_QUERIES]:
        typer.echo(
            f"  {query.name:{width}}  {'ok' if answer.meets(query) else 'DEGRADED':8}  "
            f"±{answer.bound:.3g} (asked ±{query.max_error:g}), "
            f"{answer.coverage:.0%} of {answer.members:,} heard (asked {query.min_coverage:.0%})"
        )
    if len(rows) > LISTED_QUERIES:
        typer.echo(f"  and {len(rows) - LISTED_QUERIES} that do better")
