"""The evaluator: runs a plan over the records, on DuckDB. Each step reads the one before:

stored      the files and the recent rounds, as the probes read
probed      the members' records, calibrated, and NULL where no probe counts
timed       those of the period, each beside its sensor's earlier records if the plan looks back
found       the plan's rows or groups, before ORDER BY and LIMIT
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.special import ndtri

from fieldsum.engine.answers.columns import Columns, file_list, joined, quoted
from fieldsum.query.members import Ids
from fieldsum.query.model import QueryError
from fieldsum.query.tables import duck
from fieldsum.query.tables.intervals import TRUE, Noise, Term
from fieldsum.query.tables.plan import Plan
from fieldsum.recovery.field import State
from fieldsum.site import Site
from fieldsum.site.history import SiteHistory

ENDS = ("low", "mid", "high")
RISK_MARGIN = 100
"""A dither is fixed and a dead sensor stays dead, so an error can last for days. A bound that
missed one time in 20 would miss all day for one query in 20. So the risk is divided by this, and a
map's again by its number of cells. See journal/one-evaluator.md."""
DOUBTS = tuple(f"count(*) FILTER (WHERE {name}) AS {name}" for name in ("disputed", "suspect"))
_RECORD_RISK = 0.05
"""A record's ends are made for answers that may miss so often."""


class TooMuchError(QueryError):
    def __init__(self, problem: str) -> None:
        super().__init__(f"{problem}: ask about a shorter time or fewer sensors")


class Readings(NamedTuple):
    files: list[Path]
    recent: Columns
    areas: int = 0
    solved: int = 0
    """How many of those areas have records of the last round."""
    begins: int = 0
    """The first round of all history."""
    is_whole: bool = True
    """No area lacks the records of any round."""


@dataclass(frozen=True)
class Selection:
    plan: Plan
    readings: Readings
    rows: dict[str, NDArray[Any]]
    """Output N is in `oN_low`, `_mid` and `_high`, and over the contributors in `hN_`."""
    is_cut_short: bool
    counts: list[float]
    """If the plan has no headline: the `Ends` of the number of its rows, before LIMIT."""
    rival: float | None
    """The furthest that a row which LIMIT left out could reach, by the first ordering."""
    picked: Columns | None
    """If the table is one count of sensors: those that may be in it."""
    members: Ids
    contributors: Ids
    coverage: float
    disputed: int
    suspects: int


def select(
    connection: duck.Connection,
    sites: SiteHistory,
    plan: Plan,
    members: Columns,
    readings: Readings,
    inner: Sequence[Selection],
    most_rows: int,
) -> Selection:
    """Closes the connection. `inner` has the results of the plan's subqueries."""
    with connection:
        try:
            for number, selection in enumerate(inner):
                _set_variables(connection, number, selection)
            duck.register(connection, "recent", readings.recent)
            steps = prepare(connection, sites.latest, plan, readings.files, members)
            # Groups are few, and are kept. Single rows may be very many, and are read again.
            kind = "VIEW" if plan.keys is None else "TABLE"
            connection.execute(f"CREATE TEMP {kind} found AS {steps} {found(plan)}")
            return _fetch(connection, plan, steps, readings, most_rows)
        except duck.OutOfMemoryError:
            raise TooMuchError("this needs too much memory") from None


def _set_variables(connection: duck.Connection, number: int, inner: Selection) -> None:
    column = [output is inner.plan.headline for output in inner.plan.outputs].index(True)
    for end in ENDS:
        value = [*inner.rows[f"o{column}_{end}"].tolist(), math.nan][0]
        literal = "NULL" if math.isnan(value) else f"'{value!r}'"
        connection.execute(f"SET VARIABLE q{number}_{end} = {literal}::DOUBLE")


def prepare(
    connection: duck.Connection, site: Site, plan: Plan, files: list[Path], members: Columns
) -> str:
    """Register the small tables, and return a WITH clause that ends in `timed`.

    The caller has registered `recent`.
    """
    rounds = np.array(plan.rounds, np.int32)
    times_s = rounds.astype(float) * site.round_s
    clock = {name: values(times_s) for name, values in plan.sources.by_round.items()}
    duck.register(connection, "clock", {"round": rounds} | clock)
    duck.register(connection, "members", members)
    if not plan.reads_history:
        return (
            "WITH timed AS (SELECT members.*, clock.*, true AS heard, false AS disputed, false AS "
            "suspect FROM members JOIN clock ON round BETWEEN from_round AND to_round)"
        )
    stored = f"FROM {file_list(files)} UNION ALL BY NAME " * bool(files) + "FROM recent"
    probed, timed = _probed(site, plan, members), _timed(site, plan, members)
    return f"WITH stored AS ({stored}), probed AS NOT MATERIALIZED ({probed}), timed AS ({timed})"


