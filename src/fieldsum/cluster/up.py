"""A whole system on one machine."""

import asyncio
import math
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import httpx

from fieldsum.clock import Clock
from fieldsum.cluster.install import first_queries, install_site
from fieldsum.cluster.layout import Role, roles
from fieldsum.cluster.supervisor import Supervisor
from fieldsum.config import Base, Config, load_config, read_config, save_config
from fieldsum.disk import DiskError, replace_file
from fieldsum.errors import FieldsumError
from fieldsum.ports import PortError, check_free, free_ports
from fieldsum.protocol.modem import Call, Kind, modem_key
from fieldsum.site import load_site
from fieldsum.store import Store
from fieldsum.store.member.server import refuse_old_disks

_LEAD_S = 5.0
"""Simulated time stands still for this long, while the roles start."""
_BASE_PATIENCE_S = 30.0
_FOLLOW_EVERY_S = 1.0
_MARK_EVERY_S = 1.0
_MARK_AHEAD_S = 3.0
"""How far ahead of the clock the mark on disk is, in real seconds: more than between two marks."""


async def run_all(path: Path, speed: float | None, say: Callable[[str], None]) -> None:
    """Run every role of the config file until cancelled."""
    config = load_config(path)
    _check_ports(config)
    for index in range(len(config.store.members)):
        refuse_old_disks(config, index)
    round_s = load_site(config.site, with_survey=False).round_s
    queries = first_queries(config)
    supervisor = Supervisor(path.absolute(), config.data, say)
    try:
        supervisor.start(role for role in roles(config) if role.kind == "store")
        say("Starting the store")
        say(await install_site(config, queries))
        async with Store.open(config) as store:
            start = (await store.site.read()).installed.start
        if error := config.clock_error(start):
            say(f"{error}. The config has been put right")
            config = _amend(path, clock=Clock(start.timestamp()))
        if config.simulation:
            config = _amend(path, bases=await _bases_in_service(config))
            config.make_secrets()
            # A base's first start compiles its solver, and it would miss the first rounds.
            say("Starting the bases")
            supervisor.start(Role("base", base.id) for base in config.bases if not base.gateway)
            await asyncio.gather(*(_await_base(config, base) for base in config.bases))
            clock = _resumed_clock(config, round_s, speed or config.clock.speed)
            config = _amend(path, clock=clock)
            say(f"Round {clock.start_s / round_s:.0f} is next, at {clock.speed:g} times real time")
        supervisor.start(roles(config))
        await asyncio.gather(
            _announce(config, say), _mark_time(config), _follow_config(path, supervisor)
        )
    finally:
        await supervisor.stop()


def _amend(path: Path, **changes: object) -> Config:
    save_config(read_config(path).model_copy(update=changes), path)
    return load_config(path)


async def _follow_config(path: Path, supervisor: Supervisor) -> None:
    """Start a base that is added to the config, and stop one that is taken out."""
    while True:
        await asyncio.sleep(_FOLLOW_EVERY_S)
        with suppress(FieldsumError):  # It may be half edited.
            supervisor.run_only(roles(load_config(path)))


def _check_ports(config: Config) -> None:
    for api in config.apis:
        try:
            check_free(api.interface, api.port, "the API")
        except PortError as error:
            raise PortError(f"{error}. Choose another with --port or --host") from None
    for base in config.bases:
        check_free(base.interface, base.port, f"base {base.id}")
    for member in config.store.members:
        for port in member.ports:
            check_free(member.interface, port, "the store")


async def _await_base(config: Config, base: Base) -> None:
    """Wait until it answers its modem. A call without the current nonce changes nothing there."""
    if base.gateway or (config.data / "run" / f"base-{base.id}.hold").exists():
        return
    call = Call(0, Kind.WAKE, 0).encode(modem_key(config.network_secret(), base.id))
    give_up_s = time.monotonic() + _BASE_PATIENCE_S
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.setblocking(False)
        while time.monotonic() < give_up_s:
            with suppress(OSError):
                probe.sendto(call, (base.host, base.port))
            await asyncio.sleep(0.1)
            with suppress(OSError):
                probe.recv(1)
                return


async def _bases_in_service(config: Config) -> tuple[Base, ...]:
    """Give a port to each base that has been added to the site, and leave out the retired."""
    async with Store.open(config) as store:
        bases = (await store.site.read()).latest.bases
    known = {base.id: base for base in config.bases}
    new = [base for base in bases if base not in known]
    known |= {
        id_: Base(id=id_, port=port) for id_, port in zip(new, free_ports(len(new)), strict=True)
    }
    return tuple(known[base] for base in bases)


def _resumed_clock(config: Config, round_s: float, speed: float) -> Clock:
    """The simulated world stops with the system. Otherwise a night off would be a month's gap."""
    try:
        reached_s = min(float((config.data / "clock.mark").read_text()), config.clock.now_s())
    except (OSError, ValueError):
        reached_s = config.clock.start_s
    return Clock(time.time() + _LEAD_S, math.ceil(reached_s / round_s) * round_s, speed)


async def _mark_time(config: Config) -> None:
    """Keep on disk a time that the clock has not passed, so that it never resumes too early."""
    while True:
        ahead_s = config.clock.now_s() + _MARK_AHEAD_S * config.clock.speed
        with suppress(DiskError):
            await asyncio.to_thread(replace_file, config.data / "clock.mark", b"%f" % ahead_s)
        await asyncio.sleep(_MARK_EVERY_S)


async def _announce(config: Config, say: Callable[[str], None]) -> None:
    token = next((token for token, access in config.tokens().items() if access == "admin"), "")
    urls = [api.url for api in config.apis]
    # This only waits for our own processes, and sends no token, so any certificate will do.
    async with httpx.AsyncClient(trust_env=False, verify=False) as client:
        for url in urls:
            while not await _is_healthy(client, url):
                await asyncio.sleep(0.2)
            say(f"Console: {url}/#token={token}")
    say(f"For the command line: export FIELDSUM_URL={','.join(urls)} FIELDSUM_TOKEN={token}")
    say(f"Running. Logs are in {config.data / 'logs'}. Ctrl-C stops everything.")


async def _is_healthy(client: httpx.AsyncClient, url: str) -> bool:
    try:
        return (await client.get(f"{url}/readyz")).is_success
    except httpx.HTTPError:
        return False
