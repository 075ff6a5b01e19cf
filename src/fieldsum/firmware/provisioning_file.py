"""Write and read what one sensor is installed with, as JSON of whole numbers and hex keys."""

import json
from typing import Any

from fieldsum.errors import FieldsumError
from fieldsum.protocol.keys import WIRE_VERSION
from fieldsum.protocol.payload.grid import Grid
from fieldsum.protocol.settings import Charges, Place, Provisioning, Settings

NAME = "provisioning.json"

# The fields that are written as they are. Each is also an argument of its class.
_SENSOR = ("sensor", "channels", "exact")
_SETTINGS = (
    "seed",
    "round_us",
    "rounds_per_reading",
    "frequencies",
    "max_frame_bytes",
    "frame_us",
    "byte_us",
    "clock_ppm",
)
_CHARGES = ("send_ua", "listen_ua", "sleep_na", "sample_uc", "battery_mah", "wake_uc", "frame_uc")
_GRID = ("steps", "cell_steps", "cuts")
_PLACE = (
    "parent",
    "parent_slot",
    "slot",
    "hops",
    "base",
    "children",
    "neighbours",
    "helpers",
    "wards",
)


def encode(provisioning: Provisioning) -> str:
    settings, place = provisioning.settings, provisioning.place
    shared = _fields(settings, _SETTINGS)
    shared["network_key"] = settings.network_key.hex()
    shared["grids"] = [_fields(grid, _GRID) for grid in settings.grids]
    shared["charges"] = _fields(settings.charges, _CHARGES)
    fields = _fields(provisioning, _SENSOR)
    fields["key"], fields["wire_version"] = provisioning.key.hex(), WIRE_VERSION
    fields["order"] = provisioning.order.hex()
    fields["settings"], fields["place"] = shared, place and _fields(place, _PLACE)
    return json.dumps(fields)


def decode(text: str) -> Provisioning:
    fields = json.loads(text)
    if fields.pop("wire_version") != WIRE_VERSION:
        raise FieldsumError(NAME + " was written by a release with another wire format")
    shared = fields["settings"]
    shared["network_key"] = bytes.fromhex(shared["network_key"])
    grids = [Grid(g["steps"], g["cell_steps"], tuple(g["cuts"])) for g in shared["grids"]]
    shared["grids"], shared["charges"] = tuple(grids), Charges(**shared["charges"])
    fields["key"], fields["settings"] = bytes.fromhex(fields["key"]), Settings(**shared)
    fields["place"] = fields["place"] and Place(**fields["place"])
    fields["order"] = bytes.fromhex(fields["order"])
    return Provisioning(**fields)


def load() -> Provisioning:
    """Read the file from the board's current folder."""
    with open(NAME) as file:  # noqa: PTH123 (MicroPython has no pathlib)
        return decode(file.read())


def _fields(source: object, names: tuple[str, ...]) -> dict[str, Any]:
    return {name: getattr(source, name) for name in names}
