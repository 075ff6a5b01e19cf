"""Keep network time on a crystal that drifts with temperature.

The offset is set by each frame from the parent. The rate has two parts: the parabola of a
tuning-fork crystal, from the thermometer, and a bias that is learnt over a baseline of hours. A
sensor learns only from a source that is itself **calibrated**, as a base is. Otherwise each hop
would copy the rate of a wrong crystal, and errors would grow (journal/time-in-a-tree.md).
"""

from typing import Final

_PPB_PER_DEGREE_SQUARED: Final = 34
_TURNOVER_CENTIDEGREES: Final = 2500
_BASELINE_US: Final = 6 * 3_600_000_000
_BILLION: Final = 1_000_000_000


class Clock:
    def __init__(self, round_us: int, clock_ppm: int) -> None:
        self.bias_ppb = 0
        """How much slower than network time the crystal runs at 25 °C."""
        self.is_calibrated = False
        self.error_us = (clock_ppm + 5) * round_us // 1_000_000
        """The largest recent error after one round."""
        self._round_us = round_us
        self._most_bias_ppb = 1000 * (2 * clock_ppm + 10)
        self._thermal_ppb = 0
        self._local_us = 0
        self._network_us = 0
        """With `_local_us`: one instant on both scales."""
        self._measured_us = 0
        self._synchronised_us = 0
        self._learnt_us = 0
        self._baseline_us = 0
        self._corrections_us = 0
        """Their sum since `_learnt_us`."""

    def network_us(self, local_us: int) -> int:
        elapsed_us = local_us - self._local_us
        return self._network_us + elapsed_us + self._gain_us(elapsed_us)

    def local_us(self, network_us: int) -> int:
        elapsed_us = network_us - self._network_us
        return self._local_us + elapsed_us - self._gain_us(elapsed_us)

    def compensate(self, local_us: int, centidegrees: int) -> None:
        """Take a reading of the thermometer, and correct the time since the last one."""
        offset = centidegrees - _TURNOVER_CENTIDEGREES
        thermal_ppb = _PPB_PER_DEGREE_SQUARED * offset * offset // 10_000
        missed_ppb = (thermal_ppb - self._thermal_ppb) // 2  # The trapezoidal rule.
        missed_us = missed_ppb * (local_us - self._measured_us) // _BILLION
        self._anchor(local_us, self.network_us(local_us) + missed_us)
        self._thermal_ppb, self._measured_us = thermal_ppb, local_us

    def set(self, local_us: int, network_us: int) -> None:
        """Take the time where none was known."""
        self._anchor(local_us, network_us)
        self._synchronised_us, self._learnt_us, self._corrections_us = local_us, local_us, 0

    def synchronise(self, local_us: int, correction_us: int, is_source_calibrated: bool) -> None:
        """Step the clock to a source's time. If the source can be trusted, learn the rate too."""
        rounds = self.rounds_since_synchronised(local_us)
        self._anchor(local_us, self.network_us(local_us) + correction_us)
        self._synchronised_us = local_us
        self._corrections_us += correction_us
        if self.is_calibrated and rounds:
            self.error_us = self.error_us * 3 // 4
        step_us = min(abs(correction_us) // max(1, rounds), self._round_us // 10_000)
        self.error_us = max(self.error_us, step_us)
        elapsed_us = local_us - self._learnt_us
        if is_source_calibrated and 4 * (self._baseline_us + elapsed_us) > 3 * self._round_us:
            self._baseline_us = max(elapsed_us, min(_BASELINE_US, self._baseline_us + elapsed_us))
            bias_ppb = self.bias_ppb + self._corrections_us * _BILLION // self._baseline_us
            if abs(bias_ppb) <= self._most_bias_ppb:  # More would be a jump, and not a rate.
                self.bias_ppb = bias_ppb
            self._learnt_us, self._corrections_us, self.is_calibrated = local_us, 0, True

    def uncertainty_us(self, local_us: int) -> int:
        """Return how far this clock may be from its source's."""
        least_us = self._round_us // 1_000_000  # 1 ppm: the thermometer is not exact.
        return max(1, self.rounds_since_synchronised(local_us)) * max(self.error_us, least_us)

    def rounds_since_synchronised(self, local_us: int) -> int:
        return (local_us - self._synchronised_us + self._round_us // 2) // self._round_us

    def _anchor(self, local_us: int, network_us: int) -> None:
        self._local_us, self._network_us = local_us, network_us

    def _gain_us(self, elapsed_us: int) -> int:
        return elapsed_us * (self.bias_ppb + self._thermal_ppb) // _BILLION
