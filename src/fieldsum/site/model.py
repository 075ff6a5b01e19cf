"""A site in memory."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from fieldsum.errors import FieldsumError

Floats = NDArray[np.float64]
Attribute = NDArray[np.float64] | NDArray[np.str_]
"""Numbers, with NaN for a blank, if the whole column is numeric. Otherwise text."""

LINK_COLUMN, EXTERNAL_LINK = "link", "external"
EXACT_COLUMN = "exact"
_LENGTH = re.compile(r"([cm]?m|(centi|milli)?met(re|er)s?|ft|feet|in|inch(es)?)\b", re.IGNORECASE)


class SiteError(FieldsumError):
    """A site's file is missing or malformed, or a change does not fit the site."""


@dataclass(frozen=True, slots=True)
class Channel:
    """One kind of probe. On the air, a reading is a whole number of steps above `min`."""

    name: str
    unit: str
    min: float
    max: float
    step: float
    sample_mc: float
    tolerance: float = 0.0
    """How closely each single sensor is to be known, in `unit`. Four steps unless it is given."""
    surge: float = 0.0
    """How far a flood can move one reading, in `unit`: the worst case for a silent sensor. Unless
    it is given, 50 tolerances or a tenth of the range, whichever is more."""
    surge_s: float = 0.0
    """The least time that the whole surge takes. By default it can come between two rounds."""
    drowns_alone: bool | None = None
    """Water can rise at one sensor and kill it, unseen by the rest. By default, true of lengths."""

    def __post_init__(self) -> None:
        if self.drowns_alone is None:
            object.__setattr__(self, "drowns_alone", bool(_LENGTH.match(self.unit)))
        if not self.tolerance:
            object.__setattr__(self, "tolerance", round(4 * self.step, 12))
        if not self.surge:
            surge = max(50 * self.tolerance, (self.max - self.min) / 10)
            object.__setattr__(self, "surge", round(surge, 12))

    def surge_within(self, elapsed_s: Floats) -> Floats:
        """Return the furthest that a reading can move in each of these times."""
        share = elapsed_s / self.surge_s if self.surge_s else np.ones(len(elapsed_s))
        return self.surge * np.minimum(share, 1)

    @property
    def steps(self) -> int:
        """The highest reading, in steps."""
        return self.to_steps(self.max)

    def to_steps(self, value: float) -> int:
        return round((value - self.min) / self.step)


@dataclass(frozen=True, slots=True)
class Radio:
    max_frame_bytes: int
    frame_s: float
    byte_s: float
    frequencies: int
    tx_ma: float
    rx_ma: float
    sleep_ua: float
    clock_ppm: float
    wake_mc: float = 0.0
    """Paid each time that a sensor's radio starts, after more than 5 ms of rest."""
    frame_mc: float = 0.0
    """The processor's work on each frame that a sensor sends or receives whole."""
    turnaround_s: float = 0.02
    """From the end of a frame to the soonest start of a sensor's reply."""


class Survey(NamedTuple):
    """The chance, as measured at installation, that one frame from `src` reaches `dst`."""

    src: NDArray[np.int64]
    dst: NDArray[np.int64]
    prr: NDArray[np.float64]


class Calibration(NamedTuple):
    """The true value is `gain * reading + offset`."""

    gain: float = 1.0
    offset: float = 0.0


