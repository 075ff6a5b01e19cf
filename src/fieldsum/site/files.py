"""CSV and JSON files, read so that an error names the line and the column."""

import csv
import io
import json
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fieldsum.site.model import SiteError

_FORMULA = re.compile(r"'*\s*(?![-+]?[0-9.]+(?:e[-+]?[0-9]+)?$)[-+=@]")
"""Text that begins like a formula and is not a number, or such text after quotes."""


class Table:
    """A CSV file with a header. If its `text` is given, `path` only names it in errors."""

    def __init__(self, path: Path, required: Sequence[str], text: str | None = None) -> None:
        self.path = path
        reader = csv.reader(io.StringIO(read_text(path) if text is None else text, newline=""))
        try:
            self.header = [_as_meant(name).strip() for name in next(reader, [])]
            self._rows = [list(map(_as_meant, row)) for row in reader]
        except csv.Error as error:
            raise SiteError(f"{path}, line {reader.line_num}: {error}") from error
        if twice := [name for name, times in Counter(self.header).items() if name and times > 1]:
            raise SiteError(f"{path}, line 1: two columns are named {twice[0]!r}")
        for name in required:
            if name not in self.header:
                raise SiteError(f"{path}, line 1: no column {name!r}; needs {','.join(required)}")
        self._lines = [line for line, row in enumerate(self._rows, 2) if row]
        self._rows = [row for row in self._rows if row]
        for line, row in zip(self._lines, self._rows, strict=True):
            if len(row) != len(self.header):
                raise SiteError(
                    f"{path}, line {line}: {len(row)} values for {len(self.header)} columns"
                )

    def __len__(self) -> int:
        return len(self._rows)

    def error(self, row: int, column: str | None, problem: str) -> SiteError:
        where = f", column {column}" if column else ""
        return SiteError(f"{self.path}, line {self._lines[row]}{where}: {problem}")

    def text(self, column: str) -> list[str]:
        index = self.header.index(column)
        return [row[index].strip() for row in self._rows]

    def numbers(self, column: str) -> NDArray[np.float64]:
        values = np.array(list(self._floats(column)), dtype=np.float64)
        self.require(np.isfinite(values), column, "is not a finite number")
        return values

    def ids(self, column: str, count: int) -> NDArray[np.int64]:
        values = self.numbers(column)
        known = (values >= 0) & (values < count) & (values == np.floor(values))
        self.require(known, column, f"is not a node's id (0 to {count - 1})")
        return values.astype(np.int64)

    def require(self, holds: NDArray[np.bool_], column: str, otherwise: str) -> None:
        if not holds.all():
            row = int(np.argmin(holds))
            raise self.error(row, column, f"{self.text(column)[row]!r} {otherwise}")

    def _floats(self, column: str) -> Iterator[float]:
        for row, text in enumerate(self.text(column)):
            try:
                yield float(text)
            except ValueError:
                raise self.error(row, column, f"{text!r} is not a number") from None


def read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise SiteError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise SiteError(f"{path}, byte {error.start}: not UTF-8 text") from error


def read_json(path: Path) -> Any:
    try:
        return json.loads(read_text(path))
    except json.JSONDecodeError as error:
        raise SiteError(
            f"{path}, line {error.lineno}, column {error.colno}: {error.msg}"
        ) from error


def table_text(header: Sequence[str], columns: Sequence[Sequence[Any]]) -> str:
    text = io.StringIO()
    rows = header, *zip(*columns, strict=True)
    csv.writer(text, lineterminator="\n").writerows(map(inert, row) for row in rows)
    return text.getvalue()


def inert(cell: Any) -> Any:
    """Put a quote before text that a spreadsheet would run as a formula, as OWASP advises."""
    return f"'{cell}" if isinstance(cell, str) and _FORMULA.match(cell) else cell


def _as_meant(cell: str) -> str:
    return cell[1:] if cell[:1] == "'" and _FORMULA.match(cell, 1) else cell
