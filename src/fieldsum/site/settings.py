"""site.json: a site's name, channels, radio and rounds."""

import json
import math
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

from fieldsum.site.files import read_json
from fieldsum.site.model import Channel, Radio, Site, SiteError
from fieldsum.units import HOUR_S

_CHANNEL_KEYS = (
    "unit", "min", "max", "step", "tolerance", "surge", "surge_s", "drowns_alone", "sample_mC",
)  # fmt: skip
_RADIO_KEYS = (
    "max_frame_bytes",
    "frame_s",
    "byte_s",
    "frequencies",
    "tx_mA",
    "rx_mA",
    "sleep_uA",
    "clock_ppm",
    "wake_mC",
    "frame_mC",
    "turnaround_s",
)
_OPTIONAL_RADIO_KEYS = _RADIO_KEYS[-3:]
_SITE_KEYS = ("name", "crs", "start", "round_s", "channels", "radio", "battery_mAh", "timezone")
# Far beyond any real site. Past these, a slip of the keyboard would overflow the plan's integers.
_LONGEST_FRAME_BYTES = _MOST_FREQUENCIES = _WORST_CLOCK_PPM = 65_535
_MOST_STEPS = 2**32
_SHORTEST_FRAME_BYTES = 32
"""Room for a beacon that names no helper."""


class _Keys:
    """A JSON object, whose errors name the file and the key."""

    def __init__(self, path: Path, value: Any, prefix: str = "") -> None:
        if not isinstance(value, dict):
            raise SiteError(f"{path}: {prefix.rstrip('.') or 'the file'} must be a JSON object")
        self.path, self.values, self.prefix = path, value, prefix

    def error(self, key: str, problem: str) -> SiteError:
        return SiteError(f"{self.path}: {self.prefix}{key} {problem}")

    def allow_only(self, known: tuple[str, ...]) -> None:
        for key in self.values:
            if key not in known:
                raise self.error(key, f"is not a known key; there are {', '.join(known)}")

    def within(self, key: str) -> "_Keys":
        return _Keys(self.path, self._get(key), f"{self.prefix}{key}.")

    def text(self, key: str) -> str:
        value = self._get(key)
        if not isinstance(value, str):
            raise self.error(key, f"must be text, not {value!r}")
        return value

    def number(self, key: str, least: float = -math.inf, most: float = math.inf) -> float:
        value = self._get(key)
        if type(value) not in (int, float) or not math.isfinite(value):
            raise self.error(key, f"must be a number, not {value!r}")
        if value < least:
            raise self.error(key, f"must be at least {least:g}, not {value}")
        if value > most:
            raise self.error(key, f"must be at most {most:,}, not {value}")
        return float(value)

    def above(self, key: str, floor: float = 0.0, most: float = math.inf) -> float:
        value = self.number(key, most=most)
        if value <= floor:
            raise self.error(key, f"must be more than {floor:g}, not {value:g}")
        return value

    def _get(self, key: str) -> Any:
        if key not in self.values:
            raise self.error(key, "is missing")
        return self.values[key]


def read_settings(path: Path) -> dict[str, Any]:
    """The fields of a `Site` that site.json gives."""
    return parse_settings(read_json(path), path)


def parse_channel(name: str, settings: Any) -> Channel:
    """Read one entry of the channels of a site.json."""
    return _channel(name, _Keys(Path(f"channel {name}"), settings))


def parse_settings(document: Any, path: Path) -> dict[str, Any]:
    """As `read_settings`, from JSON that is already loaded. `path` names it in errors."""
    top = _Keys(path, document)
    radio, channels = top.within("radio"), top.within("channels")
    top.allow_only(_SITE_KEYS)
    radio.allow_only(_RADIO_KEYS)
    if not channels.values:
        raise top.error("channels", "must name at least one channel")
    round_s = top.above("round_s", most=int(HOUR_S))
    try:
        start = datetime.fromisoformat(top.text("start"))
    except ValueError:
        raise top.error("start", "must be a time such as 2027-03-01T00:00:00Z") from None
    return {
        "name": top.text("name"),
        "crs": top.text("crs"),
        "start": start.astimezone(UTC) if start.tzinfo else start.replace(tzinfo=UTC),
        "round_s": round_s,
        "channels": tuple(_channel(name, channels.within(name)) for name in channels.values),
        "radio": Radio(
            max_frame_bytes=int(
                radio.number(
                    "max_frame_bytes", least=_SHORTEST_FRAME_BYTES, most=_LONGEST_FRAME_BYTES
                )
            ),
            frame_s=radio.number("frame_s", least=0),
            byte_s=radio.above("byte_s"),
            frequencies=int(radio.number("frequencies", least=1, most=_MOST_FREQUENCIES)),
            tx_ma=radio.above("tx_mA"),
            rx_ma=radio.number("rx_mA", least=0),
            sleep_ua=radio.number("sleep_uA", least=0),
            clock_ppm=radio.number("clock_ppm", least=0, most=_WORST_CLOCK_PPM),
            **{
                key.lower(): radio.number(key, least=0)
                for key in _OPTIONAL_RADIO_KEYS
                if key in radio.values
            },
        ),
        "battery_mah": top.above("battery_mAh"),
        "timezone": _timezone(top),
    }


def write_settings(path: Path, site: Site) -> None:
    path.write_text(json.dumps(settings_json(site), indent=2) + "\n", encoding="utf-8")


def settings_json(site: Site) -> dict[str, Any]:
    return {
        "name": site.name,
        "crs": site.crs,
        "start": site.start.isoformat().replace("+00:00", "Z"),
        "round_s": site.round_s,
        "channels": {
            c.name: {key: getattr(c, key.lower()) for key in _CHANNEL_KEYS} for c in site.channels
        },
        "radio": {key: getattr(site.radio, key.lower()) for key in _RADIO_KEYS},
        "battery_mAh": site.battery_mah,
    } | ({} if site.timezone == "UTC" else {"timezone": site.timezone})


def _timezone(top: _Keys) -> str:
    try:
        return ZoneInfo(top.text("timezone") if "timezone" in top.values else "UTC").key
    except (KeyError, ValueError, OSError):
        raise top.error("timezone", "must be an IANA name such as Europe/Amsterdam") from None


def _channel(name: str, keys: _Keys) -> Channel:
    keys.allow_only(_CHANNEL_KEYS)
    low = keys.number("min")
    high, step = keys.above("max", low), keys.above("step")
    if not 1 <= (high - low) / step <= _MOST_STEPS:
        raise keys.error("step", f"must fit between min and max from 1 to {_MOST_STEPS:,} times")
    # Readings are multiples of the step, so one counted from any other start would be misread.
    if abs(math.remainder(low, step)) > 1e-6 * step:
        low = round(math.floor(low / step) * step, 12)
    sample_mc = keys.number("sample_mC", least=0)
    tolerance = keys.above("tolerance") if "tolerance" in keys.values else 0.0
    surge = keys.above("surge") if "surge" in keys.values else 0.0
    surge_s = keys.number("surge_s", least=0) if "surge_s" in keys.values else 0.0
    if not isinstance(alone := keys.values.get("drowns_alone"), bool | None):
        raise keys.error("drowns_alone", f"must be true or false, not {alone!r}")
    unit = keys.text("unit")
    return Channel(name, unit, low, high, step, sample_mc, tolerance, surge, surge_s, alone)
