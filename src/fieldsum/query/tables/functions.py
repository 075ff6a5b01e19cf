"""The functions of the language, under all the names that other SQL dialects give them."""

import re
from collections.abc import Callable
from dataclasses import replace

import numpy as np
import shapely

from fieldsum.query.grammar import Kind, Node, suggest
from fieldsum.query.members import inside_rings
from fieldsum.query.places import box_of, named_place, place_of, rings_of
from fieldsum.query.tables import aggregates, intervals
from fieldsum.query.tables.intervals import Depends, Term, Type
from fieldsum.query.tables.sources import advice_on
from fieldsum.query.tables.terms import Compiler
from fieldsum.query.times import TIME_COLUMNS
from fieldsum.units import HOUR_S

_SPELLINGS = {
    "AVG": "MEAN AVERAGE",
    "SUM": "TOTAL",
    "MAX": "MAXIMUM PEAK HIGHEST",
    "MIN": "MINIMUM LOWEST",
    "QUANTILE": "PERCENTILE PERCENTILE_CONT PERCENTILE_DISC QUANTILE_CONT APPROX_PERCENTILE",
    "STDDEV": "STDEV STD SD STDDEV_SAMP",
    "VARIANCE": "VAR VAR_SAMP",
    "RANGE": "SPREAD",
    "COUNT": "COUNT_IF COUNTIF",
    "PERCENT": "PERCENTAGE",
    "DURATION": "HOURS TIME_ABOVE",
    "ARG_MAX": "ARGMAX MAX_BY",
    "ARG_MIN": "ARGMIN MIN_BY",
    "TIME_OF_MAX": "PEAK_TIME TIME_OF_PEAK",
    "CHANGE": "RISE DELTA DIFF DIFFERENCE INCREASE",
    "FALL": "DROP DECREASE",
    "RATE": "RATE_OF_CHANGE RATE_OF_RISE SLOPE TREND DERIVATIVE",
    "LAG": "PREVIOUS",
    "LAST": "LATEST",
    "DISTANCE": "ST_DISTANCE DIST DISTANCE_TO DISTANCE_FROM",
    "EXTRACT": "DATE_PART",
    "IF": "IIF",
    "LOWER": "UPPER TRIM",
}
_STANDARD = {other: name for name, others in _SPELLINGS.items() for other in others.split()}
_PLAIN_AGGREGATES: dict[str, Callable[[Term, Term], Term]] = {
    "AVG": aggregates.mean,
    "SUM": aggregates.total,
    "MAX": aggregates.maximum,
    "MIN": aggregates.minimum,
    "STDDEV": aggregates.deviation,
}
_USAGE = {
    "AVG": "AVG(level)", "SUM": "SUM(level)", "MAX": "MAX(level)", "MIN": "MIN(level)",
    "MEDIAN": "MEDIAN(level)", "QUANTILE": "QUANTILE(level, 0.9)", "STDDEV": "STDDEV(level)",
    "VARIANCE": "VARIANCE(level)", "RANGE": "RANGE(level)", "COUNT": "COUNT(*)",
    "PERCENT": "PERCENT(level > 2)", "DURATION": "DURATION(level > 2)",
    "TIME_OF_MAX": "TIME_OF_MAX(level)", "TIME_OF_MIN": "TIME_OF_MIN(level)",
    "ARG_MAX": "ARG_MAX(time, level)", "ARG_MIN": "ARG_MIN(time, level)",
    "FIRST": "FIRST(level)", "LAST": "LAST(level)", "CHANGE": "CHANGE(level, 1 HOUR)",
    "FALL": "FALL(level, 1 HOUR)", "RATE": "RATE(level, 1 HOUR)", "LAG": "LAG(level, 1 HOUR)",
    "DISTANCE": "DISTANCE(longitude, latitude)", "ABS": "ABS(x)", "ROUND": "ROUND(x, 2)",
    "GREATEST": "GREATEST(x, y)", "LEAST": "LEAST(x, y)", "COALESCE": "COALESCE(flood_stage, 2)",
    "IF": "IF(level > 2, 1, 0)", "EXTRACT": "EXTRACT(HOUR FROM time)", "HAS": "HAS(level)",
}  # fmt: skip
LOOKING_BACK = ("CHANGE", "FALL", "RATE", "LAG")


def standard_name(node: Node) -> str:
    """The function that a node calls, or nothing if it calls none."""
    return _STANDARD.get(node.text, node.text) if node.kind is Kind.CALL else ""


def call(compiler: Compiler, node: Node) -> Term:
    name = standard_name(node)
    for family in (_aggregate, _count, _peak, _looking_back, _of_place, _of_numbers):
        if found := family(compiler, node, name):
            return found
    if name == "MAP":
        hint = "write SELECT MAP(channel, 2 KM) FROM sensors, with WHERE on basin, box or elevation"
        compiler.words.fail(node, "a map is selected alone, and for single rounds", hint)
    if name in _USAGE:
        compiler.words.fail(node, f"{name} takes other arguments", f"write it as {_USAGE[name]}")
    word = replace(node, end=node.start + len(node.text.split()[0]))
    hint = advice_on(node.text) or suggest(node.text, _USAGE, quote="", most=len(_USAGE))
    compiler.words.fail(word, f"no function {node.text!r}", hint)


