"""A running `fieldsum up` with three members or five, and the handles of docs/operations.md."""

import asyncio
import hmac
import json
import os
import re
import signal
import socket
import sys
import tomllib
from ast import literal_eval
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, closing, suppress
from datetime import datetime
from pathlib import Path

import httpx
import nats
import nats.errors
import tomli_w

from chaos.record import Json, Timeline
from chaos.wires import Cut, Wires

_FIELDSUM = [sys.executable, "-m", "fieldsum"]
_POLL_S = 0.2
_PROBE_S = 2
_CLOSED = re.compile(r"^(\S+ \S+) .* readings_by_channel=({.*}) round=(\d+)$", re.MULTILINE)


class ChaosError(Exception):
    """The run itself could not be carried out."""


async def until(condition: Callable[[], Awaitable[object]], patience_s: float) -> bool:
    with suppress(TimeoutError):
        async with asyncio.timeout(patience_s):
            while not await condition():
                await asyncio.sleep(_POLL_S)
            return True
    return False


async def fieldsum(*arguments: object) -> None:
    process = await asyncio.create_subprocess_exec(
        *_FIELDSUM, *map(str, arguments), stdout=asyncio.subprocess.DEVNULL
    )
    if await process.wait():
        raise ChaosError(f"`fieldsum {arguments[0]}` failed")


