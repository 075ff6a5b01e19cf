"""A storm whose truth is known: as records that surely hold, and as a base would deliver it."""

import asyncio
from contextlib import contextmanager, suppress
from functools import cache

import numpy as np

from benchmarks.accuracy.network import quantise
from fieldsum.engine.live.archive import Progress, newest_rounds, save_progress, save_snapshot
from fieldsum.engine.live.worker import Worker
from fieldsum.engine.snapshot import Field
from fieldsum.planner.codec import decode_plan
from fieldsum.protocol.backhaul import Delivery
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from tests.api.running import NOW_ROUND, deployed, site_config
from tests.engine.recording import HandClock

FIRST_ROUND = 100
UNHEARD_SHARE = 0.04


@cache
def workload():
    return make_workload(example("small", sensors=200, rounds=NOW_ROUND + 20))


def within(value, bound, heard):
    """Make records of which nothing is known but that each error is within its bound."""
    zero, state = np.zeros(len(value)), heard.astype(np.int8)
    ends = (value - bound).round(8), (value + bound).round(8)
    return Field(state, value, *ends, zero, zero, bound, zero + 1, 1 - state, zero, zero > 0)


def records(sensors, round_, exact=False):
    """Every bound holds: the tolerance if the reading is heard, and three times that if not."""
    rng = np.random.default_rng([0, round_])
    heard, fields = rng.random(len(sensors)) > UNHEARD_SHARE * (not exact), {}
    for channel in workload().site.channels:
        truth = workload().world.readings[channel.name][round_, sensors].astype(float).round(4)
        bound = np.where(heard, not exact, 3) * channel.tolerance
        error = (bound * rng.uniform(-1, 1, len(sensors)) / channel.step).round() * channel.step
        fields[channel.name] = within((truth + error).round(8), bound, heard)
    return fields


async def store_newest(store, snapshot):
    await save_snapshot(store, snapshot)
    await save_progress(store, snapshot.area, Progress(snapshot.round))


async def store_rounds(store, rounds, silent=(), loss=UNHEARD_SHARE):
    plan = decode_plan(await store.plan())
    for area, sensors in plan.areas.items():
        made = []
        for round_ in rounds:
            is_heard = np.random.default_rng([area, round_]).random(len(sensors)) >= loss
            readings = quantise(workload(), plan, round_, np.setdiff1d(sensors[is_heard], silent))
            made.append(Delivery(area, area, round_, tuple(readings), closes_round=True))
        await store.deliveries.add(made)


@contextmanager
def storm_served(folder, **settings):
    """A service with rounds `FIRST_ROUND` to `NOW_ROUND` delivered: two days in files, and a part.

    Its worker's clock is `worker_clock`, which moves only when a test moves it.
    """
    with deployed(site_config(folder, **settings), queries=()) as served:
        store, plan = served.store, decode_plan(served.run(served.store.plan()))
        served.run(store_rounds(store, range(FIRST_ROUND, NOW_ROUND)))
        served.worker_clock = HandClock((NOW_ROUND + 0.5) * served.site.round_s)
        config = served.config.model_copy(update={"clock": served.worker_clock, "workers": 1})
        served.run(store.site.read())
        worker = asyncio.run_coroutine_threadsafe(Worker(config, 0, store, plan).run(), served.loop)

        async def solved():
            days = NOW_ROUND // 144
            while any(len(store.history.files[area]) < days for area in plan.areas) or any(
                [
                    len(await store.fields.keys(f"{area}.{days}.*")) < NOW_ROUND % 144
                    for area in plan.areas
                ]
            ):
                await asyncio.sleep(0.1)
            while await newest_rounds(store, plan.areas) != dict.fromkeys(
                plan.areas, NOW_ROUND - 1
            ):
                await asyncio.sleep(0.1)

        try:
            served.run(solved())
            yield served
        finally:
            worker.cancel()
            with suppress(BaseException):
                worker.result()
