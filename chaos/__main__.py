"""python -m chaos [SEED ...]: a cluster for each seed, side by side. Exits 1 on any violation."""

import argparse
import asyncio
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from chaos.cluster import ChaosError
from chaos.report import Verdict, judge, report
from chaos.run import Trial, run
from chaos.schedule import DECK_SIZE, rehearsal, schedule


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m chaos", description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=[1], help="each needs six idle cores")
    parser.add_argument("--faults", type=int, default=DECK_SIZE, help="for each seed")
    parser.add_argument(
        "--drill", action="store_true", help="rehearse an operator's chores, on five members"
    )
    parser.add_argument("--example", default=Trial.example, help="the site to run")
    parser.add_argument("--only", default="", help="a pattern for faults, such as 'store .*disk'")
    parser.add_argument(
        "--out", type=Path, default=Path("build/chaos", time.strftime("%m%d-%H%M%S"))
    )
    parser.add_argument("--judge", type=Path, nargs="+", help="check these earlier runs instead")
    options = parser.parse_args()
    try:
        with ProcessPoolExecutor(len(options.judge or options.seeds)) as pool:
            if options.judge:
                verdicts = list(pool.map(judge, options.judge))
            else:
                print(f"Records, disks and logs go in {options.out}", flush=True)
                verdicts = list(pool.map(partial(_try, options), options.seeds))
    except (ChaosError, OSError) as error:
        print(f"chaos: {error}", file=sys.stderr)
        return 2
    print("", *report(verdicts), sep="\n")
    if not any(found for verdict in verdicts for found in verdict.violations.values()):
        return 0
    print("\nThe same options, with the seed of a run that failed, repeat its faults.")
    return 1


def _try(options: argparse.Namespace, seed: int) -> Verdict:
    folder = options.out / f"seed-{seed}"
    folder.mkdir(parents=True)
    if options.drill:
        trial = Trial(seed, rehearsal(seed, options.only), options.example, members=5)
    else:
        trial = Trial(seed, schedule(seed, options.faults, options.only), options.example)
    asyncio.run(run(trial, folder, lambda news: print(f"seed {seed}: {news}", flush=True)))
    return judge(folder)


if __name__ == "__main__":
    sys.exit(main())
