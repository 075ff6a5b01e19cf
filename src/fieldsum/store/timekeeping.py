"""The time by the store's members, so that one machine's wrong clock misleads no one.

A member stamps its reply to a roll call between the call's leaving and the reply's arrival, which
brackets its clock against our monotonic one (Cristian 1989). We believe our own wall clock for as
long as it lies within the middle member's bracket, and otherwise the nearest time that does.
journal/whose-clock-to-believe.md has the alternatives.
"""

import time
from statistics import median_high, median_low


class Timekeeper:
    def __init__(self) -> None:
        self._leads_s: dict[str, tuple[float, float]] = {}
        """By member, the least and the most by which its clock leads our monotonic one."""

    def note(self, member: str, stamp_unix_s: float, asked_s: float) -> None:
        """A reply has just come to a call that left at the monotonic time `asked_s`."""
        self._leads_s[member] = stamp_unix_s - time.monotonic(), stamp_unix_s - asked_s

    def unix_s(self) -> float:
        """It may be called from any thread. Between two members that disagree, we decide."""
        if not (leads_s := list(self._leads_s.values())):
            return time.time()
        least_s, most_s = zip(*leads_s, strict=True)
        now_s = time.monotonic()
        return float(
            min(max(time.time(), now_s + median_low(least_s)), now_s + median_high(most_s))
        )
