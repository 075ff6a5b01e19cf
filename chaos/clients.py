"""What thirty hydrologists do all day, and what an auditor reads back afterwards."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from random import Random

from chaos.record import Exchange, Json
from chaos.session import Session
from chaos.truth import Truth

_KEPT_QUERIES = 3
"""A writer cancels its oldest beyond these."""
_MARK_STEP = 1e-5
_AUDITED_AT_ONCE, _ROUNDS_ASKED = 16, 24


@dataclass
class Office:
    """What the clients share."""

    truth: Truth
    pace_s: float
    """A reader's mean pause. Writers take longer, since each save is a forecast for the server."""
    saved: list[str] = field(default_factory=list)
    closing: bool = False
    _serials: "itertools.count[int]" = field(default_factory=lambda: itertools.count(1))

    async def still_open(self, chance: Random, paces: float = 1) -> bool:
        await asyncio.sleep(chance.uniform(0, 2 * paces * self.pace_s))
        return not self.closing

    def some_names(self, chance: Random) -> list[str]:
        """Half the time none, which means all."""
        known = self.truth.standing + self.saved[-20:]
        return chance.choice([[], chance.sample(known, 3)])

    def new_question(self, chance: Random) -> tuple[str, Json]:
        """A key and a body. No two ask the same coverage, which so marks the queries they make."""
        serial = next(self._serials)
        channel = chance.choice(sorted(self.truth.readings))
        basins = self.truth.basins_with(channel)
        one, two = chance.sample(basins, 2)
        question = chance.choice(
            [
                f"AVG({channel}) FROM sensors WHERE basin = '{one}'",
                f"AVG({channel}) FROM sensors WHERE basin = '{one}' EVERY 2 ROUNDS",
                f"AVG({channel}) FROM sensors WHERE basin IN ('{one}', '{two}') GROUP BY basin",
                f"SUM({channel}) FROM sensors WHERE basin = '{one}' FOR 2 ROUNDS",
                f"MAX({channel}) FROM sensors WHERE basin = '{one}'",
            ]
        )
        sql = f"SELECT {question} COVERAGE {0.2 + serial * _MARK_STEP:.5f}"
        return f"key-{serial}", chance.choice([{"sql": sql}, {"sql": sql, "name": f"q{serial}"}])


Habit = Callable[[Session, Office, Random], Awaitable[None]]


async def write(session: Session, office: Office, chance: Random) -> None:
    """Save queries, some on both servers at once; repeat and misuse old keys; cancel."""

    def save(key: str, body: Json) -> Awaitable[Exchange]:
        return session.send("POST", "/v1/queries", key=key, body=body)

    async def save_elsewhere(key: str, body: Json) -> Exchange:
        session.move_on()
        return await save(key, body)

    used: list[tuple[str, Json]] = []
    active: list[str] = []
    while await office.still_open(chance, paces=5):
        key, body = office.new_question(chance)
        twin = [save_elsewhere(key, body)] if chance.random() < 0.3 else []
        saved, *_ = await asyncio.gather(save(key, body), *twin)
        if saved.succeeded:
            names = [query["name"] for query in saved.reply["queries"]]
            used.append((key, body))
            active += names
            office.saved += names
        if used and chance.random() < 0.5:
            key, body = chance.choice(used[-5:] + used[:1])
            await save_elsewhere(key, chance.choice([body, body, office.new_question(chance)[1]]))
        while len(active) > _KEPT_QUERIES:
            await session.send("DELETE", f"/v1/queries/{active.pop(0)}")


async def list_queries(session: Session, office: Office, chance: Random) -> None:
    while await office.still_open(chance, paces=4):
        session.move_on()
        for name in office.saved[-2:]:
            await session.get(f"/v1/queries/{name}")
        await session.get("/v1/queries")


async def read_latest(session: Session, office: Office, chance: Random) -> None:
    while await office.still_open(chance):
        session.move_on()
        await session.get("/v1/answers/latest", query=office.some_names(chance))


async def read_history(session: Session, office: Office, chance: Random) -> None:
    while await office.still_open(chance, paces=2):
        session.move_on()
        name = chance.choice(office.some_names(chance) or office.truth.standing)
        history = await _whole_history(session, name)
        if answers := history.reply.get("answers"):
            await session.get(f"/v1/queries/{name}/answers/{chance.choice(answers[-3:])['round']}")


async def poll_changes(session: Session, office: Office, chance: Random) -> None:
    names, cursor = office.some_names(chance), "0"
    while await office.still_open(chance):
        session.move_on()
        limit = chance.choice([10, 1000])
        page = await session.get("/v1/changes", cursor=cursor, query=names, limit=limit)
        cursor = page.reply.get("cursor", cursor)


async def subscribe(session: Session, office: Office, chance: Random) -> None:
    """Follow everything, and stay with a server unless it fails or a while has passed."""
    cursor = 0
    while not office.closing:
        cursor = await session.listen(cursor, [], for_s=chance.uniform(10, 60) * office.pace_s)


async def dip_in(session: Session, office: Office, chance: Random) -> None:
    """Start from the latest, follow in short spells with gaps between, and start afresh."""
    while not office.closing:
        names = office.some_names(chance)
        latest = await session.get("/v1/answers/latest", query=names)
        cursor = int(latest.reply.get("cursor", 0))
        while await office.still_open(chance, paces=4) and chance.random() < 0.9:
            cursor = await session.listen(cursor, names, for_s=chance.uniform(0.1, 4))


STAFF: dict[Habit, int] = {
    write: 6,
    list_queries: 2,
    read_latest: 7,
    read_history: 4,
    poll_changes: 3,
    subscribe: 4,
    dip_in: 4,
}


async def audit(session: Session) -> None:
    """The events come last, so that they hold all that anyone was ever shown."""
    queries = (await session.get("/v1/queries")).reply["queries"]
    for start in range(0, len(queries), _AUDITED_AT_ONCE):
        some = queries[start : start + _AUDITED_AT_ONCE]
        await asyncio.gather(*(_whole_history(session, query["name"]) for query in some))
    page: Json = {"cursor": "0", "more": True}
    while page["more"]:
        changes = await session.get(
            "/v1/changes", cursor=page["cursor"], contributors=True, limit=200
        )
        page = changes.reply
    cursor, end = 0, int(page["cursor"])
    while cursor < end:
        cursor = await session.listen(cursor, [], for_s=None, until=end)
    await session.get("/v1/site/versions")
    await session.get("/v1/queries")


async def audit_history(session: Session, truth: Truth, last_round: int) -> None:
    """Ask how many of each basin were heard in each round, once the service says it has no hole."""
    await session.get("/healthz")
    for channel, first in itertools.product(truth.readings, range(0, last_round, _ROUNDS_ASKED)):
        rounds = f"BETWEEN ROUND {first} AND ROUND {min(first + _ROUNDS_ASKED, last_round) - 1}"
        sql = f"SELECT basin, round, MAX({channel}) FROM sensors GROUP BY basin, round {rounds}"
        await session.send("POST", "/v1/ask", body={"sql": sql})


def _whole_history(session: Session, name: str) -> Awaitable[Exchange]:
    return session.get(f"/v1/queries/{name}/answers", revisions="all")
