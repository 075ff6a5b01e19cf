"""Chooses each channel's quantiser: the widest cell that answers the first queries.

A wider cell changes less often, so it costs fewer bits. A cell that straddles a threshold leaves a
count in doubt, so the cells are cut at the thresholds. See journal/choosing-the-cell.md.
"""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fieldsum.protocol.payload.grid import FEWEST_CELLS
from fieldsum.query.members import members, threshold_steps
from fieldsum.query.model import COUNTING, Query
from fieldsum.site import Channel, Site
from fieldsum.site.model import EXACT_COLUMN

WIDEST_SHARE = 1 / FEWEST_CELLS
"""Of a channel's range. A wider interval does not count as a reading."""
MOST_CUTS = 4
"""At thresholds, for one channel."""
ERROR_SHARE = 0.6
"""Of a query's `max_error`, for quantisation. The rest is left for unheard sensors."""
DEVIATIONS = 3.9
"""A bound on the quantisation error of a mean is about this many standard deviations."""
CROWDING = 1 / 15
"""The share of a region's sensors that is assumed to lie in any one `tolerance` of readings."""


def choose_cuts(channel: Channel, queries: Iterable[Query]) -> tuple[int, ...]:
    """Return the thresholds of the strictest counts, ascending, in steps above `min`.

    There is always a cut at 0, so that a probe which rests at its minimum reads exactly that.
    """
    counts = [q for q in queries if q.channel == channel.name and q.aggregate in COUNTING]
    wanted = dict.fromkeys(_cut(channel, q) for q in sorted(counts, key=lambda q: q.max_error))
    return (0, *sorted([cut for cut in wanted if 0 < cut < channel.steps][:MOST_CUTS]))


def choose_cell_steps(site: Site, channel: Channel, queries: Iterable[Query]) -> int:
    """Return the cell's width in steps: twice the tolerance, unless some query needs less."""
    asked = [query for query in queries if query.channel == channel.name]
    exact = {-1, *choose_cuts(channel, asked), channel.steps}
    needs = [
        _widest_for(site, channel, query)
        for query in asked
        if query.aggregate not in COUNTING or _cut(channel, query) not in exact
    ]
    tolerance = math.floor(channel.tolerance / channel.step + 1e-6)
    return max(1, math.floor(min(2 * tolerance, WIDEST_SHARE * channel.steps, *needs)))


def exact_channels(site: Site) -> NDArray[np.int64]:
    """Return, by node id, a bit for each channel that the node's `exact` column names."""
    masks = np.zeros(len(site.x_m), np.int64)
    for node, text in enumerate(site.attributes.get(EXACT_COLUMN, ())):
        names = [name.strip() for name in str(text).split("+")]
        masks[node] = sum(1 << n for n, each in enumerate(site.channels) if each.name in names)
    return masks


def _cut(channel: Channel, query: Query) -> int:
    return threshold_steps(channel, query.threshold or 0.0)


def _widest_for(site: Site, channel: Channel, query: Query) -> float:
    """Return the widest cell, in steps, that keeps this query's bound within its share."""
    region, allowed = members(site, query), ERROR_SHARE * query.max_error
    if not len(region):
        return math.inf
    if query.aggregate in COUNTING:
        # Each sensor whose cell straddles the threshold adds a half to the bound.
        return 1 + 2 * allowed / (len(region) * CROWDING * channel.step / channel.tolerance)
    steps = allowed / channel.step / (len(region) if query.aggregate == "sum" else 1)
    fewest = np.bincount(region.cell).min() if query.aggregate in ("mean", "sum", "map") else 1
    return max(1 + 2 * steps, steps * math.sqrt(12 * fewest) / DEVIATIONS)
