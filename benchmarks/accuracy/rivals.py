"""Other ways to decode the same sums. They answer means and maps."""

from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.linalg import lsqr
from scipy.spatial import KDTree
from scipy.special import ndtri

from benchmarks.accuracy.gathering import Round
from benchmarks.accuracy.scoring import Product
from fieldsum.planner.plan import Plan
from fieldsum.query.contributors import Contributors
from fieldsum.query.members import Members
from fieldsum.query.model import Answer, Query
from fieldsum.recovery.bounds.tails import risk
from fieldsum.recovery.rows import Rows
from fieldsum.recovery.tracking import tracker
from fieldsum.recovery.tracking.checks import check
from fieldsum.recovery.tracking.motion import Motion
from fieldsum.site import Site

COSINES_A_SIDE = 16
MOST_ATOMS = 60
HELD_OUT_SHARE = 0.15


class _IndependentErrors:
    """A field, with errors that are taken to be independent and of one size in each area."""

    def __init__(self, site: Site, plan: Plan) -> None:
        self.site, self.plan = site, plan
        names, count = [channel.name for channel in site.channels], site.sensor_count
        self.mean = {c.name: np.full(count, (c.min + c.max) / 2) for c in site.channels}
        self.sigma = {c.name: np.full(count, (c.max - c.min) / 2) for c in site.channels}
        self.heard, self.piece = ({name: np.zeros(count, int) for name in names} for _ in "ab")

    def rebuild(self, before: np.ndarray, xy: np.ndarray, sums: Rows) -> tuple[np.ndarray, float]:
        raise NotImplementedError

    def advance(self, round_: int, equations: Round) -> None:
        self.round = round_
        for name, carries in self.site.carries.items():
            for area, sensors in self.plan.areas.items():
                ids = sensors[carries[sensors]]
                rows = Rows.of(equations[area][name], ids)
                sums = rows.only(np.isnan(rows.threshold))
                piece = sums.pieces.row_of
                self.heard[name][ids] = sums.heard
                self.piece[name][ids] = np.where(piece < 0, -1, piece + area * len(carries))
                if len(sums) > 2:
                    xy = np.column_stack([self.site.x_m[ids], self.site.y_m[ids]])
                    rebuilt = self.rebuild(self.mean[name][ids], xy, sums)
                    self.mean[name][ids], self.sigma[name][ids] = rebuilt

    def field(self, channel: str) -> tuple[np.ndarray, np.ndarray]:
        return self.mean[channel], -ndtri(risk(0.95) / 2) * self.sigma[channel]

    def answer(self, query: Query, region: Members) -> Answer:
        heard = self.heard[query.channel][region.ids] > 0
        value, bound = self._mean(query, region, heard)
        region_value, region_bound = self._mean(query, region, np.ones(len(region), bool))
        ok = heard.mean() >= query.min_coverage and region_bound.max() <= query.max_error
        return Answer(
            query=query.name,
            round=self.round,
            revision=1,
            published_s=0,
            status="refused" if not heard.any() else "ok" if ok else "degraded",
            confidence=query.confidence,
            contributors=Contributors.of(region.ids[heard]),
            value=value,
            bound=bound,
            region_value=region_value,
            region_bound=region_bound,
        )

    def _mean(self, query: Query, region: Members, chosen: np.ndarray):
        """A sum with the share f of its sensors in a cell leaves each the variance 1 - f."""
        ids, cell, cells = region.ids[chosen], region.cell[chosen], region.cell_count
        piece = self.piece[query.channel]
        _, part, inside = np.unique(
            piece[ids] * cells + cell, return_inverse=True, return_counts=True
        )
        ordered = np.sort(piece)
        size = np.searchsorted(ordered, piece[ids], "right") - np.searchsorted(ordered, piece[ids])
        left = np.where(piece[ids] < 0, 1, 1 - inside[part] / size)
        variance = np.bincount(cell, left * self.sigma[query.channel][ids] ** 2, cells)
        channel = self.site.channel(query.channel)
        rounding = np.bincount(cell, (piece[ids] >= 0) * 4 * channel.step / size, cells)
        with np.errstate(invalid="ignore", divide="ignore"):
            count = np.bincount(cell, minlength=cells)
            bound = (
                -ndtri(risk(query.confidence) / 2 / cells) * np.sqrt(variance) + rounding
            ) / count
            return np.bincount(cell, self.mean[query.channel][ids], cells) / count, bound


