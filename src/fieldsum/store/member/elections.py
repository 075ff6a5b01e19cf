"""Calling an election as soon as a stream's leader falls silent.

Left alone, the server waits 4 to 9 s before it stands, and as long again after a split vote. That
cannot be set. But a member that refuses its vote to a candidate with a worse log stands itself
within a second. So we ask for votes in the next term, for a candidate with an empty log. Raft must
be safe against such a request at any time, and the members still choose their leader themselves.

The request is that of the pinned `nats-server`. See journal/calling-an-election.md.
"""

import asyncio
import json
import struct
from collections import Counter, defaultdict
from collections.abc import Collection
from contextlib import suppress
from functools import partial

import structlog

from fieldsum.config import Config, Member
from fieldsum.store.connection import FAILURES, OVERSEER
from fieldsum.store.link import Link, NotYetError, insist, new_inbox
from fieldsum.store.read_index import ACCOUNT, EVERY_MEMBERS_RAFT, RaftReport, raft_reports

log = structlog.get_logger()

_POLL_S = 1.0
_CALLED_AFTER_POLLS = (2, 4, 8)
"""Ever further apart, and then no more, since a slow disk needs the server's own long timer."""
_VOTE_REQUEST = struct.Struct("<QQQ8s")
"""The term; the term and index of the candidate's last entry; and the candidate."""


async def call_elections(config: Config, member: Member) -> None:
    """Until it is cancelled. It goes through this member alone, as any other may be silent."""
    members = len(config.store.members)
    alone = config.store.model_copy(update={"members": (member,)})
    connect = partial(Link.open, config.model_copy(update={"store": alone}), user=OVERSEER)
    leaderless_polls: Counter[str] = Counter()
    link = await insist(connect)
    try:
        while True:
            groups, _ = await asyncio.gather(_poll(link, members), asyncio.sleep(_POLL_S))
            leaderless = [group for group in groups if lacks_a_leader(groups[group], members)]
            leaderless_polls = Counter({group: leaderless_polls[group] + 1 for group in leaderless})
            for group, polls in leaderless_polls.items():
                if polls in _CALLED_AFTER_POLLS:
                    await _call(link, group, max(groups[group], key=lambda report: report.term))
    finally:
        await link.close()


def lacks_a_leader(reports: Collection[RaftReport], members: int) -> bool:
    """Only where these members could elect one: the vote of an empty log does not count."""
    voters = sum(report.logged > 0 for report in reports)
    return 2 * voters > members and not any(report.leads for report in reports)


async def _poll(link: Link, members: int) -> dict[str, list[RaftReport]]:
    """By Raft group, the reports of the members that answer in time."""
    groups = defaultdict(list)
    question = json.dumps({"account": ACCOUNT}).encode()
    with suppress(NotYetError, *FAILURES):
        async with link.ask(EVERY_MEMBERS_RAFT, question, _POLL_S) as next_reply:
            for _ in range(members):
                for group, report in raft_reports(json.loads((await next_reply()).data)).items():
                    groups[group].append(report)
    return groups


async def _call(link: Link, group: str, latest: RaftReport) -> None:
    log.warning("calling an election", group=group, term=latest.term + 1)
    request = _VOTE_REQUEST.pack(latest.term + 1, 0, 0, latest.peer.encode())
    with suppress(*FAILURES):
        await link.connection.publish(f"$NRG.V.{group}", request, reply=new_inbox())
