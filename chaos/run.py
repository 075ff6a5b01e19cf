"""One run: start a cluster and its clients, go through the faults, and read everything back."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random

import httpx

from chaos.clients import STAFF, Habit, Office, audit, audit_history, write
from chaos.cluster import Cluster, fieldsum, until
from chaos.drills import Scene, take_copy
from chaos.record import ADMIN, AUDITOR, Fault, Recorder
from chaos.schedule import Step
from chaos.session import Session
from chaos.truth import Truth

RECORD = "record.jsonl"
WORKLOAD = "workload"
_ROUNDS_OF_GRACE = 3
_AUDIT_S = 300.0


@dataclass(frozen=True)
class Trial:
    seed: int
    steps: Sequence[Step]
    example: str = "storm"
    speed: float = 120
    pace_s: float = 0.4
    patience_s: float = 90
    """For the cluster to start, or to be whole again after a repair."""
    members: int = 3


async def run(trial: Trial, folder: Path, say: Callable[[str], None]) -> None:
    """Leaves the workload, the record, and the cluster's disks and logs in `folder`."""
    workload, data = folder / WORKLOAD, folder / "data"
    await fieldsum("example", trial.example, workload, f"--seed={trial.seed}")
    layout = f"--replicas={trial.members}", "--field-hosts=2", f"--speed={trial.speed}"
    await fieldsum("init", workload, f"--data={data}", *layout)
    cluster, office = Cluster(data), Office(Truth(workload), trial.pace_s)
    http = httpx.AsyncClient(headers={"Authorization": f"Bearer {cluster.token}"}, trust_env=False)
    with (folder / RECORD).open("w") as file:
        recorder = Recorder(file)

        def session(name: str, token: str | None = None) -> Session:
            servers = Random(f"{trial.seed} {name}").sample(cluster.servers, len(cluster.servers))
            return Session(name, http, servers, recorder, token)

        async def work(habit: Habit, name: str) -> None:
            await habit(session(name), office, Random(f"{trial.seed} {name}"))

        async with cluster.running(trial.patience_s), http, asyncio.TaskGroup() as tasks:
            clients = {
                tasks.create_task(work(habit, f"{habit.__name__}-{number}")): habit
                for habit, count in STAFF.items()
                for number in range(count)
            }
            auditor, timeline = session(AUDITOR), cluster.timeline()
            await _until_answered(auditor, office.truth, 1, trial.patience_s)
            admin = session(ADMIN, cluster.admin_token)
            stage = Scene(cluster, Random(), [], 0, admin, office.truth)
            await _do_harm(trial, stage, recorder, say)
            timeline.last_round = timeline.round_at(time.time())
            timeline.journalled += cluster.journalled(len(office.truth.readings))
            recorder.write(timeline)
            last_round = timeline.last_round + _ROUNDS_OF_GRACE
            await _until_answered(auditor, office.truth, last_round, trial.patience_s)
            # Writers see their saves through, so that none is left in doubt.
            office.closing = True
            writers = [client for client, habit in clients.items() if habit is write]
            await asyncio.wait(writers, timeout=trial.patience_s)
            for client in clients:
                client.cancel()
            # If the audit cannot finish, the checks will say what is missing.
            with suppress(TimeoutError):
                history = audit_history(auditor, office.truth, timeline.last_round)
                await asyncio.wait_for(history, _AUDIT_S)
            with suppress(TimeoutError):
                await asyncio.wait_for(audit(auditor), _AUDIT_S)


async def _do_harm(
    trial: Trial, stage: Scene, recorder: Recorder, say: Callable[[str], None]
) -> None:
    cluster = stage.cluster
    for role in cluster.roles["store"] + cluster.roles["base"]:
        await take_copy(cluster, role, "first")
    for number, step in enumerate(trial.steps, 1):
        fault = await _carry_out(step, stage, trial.patience_s)
        recorder.write(fault)
        clock = time.strftime("%T", time.localtime(fault.start_s))
        outcome = "whole" if fault.settled else "STILL BROKEN"
        outcome += f" {fault.settled_s - fault.mended_s:.0f} s after the repair"
        say(f"{clock} {number}/{len(trial.steps)} {fault}: {outcome}")
        if not fault.settled:
            return


async def _carry_out(step: Step, stage: Scene, patience_s: float) -> Fault:
    cluster, chance = stage.cluster, Random(step.seed)
    fellows = cluster.roles.get(step.kind, [step.kind])
    victims, stream = chance.sample(fellows, len(fellows)), chance.random()
    await asyncio.sleep(chance.uniform(0.2, 1) * cluster.timeline().round_s)
    if step.kind == "store" and (leaders := await cluster.leaders()):
        # Losing a member that leads nothing would prove little.
        leader = leaders[int(stream * len(leaders))]
        victims.sort(key=lambda member: member != leader)
    scene = Scene(cluster, chance, victims, step.down_s, stage.admin, stage.truth)
    named = victims[:1] if step.single else victims
    fault = Fault(step.drill.__name__, named, step.single, step.deafens, start_s=time.time())
    first = min(cluster.field_rounds())
    await step.drill(scene)
    fault.mended_s, fault.no_quorum, fault.surprises = time.time(), scene.no_quorum, scene.surprises
    fault.settled = await until(cluster.is_whole, patience_s)
    fault.settled_s = time.time()
    # A host that is started again begins with the wall clock's round.
    restarts = [cluster.timeline().round_at(fault.settled_s)] * (step.kind == "field")
    fault.rounds = first, max(cluster.field_rounds() + restarts)
    return fault


async def _until_answered(session: Session, truth: Truth, round_: int, patience_s: float) -> None:
    async def is_answered() -> bool:
        latest = await session.get("/v1/answers/latest", query=truth.standing[:1])
        return any(answer["round"] >= round_ for answer in latest.reply.get("answers", []))

    await until(is_answered, patience_s)
