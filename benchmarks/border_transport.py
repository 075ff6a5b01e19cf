"""Border messages straight to a neighbour, against through a NATS broker.

    python -m benchmarks.border_transport [--hosts N]

Each process runs one patch of the 6,000-sensor example as fast as its neighbours let it.
journal/splitting-the-field.md has the results.
"""

import argparse
import asyncio
import multiprocessing
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from threading import Barrier

import nats
import numpy as np
import psutil
import uvloop

from fieldsum.config import Address
from fieldsum.planner.install import make_plan
from fieldsum.ports import free_ports
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.live.post import Post
from fieldsum.sim.memory import collect_garbage_rarely
from fieldsum.sim.network import Network
from fieldsum.sim.patch import Patch, divide

ROUNDS = 4


def direct(patch: Patch, index: int, ports: list[int], until_s: float, ready: Barrier) -> None:
    post = Post([Address(port=port) for port in ports[1:]], index, patch.neighbours, b"")
    ready.wait()
    while patch.field.now_s < until_s:
        for message in post.receive(0.02 if patch.awaited() else 0.0):
            patch.hear(message)
        post.send(patch.advance(until_s))
    ready.wait()
    post.close()


def brokered(patch: Patch, index: int, ports: list[int], until_s: float, ready: Barrier) -> None:
    async def run() -> None:
        client, news = await nats.connect(f"127.0.0.1:{ports[0]}"), asyncio.Event()

        async def hear(message: nats.aio.msg.Msg) -> None:
            patch.hear(message.data)
            news.set()

        await client.subscribe(f"border.{index}", cb=hear)
        await client.flush()
        ready.wait()
        while patch.field.now_s < until_s:
            news.clear()
            for neighbour, message in patch.advance(until_s).items():
                await client.publish(f"border.{neighbour}", message)
            is_held = patch.awaited() and patch.field.now_s < until_s and not news.is_set()
            await (news.wait() if is_held else asyncio.sleep(0))
        await client.flush()
        ready.wait()
        await client.close()

    uvloop.run(run())


def host(transport, index: int, ports: list[int], ready: Barrier) -> tuple[float, float, int]:
    collect_garbage_rarely()
    workload = make_workload(example("storm"))
    site, world, owner = workload.site, workload.world, divide(workload.site, len(ports) - 1)
    network = Network(site, world, make_plan(site, []), np.flatnonzero(owner == index))
    patch = Patch(network.field, world.links, owner, index)
    network.run_until(0.0)
    ready.wait()
    started_s, cpu_s = time.monotonic(), time.process_time()
    transport(patch, index, ports, ROUNDS * site.round_s, ready)
    frames = sum(len(log.sender) for log in network.collect(()).logs)
    return time.monotonic() - started_s, time.process_time() - cpu_s, frames


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=4)
    hosts, context = parser.parse_args().hosts, multiprocessing.get_context("spawn")
    ports = free_ports(1 + hosts)
    command = [
        Path(sys.executable).with_name("nats-server"),
        "-a",
        "127.0.0.1",
        "-p",
        str(ports[0]),
    ]
    broker = psutil.Popen(command, stderr=subprocess.DEVNULL)
    try:
        with context.Manager() as manager, ProcessPoolExecutor(hosts, context) as pool:
            for transport in (direct, brokered) * 3:
                ready, before_s = manager.Barrier(hosts), sum(broker.cpu_times()[:2])
                runs = [pool.submit(host, transport, n, ports, ready) for n in range(hosts)]
                wall_s, cpu_s, frames = np.array([run.result() for run in runs]).T
                broker_s = (sum(broker.cpu_times()[:2]) - before_s) / ROUNDS
                print(
                    f"{transport.__name__:8} a round: {wall_s.max() / ROUNDS:.1f} s, CPU-s "
                    f"{cpu_s.mean() / ROUNDS:.2f} a host and {broker_s:.2f} at the broker; "
                    f"{frames.sum():.0f} frames in all"
                )
    finally:
        broker.kill()


if __name__ == "__main__":
    main()
