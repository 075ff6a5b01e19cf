"""A square plot of sensors in square zones, and the sums that it would send."""

from datetime import UTC, datetime

import numpy as np

from fieldsum.engine.answers.merge import merge
from fieldsum.engine.area.model import AreaModel, RoundView
from fieldsum.query.members import members
from fieldsum.query.model import Answer, Query
from fieldsum.recovery.equations import Equations
from fieldsum.site import Channel, Radio, Site, Survey

SPACING_M = 200
ZONE_SIDE = 4


class Plot:
    """Readings are given in steps, so the same story can be told in any unit."""

    def __init__(self, side: int = 24, seed: int = 0, low: float = 0.0, step: float = 0.1) -> None:
        self.rng = np.random.default_rng(seed)
        self.count = side * side
        self.column, self.row = np.divmod(np.arange(self.count), side)
        self.zone = self.column // ZONE_SIDE * side + self.row // ZONE_SIDE
        self.channel = Channel("soil", "", low, low + 600 * step, step, 1.0)
        x_m, y_m = (
            np.append(SPACING_M * (axis + self.rng.uniform(0, 1, self.count)), 0)
            for axis in (self.column, self.row)
        )
        none = np.zeros(0, np.int64)
        self.site = Site(
            name="Plot",
            crs="EPSG:32631",
            start=datetime(2027, 1, 1, tzinfo=UTC),
            round_s=600,
            channels=(self.channel,),
            radio=Radio(127, 0.024, 0.0015, 8, 45, 4.6, 3, 20),
            battery_mah=2100,
            sensor_count=self.count,
            bases=(self.count,),
            x_m=x_m,
            y_m=y_m,
            elevation_m=np.zeros(self.count + 1),
            basin=np.full(self.count + 1, "b"),
            carries={"soil": np.ones(self.count, bool)},
            survey=Survey(none, none, np.zeros(0)),
        )
        self.usual = self.rng.normal(220, 40, self.count)
        self.model = AreaModel(self.site, np.arange(self.count))
        self.round = -1

    def read(self, change: np.ndarray | float = 0.0) -> np.ndarray:
        steps = self.usual + change + self.rng.normal(0, 1.5, self.count)
        return self.channel.min + self.channel.step * np.round(steps).clip(0, 600)

    def sums(
        self,
        readings: np.ndarray,
        silent: np.ndarray | bool = False,
        pieces: int = 2,
        tally: float | None = None,
        shift: int = 0,
        side: np.ndarray | int = 0,
    ) -> dict[str, Equations]:
        speaks = ~np.broadcast_to(silent, self.count)
        heard = np.flatnonzero(speaks & ~np.isnan(readings))
        key = (self.zone * 64 + side * pieces + self.rng.integers(pieces, size=self.count))[heard]
        keys, row = np.unique(key, return_inverse=True)
        unit = self.channel.step * 2**shift
        value = np.bincount(row, readings[heard], len(keys))
        value = np.round(value / unit) * unit if shift else value
        slack, threshold = np.full(len(keys), unit / 2 * (shift > 0)), np.full(len(keys), np.nan)
        zone, sizes, sensors = keys // 64, np.bincount(row), heard[np.argsort(row, kind="stable")]
        if tally is not None:
            value = np.append(value, np.sum(readings[heard] > tally + self.channel.step / 2))
            slack, threshold = np.append(slack, 0), np.append(threshold, tally)
            zone, sizes = np.append(zone, -1), np.append(sizes, len(heard))
            sensors = np.append(sensors, heard)
        equations = Equations(
            value=value,
            slack=slack,
            threshold=threshold,
            zone=zone,
            starts=np.append(0, np.cumsum(sizes)),
            sensors=sensors,
            coefficients=np.ones(len(sensors)),
            failed=np.flatnonzero(speaks & np.isnan(readings)),
            resting=np.zeros(0, np.int64),
        )
        return {"soil": equations}

    def advance(self, readings: np.ndarray, **how) -> RoundView:
        self.round += 1
        return self.model.advance(self.round, self.sums(readings, **how))

    def settle(self, rounds: int = 12) -> "Plot":
        for _ in range(rounds):
            self.advance(self.read(), pieces=4)
        return self

    def ask(self, *views: RoundView, aggregate: str = "mean", **keys) -> Answer:
        keys = {"max_error": 10 * self.channel.step} | keys
        query = Query(name="q", aggregate=aggregate, channel="soil", **keys)
        region = members(self.site, query)
        partials = [view.partial(query, region) for view in views]
        return merge(query, region, self.round, partials, 1, 0.0)

    def inside(self, box: tuple[float, float, float, float]) -> np.ndarray:
        x, y = self.site.x_m[: self.count], self.site.y_m[: self.count]
        return (box[0] <= x) & (x < box[2]) & (box[1] <= y) & (y < box[3])


def share_held(view: RoundView, readings: np.ndarray) -> float:
    mean, bound = view.field("soil")
    return float(np.mean(np.abs(mean - readings) <= bound))


def field_error(view: RoundView, readings: np.ndarray) -> float:
    return float(np.sqrt(np.mean((view.field("soil")[0] - readings) ** 2)))


def holds(answer: Answer, truth: float) -> bool:
    return abs(answer.region_value - truth) <= answer.region_bound + 1e-9