def _operand(compiler: Compiler, node: Node, times_too: bool = False) -> Term:
    term = compiler.term(node)
    if Depends.AGGREGATE in term.depends:
        hint = "write one, with GROUP BY, ORDER BY and LIMIT to pick among groups"
        compiler.words.fail(node, "an aggregate cannot be taken of another", hint)
    return term if times_too and term.type is Type.TIME else compiler.number(node)


def _only_where(compiler: Compiler, condition: Node) -> Compiler:
    if Depends.AGGREGATE in (term := compiler.condition(condition)).depends:
        compiler.words.fail(condition, "an aggregate cannot pick rows", "put this in HAVING")
    return replace(compiler, rows=intervals.all_of([compiler.rows, term]))


def _aggregate(compiler: Compiler, node: Node, name: str) -> Term | None:
    rows, args = compiler.rows, node.args
    if len(args) == 1 and args[0].is_call("CASE") and args[0].args[2].is_name("NULL"):
        test, value, _ = args[0].args
        return _only_where(compiler, test).term(node.call(node.text, value))
    match name, args:
        case "FILTER", (inner, condition):
            return _only_where(compiler, condition).term(inner)
        case "MAX", (arg,) if arg.is_name(*TIME_COLUMNS) and not compiler.is_of_channels:
            return aggregates.maximum(compiler.term(arg.name("last_heard")), rows)
        case _, (arg,) if re.fullmatch(r"P[0-9]{2}", name):
            return aggregates.quantile(_operand(compiler, arg), rows, int(name[1:]) / 100)
        case _, (arg,) if name in _PLAIN_AGGREGATES:
            return _PLAIN_AGGREGATES[name](_operand(compiler, arg, name in ("MIN", "MAX")), rows)
        case "MEDIAN", (arg,):
            return aggregates.quantile(_operand(compiler, arg), rows, 0.5)
        case "QUANTILE", (arg, share):
            arg, share = (share, arg) if arg.kind is Kind.NUMBER else (arg, share)
            return aggregates.quantile(
                _operand(compiler, arg), rows, compiler.words.quantile(share)
            )
        case "VARIANCE", (arg,):
            deviation = aggregates.deviation(_operand(compiler, arg), rows)
            return replace(intervals.increasing("pow({}, 2)".format, deviation), unit="")
        case "RANGE", (arg,):
            return compiler.term(node.call("-", node.call("MAX", arg), node.call("MIN", arg)))
    return None


def _count(compiler: Compiler, node: Node, name: str) -> Term | None:
    rows, star = compiler.rows, Node(Kind.SYMBOL, "*")
    match name, node.args or (star,):
        case "COUNT", (arg,) if arg == star:
            if compiler.is_of_arrivals:
                rows = intervals.all_of([rows, compiler.term(node.name("heard"))])
            return aggregates.count(compiler.counting[0], rows, compiler.counting[1])
        case "COUNT", (arg,):
            term = compiler.term(arg)
            if term.type is Type.CONDITION or Depends.AGGREGATE in term.depends:
                return _only_where(compiler, arg).term(node.call("COUNT"))
            test = f"{term.high} IS NOT NULL"
            if compiler.words.channel(arg) and rows.is_exact and not compiler.counts_unheard:
                test += " AND heard"  # As for IS NULL, an estimate is not a reading.
            present = intervals.derived(Type.CONDITION, [test] * 3, term)
            return replace(compiler, rows=intervals.all_of([rows, present])).term(
                node.call("COUNT")
            )
        case "COUNT DISTINCT", (arg,):
            term = compiler.term(arg)
            if term.depends & (Depends.READINGS | Depends.AGGREGATE):
                hint = "count a label, as in COUNT(DISTINCT basin)"
                compiler.words.fail(arg, "readings are not known well enough to tell apart", hint)
            return aggregates.count(f"DISTINCT {term.mid}", rows, "")
        case "PERCENT", (arg,) if arg != star:
            share = aggregates.mean(_operand(compiler, arg), rows)
            return replace(intervals.multiply(share, intervals.number(100)), unit="%")
        case "DURATION", (arg,):
            rows = rows if arg == star else _only_where(compiler, arg).rows
            round_h = intervals.number(compiler.words.site.round_s / HOUR_S)
            hours = intervals.multiply(aggregates.count("DISTINCT round", rows, ""), round_h)
            return replace(hours, unit="h")
    return None


def _peak(compiler: Compiler, node: Node, name: str) -> Term | None:
    time = node.name("time")
    match name, node.args:
        case "TIME_OF_MAX" | "TIME_OF_MIN", (height,):
            of = time
        case "ARG_MAX" | "ARG_MIN", (of, height):
            pass
        case "FIRST" | "LAST", (of,) if of.kind is not Kind.NUMBER:
            height = time
        case _:
            return None
    rising = _operand(compiler, height, times_too=True)
    if name.endswith(("MIN", "FIRST")):
        rising = intervals.subtract(intervals.number(0), rising)
    found = compiler.term(of)
    if found.type is not Type.TEXT or found.depends != Depends.SENSOR:
        found = _operand(compiler, of, times_too=True)
    return aggregates.at_peak(found, rising, compiler.rows, compiler.sources.window)


