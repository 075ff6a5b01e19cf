"""The meaning of a statement's smallest parts: channels, numbers with units, and durations."""

import math
import re
from collections.abc import Mapping
from typing import NoReturn

from shapely import Geometry

from fieldsum.query.expressions import as_duration
from fieldsum.query.grammar import KEYWORDS, Kind, Node, Token, closest, fail, suggest
from fieldsum.query.units import METRES, SECONDS, ratio, spoken, standard
from fieldsum.site import Channel, Site
from fieldsum.units import YEAR_S

Places = Mapping[str, Geometry]
"""The named features of the site's map layers, in its metres."""

MOST_WORK = 10_000
"""In expressions compiled, which is a few tenths of a second."""
_LARGEST = 1e12
_CENTURY_S = 100 * YEAR_S
_DECORATED = re.compile(r"(?:water_?|soil_?|river_|current_|latest_)*(.+?)(?:_m|_pct|_percent)?")
"""A channel's name as people write it: water_level and level_m are both `level`."""


class Words:
    """Reads the parts of one statement against one site."""

    def __init__(self, text: str, site: Site, now_round: int, places: Places) -> None:
        self.text, self.site, self.now_round, self.places = text, site, now_round, places
        self._work = 0

    def spend(self, part: Node, work: int = 1) -> None:
        """Count the work of compiling, and stop a statement before it can keep others waiting."""
        self._work += work
        if self._work > MOST_WORK:
            self.fail(part, "this statement is too large", "split it into several")

    def fail(self, part: Node | Token, problem: str, hint: str) -> NoReturn:
        fail(self.text, part, problem, hint)

    def source(self, node: Node) -> str:
        return " ".join(self.text[node.start : node.end].split())

    def channel(self, node: Node) -> Channel | None:
        if node.kind not in (Kind.NAME, Kind.QUOTED):
            return None
        folded = node.text.casefold()
        channels = {c.name.casefold(): c for c in self.site.channels}
        channels |= {c.name: c for c in self.site.channels}
        if found := channels.get(node.text) or channels.get(folded):
            return found
        bare = _DECORATED.fullmatch(folded)
        is_attribute = folded in map(str.casefold, self.site.attributes)
        return channels.get(bare[1]) if bare and not is_attribute else None

    def number(self, node: Node, times: float = 1.0) -> float:
        try:
            number = float(node.text if node.kind in (Kind.NUMBER, Kind.TEXT) else "") * times
        except ValueError:
            self.fail(node, "expected a number", "write one, such as 2")
        if not abs(number) < _LARGEST:
            self.fail(node, "this number is too large", f"keep it under {_LARGEST / times:g}")
        return float(f"{number:.14g}")

    def quantity(self, node: Node, unit: str) -> float:
        """A number in `unit`, converted from its own if it has one."""
        if node.unit is None:
            return self.number(node)
        if (times := ratio(node.unit.text, unit)) is None:
            is_length = standard(unit.partition("/")[0]) in METRES
            usual = f"use {unit}" + ", or another length such as cm" * is_length
            self.wrong_unit(node.unit, usual if unit else "give the number alone")
        return self.number(node, times)

    def wrong_unit(self, unit: Node, hint: str) -> NoReturn:
        """A misspelt keyword after a number is first taken for its unit."""
        if meant := closest(unit.text, KEYWORDS, 0.8):
            hint = f"did you mean {meant}?"
        self.fail(unit, f"{unit.text!r} is not a unit that fits here", hint)

    def share(self, node: Node) -> float:
        """95% or 0.95."""
        share = round(self.quantity(node, "%") / (100 if node.unit else 1), 12)
        if not 0 <= share <= 1:
            bare = node.unit is None and 1 < share <= 100
            hint = f"did you mean {share:g}%?" if bare else "give from 0% to 100%"
            self.fail(node, "this is not a share", hint)
        return share

    def quantile(self, node: Node) -> float:
        """0.9, 90% or 90."""
        is_percentile = node.unit is None and 1 < self.number(node) <= 100
        return self.number(node, 0.01) if is_percentile else self.share(node)

    def seconds(self, duration: Node) -> float:
        duration = as_duration(duration) or duration
        if duration.kind is not Kind.NUMBER or duration.unit is None:
            self.fail(duration, "expected a length of time", "write one such as 2 HOURS or 7 DAYS")
        sizes, unit = {**SECONDS, "ROUND": self.site.round_s}, standard(duration.unit.text)
        unit = "MINUTE" if unit == "M" else unit
        if unit == "NIGHT":
            hint = "write WHERE time BETWEEN 'yesterday 18:00' AND 'today 06:00'"
            self.fail(duration.unit, "a night has no set hours", hint)
        if unit not in sizes:
            hint = suggest(duration.unit.text, [f"{name}S" for name in sizes], quote="")
            self.fail(duration.unit, f"no unit of time {duration.unit.text!r}", hint)
        if (count := self.number(duration)) <= 0:
            self.fail(duration, "a length of time must be more than 0", "try 1")
        if count * sizes[unit] > _CENTURY_S:
            self.fail(duration, "this is more than a century", "give a shorter time")
        return count * sizes[unit]

    def whole_rounds(self, duration: Node) -> int:
        rounds = self.seconds(duration) / self.site.round_s
        nearest = max(1, round(rounds))
        if not math.isclose(rounds, nearest):
            self.fail(
                duration,
                f"sensors report in rounds of {spoken(self.site.round_s).lower()}",
                f"did you mean {spoken(nearest * self.site.round_s)}?",
            )
        return nearest

    def check_readable(self, node: Node, channel: Channel, threshold: float) -> None:
        if not channel.min <= threshold <= channel.max:
            reads = f"{channel.name} reads from {channel.min:g} to {channel.max:g} {channel.unit}"
            self.fail(node, "no probe can read this", reads)