def risks(confidence: NDArray[np.float64], cells: ArrayLike) -> Columns:
    """The columns that say how wide a bound must be, for members of answers with so many cells."""
    margin = RISK_MARGIN * np.asarray(cells)
    # Past 95%, an unheard reading's ends move out as an exponential tail would have them.
    widening = np.maximum(np.log(1 - confidence) / math.log(_RECORD_RISK), 1).round(6)
    return {"deviations": -ndtri((1 - confidence) / (2 * margin)), "widening": widening}


def probes(site: Site, plan: Plan, sensors: Ids) -> Columns:
    """The columns that say whether each of these sensors' probes counts, and its calibration."""
    columns: Columns = {}
    for number, name in enumerate(plan.channels):
        offset, gain = site.calibrated(name, sensors, np.zeros(len(sensors)), np.ones(len(sensors)))
        probe: Columns = {"has": site.trusted[name][sensors], "gain": gain, "offset": offset}
        columns |= {f"{key}{number}": values for key, values in probe.items()}
    return columns


def stretches(sites: SiteHistory, first: int, last: int) -> Iterator[tuple[Site, range]]:
    """Cut these rounds, both included, wherever the site changes."""
    for start, stop in pairwise([first, *sites.edges(first, last), last + 1]):
        yield sites.at(max(start, 0)), range(start, stop)


def members_of(sites: SiteHistory, plan: Plan, confidence: float) -> Columns:
    """Make a row for each member and run of rounds in which the site said the same of it."""
    ids, runs, before = np.arange(sites.latest.sensor_count), list[Columns](), Columns()
    for site, rounds in stretches(sites, plan.first_read, plan.period.last):
        state = probes(site, plan, ids) | {"is_member": np.isin(ids, plan.members(site))}
        state |= {name: column(site)[ids] for name, column in plan.sources.by_sensor.items()}
        is_new = np.any([state[name] != before.get(name) for name in state], axis=0)
        for earlier in runs:
            goes_on = (earlier["to_round"] == rounds.start - 1) & ~is_new[earlier["sensor"]]
            earlier["to_round"][goes_on] = rounds[-1]
        new = np.flatnonzero(is_new & state["is_member"])
        span = {
            "from_round": np.full(len(new), rounds[0]),
            "to_round": np.full(len(new), rounds[-1]),
        }
        runs.append({"sensor": new} | span | {name: each[new] for name, each in state.items()})
        before = state
    members = joined(runs)
    return members | risks(np.full(len(members["sensor"]), confidence), 1)


def _probed(site: Site, plan: Plan, members: Columns) -> str:
    columns = ["members.*", "round", "silent_rounds"]
    for number, name in enumerate(plan.channels):
        channel, column = site.channel(name), partial(quoted, name)
        least, most = f"({channel.min!r})::DOUBLE", f"({channel.max!r})::DOUBLE"
        state, value, bias = f"coalesce({column('state')}, 0)", column("value"), column("bias")
        heard, works = (
            f"{state} = {State.HEARD:d}",
            f"(has{number} AND {state} <> {State.FAILED:d})",
        )
        low, high = f"coalesce({column('lower')}, {least})", f"coalesce({column('upper')}, {most})"
        floor = (
            f"CASE WHEN {heard} THEN {value} - {bias} ELSE greatest({value} - {bias}, {low}) END"
        )
        ceiling = (
            f"CASE WHEN {heard} THEN {value} + {bias} ELSE least({value} + {bias}, {high}) END"
        )
        if (members["widening"] > 1).any():
            times = f"CASE WHEN {heard} THEN 0 ELSE widening - 1 END"
            low = f"greatest({low} - {times} * ({floor} - {low}), {least})"
            high = f"least({high} + {times} * ({high} - {ceiling}), {most})"
        points = {"low": low, "mid": value, "high": high, "floor": floor, "ceiling": ceiling}
        sizes = {part: f"coalesce({column(part)}, 0)" for part in ("sigma", "shared")}
        if (members[f"gain{number}"] != 1).any() or members[f"offset{number}"].any():
            points = {k: f"gain{number} * {sql} + offset{number}" for k, sql in points.items()}
            sizes = {part: f"gain{number} * {sql}" for part, sql in sizes.items()}
        parts = points | sizes | {"present": f"coalesce({column('present')}, 1)", "state": state}
        columns += (
            f"CASE WHEN {works} THEN {sql} END AS c{number}_{k}" for k, sql in parts.items()
        )
    ids, first, last = members["sensor"], plan.first_read, plan.period.last
    is_steady = (members["from_round"] <= first).all() and (members["to_round"] >= last).all()
    return (
        f"SELECT {', '.join(columns)} FROM stored JOIN members ON stored.sensor = members.sensor "
        + ("" if is_steady else "AND round BETWEEN from_round AND to_round ")
        + f"WHERE round BETWEEN {first} AND {last} "
        + f"AND stored.sensor BETWEEN {ids.min(initial=2**31 - 1)} AND {ids.max(initial=0)}"
    )


