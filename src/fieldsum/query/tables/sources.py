"""The columns that a statement can name, and a record of those that it does.

What depends only on the sensor, or only on the round, is worked out here in numpy, once for each.
DuckDB joins those two small tables to the readings.
"""

import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fieldsum.query.grammar import Kind, Node, closest
from fieldsum.query.tables.intervals import Depends, Noise, Term, Type
from fieldsum.query.times import TIME_COLUMNS, Bucket, Seconds, local_times
from fieldsum.query.words import Words
from fieldsum.site import Channel, Site
from fieldsum.site.globe import UnknownCrsError, to_degrees

OfSite = Callable[[Site], NDArray[Any]]
"""Gives a column by node id, from the site of whichever round is being read."""

_SPELLINGS = {
    "gauge": "name", "gauges": "name", "station": "name", "sensor": "name", "node": "name",
    "names": "name", "catchment": "basin", "elevation_m": "elevation", "altitude": "elevation",
    "x_m": "x", "y_m": "y", "lon": "longitude", "lng": "longitude", "lat": "latitude",
    "last_seen": "last_heard", "last_report": "last_heard", "last_reported": "last_heard",
    "last_reading": "last_heard", "last_update": "last_heard", "reporting": "heard",
    "online": "heard", "offline": "silent",
}  # fmt: skip
_OF_SILENCE = ("heard", "silent", "last_heard")
_COLUMN_WORK = 150
"""A column by sensor costs about as much as compiling so many expressions."""
_PREFIXES = ("gauge_", "station_", "sensor_", "node_")
_RISING = "write CHANGE(level, 1 HOUR) > 10 CM for a rise, or FALL(level, 1 HOUR) > 10 CM"
_ELSEWHERE = {
    "battery": "batteries are on the console's Network page, and at /v1/network",
    "hops": "routes are on the console's Network page, and at /v1/network",
    "status": "write WHERE NOT heard for sensors that are silent",
    "flood": "compare a level with its limit, as in level > flood_stage",
    "rising": _RISING,
    "falling": _RISING,
    "forecast": "there are no forecasts; RATE(level, 1 HOUR) gives the present rate of rise",
}
_CALENDAR_FIELDS = {
    "HOUR": "hour",
    "MINUTE": "minute",
    "DOW": "dayofweek",
    "DOY": "dayofyear",
    "MONTH": "month",
    "YEAR": "year",
}


def is_about_silence(node: Node) -> bool:
    name = node.text.casefold()
    return node.kind is Kind.NAME and _SPELLINGS.get(name, name) in _OF_SILENCE


def advice_on(word: str) -> str | None:
    """What to write instead of a word that is no column or function, if it is a common one."""
    return next((hint for known, hint in _ELSEWHERE.items() if known in word.casefold()), None)


class Reading(NamedTuple):
    """A channel's reading, `lag` rounds before the row's own."""

    channel: Channel
    number: int
    lag: int

    def column(self, end: str) -> str:
        return f"r{self.number}_{self.lag}_{end}"


