"""Sums and means over any set of sensors, with bounds.

A piece that lies wholly in a cell is known to within its rounding, whatever the model thinks. Only
the *open* sensors need the model: those that were not heard, or whose piece the border cuts.
The constants are chosen in journal/bounds-that-hold.md.
"""

from typing import NamedTuple

import numpy as np

from fieldsum.recovery.arrays import Floats, Ints, add_up
from fieldsum.recovery.bounds.tails import all_at_once, rare_errors, sigmas
from fieldsum.recovery.estimate import Estimate
from fieldsum.recovery.probes import Scale

TILT = 0.35
"""Where a border cuts a block, one side may be too high and the other too low by this share of
each sensor's error. Random pieces measure the size of errors well, but such a pattern hardly."""


class Totals(NamedTuple):
    """By cell. The totals of two sets of sensors, field by field, add up to that of both."""

    sensors: Floats
    present: Floats
    """How many are expected to have a reading."""
    total: Floats
    allowance: Floats
    """Rounding, and the drift of the silent: errors that may all lie the same way."""
    variance: Floats
    """Of the errors that no two blocks share."""
    sway: Floats
    """The standard deviation of the error that all blocks may share."""
    spikes: Floats
    failures: Floats
    """How many of the unheard probes are expected to have spiked, and to have failed."""
    spike_squares: Floats
    failure_squares: Floats
    """The same, each times the square of how far that would put it from the usual reading."""

    @property
    def sigma(self) -> Floats:
        return np.asarray(np.sqrt(self.variance + self.sway**2))


def total_over(estimate: Estimate, sensors: Ints, cell: Ints, cells: int) -> Totals:
    pieces, presence = estimate.pieces, estimate.presence[sensors]
    known = pieces.enclosed(sensors, cell)
    is_open = ~known & (presence > 0)
    spikes = estimate.spikes.chance * add_up(cell, is_open & ~estimate.heard[sensors], cells)
    failures = add_up(cell, is_open * (1 - presence), cells)
    variance, sway = _doubt(estimate, sensors[is_open], cell[is_open], cells)
    if estimate.lopsided.for_heard:
        variance = variance + _misplaced(estimate, sensors[is_open], cell[is_open], cells)
    return Totals(
        np.bincount(cell, minlength=cells).astype(np.float64),
        add_up(cell, presence, cells),
        add_up(cell, presence * estimate.mean[sensors], cells),
        add_up(cell, presence * estimate.drift[sensors], cells),
        variance,
        sway,
        spikes,
        failures,
        spikes * estimate.spikes.sigma**2,
        failures * estimate.spread**2,
    )