class DesignBased(_IndependentErrors):
    """No model and no memory: a sensor is given its piece's mean, and the silent the nearest's.

    The variance between sensors is estimated from the random pieces of each zone, as in a survey
    with interpenetrating samples (Mahalanobis 1946).
    """

    def rebuild(self, before, xy, sums):
        pieces = sums.pieces
        means, heard = pieces.value / pieces.size, pieces.heard
        zones, zone = np.unique(pieces.zone, return_inverse=True)
        zone_mean = np.bincount(zone, pieces.value) / np.bincount(zone, pieces.size)
        squares = (pieces.size * (means - zone_mean[zone]) ** 2).sum()
        nearest = KDTree(xy[heard]).query(xy, min(16, heard.sum()))[1]
        given = means[pieces.row_of]
        mean = np.where(heard, given, given[heard][nearest].mean(axis=1))
        freedom = len(pieces) - len(zones)
        return mean, np.sqrt(squares / freedom) if freedom else means.std() * len(xy) ** 0.5


class Greedy(_IndependentErrors):
    """Orthogonal matching pursuit in a cosine basis, on the change since the last round.

    Held-out sums choose when to stop and give the size of the error (Ward 2009). What the atoms
    leave unexplained is then shared among the sensors of each sum.
    """

    def rebuild(self, before, xy, sums):
        matrix = csr_array((sums.coefficient, (sums.row, sums.sensor)), (len(sums), len(xy)))
        place = (xy - xy.min(axis=0)) / np.ptp(xy, axis=0)
        across, along = np.cos(np.pi * place.T[:, :, None] * np.arange(COSINES_A_SIDE))
        basis = (across[:, :, None] * along[:, None, :]).reshape(len(xy), -1)
        weight = sums.size**-0.5
        atoms, change = weight[:, None] * (matrix @ basis), weight * sums.residual(before)
        held = np.random.default_rng(self.round).random(len(sums)) < HELD_OUT_SHARE
        held[0], held[-1] = False, True
        error, chosen, amounts = min(_pursuit(atoms, change, held), key=lambda step: step[0])
        mean = before + basis[:, chosen] @ amounts
        return mean + lsqr(matrix, sums.residual(mean))[0], np.sqrt(error)


def _pursuit(atoms: np.ndarray, change: np.ndarray, held: np.ndarray):
    """After each step: the mean square error on the held-out sums, the atoms, their amounts."""
    fitted, target = atoms[~held], change[~held]
    lengths, chosen, left = np.linalg.norm(fitted, axis=0), [], target
    for _ in range(min(MOST_ATOMS, len(target) // 2 + 1)):
        chosen = [*chosen, int(np.argmax(np.abs(left @ fitted) / lengths))]
        amounts = np.linalg.lstsq(fitted[:, chosen], target, rcond=None)[0]
        left = target - fitted[:, chosen] @ amounts
        yield np.mean((change[held] - atoms[held][:, chosen] @ amounts) ** 2), chosen, amounts


class Stale(Product):
    """The product's filter, which from some quiet round on keeps the variances that it had then."""

    def __init__(self, site: Site, plan: Plan, frozen_round: int) -> None:
        super().__init__(site, plan)
        self._frozen_round, self._quiet = frozen_round, {}

    def advance(self, round_: int, equations: Round) -> None:
        with self._variances(frozen=round_ >= self._frozen_round):
            super().advance(round_, equations)

    @contextmanager
    def _variances(self, frozen: bool) -> Iterator[None]:
        learnt = Motion.after

        def after(*arguments):
            motion, stir = learnt(*arguments)
            if not frozen:
                self._quiet[len(stir.change)] = [np.full(len(v), v.mean()) for v in stir[1:]]
                return motion, stir
            return motion, type(stir)(stir.change, *self._quiet[len(stir.change)])

        def unchecked(*arguments):
            verdict = check(*arguments)
            return type(verdict)(verdict.checked, *(0 * finding for finding in verdict[1:]))

        with (
            patch.object(Motion, "after", after),
            patch.object(tracker, "check", unchecked if frozen else check),
        ):
            yield