def _looking_back(compiler: Compiler, node: Node, name: str) -> Term | None:
    words = compiler.words
    if name not in LOOKING_BACK or len(node.args) not in (1, 2):
        return None
    subject, span = (*node.args, compiler.look_back)[:2]
    if standard_name(subject) in _PLAIN_AGGREGATES and len(subject.args) == 1 and name != "RATE":
        earlier = subject.call(subject.text, node.call("LAG", subject.args[0], span))
        sides = {"LAG": None, "CHANGE": (subject, earlier), "FALL": (earlier, subject)}[name]
        return compiler.term(node.call("-", *sides) if sides else earlier)
    if name == "LAG" and span.kind is Kind.NUMBER and span.unit is None:
        span = replace(span, unit=span.name("ROUNDS"))
    if (channel := words.channel(subject)) is None:
        compiler.term(subject)
        example = f"AVG({name}({words.site.channels[-1].name}, 1 HOUR))"
        words.fail(subject, f"{name} takes a channel", f"put any aggregate outside it: {example}")
    lag = words.whole_rounds(span)
    before = compiler.sources.reading(channel, lag)
    if name == "LAG":
        return before
    now = compiler.sources.reading(channel)
    change = intervals.subtract(*((before, now) if name == "FALL" else (now, before)))
    if name != "RATE":
        return change
    hours = intervals.number(lag * words.site.round_s / HOUR_S)
    return replace(intervals.divide(change, hours), unit=f"{channel.unit}/h")


def _of_place(compiler: Compiler, node: Node, name: str) -> Term | None:
    words, of_sensor = compiler.words, compiler.sources.of_sensor
    match name, node.args:
        case "DISTANCE", args:
            place = place_of(words, node, args)
            return of_sensor(
                place,
                lambda s: np.asarray(shapely.distance(place, shapely.points(s.x_m, s.y_m))),
                "m",
            )
        case "ST_DWITHIN", (radius, *args) if radius.unit and args:
            return compiler.term(node.call("<=", node.call("DISTANCE", *args), radius))
        case "ST_DWITHIN", (*args, radius):
            return compiler.term(node.call("<=", node.call("DISTANCE", *args), radius))
        case "INSIDE", (shape,) if shape.is_call("BOX"):
            x0, y0, x1, y1 = box_of(words, shape)
            return of_sensor(
                shape, lambda s: (x0 <= s.x_m) & (s.x_m < x1) & (y0 <= s.y_m) & (s.y_m < y1)
            )
        case "INSIDE", (shape,) if shape.is_call("POLYGON"):
            return of_sensor(shape, lambda s: inside_rings(rings_of(words, shape), s.x_m, s.y_m))
        case "INSIDE", (shape,) if shape.kind in (Kind.TEXT, Kind.QUOTED):
            area = named_place(words, shape)
            return of_sensor(shape, lambda s: np.asarray(shapely.intersects_xy(area, s.x_m, s.y_m)))
        case "INSIDE", _:
            hint = "write INSIDE BOX(west, south, east, north), POLYGON('geojson') or 'a place'"
            words.fail(node, "this is not an area", hint)
        case "HAS", (arg,) if channel := words.channel(arg.name(arg.text)):
            return of_sensor(channel, lambda site: site.carries[channel.name])
        case "LAST", _:
            hint = "put it at the end of the statement, or join it to the rest of WHERE with AND"
            words.fail(node, "a period applies to the whole statement", hint)
    return None


def _of_numbers(compiler: Compiler, node: Node, name: str) -> Term | None:
    match name, node.args:
        case "ABS", (arg,):
            return intervals.absolute(compiler.number(arg))
        case "ROUND", (arg, *rest) if len(rest) < 2:
            places = compiler.words.number(rest[0]) if rest else 0
            return intervals.rounded(compiler.number(arg), int(min(max(places, -9), 9)))
        case "FLOOR" | "CEIL", (arg,):
            return intervals.increasing(f"{name}({{}})".format, compiler.number(arg))
        case "GREATEST" | "LEAST" | "COALESCE", args if args:
            terms = [compiler.number(arg) for arg in args]
            return intervals.increasing(lambda *ends: f"{name}({', '.join(ends)})", *terms)
        case "NULLIF", (arg, zero) if zero.text == "0":  # Division by zero gives NULL anyway.
            return compiler.number(arg)
        case "IF", args if len(args) == 3:
            return compiler.term(node.call("CASE", *args))
        case "LOWER", (arg,):  # Text is compared without regard to case anyway.
            return compiler.term(arg)
        case "EXTRACT", (field, *_):
            field_name = field.text.upper()
            return compiler.sources.calendar_field(field_name) or compiler.term(
                field.name(field_name)
            )
        case "HOUR" | "MINUTE", (_,):
            return compiler.sources.calendar_field(name)
    return None
