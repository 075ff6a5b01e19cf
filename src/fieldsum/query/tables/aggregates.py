"""Aggregates of intervals, over the rows that meet a condition.

The condition may itself rest on readings. Then some rows surely count and others only possibly,
and each bound below holds whichever of those others do. Sums, means and counts are then narrowed
by what is known of the errors: docs/why-the-bounds-hold.md has the equations.
"""

from collections.abc import Callable
from dataclasses import replace

from fieldsum.query.tables.intervals import (
    HEARD,
    INFINITY,
    TRUE,
    Depends,
    Noise,
    Term,
    Type,
    derived,
)

_FAR = 1e18
"""Stands in for infinity in a quantile, which would interpolate that to NaN."""
_SURELY_PRESENT, _LEAST_ABSENCE = 0.99, 0.1
"""A probe that may be absent at all gets so large a chance of it that a bound covers the event."""
_DEVIATIONS = "any_value(deviations)"
"""How many standard deviations make a bound at the confidence that was asked."""
_END_VARIANCES = 16
"""An end that is over four standard deviations out allows for a jump."""
_COUNT_SHARE = 0.6
"""Of those, for a count, whose chances are already taken at their worst."""
_ROUNDS = "(max(round) - min(round) + 1)"
"""A sensor's error may be the same in each of a group's rounds."""


def _where(condition: str) -> str:
    return "" if condition == TRUE.mid else f" FILTER (WHERE {condition})"


def _doubtful(rows: Term) -> str:
    return _where(f"{rows.high} AND {rows.low} IS NOT TRUE")


def _result(ends: tuple[str, str, str], of: Term, rows: Term) -> Term:
    term = derived(of.type, ends, of, rows, unit=of.unit)
    return replace(term, depends=Depends.AGGREGATE, columns=frozenset())


def _end_by_end(function: str, of: Term, rows: Term) -> tuple[str, str, str]:
    """`function` has {} for its argument."""
    low, mid, high = (
        function.format(end) + _where(condition)
        for end, condition in zip(of.ends, rows.ends, strict=True)
    )
    return low, mid, high


def count(what: str, rows: Term, unit: str) -> Term:
    """`what` is `*`, or DISTINCT and a column."""
    low, mid, high = (f"(count({what}){_where(end)})::DOUBLE" for end in rows.ends)
    if what == "*" and rows.chances:
        least, likely, most = rows.chances

        def furthest(chance: str, sign: str) -> str:
            spread = f"sqrt({_ROUNDS} * sum(0.25 - pow({chance} - 0.5, 2)))"
            return f"round(sum({chance}) {sign} {_COUNT_SHARE} * {_DEVIATIONS} * {spread})"

        low = f"greatest({furthest(least, '-')}, count(*){_where(f'{rows.low} AND heard')})::DOUBLE"
        high = f"least({furthest(most, '+')}, {high})"
        mid = f"round(avg({likely}) * count(*))"
    return _result((low, mid, high), replace(rows, type=Type.NUMBER, unit=unit), rows)


def exists(rows: Term) -> Term:
    low, mid, high = (f"bool_or({end})" for end in rows.ends)
    return _result((low, mid, high), rows, rows)


def _square(sql: str) -> str:
    """For what is worked out in every row, where `pow` is many times slower."""
    return f"{sql} * {sql}"


def _where_read(of: Term, rows: Term) -> Term:
    """Add to the doubt about the rows that an unheard probe may have given no reading."""
    if not of.noise or rows is HEARD:
        return rows
    return replace(rows, low=f"({rows.low} AND {of.noise.present} > {_SURELY_PRESENT})")


def _averaged_out(of: Term, noise: Noise, rows: Term, is_mean: bool) -> Term:
    """Bound a sum or a mean over sure rows, given which parts of their errors average out."""
    where, chance = _where(rows.mid), "" if rows is HEARD else f"{noise.present} * "

    def weighted(term: str) -> str:
        return f"sum({chance}{term}){where}"

    readings = weighted(f"({of.low} IS NOT NULL)::INT")
    estimate = f"{weighted(of.mid)} / nullif({weighted(f'({of.mid} IS NOT NULL)::INT')}, 0)"
    own, shared = weighted(_square(noise.sigma)), ""
    if chance:
        # A probe that turns out to have failed takes away its reading, or its distance from the
        # mean.
        centre = f"avg({of.mid}){where}" if is_mean else "0"
        least = f"{_LEAST_ABSENCE} * ({noise.present} <= {_SURELY_PRESENT})::INT"
        doubt = f"greatest(1 - {noise.present}, {least})"
        sums = (weighted(doubt + f" * {of.mid}" * power) for power in range(3))
        own += " + greatest({c} * ({c} * {} - 2 * {}) + {}, 0)".format(*sums, c=centre)
        shared = f" + pow({weighted(noise.shared)}, 2)"

    def furthest(firm: str, sign: str, end: str, pick: str) -> str:
        squared = f"pow({_DEVIATIONS}, 2) * ({_ROUNDS} * ({own}){shared})"
        plain = f"{'avg' if is_mean else 'sum'}({end}){where}"
        if chance:
            # With heavy tails a sum goes furthest when one term jumps, as far as its end allows.
            usual = f"{_END_VARIANCES} * ({_square(noise.sigma)} + {_square(noise.shared)})"
            jump = f"max({_square(f'({end} - {firm})')} - {usual}){where}"
            squared += f" + pow({_ROUNDS}, 2) * greatest({jump}, 0)"
            extreme = f"{'min' if sign == '-' else 'max'}({end}){where}" if is_mean else "NULL"
            plain = f"if(min({noise.present}){where} > {_SURELY_PRESENT}, {plain}, {extreme})"
        share = f" / nullif({readings}, 0)" * is_mean
        return f"{pick}({plain}, ({weighted(firm)} {sign} sqrt({squared})){share})"

    low = furthest(noise.floor, "-", of.low, "greatest")
    high = furthest(noise.ceiling, "+", of.high, "least")
    return _result((low, estimate if is_mean else f"{estimate} * {readings}", high), of, rows)


