"""Answers, tables and hydrographs as a person wants to see them in a terminal."""

import math
from collections.abc import Iterator, Sequence
from datetime import datetime, tzinfo

from rich.console import Group, RenderableType
from rich.text import Text

from fieldsum.api.schemas import AnswerRow, Estimate, Hydrograph, Numbers, Row, SensorInfo, Table
from fieldsum.cli.display import COLOURS, facts_of, table_of

_GAUGES_SHOWN = 5
_READINGS_SHOWN = 12
_GAPS_SHOWN = 3
_BARS, _BAR_COUNT = "▁▂▃▄▅▆▇█", 60
_LOPSIDED = 1.5
"""An interval that reaches this much further one way is shown by its ends, and not with ±."""


def view(
    answers: Sequence[AnswerRow], zone: tzinfo, note: str | None = None, whole: bool = True
) -> RenderableType:
    """A line for each answer; with `whole`, a table's rows instead of its summary."""
    heads = ("query", "time", "rev", "region", "heard", "status")
    brief = [answer for answer in answers if not (whole and answer.table)]
    notes = dict.fromkeys(filter(None, [note, *(answer.note for answer in brief)]))
    parts: list[RenderableType] = [table_of(heads, (_cells(a, zone) for a in brief))] * bool(brief)
    parts += (line(answer, zone) for answer in answers if whole and answer.table)
    return Group(*parts, *(Text(f"Note: {each}", "yellow") for each in notes))


def line(answer: AnswerRow, zone: tzinfo) -> RenderableType:
    query, time, revision, region, heard, status = _cells(answer, zone)
    notes = [Text(f"Note: {answer.note}", "yellow")] * bool(answer.note)
    if answer.table is None:
        said = Text.assemble(f"{time}  {query}  rev {revision}  {region}  {heard}  ", status)
        return Group(said, *notes)
    facts = f"{time}  {query}  rev {revision}  {region}  heard {heard}  "
    rows = _rows(answer.table) if answer.table.rows else Text("No rows.")
    return Group(rows, Text.assemble(facts, status), *notes)


def hydrograph(sensor: SensorInfo, found: Hydrograph) -> RenderableType:
    about = {"sensor": sensor.name, "basin": sensor.basin, "elevation": f"{sensor.elevation_m:g} m"}
    about |= {name: str(value) for name, value in sensor.attributes.items()}
    known = [(value or 0, at) for at, value in enumerate(found.value) if found.heard[at]]
    if not known:
        return Group(facts_of(**about), Text(f"No {found.channel} reading was heard in that time."))

    def reading(at: int) -> str:
        return _interval(found.value[at], found.lower[at], found.upper[at]) + f" {found.unit}"

    def when(at: int) -> str:
        return _local(found.time[at])

    gaps = [f"{when(first)} to {when(last)}" for first, last in found.gaps[-_GAPS_SHOWN:]]
    about |= {
        "period": f"{when(0)} to {when(-1)}",
        found.channel: _sparkline(found),
        "highest": f"{reading(max(known)[1])} at {when(max(known)[1])}",
        "lowest": f"{reading(min(known)[1])} at {when(min(known)[1])}",
        "gaps": f"{len(found.gaps)}, the latest {'; '.join(reversed(gaps))}" if gaps else "none",
    }
    last = range(len(found.time))[-_READINGS_SHOWN:]
    rows = ((when(at), reading(at), "" if found.heard[at] else "not heard") for at in last)
    return Group(facts_of(**about), Text(), table_of(("time", found.channel, ""), rows))


def _sparkline(found: Hydrograph) -> str:
    """The highest heard reading in each stretch, and a dot where there was none."""
    heard = [v if is_heard else None for v, is_heard in zip(found.value, found.heard, strict=True)]
    width = math.ceil(len(heard) / _BAR_COUNT)
    peaks = [
        max(_known(heard[at : at + width]), default=None) for at in range(0, len(heard), width)
    ]
    low, high = min(_known(peaks), default=0), max(_known(peaks), default=0)
    scale = (len(_BARS) - 1) / (high - low or 1)
    return "".join("·" if peak is None else _BARS[round((peak - low) * scale)] for peak in peaks)


