"""Makes one channel's records for one round, from its intervals and those of earlier rounds."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple, Self

import numpy as np

from fieldsum.recovery.arrays import Flags, Floats, Ints
from fieldsum.recovery.field import Field, State
from fieldsum.recovery.prediction import is_anchor, predict
from fieldsum.recovery.probes import JUMP_ROUNDS, chance_of_reading, fit_jumps, states

UNHEARD, FAILED = 0, -1
"""In place of an interval's width."""
LONGEST_MEMORY_ROUNDS = 4_096
"""A sensor that has been silent for longer is predicted as if it had never been heard."""
END_DEVIATIONS, END_JUMP_RISK = 4.0, 1e-3
"""An unheard reading's ends are wide enough that a maximum over many of them still holds."""
PERSISTENCE_ROUNDS = 6
"""Where nothing can be predicted, a reading stands as the estimate for so long."""
FAST_SURGES, FAST_CELLS, PACE_ROUNDS = 0.08, 2, 3
"""A reading moves fast if it goes so far in a round, of both, since one that is no older."""


class Intervals(NamedTuple):
    """One round's, by sensor, in steps."""

    low: Ints
    width: Ints
    """How many readings the interval allows, or `UNHEARD` or `FAILED`."""
    is_disputed: Flags

    def middles(self) -> Floats:
        is_sound = (self.width > 0) & ~self.is_disputed
        return np.where(is_sound, self.low + (self.width - 1) / 2, np.nan)


class Trace(NamedTuple):
    """All that later rounds need to know of one: its intervals, and each probe's last sign."""

    intervals: Intervals
    last_round: Ints
    """In which it was last heard, up to this one, or -1."""
    last_reading: Floats
    was_moving: Flags

    @classmethod
    def after(
        cls,
        earlier: Sequence[tuple[int, Self]],
        round_: int,
        now: Intervals,
        surge: float,
        cell: int,
    ) -> Self:
        """Extend the traces of the last few rounds, the latest first, by this one's intervals."""
        middles, pace = now.middles(), np.full(len(now.low), np.nan)
        for then, trace in earlier[:PACE_ROUNDS]:
            change = np.abs(middles - trace.intervals.middles()) / (round_ - then)
            pace = np.where(np.isnan(pace), change, pace)
        is_heard, is_fast = (
            now.width != UNHEARD,
            pace >= max(FAST_SURGES * surge, FAST_CELLS * cell),
        )
        _, last_round, last, was_moving = earlier[0][1] if earlier else (None, -1, np.nan, False)
        last = np.where(np.isnan(middles), last, middles).astype(np.float32)
        last_round = np.where(is_heard, round_, last_round).astype(np.int32)
        return cls(now, last_round, last, np.where(is_heard, is_fast, was_moving))

    def ages(self, round_: int) -> Ints:
        return np.where(self.last_round < 0, -1, round_ - self.last_round)


@dataclass(frozen=True, eq=False)
class Probes:
    """One channel's probes in one area. Readings run from 0 to `steps`."""

    steps: int
    cell_steps: int
    cuts: tuple[int, ...]
    widest: float
    """A sensor whose interval spans more steps than this is not a contributor."""
    places: Floats
    """A row for each sensor: x, y and elevation."""
    fitted: Flags
    trusted: Flags
    """Only these are used to predict others."""
    placed_round: Ints
    """What a sensor read before this round, somewhere else, says nothing of where it is now."""

    def is_narrow(self, intervals: Intervals) -> Flags:
        _, width, is_disputed = intervals
        return np.asarray((width > 0) & (width - 1 <= self.widest) & ~is_disputed)


def rounds_needed(round_: int) -> list[int]:
    """List the earlier rounds that this one's records rest on, the latest first.

    No later round needs one from before this that is not among them.
    """
    earlier = range(round_ - 1, max(round_ - LONGEST_MEMORY_ROUNDS, 0) - 1, -1)
    return [each for each in earlier if round_ - each <= JUMP_ROUNDS or is_anchor(each, round_)]


