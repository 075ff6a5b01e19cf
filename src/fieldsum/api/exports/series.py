"""What every export is made from."""

from dataclasses import dataclass
from datetime import datetime
from functools import cache
from typing import Any

import numpy as np
import pyproj
from numpy.typing import ArrayLike, NDArray

from fieldsum.api.exports.tables import lines
from fieldsum.api.problems import RequestError
from fieldsum.api.schemas import AnswerRow, QueryInfo
from fieldsum.query.members import Members


@dataclass(frozen=True, slots=True)
class Series:
    """One query's answers, oldest first."""

    query: QueryInfo
    members: Members
    rows: list[AnswerRow]

    def lines(self) -> list[list[dict[str, Any]]]:
        """By answer, then by cell."""
        return [list(lines(self.query, row)) for row in self.rows]


def iso(value: object) -> object:
    return value.isoformat().replace("+00:00", "Z") if isinstance(value, datetime) else value


def to_degrees(crs: str, points_m: ArrayLike) -> NDArray[np.float64]:
    """Rows of x and y become rows of longitude and latitude, good to a centimetre."""
    x_m, y_m = np.asarray(points_m, np.float64).T
    return np.column_stack(_transformer(crs).transform(x_m.tolist(), y_m.tolist())).round(7)


@cache
def _transformer(crs: str) -> pyproj.Transformer:
    try:
        return pyproj.Transformer.from_crs(crs, "EPSG:4326", always_xy=True)
    except pyproj.exceptions.ProjError:
        raise RequestError(f"the site's crs, {crs!r}, cannot be placed on the globe") from None
