"""What the standing queries ask of each sensor.

A *target* is one number that someone wants: a query, or one cell of a map. Its *sensitivity* is the
share of its allowed error that one typical, unknown reading would use up.

See journal/choosing-zones.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.query.members import Members, members
from fieldsum.query.model import COUNTING, Query
from fieldsum.site import Channel, Site

SPREAD = 0.06
"""How far readings are assumed to scatter, as a share of the channel's range."""
DEFAULT_ERROR = 0.02
"""The error assumed of basin means, as a share of the range, if nothing has been asked yet."""


@dataclass(frozen=True, eq=False)
class Demand:
    asked: tuple[tuple[Query, Members], ...]
    sensitivity: tuple[csr_array, ...]
    """By channel: a row for each sensor and a column for each target that zones must serve."""

    @property
    def kinds(self) -> Ints:
        """A number for each sensor, the same for those in exactly the same targets."""
        marks = np.zeros(self.sensitivity[0].shape[0], np.int64)
        for channel, matrix in enumerate(self.sensitivity):
            names = np.random.default_rng(channel).integers(2**48, size=matrix.shape[1])
            marks += (matrix > 0).astype(np.int64) @ names
        return np.unique(marks, return_inverse=True)[1]


def find_demand(site: Site, queries: Sequence[Query]) -> Demand:
    asked = tuple((query, members(site, query)) for query in queries or default_queries(site))
    return Demand(asked, tuple(_sensitivity(site, channel, asked) for channel in site.channels))


def spread(channel: Channel) -> float:
    return SPREAD * (channel.max - channel.min)


def allowed_sum_error(channel: Channel, query: Query, region: Members) -> Floats:
    """By how much the sum of each cell's readings may be wrong."""
    sizes = np.bincount(region.cell, minlength=region.cell_count).clip(1)
    error = max(query.max_error, channel.step / 2)
    return np.full(len(sizes), error) if query.aggregate == "sum" else sizes * error


def _sensitivity(site: Site, channel: Channel, asked: Sequence[tuple[Query, Members]]) -> csr_array:
    rows, columns, values = [np.zeros(0, np.int64)], [np.zeros(0, np.int64)], [np.zeros(0)]
    targets = 0
    for query, region in asked:
        if query.channel == channel.name and query.aggregate not in COUNTING:
            rows.append(region.ids)
            columns.append(targets + region.cell)
            values.append(spread(channel) / allowed_sum_error(channel, query, region)[region.cell])
            targets += region.cell_count
    return csr_array(
        (np.concatenate(values), (np.concatenate(rows), np.concatenate(columns))),
        shape=(site.sensor_count, targets),
    )


def default_queries(site: Site) -> list[Query]:
    return [
        Query(
            name=f"{channel.name}-{basin}" if basin else channel.name,
            aggregate="mean",
            channel=channel.name,
            basin=basin or None,
            max_error=DEFAULT_ERROR * (channel.max - channel.min),
        )
        for channel in site.channels
        for basin in np.unique(site.basin[: site.sensor_count][site.carries[channel.name]]).tolist()
    ]
