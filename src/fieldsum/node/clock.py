"""The network's time, as a sensor knows it: a straight line over its own crystal.

Time flows from the base. A sensor sets itself by frames that it hears anyway, and learns its
crystal's rate over hours, so that its listening windows need be only milliseconds wide. Until it
has a rate it is not *steady*, and no one sets a clock by it, for it is itself about to jump
(journal/keeping-time.md).
"""

from math import inf
from typing import Final

from fieldsum.protocol.plan import Air
from fieldsum.units import HOUR_S

GUARD_S: Final = 0.003
"""Either side of an expected frame, between two steady clocks."""
WIDEST_GUARD_S: Final = 0.1
"""For the many windows of a link."""
SEARCH_GUARD_S: Final = 0.25
WIDER_GUARD_S: Final = 2.0
WIDER_EVERY: Final = 4
"""For the few in which a clock that has run free can be found again; the wider, the rarer."""
SLEW_S: Final = 0.0015
"""The most that a steady clock moves at once, so that its children's windows still catch it."""
RESIDUAL_PPM: Final = 2.0
"""What a learnt rate may still be off by, as the temperature changes."""
TRUSTED_ROUNDS: Final = 3
"""For so long after it was last set, a steady clock's learnt rate is relied on."""
FRESH_S: Final = 20.0
"""For this long after being set, even a clock with no rate is right to under a millisecond."""
SUSPECT_ROUNDS: Final = 32
"""A restarted sensor takes the time from one frame, which may be a recording. If no later frame
agrees within this long, the time is given up."""
LONGEST_FREE_S: Final = WIDER_GUARD_S / (1e-6 * RESIDUAL_PPM)
"""Unset for so long, about 12 days, even a steady clock may have drifted out of every window."""
SHORTEST_BASELINE_ROUNDS: Final = 0.8
"""A rate is measured between two settings at least this far apart."""
LONGEST_BASELINE_S: Final = 3 * HOUR_S
"""The older of the two is moved up this often, to follow a crystal that wanders."""


class Clock:
    def __init__(self, air: Air) -> None:
        self._ppm, self._trusted_s = air.clock_ppm, TRUSTED_ROUNDS * air.round_s
        self._baseline_s, self._tolerance_s = SHORTEST_BASELINE_ROUNDS * air.round_s, air.tick_s / 4
        self._local_s = self._network_s = self._lag_s = 0.0
        self._anchors: list[tuple[float, float]] = []
        self.rate, self.has_rate = 1.0, False
        self.steady = False
        self._suspect_after_s, self._unconfirmed_s = SUSPECT_ROUNDS * air.round_s, inf

    def install(self, now_s: float) -> None:
        self._local_s = self._network_s = now_s
        self._anchors = [(now_s, now_s)]

    def restart(self, local_s: float, network_s: float, is_rough: bool) -> None:
        """A rough time is one from a clock that was not steady."""
        self._local_s, self._network_s = local_s, network_s
        self._lag_s, self._anchors, self.steady = WIDEST_GUARD_S, [], False
        self._unconfirmed_s = network_s
        if not is_rough:
            self.set(local_s, network_s)

    def is_lost(self, network_s: float) -> bool:
        is_suspect = network_s > self._unconfirmed_s + self._suspect_after_s
        return is_suspect or network_s > self._network_s + LONGEST_FREE_S

    def network(self, local_s: float) -> float:
        return self._network_s + (local_s - self._local_s) * self.rate

    def local(self, network_s: float) -> float:
        return self._local_s + (network_s - self._network_s) / self.rate

    def agrees(self, local_s: float, network_s: float) -> bool:
        error_s = abs(self.network(local_s) - network_s)
        return error_s <= self.doubt_s(network_s) + self._tolerance_s

    def set(self, local_s: float, network_s: float) -> float:
        """Returns how far the clock moved."""
        if network_s > self._unconfirmed_s + FRESH_S:
            self._unconfirmed_s = inf
        error_s = network_s - self.network(local_s)
        slews = self.steady and abs(error_s) < WIDEST_GUARD_S
        step_s = min(max(error_s, -SLEW_S), SLEW_S) if slews else error_s
        self._lag_s = error_s - step_s
        self._local_s, self._network_s = local_s, network_s - self._lag_s
        self._anchors = self._anchors or [(local_s, network_s)]
        anchor_local_s, anchor_network_s = self._anchors[0]
        if local_s - anchor_local_s >= self._baseline_s:
            rate = (network_s - anchor_network_s) / (local_s - anchor_local_s)
            self.rate = min(max(rate, 1 - 2e-6 * self._ppm), 1 + 2e-6 * self._ppm)
            self.has_rate = True
        self.steady = self.has_rate
        if local_s - self._anchors[-1][0] >= LONGEST_BASELINE_S:
            self._anchors = [self._anchors[-1], (local_s, network_s)]
        return step_s

    def doubt_s(self, network_s: float) -> float:
        """How far this clock may be from its parent's by then."""
        free_s = max(0.0, network_s - self._network_s)
        trusted_s = min(free_s, self._trusted_s) if self.steady else 0.0
        drift_ppm_s = RESIDUAL_PPM * trusted_s + 2 * self._ppm * (free_s - trusted_s)
        return GUARD_S + abs(self._lag_s) + 1e-6 * drift_ppm_s

    def search_guard_s(self, network_s: float, round_: int) -> float:
        widest_s = SEARCH_GUARD_S if round_ % WIDER_EVERY else WIDER_GUARD_S
        return min(self.doubt_s(network_s), widest_s)