def _timed(site: Site, plan: Plan, members: Columns) -> str:
    sources, heard, states = plan.sources, [], ["NULL"]
    columns = ["clock.*", *(f"lag0.{name}" for name in members)]
    for reading in sources.readings:
        number, channel = plan.channels.index(reading.channel.name), reading.channel
        has, probe = f"lag0.c{number}_state IS NOT NULL", f"lag{reading.lag}.c{number}"
        unknown = channel.min, "NULL", channel.max, channel.min, channel.max, 0, 0, 1
        for part, otherwise in zip((*ENDS, *Noise._fields), unknown, strict=True):
            sql = f"{probe}_{part}"
            if reading.lag:
                sql = f"CASE WHEN {has} THEN coalesce({sql}, {otherwise}) END"
            columns.append(f"{sql} AS {reading.column(part)}")
        heard.append(f"(NOT {has} OR ({probe}_state = {State.HEARD:d}) IS TRUE)")
        states.append(f"{probe}_state")
    works = " OR ".join(f"lag0.c{n}_state IS NOT NULL" for n in range(len(plan.channels)))
    is_heard = " AND ".join([*heard, f"({works})"]) if heard else "(lag0.silent_rounds = 0) IS TRUE"
    columns += [f"{is_heard} AS heard", f"NOT ({is_heard}) AS silent"]
    for state in State.DISPUTED, State.SUSPECT:
        columns.append(f"{state:d} IN ({', '.join(states)}) AS {state.name.lower()}")
    columns.append(f"(lag0.round - lag0.silent_rounds) * {site.round_s!r}::DOUBLE AS last_heard")
    joins = (
        f"LEFT JOIN probed lag{lag} ON lag{lag}.sensor = lag0.sensor "
        f"AND lag{lag}.round = lag0.round - {lag}"
        for lag in sorted({reading.lag for reading in sources.readings} - {0})
    )
    return (
        f"SELECT {', '.join(columns)} FROM probed lag0 JOIN clock ON clock.round = lag0.round "
        + " ".join(joins)
    )


def _named(prefix: str, term: Term) -> list[str]:
    return [f"{sql} AS {prefix}_{end}" for end, sql in zip(ENDS, term.ends, strict=True)]


def found(plan: Plan, more: Sequence[str] = ()) -> str:
    """Write the SELECT that makes the plan's rows from `timed`, with `more` columns if given."""
    columns = [*more, "sensor"] if plan.is_by_sensor else [*more]
    for number, output in enumerate(plan.outputs):
        columns += _named(f"o{number}", output.region)
        if output.column.estimated and plan.keys is not None:
            columns += _named(f"h{number}", output.heard)
    for number, (term, _) in enumerate(plan.order):
        columns += _named(f"by{number}", term)
    columns += _named("present", plan.present[0]) + _named("heard", plan.present[1])
    rows = f"FROM timed WHERE {plan.timely.mid}"
    if plan.keys is None:
        columns += ["1 AS members", "1 AS counted", "heard::INT AS contributors", "round"]
        return f"SELECT {', '.join(columns)} {rows}"
    shown = [*(o.region for o in plan.outputs), *(term for term, _ in plan.order), *plan.present]
    own = sorted(plan.sources.by_sensor.keys() & {name for term in shown for name in term.columns})
    keys = plan.keys + (["sensor", *own] if plan.is_by_sensor else [])
    columns += ["count(*) AS members", f"count({plan.counted}) AS counted"]
    columns.append("count(*) FILTER (WHERE heard) AS contributors")
    group = f"PARTITION BY {', '.join(keys)}" if keys else ""
    windows = "".join(f", {w} OVER ({group}) AS {n}" for w, n in plan.sources.over_group.items())
    return (
        f"SELECT {', '.join(columns)} FROM (SELECT *{windows} {rows}) "
        f"GROUP BY {', '.join(dict.fromkeys(keys)) or '()'}"
    )


