"""What a base knows of each probe of one channel, and what it expects next."""

from dataclasses import dataclass

import numpy as np

from fieldsum.protocol.payload.grid import NO_READING, Grid, dither
from fieldsum.protocol.payload.sums import probe_seed
from fieldsum.station.decoding import forecast
from fieldsum.station.decoding.problem import Floats, Ints

_NEVER = -(2**40)
_STEADY = 1e-6
"""The chance that a steady probe fails unannounced. Its sensor would send that symbol whole."""
_IN_A_GAP = 0.004
"""The same chance, when the announcement may have been lost."""
_LIKE_THE_REST = 0.1
"""A share of its group's failure rate. The base may have missed the rounds that made it flaky."""
_COLUMNS = [
    *((name, np.int64) for name in ("dither", "seed", "unit", "heard_round", "read_round")),
    ("failure_rate", np.float64),
]


@dataclass(frozen=True)
class Cells:
    """The grid of some sensors in one round."""

    sensors: Ints
    rows: Ints
    units: Ints
    """Each one's finest cell, in steps."""
    widths: Ints
    shifts: Ints

    def __getitem__(self, chosen: Ints | np.typing.NDArray[np.bool_]) -> "Cells":
        return Cells(*(column[chosen] for column in vars(self).values()))


@dataclass(frozen=True)
class Expectation:
    """For each reading, the chance of NO_READING and then those of a run of symbols."""

    seeds: Ints
    sizes: Ints
    symbols: Ints
    chances: Floats


class Probes:
    def __init__(self, seed: int, channel: int, grid: Grid) -> None:
        self._seed, self._channel, self._grid = seed, channel, grid
        self.label = grid.label(seed)
        self._cuts = np.array(grid.cuts, np.int64)
        self._row_of: dict[int, int] = {}
        self._table = np.zeros(0, _COLUMNS)
        self._states = np.zeros((0, forecast.MODEL_COUNT, 6))

    def cells(self, sensors: list[int], is_coarse: Ints, is_exact: Ints) -> Cells:
        rows = np.array([self._row_of.get(sensor, -1) for sensor in sensors])
        for index in np.flatnonzero(rows < 0):
            rows[index] = self._add(sensors[index])
        units = np.where(is_exact, 1, self._grid.cell_steps)
        widths = np.where(is_exact, 1, np.where(is_coarse, self._grid.coarse_steps, units))
        regridded = rows[self._table["unit"][rows] != units]
        self._table["read_round"][regridded] = self._table["heard_round"][regridded] = _NEVER
        self._table["unit"][rows] = units
        return Cells(np.array(sensors), rows, units, widths, self._table["dither"][rows] % widths)

    def heard_round(self, cells: Cells) -> Ints:
        """Return the latest round for which each sensor's symbol is known."""
        rounds: Ints = self._table["heard_round"][cells.rows]
        return rounds

    def has_read(self, cells: Cells) -> np.typing.NDArray[np.bool_]:
        return np.asarray(self._table["read_round"][cells.rows] != _NEVER)

    def is_unknown(self, round: int, cells: Cells) -> np.typing.NDArray[np.bool_]:
        return np.abs(round - self.heard_round(cells)) > forecast.LONGEST_GAP

    def expect(self, round: int, cells: Cells) -> Expectation:
        heard, read = self.heard_round(cells), self._table["read_round"][cells.rows]
        firsts, sizes, chances = forecast.symbol_chances(
            self._states, cells.rows, round - read, cells.units, cells.widths, cells.shifts,
            self._cuts, self._grid.steps,
        )  # fmt: skip
        fails = np.where(round - heard == 1, _STEADY, _IN_A_GAP)
        rates = self._table["failure_rate"][cells.rows]
        fails = np.maximum(
            fails, (rates + _LIKE_THE_REST * rates.sum() / max(1, len(rates))).clip(0, 0.5)
        )
        recovers = (0.5 * np.abs(round - heard) / np.abs(round - read - 1).clip(1)).clip(0, 0.7)
        fails = np.where(heard > read, 1 - np.maximum(recovers, _STEADY), fails)
        starts = np.cumsum(sizes) - sizes
        symbols = np.arange(len(chances)) + np.repeat(firsts - starts, sizes)
        return Expectation(
            self._table["seed"][cells.rows],
            sizes + 1,
            np.insert(symbols, starts, NO_READING),
            np.insert(chances * np.repeat(1 - fails, sizes), starts, fails),
        )

    def learn(self, round: int, cells: Cells, symbols: Ints) -> tuple[Ints, Ints]:
        """Take proved symbols. Return their intervals in steps, which are -1 for NO_READING."""
        low, high = forecast.intervals(
            symbols, cells.widths, cells.shifts, self._cuts, self._grid.steps
        )
        has_reading = (symbols != NO_READING) & (low <= high)
        low, high = np.where(has_reading, low, -1), np.where(has_reading, high, -1)
        self.observe(round, cells, low, high)
        return low, high

    def observe(self, round: int, cells: Cells, low: Ints, high: Ints) -> None:
        """Update the forecasts with intervals, as `learn` returns them."""
        has_reading, is_news = high >= 0, round > self.heard_round(cells)
        worked = is_news & (self.heard_round(cells) == self._table["read_round"][cells.rows])
        worked &= self.has_read(cells)
        rates = self._table["failure_rate"]
        rates[cells.rows[worked]] += (~has_reading[worked] - rates[cells.rows[worked]]) / 16
        chosen = is_news & has_reading
        rows, units = cells.rows[chosen], cells.units[chosen]
        gaps = round - self._table["read_round"][rows]
        lows, highs = (low[chosen] - 0.5) / units, (high[chosen] + 0.5) / units
        forecast.update(self._states, rows, gaps, lows, highs)
        self._table["read_round"][rows] = round
        self._table["heard_round"][cells.rows[is_news]] = round

    def _add(self, sensor: int) -> int:
        row = self._row_of[sensor] = len(self._row_of)
        if row == len(self._table):
            more = max(row, 256)
            self._table = np.concatenate([self._table, np.zeros(more, self._table.dtype)])
            self._states = np.concatenate([self._states, np.zeros((more, *self._states.shape[1:]))])
        probe = self._seed, sensor, self._channel
        self._table[row] = dither(*probe), probe_seed(*probe), 0, _NEVER, _NEVER, 0
        return row
