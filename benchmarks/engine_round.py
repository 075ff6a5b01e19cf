"""CPU time for the engine to turn one round's deliveries into its answers, on one core.

python -m benchmarks.engine_round [EXAMPLE or WORKLOAD] [--rounds N]

All that a replay asks of its engine is noted, and then asked of a new one, so late data
and revisions are counted. The simulator is thrown away in between: a worker
has none, and the garbage collector would charge the engine for walking through it.
"""

import argparse
import gc
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.truth import PROMISED_SHARE, bounds_held
from fieldsum.engine.local import LocalEngine
from fieldsum.planner.codec import decode_plan, encode_plan
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.replay import Replay
from fieldsum.sim.workload import Workload, load_workload


def engine_calls(workload: Workload) -> tuple[bytes, list]:
    """The plan, and each call that the engine was given, with its arguments."""
    replay, calls = Replay(workload), []

    def noted(method, *arguments):
        calls.append((method.__name__, arguments))
        return method(*arguments)

    for name in ("save_query", "deliver", "run", "crash", "restart"):
        setattr(replay.engine, name, partial(noted, getattr(replay.engine, name)))
    replay.run()
    return encode_plan(replay.plan), calls


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="storm")
    parser.add_argument("--rounds", type=int, default=72)
    args = parser.parse_args()
    if Path(args.workload).is_dir():
        workload = load_workload(args.workload)
        workload = replace(workload, world=replace(workload.world, rounds=args.rounds))
    else:
        workload = make_workload(example(args.workload, rounds=args.rounds))
    site, spent_s = workload.site, np.zeros(args.rounds)
    with threadpool_limits(1):
        plan, calls = engine_calls(workload)
        gc.collect()
        engine = LocalEngine(site, decode_plan(plan), args.rounds)
        for name, arguments in calls:
            started_s = time.process_time()
            getattr(engine, name)(*arguments)
            if name == "run":
                round_ = min(int(arguments[0] // site.round_s), args.rounds - 1)
                spent_s[round_] += time.process_time() - started_s
    answers = engine.record.answers
    held = bounds_held(site, workload.world.readings, workload.queries, answers)
    later = sum(answer.revision > 1 for answer in answers)
    print(f"{len(answers)} answers ({later} later revisions), {held:.2%} within their bounds")
    print(
        f"engine CPU-s a round of {site.sensor_count} sensors: median {np.median(spent_s):.3f}, "
        f"mean {spent_s.mean():.3f}, worst {spent_s.max():.3f}"
    )
    raise SystemExit(held < PROMISED_SHARE)


if __name__ == "__main__":
    main()
