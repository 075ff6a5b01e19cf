"""Keeps one area's snapshots up to date with its deliveries, on the live store.

It starts from the store alone: the last sealed day's records, and the deliveries since. So after
any doubt, or any change to those, it is simply started again.

The area is worked on in another thread, so that the event loop stays free to talk to the store.
Deliveries wait for that thread in a queue.
"""

import asyncio
import time
from collections import deque
from contextlib import aclosing, suppress
from functools import partial

from fieldsum.clock import Clock
from fieldsum.engine.area.rounds import Rounds
from fieldsum.engine.containment import contained
from fieldsum.engine.history.sealing import Sealer
from fieldsum.engine.live import archive
from fieldsum.engine.snapshot import Snapshot
from fieldsum.planner.plan import Plan
from fieldsum.protocol.backhaul import Delivery
from fieldsum.query.model import LAST_ROUND
from fieldsum.site.history import SiteHistory
from fieldsum.store import Store
from fieldsum.store.backhaul import Delivered
from fieldsum.store.link import insist
from fieldsum.store.streams import ROUNDS_A_SUBJECT as DAY

PATIENCE_S = 4.0
"""Real seconds that bases and other workers have to come back after an outage that we shared."""
AUDIT_S = 3.0
"""Real seconds between checks that the store still has every snapshot."""
_GRACE_S = 1.0
_RECENT_ROUNDS = 12
"""An area that has lost track of its progress answers for these first, and then mends the rest."""
_HEADS_AT_ONCE = 24


def grace_s(clock: Clock, round_s: float) -> float:
    """Return by how much a clock that runs fast puts off each deadline.

    Disks and sockets do not speed up with a simulation's clock, so without this the engine would
    give up on what is on its way.
    """
    return min(_GRACE_S * max(0, clock.speed - 1), round_s / 2)


