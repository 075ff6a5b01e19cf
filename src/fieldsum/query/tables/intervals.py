"""Interval arithmetic (Moore, 1966), written as SQL.

A condition is an interval too, in which false is less than true: its low end says that it surely
holds, and its high end that it possibly does. A probe that is not fitted is NULL at both ends. A
reading with no basis for an estimate has NULL as that.

Errors that average out would make the ends of a sum or a count far too wide. So a reading also has
its `Noise`, which adding and subtracting keep, and which gives a comparison its `chances`.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from enum import Enum, Flag, auto
from functools import reduce
from operator import or_
from typing import NamedTuple

SLACK = 1e-9
"""Numbers closer than this are equal. In floating point, 2.2 - 2.0 is over 0.2."""
INFINITY = "'inf'::DOUBLE"
SHAPE_DEVIATIONS, SHARED_DEVIATIONS = 0.25, 2.0
"""Only the size of a prediction's error is known, and not its shape, as against a weir's crest.
So a chance is bounded by moving the prediction so far: journal/one-evaluator.md."""
_LOGISTIC_SCALE = 0.588
"""The logistic distribution with this scale is within 1% of the normal, and has heavier tails."""


class Type(Enum):
    NUMBER = auto()
    TEXT = auto()
    CONDITION = auto()
    TIME = auto()
    """Seconds since the site's start."""


class Depends(Flag):
    NOTHING = 0
    SENSOR = auto()
    ROUND = auto()
    READINGS = auto()
    AGGREGATE = auto()


class Noise(NamedTuple):
    """A number is from `floor` to `ceiling`, plus two errors of mean 0. See `recovery.field`."""

    floor: str
    ceiling: str
    sigma: str = "0"
    shared: str = "0"
    present: str = "1"
    """The chance that there is such a number at all."""


@dataclass(frozen=True)
class Term:
    """A compiled expression."""

    type: Type
    low: str
    mid: str
    high: str
    unit: str = ""
    depends: Depends = Depends.NOTHING
    columns: frozenset[str] = frozenset()
    """Those that it uses outside any aggregate."""
    channels: frozenset[str] = frozenset()
    noise: Noise | None = None
    chances: tuple[str, str, str] | None = None
    """That a condition holds: the least, the estimate, and the most. The ends are never NULL."""

    @property
    def is_exact(self) -> bool:
        return self.low == self.high

    @property
    def ends(self) -> tuple[str, str, str]:
        return self.low, self.mid, self.high


def exact(type_: Type, sql: str, unit: str = "") -> Term:
    return Term(type_, sql, sql, sql, unit)


def number(value: float, unit: str = "") -> Term:
    return exact(Type.NUMBER, f"({float(value)!r})::DOUBLE", unit)


def text(value: str) -> Term:
    printable = "".join(filter(str.isprintable, value))
    return exact(Type.TEXT, "'{}'".format(printable.replace("'", "''")))


TRUE, HEARD = exact(Type.CONDITION, "true"), exact(Type.CONDITION, "heard")


def derived(type_: Type, ends: Iterable[str], *parts: Term, unit: str = "") -> Term:
    """A term that depends on all that its parts do."""
    low, mid, high = (f"({end})" for end in ends)
    return Term(
        type_,
        low,
        mid,
        high,
        unit,
        reduce(or_, (part.depends for part in parts)),
        frozenset().union(*(part.columns for part in parts)),
        frozenset().union(*(part.channels for part in parts)),
    )


def increasing(write: Callable[..., str], *parts: Term, type_: Type | None = None) -> Term:
    """A function that never falls when an argument rises, so that ends map to ends."""
    ends = (write(*each) for each in zip(*(part.ends for part in parts), strict=True))
    unit = next((part.unit for part in parts if part.unit), "")
    return derived(type_ or parts[0].type, ends, *parts, unit=unit)


def _mirrored(term: Term) -> Term:
    return replace(term, low=term.high, high=term.low)


