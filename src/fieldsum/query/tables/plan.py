"""A statement that is answered with a table, ready to be run."""

import math
from dataclasses import dataclass
from functools import reduce
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from fieldsum.query.members import Ids
from fieldsum.query.period import Period
from fieldsum.query.table import Column
from fieldsum.query.tables import duck
from fieldsum.query.tables.intervals import TRUE, Term, Type
from fieldsum.query.tables.sources import Sources
from fieldsum.site import Site

_REGIONS_KEPT = 256
_regions: WeakKeyDictionary[Site, dict[tuple[str, str], Ids]] = WeakKeyDictionary()
"""A standing table is planned in every round, and finding its region is most of that."""


class Allowance(NamedTuple):
    """The widest bound that an `ok` number may have: an amount, or so much for each member."""

    least: float
    each: float = 0.0

    def among(self, members: float) -> float:
        share = self.each * members
        return max(self.least, math.ceil(share) if self.least else round(share, 9))


class Output(NamedTuple):
    column: Column
    region: Term
    heard: Term
    """The same over the contributors alone. The two differ only for an aggregate."""
    allowance: Allowance | None


@dataclass(frozen=True)
class Plan:
    sources: Sources
    subqueries: list["Plan"]
    """Each gives one number, which this plan reads from the variables `qN_low`, `_mid`, `_high`."""
    period: Period
    step: int
    """Only the rounds that are multiples of this are read."""
    region: Ids
    """The sensors that meet the conditions on names, places and attributes, in the last round."""
    placed: Term
    """Those conditions."""
    needs: list[frozenset[str]]
    """A member has a probe for at least one channel of each of these sets."""
    timely: Term
    """The conditions on the time, such as the hour of the day, that the period does not cover."""
    picked: Term
    """The conditions on readings."""
    keys: list[str] | None
    """What rows are grouped by. None if each row is one sensor in one round."""
    is_by_sensor: bool
    outputs: list[Output]
    present: tuple[Term, Term]
    """Whether a row belongs in the table: over all members, and over the contributors."""
    order: list[tuple[Term, bool]]
    """With whether each is descending."""
    limit: int | None
    offset: int
    counted: str
    """In SQL, what an `Allowance` takes for the members of a row."""
    row_allowance: Allowance
    """For the number of rows, if readings pick them."""
    is_error_given: bool
    notes: list[str]

    @property
    def rounds(self) -> range:
        return range(
            -(-self.period.first // self.step) * self.step, self.period.last + 1, self.step
        )

    @property
    def channels(self) -> list[str]:
        return list(dict.fromkeys(reading.channel.name for reading in self.sources.readings))

    @property
    def reads_history(self) -> bool:
        """False if the site's own files answer it, as for a list of names and owners."""
        return bool(self.sources.readings) or self.sources.uses_silence

    @property
    def headline(self) -> Output | None:
        """The column that alerts and charts follow. None if they follow the number of rows."""
        numbers = (o for o in self.outputs if o.column.estimated and o.region.type is Type.NUMBER)
        return next(numbers, None) if self.present[0] is TRUE else None

    @property
    def unit(self) -> str:
        if self.headline:
            return self.headline.column.unit
        is_one_each = self.keys is not None or not self.period.is_span
        return "sensors" if self.is_by_sensor and is_one_each else "rows"

    def max_error(self, members: int) -> float | None:
        allowance = self.headline.allowance if self.headline else self.row_allowance
        return allowance and allowance.among(members)

    @property
    def first_read(self) -> int:
        """The earliest round that bears on the result."""
        lag = max((reading.lag for reading in self.sources.readings), default=0)
        return min([self.period.first - lag, *(each.first_read for each in self.subqueries)])

    def members(self, site: Site) -> Ids:
        """Find the members in the rounds that have this site."""
        is_planned = site is self.sources.site
        ids = self.region if is_planned else sensors_where(site, self.sources, self.placed)
        ids = np.intersect1d(ids, site.sensors, assume_unique=True)
        for channels in self.needs:
            ids = ids[reduce(np.logical_or, (site.trusted[channel][ids] for channel in channels))]
        return ids


def sensors_where(site: Site, sources: Sources, condition: Term) -> Ids:
    """Find the sensors that meet a condition on names, places and attributes."""
    ids = np.arange(site.sensor_count)
    if condition is TRUE:
        return ids
    found, key = _regions.setdefault(site, {}), (sources.text, condition.mid)
    if (region := found.get(key)) is None:
        with duck.connect() as connection:
            columns = {name: sources.by_sensor[name](site)[ids] for name in condition.columns}
            duck.register(connection, "sensors", {"sensor": ids} | columns)
            sql = f"SELECT sensor FROM sensors WHERE {condition.mid} ORDER BY sensor"
            region = np.asarray(connection.execute(sql).fetchnumpy()["sensor"], np.int64)
        if len(found) >= _REGIONS_KEPT:
            found.clear()
        found[key] = region
    return region


def silence_note(plan: Plan) -> list[str]:
    """A list of names over a period is easily taken for the sensors that were silent throughout."""
    is_names = plan.is_by_sensor and not any(o.column.estimated for o in plan.outputs)
    if not (is_names and plan.keys and plan.period.is_span) or plan.channels:
        return []
    return [
        "a sensor is listed if this held in any round; for those that have been silent a while, "
        "write WHERE last_heard < 1 HOUR AGO"
    ]
