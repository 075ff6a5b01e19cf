"""Queries and answers, and their JSON.

`to_json` gives the forms in queries.json and answers.jsonl; `encode` gives the bytes to store.
"""

import json
import math
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any, Literal, Self, cast

import numpy as np
import orjson
from numpy.typing import NDArray
from pydantic import ConfigDict, TypeAdapter, ValidationError

from fieldsum.errors import FieldsumError
from fieldsum.query.contributors import Contributors
from fieldsum.query.table import Status, Table

Aggregate = Literal[
    "mean", "sum", "min", "max", "quantile", "count_above", "which_above", "map", "table"
]
Floats = NDArray[np.float64]
Ring = tuple[tuple[float, float], ...]
Number = float | tuple[float | None, ...] | None
"""One number, or for a map one for each cell; None where nothing can be said."""

LAST_ROUND = 2**31 - 1
COUNTING: tuple[Aggregate, ...] = ("count_above", "which_above")
_PARAMETER_OF = {
    "count_above": "threshold",
    "which_above": "threshold",
    "map": "cell_m",
    "quantile": "quantile",
    "table": "sql",
}
_ENDS = ("lower", "upper", "region_lower", "region_upper")
_NUMBERS = ("value", "bound", "region_value", "region_bound", *_ENDS)
_NAME = re.compile(r"[^\x00-\x1f\x7f]{1,200}")
_ROUND = re.compile(rb'","round":(\d+),"revision"')


class QueryError(FieldsumError):
    """A query cannot be understood, or asks for something that the site does not have."""


@dataclass(frozen=True, kw_only=True)
class Query:
    """One standing question. Its region is the overlap of all the regions that it names."""

    __pydantic_config__ = ConfigDict(extra="forbid", allow_inf_nan=False)

    name: str
    aggregate: Aggregate
    channel: str
    max_error: float
    """In the channel's unit; for a count, in sensors."""
    every: int = 1
    confidence: float = 0.95
    min_coverage: float = 0.3
    from_round: int = 0
    until_round: int | None = None
    threshold: float | None = None
    cell_m: float | None = None
    quantile: float | None = None
    basin: str | None = None
    box: tuple[float, float, float, float] | None = None
    """x0, y0, x1, y1, in the site's metres; the upper edges are outside."""
    polygon: tuple[Ring, ...] | None = None
    """Rings in the site's metres. A sensor inside an odd number of them is inside."""
    elevation_m: tuple[float | None, float | None] | None = None
    """From the first, up to but not including the second; None is no limit."""
    sql: str | None = None
    """As it was typed. A `table` is defined by this alone, and its `channel` is its first."""
    owner: str | None = None
    """The user who saved it. The API sets this, whatever a request says."""
    version: int = 1
    """An edit ends one version and starts the next, so no two are due in the same round."""

    def __post_init__(self) -> None:
        if mistake := next(self._mistakes(), None):
            raise QueryError(f"query {self.name!r}: {mistake}")

    def _mistakes(self) -> Iterator[str]:
        if not _NAME.fullmatch(self.name):
            yield "a name is 1 to 200 printable characters"
        parameter = _PARAMETER_OF.get(self.aggregate)
        if parameter and getattr(self, parameter) is None:
            yield f"a {self.aggregate} needs {parameter!r}"
        if self.every < 1:
            yield "'every' must be at least 1 round"
        if self.from_round < 0:
            yield "'from_round' cannot be negative"
        if max(self.every, self.from_round, self.until_round or 0) > LAST_ROUND:
            yield f"rounds are numbered up to {LAST_ROUND}"
        if not self.max_error >= 0:
            yield "'max_error' cannot be negative"
        if not 0 < self.confidence < 1:
            yield "'confidence' must lie between 0 and 1, such as 0.95"
        if not 0 <= self.min_coverage <= 1:
            yield "'min_coverage' must be from 0 to 1"
        if self.cell_m is not None and self.cell_m < 1:
            yield "'cell_m' must be at least 1"
        if self.quantile is not None and not 0 <= self.quantile <= 1:
            yield "'quantile' must be from 0 to 1"
        if self.box and not (self.box[0] < self.box[2] and self.box[1] < self.box[3]):
            yield "'box' is [x0, y0, x1, y1], with x0 < x1 and y0 < y1"
        if self.polygon is not None and min(map(len, self.polygon), default=0) < 3:
            yield "each ring of 'polygon' needs at least three corners"

    @property
    def key(self) -> str:
        """The `name` that this version is stored and answered under. No user's name has a slash."""
        return self.name if self.version == 1 else f"{name_of(self.name)}/{self.version}"

    def is_active(self, round_: int) -> bool:
        return self.from_round <= round_ and (self.until_round is None or round_ < self.until_round)

    def is_due(self, round_: int) -> bool:
        return self.is_active(round_) and round_ % self.every == 0

    def next_due(self, round_: int) -> int | None:
        """Find the first round, from this one on, in which it is due. None if it ends before."""
        first = max(round_, self.from_round)
        first += -first % self.every
        return first if self.is_active(first) else None

    def to_json(self) -> dict[str, Any]:
        values = {field.name: getattr(self, field.name) for field in fields(self)}
        if self.version == 1:
            del values["version"]
        return {key: _listed(value) for key, value in values.items() if value is not None}

    @staticmethod
    def from_json(data: object) -> "Query":
        try:
            return _QUERY_ADAPTER.validate_python(data)
        except ValidationError as error:
            first = error.errors()[0]
            key = ".".join(map(str, first["loc"]))
            unknown = first["type"] == "unexpected_keyword_argument"
            problem = "a query has no such key" if unknown else first["msg"].lower()
            raise QueryError(f"{key!r}: {problem}" if key else "a query is an object") from None

    def encode(self) -> bytes:
        return _compact(self.to_json())

    @staticmethod
    def decode(data: bytes) -> "Query":
        return Query.from_json(json.loads(data))