def add(a: Term, b: Term) -> Term:
    return replace(increasing("{} + {}".format, a, b), noise=_summed_noise(a, "+", b))


def subtract(a: Term, b: Term) -> Term:
    return replace(increasing("{} - {}".format, a, _mirrored(b)), noise=_summed_noise(a, "-", b))


def _summed_noise(a: Term, sign: str, b: Term) -> Noise | None:
    """Add the standard deviations, which is safe however one sensor's two errors are related."""
    if not (a.noise or b.noise):
        return None
    left, right = (term.noise or Noise(term.low, term.high) for term in (a, b))
    if sign == "-":
        right = right._replace(floor=right.ceiling, ceiling=right.floor)
    parts = zip(left, (sign, sign, "+", "+", "*"), right, Noise("0", "0"), strict=True)
    return Noise(*(x if y == neutral else f"({x} {op} {y})" for x, op, y, neutral in parts))


def multiply(a: Term, b: Term) -> Term:
    return _by_corners(a, "*", b)


def divide(a: Term, b: Term) -> Term:
    """Unbounded if the divisor may be zero, and NULL if it is."""
    quotient = _by_corners(a, "/", increasing("nullif({}, 0)".format, b))
    if b.is_exact:
        return quotient
    guarded = f"CASE WHEN {b.low} <= 0 AND {b.high} >= 0 THEN {{}}{INFINITY} ELSE {{}} END"
    low, high = guarded.format("-", quotient.low), guarded.format("", quotient.high)
    return derived(Type.NUMBER, (low, quotient.mid, high), a, b)


def _by_corners(a: Term, operator: str, b: Term) -> Term:
    corners = sorted({f"{x} {operator} {y}" for x in (a.low, a.high) for y in (b.low, b.high)})
    low, high = (f"{pick}({', '.join(corners)})" for pick in ("least", "greatest"))
    mid = f"{a.mid} {operator} {b.mid}"
    return derived(Type.NUMBER, (low, mid, high) if len(corners) > 1 else [mid] * 3, a, b)


def absolute(a: Term) -> Term:
    if a.is_exact:
        return increasing("abs({})".format, a)
    low = f"CASE WHEN {a.low} IS NOT NULL THEN greatest({a.low}, -{a.high}, 0) END"
    ends = low, f"abs({a.mid})", f"greatest(-{a.low}, {a.high})"
    return derived(Type.NUMBER, ends, a, unit=a.unit)


def rounded(a: Term, places: int) -> Term:
    """The ends are rounded outwards, so that they hold the value before rounding as well."""
    if a.is_exact:
        return increasing(f"round({{}}, {places})".format, a)
    scale = 10.0**places
    low = f"floor({a.low} * {scale} + {SLACK}) / {scale}"
    high = f"ceil({a.high} * {scale} - {SLACK}) / {scale}"
    return derived(Type.NUMBER, (low, f"round({a.mid}, {places})", high), a, unit=a.unit)


def compare(a: Term, operator: str, b: Term) -> Term:
    match operator:
        case ">" | ">=":
            margin = SLACK if operator == ">" else -SLACK
            lead = subtract(a, b)
            over = increasing(f"{{}} > {margin}".format, lead, type_=Type.CONDITION)
            return replace(over, chances=lead.noise and _chances_over(over, lead, lead.noise))
        case "<" | "<=":
            return compare(b, operator.replace("<", ">"), a)
        case "=":
            return all_of([compare(a, ">=", b), compare(b, ">=", a)])
    return negated(compare(a, "=", b))


