"""What every probe reads, in any round, without end.

A round's readings depend only on the site, the seed, the climate and the round, never on which
rounds were asked for before. Values are worked out as shares of each channel's range.
"""

from functools import cache, lru_cache

import numpy as np
from scipy.ndimage import gaussian_filter

from fieldsum.sim.examples.noise import Floats, parcel_noise, smooth_noise, smoothstep, stream
from fieldsum.sim.examples.spec import Climate
from fieldsum.sim.examples.storm import (
    AIR,
    FORGOTTEN_AFTER_S,
    SOIL,
    WATER,
    RoundReadings,
    Storm,
    as_readings,
    behaviour,
    sensor_points,
)
from fieldsum.site import Site
from fieldsum.units import DAY_S, HOUR_S

_TIDE_S = 12.42 * HOUR_S
_DRIFT_KNOT_S = 4 * HOUR_S
_FAULT_SPELL_S = 6 * HOUR_S
# By behaviour: soil, water, air.
_JITTER = (0.0017, 0.0004, 0.002)
_DRIFT = (0.004, 0.0012, 0.012)


class Weather:
    def __init__(
        self, site: Site, seed: int, climate: Climate | None = None, run_s: float = DAY_S
    ) -> None:
        self._site, self._seed, self._climate = site, seed, climate or Climate()
        self._points = sensor_points(site)
        self._set_storms_s = {share * run_s for share in self._climate.storms_at}
        self._storm = lru_cache(maxsize=32)(self._make_storm)
        self._drift_knot = lru_cache(maxsize=4 * len(site.channels))(self._make_drift_knot)
        self._natural_storm_s = cache(self._draw_natural_storm_s)
        elevation_m = site.elevation_m[: site.sensor_count]
        self._lowness = np.exp(-(elevation_m - elevation_m.min()) / 3)
        self._hollowness = _hollowness(self._points, elevation_m)
        self._usual = [self._make_usual(number) for number in range(len(site.channels))]
        self._swing = stream(seed, "swing").lognormal(0, 0.25, site.sensor_count)

    def readings(self, round_: int) -> RoundReadings:
        """For each channel, what every sensor would read; NaN where it has no working probe."""
        time_s, readings = round_ * self._site.round_s, {}
        storms = self._storms(time_s)
        for number, channel in enumerate(self._site.channels):
            share = self._dry(number, time_s) + self._works(number, time_s)
            for storm in storms:
                share = storm.affect(behaviour(number), share, time_s)
            share = self._through_probes(number, share, round_)
            share[~self._site.carries[channel.name]] = np.nan
            readings[channel.name] = as_readings(channel, share)
        return readings

    def _make_usual(self, number: int) -> Floats:
        """Most of the variance is between neighbours, as it is in real soil surveys."""
        rng, points = stream(self._seed, "usual", number), self._points
        broad, own = smooth_noise(rng, points, 4500), rng.standard_normal(len(points))
        usual: Floats
        if behaviour(number) == WATER:
            usual = 0.291 + 0.004 * broad + 0.009 * own + 0.016 * self._lowness
        elif behaviour(number) == AIR:
            usual = 0.5 + 0.02 * broad + 0.01 * own
        else:
            usual = 0.38 + 0.025 * broad + 0.055 * own
            usual += 0.1 * self._lowness + 0.03 * self._hollowness
            if self._climate.patchy_soil:
                usual += 0.13 * np.sign(parcel_noise(rng, points, 700))
        return usual

    def _dry(self, number: int, time_s: float) -> Floats:
        kind = behaviour(number)
        if kind == WATER:
            tide = np.sin(2 * np.pi * time_s / _TIDE_S + 2 * self._lowness)
            cycle = 0.016 * self._lowness * tide
        else:
            afternoon = np.sin(2 * np.pi * (time_s / DAY_S - 0.375))
            cycle = (-0.008 if kind == SOIL else 0.09) * self._swing * afternoon
        knot, part = divmod(time_s / _DRIFT_KNOT_S, 1)
        before, after = (self._drift_knot(number, int(knot) + step) for step in (0, 1))
        drift = before + (after - before) * smoothstep(np.array(part))
        return np.asarray(self._usual[number] + cycle + _DRIFT[kind] * drift)

    def _make_drift_knot(self, number: int, knot: int) -> Floats:
        rng = stream(self._seed, "drift", number, knot)
        return smooth_noise(rng, self._points, 3000) + 0.6 * rng.standard_normal(len(self._points))

    def _works(self, number: int, time_s: float) -> Floats:
        """Irrigation and sluices: each acts at once on one small area, for part of every day."""
        climate, kind = self._climate, behaviour(number)
        change = np.zeros(len(self._points))
        rng = stream(self._seed, "works", number)
        for _ in range({SOIL: climate.irrigated_parcels, WATER: climate.level_jumps}.get(kind, 0)):
            away_m = np.abs(self._points - rng.choice(self._points)).max(axis=1)
            since_s = (time_s - rng.uniform(0.1, 0.6) * DAY_S) % DAY_S
            if kind == SOIL:
                change += 0.28 * (away_m < 400) * np.exp(-since_s / (4 * HOUR_S))
            else:
                change += rng.choice([-0.04, 0.06]) * (away_m < 1200) * (since_s < DAY_S / 3)
        return change

    def _storms(self, time_s: float) -> list[Storm]:
        days = range(max(0, int((time_s - FORGOTTEN_AFTER_S) // DAY_S)), int(time_s // DAY_S) + 1)
        starts_s = self._set_storms_s | {self._natural_storm_s(day) for day in days}
        recent = (start for start in starts_s if 0 <= time_s - start < FORGOTTEN_AFTER_S)
        return [self._storm(start_s) for start_s in sorted(recent)[-16:]]

    def _draw_natural_storm_s(self, day: int) -> float:
        chance, when = stream(self._seed, "stormy day", day).random(2)
        return (day + when) * DAY_S if chance < self._climate.storms_per_week / 7 else np.inf

    def _make_storm(self, start_s: float) -> Storm:
        return Storm(self._site, self._seed, start_s, self._climate.sharp_fronts)

    def _through_probes(self, number: int, share: Floats, round_: int) -> Floats:
        """Add jitter, and the faults of the probes that are in a bad spell."""
        climate, count = self._climate, len(share)
        rng = stream(self._seed, "probes", number, round_)
        share = share + _JITTER[behaviour(number)] * rng.standard_normal(count)
        limits = np.cumsum([climate.stuck_share, climate.spiking_share, climate.failing_share])
        if not limits[-1]:
            return share
        offset, stuck_at = stream(self._seed, "probe faults", number).random((2, count))
        spell = (round_ * self._site.round_s / _FAULT_SPELL_S + offset).astype(np.int64)
        fault = np.zeros(count, np.int64)
        for which in np.unique(spell):
            draw = stream(self._seed, "spell", number, which).random(count)
            fault = np.where(spell == which, np.searchsorted(limits, draw), fault)
        stuck, spiking, failed = (fault == kind for kind in range(3))
        share = np.where(stuck, np.where(stuck_at < 0.3, 1.0, self._usual[number]), share)
        share = np.where(spiking & (rng.random(count) < 0.15), rng.random(count), share)
        return np.where(failed, np.nan, share)


def _hollowness(points: Floats, elevation_m: Floats) -> Floats:
    """How far each sensor lies below the ground around it, in standard deviations."""
    square = tuple(((points - points.min(axis=0)) // 500).astype(np.int64).T)
    total, count = np.zeros((2, square[0].max() + 1, square[1].max() + 1))
    np.add.at(total, square, elevation_m)
    np.add.at(count, square, 1)
    below = gaussian_filter(total, 2)[square] / gaussian_filter(count, 2)[square] - elevation_m
    return np.asarray(below / max(below.std(), 0.01))
