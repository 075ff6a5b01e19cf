"""Finds the silent sensors that may be under water, or otherwise far from their prediction.

No reading can show that a silent sensor has drowned while its neighbours are dry, so those whose
silence is informative get the worst case (Manski, 2003). The rest are taken to be missing at
random.

Each test looks only at when the sensors that are still silent fell so, and how they then behaved.
So nothing is remembered, and time alone clears no suspicion. See journal/who-is-a-suspect.md.
"""

from collections.abc import Sequence

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree
from scipy.special import ndtr, pdtrc

from fieldsum.recovery.arrays import Flags, Floats, Ints

MOVING_ROUNDS, LEAST_ROUNDS = 2, 3
"""How long a silence must last to count. A shorter one is usually a lost frame, and the fourth
promise allows two rounds."""
PATCH_NEIGHBOURS = 5
"""A patch has a sensor that fell silent with so many of its nearest neighbours, and no
exception."""
COHORT_ROUNDS = 6
"""Sensors that fell silent within so many rounds of each other did so together."""
REPAIR_ROUNDS, BRANCH_NEIGHBOURS = 8, 32
"""Until the network has had time to route round a relay, the branch behind it counts as one."""
WEAR_COHORTS = 4
"""The usual rate of deaths is the median over so many cohorts before, or after."""
LEAST_USUAL_SHARE = 0.0005
"""Of the probes, in one cohort: half a per cent a day, which is fast for wear."""
FALSE_ALARM = 1e-3
"""For each test, if sensors fall silent at random and at the usual rate."""


def suspects(
    places: Floats, age: Ints, was_moving: Flags, has_probe: Flags, earlier: Sequence[Ints]
) -> Flags:
    """Flag the probes that fell silent while moving fast, in a patch, in a burst or on low ground.

    `places` has columns x, y and elevation. `age` is the rounds since each sensor was last heard,
    or -1 if it never was, and `earlier` has the same for some rounds of the last day.
    """
    is_suspect = was_moving & (age >= MOVING_ROUNDS)
    if len(silent := np.flatnonzero(age >= LEAST_ROUNDS)):
        ranks = range(1, min(BRANCH_NEIGHBOURS, len(age)) + 1)
        near = KDTree(places[:, :2]).query(places[silent, :2], ranks)[1]
        is_suspect[_in_patches(age, silent, near)] = True
        weight = _weights(age, silent, near, has_probe)
        usual = max(LEAST_USUAL_SHARE * has_probe.sum(), 0.1)
        ages = [each[has_probe & (each >= LEAST_ROUNDS)] for each in earlier]
        is_suspect[silent] |= _in_bursts(age[silent], weight, ages, usual)
        if _lie_low(places[has_probe, 2], age[has_probe] >= REPAIR_ROUNDS):
            is_suspect[silent] = True
    return np.asarray(is_suspect & has_probe)


def _in_patches(age: Ints, silent: Ints, near: Ints) -> Ints:
    """Return those of the `silent` that are in the core of a patch, or on its rim."""
    is_with = (age[near] >= LEAST_ROUNDS) & (np.abs(age[near] - age[silent, None]) <= COHORT_ROUNDS)
    is_core = np.zeros(len(age), bool)
    is_core[silent] = is_with[:, : PATCH_NEIGHBOURS + 1].all(axis=1)
    return np.asarray(silent[(is_with & is_core[near]).any(axis=1)])


def _weights(age: Ints, silent: Ints, near: Ints, has_probe: Flags) -> Floats:
    """Weigh the `silent` probes so that a branch which may yet be repaired counts as one."""
    rows, ranks = np.nonzero((age[near] == age[silent, None]) & (age[near] < REPAIR_ROUNDS))
    links = np.ones(len(rows)), (rows, np.searchsorted(silent, near[rows, ranks]))
    branch = connected_components(coo_array(links, (len(silent),) * 2), directed=False)[1]
    return np.asarray(has_probe[silent] / np.bincount(branch, has_probe[silent])[branch].clip(1))


def _in_bursts(ages: Ints, weight: Floats, earlier: Sequence[Ints], least: float) -> Flags:
    """Test whether each silence has more in its cohort than a Poisson count would give.

    Its mean is what cohorts of that age have usually held, or what those beside this one hold.
    """
    order = np.argsort(ages)
    ordered, running = ages[order], np.append(0, np.cumsum(weight[order]))

    def span(among: Ints, around: Ints) -> tuple[Ints, Ints]:
        first = np.searchsorted(among, around - COHORT_ROUNDS)
        return first, np.searchsorted(among, around + COHORT_ROUNDS, "right")

    def cohort(around: Ints) -> Floats:
        first, last = span(ordered, around)
        return np.asarray(running[last] - running[first])

    steps = (2 * COHORT_ROUNDS + 1) * np.arange(1, WEAR_COHORTS + 1)[:, None]
    before = [np.subtract(*span(np.sort(each), ages)[::-1]) for each in earlier]
    rivals = cohort(ages + steps), cohort(ages - steps), before or [0 * ages]
    usual = np.max([np.median(each, axis=0) for each in rivals], axis=0).clip(least)
    return np.asarray(pdtrc(np.floor(cohort(ages) + 1e-9).clip(1) - 1, usual) < FALSE_ALARM)


def _lie_low(elevation: Floats, is_silent: Flags) -> bool:
    """Test whether the silent stand lower than a random choice would: Wilcoxon's rank-sum test."""
    if not (silent := int(is_silent.sum())):
        return False
    ordered = np.sort(elevation)
    sides = (np.searchsorted(ordered, elevation[is_silent], side) for side in ("left", "right"))
    rank = np.mean(list(sides)) / len(ordered)
    return bool(ndtr((rank - 0.5) * np.sqrt(12 * silent)) < FALSE_ALARM)
