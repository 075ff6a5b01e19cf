"""Which sensors a query is about, and which cell of a map each of them is in."""

import math
from dataclasses import dataclass, replace
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from fieldsum.query.model import Query, Ring
from fieldsum.site import Channel, Site
from fieldsum.site.history import SiteHistory

MIN_CELL_MEMBERS = 10
"""A square with fewer members is left out of a map."""
_STEP_TOLERANCE = 1e-3  # 0.3 / 0.1 is a hair under 3 in floating point

Ids = NDArray[np.int64]


@dataclass(frozen=True, eq=False)
class Members:
    """A region's sensors with a trusted probe for the query's channel, alive or not."""

    ids: Ids
    """Ascending."""
    cell: Ids
    """For each of `ids`, its row of `cells`. Any query but a map is one cell."""
    cells: Ids
    """Sorted rows of (column, row): a cell's south-west corner over its side."""
    left_out: int = 0
    """How many of the region's sensors are in squares too sparse for a map to list."""

    def __len__(self) -> int:
        return len(self.ids)

    @property
    def cell_count(self) -> int:
        return len(self.cells)


def members(site: Site, query: Query) -> Members:
    """Remembered for as long as the query is. Callers must not change the arrays."""
    found = _index(site).members
    if (region := found.get(query)) is None:
        region = found[query] = _find_members(site, query)
    return region


def members_at(sites: SiteHistory, query: Query, round_: int) -> Members:
    """The members in one round. A map keeps the cells that it had when it was first asked.

    Its answers are lists by cell, so a place in them must always mean the same square.
    """
    site = sites.at(round_)
    if query.aggregate != "map" or site is (first := sites.layout(query.from_round)):
        return members(site, query)
    cells, ids = members(first, query).cells, members(site, replace(query, aggregate="mean")).ids
    row_of = {(column, row): index for index, (column, row) in enumerate(cells.tolist())}
    squares = np.column_stack([site.x_m[ids], site.y_m[ids]]) // (query.cell_m or 1)
    cell = np.array([row_of.get((x, y), -1) for x, y in squares.tolist()], np.int64)
    return Members(ids[cell >= 0], cell[cell >= 0], cells, int((cell < 0).sum()))


def _find_members(site: Site, query: Query) -> Members:
    """Costs time in proportion to the region, not to the site."""
    channel = site.channel(query.channel)
    ids = _candidates(site, query)
    ids = ids[site.trusted[channel.name][ids]]
    if query.box is not None:
        x0, y0, x1, y1 = query.box
        ids = ids[_between(site.x_m[ids], x0, x1) & _between(site.y_m[ids], y0, y1)]
    if query.elevation_m is not None:
        ids = ids[_between(site.elevation_m[ids], *query.elevation_m)]
    if query.polygon is not None:
        ids = ids[inside_rings(query.polygon, site.x_m[ids], site.y_m[ids])]
    ids = np.sort(ids, kind="stable")
    if query.aggregate == "map" and query.cell_m is not None:
        return _in_cells(site, ids, query.cell_m)
    return Members(ids, np.zeros(len(ids), np.int64), np.zeros((1, 2), np.int64))


def threshold_steps(channel: Channel, threshold: float) -> int:
    """The highest reading, in steps above the channel's `min`, that is not over `threshold`.

    It is -1 if every reading is over, and `channel.steps` if none can be.
    """
    steps = (threshold - channel.min) / channel.step + _STEP_TOLERANCE
    return math.floor(min(max(steps, -1), channel.steps))


def basin_names(site: Site) -> list[str]:
    return list(_index(site).by_basin)


class _Index:
    """The sensors by basin, and from west to east."""

    def __init__(self, site: Site) -> None:
        ids = site.sensors
        basin, x_m = site.basin[ids], site.x_m[ids]
        order = np.argsort(basin, kind="stable")
        names, starts = np.unique(basin[order], return_index=True)
        self.by_basin: dict[str, Ids] = dict(
            zip(names.tolist(), np.split(ids[order], starts[1:]), strict=True)
        )
        self.eastward: Ids = ids[np.argsort(x_m)]
        self.eastward_x_m = site.x_m[self.eastward]
        self.members: WeakKeyDictionary[Query, Members] = WeakKeyDictionary()

    def strip(self, west_m: float, east_m: float) -> Ids:
        first, last = np.searchsorted(self.eastward_x_m, [west_m, east_m])
        return self.eastward[first:last]


_indexes: WeakKeyDictionary[Site, _Index] = WeakKeyDictionary()


def _index(site: Site) -> _Index:
    if site not in _indexes:
        _indexes[site] = _Index(site)
    return _indexes[site]


def _candidates(site: Site, query: Query) -> Ids:
    if query.basin is not None:
        return _index(site).by_basin.get(query.basin, np.zeros(0, np.int64))
    if query.box is not None:
        return _index(site).strip(query.box[0], query.box[2])
    if query.polygon is not None:
        corners_x_m = [x for ring in query.polygon for x, _ in ring]
        return _index(site).strip(min(corners_x_m), max(corners_x_m))
    return site.sensors


def _between(
    values: NDArray[np.float64], low: float | None, high: float | None
) -> NDArray[np.bool_]:
    low, high = -np.inf if low is None else low, np.inf if high is None else high
    return (values >= low) & (values < high)


def inside_rings(
    rings: tuple[Ring, ...], x: NDArray[np.float64], y: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Even-odd ray casting. A sensor on an edge that two polygons share is in exactly one."""
    northward = np.argsort(y)
    sorted_y = y[northward]
    inside = np.zeros(len(x), np.bool_)
    for ring in rings:
        for start, end in zip(ring, ring[1:] + ring[:1], strict=True):
            (x0, y0), (x1, y1) = (start, end) if start[1] < end[1] else (end, start)
            first, last = np.searchsorted(sorted_y, [y0, y1])
            if first < last:
                level = northward[first:last]
                inside[level] ^= x[level] < x0 + (y[level] - y0) / (y1 - y0) * (x1 - x0)
    return inside


def _in_cells(site: Site, ids: Ids, cell_m: float) -> Members:
    columns, column = np.unique(site.x_m[ids] // cell_m, return_inverse=True)
    rows, row = np.unique(site.y_m[ids] // cell_m, return_inverse=True)
    squares, square, size = np.unique(
        column * len(rows) + row, return_inverse=True, return_counts=True
    )
    listed = size >= MIN_CELL_MEMBERS
    cell_column, cell_row = np.divmod(squares[listed], max(len(rows), 1))
    cells = np.column_stack([columns[cell_column], rows[cell_row]]).astype(np.int64)
    kept = listed[square]
    return Members(ids[kept], (np.cumsum(listed) - 1)[square[kept]], cells, int((~kept).sum()))
