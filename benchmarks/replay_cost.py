"""What `fieldsum replay` costs on one machine: journal/replay-speed.md.

    python -m benchmarks.replay_cost [--day WORKLOAD] [--region WORKLOAD] [--cores N]

It replays a day of 6,000 sensors; then 60,000 sensors, against as many rounds of the 6,000; then
the 60,000 again on several cores. Every run's answers are held against the truth.
"""

import argparse
import filecmp
import json
import os
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from benchmarks.truth import LEAST_ANSWERED, PROMISED_SHARE, bounds_held
from fieldsum.query.model import Answer
from fieldsum.sim.examples.catalogue import write_example
from fieldsum.sim.workload import load_workload, save_workload


class Cost(NamedTuple):
    wall_s: float
    cpu_s: float
    record: Path


def replay(label: str, workload: Path, scratch: Path, cores: int = 1) -> Cost:
    record = scratch / f"record of {label}"
    command = ["-m", "fieldsum", "replay", workload, f"--record={record}", f"--cores={cores}"]
    quiet = [(os.POSIX_SPAWN_OPEN, 1, os.devnull, os.O_WRONLY, 0)]
    started_s = time.monotonic()
    process = os.posix_spawn(
        sys.executable, [sys.executable, *command], os.environ, file_actions=quiet
    )
    _, status, usage = os.wait4(process, 0)
    if status:
        sys.exit(f"{label}: the replay failed")
    cost = Cost(time.monotonic() - started_s, usage.ru_utime + usage.ru_stime, record)
    print(
        f"{label}: {cost.cpu_s:.0f} CPU-s, {cost.wall_s:.0f} s, {usage.ru_maxrss / 1e6:.2f} GB in "
        f"the largest process; {check(workload, record)}",
        flush=True,
    )
    return cost


def check(folder: Path, record: Path) -> str:
    workload = load_workload(folder)
    with (record / "stored.jsonl").open() as lines:
        answers = [Answer.from_json(json.loads(line)) for line in lines]
    due = sum(q.is_due(round_) for q in workload.queries for round_ in range(workload.world.rounds))
    answered = sum(a.revision == 1 and a.status != "refused" for a in answers) / due
    held = bounds_held(workload.site, workload.world.readings, workload.queries, answers)
    verdict = f"{answered:.1%} answered, {held:.1%} within their bounds"
    if answered < LEAST_ANSWERED or held < PROMISED_SHARE:
        sys.exit(f"{folder}: only {verdict}")
    return verdict


def cut_short(folder: Path, rounds: int, copy: Path) -> Path:
    workload = load_workload(folder)
    save_workload(replace(workload, world=replace(workload.world, rounds=rounds)), copy)
    return copy


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--day", type=Path, help="in place of the example `storm`")
    parser.add_argument("--region", type=Path, help="in place of the example `regional`")
    parser.add_argument("--cores", type=int, default=min(4, os.cpu_count() or 1))
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        day, region = args.day or scratch / "storm", args.region or scratch / "regional"
        for folder in (day, region):
            if folder.parent == scratch:
                write_example(folder.name, folder)
        replay("a day", day, scratch)
        rounds = json.loads((region / "world/world.json").read_text())["rounds"]
        short = cut_short(day, rounds, scratch / "short")
        # A shared machine's speed drifts by the minute, so the short run is timed on either side.
        before = replay(f"{rounds} rounds", short, scratch)
        large = replay("the region", region, scratch)
        after = replay(f"{rounds} rounds again", short, scratch)
        ratios = sorted(large.cpu_s / small.cpu_s for small in (before, after))
        print(f"the region costs {ratios[0]:.1f} to {ratios[1]:.1f} times as much")
        split = replay(f"the region on {args.cores} cores", region, scratch, args.cores)
        names = [path.name for path in large.record.iterdir()]
        if filecmp.cmpfiles(large.record, split.record, names, shallow=False)[0] != names:
            sys.exit("the two records of the region differ")
        print(f"the same record, {large.wall_s / split.wall_s:.1f} times as fast")


if __name__ == "__main__":
    main()
