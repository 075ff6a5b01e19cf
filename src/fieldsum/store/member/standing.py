"""Whether each member has caught up.

A leader calls a member current as soon as it has the Raft log, which may be minutes before it has
the stream. So we get a barrier in each stream, and ask the members themselves who has it.
"""

import asyncio
import json
from collections.abc import Collection
from contextlib import AsyncExitStack, suppress

from fieldsum.config import Config
from fieldsum.store.connection import FAILURES, OVERSEER
from fieldsum.store.errors import StoreUnavailableError
from fieldsum.store.link import Link, NotYetError
from fieldsum.store.log import Log
from fieldsum.store.member.reports import fetch_report
from fieldsum.store.read_index import ReadIndex, stream_details
from fieldsum.store.streams import PERMANENT_STREAMS, stream_configs

CURRENT = "current"
_PATIENCE_S = 5.0
_APPLY_S = 0.25
"""For a follower to hear that the barrier was committed."""
_REPLY_S = 0.5


async def standings(config: Config) -> list[str]:
    """`CURRENT` for each member that could stand in for another, or else what is amiss."""
    behind = await streams_behind(config, _PATIENCE_S, only_read=PERMANENT_STREAMS)
    if len(config.store.members) == 1:
        return ["not answering" if behind is None else CURRENT]
    found = []
    for index, member in enumerate(config.store.members):
        report = await fetch_report(member, config.store_password().encode())
        if report is None:
            found.append("not answering")
        elif report.damaged:
            found.append("damaged, and waiting to be rebuilt")
        elif report.waiting:
            found.append("waiting for both other members")
        elif behind is None:
            found.append("running, without a quorum")
        else:
            found.append(f"behind in {', '.join(behind[index])}" if behind[index] else CURRENT)
    return found


async def streams_behind(
    config: Config, patience_s: float, only_read: Collection[str] = ()
) -> list[list[str]] | None:
    """For each member, the streams of which it lacks some part. None if there is no quorum.

    It tests a write to every stream but those that it may `only_read`.
    """
    names = [stream["name"] for stream in stream_configs(config.store)]
    members, barriers = len(config.store.members), {}
    try:
        async with AsyncExitStack() as stack:
            stack.push_async_callback((link := await Link.open(config, patience_s)).close)
            overseer = await Link.open(config, patience_s, OVERSEER)
            stack.push_async_callback(overseer.close)
            for name in names:
                index = ReadIndex(link, overseer, members, name) if name in only_read else None
                barriers[name] = await Log(link, name, index).barrier()
            await asyncio.sleep(_APPLY_S)
            reached = await _last_cursors(overseer, members)
    except StoreUnavailableError:
        return None
    return [
        [name for name in names if reached.get((f"store-{index}", name), 0) < barriers[name]]
        for index in range(members)
    ]


async def _last_cursors(overseer: Link, members: int) -> dict[tuple[str, str], int]:
    """By member and stream, for the members that answer."""
    reached = {}
    question = b'{"accounts":true,"streams":true}'
    with suppress(NotYetError, *FAILURES):
        async with overseer.ask("$SYS.REQ.SERVER.PING.JSZ", question, _REPLY_S) as next_reply:
            for _ in range(members):
                reply = json.loads((await next_reply()).data)
                for name, details in stream_details(reply).items():
                    reached[reply["server"]["name"], name] = details["state"]["last_seq"]
    return reached