def rebuild(
    probes: Probes, round_: int, traces: Mapping[int, Trace], suspicion: Floats, surge: Floats
) -> Field:
    """Give every probe its record, in steps.

    `traces` has this round's, and those of `rounds_needed` that exist. `surge` is the furthest that
    each reading can have moved since it was last heard, and `suspicion` the chance that it has.
    """

    @cache
    def middles(each: int) -> Floats:
        if each not in traces:
            return np.full(len(surge), np.nan)
        then = traces[each].intervals
        is_usable = probes.trusted & (probes.placed_round <= each) & probes.is_narrow(then)
        return np.where(is_usable, then.middles(), np.nan)

    def states_in(each: int) -> Floats:
        has_failed = probes.trusted & (traces[each].intervals.width == FAILED)
        return states(middles(each), has_failed, probes.cell_steps)

    low, width, is_disputed = now = traces[round_].intervals
    heard, failed = probes.fitted & probes.is_narrow(now), probes.fitted & (width == FAILED)
    silent, age = probes.fitted & (width == UNHEARD), traces[round_].ages(round_)
    earlier = sorted(traces.keys() - {round_}, reverse=True)
    anchors = [each for each in earlier if is_anchor(each, round_)]
    dither_sigma, dither_bias = _dither_error(probes, low[heard], width[heard])
    rounding = float(np.sqrt(np.mean(dither_sigma**2))) if heard.any() else 0.0
    value, sigma, shared = predict(
        probes.places, probes.fitted & ~heard, round_, anchors, middles, probes.cell_steps
    )
    is_predicted = np.isfinite(value) & (width <= 0)
    # A reading that stays in its cell hides the error of its anchor from the calibration.
    sigma, shared = np.where(is_predicted, [np.fmax(sigma, rounding), shared], 0.0)
    rate, size = fit_jumps([middles(round_ - n) for n in range(JUMP_ROUNDS + 1)], probes.cell_steps)
    jump = size * np.log(max(rate / END_JUMP_RISK, 1))
    spread = np.maximum(END_DEVIATIONS * np.hypot(sigma, shared), jump * is_predicted)

    _, last_round, last, moving = traces[round_]
    last, is_suspect = np.where(last_round >= probes.placed_round, last, np.nan), suspicion > 0
    # Its neighbours say little of a reading that was last seen leaving them behind.
    centre = np.where(is_predicted & ~(is_suspect & moving), value.clip(0, probes.steps), last)
    reach = np.where(is_suspect | ~is_predicted, surge + probes.cell_steps, 0)
    furthest = np.where(reach > 0, last, np.nan)
    bias = (reach + np.nan_to_num(np.abs(centre - furthest))) * np.where(is_predicted, suspicion, 1)
    # Only whole steps can be read, so the ends are the nearest of those.
    lower = np.fmax(np.round(np.fmin(centre, furthest) - reach - spread), 0)
    upper = np.fmin(np.round(np.fmax(centre, furthest) + reach + spread), probes.steps)
    lower = np.where(width > 0, low, lower)
    upper = np.where(width > 0, low + width - 1, upper)
    value = np.where(is_predicted, centre, np.where(age <= PERSISTENCE_ROUNDS, last, np.nan))
    value = np.where(width > 0, np.where(is_disputed, value, now.middles()), value)
    bias = np.where(width > 0, width, bias)
    sigma[heard], bias[heard] = dither_sigma, dither_bias

    kinds = [heard, failed, probes.fitted & is_disputed, silent & is_suspect]
    state = np.select(kinds, [State.HEARD, State.FAILED, State.DISPUTED, State.SUSPECT])
    known = [each for each in anchors if each <= last_round[silent].max(initial=-1)]
    present = np.where(silent, chance_of_reading(silent, round_, known, states_in), 1.0)
    numbers = value.clip(lower, upper), lower, upper, sigma, shared, bias, present
    value, lower, upper, sigma, shared, bias, present = np.where(probes.fitted, numbers, np.nan)
    last = np.where(heard, np.nan, last)
    return Field(
        state.astype(np.int8), value, lower, upper, sigma, shared, bias, present, age, last, moving
    )


def _dither_error(probes: Probes, low: Ints, width: Ints) -> tuple[Floats, Floats]:
    """Split the error of each interval's middle into a standard deviation and a limit on bias.

    The middle of a whole dithered cell has a uniform error, whatever the reading. That of a cell
    which was cut, at a threshold or an end of the range, is moved by half of what was cut off.
    Of an interval of any other width, nothing is assumed but that it holds the reading.
    """
    cuts = -1, *probes.cuts, probes.steps
    is_cut_below, is_cut_above = np.isin(low - 1, cuts), np.isin(low + width - 1, cuts)
    # A cut cell may be part of a coarser one, which the widest in the round gives away.
    widest = max(width.max(initial=0), probes.cell_steps)
    whole = np.where(is_cut_below | is_cut_above, widest, width).astype(float)
    is_exact = (width == 1) & (is_cut_below & is_cut_above)
    is_dithered = (whole % probes.cell_steps == 0) & ~is_exact
    sigma = np.where(is_dithered, np.sqrt((whole**2 - 1) / 12), 0.0)
    return sigma, np.where(is_dithered, whole - width, width - 1) / 2
