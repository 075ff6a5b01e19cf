"""Writes each day's records of one area to the store as a Parquet file, from the deliveries alone.

A file names the cursor of the deliveries that it was made from. So whether a day needs writing
follows from the store at any age, whatever has been late, lost or imported.
"""

import asyncio
import time
from collections.abc import Iterable

import numpy as np

from fieldsum.clock import Clock
from fieldsum.engine.answers.columns import columns_of, to_parquet
from fieldsum.engine.area.model import AreaModel
from fieldsum.engine.history.reader import History
from fieldsum.engine.snapshot import Snapshot
from fieldsum.planner.plan import Plan
from fieldsum.recovery.rebuilding import rounds_needed
from fieldsum.site.history import SiteHistory
from fieldsum.store import Store
from fieldsum.store.backhaul import Delivered
from fieldsum.store.history import DayFile, Listing
from fieldsum.store.streams import ROUNDS_A_SUBJECT as DAY
from fieldsum.units import DAY_S

SETTLING_ROUNDS = 12
"""How long after its end, and after its latest delivery, a day is first sealed."""
_MOST_OPEN_DAYS = 3
"""Earlier days that have no file are left to `seal`, and the present does not wait for them."""


class Sealer:
    def __init__(
        self, store: Store, clock: Clock, history: History, area: int, kept_days: float
    ) -> None:
        """A sealed day's snapshots are kept for `kept_days`, for what they say of the network."""
        self._store, self._clock, self._history, self._area = store, clock, history, area
        self._round_s = store.site.known.installed.round_s
        self._kept_days = int(kept_days * DAY_S / (DAY * self._round_s)) + 1
        self._delivered: dict[int, int] = {}
        """By day: a cursor at or past its last delivery."""
        self._settles_s: dict[int, float] = {}
        """By open day, in monotonic seconds."""

    def postpone(self, day: int) -> None:
        """Keep a day open while it is being added to, or it would be sealed over and over."""
        delay_s = self._clock.wall_delay_s(self._clock.now_s() + SETTLING_ROUNDS * self._round_s)
        self._settles_s[day] = time.monotonic() + delay_s

    def note(self, days: Iterable[tuple[int, int]]) -> None:
        """Learn of deliveries, each by its day and cursor."""
        for day, cursor in days:
            self._delivered[day] = max(cursor, self._delivered.get(day, 0))

    def now_round(self) -> int:
        return int(self._clock.now_s() // self._round_s)

    def first_open_day(self) -> int:
        """Find the day from which the records are to be kept as snapshots."""
        files, unsettled = self._store.history.files[self._area], self._first_unsettled_day()
        first = max(files) + 1 if files else min([unsettled, *self._delivered])
        first = max(first, unsettled - _MOST_OPEN_DAYS)
        self.note([(first, 0)])  # It is to be sealed in its turn, even if nothing is delivered.
        return first

    def due(self) -> list[int]:
        """List the days that are over, and whose file is missing or out of date."""
        files, sites = self._store.history.files[self._area], self._store.site.known
        now_s = time.monotonic()
        busy = (day for day, at_s in self._settles_s.items() if at_s > now_s and day not in files)
        end = min([self._first_unsettled_day(), *busy])
        return [
            day
            for day in range(min([*self._delivered, *files], default=end), end)
            if day not in files
            or files[day].cursor < self._delivered.get(day, 0)
            or files[day].revocation < sites.revocation((day + 1) * DAY - 1)
        ]

    async def inputs(
        self, sites: SiteHistory, plan: Plan, rounds: range
    ) -> tuple[AreaModel, Delivered]:
        """Read all that these rounds rest on: a model of what came before, and the deliveries."""
        area, first = self._area, rounds[0]
        cursor = await self._store.deliveries.barrier()
        earlier, deliveries = await asyncio.gather(
            self._history.sealed_records(area, rounds_needed(first)),
            self._store.deliveries.between(area, first, rounds[-1], self.now_round),
        )
        return AreaModel(sites, plan, area, first, earlier), Delivered(cursor, deliveries)

    async def seal(self, sites: SiteHistory, plan: Plan, day: int) -> None:
        listed, area, rounds = self._store.history, self._area, range(day * DAY, (day + 1) * DAY)
        model, (cursor, deliveries) = await self.inputs(sites, plan, rounds)

        def write() -> tuple[bytes, list[str]]:
            for delivery in deliveries:
                model.add(delivery)
            records, places = (
                (model.snapshot(r).fields for r in rounds),
                np.arange(len(model.sensors)),
            )
            columns = columns_of(sites.latest.carries, model.sensors, places, rounds, records)
            return to_parquet(columns), [model.basis(round_) for round_ in rounds]

        content, bases = await asyncio.to_thread(write)
        revocation, old = sites.revocation(rounds[-1]), listed.files[area].get(day)
        if old and old.revocation == revocation:
            late = self._store.deliveries.between(area, rounds[0], rounds[-1], after=old.cursor)
            changed = sorted(delivery.round for delivery in await late)
        else:
            # What answers have seen of a day that had no file is its snapshots.
            seen = {} if old else await self._history.snapshots(area, rounds)
            changed = [
                round_
                for round_, basis in zip(rounds, bases, strict=True)
                if round_ not in seen or Snapshot.head(seen[round_])["basis"] != basis
            ]
        begins = min((delivery.round for delivery in deliveries), default=rounds[-1])
        file = DayFile(await listed.add_file(content), cursor, revocation, begins)
        await listed.list_day(Listing(area, day, file, changed[:1] + changed[-1:]))
        if day >= self._kept_days:
            await self._store.fields.discard(f"{area}.{day - self._kept_days}.*")

    def _first_unsettled_day(self) -> int:
        return max(self.now_round() - SETTLING_ROUNDS, 0) // DAY
