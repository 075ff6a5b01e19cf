"""Finds the silent sensors that may be under water, or otherwise far from their prediction.

No reading can show that a silent sensor has drowned while its neighbours are dry: its deliveries
are those of a flat battery. So a silence that water may have caused gets the worst case (Manski,
2003), and the rest are taken to be missing at random.

Each test looks only at when the sensors that are still silent fell so, and how they then behaved.
So nothing is remembered, and time alone clears no suspicion. See journal/who-is-a-suspect.md.
"""

import numpy as np
from scipy.spatial import KDTree
from scipy.special import pdtrc

from fieldsum.recovery.arrays import Flags, Floats, Ints

LEAST_ROUNDS, PATCH_ROUNDS = 2, 3
"""How long a silence must last to count. One round is usually a lost frame, and the fourth
promise allows two."""
PATCH_NEIGHBOURS, RIM_NEIGHBOURS = 5, 32
"""A patch has a sensor that fell silent with all its nearest neighbours, and a wider rim."""
COHORT_ROUNDS = 6
"""Sensors that fell silent within so many rounds of each other did so together."""
BRANCH_CAUSES, FALSE_BRANCH = 2, 0.05
"""In their second round, close silences are taken for a relay's branch, and so many for drowned."""
REPAIR_ROUNDS, DEATH_ROUNDS = 8, 24
"""A silence that outlasts the repair of routes is a death. Their rate is taken over the second."""


def suspicion(places: Floats, age: Ints, was_moving: Flags, drowns_alone: bool) -> Floats:
    """Give each sensor its chance of being in the worst case: 0 or 1, unless its silence is new.

    `age` is the rounds since each sensor was last heard, or -1 if it never was.
    """
    chance = np.zeros(len(age))
    if len(silent := np.flatnonzero(age >= LEAST_ROUNDS)):
        ranks = range(1, min(RIM_NEIGHBOURS, len(age)) + 1)
        near = KDTree(places[:, :2]).query(places[silent, :2], ranks)[1]
        if drowns_alone:
            branch = silent[_is_in_branch(age, silent, near)]
            chance[silent], chance[branch] = 1, BRANCH_CAUSES / max(len(branch), BRANCH_CAUSES)
            is_dead = (age >= REPAIR_ROUNDS) & (age < REPAIR_ROUNDS + DEATH_ROUNDS)
            chance[age == 1] = min(is_dead.sum() / DEATH_ROUNDS / ((age == 1).sum() or 1), 1)
        chance[silent[was_moving[silent] | _is_in_patch(age, silent, near)]] = 1
    return chance


def _is_in_patch(age: Ints, silent: Ints, near: Ints) -> Flags:
    """Test whether each of the `silent` is in the core of a patch, or on its rim."""
    is_with = (age[near] >= PATCH_ROUNDS) & (np.abs(age[near] - age[silent, None]) <= COHORT_ROUNDS)
    is_core = np.zeros(len(age), bool)
    is_core[silent] = is_with[:, : PATCH_NEIGHBOURS + 1].all(axis=1)
    return np.asarray(is_with[:, 0] & (is_with & is_core[near]).any(axis=1))


def _is_in_branch(age: Ints, silent: Ints, near: Ints) -> Flags:
    """Test whether each has just missed two rounds, with more neighbours than a scatter would."""
    is_new, others = age == LEAST_ROUNDS, near[:, 1:]
    beside, scattered = is_new[others].sum(axis=1), others.shape[1] * (is_new.sum() - 1) / len(age)
    return np.asarray(is_new[silent] & (beside > 0) & (pdtrc(beside - 1, scattered) < FALSE_BRANCH))
