"""One storm: a band of rain that crosses the site, soaks the soil and sends down a flood wave."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fieldsum.sim.examples.noise import Floats, smooth_noise, smoothstep, stream
from fieldsum.site import Channel, Site
from fieldsum.units import HOUR_S

SOIL, WATER, AIR = range(3)
FORGOTTEN_AFTER_S = 240 * HOUR_S
_SATURATED = 0.86
_LONGEST_CROSSING_S = 2.5 * HOUR_S

RoundReadings = dict[str, NDArray[np.float32]]


def behaviour(channel_number: int) -> int:
    """Whether a channel behaves like SOIL, WATER or AIR."""
    return channel_number % 3


def sensor_points(site: Site) -> Floats:
    points = np.column_stack([site.x_m, site.y_m])[: site.sensor_count]
    return np.asarray(points - points.mean(axis=0))


def as_readings(channel: Channel, share: Floats) -> NDArray[np.float32]:
    """What a probe reports when the quantity is at this share of its range."""
    steps = np.round(np.clip(share, 0, 1) * channel.steps)
    return np.asarray(channel.min + steps * channel.step, np.float32)


class Storm:
    """The first rain falls at `start_s`. Its effect at any later time has a closed form."""

    def __init__(self, site: Site, seed: int, start_s: float, sharp: bool = False) -> None:
        self._site, self.start_s = site, start_s
        rng, points = stream(seed, "storm", round(start_s)), sensor_points(site)
        heading = rng.uniform(0, 2 * np.pi)
        along = points @ [np.cos(heading), np.sin(heading)] + 500 * smooth_noise(rng, points, 3000)
        across = points @ [-np.sin(heading), np.cos(heading)]
        across = across / across.std() - rng.uniform(-0.5, 0.5)
        along -= along.min()
        self._arrives_s = start_s + along * min(0.5, _LONGEST_CROSSING_S / along.max())
        cells = 0.45 * smooth_noise(rng, points, 3500) + 0.2 * smooth_noise(rng, points, 1100)
        rain = rng.uniform(0.7, 1.1) * np.exp(cells - (across / 1.3) ** 2)
        self._rain = np.where(rain > np.median(rain), 1.2, 0.0) if sharp else rain
        self._soaks_s = (0.1 if sharp else 1.6) * HOUR_S * rng.lognormal(0, 0.3, len(points))
        ground = stream(seed, "drainage")
        self._intake = ground.lognormal(0, 0.2, len(points))
        self._drains_s = 20 * HOUR_S * ground.lognormal(0, 0.3, len(points))
        self._crest_s = (1 if sharp else 3.5) * HOUR_S * ground.lognormal(0, 0.15, len(points))

    def affect(self, kind: int, share: Floats, time_s: float) -> Floats:
        """What readings that would be `share` of their range in dry weather are instead."""
        since_s = np.maximum(time_s - self._arrives_s, 0)
        if kind == WATER:
            phase = since_s / self._crest_s
            wave = (phase * np.exp(1 - phase)) ** 2
            return np.asarray(share + 0.055 * np.sqrt(self._rain) * self._intake * wave)
        fallen = self._rain * smoothstep(since_s / self._soaks_s)
        if kind == AIR:
            return np.asarray(share - 0.08 * fallen * np.exp(-since_s / (3 * HOUR_S)))
        held = fallen * self._intake * np.exp(-since_s / self._drains_s)
        return np.asarray(share + np.maximum(_SATURATED - share, 0) * -np.expm1(-held))

    def fall_on(self, readings: Mapping[str, NDArray[np.float32]], round_: int) -> RoundReadings:
        """Add this storm to one round's readings, wherever they came from."""
        wetter = {}
        for number, channel in enumerate(self._site.channels):
            span = channel.max - channel.min
            share = (readings[channel.name].astype(float) - channel.min) / span
            share = self.affect(behaviour(number), share, round_ * self._site.round_s)
            wetter[channel.name] = as_readings(channel, share)
        return wetter
