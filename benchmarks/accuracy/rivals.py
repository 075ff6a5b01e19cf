"""Other ways to bound the unheard. Each changes one thing in the engine, for the whole process."""

from collections.abc import Callable

import numpy as np
from scipy.special import pdtrc

from fieldsum.engine.answers import selection
from fieldsum.engine.area import model
from fieldsum.recovery import prediction, rebuilding, silence
from fieldsum.recovery.arrays import Flags, Ints


def textbook_risk() -> None:
    """Spend the whole stated risk: 1.96 standard deviations at 95%."""
    selection.RISK_MARGIN = 1


def no_worst_case() -> None:
    """Predict every silent sensor, however many fall silent."""
    model.suspects = lambda places, age, *_: np.zeros(len(age), bool)


def worst_case_for_all() -> None:
    """Suspect every sensor that has been silent for two rounds."""
    model.suspects = lambda places, age, was_moving, has_probe, _: has_probe & (age >= 2)


def _also_suspect(test: Callable[[Ints, Flags], Flags]) -> None:
    """Add a test on the sensors' ages, and on which have a probe, to the engine's four."""

    def suspects(places, age, was_moving, has_probe, earlier):
        found = silence.suspects(places, age, was_moving, has_probe, earlier)
        return found | (has_probe & test(age, has_probe))

    model.suspects = suspects


def worst_case_for_dead() -> None:
    """Also suspect every sensor that is still silent when its route should have been repaired."""
    _also_suspect(lambda age, _: age >= silence.REPAIR_ROUNDS)


def faster_than_wear() -> None:
    """Also suspect any run of deaths, however long, that is too many for the least usual rate."""

    def test(age: Ints, has_probe: Flags) -> Flags:
        dead = np.sort(age[has_probe & (age >= silence.REPAIR_ROUNDS)])
        first, last = np.triu_indices(len(dead))
        cohorts = 1 + (dead[last] - dead[first]) / (2 * silence.COHORT_ROUNDS + 1)
        usual = max(silence.LEAST_USUAL_SHARE * has_probe.sum(), 0.1) * cohorts
        is_run = pdtrc(last - first, usual) < silence.FALSE_ALARM
        if not is_run.any():
            return np.zeros(len(age), bool)
        youngest, oldest = dead[first[is_run]].min(), dead[last[is_run]].max()
        # A run that reaches the latest death may be going on, so younger silences join it.
        youngest = silence.LEAST_ROUNDS if youngest == dead[0] else youngest
        return (youngest <= age) & (age <= oldest)

    _also_suspect(test)


def capped_worst_case(share: float = 0.03) -> None:
    """Let the other probes that missed two rounds split the worst case of `share` of all probes."""

    def rebuild(probes, round_, traces, is_suspect, surge):
        is_other = probes.trusted & ~is_suspect & (traces[round_].ages(round_) >= 2)
        part = min(1, share * probes.trusted.sum() / max(is_other.sum(), 1))
        surge = np.where(is_other, part * surge, surge)
        return rebuilding.rebuild(probes, round_, traces, is_suspect | is_other, surge)

    model.rebuild = rebuild


def sound_probes() -> None:
    """Assume that an unheard probe neither jumps nor fails."""
    rebuilding.fit_jumps = lambda *_: (0.0, 0.0)
    rebuilding.chance_of_reading = lambda *_: 1.0


def no_holes() -> None:
    """Calibrate by hiding single sensors, however large the silent patch is."""
    prediction._hole_sizes = lambda others, _: (0 * others, np.ones(len(others)))


RIVALS = {
    rival.__name__.replace("_", "-"): rival
    for rival in (
        textbook_risk,
        no_worst_case,
        worst_case_for_all,
        worst_case_for_dead,
        faster_than_wear,
        capped_worst_case,
        sound_probes,
        no_holes,
    )
}
