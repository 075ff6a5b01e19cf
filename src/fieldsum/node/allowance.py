"""The limit on what a node sends, which keeps the three-times-median promise and the law.

Every living sensor sends its sums each round, so the median sensor sends at least that many frames,
whatever the links are like. The allowance is three times that number. A third of it is set aside
for the routine frames. Everything else shares the rest, and the less a frame is worth the sooner it
is refused (journal/the-allowance.md).
"""

from collections import deque
from math import inf
from typing import Final

from fieldsum.units import HOUR_S

_WINDOW_S: Final = HOUR_S + 0.2
"""A little long, so that a fast crystal cannot shorten it."""

# What a frame is worth. Any but a routine one is sent only while the spare frames used in the last
# hour are within this share of them all.
ROUTINE: Final = 0.0
"""A round's own sums, or the call that stands in for them. These have a third to themselves."""
VITAL: Final = 1.0
"""Sums sent again because they were asked for."""
URGENT: Final = 0.92
"""A knock, an ask for a heavy subtree, a witness's answer, or a notice that a child must have."""
USEFUL: Final = 0.76
"""An ack, any other notice, a second knock, or an ask about a child that has fallen silent."""
SPARE_COPY: Final = 0.6
"""A second copy of sums, sent unasked."""
MINOR: Final = 0.5
"""An ask for a light child that was heard last round, or the second copy of a notice."""
NEARLY_SPENT: Final = 0.84
"""Past this share a parent has few asks left, and tells its children to send twice. See
journal/witnesses.md."""

SLACK: Final = 1
"""Frames never spent: a restart can bring one more routine frame into an hour than usual."""


class Allowance:
    def __init__(self, duty: float) -> None:
        self.frames: float = inf
        """In any hour."""
        self._air_limit_s = duty * HOUR_S
        self._air_s = 0.0
        self._sent: deque[tuple[float, float]] = deque()
        self._extras: deque[float] = deque()
        self._restarted_s = -_WINDOW_S

    def forget(self, now_s: float) -> None:
        """It restarted then, and may have spent everything a moment before.

        So for an hour it sends routine frames only, in half of its legal air time.
        """
        self._restarted_s = now_s

    def affords(self, now_s: float, worth: float) -> bool:
        sent, extras = self._sent, self._extras
        while sent and sent[0][0] < now_s - _WINDOW_S:
            self._air_s -= sent.popleft()[1]
        if len(sent) >= self.frames:
            return False
        if worth == ROUTINE:
            return True
        while extras and extras[0] < now_s - _WINDOW_S:
            extras.popleft()
        spare = self.frames * 2 / 3
        return not self._has_forgotten(now_s) and len(extras) + 1 <= min(
            spare * worth, spare - SLACK
        )

    def spend(self, now_s: float, air_s: float, worth: float) -> bool:
        """Take one frame from the allowance, if there is room for it."""
        limit_s = self._air_limit_s / 2 if self._has_forgotten(now_s) else self._air_limit_s
        if not self.affords(now_s, worth) or self._air_s + air_s > limit_s * (worth or 1.0):
            return False
        if worth != ROUTINE:
            self._extras.append(now_s)
        self._sent.append((now_s, air_s))
        self._air_s += air_s
        return True

    def _has_forgotten(self, now_s: float) -> bool:
        return now_s < self._restarted_s + _WINDOW_S