class Cluster:
    def __init__(self, data: Path) -> None:
        """Take over a folder made by `fieldsum init`."""
        self.data, self.path = data, data / "fieldsum.toml"
        # Loopback addresses of its own, so that clusters side by side cannot clash over a port.
        subnet = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
        self._outer_host, self._inner_host = f"{subnet}.1", f"{subnet}.2"
        self._wires = Wires(self._outer_host, self._inner_host)
        self._config = tomllib.loads(self.path.read_text())
        self._members = _named("store", self._config["store"]["members"])
        self._hosts = _named("field", self._config["simulation"]["hosts"])
        secret = (data / "secrets/store.secret").read_bytes().strip()
        self._password = hmac.new(secret, b"login operator", "sha256").hexdigest()
        tokens = json.loads((data / "secrets/tokens.json").read_text())
        self.token: str = next(token for token, role in tokens.items() if role == "write")
        self.admin_token: str = next(token for token, role in tokens.items() if role == "admin")
        self.servers = [f"http://{self._outer_host}:{api['port']}" for api in self._config["apis"]]
        self.roles = {
            "store": list(self._members),
            "engine": [f"engine-{number}" for number in range(self._config["workers"])],
            "api": list(_named("api", self._config["apis"])),
            "base": [f"base-{base['id']}" for base in self._config["bases"]],
            "field": list(self._hosts),
        }

    @asynccontextmanager
    async def running(self, patience_s: float) -> AsyncIterator[None]:
        output = self.data / "up.log"

        async def has_started() -> bool:
            return up.returncode is not None or "Running." in output.read_text()

        with closing(self._wires), output.open("w") as log:
            await self._lay_wires()
            up = await asyncio.create_subprocess_exec(
                *_FIELDSUM, "up", f"--data={self.data}", stdout=log, stderr=log
            )
            try:
                if not await until(has_started, patience_s) or up.returncode is not None:
                    raise ChaosError(f"the cluster did not start: see {output}")
                yield
            finally:
                with suppress(ProcessLookupError):
                    up.terminate()
                await up.wait()

    def timeline(self) -> Timeline:
        config = tomllib.loads(self.path.read_text())
        clock = config["clock"]
        site = json.loads((self.data / config["site"] / "site.json").read_text())
        round_zero_s = clock["start_unix_s"] - clock["start_s"] / clock["speed"]
        return Timeline(round_zero_s, site["round_s"] / clock["speed"])

    def field_rounds(self) -> list[int]:
        """The round that each field host is playing."""
        return [int((self.data / host / "round").read_text()) for host in self._hosts]

    def journalled(self, channels: int) -> Iterator[tuple[float, int, list[int]]]:
        for base in self.roles["base"]:
            for at, counts, round_ in _CLOSED.findall((self.data / f"logs/{base}.log").read_text()):
                each = [literal_eval(counts).get(number, 0) for number in range(channels)]
                yield datetime.fromisoformat(at).timestamp(), int(round_), each

    def kill(self, role: str) -> None:
        self._signal(role, signal.SIGKILL)

    @asynccontextmanager
    async def down(self, *roles: str) -> AsyncIterator[None]:
        holds = [self.data / "run" / f"{role}.hold" for role in roles]
        for hold in holds:
            hold.touch()
        try:
            while running := list(filter(self._group, roles)):
                for role in running:
                    self.kill(role)
                await asyncio.sleep(_POLL_S / 4)
            yield
        finally:
            for hold in holds:
                hold.unlink()

    async def restart(self, role: str) -> None:
        """Ask a role to stop, as systemd would, and wait until it has."""
        if pid := self._group(role):
            os.kill(pid, signal.SIGTERM)
            while self._group(role) == pid:
                await asyncio.sleep(_POLL_S)

    async def move_member(self, member: str) -> None:
        """Give a stopped member new ports, in the config that the others follow."""
        for name in ("port", "peer_port", "gate_port"):
            self._members[member][name] = port = self._free_port()
            await self._wires.lay(member, port)
        self._save_config()

    async def add_base(self, id_: int) -> None:
        """`fieldsum up` starts it. The simulated field reads its address only as it starts."""
        self._config["bases"].append(
            {"id": id_, "host": self._outer_host, "port": self._free_port()}
        )
        self._save_config()
        await fieldsum("secrets", f"--config={self.path}")
        for host in self._hosts:
            await self.restart(host)

    def remove_base(self, id_: int) -> None:
        self._config["bases"] = [base for base in self._config["bases"] if base["id"] != id_]
        self._save_config()

    @asynccontextmanager
    async def paused(self, role: str) -> AsyncIterator[None]:
        self._signal(role, signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal(role, signal.SIGCONT)

    def cut_off(self, role: str) -> AbstractAsyncContextManager[None]:
        """Clients still reach an API server, and radios a base."""
        return self._wires.cut(Cut(role, lambda: self._pids(role)))

    def cut_from_peers(self, member: str) -> AbstractAsyncContextManager[None]:
        """Its clients still reach it, so it can mislead them."""
        client_ports = frozenset(member["port"] for member in self._members.values())
        return self._wires.cut(Cut(member, lambda: self._pids(member), client_ports))

    async def empty_stream(self, name: str) -> None:
        async def is_emptied() -> bool:
            with suppress(OSError, nats.errors.Error):
                reply = await self._ask_nats(self.roles["store"][0], f"STREAM.PURGE.{name}")
                return bool(reply.get("success"))
            return False

        if not await until(is_emptied, 10 * _PROBE_S):
            raise ChaosError(f"the stream {name} could not be emptied")

    async def leaders(self) -> list[str]:
        """The member that leads each stream, in the order of the streams' names."""
        streams = await self._streams(self.roles["store"][0])
        return [leader for stream in streams if (leader := stream["cluster"].get("leader"))]

    async def is_whole(self) -> bool:
        """Whether every role is running, every member has caught up, and every API serves."""
        if not all(self._group(role) for roles in self.roles.values() for role in roles):
            return False
        if not await self.has_caught_up():
            return False
        headers = {"Authorization": f"Bearer {self.token}"}
        async with httpx.AsyncClient(headers=headers, verify=False, trust_env=False) as http:
            with suppress(httpx.TransportError):
                replies = [await http.get(f"{server}/v1/status") for server in self.servers]
                return all(reply.is_success for reply in replies)
        return False

    async def has_caught_up(self, but_for: str | None = None) -> bool:
        """Whether every member leads or keeps up with each stream."""
        members = set(self._members) - {but_for}
        for member in members:
            streams = await self._streams(member)
            if not streams or not all(members <= _current_in(stream) for stream in streams):
                return False
        return True

    def _free_port(self) -> int:
        with socket.create_server((self._inner_host, 0)) as listener:
            return int(listener.getsockname()[1])

    def _save_config(self) -> None:
        self._config["clock"] = tomllib.loads(self.path.read_text())["clock"]  # `up` sets it.
        (draft := self.path.with_suffix(".draft")).write_text(tomli_w.dumps(self._config))
        draft.replace(self.path)

    async def _lay_wires(self) -> None:
        for address in self._config["apis"] + self._config["bases"]:
            address["host"] = self._outer_host
        for role, address in (self._members | self._hosts).items():
            address.update(host=self._outer_host, bind=self._inner_host)
            for name, port in address.items():
                if name.endswith("port"):
                    await self._wires.lay(role, port)
        self._save_config()

    async def _streams(self, member: str) -> list[Json]:
        """As NATS itself sees them through this member. None, if it does not know them all."""
        with suppress(OSError, nats.errors.Error):
            listing = await self._ask_nats(member, "STREAM.LIST")
            if listing.get("streams") and not listing.get("missing"):
                return sorted(listing["streams"], key=lambda stream: stream["config"]["name"])
        return []

    async def _ask_nats(self, member: str, request: str, body: bytes = b"") -> Json:
        async def ignore(_: Exception) -> None:
            pass

        client = await nats.connect(
            f"nats://{self._inner_host}:{self._members[member]['port']}",
            user="operator",
            password=self._password,
            allow_reconnect=False,
            connect_timeout=_PROBE_S,
            error_cb=ignore,
        )
        try:
            message = await client.request(f"$JS.API.{request}", body, timeout=_PROBE_S)
        finally:
            await client.close()
        return dict(json.loads(message.data))

    def _group(self, role: str) -> int | None:
        with suppress(FileNotFoundError, ValueError):
            return int((self.data / "run" / f"{role}.pid").read_text())
        return None

    def _signal(self, role: str, number: int) -> None:
        if group := self._group(role):
            with suppress(ProcessLookupError):
                os.killpg(group, number)

    def _pids(self, role: str) -> list[int]:
        with suppress(OSError):
            if pid := self._group(role):
                children = Path(f"/proc/{pid}/task/{pid}/children").read_text()
                return [pid, *map(int, children.split())]
        return []


def _named(kind: str, addresses: list[Json]) -> dict[str, Json]:
    return {f"{kind}-{number}": address for number, address in enumerate(addresses)}


def _current_in(stream: Json) -> set[str]:
    followers = stream["cluster"].get("replicas", [])
    return {stream["cluster"].get("leader"), *(f["name"] for f in followers if f["current"])}
