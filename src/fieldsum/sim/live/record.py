"""The record of a live run: what a subscriber received, and then what the store holds."""

import asyncio
from contextlib import aclosing
from pathlib import Path

from fieldsum.config import Config, ConfigError
from fieldsum.disk import DiskError
from fieldsum.engine.live.archive import snapshot_key
from fieldsum.engine.record import Record
from fieldsum.engine.snapshot import Snapshot
from fieldsum.planner.codec import decode_plan
from fieldsum.query.model import Answer
from fieldsum.sim.meter import RoundLog
from fieldsum.sim.record import RadioRecord
from fieldsum.store import Store

GRACE_ROUNDS = 2
"""An answer may come this long after its round ends."""
PATIENCE_S = 60.0


async def record_live(config: Config, rounds: int, folder: Path) -> None:
    if not (config.simulation and config.simulation.record):
        raise ConfigError("the field hosts keep no log unless [simulation] has record = true")
    async with Store.open(config, PATIENCE_S) as store:
        site = (await store.site.read()).installed
        plan = decode_plan(await store.plan())
        record, radio = Record(site, plan, rounds), RadioRecord(site, rounds)
        following = asyncio.create_task(_follow(store, record))
        await config.clock.sleep_until((rounds + GRACE_ROUNDS) * site.round_s)
        stored = await _stored_answers(store)
        while len(record.answers) < len(stored) and not following.done():
            await asyncio.sleep(0.1)
        following.cancel()
        del record.answers[len(stored) :]
        for round_ in range(rounds):
            logs = await store.radio.items(f"{round_}.*")
            radio.note(RoundLog.decode(entry.value) for entry in logs.values())
        for area in plan.areas:
            snapshots = await store.fields.get_many([snapshot_key(area, r) for r in range(rounds)])
            for entry in snapshots.values():
                record.note_round(Snapshot.decode(entry.value))
    try:
        folder.mkdir(parents=True, exist_ok=True)
        radio.write(folder)
        record.write(folder, stored)
    except OSError as error:
        raise DiskError(folder, error) from None


async def _follow(store: Store, record: Record) -> None:
    async with aclosing(store.answers.follow()) as feed:
        async for published in feed:
            record.note_answer(published.answer)


async def _stored_answers(store: Store) -> list[Answer]:
    answers: list[Answer] = []
    barrier, cursor, more = await store.answers.barrier(), 0, True
    while more:
        page, cursor, more = await store.answers.changes(cursor, barrier=barrier)
        answers += (published.answer for published in page)
    return answers
