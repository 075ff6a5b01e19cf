"""When an alert fires and when it clears. Nothing here sends anything.

An alert is judged on the interval for the whole region, never on the estimate alone. A limit's
alert clears only once the whole interval is back past the limit and its hysteresis. So a refusal,
or bounds that widen because the flood took the gauges, can never sound the all-clear.
"""

from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

import numpy as np

from fieldsum.query.model import Answer, Query

LATEST_ROUNDS = 3
"""An answer is out at most two rounds after its own has ended."""


@dataclass(frozen=True, kw_only=True)
class Rule:
    when: Literal["above", "below", "degraded"]
    limit: float = 0.0
    certainty: Literal["surely", "possibly"] = "surely"
    """Whether all of the interval must be past the limit, or any of it."""
    hysteresis: float = 0.0
    answers: int = 1
    """How many answers in a row it takes to fire, and to clear."""

    def __str__(self) -> str:
        if self.when == "degraded":
            return "degraded or refused"
        return f"{self.certainty} {self.when} {self.limit:g}"


@dataclass(frozen=True)
class Standing:
    """What an alert has seen so far."""

    firing: bool = False
    round: int = -1
    """The newest round judged."""
    streak: int = 0
    """The answers in a row, up to that round's, that call for a change."""
    streak_before: int = 0
    """The same without that round's, so that its revision can take its place."""


class Interval(NamedTuple):
    lower: float
    upper: float


def judge(rule: Rule, standing: Standing, answer: Answer) -> Standing:
    """A revision of an older round changes nothing: an alert is about the present."""
    if answer.round < standing.round:
        return standing
    before = standing.streak_before if answer.round == standing.round else standing.streak
    calls_for_change = _is_clear(rule, answer) if standing.firing else _is_met(rule, answer)
    if calls_for_change and before + 1 >= rule.answers:
        return Standing(not standing.firing, answer.round)
    # A refusal says nothing about a limit, so it neither adds to a streak nor breaks it.
    unchanged = rule.when != "degraded" and answer.status == "refused"
    streak = before + 1 if calls_for_change else before if unchanged else 0
    return Standing(standing.firing, answer.round, streak, before)


def is_usable(rule: Rule, standing: Standing, answer: Answer) -> bool:
    """Whether an answer, once judged, leaves the alert able to see.

    A refusal does not. Nor does a degraded answer that cannot rule the limit out, if the alert is
    quiet: that is how a flood which drowns the gauges looks.
    """
    if (found := interval(rule, answer)) is None:
        return False
    if answer.status == "ok" or standing.firing or _is_met(rule, answer):
        return True
    return _excess(rule, found).upper <= 0 and not _has_blank_cell(answer)


def overdue_round(query: Query, answered_round: int, now_round: int) -> int | None:
    """The first round after `answered_round` whose answer is late, or None if none is."""
    first = query.next_due(answered_round + 1)
    return first if first is not None and now_round >= first + LATEST_ROUNDS else None


def judge_silence(rule: Rule, standing: Standing, query: Query, now_round: int) -> Standing:
    """Answers that never come count as degraded, or a dead engine would raise no alarm."""
    if rule.when != "degraded" or standing.firing:
        return standing
    first_missing = max(standing.round + 1, query.from_round)
    first_missing += -first_missing % query.every
    deciding = first_missing + (rule.answers - standing.streak - 1) * query.every
    if query.is_active(deciding) and now_round >= deciding + LATEST_ROUNDS:
        return replace(standing, firing=True, round=deciding, streak=0, streak_before=0)
    return standing


def interval(rule: Rule, answer: Answer) -> Interval | None:
    """Where the region's value lies; for a map, its highest cell's (for `below`, its lowest)."""
    lower, upper = answer.interval()
    if np.isnan(lower + upper).all():
        return None
    extreme = np.nanmin if rule.when == "below" else np.nanmax
    return Interval(float(extreme(lower)), float(extreme(upper)))


def is_past_limit(rule: Rule, found: Interval) -> bool:
    excess = _excess(rule, found)
    return (excess.lower if rule.certainty == "surely" else excess.upper) > 0


def _excess(rule: Rule, found: Interval) -> Interval:
    """How far past the limit the value is, at least and at most."""
    if rule.when == "above":
        return Interval(found.lower - rule.limit, found.upper - rule.limit)
    return Interval(rule.limit - found.upper, rule.limit - found.lower)


def _is_met(rule: Rule, answer: Answer) -> bool:
    if rule.when == "degraded":
        return answer.status != "ok"
    found = interval(rule, answer)
    return found is not None and is_past_limit(rule, found)


def _is_clear(rule: Rule, answer: Answer) -> bool:
    if rule.when == "degraded":
        return answer.status == "ok"
    found = interval(rule, answer)
    if found is None or _has_blank_cell(answer):
        return False
    return _excess(rule, found).upper <= -rule.hysteresis


def _has_blank_cell(answer: Answer) -> bool:
    return isinstance(answer.region_bound, tuple) and None in answer.region_bound
