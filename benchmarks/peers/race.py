"""Every contestant on every course. Each result is kept as it comes, and is not run again."""

import argparse
import io
import os
import subprocess
import tarfile
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import pandas as pd

from benchmarks.peers.contestants import BASELINE, BASELINE_COMMIT, FIELDSUM, NAMES, RIVALS, SPARED
from benchmarks.peers.report import write_report
from benchmarks.peers.routes import ideal_site
from benchmarks.peers.running import run_fieldsum, run_rival
from benchmarks.peers.scoring import Figures, score
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.memory import collect_garbage_rarely
from fieldsum.sim.workload import save_workload

REPOSITORY = Path(__file__).parents[2]
FOLDER = REPOSITORY / "docs" / "peers"
ROUNDS = 60
"""Two hours of warm-up, which no figure counts; then the storm comes in the fourth."""


class Heat(NamedTuple):
    loss: float
    queries: int
    design: str


HEATS = [
    Heat(loss, queries, design)
    for queries in (40, 400)
    for loss in (0.1, 0.2, 0.3)
    for design in NAMES
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--again", nargs="+", default=[], choices=[*NAMES, "all"], metavar="DESIGN")
    parser.add_argument("--cores", type=int, default=min(8, os.cpu_count() or 1))
    arguments = parser.parse_args()
    results = _load()
    again = NAMES if "all" in arguments.again else arguments.again
    again = [*again, SPARED] if FIELDSUM in again else again
    wanted = [heat for heat in HEATS if heat not in results or heat.design in again]
    os.environ["OMP_NUM_THREADS"] = "1"
    with ProcessPoolExecutor(arguments.cores, get_context("spawn"), max_tasks_per_child=1) as pool:
        running = {pool.submit(run_heat, heat): heat for heat in wanted}
        for done, future in enumerate(as_completed(running), 1):
            heat = running[future]
            if future.exception():
                continue  # It is raised below, once the other heats' results are safe.
            results[heat] = future.result()
            _table(results).to_csv(FOLDER / "results.csv", index=False, float_format="%.5g")
            print(f"{done}/{len(wanted)}", *heat, f"{results[heat]['battery_years']:.1f} years")
    for future in running:
        future.result()
    write_report(_table(results), FOLDER)


def run_heat(heat: Heat) -> Figures:
    collect_garbage_rarely()
    workload = make_workload(example("storm", loss=heat.loss, queries=heat.queries, rounds=ROUNDS))
    if heat.design == SPARED:
        workload = replace(workload, site=ideal_site(workload))
    with tempfile.TemporaryDirectory() as name:
        course, record = Path(name) / "workload", Path(name) / "record"
        save_workload(workload, course)
        if heat.design in (FIELDSUM, SPARED):
            run = run_fieldsum(REPOSITORY / "src", course, record)
        elif heat.design == BASELINE:
            run = run_fieldsum(_source_of(BASELINE_COMMIT, Path(name)), course, record)
        else:
            run = run_rival(RIVALS[heat.design](workload), workload.world)
    return score(workload, run)


def _source_of(commit: str, folder: Path) -> Path:
    archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=REPOSITORY)
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        files.extractall(folder, filter="data")
    return folder / "src"


def _load() -> dict[Heat, Figures]:
    FOLDER.mkdir(exist_ok=True)
    if not (FOLDER / "results.csv").exists():
        return {}
    table = pd.read_csv(FOLDER / "results.csv", index_col=list(Heat._fields))
    return {Heat(*heat): figures for heat, figures in table.to_dict("index").items()}


def _table(results: dict[Heat, Figures]) -> pd.DataFrame:
    return pd.DataFrame([heat._asdict() | results[heat] for heat in HEATS if heat in results])