class Sources:
    def __init__(self, words: Words) -> None:
        self._words, self.site, self.text = words, words.site, words.text
        self.by_sensor: dict[str, OfSite] = {}
        self.by_round: dict[str, Callable[[Seconds], NDArray[Any]]] = {}
        """Each is a function of the rounds' times."""
        self.buckets: dict[str, Bucket] = {}
        self.readings: list[Reading] = []
        self.over_group: dict[str, str] = {}
        self.uses_silence = False
        self._known: dict[object, Term] = {}
        self._labels: dict[str, dict[str, str]] = {}

    def column(self, node: Node) -> Term | None:
        """What a name stands for, or None if it is not a column."""
        if channel := self._words.channel(node):
            return self.reading(channel)
        name = node.text.casefold()
        for attribute in self.site.attributes:
            if re.sub("[ _]", "", attribute.casefold()) == re.sub("[ _]", "", name):
                return self.of_sensor(attribute, partial(_attribute, attribute))
        if node.is_name(*TIME_COLUMNS):
            return self.time()
        for prefix in _PREFIXES:
            name = name.removeprefix(prefix)
        name = {"basin_name": "basin", "basin_id": "basin"}.get(name) or _SPELLINGS.get(name, name)
        if name in _OF_SILENCE:
            return self._silence(name)
        if name == "round":
            return self.of_round(name, Type.NUMBER, lambda time_s: time_s / self.site.round_s)
        if (make := _BUILT_IN.get(name)) is None:
            return None
        return self.of_sensor(name, make, "m" if name in ("elevation", "x", "y") else "")

    def why_unknown(self, name: str) -> str:
        known = [channel.name for channel in self.site.channels]
        known += ["name", "basin", *self.site.attributes, "elevation", "time", "heard"]
        others = ["id", "last_heard", "longitude", "latitude", "x", "y", "channels"]
        words = name.casefold().split("_")
        near = closest(name, known + others, 0.75)
        near = near or next((k for k in known if "_" in k and k.split("_")[0] in words), None)
        if near:
            return f"did you mean {near!r}?"
        columns = f"the columns are {', '.join(known + others)}"
        return "; ".join(filter(None, [advice_on(name), columns]))

    def of_sensor(self, key: object, values: OfSite, unit: str = "") -> Term:
        if key not in self._known:
            self._words.spend(Node(Kind.SYMBOL, "*"), _COLUMN_WORK)
            name, kind = f"s{len(self.by_sensor)}", values(self.site).dtype.kind
            self.by_sensor[name] = values
            type_ = {"U": Type.TEXT, "b": Type.CONDITION}.get(kind, Type.NUMBER)
            self._known[key] = _column(type_, name, unit, Depends.SENSOR)
        return self._known[key]

    def of_round(self, key: object, type_: Type, values: Callable[[Seconds], Any]) -> Term:
        if (Depends.ROUND, key) not in self._known:
            name = f"t{len(self.by_round)}"
            self.by_round[name] = values
            self._known[Depends.ROUND, key] = _column(type_, name, "", Depends.ROUND)
        return self._known[Depends.ROUND, key]

    def time(self) -> Term:
        return self.of_round("time", Type.TIME, lambda times_s: times_s)

    def bucket(self, bucket: Bucket) -> Term:
        term = self.of_round(bucket, Type.TIME, lambda times_s: bucket.starts(self.site, times_s))
        self.buckets[term.mid] = bucket
        return term

    def calendar_field(self, name: str) -> Term | None:
        """The HOUR of the local day, for instance."""
        if (field := _CALENDAR_FIELDS.get(name)) is None:
            return None

        def values(times_s: Seconds) -> Any:
            found = getattr(local_times(self.site, times_s), field).to_numpy(float)
            return (found + 1) % 7 if name == "DOW" else found  # In SQL, Sunday is 0.

        return self.of_round(name, Type.NUMBER, values)

    def reading(self, channel: Channel, lag: int = 0) -> Term:
        reading = Reading(channel, self.site.channels.index(channel), lag)
        if reading not in self.readings:
            self.readings.append(reading)
        low, mid, high = map(reading.column, ("low", "mid", "high"))
        used, noise = (
            (frozenset([mid]), frozenset([channel.name])),
            map(reading.column, Noise._fields),
        )
        return Term(
            Type.NUMBER, low, mid, high, channel.unit, Depends.READINGS, *used, Noise(*noise)
        )

    def window(self, aggregate: str) -> str:
        """A column that gives each row an aggregate of its whole group."""
        return self.over_group.setdefault(aggregate, f"w{len(self.over_group)}")

    def _silence(self, name: str) -> Term:
        self.uses_silence = True
        if name == "last_heard":
            return _column(Type.TIME, "last_heard", "", Depends.READINGS)
        return _column(
            Type.CONDITION, "heard" if name == "heard" else "silent", "", Depends.READINGS
        )

    def labels(self, column: str) -> dict[str, str]:
        """The words in a column by sensor, by their spelling in lower case."""
        if column not in self._labels:
            words = np.unique(self.by_sensor[column](self.site)[: self.site.sensor_count])
            self._labels[column] = {word.lower(): word for word in words.tolist()}
        return self._labels[column]


def _attribute(name: str, site: Site) -> NDArray[Any]:
    return site.attributes[name]


def _degrees(site: Site) -> NDArray[np.float64]:
    with suppress(UnknownCrsError):
        return to_degrees(site.crs, np.c_[site.x_m, site.y_m])
    return np.full((site.sensor_count, 2), np.nan)


def _channels(site: Site) -> NDArray[np.str_]:
    joined = np.full(site.sensor_count, "")
    for name, fitted in site.carries.items():
        joined = np.char.add(joined, np.where(fitted, f"+{name}", ""))
    return np.char.lstrip(joined, "+")


_BUILT_IN: dict[str, OfSite] = {
    "name": lambda site: np.array(site.names),
    "id": lambda site: np.arange(site.sensor_count, dtype=float),
    "basin": lambda site: site.basin,
    "elevation": lambda site: site.elevation_m,
    "x": lambda site: site.x_m,
    "y": lambda site: site.y_m,
    "longitude": lambda site: _degrees(site)[:, 0],
    "latitude": lambda site: _degrees(site)[:, 1],
    "channels": _channels,
}


def _column(type_: Type, name: str, unit: str, depends: Depends) -> Term:
    return Term(type_, name, name, name, unit, depends, frozenset([name]))
