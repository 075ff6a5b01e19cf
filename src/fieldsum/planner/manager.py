"""The manager: it keeps a tree ready for the loss of each base, and says when to switch to one.

Sensors mend a tree by themselves, but they take hours to balance one, and a lost base needs another
at once. The manager has no clock and no socket: the bases' news goes in, and their directions come
out. docs/network.md gives the steps, and journal/a-manager.md the measurements.
"""

from collections.abc import Iterable
from typing import Annotated, NamedTuple

import numpy as np
from pydantic import BaseModel, ConfigDict, Field, TypeAdapter

from fieldsum.planner.plan import Plan
from fieldsum.planner.provisioning import schedule_of
from fieldsum.planner.tree import Links, Tables
from fieldsum.protocol.health import GRADES
from fieldsum.site import Site

_SILENT_ROUNDS = 3
"""A base is lost once it has missed so many rounds, if its sensors miss it too: a base that has
only lost its backhaul keeps their readings for later."""
_NOTICE_ROUNDS = 3
"""For which a switch is announced."""
_CHANGED_SHARE = 0.2
"""A plan is out of date when this share of the sensors have reported other links."""
_QUIET_ROUNDS, _QUIET_SHARE = 6, 0.01
"""The next is made once fewer than this share have reported in so many rounds."""
_READY_SHARE = 0.9
"""A plan is used once this share of the sensors have confirmed their orders."""


Id = Annotated[int, Field(ge=0, lt=1 << 24)]


class News(NamedTuple):
    """What a base says at the end of a round."""

    base: int
    round: int
    is_beside_lost: bool
    """Some of its sensors have neighbours that have lost their base."""
    reports: list[tuple[Id, Id, list[tuple[Id, Annotated[int, Field(ge=0, lt=len(GRADES))]]]]]
    """Each has a sensor, the version of its order, and perhaps its neighbours with their grades."""


NEWS = TypeAdapter(list[News])


class _Json(BaseModel):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")


class Directions(_Json):
    orders: dict[int, bytes] = {}
    """By sensor: those that are not confirmed."""
    switch: tuple[int, int, int] | None = None
    """The version, the table and the round."""
    roots: dict[int, list[int]] = {}
    """By base: its children after the switch."""


class Version(_Json):
    """A plan from reported links. The one that was installed, from the survey, is number 0."""

    number: int
    orders: dict[int, bytes]
    roots: tuple[dict[int, list[int]], ...]
    """By table and base."""


class Manager(_Json):
    ready: Version | None = None
    """The last plan that nearly all sensors hold."""
    newest: Version | None = None
    links: dict[int, list[tuple[int, int]]] = {}
    held: dict[int, int] = {}
    """By sensor: the version that it last said it has."""
    changed: dict[int, int] = {}
    """By sensor: when it reported its links, if that was since the last plan."""
    closed: dict[int, int] = {}
    """By base: its last round."""
    lost: dict[int, int] = {}
    """The same, of those that are lost."""
    alarm_round: int = -1
    """The last in which a base's sensors had neighbours that had lost theirs."""
    directions: Directions = Directions()

    def hear(self, news: Iterable[News]) -> None:
        """Take the bases' news, in order of round for each. A repeat does no harm."""
        for base, round_, is_beside_lost, reports in news:
            if round_ > self.closed.get(base, -1):
                self.closed[base] = round_
                if round_ > self.lost.get(base, round_):
                    del self.lost[base]
                self.alarm_round = max(self.alarm_round, round_ if is_beside_lost else -1)
                for sensor, version, links in reports:
                    self.held[sensor] = version
                    if links:
                        self.links[sensor], self.changed[sensor] = links, round_

    def direct(self, site: Site, plan: Plan) -> Directions:
        """Plan again if that is due, and return what the bases should do from the next round."""
        round_, count = max(self.closed.values(), default=0), len(site.sensors)
        recent = sum(at > round_ - _QUIET_ROUNDS for at in self.changed.values())
        if len(self.changed) > _CHANGED_SHARE * count and recent < _QUIET_SHARE * count:
            self.newest, self.changed = self._plan(site, plan), {}
        orders, switch, roots = {}, self.directions.switch, self.directions.roots
        if newest := self.newest:
            orders = {s: o for s, o in newest.orders.items() if self.held.get(s) != newest.number}
            if len(orders) <= (1 - _READY_SHARE) * len(newest.orders):
                self.ready = newest
        ready = self.ready or Version(number=0, orders={}, roots=plan.first_roots)
        for table, (base, heirs) in enumerate(zip(site.bases, ready.roots, strict=False)):
            closed = self.closed.get(base, -1)
            if closed + _SILENT_ROUNDS <= self.alarm_round and base not in self.lost:
                self.lost[base] = closed
                # A table leaves out one base, and is of no use if it counts on another lost one.
                if heirs and self.lost.keys().isdisjoint(heirs):
                    switch, roots = (ready.number, table, round_ + 1 + _NOTICE_ROUNDS), heirs
        self.directions = Directions(orders=orders, switch=switch, roots=roots)
        return self.directions

    def _plan(self, site: Site, plan: Plan) -> Version:
        links, is_working = measured_links(site, self.links), np.ones(site.node_count, bool)
        is_working[list(self.lost)] = False
        tables = Tables(site, links.among(is_working), schedule_of(site, plan), plan.seed)
        number = self.newest.number + 1 if self.newest else 1
        orders = {sensor: tables.order(number, sensor) for sensor in site.sensors.tolist()}
        roots = tables.roots()
        return Version(number=number, orders={s: o for s, o in orders.items() if o}, roots=roots)


def measured_links(site: Site, reports: dict[int, list[tuple[int, int]]]) -> Links:
    """Return the links that either end has reported."""
    count = site.node_count
    rows = [(s, node, grade) for s, links in reports.items() for node, grade in links]
    src, dst, grade = np.array(rows, np.int64).reshape(-1, 3).T
    is_sound = (src < count) & (dst < count) & (src != dst)
    src, dst, prr = src[is_sound], dst[is_sound], np.array(GRADES)[grade[is_sound]] / 100
    pairs = np.minimum(src, dst) * count + np.maximum(src, dst)
    pairs, which, ends = np.unique(pairs, return_inverse=True, return_counts=True)
    low, high, prr = pairs // count, pairs % count, np.bincount(which, prr) / ends
    # A tree needs every one of its links, so one is doubted unless each sensor on it lists it.
    prr[(ends == 1) & ~np.isin([low, high], site.bases).any(axis=0)] = GRADES[0] / 100
    return Links.of(np.r_[low, high], np.r_[high, low], np.r_[prr, prr])
