"""Predicts unheard readings, and calibrates the errors by hiding sensors that were heard.

An unheard sensor is predicted from its reading in an earlier round, the *anchor*, and from how its
nearest heard neighbours have changed since. The same is then done for heard sensors, as if they had
been silent since that round in a hole as large. Their known errors give the regression its
coefficients and the prediction its spread: locally weighted conformal prediction, as in
Lei et al. (2018).

Nothing is learnt from round to round, so there is no state to go wrong. Values are in steps.
"""

from collections.abc import Callable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike
from scipy.optimize import nnls
from scipy.spatial import KDTree

from fieldsum.recovery.arrays import Flags, Floats, Ints

NEIGHBOURS = 8
HOLES = (0, 8, 32, 128, 512)
"""How many of its nearest neighbours are hidden along with a sensor."""
MOST_STRETCH = 8
"""A silence may be this many times the largest hole. Its shared variance grows in proportion."""
MOST_HIDDEN, FEWEST_HIDDEN = 400, 5
RIDGE = 5.0
"""In sensors: the weight of the prior that a sensor changes just as its neighbours do."""
PRIOR_SPREAD = np.array([0.0, 0.25, 0.1, 0.25, 0.0])
"""Added to the fitted spread, for each column of `_Features.spread`. It covers a sensor whose
surroundings are livelier than those of any hidden one."""
OUTLIER_EDGES = 3
"""An error is an outlier if it is so many times the size that 95% stay within."""
LEAST_CORRELATION = 0.01
"""Between errors. Those who go unheard are never quite a random sample."""
SAME_RIM = 4
"""Unheard sensors with so many others among their heard neighbours have the same neighbours."""


class Prediction(NamedTuple):
    """By sensor. NaN where there is no prediction, or too few were heard to calibrate one."""

    mean: Floats
    sigma: Floats
    shared: Floats


class _Features(NamedTuple):
    """A row for each sensor."""

    guess: Floats
    slope: Floats
    """What the error of `guess` is regressed on."""
    spread: Floats
    """What the size of the remaining error is regressed on."""


def is_anchor(earlier: int, round_: int) -> bool:
    """Whether an earlier round is an anchor: all the latest, then two for each doubling of age.

    A round that has stopped being one never is again, so it may be forgotten.
    """
    return earlier < round_ and earlier % (1 << max((round_ - earlier).bit_length() - 2, 0)) == 0


