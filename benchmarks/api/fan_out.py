"""One API server passing bursts of answers to thousands of subscribers, some of whom never read.

Timed from just before an answer is written to the store. Every reading subscriber must get every
answer of its query, once and in order. benchmarks/national measures the same with a real engine.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil

from benchmarks.api.rival import rival_server
from benchmarks.national.audience import Subscriber, listen
from fieldsum.clock import Clock
from fieldsum.config import Limits
from fieldsum.query.model import Answer
from tests.api.running import MEAN, Deployment, answer, deployed, site_config

QUERIES = [replace(MEAN, name=f"mean-{number}") for number in range(40)]
BULKY = replace(MEAN, name="bulky")
BULKY_BYTES = 500_000
"""Each round, for those who never read, so that their sockets really fill."""
HOT, HOT_SHARE = 4, 0.8
LISTENING_PROCESSES = 2
SETTLE_S = 10


def invite(readers: int, stalled: int) -> list[Subscriber]:
    rng = random.Random(0)
    hot = rng.choices(QUERIES[:HOT], k=int(readers * HOT_SHARE))
    chosen = hot + rng.choices(QUERIES, k=readers - len(hot))
    return [Subscriber(q.name) for q in chosen] + [Subscriber(None, False) for _ in range(stalled)]


def publish(deployment: Deployment, rounds: int) -> list[float]:
    """A round a second. Returns when each began."""

    async def burst(answers: list[Answer]) -> None:
        await asyncio.gather(*map(deployment.store.answers.publish, answers))

    began_s = []
    for round_ in range(rounds):
        answers = [answer(deployment.site, query, round_) for query in QUERIES]
        answers.append(replace(answers[0], query=BULKY.name, reason="." * BULKY_BYTES))
        began_s.append(time.time())
        deployment.run(burst(answers))
        time.sleep(max(0, began_s[-1] + 1 - time.time()))
    return began_s


def measure(stack: ExitStack, options: argparse.Namespace) -> dict[str, float]:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    config = site_config(
        folder, clock=Clock(time.time(), speed=1e-3), limits=Limits(subscribers=20_000)
    )
    deployment = stack.enter_context(deployed(config, [*QUERIES, BULKY]))
    if options.rival:
        deployment.kill("api-0")
        config = stack.enter_context(rival_server(config))
        server = psutil.Process(multiprocessing.active_children()[0].pid)
    else:
        server = psutil.Process(deployment.processes["api-0"].pid)
    pool = ProcessPoolExecutor(LISTENING_PROCESSES, multiprocessing.get_context("spawn"))
    stack.enter_context(pool)
    everyone = invite(options.readers, options.stalled)
    until_s = config.clock.now_s() + options.rounds + 2 * SETTLE_S
    shares = [everyone[start::LISTENING_PROCESSES] for start in range(LISTENING_PROCESSES)]
    listening = [pool.submit(listen, config, share, until_s) for share in shares]
    time.sleep(SETTLE_S)
    began_s = publish(deployment, options.rounds)
    memory_mb = server.memory_info().rss / 1e6
    readers = [each for share in listening for each in share.result() if each.reads]
    expected = list(range(options.rounds))
    waits_ms = [1000 * (r.unix_s - began_s[r.round]) for each in readers for r in each.receipts]
    return {
        "incomplete": sum([r.round for r in each.receipts] != expected for each in readers),
        "server_mb": round(memory_mb),
        **{f"p{p}_ms": round(np.percentile(waits_ms or np.nan, p), 1) for p in (50, 99, 100)},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", type=int, default=3000)
    parser.add_argument("--stalled", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--rival", action="store_true")
    with ExitStack() as stack:
        figures = measure(stack, parser.parse_args())
    print(json.dumps(figures))
    raise SystemExit(figures["incomplete"] > 0)


if __name__ == "__main__":
    main()
