"""Steer one root: correct its estimate of the sums needed, and ask for a refresh when stuck."""

import math

from fieldsum.protocol.payload import feedback

_FAILURE_RATE = 0.01
"""Of first tries. A second try costs about as much as four ordinary payloads. See
journal/sizing-the-sums.md."""
_MARGIN_STEP = 0.3
_MEMORY_ROUNDS = 16


def fewest_sums(information_bits: float) -> float:
    """Return the number of sums with which the decoder finds such a solution half the time."""
    return information_bits * (0.85 + 0.7 * information_bits / (information_bits + 200))


class RootControl:
    def __init__(self) -> None:
        self._code = float(feedback.UNIT_GAIN)
        self._variance = 1.0
        """Of the spare sums, for each sum sent."""
        self._margin = 2.5
        """The mean spare sums to aim for, in standard deviations."""
        self._samples = 0
        self.wants_refresh = False

    def feedback(self) -> int:
        return feedback.REFRESH_ALL if self.wants_refresh else round(self._code)

    def note_first_try(self, length: int, information_bits: float | None) -> None:
        """Move the gain by how many sums were to spare. None: there were too few."""
        deviation = math.sqrt(self._variance * length) + 0.03 * length
        surplus = -(2 + self._margin) * deviation
        if information_bits is not None:
            surplus = length - fewest_sums(information_bits) - self._margin * deviation
            surplus = min(surplus, 2 * deviation)
            square = min(surplus**2 / length, 4 * self._variance)
            self._variance += (square - self._variance) / (2 * _MEMORY_ROUNDS)
        self._margin += _MARGIN_STEP * ((information_bits is None) - _FAILURE_RATE)
        self._margin = min(max(self._margin, 1.5), 4.0)
        self._samples += 1
        rate = 1 / min(self._samples + 3, _MEMORY_ROUNDS)
        self._code -= rate * surplus / length / math.log(feedback.GAIN_PER_MILLE / 1000)
        self._code = min(max(self._code, 1), feedback.TOP_SCALE)