def predict(
    places: Floats,
    wanted: Flags,
    round_: int,
    anchors: Sequence[int],
    readings: Callable[[int], Floats],
    cell_steps: int,
) -> Prediction:
    """Predict the `wanted` sensors in one round.

    `places` has columns x, y and elevation. `anchors` are rounds, the latest first, and `readings`
    gives the middles of a round's intervals, with NaN for the unheard.
    """
    out = Prediction(*np.full((3, len(wanted)), np.nan))
    now, targets = readings(round_), np.flatnonzero(wanted)
    heard = np.flatnonzero(np.isfinite(now))
    if not len(targets) or len(heard) < FEWEST_HIDDEN:
        return out
    tree, xy = KDTree(places[heard, :2]), places[:, :2]
    ranks = np.arange(1, min(NEIGHBOURS, len(heard) - 1) + 1)
    distance, near = tree.query(xy[targets], ranks)
    reach = distance[:, len(ranks) // 2]
    hole, stretch = _hole_sizes(_others(xy[targets], reach), len(heard) - len(ranks))
    hidden = heard[_choose_hidden(near, len(heard))]
    partner = KDTree(xy[hidden]).query(xy[hidden], [2])[1].ravel()

    @cache
    def near_hidden(size: int) -> Ints:
        return np.asarray(heard[tree.query(xy[hidden], ranks + 1 + size)[1]])

    unread, left = np.full(len(now), np.nan), hole >= 0
    for anchor in [*anchors, None]:
        if not left.any():
            break
        then = unread if anchor is None else readings(anchor)
        has_anchor = np.isfinite(then) | (anchor is None)
        usable, group = has_anchor[hidden], left & has_anchor[targets]
        if usable.sum() < FEWEST_HIDDEN or not group.any():
            continue
        left &= ~group
        older = [each for each in anchors if anchor and each <= 2 * anchor - round_ - 1]
        rounds = now, then, readings(older[0]) if older else unread
        # With no anchor, the sensors of one gap are all guessed from the level of its rim.
        alike = np.zeros(len(targets))
        if anchor is None:
            alike[group] = np.minimum(_others(xy[targets[group]], reach[group]) / SAME_RIM, 1) ** 2
        for size in np.unique(hole[group]).tolist():
            some = group & (hole == size)
            sensors = np.concatenate([hidden[usable], targets[some]])
            neighbours = np.vstack([near_hidden(size)[usable], heard[near[some]]])
            features = _features(sensors, neighbours, *rounds, places[:, 2], cell_steps)
            mean, sigma, scores = _calibrate(features, now[hidden[usable]], cell_steps)
            correlation = np.maximum(_correlation(scores, usable, partner), alike[some])
            out.mean[targets[some]] = mean
            out.sigma[targets[some]] = np.sqrt(1 - correlation) * sigma
            out.shared[targets[some]] = np.sqrt(correlation + stretch[some] - 1) * sigma
    return out


def _others(xy: Floats, reach: Floats) -> Ints:
    """Count the other places within each one's reach."""
    return np.asarray(KDTree(xy).query_ball_point(xy, reach, return_length=True) - 1)


def _hole_sizes(others: Ints, spare: int) -> tuple[Ints, Floats]:
    """Choose for each target the hole that mimics the silence round it, or -1 if none can.

    `others` counts the targets among its heard neighbours. Also returns how many times larger than
    that hole the silence is, if it is larger.
    """
    sizes = np.unique(np.minimum(HOLES, spare // 2))
    hole = sizes[np.searchsorted(sizes[:-1], others - NEIGHBOURS // 2)]
    stretch = np.maximum(others / (hole + NEIGHBOURS // 2), 1)
    return np.where(stretch <= MOST_STRETCH, hole, -1), stretch


def _choose_hidden(near: Ints, heard: int) -> Ints:
    """Choose half from beside the targets, where the weather is the same, and half from all."""

    def spaced(items: Ints, most: int) -> Ints:
        return items.take(np.linspace(0, len(items) - 1, min(most, len(items))).astype(int))

    beside = spaced(np.unique(near), MOST_HIDDEN // 2)
    return np.union1d(beside, spaced(np.arange(heard), MOST_HIDDEN - len(beside)))


def _features(
    sensors: Ints,
    neighbours: Ints,
    now: Floats,
    then: Floats,
    before: Floats,
    elevation: Floats,
    cell_steps: int,
) -> _Features:
    """Describe each sensor without using its own reading of this round."""
    height = elevation[sensors] - elevation[neighbours].mean(axis=1)
    zero = np.zeros(len(sensors))
    if np.isnan(then[sensors[0]]):
        around = now[neighbours]
        level = around.mean(axis=1)
        slope = height, level - np.nanmean(now), around[:, 0] - level
        spread = zero + 1, around.std(axis=1), zero, zero, np.abs(height)
        return _Features(level, np.column_stack(slope), np.column_stack(spread))
    changes = _winsorised((now - then)[neighbours])
    change = _row_means(changes, np.nanmean(now - then))
    scatter = np.sqrt(_row_means((changes - change[:, None]) ** 2, np.nanvar(now - then)))
    level = _row_means(then[neighbours], np.nanmean(then))
    offset = then[sensors] - level
    earlier_change = _row_means(_winsorised((then - before)[neighbours]), 0.0)
    trend = np.nan_to_num((then - before)[sensors] - earlier_change)
    gain = trend * earlier_change / (earlier_change**2 + cell_steps**2)
    ratio = offset / (np.abs(level) + cell_steps)
    slopes = change, trend, offset, change * gain, change * ratio, change * height
    spread = zero + 1, scatter, np.abs(change), np.abs(trend), np.abs(offset)
    return _Features(then[sensors] + change, np.column_stack(slopes), np.column_stack(spread))


def _calibrate(
    features: _Features, truth: Floats, cell_steps: int
) -> tuple[Floats, Floats, Floats]:
    """Fit on the first rows, whose `truth` is known, and predict the others.

    Returns their means and standard deviations, and the known rows' standardised errors.
    """
    known, miss = len(truth), truth - features.guess[: len(truth)]
    prior = features.spread @ PRIOR_SPREAD + cell_steps / 4
    error = miss
    for _ in range(2):
        # Least squares with Huber's weights, so that a spike does not tilt the fit.
        size = np.abs(error) / prior[:known]
        weight = 1 / prior[:known] / np.sqrt(np.maximum(size / (2 * size.mean() + 1), 1))
        rows = features.slope[:known] * weight[:, None]
        gram = rows.T @ rows
        gram += np.diag(np.diag(gram) * RIDGE / known + 1e-6)
        correction = features.slope @ np.linalg.solve(gram, rows.T @ (miss * weight))
        error = miss - correction[:known]
    fitted = nnls(features.spread[:known] * weight[:, None], np.abs(error) * weight)[0]
    spread = prior + features.spread @ fitted
    scores = error / spread[:known]
    edge = np.sort(np.abs(scores))[int(0.95 * known)]
    # An outlier's size owes nothing to its sensor's spread, so it is added and not scaled.
    usual = scores.clip(-OUTLIER_EDGES * edge, OUTLIER_EDGES * edge)
    outlying = np.mean(error**2 - (usual * spread[:known]) ** 2).clip(0)
    rms = np.sqrt(np.mean(usual**2))
    sigma = np.sqrt((max(rms, edge / 1.96) * spread[known:]) ** 2 + outlying)
    # About the ratio of Student's t to the normal, this far out in the tail.
    few = 1 + 10 / (known - 3)
    return (features.guess + correction)[known:], few * sigma, usual / (rms or 1.0)


def _correlation(scores: Floats, usable: Flags, partner: Ints) -> float:
    """Measure how alike the errors of nearby hidden sensors are, less one standard error."""
    each = np.full(len(usable), np.nan)
    each[usable] = scores
    products = each * each[partner]
    products = products[np.isfinite(products)]
    if not len(products):
        return 1.0
    return float(np.clip(products.mean() - len(products) ** -0.5, LEAST_CORRELATION, 1))


def _winsorised(values: Floats) -> Floats:
    """Pull each row's least and greatest in to the next, so that one spike does no harm."""
    ordered, count = np.sort(values, axis=1), np.isfinite(values).sum(axis=1, keepdims=True)
    spared = count >= 4
    low, high = (
        np.take_along_axis(ordered, at, axis=1) for at in (spared.astype(int), count - 1 - spared)
    )
    return values.clip(low, high)


def _row_means(values: Floats, default: ArrayLike) -> Floats:
    known = np.isfinite(values)
    count = known.sum(axis=1)
    return np.where(count, np.where(known, values, 0).sum(axis=1) / np.maximum(count, 1), default)
