"""When and by which base each sensor was last heard, and what it last said about itself."""

import numpy as np

from fieldsum.engine.area.readings import locate
from fieldsum.engine.snapshot import HealthTable, Snapshot
from fieldsum.protocol.backhaul import Delivery
from fieldsum.recovery.arrays import Ints

_LARGEST = np.iinfo(np.int32).max


class HealthLog:
    def __init__(self, sensors: Ints) -> None:
        self._sensors = sensors
        self.last_heard_round, self.heard_by = np.full((2, len(sensors)), -1, np.int32)
        self.reports = HealthTable.empty(len(sensors))

    def note(self, delivery: Delivery) -> None:
        """Keep whatever is newer than what is known. A report with an absurd number is dropped."""
        rows = np.array(delivery.health, float).reshape(-1, len(HealthTable._fields))
        rows = rows[(np.abs(rows) <= _LARGEST).all(axis=1)]
        place, is_known = locate(self._sensors, rows[:, 0].astype(np.int64))
        place, rows = place[is_known], rows[is_known]
        is_newer = self.reports.round[place] <= delivery.round
        rows[:, 0] = delivery.round
        for column, values in zip(self.reports, rows[is_newer].T, strict=True):
            column[place[is_newer]] = values
        ids = [sensor for each in delivery.readings for sensor in (*each.sensors, *each.failed)]
        read, is_known = locate(self._sensors, np.array(ids, np.int64))
        heard = np.concatenate([place, read[is_known]])
        heard = heard[self.last_heard_round[heard] < delivery.round]
        self.last_heard_round[heard], self.heard_by[heard] = delivery.round, delivery.base

    def start_from(self, snapshot: Snapshot) -> None:
        """Take over what an earlier log knew, before any delivery. The area may have grown."""
        ours = self.last_heard_round, self.heard_by, *self.reports
        theirs = snapshot.last_heard_round, snapshot.heard_by, *snapshot.health
        for column, known in zip(ours, theirs, strict=True):
            column[: len(known)] = known[: len(column)]
