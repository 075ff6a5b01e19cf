"""A table's columns: what each is called, and how wide a bound it may have."""

import re
from collections.abc import Container, Iterable
from typing import Literal

from fieldsum.query.grammar import Kind, Node
from fieldsum.query.statements import Item
from fieldsum.query.table import Column
from fieldsum.query.tables.ambiguities import has_hundred
from fieldsum.query.tables.functions import standard_name
from fieldsum.query.tables.intervals import Depends, Term, Type
from fieldsum.query.tables.plan import Allowance, Output
from fieldsum.query.times import bucket_of
from fieldsum.query.words import Words
from fieldsum.site import Channel

# Default errors are shares of the channel's range, or of the members: journal/the-language.md.
_AVERAGE_ERROR, _LOCAL_ERROR = 1 / 60, 1 / 20
COUNT_ALLOWANCE = Allowance(least=1, each=0.015)

_OPERATORS = {"-": "minus", "+": "plus", "/": "per", ">": "over", "<": "under"}
_TYPES: dict[Type, Literal["number", "time"]] = {Type.NUMBER: "number", Type.TIME: "time"}
_LONGEST_NAME = 40


def default_error(channel: Channel, is_average: bool) -> float:
    share = _AVERAGE_ERROR if is_average else _LOCAL_ERROR
    return max(float(f"{share * (channel.max - channel.min):.1g}"), channel.step)


def column_of(words: Words, item: Item, term: Term, taken: Container[str], usual: str) -> Column:
    """`usual` is the name to give it unless it has an alias, or else nothing."""
    stem = name = item.alias.text if item.alias else usual or _name_for(words, item.node)
    number = 1
    while name in taken:
        number += 1
        name = f"{stem}_{number}"
    is_estimated = term.type in _TYPES and (Depends.AGGREGATE in term.depends or not term.is_exact)
    unit = "" if term.type is Type.TIME else term.unit
    return Column(name, _TYPES.get(term.type, "text"), unit, is_estimated)


def _name_for(words: Words, node: Node) -> str:
    """Such as avg_moisture: good as a heading, a key in JSON, and a column in pandas."""
    if channel := words.channel(node):
        return channel.name
    if bucket := bucket_of(words, node):
        return bucket.unit.lower() if bucket.multiple == 1 else "time"
    if node.kind in (Kind.NAME, Kind.QUOTED):
        return node.text.lower()
    if standard_name(node) in ("DISTANCE", "CASE"):
        return standard_name(node).lower()
    spelt = "".join(f" {_OPERATORS[c]} " if c in _OPERATORS else c for c in words.source(node))
    return "_".join(re.findall(r"\w+", spelt.lower()))[:_LONGEST_NAME].rstrip("_") or "column"


def default_allowance(words: Words, node: Node, term: Term) -> Allowance | None:
    """None where the language knows no scale for the number, as for a ratio or a time."""
    while standard_name(node) in ("ROUND", "FILTER") and node.args:
        node = node.args[0]
    function = standard_name(node)
    if function in ("COUNT", "COUNT DISTINCT"):
        return COUNT_ALLOWANCE
    is_per_count = any(n.is_call("/") and n.args[1].is_call("COUNT") for n in node.walk())
    if function == "PERCENT" or (is_per_count and has_hundred(node)):
        return Allowance(100 * COUNT_ALLOWANCE.each)
    channels = [c for c in words.site.channels if c.name in term.channels and c.unit == term.unit]
    if term.type is not Type.NUMBER or not channels:
        return None
    error = default_error(channels[0], function in ("AVG", "SUM"))
    return Allowance(0, error) if function == "SUM" else Allowance(error)


def unjudged_note(columns: Iterable[Output]) -> list[str]:
    """Say so if `ok` tells nothing about the width of a bound."""
    names = [
        output.column.name
        for output in columns
        if output.region.type is Type.NUMBER and not (output.allowance or output.region.is_exact)
    ]
    said = f"any bound on {', '.join(names)} counts as ok, unless you add ERROR WITHIN"
    return [said] if names else []


def asked_allowance(words: Words, error: Node, unit: str) -> Allowance:
    """What ERROR WITHIN allows a number in this unit."""
    is_share = unit in ("sensors", "readings", "rows") and error.unit and error.unit.text == "%"
    amount = words.quantity(error, "%" if is_share else unit)
    if amount <= 0:
        words.fail(error, "an error must be more than 0", "leave it out for the default")
    return Allowance(0, amount / 100) if is_share else Allowance(amount)
