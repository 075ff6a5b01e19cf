"""From a round's closing to its answers reaching subscribers: steady, and with a role killed."""

import asyncio
import multiprocessing
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.national import audience, bases
from benchmarks.national.check import check_answers, check_receipts, read_answers
from benchmarks.national.recording import Recording
from benchmarks.national.service import SUBSCRIBERS_AN_API, Service
from fieldsum.clock import Clock
from fieldsum.cluster.layout import Role
from fieldsum.engine.live.crew import share
from fieldsum.engine.live.publisher import home_of

PROCESSES = 6
"""Processes for the bases, and as many for the subscribers."""
WORKER_KILLED_ROUND, LEADER_KILLED_ROUND = -4, -2
"""Counted from the end. Each has the next round to come back in."""
_LEAD_S = 45.0
"""For the roles to start."""
_KINDS = ("engine", "store", "api")


async def measure_latency(
    service: Service, folder: Path, recording: Recording, round_wall_s: float, subscribers: int
) -> None:
    rounds, round_s = recording.rounds, recording.round_s
    victim = Role("engine", _map_worker(service, recording))
    clock = Clock(time.time() + _LEAD_S, 0.0, round_s / round_wall_s)
    service.start(clock, ("engine", "api"))
    config, loop = service.config, asyncio.get_running_loop()
    invited, tapes = audience.invite(recording.queries, subscribers), list(recording.tapes.items())
    labels = {
        0: "first round",
        rounds + WORKER_KILLED_ROUND: "worker killed",
        rounds + LEADER_KILLED_ROUND: "leader killed",
    }
    closed_s = [clock.start_unix_s + (r + bases.CLOSING) * round_wall_s for r in range(rounds)]
    with ProcessPoolExecutor(2 * PROCESSES, multiprocessing.get_context("spawn")) as pool:
        playing = [
            loop.run_in_executor(pool, bases.play, config, round_s, dict(tapes[n::PROCESSES]))
            for n in range(PROCESSES)
        ]
        end_s = (rounds + bases.CLOSING) * round_s
        listening = [
            loop.run_in_executor(pool, audience.listen, config, invited[n::PROCESSES], end_s)
            for n in range(PROCESSES)
        ]
        memory_gb, kills, spent = 0.0, [], []
        for round_ in range(rounds):
            await clock.sleep_until((round_ + bases.CLOSING / 2) * round_s)
            doomed = {"worker killed": victim, "leader killed": await service.leader()}
            if round_ in (1, rounds + WORKER_KILLED_ROUND):
                spent.append([service.cpu_s(kind) for kind in _KINDS])
            await clock.sleep_until((round_ + bases.CLOSING) * round_s)
            if role := doomed.get(labels.get(round_)):
                kills.append(asyncio.create_task(service.kill(role, 0.7 * round_wall_s)))
            await clock.sleep_until((round_ + 1) * round_s)
            memory_gb = max(memory_gb, service.memory_gb("engine"))
        answers = await read_answers(service.store, rounds)
        refused, slowest_s = await audience.crowd(config, SUBSCRIBERS_AN_API)
        await asyncio.gather(*playing, *kills)
        heard = [each for some in await asyncio.gather(*listening) for each in some]

    _print_waits(heard, closed_s, labels)
    a_round = np.diff(spent, axis=0)[0] / (rounds + WORKER_KILLED_ROUND - 1)
    print("CPU-s a round:", ", ".join(f"{k} {s:.1f}" for k, s in zip(_KINDS, a_round, strict=True)))
    print(f"engine memory: {memory_gb:.1f} GB in {config.workers} workers")
    print(f"over the limit: {refused} subscribers refused, none slower than {slowest_s:.2f} s")
    print(check_answers(folder, recording, rounds, answers))
    check_receipts(heard, answers, rounds)


def _map_worker(service: Service, recording: Recording) -> int:
    """The worst one to lose: it answers the largest query."""
    query = next(query for query in recording.queries if query.aggregate == "map")
    area, workers = (
        home_of(query, service.store.site.known.installed),
        range(service.config.workers),
    )
    return next(w for w in workers if area in share(service.plan.areas, len(workers), workers, w))


def _print_waits(
    subscribers: list[audience.Subscriber], closed_s: list[float], labels: dict[int, str]
) -> None:
    waits_s = defaultdict(list)
    for subscriber in subscribers:
        for receipt in subscriber.receipts:
            if receipt.revision == 1 and receipt.round < len(closed_s):
                waits_s[receipt.round].append(receipt.unix_s - closed_s[receipt.round])
    for round_, waits in sorted(waits_s.items()):
        median, p99, most = np.quantile(waits, [0.5, 0.99, 1])
        label = labels.get(round_, "")
        print(f"round {round_:2}: p50 {median:.2f} p99 {p99:.2f} max {most:.2f} s {label}")
    steady = [wait for round_, waits in waits_s.items() if round_ not in labels for wait in waits]
    print(f"steady p99: {np.quantile(steady, 0.99):.2f} s")
