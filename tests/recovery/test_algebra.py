"""The block arithmetic against the same formulas on dense matrices."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fieldsum.recovery.arrays import pack_arrays, unpack_arrays
from fieldsum.recovery.blocks import Blocks
from fieldsum.recovery.bounds.tails import rare_errors
from fieldsum.recovery.rows import Rows
from fieldsum.recovery.tracking.belief import Belief

any_seed = given(st.integers(0, 2**32))


def random_problem(seed: int) -> tuple[Belief, Rows, np.ndarray]:
    rng = np.random.default_rng(seed)
    block = np.unique(rng.integers(4, size=20), return_inverse=True)[1]
    blocks = Blocks(block)
    root = rng.normal(size=(20, 20))
    covariance = (root @ root.T / 20 + np.eye(20))[blocks.left, blocks.right]
    zone = rng.choice(block, 7)
    matrix = rng.choice([-1.0, 1.0, 2.0], (7, 20)) * (block == zone[:, None])
    row, sensor = matrix.nonzero()
    by_row = rng.normal(size=7), rng.uniform(0.3, 1, 7), np.full(7, np.nan), zone
    rows = Rows(20, *by_row, row, sensor, matrix[row, sensor])
    return Belief(blocks, rng.normal(size=20), covariance), rows, matrix


def dense(belief: Belief) -> np.ndarray:
    return belief.blocks.matrix(belief.covariance).toarray()


@settings(max_examples=40)
@any_seed
def test_the_update_is_the_textbook_kalman_update(seed):
    belief, rows, matrix = random_problem(seed)
    prior, innovation = dense(belief), rows.value - matrix @ belief.mean
    spread = matrix @ prior @ matrix.T + np.diag(rows.slack**2 / 3)
    gain = np.linalg.solve(spread, matrix @ prior).T

    news = belief.against(rows)
    after = belief.updated(news)

    assert after.mean == pytest.approx(belief.mean + gain @ innovation, abs=0.02)
    assert dense(after) == pytest.approx(prior - gain @ matrix @ prior, abs=0.002)
    misfit = innovation @ np.linalg.solve(spread, innovation)
    assert news.misfit().sum() == pytest.approx(misfit, rel=0.01)


@settings(max_examples=40)
@any_seed
def test_new_zones_keep_every_variance_and_a_valid_covariance(seed):
    belief, _, _ = random_problem(seed)
    rng = np.random.default_rng(seed + 1)
    heard = np.flatnonzero(rng.random(20) < 0.8)
    zones, row = np.unique(rng.integers(5, size=len(heard)), return_inverse=True)
    nothing = np.zeros(len(zones))
    rows = Rows(20, nothing, nothing, nothing + np.nan, zones, row, heard, np.ones(len(heard)))

    moved = belief.ready_for(rows)

    assert moved.variance == pytest.approx(belief.variance)
    assert np.linalg.eigvalsh(dense(moved)).min() > 0
    assert all(len(set(moved.blocks.block[heard[row == k]])) == 1 for k in range(len(zones)))


@pytest.mark.parametrize("expected", [0.001, 0.05, 0.5, 3, 50])
@pytest.mark.parametrize("risk", [0.002, 0.02])
def test_rare_errors_exceed_their_bound_no_more_often_than_asked(expected, risk):
    rng = np.random.default_rng(0)
    total = np.sqrt(rng.poisson(expected, 400_000)) * rng.standard_normal(400_000)
    bound = rare_errors(np.array(expected), np.array(expected), np.array(risk))
    assert np.mean(np.abs(total) > bound) <= 1.1 * risk


def test_arrays_come_back_as_they_were_packed():
    arrays = {"none": np.zeros((0, 2)), "number": 3, "flags": np.array([[True], [False]])}
    for name, array in unpack_arrays(pack_arrays(arrays)).items():
        np.testing.assert_array_equal(array, np.asarray(arrays[name]), strict=True)
