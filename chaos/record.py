"""All that happened in one run, as lines of JSON. Times are Unix seconds.

Thirty clients are sent the same answers and queries again and again. Each distinct one is written
once, and referred to by its number after that.
"""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TextIO

Json = dict[str, Any]

AUDITOR = "auditor"
"""The client that reads everything back when the faults are over."""
ADMIN = "admin"
"""The client that changes the site and its users."""
_REFERENCE = "$"


@dataclass
class Exchange:
    """One request and its reply, if any came."""

    client: str
    errand: int
    """Shared by a client's attempts at one thing."""
    server: str
    method: str
    path: str
    params: Json
    key: str | None
    body: Json | None
    sent_s: float
    ended_s: float = 0.0
    status: int | None = None
    reply: Json = field(default_factory=dict)
    expects: Sequence[int] = ()
    """If given, the only statuses that would be right, apart from 503."""

    @property
    def succeeded(self) -> bool:
        return self.status in (200, 201)


@dataclass
class Subscription:
    """One connection to the events."""

    client: str
    server: str
    names: list[str]
    after: int
    cursor: int
    """The last id that came, with or without an answer."""
    status: int | None = None
    events: list[tuple[float, int, Json]] = field(default_factory=list)
    """When it came, its id, and the answer."""


@dataclass
class Fault:
    drill: str
    victims: list[str]
    single: bool
    """One machine failed, so service must carry on meanwhile."""
    deafens: bool
    """A radio was off, so some readings are rightly lost."""
    start_s: float
    mended_s: float = 0.0
    settled_s: float = 0.0
    """When every role was back at work, or the wait for that was given up."""
    settled: bool = False
    rounds: tuple[int, int] = (0, -1)
    """The first and last that it struck. A simulated field that lags is behind the wall clock."""
    no_quorum: list[tuple[float, float]] = field(default_factory=list)
    surprises: list[str] = field(default_factory=list)
    """Whatever did not go as the documents say."""

    def __str__(self) -> str:
        return f"{self.drill} of {', '.join(self.victims)}"


@dataclass
class Timeline:
    """How the site's rounds fell on the wall clock."""

    round_zero_s: float
    round_s: float
    last_round: int = 0
    """Every round up to this one was given time to be answered."""
    journalled: list[tuple[float, int, list[int]]] = field(default_factory=list)
    """From the bases' logs: when one closed which round, with how many readings of each channel."""

    def start_of(self, round_: int) -> float:
        return self.round_zero_s + round_ * self.round_s

    def round_at(self, time_s: float) -> int:
        return int((time_s - self.round_zero_s) // self.round_s)


Entry = Exchange | Subscription | Fault | Timeline
_KINDS = {kind.__name__: kind for kind in (Exchange, Subscription, Fault, Timeline)}


@dataclass
class Record:
    timeline: Timeline
    exchanges: list[Exchange]
    subscriptions: list[Subscription]
    faults: list[Fault]


class Recorder:
    def __init__(self, file: TextIO) -> None:
        self._file = file
        self._numbers: dict[str, int] = {}

    def write(self, entry: Entry) -> None:
        print(json.dumps([type(entry).__name__, self._abridged(vars(entry))]), file=self._file)

    def _abridged(self, value: Any) -> Any:
        if isinstance(value, list | tuple):
            return [self._abridged(item) for item in value]
        if not isinstance(value, dict):
            return value
        if "members" not in value:
            return {key: self._abridged(item) for key, item in value.items()}
        line = json.dumps(["Shared", value], sort_keys=True)
        if line not in self._numbers:
            self._numbers[line] = len(self._numbers)
            print(line, file=self._file)
        return {_REFERENCE: self._numbers[line]}


def read_record(path: Path) -> Record:
    shared: list[Json] = []
    entries: dict[str, list[Any]] = {kind: [] for kind in _KINDS}

    def resolved(value: Json) -> Json:
        return shared[value[_REFERENCE]] if _REFERENCE in value else value

    with path.open() as file:
        for line in file:
            kind, value = json.loads(line, object_hook=resolved)
            if kind == "Shared":
                shared.append(value)
            else:
                entries[kind].append(_KINDS[kind](**value))
    [timeline] = entries["Timeline"]
    return Record(timeline, entries["Exchange"], entries["Subscription"], entries["Fault"])
