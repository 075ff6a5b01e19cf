"""Other ways to bound the unheard. Each changes one thing in the engine, for the whole process."""

import numpy as np

from fieldsum.engine.answers import selection
from fieldsum.engine.area import model
from fieldsum.recovery import prediction, rebuilding, silence


def textbook_risk() -> None:
    """Spend the whole stated risk: 1.96 standard deviations at 95%."""
    selection.RISK_MARGIN = 1


def no_worst_case() -> None:
    """Predict every silent sensor, however many fall silent."""
    model.suspicion = lambda places, age, *_: np.zeros(len(age))


def worst_case_for_all() -> None:
    """Suspect in full every sensor that has been silent for two rounds, on every channel."""
    model.suspicion = lambda places, age, *_: 1.0 * (age >= 2)


def all_drown_alone() -> None:
    """Treat every channel as a water level."""
    model.suspicion = lambda *signs: silence.suspicion(*signs[:-1], True)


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
        all_drown_alone,
        sound_probes,
        no_holes,
    )
}
