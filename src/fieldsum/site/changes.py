"""The changes that can be made to an installed site, as the API takes and the store keeps them.

Changes to the layout hold from the next round. Corrections say what a probe's readings are worth
during a period, which may have begun in the past.
"""

from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Annotated, Any, Literal

from pydantic import AfterValidator, BaseModel, ConfigDict, Field

from fieldsum.site.model import Site


def _printable(text: str) -> str:
    if not text.isprintable():
        raise ValueError("must be printable text on one line")
    return text


Text = Annotated[str, Field(max_length=500), AfterValidator(_printable)]
Name = Annotated[str, Field(min_length=1, max_length=200), AfterValidator(_printable)]


class _Change(BaseModel):
    model_config = ConfigDict(
        extra="forbid",
        frozen=True,
        allow_inf_nan=False,
        str_strip_whitespace=True,
        coerce_numbers_to_str=True,
    )

    name: Name


class Add(_Change):
    """Install a node. It gets the next id, unless it is a retired one that returns."""

    kind: Literal["add"] = "add"
    role: Literal["sensor", "base"] = "sensor"
    x_m: float
    y_m: float
    elevation_m: float = 0.0
    basin: Text = ""
    channels: tuple[Name, ...] = ()
    attributes: dict[Name, Text] = {}


class Move(_Change):
    """Put a node somewhere else."""

    kind: Literal["move"] = "move"
    x_m: float
    y_m: float


class Edit(_Change):
    """Change what is given, and keep the rest. An empty attribute is a blank."""

    kind: Literal["edit"] = "edit"
    elevation_m: float | None = None
    basin: Text | None = None
    channels: tuple[Name, ...] | None = None
    attributes: dict[Name, Text] = {}


class Replace(_Change):
    """Put a new unit in a sensor's place. The old unit's corrections end with it."""

    kind: Literal["replace"] = "replace"


class Retire(_Change):
    """Take a node out of service. Its name and its id stay with it."""

    kind: Literal["retire"] = "retire"


class AddChannel(_Change):
    """Define a new kind of probe. Sensors get it by `edit` or `add`."""

    kind: Literal["add_channel"] = "add_channel"
    settings: dict[str, Any] = Field(description="As for a channel in site.json.")


class _ProbeCorrection(_Change):
    channel: Name
    start: datetime | None = Field(default=None, description="By default, the next round.")
    end: datetime | None = Field(
        default=None, description="By default, until the unit is replaced."
    )


class Calibrate(_ProbeCorrection):
    """Read a probe as `gain * reading + offset`. It overrides earlier corrections of the period."""

    kind: Literal["calibrate"] = "calibrate"
    gain: float = Field(default=1.0, ge=0.5, le=2.0)
    offset: float = 0.0


class MarkBad(_ProbeCorrection):
    """Leave a probe out of every answer. It overrides earlier corrections of the period."""

    kind: Literal["mark_bad"] = "mark_bad"


class Revoke(_Change):
    """Believe nothing from a sensor or a base ever again, as when it has been stolen."""

    kind: Literal["revoke"] = "revoke"
    start: datetime | None = Field(default=None, description="By default, the next round.")


Correction = Calibrate | MarkBad | Revoke
Change = Annotated[
    Add | Move | Edit | Replace | Retire | AddChannel | Correction, Field(discriminator="kind")
]


class Version(BaseModel):
    """Changes that were made together. The site as installed is version 1."""

    model_config = ConfigDict(frozen=True)

    number: int
    from_round: int
    changes: tuple[Change, ...]
    reason: str = ""
    author: str = ""
    key: str = ""
    """Chosen by the client, so that a request which is sent twice is applied once."""


def placed(changes: Iterable[Change], site: Site) -> tuple[Change, ...]:
    """Give the site's zone to each time that names none."""

    def times(change: Change) -> dict[str, datetime]:
        return {name: site.placed(time) for name, time in change if isinstance(time, datetime)}

    return tuple(change.model_copy(update=times(change)) for change in changes)


def describe(change: Change) -> str:
    """Say in one line what a change does."""
    name = change.name
    match change:
        case Add():
            text = f"add {change.role} {name} at ({change.x_m:.0f}, {change.y_m:.0f})"
            text += f" in {change.basin}" if change.basin else ""
            text += f", with {'+'.join(change.channels)}" if change.channels else ""
        case Move():
            text = f"move {name} to ({change.x_m:.0f}, {change.y_m:.0f})"
        case Edit():
            values = change.model_dump(include={"elevation_m", "basin"}, exclude_none=True)
            if change.channels is not None:
                values["channels"] = "+".join(change.channels)
            pairs = (values | change.attributes).items()
            text = f"edit {name}: " + ", ".join(f"{key} = {value!r}" for key, value in pairs)
        case Calibrate():
            text = f"calibrate {change.channel} at {name}"
            text += f" (gain {change.gain:g}, offset {change.offset:g})"
        case MarkBad():
            text = f"mark {change.channel} at {name} bad"
        case _:
            text = f"{change.kind.replace('_', ' ')} {name}"
    for word, time in (
        ("from", getattr(change, "start", None)),
        ("to", getattr(change, "end", None)),
    ):
        text += f" {word} {time.astimezone(UTC):%Y-%m-%d %H:%M} UTC" if time else ""
    return text
