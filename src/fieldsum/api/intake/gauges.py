"""Checks plain readings, and stores them as deliveries from the pseudo-base `EXTERNAL`.

From there on they are like any base's. The engine keeps one reading for each round, sensor
and channel, so a repeat is never counted twice, even if two servers take it at once. What is looked
up here only spares the store those repeats, and lets the sender be told of a conflict.
"""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from fieldsum.api.intake.schemas import FlaggedRow, Receipt
from fieldsum.clock import Clock
from fieldsum.planner.plan import Plan
from fieldsum.protocol.backhaul import EXTERNAL, Delivery, Readings
from fieldsum.site.history import SiteHistory
from fieldsum.site.readings import Flag, Reading, Row, check
from fieldsum.store import Store
from fieldsum.store.streams import ROUNDS_A_SUBJECT

_DAYS_REMEMBERED = 16


@dataclass
class _Day:
    """What the store holds of one area's plain readings for one day."""

    cursor: int = 0
    steps: dict[tuple[int, int, int], int] = field(default_factory=dict)
    """By sensor, channel and round."""


class Intake:
    def __init__(self, store: Store, clock: Clock, plan: Callable[[], Plan]) -> None:
        self._store, self._clock, self._plan = store, clock, plan
        self._days: OrderedDict[tuple[int, int], _Day] = OrderedDict()

    async def take(self, rows: Sequence[Row], flags: Iterable[Flag] = ()) -> Receipt:
        """Store the sound readings, and return once they are on disk. It is safe to repeat."""
        sites = await self._store.site.read()
        refusal = partial(self._refusal, sites, int(self._clock.now_s() // sites.latest.round_s))
        readings, found = await asyncio.to_thread(check, rows, sites.latest, refusal)
        found += flags
        area_of, by_day = self._plan().area_of.tolist(), defaultdict(list)
        for reading in readings:
            by_day[area_of[reading.sensor], reading.round // ROUNDS_A_SUBJECT].append(reading)
        stored = repeated = 0
        for (area, day), some in sorted(by_day.items()):
            known, new = await self._stored_steps(area, day), []
            for reading in some:
                if (steps := known.get(reading[1:4])) is None:
                    new.append(reading)
                elif steps == reading.steps:
                    repeated += 1
                else:
                    channel = sites.latest.channels[reading.channel]
                    detail = f"this round has {channel.min + steps * channel.step:g}, which stands"
                    found.append(Flag(reading.row, "conflict", detail))
            await self._store.deliveries.add_external(_deliveries(area, new))
            stored += len(new)
        flagged = [FlaggedRow(**flag._asdict()) for flag in sorted(found)]
        return Receipt(stored=stored, repeated=repeated, flagged=flagged)

    def _refusal(self, sites: SiteHistory, now_round: int, reading: Reading) -> Flag | None:
        site, row = sites.latest, reading.row
        if reading.sensor not in site.external:
            return Flag(row, "sensor", f"{site.names[reading.sensor]}'s link is not external")
        if reading.round > now_round + 1:  # One round is allowed for the sender's clock.
            return Flag(row, "time", "it is in the future")
        if reading.round < 0:
            return Flag(row, "time", f"it is before the site's start, {site.start:%Y-%m-%d %H:%M}")
        then = sites.layout(reading.round)
        is_fitted = then.carries[site.channels[reading.channel].name][reading.sensor]
        if reading.sensor in then.absent or not is_fitted:
            return Flag(row, "sensor", f"{site.names[reading.sensor]} was not in service then")
        return None

    async def _stored_steps(self, area: int, day: int) -> dict[tuple[int, int, int], int]:
        known = self._days[area, day] = self._days.pop((area, day), _Day())
        if len(self._days) > _DAYS_REMEMBERED:
            self._days.popitem(last=False)
        cursor, deliveries = await self._store.deliveries.external_of(area, day, known.cursor)
        for delivery in deliveries:
            for each in delivery.readings:
                for sensor, steps in zip(each.sensors, each.low, strict=True):
                    known.steps.setdefault((sensor, each.channel, delivery.round), steps)
        known.cursor = max(known.cursor, cursor)
        return known.steps


def _deliveries(area: int, readings: Iterable[Reading]) -> list[Delivery]:
    """One for each round. A plain reading is exact, so both ends of its interval are the same."""
    rounds: dict[int, dict[int, list[Reading]]] = defaultdict(lambda: defaultdict(list))
    for reading in sorted(readings, key=lambda each: (each.round, each.sensor)):
        rounds[reading.round][reading.channel].append(reading)

    def of_channel(channel: int, some: list[Reading]) -> Readings:
        steps = tuple(reading.steps for reading in some)
        return Readings(channel, tuple(reading.sensor for reading in some), steps, steps)

    return [
        Delivery(area, EXTERNAL, round_, tuple(of_channel(*each) for each in channels.items()))
        for round_, channels in rounds.items()
    ]