def _doubt(estimate: Estimate, sensors: Ints, cell: Ints, cells: int) -> tuple[Floats, Floats]:
    """The `variance` and `sway` of these open sensors."""
    if not len(sensors):
        return np.zeros(cells), np.zeros(cells)
    blocks = estimate.blocks
    cell_of = np.full(len(blocks.block), -1)
    cell_of[sensors] = cell
    pairs = blocks.pairs_from(sensors)
    widths = blocks.size[blocks.block[sensors]]
    inside = np.repeat(cell, widths) == cell_of.take(blocks.right.take(pairs))
    by_sensor = np.add.reduceat(estimate.covariance.take(pairs) * inside, widths.cumsum() - widths)
    parts, part = np.unique(blocks.block[sensors] * cells + cell, return_inverse=True)
    variance = add_up(part, by_sensor, len(parts))
    sway = np.minimum(add_up(part, estimate.sway[sensors], len(parts)), np.sqrt(variance))
    # Within one block the variance holds the sway already; only the cross terms are new.
    variance -= sway**2
    sway = np.hypot(sway, _tilt(estimate, sensors, part, parts // cells))
    return add_up(parts % cells, variance, cells), add_up(parts % cells, sway, cells)


def _misplaced(estimate: Estimate, sensors: Ints, cell: Ints, cells: int) -> Floats:
    """A variance for where one sensor may hold most of a sum.

    Two standard deviations put all of a cut piece on one side of the border, or all of a silent
    sensor's last piece in that sensor.
    """
    pieces, lopsided = estimate.pieces, estimate.lopsided
    level, row = estimate.mean[sensors] - lopsided.base, pieces.row_of[sensors]
    is_cut = row >= 0
    parts, part = np.unique((row * cells + cell)[is_cut], return_inverse=True)
    inside = add_up(part, level[is_cut], len(parts))
    whole = (pieces.value - lopsided.base * pieces.size)[parts // cells]
    cut = add_up(parts % cells, np.maximum(inside**2, (whole - inside) ** 2), cells)
    silent = add_up(cell, ~is_cut * lopsided.reach[sensors] ** 2, cells)
    return (lopsided.for_heard * cut + lopsided.for_silent * silent) / 4


def _tilt(estimate: Estimate, sensors: Ints, part: Ints, block: Ints) -> Floats:
    """For each part of a block, its error if the block's errors slope across the border."""
    heard = estimate.heard[sensors]
    inside = add_up(part, heard, len(block))
    if inside.max() < 2:
        return np.zeros(len(block))
    # The far side is only the rest of the pieces that the border cuts: all others are known.
    sizes = np.append(len(estimate.mean), estimate.pieces.size)
    piece = estimate.pieces.row_of[sensors] + 1
    cut_part, cut = np.divmod(np.unique((part * len(sizes) + piece)[heard]), len(sizes))
    whole = np.minimum(estimate.heard_in_block[block], add_up(cut_part, sizes[cut], len(block)))
    sigma = add_up(part, estimate.level_sigma[sensors] * heard, len(block)) / inside.clip(1)
    # A lone sensor on either side of the border makes no pattern.
    pairs = (inside - 1).clip(0) * (whole - inside - 1).clip(0)
    return np.asarray(2 * TILT * sigma * pairs / whole.clip(1))


def mean_of(
    totals: Totals, absent: Floats, scale: Scale, confidence: float
) -> tuple[Floats, Floats]:
    """Each cell's mean, and bounds that all hold at once. Nothing is known of `absent` sensors."""
    count = totals.present + absent
    with np.errstate(invalid="ignore", divide="ignore"):
        known = np.clip(totals.total / totals.present, scale.low, scale.high)
        mean = np.where(totals.present > 0, known, np.where(absent > 0, scale.middle, np.nan))
        furthest = scale.furthest_from(mean)
        doubt = _bound(totals, np.zeros(len(mean)), np.maximum(count, 1), confidence)
        return mean, np.minimum((doubt + absent * furthest) / count, furthest)


def sum_of(
    totals: Totals, absent: Floats, scale: Scale, confidence: float
) -> tuple[Floats, Floats]:
    """As `mean_of`. A probe that has failed adds nothing, which may be far from its usual."""
    usual = totals.total / np.maximum(totals.present, 1)
    low, high = min(scale.low, 0), max(scale.high, 0)
    doubt = _bound(totals, np.abs(usual), np.ones(len(usual)), confidence)
    return totals.total + absent * (low + high) / 2, doubt + absent * (high - low) / 2


def _bound(totals: Totals, lost: Floats, divisor: Floats, confidence: float) -> Floats:
    """On each total, from which a failed probe takes `lost` more than its difference from usual."""
    failure_squares = totals.failure_squares + totals.failures * lost**2

    def at(risks: Floats) -> Floats:
        squares = (sigmas(risks) * totals.sigma) ** 2
        squares += rare_errors(totals.spikes, totals.spike_squares, risks / 2) ** 2
        squares += rare_errors(totals.failures, failure_squares, risks / 2) ** 2
        return np.asarray(totals.allowance + np.sqrt(squares))

    return all_at_once(at, totals.sigma > 0, divisor, confidence)
