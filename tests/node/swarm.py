"""Random small networks under random faults.

    python -m tests.node.swarm FIRST_SEED [LAST_SEED] [--cores N]

For each seed: every sum that the engine believes must match the truth, none may be disbelieved, no
reading may be in two, and no sensor may send over three times the median or over its allowance.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from structlog.testing import capture_logs

from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import random_spec
from fieldsum.sim.workload import Workload
from tests.node.rig import Rig

CRAMPED_EVERY = 4


class Outcome(NamedTuple):
    seed: int
    problem: str | None
    heard: float = np.nan
    fairness: float = np.nan


def _cramped(workload: Workload) -> Rig:
    """Frames that are too small for the sums ordered, so that sensors must shed some."""
    site = replace(workload.site, radio=replace(workload.site.radio, max_frame_bytes=44))
    rig = Rig(replace(workload, site=site))
    rig.lease(1, rig.world.rounds, detail=255)
    return rig


def run_seed(seed: int) -> Outcome:
    workload = make_workload(random_spec(seed))
    rig = Rig(workload) if seed % CRAMPED_EVERY else _cramped(workload)
    try:
        with capture_logs() as complaints:
            heard = rig.run(rig.world.rounds).check_every_sum()
        assert not complaints, complaints[0]
        fairness = rig.busiest_over_median()
        assert fairness <= 3, f"a sensor sent {fairness:.2f} times the median"
        most, allowed = rig.sent_by_hour().max(initial=0), rig.plan.branches[0].recipe.allowance
        assert most <= allowed, f"a sensor sent {most:.0f} frames in an hour, over its {allowed}"
    except Exception as error:
        return Outcome(seed, f"{error!r}; to replay it: python -m tests.node.swarm {seed}")
    probed = np.any(list(rig.site.carries.values()), axis=0).sum()
    return Outcome(seed, None, sum(map(len, heard.values())) / rig.round / probed, fairness)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int, nargs="?")
    parser.add_argument("--cores", type=int)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.cores) as pool:
        seeds = range(args.first, (args.last or args.first) + 1)
        outcomes = list(pool.map(run_seed, seeds, chunksize=4))
    failed = [outcome for outcome in outcomes if outcome.problem]
    print(*(outcome.problem for outcome in failed), sep="\n")
    heard = np.nanquantile([outcome.heard for outcome in outcomes], [0.01, 0.1, 0.5])
    fairness = np.nanmax([outcome.fairness for outcome in outcomes])
    print(
        f"{len(outcomes)} seeds, {len(failed)} failed; busiest over median {fairness:.2f} at worst"
    )
    print("heard, at the 1st, 10th and 50th percentile:", *(f"{share:.1%}" for share in heard))
    raise SystemExit(bool(failed))