def _rows(table: Table) -> RenderableType:
    heads = [column.name + f" ({column.unit})" * bool(column.unit) for column in table.columns]
    is_doubtful = any(row.match != "surely" for row in table.rows)

    def cells(row: Row) -> Iterator[str | Text]:
        for column in table.columns:
            cell = row.cells[column.name]
            if isinstance(cell, Estimate):
                yield _interval(cell.region_value, cell.region_lower, cell.region_upper)
            elif isinstance(cell, float):
                yield f"{cell:.0f}" if abs(cell) >= 1000 else f"{cell:g}"
            else:
                yield (
                    ""
                    if cell is None
                    else _local(str(cell))
                    if column.type == "time"
                    else str(cell)
                )
        if is_doubtful:
            yield Text(row.match, "" if row.match == "surely" else "yellow")
        yield f"{row.contributors}/{row.members}"
        yield Text(row.status, COLOURS[row.status])

    heads += ["match"] * is_doubtful + ["heard", "status"]
    return table_of(heads, (list(cells(row)) for row in table.rows))


def _local(time: str) -> str:
    """A time of a table is local already."""
    return time[:16].replace("T", " ")


def _interval(
    value: float | str | None, lower: float | str | None, upper: float | str | None
) -> str:
    if isinstance(value, str):
        ends = f" ({_local(str(lower))} to {_local(str(upper))})" if lower != upper else ""
        return _local(value) + ends
    if value is None or not isinstance(lower, float) or not isinstance(upper, float):
        return "-" if value is None else f"{value:g}, unbounded"
    near, far = sorted((value - lower, upper - value))
    if far <= _LOPSIDED * near:
        return _estimate(value, far, "").strip().removesuffix(" ± 0")
    scale = 10 ** (0 if lower.is_integer() and upper.is_integer() else _places(far))
    lower, upper = math.floor(round(lower * scale, 6)), math.ceil(round(upper * scale, 6))
    return f"{round(value * scale) / scale:g} ({lower / scale:g} to {upper / scale:g})"


def _cells(answer: AnswerRow, zone: tzinfo) -> tuple[str, str, str, str, str, Text]:
    status = Text(answer.status, COLOURS[answer.status])
    if answer.reason:
        status.append(f": {answer.reason}", "default")
    if answer.correction:
        status.append(f" (corrected: {answer.correction})", "cyan")
    region = _estimate(answer.region_value, answer.region_bound, answer.unit)
    heard = f"{answer.contributors}/{answer.members}"
    ends = answer.region_value, answer.region_lower, answer.region_upper
    if answer.table and isinstance(answer.region_value, list):
        region = f"{len(answer.table.rows)} row" + "s" * (len(answer.table.rows) != 1)
    elif answer.table or (
        isinstance(answer.region_value, float) and _is_lopsided(*map(_known, ends))
    ):
        region = (
            f"{_interval(*(_known(end)[0] if _known(end) else None for end in ends))} {answer.unit}"
        )
    if answer.gauges and not answer.table:
        likeliest = sorted(answer.gauges, key=lambda g: -(g.probability or 0))[:_GAUGES_SHOWN]
        region += ": " + ", ".join(f"{g.name} {g.probability:.0%}" for g in likeliest)
        region += ", …" if len(answer.gauges) > _GAUGES_SHOWN else ""
    time: datetime = answer.time.astimezone(zone)
    return answer.query, f"{time:%Y-%m-%d %H:%M %Z}", str(answer.revision), region, heard, status


def _is_lopsided(value: list[float], lower: list[float], upper: list[float]) -> bool:
    near, far = sorted((value[0] - lower[0], upper[0] - value[0]))
    return far > _LOPSIDED * near


def _places(bound: float) -> int:
    return min(max(1 - math.floor(math.log10(bound)), 0), 4)


def _estimate(value: Numbers, bound: Numbers, unit: str) -> str:
    values, bounds = _known(value), _known(bound)
    if not values or not bounds:
        return "-"
    widest = max(bounds)
    places = 0 if widest == 0 and values[0].is_integer() else 2
    if widest > 0:
        places = 0 if all(n.is_integer() for n in (widest, *values)) else _places(widest)
    lowest, highest = round(min(values), places), round(max(values), places)
    shown = f"{lowest:.{places}f}"
    if isinstance(value, list):
        shown = f"{len(value)} cells, {shown} to {highest:.{places}f}"
    # The bound is rounded up, and grows by what rounding moved the value.
    widest += max(abs(lowest - min(values)), abs(highest - max(values)))
    return f"{shown} ± {math.ceil(round(widest * 10**places, 6)) / 10**places:.{places}f} {unit}"


def _known(numbers: Numbers) -> list[float]:
    return [n for n in (numbers if isinstance(numbers, list) else [numbers]) if n is not None]
