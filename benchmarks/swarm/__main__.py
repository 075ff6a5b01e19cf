"""Run many seeds of the swarm, or watch one (journal/the-swarm.md).

python -m benchmarks.swarm [--first SEED] [--seeds N] [--jobs N] [--minutes N]
python -m benchmarks.swarm --replay SEED
"""

import argparse
import sys
import time
import traceback
from collections import Counter
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from fieldsum import native

native.use_if_built()

from benchmarks.swarm import worlds  # noqa: E402
from benchmarks.swarm.checks import BrokenPromiseError  # noqa: E402
from benchmarks.swarm.trial import Outcome, replay_command, run_seed  # noqa: E402


def describe(site):
    radio = site.radio
    return (
        f"{site.sensor_count} sensors, {len(site.bases)} bases, {site.round_s:g} s rounds, "
        f"{radio.max_frame_bytes} B frames, {radio.frequencies} frequencies"
    )


def attempt(seed):
    """Return the seed, and its outcome or what went wrong."""
    try:
        return seed, run_seed(seed)
    except BrokenPromiseError as error:
        return seed, str(error)
    except Exception as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        return seed, f"an exception: {error!r} at {Path(place.filename).name}:{place.lineno}"


def run_many(seeds, jobs, minutes):
    """Print each failure as it comes, and then the totals. Return whether any seed failed."""
    outcomes, until_s = [], time.monotonic() + 60 * minutes
    with get_context("fork").Pool(jobs) as pool:
        for seed, outcome in pool.imap(attempt, seeds):
            outcomes.append(outcome)
            if not isinstance(outcome, Outcome):
                site = worlds.draw(seed)[0]
                print(f"{replay_command(seed)}  # {describe(site)}; {outcome}", flush=True)
            if time.monotonic() > until_s:
                break
    print(summary(outcomes))
    return any(isinstance(outcome, str) for outcome in outcomes)


def summary(outcomes):
    failures = Counter(each.partition(":")[0] for each in outcomes if isinstance(each, str))
    passed = [each for each in outcomes if isinstance(each, Outcome)]
    prompt = sum(each.healing_rounds <= 18 for each in passed)
    busiest = max((each.busiest_over_median for each in passed), default=0)
    return (
        f"{len(passed)} of {len(outcomes)} passed. Of those, {prompt} healed within 18 rounds, and "
        f"the busiest sensor sent {busiest:.2f} times the median. Failures: {dict(failures)}"
    )


def print_round(trial):
    """Show each sensor as its parent if it has a route, and with a star if it was not heard."""
    parents, heard = trial.parents(), trial.heard[trial.round - 1]
    cells = (
        f"{parents.get(sensor, '-' if trial.node(sensor) else '')}{' ' if is_heard else '*'}"
        for sensor, is_heard in enumerate(heard)
    )
    print(f"{trial.round - 1:5}", *(f"{cell:>3}" for cell in cells))


def replay(seed):
    site, world, _ = worlds.draw(seed)
    print(describe(site), *world.faults, sep="\n")
    print("round", *(f"{sensor:2} " for sensor in range(site.sensor_count)))
    print(run_seed(seed, print_round))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--minutes", type=float, default=np.inf, help="stop after this long")
    parser.add_argument("--replay", type=int, metavar="SEED")
    options = parser.parse_args()
    if options.replay is None:
        seeds = range(options.first, options.first + options.seeds)
        sys.exit(run_many(seeds, options.jobs, options.minutes))
    replay(options.replay)
