"""The streams, which differ in what they may forget."""

import time
from contextlib import suppress
from functools import partial
from typing import Any

from fieldsum.config import StoreConfig
from fieldsum.store.link import Link, NotYetError

ROUNDS_A_SUBJECT = 144
"""A day, at ten minutes a round. A subject for each round would fill a member's memory."""

DERIVED_STREAMS = ("state", "rounds")
"""Only for what can be recomputed: after a power cut, the members may replace one by an empty one.

See journal/losing-derived-data.md.
"""
PERMANENT_STREAMS = ("accounts", "answers", "history", "ledger")
IRREPLACEABLE_STREAMS = (*PERMANENT_STREAMS, "deliveries")
STREAMS = (*DERIVED_STREAMS, "accounts", "answers", "history", "deliveries", "ledger")
"""A record refers only to records in its own stream or a later one. Backups rely on this order."""

_APPEND_ONLY = {"deny_delete": True, "deny_purge": True}
_LATEST_ONLY = {"max_msgs_per_subject": 1}


def stream_config(store: StoreConfig, name: str) -> dict[str, Any]:
    """No stream has an age limit: a member whose clock ran ahead would enforce it on its own."""
    return {
        "name": name,
        "subjects": [f"{name}.>"],
        "storage": "file",
        "num_replicas": len(store.members),
        "allow_direct": True,
        "republish": {"src": f"{name}.>", "dest": f"news.{name}.>", "headers_only": True},
        **(_APPEND_ONLY if name in IRREPLACEABLE_STREAMS else _LATEST_ONLY),
    }


async def existing_streams(link: Link) -> list[str]:
    """Those of `STREAMS` that the store has. One that awaits an upgrade may lack some."""
    names = (await link.persist(partial(link.manage, "STREAM.NAMES")))["streams"] or ()
    return [name for name in STREAMS if name in names]


async def create_stream(link: Link, store: StoreConfig, name: str) -> None:
    """Create a stream, or bring its retention up to date."""

    async def attempt(timeout_s: float) -> None:
        settings = stream_config(store, name)
        if name in await existing_streams(link):
            old = (await link.manage(f"STREAM.INFO.{name}", timeout_s))["config"]
            settings["first_seq"] = old.get("first_seq", 0)
            await link.manage(f"STREAM.UPDATE.{name}", timeout_s, **settings)
        else:
            await link.manage(f"STREAM.CREATE.{name}", timeout_s, **settings)

    await link.persist(attempt)


async def delete_stream(link: Link, name: str) -> None:
    assert name not in IRREPLACEABLE_STREAMS

    async def attempt(timeout_s: float) -> None:
        if name in ((await link.manage("STREAM.NAMES", timeout_s))["streams"] or ()):
            # A stream with no leader sends no reply, so the list of streams is the only proof.
            subject = f"{link.api}.STREAM.DELETE.{name}"
            await link.connection.publish(subject, reply=link.new_inbox())
            raise NotYetError(f"the stream {name} is still there")

    await link.persist(attempt)


async def replace_stream(link: Link, store: StoreConfig, name: str) -> None:
    """Put an empty stream in the place of a derived one.

    Its cursors start from the time in microseconds, which is past any cursor of the old stream, so
    a reader that carries on from an old cursor misses nothing new. The server cannot place a copy
    on a member that is away, so there may be fewer copies until `create_stream` is next called.
    """
    assert name in DERIVED_STREAMS
    settings = stream_config(store, name) | {"first_seq": time.time_ns() // 1000}

    async def create(timeout_s: float) -> None:
        if name in await existing_streams(link):  # An earlier attempt's reply was lost.
            return
        members = len(store.members)
        for copies in range(members, members // 2, -1):
            with suppress(NotYetError):
                settings["num_replicas"] = copies
                await link.manage(f"STREAM.CREATE.{name}", timeout_s, **settings)
                return
        raise NotYetError(f"too few members can take the stream {name}")

    await delete_stream(link, name)
    await link.persist(create)