def _chances_over(over: Term, lead: Term, noise: Noise) -> tuple[str, str, str]:
    """Bound the chance that `lead` is over 0. A heard reading's ends are all that is assumed."""
    size = f"sqrt(pow({noise.sigma}, 2) + pow({noise.shared}, 2))"
    shift = f"({SHAPE_DEVIATIONS} * {size} + {SHARED_DEVIATIONS} * {noise.shared})"

    def chance(mean: str, end: str, limit: str = "{}") -> str:
        logistic = f"(1 + tanh(({mean}) / ({2 * _LOGISTIC_SCALE} * {size} + {SLACK}))) / 2"
        logistic = limit.format(logistic)
        doubt = (
            f"WHEN heard OR {over.low} THEN ({end} IS TRUE)::INT WHEN {over.high} THEN {logistic}"
        )
        return f"(coalesce({noise.present}, 0) * CASE {doubt} ELSE 0 END)"

    def at_end(firm: str, end: str) -> str:
        """A bias may also be a small chance of lying at the end, as for one of a lost branch."""
        return f"least(abs({firm} - {lead.mid}) / (abs({end} - {lead.mid}) + {SLACK}), 1)"

    below, above = at_end(noise.floor, lead.low), at_end(noise.ceiling, lead.high)
    return (
        chance(f"{noise.floor} - {shift}", over.low, f"least({{}}, 1 - {below})"),
        chance(lead.mid, f"coalesce({over.mid}, {over.low})"),
        chance(f"{noise.ceiling} + {shift}", over.high, f"greatest({{}}, {above})"),
    )


def all_of(conditions: list[Term]) -> Term:
    """The chances follow Fréchet's inequalities, which hold however the conditions are related."""
    conditions = [condition for condition in conditions if condition is not TRUE]
    if len(conditions) < 2:
        return conditions[0] if conditions else TRUE
    both = increasing(lambda *ends: " AND ".join(ends), *conditions)
    if HEARD in conditions or not any(condition.chances for condition in conditions):
        return both
    each = (c.chances or [f"({end} IS TRUE)::INT" for end in c.ends] for c in conditions)
    least, likely, most = zip(*each, strict=True)
    low = f"greatest({' + '.join(least)} - {len(conditions) - 1}, 0)"
    return replace(both, chances=(low, f"({' * '.join(likely)})", f"least({', '.join(most)})"))


def any_of(conditions: list[Term]) -> Term:
    return increasing(lambda *ends: " OR ".join(ends), *conditions)


def negated(condition: Term) -> Term:
    return increasing("NOT {}".format, _mirrored(condition))


def as_number(condition: Term) -> Term:
    """1 where it holds, and 0 elsewhere."""
    return replace(increasing("{}::INT::DOUBLE".format, condition, type_=Type.NUMBER), unit="")


def choose(test: Term, then: Term, otherwise: Term) -> Term:
    """Where the test could go either way, a number spans both outcomes and a word gains a `?`."""
    mid = f"CASE WHEN {test.mid} THEN {then.mid} ELSE {otherwise.mid} END"
    if then.type is Type.TEXT:
        doubted = (
            f"CASE WHEN {test.low} <> {test.high} THEN rtrim({mid}, '?') || '?' ELSE {mid} END"
        )
        return derived(Type.TEXT, [mid if test.is_exact else doubted] * 3, test, then, otherwise)

    def end(pick: str, one: str, other: str) -> str:
        doubt = "" if test.is_exact else f"WHEN {test.high} THEN {pick}({one}, {other}) "
        return f"CASE WHEN {test.low} THEN {one} {doubt}ELSE {other} END"

    ends = end("least", then.low, otherwise.low), mid, end("greatest", then.high, otherwise.high)
    return derived(then.type, ends, test, then, otherwise, unit=then.unit or otherwise.unit)


def in_words(condition: Term) -> Term:
    """For a condition that is selected."""
    low, mid, high = condition.ends
    sql = (
        f"CASE WHEN {low} THEN 'yes' WHEN {mid} THEN 'probably' WHEN {high} THEN 'possibly' "
        f"WHEN NOT {high} THEN 'no' END"
    )
    return derived(Type.TEXT, [sql] * 3, condition)
