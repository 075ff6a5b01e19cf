"""The site's time, which every process of a live system works out alike from the Unix time."""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Clock:
    """Seconds since the site's start. They were `start_s` at the Unix time `start_unix_s`.

    On a real site `speed` is 1. Nothing that keeps data safe relies on two machines agreeing.
    """

    start_unix_s: float
    start_s: float = 0.0
    speed: float = 1.0

    def told_by(self, unix_s: Callable[[], float]) -> "Clock":
        """The same clock, with the Unix time from a source that is surer than this machine."""
        return _ToldClock(self.start_unix_s, self.start_s, self.speed, unix_s=unix_s)

    def _unix_s(self) -> float:
        return time.time()

    def now_s(self) -> float:
        return self.start_s + max(0.0, self._unix_s() - self.start_unix_s) * self.speed

    def next_round(self, round_s: float) -> int:
        """The first that has not begun. While the clock waits to start, none is under way."""
        if self._unix_s() < self.start_unix_s:
            return math.ceil(self.start_s / round_s)
        return int(self.now_s() // round_s) + 1

    def wall_delay_s(self, until_s: float) -> float:
        """How many real seconds remain before the site's time is `until_s`."""
        return max(0.0, self.start_unix_s + (until_s - self.start_s) / self.speed - self._unix_s())

    async def sleep_until(self, until_s: float) -> None:
        while delay_s := self.wall_delay_s(until_s):
            # In short naps, since the wall clock may be corrected meanwhile.
            await asyncio.sleep(min(delay_s, 1.0))


@dataclass(frozen=True, slots=True, kw_only=True)
class _ToldClock(Clock):
    unix_s: Callable[[], float]

    def _unix_s(self) -> float:
        return self.unix_s()
