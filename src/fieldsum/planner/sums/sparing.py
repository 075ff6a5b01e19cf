"""Which relays sample less often, and with which probes.

A probe costs a sensor as much as a dozen bytes, and only the busiest need the saving. So spending
is levelled from the top, one channel after another, and the level is raised wherever a query would
lose more coverage than it can spare. journal/sparing-the-relays-probes.md has the measurements.
"""

import numpy as np
from scipy.sparse import csr_array

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.sums.demand import Demand, allowed_sum_error, spread
from fieldsum.query.members import Members
from fieldsum.query.model import COUNTING, Query
from fieldsum.site import Channel, Site

EVERY = np.array([1, 2, 4, 8])
"""A probe is read once in one of these numbers of rounds."""
SPARED_SLACK, SLACK_POWER = 0.6, 1.65
"""Relays may use this share of a power of the coverage that a query can do without. The power
leaves an exacting query nearly all its slack for lost frames."""
SPARED_ERROR = 0.2
"""Nor may skipped readings scatter an answer by more than this share of its allowed error."""
MOST_SPARED = 0.05
"""Of a whole channel, so that a query saved later can still have high coverage."""
MARGIN = 0.08
"""Chance moves a day's spending by about this share, so those this near the top are helped too."""
LEVEL_STEP = 0.005
"""The level of spending is raised by this share at a time."""
EXACTING_SPARE = 0.03
"""A sensor in a target that can spare less than this share is not expected to rest."""


class Sparing:
    def __init__(self, site: Site, demand: Demand) -> None:
        self._probes = [_Probes(site, channel, demand) for channel in site.channels]
        self.relay_probe_mc: Floats = np.sum([probes.relay_mc for probes in self._probes], axis=0)
        """A guess, before there is a tree, at what each sensor would pay if it were busy."""

    def samples_every(self, sensors: Ints, round_mc: Floats) -> Ints:
        """By channel, then sensor. `round_mc` is what each spends if it never rests."""
        every = np.ones((len(self._probes), len(sensors)), np.int64)
        if not len(sensors):
            return every
        saving_mc = sum(probes.cost_mc[sensors] for probes in self._probes) * (1 - 1 / EVERY[-1])
        level_mc = float(np.quantile(round_mc - saving_mc, 0.998)) * (1 - MARGIN)
        for channel in np.argsort([-probes.least_spare for probes in self._probes], kind="stable"):
            every[channel] = self._probes[channel].rest(sensors, round_mc, level_mc)
            round_mc = round_mc - self._probes[channel].cost_mc[sensors] * (1 - 1 / every[channel])
        return every


class _Probes:
    """Those of one channel, and the share of each target's readings that may be skipped."""

    def __init__(self, site: Site, channel: Channel, demand: Demand) -> None:
        everyone = np.flatnonzero(site.carries[channel.name])
        rows, columns, spare = [everyone], [np.zeros_like(everyone)], [MOST_SPARED]
        most = [np.array([np.inf])]
        for query, region in demand.asked:
            if query.channel == channel.name:
                most.append(_readings_to_spare(channel, query, region))
                rows.append(region.ids)
                columns.append(len(spare) + region.cell)
                share = SPARED_SLACK * (1 - query.min_coverage) ** SLACK_POWER
                spare += [share] * region.cell_count
        sensor, target = np.concatenate(rows), np.concatenate(columns)
        self._members = csr_array(
            (np.ones(len(sensor)), (sensor, target)), (site.sensor_count, len(spare))
        )
        self._spare, self.least_spare = np.array(spare), min(spare)
        self._most = np.concatenate(most)
        self.cost_mc: Floats = channel.sample_mc * site.carries[channel.name].astype(np.float64)
        needed = self._members @ (self._spare < EXACTING_SPARE) > 0
        self.relay_mc: Floats = self.cost_mc / np.where(needed, 1, EVERY[-1])

    def rest(self, sensors: Ints, round_mc: Floats, lowest_level_mc: float) -> Ints:
        """How rarely each sensor samples: enough to spend under a level that queries can bear."""
        members, cost_mc = self._members[sensors], self.cost_mc[sensors]
        spare = np.minimum(self._spare * members.sum(axis=0), self._most)
        spend_mc = round_mc[:, None] - cost_mc[:, None] * (1 - 1 / EVERY[:-1])
        level_mc = np.full(len(sensors), lowest_level_mc)
        while True:
            every: Ints = EVERY[(spend_mc > level_mc[:, None]).sum(axis=1) * (cost_mc > 0)]
            short = (1 - 1 / every) @ members > spare
            if not short.any():
                return every
            level_mc *= 1 + LEVEL_STEP * (members @ short > 0)


def _readings_to_spare(channel: Channel, query: Query, region: Members) -> Floats:
    """For each cell. A reading that a count lacks is at worst the toss of a coin."""
    if query.aggregate in COUNTING:
        return np.full(region.cell_count, (SPARED_ERROR * query.max_error / 0.5) ** 2)
    return np.square(SPARED_ERROR * allowed_sum_error(channel, query, region) / spread(channel))
