"""Backups, as JetStream's own snapshots, which keep every record's cursor.

The streams are copied one after another while writes go on. Each is copied before those that it
refers to, so a backup is a state that a crash could have left: snapshots are no newer than the
deliveries, and every answer's query is there.
"""

import asyncio
import hashlib
import json
import os
from collections.abc import Iterator
from contextlib import aclosing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

from nats.aio.msg import Msg

from fieldsum.config import Config
from fieldsum.disk import DiskError, replace_file, sync_folder
from fieldsum.errors import FieldsumError
from fieldsum.formats import FIRST, FORMATS, refuse_newer
from fieldsum.store.connection import FAILURES
from fieldsum.store.link import Link, NotYetError, status
from fieldsum.store.log import Log
from fieldsum.store.member.standing import streams_behind
from fieldsum.store.streams import STREAMS, existing_streams, stream_config

_MANIFEST = "manifest.json"
_VERSION = "format"
_CHUNK_BYTES = 2**19
_PATIENCE_S = 60.0
_COPY_POLL_S = 0.5
_LONG_STEP_S = 600.0
"""The server checks or unpacks a whole stream before it replies."""


class BackupError(FieldsumError):
    """A backup cannot be made or used."""


async def back_up(config: Config, folder: Path) -> None:
    async with aclosing(await Link.open(config)) as link:
        await copy_streams(link, folder)


async def copy_streams(link: Link, folder: Path) -> None:
    """Write a backup. The manifest goes last, so one that was cut short cannot pass for whole."""
    if folder.exists() and any(folder.iterdir()):
        raise BackupError(f"{folder} is not empty")
    manifest: dict[str, Any] = {_VERSION: FORMATS["backup"]}
    if "ledger" not in (names := await existing_streams(link)):
        raise BackupError("the store is empty: there is nothing to back up")
    try:
        folder.mkdir(parents=True, exist_ok=True)
        folder.chmod(0o700)  # It will hold the secrets of webhooks.
        sync_folder(folder.parent)
        for name in names:
            path = folder / f"{name}.snapshot"
            state = await link.persist(partial(_save, link, name, path))
            manifest[name] = {"state": state, "sha256": _digest(path)}
    except OSError as error:
        raise DiskError(folder, error) from None
    replace_file(folder / _MANIFEST, json.dumps(manifest, indent=1).encode())


async def restore_from(config: Config, folder: Path) -> None:
    """The store may have another number of members than the one that was backed up.

    The data keeps the formats that it had, so an older release's backup then needs an upgrade.
    """
    states = _checked_states(folder)
    link = await Link.open(config, _PATIENCE_S)
    try:
        if await existing_streams(link):
            raise BackupError("the store is not empty: start its members on new data folders")
        for name, state in states.items():
            with (folder / f"{name}.snapshot").open("rb") as file:
                await _load(link, stream_config(config.store, name), state, file)
        await until_copied(config)
    except (NotYetError, *FAILURES) as error:
        reason = str(error) or "no answer"
        raise BackupError(f"the restore failed ({reason}): empty the store and repeat it") from None
    finally:
        await link.close()


async def _save(link: Link, name: str, path: Path, _: float) -> dict[str, Any]:
    barrier = await Log(link, name).barrier()
    chunks: asyncio.Queue[Msg] = asyncio.Queue()
    inbox, changes = link.new_inbox(), link.connection.changes
    async with link.connection.subscribed(inbox, chunks.put):
        snapshot = await link.manage(
            f"STREAM.SNAPSHOT.{name}",
            _LONG_STEP_S,
            deliver_subject=inbox,
            chunk_size=_CHUNK_BYTES,
            no_consumers=True,
            jsck=True,
        )
        if snapshot["state"]["last_seq"] < barrier:
            raise NotYetError("the member that answered is behind")
        with _writing(path):
            file = path.open("wb", buffering=0)
        with file:
            while (chunk := await asyncio.wait_for(chunks.get(), _PATIENCE_S)).data:
                with _writing(path):
                    await asyncio.to_thread(_append, file, chunk.data)
                if chunk.reply:
                    await link.connection.publish(chunk.reply)
    if status(chunk) not in (None, "204") or link.connection.changes != changes:
        raise NotYetError(f"the copy of {name} was cut short")
    return dict(snapshot["state"])


def _append(file: BinaryIO, data: bytes) -> None:
    while data:
        data = data[file.write(data) :]
    os.fsync(file.fileno())


@contextmanager
def _writing(path: Path) -> Iterator[None]:
    """A full disk must not be taken for a broken connection, and tried again."""
    try:
        yield
    except OSError as error:
        raise DiskError(path, error) from None


async def _load(link: Link, stream: dict[str, Any], state: dict[str, Any], file: BinaryIO) -> None:
    verb = f"STREAM.RESTORE.{stream['name']}"
    # Refused until all the members have joined.
    reply = await link.persist(lambda _: link.manage(verb, _PATIENCE_S, config=stream, state=state))
    subject = reply["deliver_subject"]
    while True:
        chunk = await asyncio.to_thread(file.read, _CHUNK_BYTES)
        async with link.ask(subject, chunk, _LONG_STEP_S) as next_reply:
            said = (await next_reply()).data
        if said.startswith(b"-ERR") or (said and "error" in json.loads(said)):
            raise NotYetError(said.decode())
        if not chunk:
            return


async def until_copied(config: Config) -> None:
    """One member unpacks a snapshot, and until the others have fetched it there is no spare."""
    while (behind := await streams_behind(config, _PATIENCE_S)) is None or any(behind):
        await asyncio.sleep(_COPY_POLL_S)


def _checked_states(folder: Path) -> dict[str, dict[str, Any]]:
    try:
        manifest = json.loads((folder / _MANIFEST).read_bytes())
        refuse_newer({"backup": manifest.pop(_VERSION, FIRST)}, folder)
        if unknown := manifest.keys() - set(STREAMS):
            raise BackupError(f"{folder} is from a newer fieldsum: it has {', '.join(unknown)}")
        for name in {*manifest, "ledger"}:
            if _digest(folder / f"{name}.snapshot") != manifest[name]["sha256"]:
                raise BackupError(f"{folder / name}.snapshot is damaged")
        return {name: manifest[name]["state"] for name in STREAMS if name in manifest}
    except OSError as error:
        raise BackupError(f"{error.filename}: {error.strerror}; not a whole backup") from None
    except (ValueError, KeyError, TypeError, AttributeError):
        raise BackupError(f"{folder / _MANIFEST} is damaged") from None


def _digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