def _ordering(plan: Plan) -> str:
    """Rows that only possibly belong come last, except in a whole series, which keeps its order."""
    is_series = plan.keys is None and plan.period.is_span and plan.limit is None
    order = [] if is_series else ["present_mid IS NOT TRUE"]
    order += (f"by{n}_mid {'DESC' * down} NULLS LAST" for n, (_, down) in enumerate(plan.order))
    order += [] if is_series else ["present_low IS NOT TRUE"]
    order += (f"o{n}_mid" for n, output in enumerate(plan.outputs) if not output.column.estimated)
    return ", ".join(order + ["sensor"] * plan.is_by_sensor + ["round"] * (plan.keys is None))


def fetch_columns(connection: duck.Connection, sql: str) -> Columns:
    return {name: _filled(each) for name, each in connection.execute(sql).fetchnumpy().items()}


def _fetch(
    connection: duck.Connection, plan: Plan, steps: str, readings: Readings, most: int
) -> Selection:
    arrays = partial(fetch_columns, connection)
    limit = most + 1 if plan.limit is None else min(plan.limit, most + 1)
    shown = f"FROM found WHERE present_high ORDER BY {_ordering(plan)}"
    rows = arrays(f"{shown} LIMIT {limit} OFFSET {plan.offset}")
    counts, rival = [], None
    if plan.headline is None:
        heard = " AND contributors > 0" * (plan.keys is None or plan.present[0] is TRUE)
        ends = ("mid", "low", "high")
        tests = [f"heard_{end}{heard}" for end in ends] + [f"present_{end}" for end in ends]
        each = ", ".join(f"count(*) FILTER (WHERE {test})" for test in tests)
        counts = list(connection.execute(f"SELECT {each} FROM found").fetchall()[0])
    if plan.limit is not None and plan.order and not plan.order[0][0].is_exact:
        reach = "by0_high DESC" if plan.order[0][1] else "by0_low"
        beyond = f"ORDER BY {reach} NULLS LAST LIMIT 1 OFFSET {plan.offset + plan.limit}"
        sql = f"SELECT {reach.split()[0]} FROM found WHERE present_high {beyond}"
        rival = next((row[0] for row in connection.execute(sql).fetchall()), None)
    picked = None
    if plan.keys == [] and plan.unit == "sensors" and plan.picked is not TRUE:
        each = ", ".join(
            f"bool_or({sql}) AS {end}" for end, sql in zip(ENDS, plan.picked.ends, strict=True)
        )
        where = f"WHERE {plan.timely.mid} AND {plan.picked.high}"
        picked = arrays(
            f"{steps} SELECT sensor, {each} FROM timed {where} GROUP BY ALL ORDER BY ALL"
        )
    attendance = arrays(
        f"{steps} SELECT sensor, count(*) AS due, count(*) FILTER (WHERE heard) AS heard, "
        f"{', '.join(DOUBTS)} FROM timed WHERE {plan.timely.mid} GROUP BY sensor"
    )
    return Selection(
        plan=plan,
        readings=readings,
        rows={name: values[:most] for name, values in rows.items()},
        is_cut_short=len(rows["members"]) > most,
        counts=counts,
        rival=rival,
        picked=picked,
        members=attendance["sensor"],
        contributors=attendance["sensor"][attendance["heard"] > 0],
        coverage=float(attendance["heard"].sum() / max(attendance["due"].sum(), 1)),
        disputed=int(attendance["disputed"].sum()),
        suspects=int(np.count_nonzero(attendance["suspect"])),
    )


def _filled(values: Any) -> NDArray[Any]:
    """NULL becomes NaN among numbers, false among conditions, and None among words."""
    if not np.ma.isMaskedArray(values):
        return np.asarray(values)
    if values.dtype.kind == "O":
        return np.where(np.ma.getmaskarray(values), np.array(None), values.data)
    filled = (
        np.ma.filled(values, False)
        if values.dtype.kind == "b"
        else np.ma.filled(values.astype(float), np.nan)
    )
    return np.asarray(filled)
