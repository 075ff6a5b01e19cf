"""Draw a small site and its troubles from a seed. All troubles end by `TROUBLED_ROUNDS`."""

from dataclasses import replace
from datetime import UTC, datetime

import numpy as np

from fieldsum.sim.link_changes import LinkChanges
from fieldsum.sim.workload import Fault, World
from fieldsum.site import Channel, Site, Survey
from fieldsum.site.model import Radio

TROUBLED_ROUNDS = 30
HEALED_ROUNDS = 144
GOOD_PRR = 0.75
"""A sensor has a path if links this good, both ways, lead from it to a base."""
RANGE_M = 100.0
"""Links are good up to here, and grey or one-way for half as far again."""

RADIO = Radio(127, 0.028, 0.0015, 8, 45, 4.6, 3, 20, wake_mc=0.03, frame_mc=0.04)
CHANNELS = (
    Channel("moisture", "%", 0, 60, 0.1, 1.0),
    Channel("level", "m", -5, 15, 0.01, 1.0),
    Channel("salinity", "g/l", 0, 40, 0.001, 1.0),
)


def survey_of(prr):
    src, dst = np.nonzero(prr)
    return Survey(src, dst, prr[src, dst])


def make_site(xy, bases, prr, channels=CHANNELS[:1], round_s=600, radio=RADIO):
    """Return a site whose last few points are bases, with `prr[src, dst]` as its survey."""
    count = len(xy) - bases
    return Site(
        name="swarm",
        crs="",
        start=datetime(2027, 3, 1, tzinfo=UTC),
        round_s=round_s,
        channels=tuple(channels),
        radio=radio,
        battery_mah=2100,
        sensor_count=count,
        bases=tuple(range(count, len(xy))),
        x_m=xy[:, 0],
        y_m=xy[:, 1],
        elevation_m=np.zeros(len(xy)),
        basin=np.array(["only"] * count + [""] * bases),
        carries={channel.name: np.ones(count, bool) for channel in channels},
        survey=survey_of(prr),
    )


def draw(seed):
    """Return a site, its world, and the links that are left after the troubles."""
    rng = np.random.default_rng(seed)
    count, bases = int(rng.integers(3, rng.choice([16, 48]))), int(rng.integers(1, 3))
    xy = _positions(rng, count + bases)
    first, last = _links(rng, xy), _links(rng, xy)
    kept = np.triu(rng.random(last.shape) >= rng.choice([0, 0.2]))
    last *= kept | kept.T
    surveyed = [first, first, _links(rng, rng.permutation(xy)), 0 * first][rng.integers(4)]
    radio = replace(
        RADIO,
        max_frame_bytes=int(rng.choice([32, 51, 64, 127, 127, 255])),
        frequencies=int(rng.choice([1, 2, 3, 8, 8, 16])),
        clock_ppm=float(rng.choice([10, 20, 20, 40])),
    )
    round_s = float(rng.choice([600, 600, 600, 300, 900, 1800, 3600, rng.integers(240, 2400)]))
    site = make_site(xy, bases, surveyed, CHANNELS[: rng.integers(1, 4)], round_s, radio)
    for channel in site.channels[1:]:
        site.carries[channel.name][:] = rng.random(count) < rng.choice([0.3, 1])
    rounds = TROUBLED_ROUNDS + HEALED_ROUNDS
    world = World(
        rounds=rounds,
        seed=seed,
        links=survey_of(first),
        readings={each.name: _readings(rng, site, each, rounds) for each in site.channels},
        fade_share=float(rng.choice([0, 0.02, 0.05])),
        fade_s=float(rng.choice([5, 90])),
        faults=tuple(fault for _ in range(rng.integers(1, 7)) for fault in _trouble(rng, site)),
        link_changes=_link_changes(rng, site, first, last),
        frequency_kappa=[None, 20.0][rng.integers(2)],
        temperature_c=_temperatures(rng, site, rounds),
        wander_ppm=float(rng.choice([0, 0.1])),
    )
    return site, world, last


