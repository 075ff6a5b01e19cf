"""Turn the payload of a root's message into intervals that hold each sensor's readings."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np

from fieldsum.protocol.bitstream import BitReader
from fieldsum.protocol.payload import feedback
from fieldsum.protocol.payload.grid import NO_READING, Grid
from fieldsum.protocol.payload.groups import Group, read_groups
from fieldsum.station.decoding.control import RootControl
from fieldsum.station.decoding.probes import Probes
from fieldsum.station.decoding.problem import Ints
from fieldsum.station.decoding.solver import STAGES, Attempt, Solver, compile_kernels

LATE_ROUNDS = 6
"""How long an unsolved group is kept, to be tried again once later readings are known."""
_FIRST_CANDIDATES = 12
_LATE_CANDIDATES = 2
_LATE_STAGES = 2


@dataclass(frozen=True)
class Recovered:
    """Readings lie in [low, high], in steps. Both are -1 for a probe that failed."""

    round: int
    channel: int
    ids: Ints
    low: Ints
    high: Ints


@dataclass(frozen=True)
class Result:
    readings: list[Recovered]
    wants_more: bool


class Decoder:
    """`channels_of` gives a sensor's channels as a bit mask, or None if the id is unknown.

    An unknown sensor, such as a revoked one, is solved with its group and then left out, so
    `key_of` must take any id. `exact_of` gives the mask of channels that are carried to the step.
    """

    def __init__(
        self,
        seed: int,
        grids: tuple[Grid, ...],
        key_of: Callable[[int], bytes],
        channels_of: Callable[[int], int | None],
        exact_of: Callable[[int], int] = lambda sensor: 0,
    ) -> None:
        compile_kernels()
        self._grids, self._channels_of, self._exact_of = grids, channels_of, exact_of
        self._probes = [Probes(seed, channel, grid) for channel, grid in enumerate(grids)]
        self._solver = Solver(self._probes, key_of)
        self._controls: defaultdict[int, RootControl] = defaultdict(RootControl)
        self._unsolved: dict[tuple[int, int], list[Attempt]] = {}
        """By round and root. A root's key is there from its first message of the round."""

    def decode(
        self, round: int, root: int, ids: list[int], reader: BitReader, is_last_chance: bool
    ) -> Result:
        """Decode one message. Raises MalformedFrameError if it cannot be parsed."""
        groups = read_groups(reader, ids, self._grids, is_root=True)
        control, is_first_try = self._controls[root], (round, root) not in self._unsolved
        readings, unsolved = [], []
        for group in groups:
            attempt = self._begin(round, group)
            if self._is_known(attempt, round):
                continue
            symbols = self._solver.solve(attempt, len(STAGES), _FIRST_CANDIDATES)
            if symbols is None:
                unsolved.append(attempt)
                self._learn_unproved(attempt)
            else:
                readings += self._accept(attempt, symbols)
            if is_first_try and len(groups) == 1 and _was_worth_solving(attempt):
                control.note_first_try(group.length, None if unsolved else attempt.information_bits)
        self._unsolved[round, root] = unsolved
        wants_more = is_first_try and not is_last_chance and any(map(_was_worth_solving, unsolved))
        control.wants_refresh = any(not attempt.group.is_doubtful for attempt in unsolved)
        return Result(readings, wants_more)

    def recall(self, readings: Iterable[Recovered]) -> None:
        """Rebuild the forecasts from readings that were recovered earlier, the oldest first."""
        for each in readings:
            if each.channel < len(self._probes):
                ids, probes = each.ids.tolist(), self._probes[each.channel]
                exact = np.array([self._exact_of(sensor) >> each.channel & 1 for sensor in ids])
                cells = probes.cells(ids, np.zeros_like(exact), exact)
                probes.observe(each.round, cells, each.low, each.high)

    def feedback(self, root: int) -> int:
        return self._controls[root].feedback() if root in self._controls else feedback.NOTHING

    def close_round(self, round: int) -> list[Recovered]:
        """Return late solutions of earlier rounds, and forget what is too old to be solved."""
        readings = []
        for (sent_round, root), attempts in list(self._unsolved.items()):
            if sent_round >= round:
                continue
            left = []
            for attempt in attempts:
                symbols = None
                if attempt.group.length and self._is_known(attempt, round, share=0.8):
                    symbols = self._solver.solve(attempt, _LATE_STAGES, _LATE_CANDIDATES)
                if symbols is not None:
                    readings += self._accept(attempt, symbols)
                elif attempt.candidates_left > 0 and round - sent_round < LATE_ROUNDS:
                    left.append(attempt)
            self._unsolved[sent_round, root] = left
            if not left:
                del self._unsolved[sent_round, root]
        return readings

    def _begin(self, round: int, group: Group) -> Attempt:
        fitted = [self._channels_of(sensor) or 0 for sensor in group.ids]
        exact = np.array([self._exact_of(sensor) for sensor in group.ids])
        coarse = np.array([sensor in group.coarse for sensor in group.ids])
        cells = [
            probes.cells(group.ids, coarse, exact >> channel & 1)
            for channel, probes in enumerate(self._probes)
        ]
        return Attempt(round, group, cells, np.array(fitted))

    def _is_known(self, attempt: Attempt, round: int, share: float = 1.0) -> bool:
        """Tell whether this share of the group's sensors has been solved for `round`."""
        return bool(np.mean(self._probes[0].heard_round(attempt.cells[0]) == round) >= share)

    def _learn_unproved(self, attempt: Attempt) -> None:
        """Let the whole values beside unsolved sums improve the forecasts, and nothing else."""
        group, whole = attempt.group, sorted(attempt.group.whole)
        if 0 < len(whole) < len(group.ids):
            for probes, cells, values in zip(
                self._probes, attempt.cells, group.values, strict=True
            ):
                symbols = np.array([values.get(sensor, NO_READING) for sensor in whole])
                probes.learn(attempt.round, cells[np.searchsorted(group.ids, whole)], symbols)

    def _accept(self, attempt: Attempt, symbols: Ints) -> list[Recovered]:
        readings = []
        for channel, (probes, cells) in enumerate(zip(self._probes, attempt.cells, strict=True)):
            low, high = probes.learn(attempt.round, cells, symbols[channel])
            fitted = attempt.fitted >> channel & 1 == 1
            if fitted.any():
                ids = cells.sensors[fitted]
                readings.append(Recovered(attempt.round, channel, ids, low[fitted], high[fitted]))
        return readings


def _was_worth_solving(attempt: Attempt) -> bool:
    """Tell whether the group's number of sums decided the outcome."""
    group = attempt.group
    return group.length > 0 and not (attempt.is_hopeless or group.is_doubtful)
