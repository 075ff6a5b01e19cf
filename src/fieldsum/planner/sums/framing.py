"""Sharing out a root's frame: first tallies, then zones, and detail with what is left.

See journal/choosing-zones.md.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from fieldsum.planner import energy
from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.layout import NO_PROBE
from fieldsum.planner.sums.demand import Demand
from fieldsum.planner.sums.recipes import MAX_TALLIES, installed_mix, tallies_for
from fieldsum.planner.sums.zones import Zoning, share_borders
from fieldsum.protocol.recipe import DETAIL_SENSORS, FIRST_FACTOR, Mix, Tally
from fieldsum.query.members import Members
from fieldsum.query.model import COUNTING, Query
from fieldsum.site import Site

FRAME_FILL = 0.78
"""The rest of a root's frame is for bad rounds, and for sums that steering adds."""
TALLY_SHARE, DETAIL_SHARE = 1 / 3, 1 / 4
"""Of a crowded frame, the most that tallies may take and the least that detail is left."""


class Contents(NamedTuple):
    """What one branch gathers."""

    zone: Ints
    """By channel, then seat."""
    mixes: tuple[Mix, ...]
    tallies: tuple[Tally, ...]


class Framer:
    def __init__(self, site: Site, demand: Demand, area_of: Ints) -> None:
        self._site, self._demand, self._area_of = site, demand, area_of
        self._xy = np.column_stack([site.x_m, site.y_m])
        self._ground_a_sensor_m2 = _ground_a_sensor_m2(self._xy)
        self._carries = np.array([site.carries[channel.name] for channel in site.channels])
        self._mixes = [installed_mix(channel, demand) for channel in site.channels]
        details = np.array([mix.detail for mix in self._mixes])
        self._detail: Floats = details @ self._carries / DETAIL_SENSORS
        self._counted: dict[int, list[tuple[Query, Members]]] = defaultdict(list)
        for query, region in demand.asked:
            if query.aggregate in COUNTING:
                for area in np.unique(area_of[region.ids]).tolist():
                    self._counted[area].append((query, region))

    def own_bytes(self, sensors: Ints) -> Floats:
        """What each adds to every frame above it, zones aside."""
        return energy.ROLL_BYTES_A_SENSOR + energy.BYTES_A_SUM * self._detail[sensors]

    def fill(self, branches: Sequence[Ints]) -> list[Contents]:
        """`branches` are the sensors, in seat order, of each branch that one root carries."""
        frame, everyone = self._site.radio.max_frame_bytes, np.concatenate(branches)
        room = FRAME_FILL * frame - energy.FRAME_OVERHEAD_BYTES * (1 + len(branches)) / 2
        room = max(room - energy.ROLL_BYTES_A_SENSOR * len(everyone), frame / 4)
        fitting = TALLY_SHARE * room / energy.BYTES_A_TALLY / len(branches)
        most = int(np.clip(fitting, 1, MAX_TALLIES))
        tallies = [
            tallies_for(self._site, sensors, self._counted[self._area_of[sensors[0]]], most)
            for sensors in branches
        ]
        sums = (room - energy.BYTES_A_TALLY * sum(map(len, tallies))) / energy.BYTES_A_SUM
        pieces = FIRST_FACTOR * float(self._detail[everyone].sum())
        zones = self._zones(branches, int(sums - min(DETAIL_SHARE * sums, pieces)))
        sums -= sum((zone.max(axis=1) + 1).sum() for zone in zones)
        scale = min(1.0, sums / pieces) if pieces else 1.0
        mixes = tuple(mix._replace(detail=max(1, int(mix.detail * scale))) for mix in self._mixes)
        return [Contents(zone, mixes, each) for zone, each in zip(zones, tallies, strict=True)]

    def _zones(self, branches: Sequence[Ints], most: int) -> list[Ints]:
        zones = [np.full((len(self._carries), len(sensors)), NO_PROBE) for sensors in branches]
        places, zonings = [], []
        for sensors, zone in zip(branches, zones, strict=True):
            for channel, probed in enumerate(self._carries[:, sensors]):
                if len(ids := sensors[probed]):
                    sensitivity = self._demand.sensitivity[channel][ids]
                    places.append((zone[channel], probed))
                    zonings.append(Zoning(sensitivity, self._xy[ids], self._ground_a_sensor_m2))
        numbers = share_borders(zonings, most - len(zonings)) if zonings else []
        for (row, probed), each in zip(places, numbers, strict=True):
            row[probed] = each
        return zones


def _ground_a_sensor_m2(xy: Floats) -> float:
    neighbours = min(8, len(xy) - 1)
    radius_m = np.median(KDTree(xy).query(xy[:: 1 + len(xy) // 2000], [neighbours + 1])[0])
    return max(float(np.pi * radius_m**2 / neighbours), 1.0)