def _positions(rng, count):
    """Put each node in range of an earlier one: the last, to make a strip, or any, for a blob."""
    xy, stringiness, heading = np.zeros((count, 2)), rng.choice([0, 0.3, 0.7]), 0.0
    for node in range(1, count):
        is_next = rng.random() < stringiness
        heading = heading + rng.normal(0, 0.7) if is_next else rng.uniform(0, 2 * np.pi)
        step = rng.uniform(0.4, 1) * RANGE_M * np.array([np.cos(heading), np.sin(heading)])
        xy[node] = xy[node - 1 if is_next else rng.integers(node)] + step
    return rng.permutation(xy)


def _links(rng, xy):
    apart = np.hypot(*(xy[:, None] - xy).T)
    good, grey = rng.uniform(GOOD_PRR, 0.95, apart.shape), rng.uniform(-0.2, 0.7, apart.shape)
    prr = np.select([apart == 0, apart <= RANGE_M, apart <= 1.5 * RANGE_M], [0, good, grey], 0)
    return np.maximum(prr, 0)


def _link_changes(rng, site, first, last):
    """A few spells in which links weaken or vanish, and then the links that stay."""
    spells = [
        first * rng.uniform(0.6, 1) * (rng.random(first.shape) > rng.choice([0, 0.2, 0.5]))
        for _ in range(rng.integers(3))
    ]
    times_s = np.sort(rng.uniform(0, TROUBLED_ROUNDS * site.round_s, len(spells) + 1))
    src, dst = np.nonzero(first + last)
    return LinkChanges(
        np.repeat(times_s, len(src)),
        np.tile(src, len(times_s)),
        np.tile(dst, len(times_s)),
        np.concatenate([prr[src, dst] for prr in (*spells, last)]),
    )


def _readings(rng, site, channel, rounds):
    """A random walk, from still to so wild that it fills frames, with spikes and failed probes."""
    shape, span = (rounds, site.sensor_count), channel.max - channel.min
    moves = rng.normal(0, channel.step * rng.choice([0.1, 1, 30]), shape)
    values = channel.min + span * rng.uniform(0, 1, site.sensor_count) + moves.cumsum(axis=0)
    values += span * rng.uniform(-1, 1, shape) * (rng.random(shape) < rng.choice([0, 0.02]))
    values = np.clip(np.rint(values / channel.step) * channel.step, channel.min, channel.max)
    works = site.carries[channel.name] & (rng.random(shape) >= rng.choice([0, 0.03]))
    return np.where(works, values, np.nan).astype(np.float32)


def _temperatures(rng, site, rounds):
    """A daily swing, up to twice as wide in the sun as in the shade."""
    day = np.sin(2 * np.pi * (np.arange(rounds) * site.round_s / 86_400 + rng.random()))
    swing_c = rng.choice([0, 5, 10]) * rng.uniform(1, 2, site.sensor_count)
    return (rng.uniform(0, 40) + np.outer(day, swing_c)).astype(np.float32)


def _trouble(rng, site):
    """Return the faults of one trouble."""
    at_s, until_s = np.sort(rng.uniform(0, TROUBLED_ROUNDS * site.round_s, 2)).tolist()
    down_s = min(until_s - at_s, float(rng.choice([2, site.round_s, np.inf])))
    share = rng.choice([0.1, 0.5, 1], p=[0.6, 0.3, 0.1])
    nodes = tuple(np.flatnonzero(rng.random(site.sensor_count) < share).tolist())
    flash, base = str(rng.choice(["kept", "stale", "blank"])), (int(rng.choice(site.bases)),)
    troubles = [
        [Fault("restart", at_s, nodes, down_s, flash)],
        [Fault("restart", each, nodes[:2], 1, flash) for each in np.linspace(at_s, until_s, 6)],
        [Fault("death", at_s, nodes[:3])],
        [Fault("death", at_s, nodes), Fault("replace", until_s, nodes)],
        [Fault("death", 0, nodes), Fault("replace", until_s, nodes)],  # They are installed late.
        [Fault("interference", at_s, nodes, down_s, prr_factor=float(rng.choice([0, 0.4])))],
        [Fault("base_outage", at_s, base, down_s)],
        [Fault("death", at_s, site.bases[1:])],
    ]
    return troubles[rng.integers(len(troubles))]
