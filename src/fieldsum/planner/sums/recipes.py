"""The parts of a recipe: sets of seats, tallies, mixes and the allowance."""

from collections.abc import Iterable
from statistics import median_low

import numpy as np

from fieldsum.planner.arrays import Flags, Ints
from fieldsum.planner.sums.demand import Demand, allowed_sum_error
from fieldsum.protocol.recipe import Mix, Tally
from fieldsum.query.members import Members, threshold_steps
from fieldsum.query.model import COUNTING, Query
from fieldsum.recovery.rows import locate
from fieldsum.site import Channel, Site
from fieldsum.units import HOUR_S

DETAIL = 3
"""Enough for a quiet field; steering adds more in a storm. See journal/how-many-sums.md."""
MAX_TALLIES = 8
"""In one recipe."""
MAX_ROUNDING, COUNTED_ROUNDING = 0.03, 0.004
"""The coarsest unit of a rounded sum, as a share of the range; less if readings are counted."""
MAX_UNIT_STEPS = 16
"""A range may be far wider than any weather. Then the step says more about what will be asked."""
FAIRNESS = 3
"""The fifth promise: no sensor sends over so many times the median. See
journal/the-allowance.md."""


def seat_mask(chosen: Flags) -> int:
    """The set of seats for which `chosen`, which is in seat order, is true."""
    return int.from_bytes(np.packbits(chosen, bitorder="little").tobytes(), "little")


def seat_flags(seats: int, count: int) -> Flags:
    """The reverse of `seat_mask`."""
    packed = np.frombuffer(seats.to_bytes(count // 8 + 1, "little"), np.uint8)
    return np.unpackbits(packed, count=count, bitorder="little").astype(np.bool_)


def _region_seats(site: Site, sensors: Ints, query: Query, region: Members) -> int | None:
    """The seats in a query's region: 0 if none, and None if all that have the probe."""
    _, inside = locate(region.ids, sensors)
    whole = inside.any() and inside.sum() == site.carries[query.channel][sensors].sum()
    return None if whole else seat_mask(inside)


def tallies_for(
    site: Site, sensors: Ints, asked: Iterable[tuple[Query, Members]], most: int
) -> tuple[Tally, ...]:
    """Tallies that answer the counting queries on one branch. Earlier queries come first."""
    tallies: dict[Tally, None] = {}
    for query, region in asked:
        if query.aggregate in COUNTING and query.threshold is not None and len(tallies) < most:
            seats = _region_seats(site, sensors, query, region)
            if seats != 0:
                threshold = threshold_steps(site.channel(query.channel), query.threshold)
                tallies[Tally(site.channel_number(query.channel), threshold, seats)] = None
    return tuple(tallies)


def installed_mix(channel: Channel, demand: Demand) -> Mix:
    """One shift serves the whole site, because a relay rounds other branches' sums with its own."""
    span = channel.max - channel.min
    unit = min(MAX_ROUNDING * span, MAX_UNIT_STEPS * channel.step)
    for query, region in demand.asked:
        if query.channel == channel.name and query.aggregate in COUNTING:
            unit = min(unit, COUNTED_ROUNDING * span)
        elif query.channel == channel.name and len(region):
            # Even with a piece for every sensor, rounding must stay within the error asked for.
            allowed = allowed_sum_error(channel, query, region)
            unit = min(unit, allowed.min() / 8, 2 * allowed.sum() / len(region))
    shift = max(int(unit / channel.step), 1).bit_length() - 1
    return Mix(centre=_centre(channel, demand), shift=shift, detail=DETAIL, dense=0)


def _centre(channel: Channel, demand: Demand) -> int:
    """A range is made wide enough for anything. A threshold is set near what really happens."""
    thresholds = [
        threshold_steps(channel, query.threshold)
        for query, _ in demand.asked
        if query.channel == channel.name and query.threshold is not None
    ]
    return int(np.clip(median_low(thresholds or [channel.steps // 2]), 0, channel.steps))


def allowance(copies: int, round_s: float) -> int:
    """Three times what every living sensor is sure to send in any hour."""
    return FAIRNESS * copies * int(HOUR_S / round_s)
