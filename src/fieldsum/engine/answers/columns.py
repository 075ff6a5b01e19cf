"""Records as columns: a row for each sensor and round, in memory or in a Parquet file.

The columns are `sensor`, `round`, `silent_rounds`, and for each channel the parts of a `Field`,
such as `level_value`. They are as the probe read, before any calibration. Every round has its rows,
whose numbers are NULL if the area has no snapshot of it.
"""

import tempfile
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import fields
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fieldsum.query.members import Ids
from fieldsum.query.tables import duck
from fieldsum.recovery.field import Field

Columns = dict[str, NDArray[Any]]
Fields = Mapping[str, Field]
"""One area's in one round, by channel."""

_BLANKS = {part.name: np.float64(np.nan) for part in fields(Field)} | {
    "state": np.int8(0),
    "age": np.int32(-1),
    "moving": np.False_,
}


def quoted(channel: str, part: str) -> str:
    """The name of one of a channel's columns, for SQL."""
    return '"{}_{}"'.format(channel.replace('"', '""'), part)


def file_list(paths: Iterable[Path]) -> str:
    """SQL that reads these Parquet files as one table."""
    names = ", ".join("'{}'".format(str(path).replace("'", "''")) for path in paths)
    return f"read_parquet([{names}], union_by_name = true, hive_partitioning = false)"


def columns_of(
    channels: Iterable[str],
    sensors: Ids,
    places: Ids,
    rounds: Sequence[int],
    records: Iterable[Fields],
) -> Columns:
    """Make the rows of the sensors at these places in an area's list, by sensor and then by round.

    `records` has each round's. Those from before a sensor or channel was added lack it.
    """
    shape = len(rounds), len(places)
    parts = {(c, name): np.full(shape, blank) for c in channels for name, blank in _BLANKS.items()}
    silent_rounds = np.full(shape, np.nan)
    for row, by_channel in enumerate(records):
        for channel, field in by_channel.items():
            held = places[: np.searchsorted(places, len(field.age))]
            silent = silent_rounds[row, : len(held)]
            np.fmin(silent, field.age[held], out=silent, where=field.age[held] >= 0)
            silent[np.isnan(silent)] = rounds[row] + 1  # It was last heard "before the start".
            for name, values in vars(field).items() if (channel, "age") in parts else ():
                parts[channel, name][row, : len(held)] = values[held]
    columns = {
        "sensor": np.broadcast_to(sensors[places].astype(np.int32), shape),
        "round": np.broadcast_to(np.array(rounds, np.int32)[:, None], shape),
        "silent_rounds": silent_rounds,
    } | {f"{channel}_{name}": values for (channel, name), values in parts.items()}
    return {name: values.T.ravel() for name, values in columns.items()}


def joined(parts: Sequence[Columns]) -> Columns:
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def to_parquet(columns: Columns) -> bytes:
    with tempfile.TemporaryDirectory() as folder, duck.connect(is_large=True) as connection:
        duck.register(connection, "day", columns)
        path = Path(folder, "day.parquet")
        rows = connection.sql("SELECT * REPLACE (silent_rounds::INT AS silent_rounds) FROM day")
        rows.write_parquet(str(path), compression="zstd")
        return path.read_bytes()


def read_records(
    paths: Sequence[Path], channels: Iterable[str], sensors: Ids, rounds: Iterable[int]
) -> dict[int, Fields]:
    """Read these rounds back from an area's files, with its present sensors and channels."""
    with duck.connect() as connection:
        sql = f"FROM {file_list(paths)} WHERE list_contains(?, round)"
        rows = connection.execute(sql, [list(rounds)]).fetchnumpy()

    def part(column: str, blank: Any, chosen: NDArray[np.bool_]) -> NDArray[Any]:
        values = np.full(len(sensors), blank)
        if column in rows:
            places = np.searchsorted(sensors, rows["sensor"][chosen])
            values[places] = np.ma.filled(rows[column][chosen], blank)
        return values

    chosen_in = {round_: rows["round"] == round_ for round_ in np.unique(rows["round"]).tolist()}
    return {
        round_: {
            channel: Field(
                **{k: part(f"{channel}_{k}", blank, chosen) for k, blank in _BLANKS.items()}
            )
            for channel in channels
        }
        for round_, chosen in chosen_in.items()
    }
