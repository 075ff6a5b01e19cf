"""What the engine believes of one area, and that area's share of each answer."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import ArrayLike

from fieldsum.engine.answers.partial import Partial
from fieldsum.query.members import Members, threshold_steps
from fieldsum.query.model import COUNTING, Query
from fieldsum.recovery.arrays import Floats, Ints, pack_arrays, unpack_arrays
from fieldsum.recovery.bounds.counts import Count, Marginals, Threshold
from fieldsum.recovery.bounds.totals import total_over
from fieldsum.recovery.equations import Equations
from fieldsum.recovery.estimate import Estimate
from fieldsum.recovery.probes import Probes, Scale
from fieldsum.recovery.rows import locate
from fieldsum.recovery.series import Series
from fieldsum.recovery.tracking.fears import Omens
from fieldsum.site import Channel, Site

RANKING = ("min", "max", "quantile")
SCRAP_SIGMAS = 5
"""The most standard deviations that one cell of a large map is likely to be given.
See "Scraps" in journal/bounds-that-hold.md."""
LISTED_CHANCE = 0.01
"""A gauge that is less likely than this to be over a threshold is left off the list."""


class AreaModel:
    """Every channel of the sensors of one area. The same calls always give the same bytes."""

    def __init__(self, site: Site, sensors: ArrayLike) -> None:
        self.site = site
        self.sensors = np.asarray(sensors, np.int64)
        self.series: dict[str, Series] = {}
        for channel in site.channels:
            ids = np.sort(self.sensors[site.carries[channel.name][self.sensors]])
            if len(ids):
                xy = np.column_stack([site.x_m[ids], site.y_m[ids]])
                self.series[channel.name] = Series(ids, Probes(xy, _scale(channel)))

    def advance(self, round_: int, equations: Mapping[str, Equations]) -> "RoundView":
        """Take in a round. Rounds may be skipped, and channels left out."""
        estimates, omens = {}, {name: series.omens for name, series in self.series.items()}
        # The channel with the most probes goes first, as it is the first to see a breach.
        for name, series in sorted(self.series.items(), key=lambda item: -len(item[1].ids)):
            pooled = Omens.pooled(omens.values())
            estimates[name] = series.advance(round_, equations.get(name), pooled)
            omens[name] = series.omens
        return RoundView(self, estimates)

    def revise(self, round_: int, equations: Mapping[str, Equations]) -> "RoundView":
        """Look again at an earlier round, given all its equations. The model does not change."""
        return RoundView(
            self, {name: s.revise(round_, equations.get(name)) for name, s in self.series.items()}
        )

    def dump(self) -> bytes:
        return pack_arrays(
            {name: np.frombuffer(s.dump(), np.uint8) for name, s in self.series.items()}
        )

    def load(self, data: bytes) -> None:
        for name, dumped in unpack_arrays(data).items():
            self.series[name].load(dumped.tobytes())


class RoundView:
    """One area in one round."""

    def __init__(self, model: AreaModel, estimates: dict[str, Estimate]) -> None:
        self._model, self._estimates = model, estimates
        self._thresholds: dict[tuple[str, int, float], Threshold] = {}

    def field(self, channel: str) -> tuple[Floats, Floats]:
        """Each sensor's reading and its bound at 95%; NaN for a sensor that has no such probe."""
        mean, bound = np.full((2, len(self._model.sensors)), np.nan)
        if channel in self._estimates:
            place, carries = locate(self._model.series[channel].ids, self._model.sensors)
            mean[carries], bound[carries] = (
                by_probe[place[carries]] for by_probe in self._estimates[channel].field()
            )
        return mean, bound

    def partial(self, query: Query, members: Members) -> Partial:
        """This area's share of an answer. `members` are those of the whole site."""
        if query.channel not in self._estimates or self._estimates[query.channel].is_guess:
            scale = _scale(self._model.site.channel(query.channel))
            return Partial(scale, np.zeros(0, np.int64), np.zeros(0), np.zeros(0))
        estimate, ids = self._estimates[query.channel], self._model.series[query.channel].ids
        sensors, cell = _own_members(ids, members)
        if query.aggregate in COUNTING:
            return self._count(query, ids, sensors)
        heard = estimate.heard[sensors]
        if query.aggregate in RANKING:
            each = np.array(Marginals.of(estimate, sensors, query.confidence))
            return Partial(estimate.scale, ids[sensors[heard]], each[:, heard], each)
        cells, cell = np.unique(cell, return_inverse=True)
        of_heard = region = total_over(estimate, sensors, cell, len(cells))
        if not heard.all():
            of_heard = total_over(estimate, sensors[heard], cell[heard], len(cells))
        # All that is heard of a silent cell may be a sensor or two, summed with the next cell's.
        # Those are predicted rather than measured, so they are not claimed as contributors.
        scraps = SCRAP_SIGMAS * of_heard.sigma > query.max_error * of_heard.sensors
        if query.aggregate == "map" and scraps.any():
            scraps &= of_heard.sensors < np.bincount(members.cell)[cells] / 2
            heard &= ~scraps[cell] | estimate.pieces.enclosed(sensors, cell)
            of_heard = total_over(estimate, sensors[heard], cell[heard], len(cells))
        contributors = ids[sensors[heard]]
        return Partial(estimate.scale, contributors, np.array(of_heard), np.array(region), cells)

    def _count(self, query: Query, ids: Ints, sensors: Ints) -> Partial:
        estimate = self._estimates[query.channel]
        steps = threshold_steps(self._model.site.channel(query.channel), query.threshold or 0.0)
        key = query.channel, steps, query.confidence
        if key not in self._thresholds:
            edge = estimate.scale.low + (steps + 0.5) * estimate.scale.step
            self._thresholds[key] = Threshold(estimate, edge, query.confidence)
        threshold = self._thresholds[key]
        heard = sensors[threshold.heard[sensors]]
        counts: list[Count] = [threshold.count(heard), threshold.count(sensors)]
        chance = threshold.chances[1, sensors]
        listed = (chance >= LISTED_CHANCE) & (query.aggregate == "which_above")
        gauges = np.column_stack([ids[sensors[listed]], chance[listed]])
        of_heard, region = np.array(counts)[:, :, None]
        return Partial(estimate.scale, ids[heard], of_heard, region, gauges=gauges)


def _scale(channel: Channel) -> Scale:
    return Scale(channel.min, channel.min + channel.steps * channel.step, channel.step)


def _own_members(ids: Ints, members: Members) -> tuple[Ints, Ints]:
    """The places in `ids` of the members, and their cells, by searching from the shorter list."""
    if len(members) < len(ids):
        place, found = locate(ids, members.ids)
        return place[found], members.cell[found]
    place, found = locate(members.ids, ids)
    return np.flatnonzero(found), members.cell[place[found]]
