"""Quantise readings to symbols, with a fixed seeded dither for each sensor.

The dither makes the error uniform and independent of the field (Schuchman 1964). It is fixed, so
that a steady reading keeps its symbol.
"""

import hashlib

NO_READING = 0
"""The symbol of a probe that is absent or has failed."""

FEWEST_CELLS = 25
"""In a channel's range. A wider interval does not count as a reading."""
_COARSE_CELLS = 3
"""A heavy branch's cell is as wide as so many ordinary ones."""


class Grid:
    """One channel: its highest reading in steps, and the width of a cell (1 is exact).

    Each of the ascending `cuts` splits the cell that it lies in, so that a symbol always tells
    whether the reading is above that cut.
    """

    def __init__(self, steps: int, cell_steps: int, cuts: tuple[int, ...] = ()) -> None:
        self.steps = steps
        self.cell_steps = cell_steps
        self.coarse_steps = max(cell_steps, min(_COARSE_CELLS * cell_steps, steps // FEWEST_CELLS))
        self.cuts = cuts
        self.top_symbol = (steps + cell_steps - 1) // cell_steps + len(cuts) + 1

    def label(self, seed: int) -> str:
        """Return, as text, all that gives this channel's symbols their meaning."""
        return str(seed) + "," + str(self.steps) + "".join(["," + str(cut) for cut in self.cuts])

    def width(self, is_coarse: bool, is_exact: bool) -> int:
        """Return the width in steps of one sensor's cells."""
        return 1 if is_exact else self.coarse_steps if is_coarse else self.cell_steps

    def symbol(self, reading: int, width: int, dither: int) -> int:
        symbol = (reading + dither % width) // width + 1
        for cut in self.cuts:
            if reading > cut:
                symbol += 1
        return symbol


def dither(seed: int, sensor: int, channel: int) -> int:
    """Return a number whose remainder by a cell's width is the shift of this sensor's cells."""
    label = "dither " + str(seed) + " " + str(sensor) + " " + str(channel)
    return int.from_bytes(hashlib.sha256(label.encode()).digest()[:3], "big")
