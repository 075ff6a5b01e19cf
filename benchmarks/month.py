"""A simulated month with storms and draining batteries, day by day: does anything drift or leak?

    python -m benchmarks.month [--sensors N] [--days N] [--storms-a-week X] [--battery-mah X]

Memory is all that can be reached from a node or an engine. The store and the record, which are
meant to grow, are left out. journal/a-month.md has the figures.
"""

from fieldsum import native

if __name__ == "__main__":
    native.use_if_built()

import argparse
import gc
import sys
from dataclasses import replace
from types import FunctionType, ModuleType

import numpy as np
import pandas as pd
from threadpoolctl import threadpool_limits

from benchmarks.scoring import Figures, Run, score
from fieldsum.sim.board import SimulatedBoard
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.examples.spec import Climate
from fieldsum.sim.memory import collect_garbage_rarely
from fieldsum.sim.replay import Replay
from fieldsum.sim.workload import Workload

ROUNDS_A_DAY = 144
_NOT_STATE = (type, ModuleType, FunctionType, SimulatedBoard)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=1000)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--storms-a-week", type=float, default=1.5)
    parser.add_argument("--wander-ppm", type=float, default=0.5)
    parser.add_argument("--battery-mah", type=float, default=2100)
    arguments = parser.parse_args()
    spec = example("month", sensors=arguments.sensors, rounds=arguments.days * ROUNDS_A_DAY)
    workload = make_workload(
        replace(spec, climate=Climate(storms_per_week=arguments.storms_a_week))
    )
    workload = replace(
        workload,
        site=replace(workload.site, battery_mah=arguments.battery_mah),
        world=replace(workload.world, wander_ppm=arguments.wander_ppm),
    )
    collect_garbage_rarely()
    with threadpool_limits(1):
        print(live_through(workload).to_string(float_format="{:.3f}".format))


def live_through(workload: Workload) -> pd.DataFrame:
    """A row for each day, and one for them all."""
    replay, states = Replay(workload), []

    def on_round(round_: int) -> None:
        if (round_ + 1) % ROUNDS_A_DAY == 0:
            states.append(inspect(replay))
            print(f"day {len(states)}", states[-1], file=sys.stderr)

    replay.run(on_round)
    run = Run(replay.engine.record.answers, replay.engine.record.fields, replay.radio.arrays())
    soil, days = workload.world.readings[workload.site.channels[0].name], {}
    for day, state in enumerate(states):
        rounds = range(day * ROUNDS_A_DAY, (day + 1) * ROUNDS_A_DAY)
        weather = {"swing": np.ptp(soil[rounds].mean(axis=1))}
        days[str(day + 1)] = weather | score(workload, run, rounds) | state
    days["all"] = score(workload, run, range(workload.world.rounds))
    return pd.DataFrame.from_dict(days, "index")


def inspect(replay: Replay) -> Figures:
    """Looks inside the nodes and engines, as only a study may."""
    field = replay.network.field
    living = [radio for radio in field.radios.values() if radio.node]
    sensors = [radio for radio in living if not radio.is_base]
    sensor_bytes = [reachable_bytes(radio.node) for radio in sensors]
    return {
        "living": len(sensors),
        "sensor_kb": np.mean(sensor_bytes) / 1e3,
        "most_sensor_kb": max(sensor_bytes, default=0) / 1e3,
        "bases_kb": reachable_bytes([radio.node for radio in living if radio.is_base]) / 1e3,
        "engines_kb": reachable_bytes(replay.engine._areas) / 1e3,
    }


def reachable_bytes(start: object) -> int:
    seen, waiting, size = set(), [start], 0
    while waiting:
        item = waiting.pop()
        if id(item) not in seen and not isinstance(item, _NOT_STATE):
            seen.add(id(item))
            size += sys.getsizeof(item)
            waiting += gc.get_referents(item)
    return size


if __name__ == "__main__":
    main()