class Recorder:
    def __init__(self, store: Store, clock: Clock, sealer: Sealer, area: int) -> None:
        self._store, self._clock, self._sealer, self._area = store, clock, sealer, area
        self._grace_s = grace_s(clock, store.site.known.installed.round_s)
        self._inputs: deque[Delivery] = deque()
        self._woken, self._advanced = asyncio.Event(), asyncio.Event()
        self._caught_up_s, self._cursor, self._is_outdated = 0.0, 0, False
        self._first_round = 0
        self._progress: archive.Progress | None = None

    def outdate(self) -> None:
        """Make `run` return, since what it started from has changed."""
        self._is_outdated = True
        self._woken.set()

    async def run(self, sites: SiteHistory, plan: Plan, patient_until_s: float) -> None:
        self._is_outdated = False
        rounds = await self._start(sites, plan, patient_until_s)
        async with asyncio.TaskGroup() as tasks:
            helpers = [tasks.create_task(each) for each in (self._follow(), self._tell_progress())]
            audit_s = 0.0
            while not self._is_outdated and self._store.site.known.version == sites.version:
                self._woken.clear()
                snapshot, wake_s = await asyncio.to_thread(self._take_turn, rounds)
                if snapshot:
                    await archive.save_snapshot(self._store, snapshot)
                if is_audited := time.monotonic() >= audit_s:
                    audit_s = time.monotonic() + AUDIT_S * await self._audit(rounds)
                self._note_progress(rounds, is_audited)
                if snapshot or is_audited:
                    continue
                if wake_s <= self._clock.now_s():
                    await self._catch_up()
                else:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(min(self._clock.wall_delay_s(wake_s), 1)):
                            await self._woken.wait()
            for helper in helpers:
                helper.cancel()

    async def _start(self, sites: SiteHistory, plan: Plan, patient_until_s: float) -> Rounds:
        store, area, sealer = self._store, self._area, self._sealer
        days, stored, _ = await asyncio.gather(
            store.deliveries.days(area),
            archive.newest_rounds(store, [area]),
            store.history.catch_up(),
        )
        sealer.note(days.items())
        self._first_round = first = sealer.first_open_day() * DAY
        sealer.postpone(max([first // DAY, *days]))
        model, delivered = await sealer.inputs(sites, plan, range(first, LAST_ROUND))
        if area in stored and (
            newest := await store.fields.get(archive.snapshot_key(area, stored[area]))
        ):
            with contained("reading the last health reports", area=area):
                model.health.start_from(Snapshot.decode(newest.value))
        self._inputs, self._cursor = deque(), 0
        self._take(delivered)
        closed = [*stored.values(), *(self._progress or ())[:1]]
        last = max(closed, default=sealer.now_round() - _RECENT_ROUNDS)
        return Rounds(model, last + 1, patient_until_s)

    def _take(self, delivered: Delivered) -> None:
        if delivered.cursor > self._cursor:
            self._cursor = delivered.cursor
            self._inputs.extend(delivered.deliveries)

    def _take_new(self, delivered: Delivered) -> None:
        self._take(delivered)
        self._sealer.note((each.round // DAY, delivered.cursor) for each in delivered.deliveries)
        for day in {d.round // DAY for d in delivered.deliveries if d.round >= self._first_round}:
            self._sealer.postpone(day)

    def _take_turn(self, rounds: Rounds) -> tuple[Snapshot | None, float]:
        inputs = self._inputs
        while inputs:
            rounds.deliver(inputs.popleft())
        return rounds.step(self._clock.now_s(), self._caught_up_s), rounds.wake_s + self._grace_s

    async def _follow(self) -> None:
        batches = self._store.deliveries.follow(self._area, self._cursor, self._sealer.now_round)
        async with aclosing(batches):
            async for delivered in batches:
                self._take_new(delivered)
                if any(delivery.closes_round for delivery in delivered.deliveries):
                    self._woken.set()

    async def _catch_up(self) -> None:
        """Following cannot tell silence from lag, as when this process has just been paused.

        So no deadline is acted on until the store has been asked, after it, for all that it has.
        """
        asked_s = self._clock.now_s()
        self._take_new(
            await self._store.deliveries.since(self._area, self._cursor, self._sealer.now_round)
        )
        self._caught_up_s = asked_s - self._grace_s

    async def _audit(self, rounds: Rounds) -> bool:
        """Tell the area which of its snapshots the store lacks, and what some others rest on.

        Returns whether the basis of every one is now known.
        """
        fields, closed = self._store.fields, range(rounds.model.first_round, rounds.next_round)
        days = range(closed.start // DAY, closed.stop // DAY + 1)
        listed = await asyncio.gather(*(fields.keys(f"{self._area}.{day}.*") for day in days))
        keys = {archive.round_of(key): key for each in listed for key in each}
        for round_ in closed:
            if round_ not in keys:
                rounds.note_stored(round_, None)
        unknown = [keys[round_] for round_ in reversed(closed) if round_ not in rounds.stored]
        for key, entry in (await fields.get_many(unknown[:_HEADS_AT_ONCE])).items():
            rounds.note_stored(archive.round_of(key), Snapshot.head(entry.value)["basis"])
        return len(unknown) <= _HEADS_AT_ONCE

    def _note_progress(self, rounds: Rounds, is_repeated: bool) -> None:
        holes = [round_ for round_, basis in rounds.stored.items() if basis is None]
        holes += (
            day * DAY for day in self._sealer.due()[:1] if day * DAY < rounds.model.first_round
        )
        progress = archive.Progress(
            rounds.next_round - 1, min(holes, default=None), rounds.model.first_round
        )
        if progress.newest >= 0 and (progress != self._progress or is_repeated):
            self._progress = progress
            self._advanced.set()

    async def _tell_progress(self) -> None:
        """No answer waits for this, since it is in a stream with a leader of its own."""
        while await self._advanced.wait():
            self._advanced.clear()
            if self._progress:
                await insist(
                    partial(archive.save_progress, self._store, self._area, self._progress)
                )