def total(of: Term, rows: Term) -> Term:
    if of.noise and rows.is_exact:
        return _averaged_out(of, of.noise, rows, is_mean=False)
    rows = _where_read(of, rows)
    low, mid, high = _end_by_end("sum({})", of, rows)
    if not rows.is_exact:
        low, high = (
            f"coalesce(sum({end}){_where(rows.low)}, 0) + "
            f"coalesce(sum({pick}({end}, 0)){_doubtful(rows)}, 0)"
            for end, pick in ((of.low, "least"), (of.high, "greatest"))
        )
        mid = f"coalesce({mid}, 0)"
    return _result((low, mid, high), of, rows)


def mean(of: Term, rows: Term) -> Term:
    """The mean is lowest either with no doubtful row, or with all of them at the lowest of any."""
    if of.noise and rows.is_exact:
        return _averaged_out(of, of.noise, rows, is_mean=True)
    low, mid, high = _end_by_end("avg({})", of, rows)

    def furthest(end: str, pick: str, extreme: str) -> str:
        sure, doubtful = _where(rows.low), _doubtful(rows)
        added = f"count({end}){doubtful} * {extreme}({end}){doubtful}"
        with_all = f"(coalesce(sum({end}){sure}, 0) + {added}) / count({end}){_where(rows.high)}"
        return f"{pick}(avg({end}){sure}, {with_all})"

    if not rows.is_exact:
        low, high = furthest(of.low, "least", "min"), furthest(of.high, "greatest", "max")
    return _result((low, mid, high), of, rows)


def maximum(of: Term, rows: Term) -> Term:
    rows = _where_read(of, rows)
    low, mid, high = _end_by_end("max({})", of, rows)
    if not rows.is_exact:
        low = f"coalesce({low}, min({of.low}){_where(rows.high)})"
    return _result((low, mid, high), of, rows)


def minimum(of: Term, rows: Term) -> Term:
    rows = _where_read(of, rows)
    low, mid, high = _end_by_end("min({})", of, replace(rows, low=rows.high, high=rows.low))
    if not rows.is_exact:
        high = f"coalesce({high}, max({of.high}){_where(rows.high)})"
    return _result((low, mid, high), of, rows)


def quantile(of: Term, rows: Term, share: float) -> Term:
    """Doubtful rows lower it most by all counting, and all lying below the rest."""
    function = f"quantile_cont({{}}, {share!r}::DOUBLE)"
    low, mid, high = _end_by_end(function, of, rows)

    def furthest(end: str, far: float, limit: str, extreme: str) -> str:
        pushed = f"CASE WHEN {rows.low} THEN {end} WHEN {end} IS NOT NULL THEN {far} END"
        possible = _where(rows.high)
        return f"{limit}({function.format(pushed)}{possible}, {extreme}({end}){possible})"

    if not rows.is_exact:
        low = furthest(of.low, -_FAR, "greatest", "min")
        high = furthest(of.high, _FAR, "least", "max")
    return _result((low, mid, high), of, rows)


def deviation(of: Term, rows: Term) -> Term:
    """The standard deviation is a norm of the centred values, so the triangle inequality holds."""
    mid = f"stddev_samp({of.mid}){_where(rows.mid)}"
    possible = _where(rows.high)
    if not rows.is_exact:
        span = f"max({of.high}){possible} - min({of.low}){possible}"
        return _result(("0", mid, f"({span}) / sqrt(2)"), of, rows)
    centre = f"stddev_samp(({of.low} + {of.high}) / 2){possible}"
    squares = f"sum(pow(({of.high} - {of.low}) / 2, 2)){possible}"
    reach = f"sqrt({squares} / nullif(count({of.low}){possible} - 1, 0))"
    low = f"{centre} - least({reach}, {centre})"
    return _result((mid,) * 3 if of.is_exact else (low, mid, f"{centre} + {reach}"), of, rows)


def at_peak(of: Term, height: Term, rows: Term, over_group: Callable[[str], str]) -> Term:
    """`of` in the row where `height` is greatest, which may be any that reaches the sure peak.

    `over_group` makes a column that gives every row an aggregate of its whole group.
    """
    peak = over_group(f"max({height.low}){_where(rows.low)}")
    rivals = _where(f"{rows.high} AND {height.high} >= coalesce({peak}, -{INFINITY})")
    likely = _where(f"{rows.mid} AND {height.mid} IS NOT NULL")
    mid = f"arg_max({of.mid}, ({height.mid}, -round)){likely}"
    ends = f"min({of.low}){rivals}", mid, f"max({of.high}){rivals}"
    if of.type is Type.TEXT:  # A word has no interval, so one that is in doubt gains a `?`.
        word = f"{mid} || CASE WHEN {ends[0]} = {ends[2]} THEN '' ELSE '?' END"
        ends = word, word, word
    return _result(ends, replace(of, channels=of.channels | height.channels), rows)
