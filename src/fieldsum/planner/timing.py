"""How a round is divided: between sensors' attempts, the base's attempts, and doors.

journal/timing-a-round.md chose the constants.
"""

import math

import numpy as np

from fieldsum.planner.shape import Shape
from fieldsum.protocol.plan import MAX_CHILDREN, Air, Tree
from fieldsum.units import HOUR_S

PERIOD_S = 3.2
"""Between attempts: most of a fade, yet short enough for three attempts at most hops."""
HASTY = 0.8
"""Rather than shorten the period below this share, a home tree closes late."""
LEAST_PERIOD = MAX_CHILDREN + 1
ATTEMPTS = 10
"""The most on a link between two sensors."""
BASE_ATTEMPTS, LEAST_BASE_ATTEMPTS = 8, 5
BASE_SHARE = 0.3
"""Of a short round, about this much goes to the base's attempts."""
SPARE_PHASES = 3
"""For sensors that a base adopts."""
PROMPT_S, PROMPT_TICKS = 291.0, 600
"""A home tree closes in time for answers within five minutes, unless the radio is very slow."""
LAST_CLOSING, FIRST_DOOR = 0.86, 0.87
"""Shares of the round."""
AMPLE_PERIODS = 4
"""A hop gains nothing from more time than this."""
EASY_PERIODS = 1.2
"""Triangles are worth their depth until a hop has less time than this."""
ADOPTION_HOPS = 3
"""Time left free, for the longer paths that repairs make."""
POOR_CHANCE = 0.735
"""Where the median link is worse than this, every frame is sent twice unasked."""
QUIET_START_S, QUIET_END_S = 3.0, 2.0
"""Left free at the start and at the end of a round."""
PHASE_TICKS = 3
"""What a hop takes beyond whole periods, on average, to keep out of phase with others."""
MAX_ROOTS, TICKS_A_ROOT = 48, 20
"""A base has at most so many children, and at most one for so many ticks of its deadline."""
LEAST_FRAMES_AN_HOUR, MAX_COPIES = 4, 3
"""With fewer frames than this, three times the median would leave no room to ask again."""


def max_roots(air: Air) -> int:
    """A base asks one child a tick, and must get round them all several times."""
    return min(MAX_ROOTS, max(2, _deadline(air, at_home=True) // TICKS_A_ROOT))


def easy_hops(air: Air) -> int:
    """A deep tree closes late rather than give up its triangles."""
    return int(_deadline(air, at_home=False) / (EASY_PERIODS * _patient_period(air)))


def first_door(air: Air) -> int:
    """The base's."""
    return int(air.round_s * FIRST_DOOR / air.tick_s) + 1


def last_door(air: Air) -> int:
    end_s = air.round_s - min(QUIET_END_S, air.round_s / 100)
    return max(int(end_s / air.tick_s) - 1, first_door(air) + 1)


def unasked_copies(air: Air, usual_chance: float) -> int:
    """More than one where asking again would use up the allowance (journal/asking-again.md)."""
    for_long_rounds = math.ceil(LEAST_FRAMES_AN_HOUR * air.round_s / HOUR_S)
    return min(MAX_COPIES, max(for_long_rounds, 2 if usual_chance < POOR_CHANCE else 1))


def time_tree(
    air: Air, number: int, base: int, guest: int | None, shape: Shape, copies: int
) -> Tree:
    """Close as early as leaves every hop ample time; if the round is too short for that, hurry."""
    hops, phases = int(shape.depth.max(initial=1)) - 1, len(shape.roots) + SPARE_PHASES
    patient = _patient_period(air)
    for deadline in (_deadline(air, at_home=guest is None), _deadline(air, at_home=False)):
        base_attempts = int(
            np.clip(BASE_SHARE * deadline / phases, LEAST_BASE_ATTEMPTS, BASE_ATTEMPTS)
        )
        fixed = first_slot(air) + base_attempts * phases
        period = min(patient, (deadline - fixed) // max(hops, 1) - PHASE_TICKS)
        if period >= HASTY * patient:
            break
    period = max(period, LEAST_PERIOD)
    ample = (hops + ADOPTION_HOPS) * (AMPLE_PERIODS * period + PHASE_TICKS)
    closing = min(deadline, max(fixed, ATTEMPTS * period) + ample)
    attempts = max(2, min(ATTEMPTS, closing // period // 2))
    copies = min(copies, attempts)
    return Tree(number, base, guest, period, attempts, phases, base_attempts, closing, copies)


def _deadline(air: Air, at_home: bool) -> int:
    last = int(air.round_s * LAST_CLOSING / air.tick_s)
    return min(last, max(int(PROMPT_S / air.tick_s), PROMPT_TICKS)) if at_home else last


def _patient_period(air: Air) -> int:
    return max(LEAST_PERIOD, round(PERIOD_S / air.tick_s))


def first_slot(air: Air) -> int:
    return math.ceil(min(QUIET_START_S, air.round_s / 100) / air.tick_s)
