"""One member as a process: the server, kept behind its gate and watched for damage."""

import asyncio
import os
import re
import shutil
import sys
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import structlog

from fieldsum.config import Config, ConfigError, Member
from fieldsum.disk import DiskError
from fieldsum.errors import FieldsumError
from fieldsum.ports import check_free
from fieldsum.processes import output, sole_use, spawn, stop
from fieldsum.store.member.elections import call_elections
from fieldsum.store.member.gate import Gate
from fieldsum.store.member.reports import serve_reports
from fieldsum.store.member.scrub import Scrubber
from fieldsum.store.member.server import member_folder, server_command

log = structlog.get_logger()

_FAILED_WRITE = re.compile(rb"(?i)(critical write error|out of resources).*")
_FAILED_READ = re.compile(rb"(?i)(can't start jetstream|snapshot corrupt).*")
_LOST_SETTINGS = re.compile(rb"(?i)stream (metafile|checksum file).*")
_ABOUT_A_PEER = re.compile(rb" - [cr]id:\d+ - ")
"""Such a line may quote the peer, who needs no password to choose what it says."""
_LEAST_FREE_MB = 32
_RETRY_S = 0.5
_SETTLE_S = 3.0
"""For the server to finish rewriting its files after a start: see `scrub`."""
_SCRUB_EVERY_S = 2.0
"""One file is checked each time. See journal/noticing-a-damaged-disk.md."""


class UnreadableDiskError(FieldsumError):
    """The server cannot make sense of its own files."""


async def run_member(config: Config, index: int) -> None:
    if index >= len(config.store.members):
        raise ConfigError(f"no member {index}: the config has {len(config.store.members)}")
    member, folder = config.store.members[index], member_folder(config, index)
    with sole_use(folder):
        for port in member.ports:
            check_free(member.interface, port, f"store member {index}")
        _check_room(folder)
        command, heap_mb = server_command(config, index), config.store.heap_mb
        if len(config.store.members) == 1:
            while True:
                await asyncio.to_thread(_refuse_damage, folder)
                watch = asyncio.create_task(_until_damaged(member, folder))
                await _run_server(command, heap_mb, watch)
        gate = Gate(config, index)
        key = config.store_password().encode()
        with closing(await serve_reports(member, key, lambda: gate.report)):
            unreadable = False
            while True:
                await _pass(gate, folder, unreadable)
                watches = (
                    gate.until_stuck(),
                    _until_due_for_rebuilding(gate, member, folder),
                    call_elections(config, member),
                )
                try:
                    await _run_server(command, heap_mb, *map(asyncio.create_task, watches))
                    unreadable = False
                except UnreadableDiskError as error:
                    log.error("this member's disk is damaged", reason=str(error))
                    unreadable = True
                    await asyncio.sleep(_RETRY_S)


async def _pass(gate: Gate, folder: Path, unreadable: bool) -> None:
    try:
        scrubber = Scrubber(folder)
        if damaged := await asyncio.to_thread(scrubber.check_all):
            log.error("this member's disk is damaged", file=damaged)
        await gate.wait(bool(damaged), unreadable)
        if not (damaged or unreadable):
            scrubber.expect_rewriting()
    except OSError as error:
        raise DiskError(folder, error) from None


async def _run_server(command: list[str], heap_mb: int, *watches: asyncio.Task[None]) -> None:
    """Until one of the watches ends."""
    server = await spawn(command, env=os.environ | {"GOMEMLIMIT": f"{heap_mb}MiB"})
    failure: asyncio.Future[FieldsumError] = asyncio.Future()
    relay = asyncio.create_task(_relay_log(server, failure))
    try:
        endings: list[asyncio.Future[Any]] = [failure, *watches]
        await asyncio.wait(endings, return_when=asyncio.FIRST_COMPLETED)
        if failure.done():
            raise failure.result()
        for watch in watches:
            if watch.done():
                watch.result()
    finally:
        for watch in watches:
            watch.cancel()
        await stop(server)
        await relay


async def _relay_log(
    server: asyncio.subprocess.Process, failure: asyncio.Future[FieldsumError]
) -> None:
    """The server often outlives a fault of its disk, but stores nothing from then on."""
    line = b""
    async for line in output(server):
        with suppress(OSError):
            os.write(sys.stderr.fileno(), line)
        if _ABOUT_A_PEER.search(line):
            continue
        if _LOST_SETTINGS.search(line):
            log.error("a stream's settings are damaged: if it stays away, run `fieldsum install`")
        for pattern, error in ((_FAILED_WRITE, FieldsumError), (_FAILED_READ, UnreadableDiskError)):
            if (said := pattern.search(line)) and not failure.done():
                failure.set_result(error(f"nats-server: {said[0].decode(errors='replace')}"))
    if not failure.done():
        failure.set_result(FieldsumError(f"nats-server ended: {line.decode(errors='replace')}"))


def _check_room(folder: Path) -> None:
    if shutil.disk_usage(folder).free < _LEAST_FREE_MB * 2**20:
        raise FieldsumError(f"the disk of {folder} is full: it needs {_LEAST_FREE_MB} MB free")


def _refuse_damage(folder: Path) -> None:
    """Started on a damaged file, the server may silently drop all that follows the damage."""
    scrubber = Scrubber(folder)
    if damaged := scrubber.check_all():
        raise FieldsumError(
            f"{damaged} in {folder} is damaged, and there is no other member to mend it from: "
            "restore a backup"
        )
    scrubber.expect_rewriting()


async def _until_due_for_rebuilding(gate: Gate, member: Member, folder: Path) -> None:
    if not gate.report.damaged:
        await _until_damaged(member, folder)
    await gate.until_spared()


async def _until_damaged(member: Member, folder: Path) -> None:
    await _until_serving(member)
    await asyncio.sleep(_SETTLE_S)
    scrubber = Scrubber(folder)
    await asyncio.to_thread(scrubber.learn)
    while not (damaged := await asyncio.to_thread(scrubber.check_next)):
        await asyncio.sleep(_SCRUB_EVERY_S)
        await asyncio.to_thread(scrubber.learn)
    log.error("this member's disk is damaged", file=damaged)


async def _until_serving(member: Member) -> None:
    """The server opens its port only after it has loaded its files."""
    while True:
        try:
            _, writer = await asyncio.open_connection(member.interface, member.port)
        except OSError:
            await asyncio.sleep(0.1)
        else:
            writer.close()
            return
