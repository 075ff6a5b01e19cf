"""DuckDB databases in memory, which hold no tables of their own.

Large questions have one to themselves, so that they cannot take the memory of the small.
"""

from collections.abc import Mapping
from functools import cache
from typing import Any

import duckdb
import pandas as pd
from numpy.typing import NDArray

Connection = duckdb.DuckDBPyConnection
Error = duckdb.Error
OutOfMemoryError = duckdb.OutOfMemoryException

_SETTINGS: dict[str, Any] = {
    "memory_limit": "1GB",
    # A question that does not fit fails, rather than fill the disk.
    "temp_directory": "",
    "autoinstall_known_extensions": False,
    "enable_external_file_cache": False,
    "python_enable_replacements": False,
}


@cache
def _database(threads: int) -> Connection:
    return duckdb.connect(config=_SETTINGS | {"threads": threads})


def connect(is_large: bool = False) -> Connection:
    """A connection for one thread, with temporary tables and variables of its own."""
    return _database(4 if is_large else 1).cursor()


def register(connection: Connection, name: str, columns: Mapping[str, NDArray[Any]]) -> None:
    """Let SQL read these arrays as a table. NaN is read as NULL."""
    series = {
        column: pd.Series(values, dtype=object if values.dtype.kind == "U" else None, copy=False)
        for column, values in columns.items()
    }
    connection.register(name, pd.DataFrame(series, copy=False))
