"""A field host's process: the host runs in a thread, and this keeps it in touch with the store."""

import asyncio
import signal
from concurrent.futures import Future
from contextlib import aclosing
from functools import partial
from pathlib import Path
from threading import Event

from threadpoolctl import threadpool_limits

from fieldsum.config import Config, ConfigError, Simulation
from fieldsum.disk import replace_file
from fieldsum.formats import FORMATS
from fieldsum.planner.codec import decode_plan
from fieldsum.sim.live.host import Host, host_folder
from fieldsum.sim.live.packing import pack, unpack
from fieldsum.sim.meter import RoundLog
from fieldsum.sim.workload import load_world
from fieldsum.site.survey import read_links
from fieldsum.station.installation import Installation
from fieldsum.store import Store
from fieldsum.store.link import insist


def serve(config: Config, index: int) -> None:
    """Run one field host until it is interrupted or terminated."""
    simulation = simulation_of(config)
    if not 0 <= index < len(simulation.hosts):
        raise ConfigError(
            f"no field host {index}: the config has {len(simulation.hosts)}, counted from 0"
        )
    with threadpool_limits(1):
        asyncio.run(_serve(config, simulation, index))


def simulation_of(config: Config) -> Simulation:
    if config.simulation is None:
        raise ConfigError("the config has no [simulation], so there is no simulated field")
    return config.simulation


async def _serve(config: Config, simulation: Simulation, index: int) -> None:
    path = host_folder(config, index) / f"installation-v{FORMATS['plan']}"
    installation = await _installation(config, path)
    sites, plan = installation.sites(), decode_plan(installation.plan)
    site = sites.installed
    world = load_world(simulation.workload / "world", site)
    loop, stop = asyncio.get_running_loop(), Event()
    logs: asyncio.Queue[RoundLog] = asyncio.Queue()

    def on_round(ended: RoundLog) -> None:
        if simulation.record:
            loop.call_soon_threadsafe(logs.put_nowait, ended)

    async def press(button: bytes) -> bytes:
        name, round_ = button.decode(errors="replace"), int(config.clock.now_s() // site.round_s)
        said: Future[str] = Future()
        host.errands.put(lambda: said.set_result(host.demo.press(name, host.field, round_)))
        return (await asyncio.wrap_future(said)).encode()

    async def follow_site(store: Store) -> None:
        async with aclosing(Installation.watch(store)) as installations:
            async for latest in installations:
                if len(latest.versions.splitlines()) > len(host.sites.versions):
                    host.sites = await asyncio.to_thread(latest.sites)
                    _keep(path, latest)

    async def keep_logs(store: Store) -> None:
        while ended := await logs.get():
            await insist(partial(store.radio.put, f"{ended.round}.{index}", ended.encode()))

    async def keep_in_touch() -> None:
        store = await insist(partial(Store.connect, config))
        try:
            if simulation.demo:
                await store.signals.listen("demo", press)
            await asyncio.gather(insist(partial(follow_site, store)), keep_logs(store))
        finally:
            await store.close()

    survey = read_links(simulation.workload / "site/survey.csv", site.node_count)
    host = Host(config, simulation, index, sites, world, plan, on_round, survey)
    for number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(number, stop.set)
    in_touch = asyncio.create_task(keep_in_touch())
    try:
        await asyncio.to_thread(host.run, stop)
    finally:
        in_touch.cancel()


async def _installation(config: Config, path: Path) -> Installation:
    """Kept on disk, so that the sensors, like real ones, start whether or not the store is up."""
    if not path.exists():
        async with Store.open(config) as store:
            _keep(path, await Installation.fetch(store))
    return Installation(*unpack(path.read_bytes())[1])


def _keep(path: Path, installation: Installation) -> None:
    replace_file(path, pack(None, installation))