@dataclass(frozen=True, eq=False)
class Site:
    """A site as it stood in some round. Every array is indexed by node id.

    `x_m`, `y_m`, `elevation_m` and `basin` cover every node. `carries` ends at the last sensor.
    """

    name: str
    crs: str
    start: datetime
    round_s: float
    channels: tuple[Channel, ...]
    """A channel's number is its index."""
    radio: Radio
    battery_mah: float
    sensor_count: int
    """One more than the highest id of a sensor. See `sensors` for those in service."""
    bases: tuple[int, ...]
    """Those in service. A sensor that was added later has a higher id than they have."""
    x_m: NDArray[np.float64]
    y_m: NDArray[np.float64]
    elevation_m: NDArray[np.float64]
    basin: NDArray[np.str_]
    carries: Mapping[str, NDArray[np.bool_]]
    """The probes that are fitted, and so on the air. See `trusted` for those that count."""
    survey: Survey
    names: tuple[str, ...] = ()
    """Every node's unique name. If none are given: sensor-0, sensor-1, ... and base-0, ..."""
    attributes: Mapping[str, Attribute] = field(default_factory=dict)
    """The authority's own columns, such as flood_stage or owner, for every node."""
    timezone: str = "UTC"
    """Where days begin and end, and how times are shown to people."""
    version: int = 1
    """The last version in the site's history that bears on this round."""
    absent: frozenset[int] = frozenset()
    """Nodes that have been retired, or are yet to be installed."""
    revoked: frozenset[int] = frozenset()
    """Nodes whose keys may be in the wrong hands."""
    bad: Mapping[str, frozenset[int]] = field(default_factory=dict)
    """By channel: the sensors whose probes are marked bad."""
    calibrations: Mapping[str, Mapping[int, Calibration]] = field(default_factory=dict)
    """By channel and sensor."""
    installed_round: Mapping[int, int] = field(default_factory=dict)
    """When each node that is not original was last added or replaced."""
    moved_round: Mapping[int, int] = field(default_factory=dict)
    """When each node that is not in its original place was last added or moved."""

    def __post_init__(self) -> None:
        if not self.names:
            sensors = [f"sensor-{number}" for number in range(self.sensor_count)]
            bases = [f"base-{number}" for number in range(len(self.bases))]
            object.__setattr__(self, "names", (*sensors, *bases))

    @property
    def node_count(self) -> int:
        return len(self.x_m)

    @cached_property
    def sensors(self) -> NDArray[np.int64]:
        """The ids of the sensors in service, ascending."""
        others = np.array([*self.bases, *self.absent], np.int64)
        return np.setdiff1d(np.arange(self.sensor_count), others, assume_unique=True)

    @cached_property
    def trusted(self) -> Mapping[str, NDArray[np.bool_]]:
        """Like `carries`, less the probes that are out of service, revoked or marked bad."""
        trusted = {channel: fitted.copy() for channel, fitted in self.carries.items()}
        for channel, flags in trusted.items():
            left_out = self.absent | self.revoked | self.bad.get(channel, frozenset())
            flags[[node for node in left_out if node < self.sensor_count]] = False
        return trusted

    @cached_property
    def external(self) -> frozenset[int]:
        """The nodes that are not on the radio. Such a sensor's readings come in by the API."""
        links = self.attributes.get(LINK_COLUMN, np.zeros(0)).tolist()
        return frozenset(n for n, link in enumerate(links) if str(link).lower() == EXTERNAL_LINK)

    @cached_property
    def radio_survey(self) -> Survey:
        """The survey, less the links of the nodes that are not on the radio."""
        off_air = list(self.external)
        kept = ~(np.isin(self.survey.src, off_air) | np.isin(self.survey.dst, off_air))
        return Survey(self.survey.src[kept], self.survey.dst[kept], self.survey.prr[kept])

    @cached_property
    def id_of(self) -> Mapping[str, int]:
        return {name: node for node, name in enumerate(self.names)}

    def rounds_of(self, by_node: Mapping[int, int]) -> NDArray[np.int64]:
        """Turn `installed_round` or `moved_round` into an array by sensor, with 0 for the rest."""
        rounds = np.zeros(self.node_count, np.int64)
        rounds[list(by_node)] = list(by_node.values())
        return rounds[: self.sensor_count]

    def calibrated(
        self, channel: str, ids: NDArray[np.int64], value: Floats, bound: Floats
    ) -> tuple[Floats, Floats]:
        """Apply the calibrations to these sensors' raw values, and to the bounds on them."""
        if not (known := self.calibrations.get(channel)):
            return value, bound
        gain, offset = np.ones(self.sensor_count), np.zeros(self.sensor_count)
        gain[list(known)], offset[list(known)] = zip(*known.values(), strict=True)
        return gain[ids] * value + offset[ids], gain[ids] * bound

    def placed(self, time: datetime) -> datetime:
        """Give a typed time the site's zone, unless it names another."""
        return time if time.tzinfo else time.replace(tzinfo=ZoneInfo(self.timezone))

    def channel_number(self, name: str) -> int:
        names = [channel.name for channel in self.channels]
        if name not in names:
            raise SiteError(f"no channel {name!r}: this site has {', '.join(names)}")
        return names.index(name)

    def channel(self, name: str) -> Channel:
        return self.channels[self.channel_number(name)]