_QUERY_ADAPTER = TypeAdapter(Query)


def name_of(key: str) -> str:
    """The name that users know a query by, from the `key` of any of its versions."""
    return key.partition("/")[0]


def load_queries(path: Path) -> list[Query]:
    try:
        entries = json.loads(path.read_bytes())
    except OSError as error:
        raise QueryError(f"{path}: {error.strerror}") from None
    except ValueError as error:
        raise QueryError(f"{path}: not JSON: {error}") from None
    if not isinstance(entries, list):
        raise QueryError(f"{path}: expected a list of queries")
    queries = []
    for place, entry in enumerate(entries, 1):
        try:
            queries.append(Query.from_json(entry))
            if queries[-1].aggregate == "table" or queries[-1].version != 1:
                raise QueryError("tables and versions are made through the API")
        except QueryError as error:
            raise QueryError(f"{path}, entry {place}: {error}") from None
    for name, times in Counter(query.name for query in queries).items():
        if times > 1:
            raise QueryError(f"{path}: {times} queries are named {name!r}")
    return queries


@dataclass(frozen=True, kw_only=True, slots=True)
class Answer:
    """One revision of one query's answer for one round.

    `value` is the best estimate over the contributors, and `region_value` over every member. Each
    has two ends, and its bound is the distance to the farther.
    These may be given as arrays or lists with NaN; they are kept as floats, tuples and None.
    """

    query: str
    round: int
    revision: int
    published_s: float
    status: Status
    confidence: float
    contributors: Contributors = Contributors()  # noqa: RUF009 (it is immutable)
    value: Number = None
    bound: Number = None
    region_value: Number = None
    region_bound: Number = None
    lower: Number = None
    upper: Number = None
    region_lower: Number = None
    region_upper: Number = None
    """A table has its ends in its rows. Those of an older release's answers are even."""
    reason: str | None = None
    members: int | None = None
    """How many sensors the region has, heard or not."""
    disputed: int = 0
    """How many of its readings two sources contradict each other about."""
    gauges: tuple[tuple[int, float], ...] | None = None
    """For `which_above`: each sensor that may be over the threshold, and the chance that it is."""
    table: Table | None = None
    """For a `table`. The four numbers are then its first column of numbers, or its row count."""
    site_version: int = 1
    """The version of the site that it was worked out from."""
    correction: str | None = None
    """Why this revision was made, if it was for a correction to the site."""

    def __post_init__(self) -> None:
        for name in _NUMBERS:
            object.__setattr__(self, name, _plain(getattr(self, name)))
        if self.gauges is not None:
            gauges = tuple((int(sensor), float(chance)) for sensor, chance in self.gauges)
            object.__setattr__(self, "gauges", gauges)
        if isinstance(table := cast(object, self.table), dict):
            object.__setattr__(self, "table", Table.from_json(table))

    def interval(self, of_region: bool = True) -> tuple[Floats, Floats]:
        """The lower and upper end in each cell, or NaN."""
        if self.table is not None:
            ends = self.table.headline_ends()[3 * of_region :]
            return np.array(ends[1], float), np.array(ends[2], float)
        lower, upper = (getattr(self, name) for name in _ENDS[2 * of_region :][:2])
        if lower is not None:
            return np.array(lower, float, ndmin=1), np.array(upper, float, ndmin=1)
        numbers = (self.region_value, self.region_bound) if of_region else (self.value, self.bound)
        value, bound = (np.array(each, float, ndmin=1) for each in numbers)
        return value - bound, value + bound

    def summary(self) -> dict[str, Any]:
        """All of `to_json` but the contributors, which can be long."""
        summary = {
            "query": self.query,
            "round": int(self.round),
            "revision": int(self.revision),
            "published_s": float(self.published_s),
            "status": self.status,
            "confidence": self.confidence,
            "value": _listed(self.value),
            "bound": _listed(self.bound),
            "region_value": _listed(self.region_value),
            "region_bound": _listed(self.region_bound),
        }
        optional = {"reason": self.reason, "members": self.members, "gauges": _listed(self.gauges)}
        optional |= {name: _listed(getattr(self, name)) for name in _ENDS}
        optional["disputed"] = self.disputed or None
        if self.table is not None:
            optional["table"] = self.table.to_json()
        if self.site_version > 1:
            optional |= {"site_version": self.site_version, "correction": self.correction}
        return summary | {key: value for key, value in optional.items() if value is not None}

    def to_json(self) -> dict[str, Any]:
        return self.summary() | {"contributors": self.contributors.ids().tolist()}

    @classmethod
    def from_json(cls, data: dict[str, Any]) -> Self:
        keys: dict[str, Any] = data | {"contributors": Contributors.of(data["contributors"])}
        return cls(**keys)

    def encode(self) -> bytes:
        """A line of JSON, then the packed contributors."""
        head = self.summary() | {"contributors": len(self.contributors)}
        return _compact(head) + b"\n" + self.contributors.packed

    @classmethod
    def decode(cls, data: bytes) -> Self:
        line, _, packed = data.partition(b"\n")
        head = orjson.loads(line)
        # A tuple is not checked again, which is most of the cost of reading a map.
        head |= {name: tuple(head[name]) for name in _NUMBERS if isinstance(head.get(name), list)}
        return cls(**head | {"contributors": Contributors(head["contributors"], packed)})

    @staticmethod
    def round_of(data: bytes) -> int:
        """Without decoding the rest, which for a large map takes a hundred times as long."""
        found = _ROUND.search(data)
        return int(found[1]) if found else Answer.decode(data).round


def _plain(number: Any) -> Any:
    if hasattr(number, "tolist"):
        number = number.tolist()
    if isinstance(number, tuple):
        return number
    if isinstance(number, list):
        # Nearly every map is whole, and its cells then need no checking one by one.
        whole = None not in number and math.isfinite(sum(number))
        return tuple(map(float if whole else _plain, number))
    return None if number is None or not math.isfinite(number) else float(number)


def _listed(value: Any) -> Any:
    return [_listed(item) for item in value] if isinstance(value, tuple) else value


def _compact(data: dict[str, Any]) -> bytes:
    return json.dumps(data, separators=(",", ":"), allow_nan=False).encode()
