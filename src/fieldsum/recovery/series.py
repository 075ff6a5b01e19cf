"""One channel of one area through time: its tracker, its recent past, and its checkpoint."""

from dataclasses import fields
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fieldsum.recovery.arrays import Ints, pack_arrays, unpack_arrays
from fieldsum.recovery.blocks import Blocks
from fieldsum.recovery.equations import Equations
from fieldsum.recovery.estimate import Estimate
from fieldsum.recovery.probes import Probes
from fieldsum.recovery.rows import Rows
from fieldsum.recovery.tracking.belief import Belief
from fieldsum.recovery.tracking.fears import NO_OMENS, Omens
from fieldsum.recovery.tracking.habits import Habits
from fieldsum.recovery.tracking.lopsided import Lopsided
from fieldsum.recovery.tracking.motion import Motion
from fieldsum.recovery.tracking.silence import RollCall, Silence
from fieldsum.recovery.tracking.tracker import Forecast, Tracker

REMEMBERED_ROUNDS = 12
"""Longer than stranded sums are carried. An older round is rebuilt from its own sums alone.
See journal/recovering-the-field.md."""


class Series:
    def __init__(self, ids: Ints, probes: Probes) -> None:
        """`ids` ascend, and name the sensors that have the `probes`."""
        self.ids, self._probes = ids, probes
        self._round = -1
        self._tracker: Tracker | None = None
        self._forecasts: dict[int, Forecast] = {}

    @property
    def omens(self) -> Omens:
        """What this channel has seen that the area's other channels should fear."""
        if not (tracker := self._tracker):
            return NO_OMENS
        return Omens.seen(tracker.silence, self._probes, tracker.belief.blocks.block, self.ids)

    def advance(
        self, round_: int, equations: Equations | None, omens: Omens = NO_OMENS
    ) -> Estimate:
        if round_ <= self._round:
            return self.revise(round_, equations)
        sums, tallies, roll = self._read(equations)
        tracker = self._tracker or Tracker.start(self._probes, sums)
        rounds = round_ - self._round if self._tracker else 1
        tracker, estimate, forecast = tracker.step(
            sums, tallies, roll, rounds, omens.among(self.ids)
        )
        if self._tracker or estimate.heard.any():
            self._tracker = tracker
            self._forecasts[round_] = forecast
        self._round = round_
        for old in [r for r in self._forecasts if r <= round_ - REMEMBERED_ROUNDS]:
            del self._forecasts[old]
        return estimate

    def revise(self, round_: int, equations: Equations | None) -> Estimate:
        """An earlier round again, from all its equations. What follows is not changed."""
        sums, tallies, roll = self._read(equations)
        if self._tracker and round_ in self._forecasts:
            tracker = self._tracker.rewound(self._forecasts[round_])
        else:
            tracker = Tracker.start(self._probes, sums)
        return tracker.step(sums, tallies, roll, 1, NO_OMENS)[1]

    def _read(self, equations: Equations | None) -> tuple[Rows, Rows, RollCall]:
        """The sums of readings, the tallies, and who answered."""
        rows = Rows.of(equations, self.ids)
        sums = rows.only(np.isnan(rows.threshold))
        failed = np.isin(self.ids, equations.failed if equations else []) & ~sums.heard
        resting = np.isin(self.ids, equations.resting if equations else []) & ~sums.heard
        return sums, rows.only(~np.isnan(rows.threshold)), RollCall(sums.heard, failed, resting)

    def dump(self) -> bytes:
        arrays: dict[str, Any] = {"round": self._round}
        if tracker := self._tracker:
            belief = tracker.belief
            for part in (tracker.habits, tracker.silence, tracker.motion, tracker.lopsided):
                arrays |= vars(part)  # No two of them have a field of the same name.
            arrays |= {
                "blocks": belief.blocks.block,
                "mean": belief.mean,
                "covariance": belief.blocks.folded(belief.covariance),
                "suspect": tracker.suspect,
                "forecast_rounds": list(self._forecasts),
                "forecasts": list(self._forecasts.values()),
            }
        return pack_arrays(arrays)

    def load(self, data: bytes) -> None:
        arrays = unpack_arrays(data)
        self._round, self._tracker, self._forecasts = int(arrays["round"]), None, {}
        if "blocks" not in arrays:
            return
        blocks = Blocks(arrays["blocks"])
        self._tracker = Tracker(
            self._probes,
            Belief(blocks, arrays["mean"], blocks.unfolded(arrays["covariance"])),
            Habits(**_parts(Habits, arrays)),
            Silence(**_parts(Silence, arrays)),
            Motion(**_parts(Motion, arrays)),
            Lopsided(**_parts(Lopsided, arrays)),
            arrays["suspect"],
        )
        for round_, forecast in zip(arrays["forecast_rounds"], arrays["forecasts"], strict=True):
            self._forecasts[int(round_)] = Forecast(*forecast)


def _parts(kind: Any, arrays: dict[str, NDArray[Any]]) -> dict[str, Any]:
    """The fields of a dataclass, with its numbers as plain numbers again."""
    named = {field.name: arrays[field.name] for field in fields(kind)}
    return {name: array if array.ndim else array.item() for name, array in named.items()}
