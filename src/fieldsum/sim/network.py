"""The real sensor and base code on a simulated field, as a replay's engine sees it."""

from collections.abc import Collection
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fieldsum.planner.manager import Directions, News
from fieldsum.planner.plan import Plan
from fieldsum.planner.provisioning import base_setup
from fieldsum.protocol.backhaul import Delivery
from fieldsum.sim.field import Field
from fieldsum.sim.firmware import make_sensor
from fieldsum.sim.meter import RoundLog
from fieldsum.sim.workload import World
from fieldsum.site import Site
from fieldsum.station.core import Station
from fieldsum.station.exchange import Mailbox

SECRET = b"replay"
"""A replay has no attacker, and must give the same record every time."""


class Output(NamedTuple):
    deliveries: dict[int, list[Delivery]]
    """By base, in the order of its journal."""
    logs: list[RoundLog]
    news: list[News]


class Network:
    """A base's journal and checkpoints are on its disk, and so outlive its outages."""

    def __init__(
        self,
        site: Site,
        world: World,
        plan: Plan,
        nodes: NDArray[np.int64] | None = None,
        first_round: int = 0,
    ) -> None:
        self._site, self._plan = site, plan
        self._journals: dict[int, list[Delivery]] = {base: [] for base in site.bases}
        self._shelves: dict[int, dict[int, bytes]] = {base: {} for base in site.bases}
        self._mailboxes = {base: Mailbox() for base in site.bases}
        self._logs: list[RoundLog] = []
        sensors = partial(make_sensor, site, plan, SECRET)
        self.field = Field(
            site, world, sensors, self._make_base, self._logs.append, nodes, first_round
        )

    def advance(
        self, until_s: float, cut_off: Collection[int], directions: Directions | None = None
    ) -> Output:
        self.direct(directions, cut_off)
        self.run_until(until_s)
        return self.collect(cut_off)

    def direct(self, directions: Directions | None, cut_off: Collection[int]) -> None:
        for base, mailbox in self._mailboxes.items():
            if directions is not None and base not in cut_off:
                mailbox.directions = directions

    def run_until(self, until_s: float) -> None:
        self.field.run_until(until_s)

    def collect(self, cut_off: Collection[int]) -> Output:
        """Take all that is new, but for the journals of the bases that are cut off."""
        ready = {base for base, journal in self._journals.items() if journal}.difference(cut_off)
        output = Output(
            {base: self._journals[base].copy() for base in ready}, self._logs.copy(), []
        )
        for base in ready:
            self._journals[base].clear()
            output.news.extend(self._mailboxes[base].news)
            self._mailboxes[base].news.clear()
        self._logs.clear()
        return output

    def _make_base(self, base: int) -> Station:
        setup = base_setup(self._site, self._plan, SECRET, base)
        return Station(
            setup, self._journals[base].append, self._shelves[base], self._mailboxes[base]
        )
