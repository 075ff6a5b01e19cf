"""The manager: it plans trees from the links that sensors report, and says when to switch.

Sensors mend a tree by themselves, but they take many hours to balance one, and a lost base needs
another tree at once. So the manager keeps a table ready for the loss of each base, and makes one
for the present when the tree in use is much worse than it need be. It has no clock and no socket:
the bases' news goes in, and their directions come out. journal/a-manager.md has the measurements.
"""

from collections.abc import Iterable
from typing import Annotated, NamedTuple

import numpy as np
from pydantic import BaseModel, ConfigDict, Field, TypeAdapter

from fieldsum.planner.tree import Links, Tree, orders_of, plan_tables, plan_tree, two_way_links
from fieldsum.protocol.health import GRADES, MOST_LINKS
from fieldsum.protocol.orders import PRESENT_TABLE
from fieldsum.protocol.schedule import Schedule
from fieldsum.site import Site

_SILENT_ROUNDS = 3
"""A base is lost once it has missed so many rounds, if its sensors miss it too: a base that has
only lost its backhaul keeps their readings for later."""
_NOTICE_ROUNDS = 2
"""For which a switch is announced."""
_CHANGED_SHARE = 0.2
"""A plan is out of date when this share of the sensors have reported other links."""
_QUIET_ROUNDS, _QUIET_SHARE = 6, 0.01
"""The next is made once fewer than this share have reported in so many rounds."""
_READY_SHARE = 0.9
"""A plan is used once this share of the sensors have confirmed their orders."""
_IMBALANCE, _LIGHT_LOAD = 1.4, 150
"""A switch loses readings, so it is made only to relieve a branch that is so much too heavy."""


Id = Annotated[int, Field(ge=0, lt=1 << 24)]


class News(NamedTuple):
    """What a base says at the end of a round."""

    base: int
    round: int
    heaviest: int
    """The load of its heaviest root."""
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
    number: int
    orders: dict[int, bytes]
    roots: dict[int, dict[int, list[int]]]
    """By table and base."""


class Manager(_Json):
    """All of it can be learnt again from the sensors."""

    versions: list[Version] = []
    """The plan that is ready, and perhaps one that is being delivered."""
    links: dict[int, list[tuple[int, int]]] = {}
    held: dict[int, int] = {}
    """By sensor: the version that it last said it has."""
    changed: dict[int, int] = {}
    """By sensor: when it reported its links, if that was since the last plan."""
    closed: dict[int, tuple[int, int]] = {}
    """By base: its last round, and its heaviest root's load."""
    lost: set[int] = set()
    alarm_round: int = -1
    is_present_due: bool = False
    directions: Directions = Directions()

    def hear(self, news: Iterable[News]) -> None:
        for base, round_, heaviest, is_beside_lost, reports in news:
            if round_ > self.closed.get(base, (-1, 0))[0]:
                self.closed[base] = round_, heaviest
                self.lost.discard(base)
                self.alarm_round = max(self.alarm_round, round_ if is_beside_lost else -1)
                for sensor, version, links in reports:
                    self.held[sensor] = version
                    if links:
                        self.links[sensor], self.changed[sensor] = links, round_

    def direct(self, site: Site, schedule: Schedule, seed: int) -> Directions:
        """Plan again if that is due, and return what the bases should do from the next round."""
        round_ = max((closed for closed, _ in self.closed.values()), default=0)
        if not self.versions:
            tables = plan_tables(site, two_way_links(site), schedule, seed)
            self.versions = [_version(0, tables)]
        recent = sum(at > round_ - _QUIET_ROUNDS for at in self.changed.values())
        count = len(site.sensors)
        if len(self.changed) > _CHANGED_SHARE * count and recent < _QUIET_SHARE * count:
            self._plan(site, schedule, seed)
        newest = self.versions[-1]
        unconfirmed = {
            s: o for s, o in newest.orders.items() if self.held.get(s, 0) != newest.number
        }
        if len(unconfirmed) <= (1 - _READY_SHARE) * len(newest.orders):
            self.versions = [newest]
        switch, roots = self.directions.switch, self.directions.roots
        table, ready = self._table_due(site), self.versions[0]
        if table in ready.roots:
            switch, roots = (ready.number, table, round_ + 1 + _NOTICE_ROUNDS), ready.roots[table]
        self.directions = Directions(orders=unconfirmed, switch=switch, roots=roots)
        return self.directions

    def _table_due(self, site: Site) -> int | None:
        for number, base in enumerate(site.bases):
            closed = self.closed.get(base, (-1, 0))[0]
            if base not in self.lost and closed + _SILENT_ROUNDS <= self.alarm_round:
                self.lost.add(base)
                self.is_present_due = False
                return number + 1
        if self.is_present_due and len(self.versions) == 1:
            self.is_present_due = False
            return PRESENT_TABLE
        return None

    def _plan(self, site: Site, schedule: Schedule, seed: int) -> None:
        links = measured_links(site, self.links).without(self.lost)
        tables = plan_tables(site, links, schedule, seed)
        present = plan_tree(site, links, schedule, seed)
        heaviest = max(load for base, (_, load) in self.closed.items() if base not in self.lost)
        self.is_present_due = heaviest > max(_LIGHT_LOAD, _IMBALANCE * present.heaviest())
        if self.is_present_due:
            tables[PRESENT_TABLE] = present
        number = 1 + max([self.versions[-1].number, *self.held.values()])
        self.versions, self.changed = [self.versions[0], _version(number, tables)], {}


def _version(number: int, tables: dict[int, Tree]) -> Version:
    roots = {table: tree.roots() for table, tree in tables.items()}
    return Version(number=number, orders=orders_of(number, tables), roots=roots)


def measured_links(site: Site, reports: dict[int, list[tuple[int, int]]]) -> Links:
    """Return the links that either end has reported, and the survey's where neither has spoken."""
    count, survey = site.node_count, two_way_links(site)
    rows = [(s, node, grade) for s, links in reports.items() for node, grade in links]
    src, dst, grade = np.array(rows, np.int64).reshape(-1, 3).T
    is_sound = (src < count) & (dst < count) & (src != dst)
    src, dst, prr = src[is_sound], dst[is_sound], np.array(GRADES)[grade[is_sound]] / 100
    listed = np.bincount(src, minlength=count)
    pair, which, ends = np.unique(
        np.minimum(src, dst) * count + np.maximum(src, dst), return_inverse=True, return_counts=True
    )
    low, high, prr = pair // count, pair % count, np.bincount(which, prr) / ends
    # An end that had room to list the link, and did not, doubts it.
    has_room = (listed > 0) & (listed < MOST_LINKS)
    silent = low + high - np.bincount(which, src).astype(np.int64)
    prr[(ends == 1) & has_room[np.maximum(silent, 0)]] = GRADES[0] / 100
    is_kept = (listed[survey.src] == 0) & (listed[survey.dst] == 0)
    return Links.of(
        np.r_[low, high, survey.src[is_kept]],
        np.r_[high, low, survey.dst[is_kept]],
        np.r_[prr, prr, survey.prr[is_kept]],
    )
