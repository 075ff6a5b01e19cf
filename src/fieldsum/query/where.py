"""The WHERE clause of a plain aggregate: one region, and at most one threshold."""

import math
from dataclasses import dataclass, field
from typing import Any

from fieldsum.query.grammar import Kind, Node, suggest
from fieldsum.query.members import basin_names
from fieldsum.query.places import box_of, rings_of
from fieldsum.query.words import Words
from fieldsum.site import Channel


@dataclass
class Where:
    region: dict[str, Any] = field(default_factory=dict)
    """Fields of a `Query`."""
    over: tuple[Channel, float] | None = None


def plain_where(words: Words, conditions: list[Node]) -> Where | None:
    """None if some condition is of another kind, so that the statement needs a table."""
    where = Where()
    return where if all(_take(words, where, condition) for condition in conditions) else None


def _take(words: Words, where: Where, condition: Node) -> bool:
    match condition.text if condition.kind is Kind.CALL else "", condition.args:
        case "INSIDE", (shape,) if shape.is_call("BOX", "POLYGON"):
            key, read = ("box", box_of) if shape.text == "BOX" else ("polygon", rings_of)
            return bool(where.region.setdefault(key, found := read(words, shape)) == found)
        case "=" | "IN", (subject, name) if subject.is_name("BASIN") and name.kind is not Kind.CALL:
            return bool(where.region.setdefault("basin", basin := _basin(words, name)) == basin)
        case ">" | ">=" | "<" | "<=" as operator, (subject, limit) if limit.kind is Kind.NUMBER:
            if subject.is_name("ELEVATION", "ELEVATION_M"):
                _limit_elevation(where, operator, words.quantity(limit, "m"))
                return True
            channel = words.channel(subject)
            if channel and operator.startswith(">") and where.over is None:
                where.over = channel, _threshold(words, channel, operator, limit)
                return True
    return False


def _basin(words: Words, name: Node) -> str:
    known = basin_names(words.site)
    alike = [basin for basin in known if basin.casefold() == name.text.casefold()]
    if not alike:
        words.fail(name, f"no basin {name.text!r}", suggest(name.text, known))
    return name.text if name.text in alike else alike[0]


def _limit_elevation(where: Where, operator: str, limit: float) -> None:
    low, high = where.region.get("elevation_m", (None, None))
    # A query's range holds its lower limit and not its upper.
    limit = math.nextafter(limit, math.inf) if operator in (">", "<=") else limit
    if operator.startswith(">"):
        low = limit if low is None else max(low, limit)
    else:
        high = limit if high is None else min(high, limit)
    where.region["elevation_m"] = (low, high)


def _threshold(words: Words, channel: Channel, operator: str, limit: Node) -> float:
    threshold = words.quantity(limit, channel.unit)
    words.check_readable(limit, channel, threshold)
    if operator == ">":
        return threshold
    below = math.ceil(round((threshold - channel.min) / channel.step, 3)) - 1
    return round(channel.min + below * channel.step, 12)
