"""Solve one group and prove the solution against its tag."""

import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from fieldsum.protocol.payload import sums
from fieldsum.protocol.payload.grid import NO_READING, Grid
from fieldsum.protocol.payload.groups import Group
from fieldsum.station.decoding import search
from fieldsum.station.decoding.probes import Cells, Probes
from fieldsum.station.decoding.problem import Ints, Problem, connect
from fieldsum.station.decoding.propagation import propagate

STAGES = ((1.0, 256, 6), (1.0, 4096, 11), (0.6, 4096, 11), (1.4, 4096, 11), (0.8, 32768, 16))
"""The tries, in turn, as (exponent of the prior, the search's effort, its key bits).

Most groups need only the first. An exponent under 1 allows for a forecast that is too sure, as when
a storm begins, and one over 1 for a forecast that is too vague, as when it ends.
"""

_LONGEST_SEARCHED = 900
"""Beyond this many sums, a search takes long and adds little to belief propagation."""
_PLAUSIBLE_BITS = 5
"""Random sums would have some solution this much dearer than their number."""
_UNKNOWN_BITS = 4
"""The least that a reading with no history takes."""


@dataclass
class Attempt:
    """A group that is being solved, with what must outlast one try."""

    round: int
    group: Group
    cells: list[Cells]
    """For each channel, of all the group's sensors."""
    fitted: Ints
    """Each sensor's channels, as a bit mask."""
    candidates_left: int = sums.MAX_CANDIDATES
    is_hopeless: bool = False
    """The base knows too few of the sensors to try."""
    information_bits: float = 0


class Solver:
    def __init__(self, probes: list[Probes], key_of: Callable[[int], bytes]) -> None:
        self._probes, self._key_of = probes, key_of

    def solve(self, attempt: Attempt, stages: int, candidates: int) -> Ints | None:
        """Return the proved symbols as [channel, sensor], or None."""
        group = attempt.group
        absent = {s: -1 if group.length and s not in group.whole else NO_READING for s in group.ids}
        symbols = np.array([[each.get(s, absent[s]) for s in group.ids] for each in group.values])
        for channel, probes in enumerate(self._probes):
            may_read = (attempt.fitted >> channel & 1 == 1) | probes.has_read(
                attempt.cells[channel]
            )
            symbols[channel, (symbols[channel] < 0) & ~may_read] = NO_READING
        wanted = symbols < 0
        if not wanted.any():
            return symbols if self._prove(attempt, symbols) else None
        cells = [attempt.cells[channel][chosen] for channel, chosen in enumerate(wanted)]
        unknown = sum(
            probes.is_unknown(attempt.round, chosen).sum()
            for probes, chosen in zip(self._probes, cells, strict=True)
        )
        attempt.is_hopeless = unknown * _UNKNOWN_BITS > group.length
        if attempt.is_hopeless:
            return None
        problem = self._pose(attempt, cells)
        last = max(0, attempt.candidates_left - candidates)
        for cost, solution in find_candidates(problem, stages):
            symbols[wanted] = solution
            if self._prove(attempt, symbols):
                attempt.information_bits = cost
                return symbols
            if attempt.candidates_left <= last:
                break
        return None

    def _pose(self, attempt: Attempt, cells: list[Cells]) -> Problem:
        group = attempt.group
        expected = [p.expect(attempt.round, c) for p, c in zip(self._probes, cells, strict=True)]
        starts = np.concatenate([[0], *(e.sizes for e in expected)]).cumsum()
        symbols = np.concatenate([e.symbols for e in expected])
        seeds = np.concatenate([e.seeds for e in expected])
        packed = np.frombuffer(group.sums.to_bytes((group.length + 7) // 8, "little"), np.uint8)
        return Problem(
            starts,
            symbols,
            np.concatenate([e.chances for e in expected]),
            *connect(seeds, symbols[starts[1:] - 1], group.length),
            np.unpackbits(packed, count=group.length, bitorder="little").astype(np.int64),
        )

    def _prove(self, attempt: Attempt, symbols: Ints) -> bool:
        """Check a candidate against the tag, and count it against the group's allowance."""
        if attempt.candidates_left <= 0:
            return False
        attempt.candidates_left -= 1
        widths = np.array([cells.widths for cells in attempt.cells]).T.tolist()
        tag, labels = attempt.group.tag, [probes.label for probes in self._probes]
        for sensor, width, row in zip(attempt.group.ids, widths, symbols.T.tolist(), strict=True):
            tag ^= sums.tag(self._key_of(sensor), attempt.round, sensor, labels, width, row)
        return tag == 0


@functools.cache
def compile_kernels() -> None:
    """Solve a group of one reading, so that no real round waits for the compiler.

    The first call on a machine takes some seconds. Later ones load the result from disk.
    """
    probes, group, zero = Probes(0, 0, Grid(9, 1)), Group([0], 1), np.zeros(1, np.int64)
    group.length, cells = 8, probes.cells([0], zero, zero)
    probes.learn(0, cells, zero + 1)
    Solver([probes], bytes).solve(Attempt(1, group, [cells], zero + 1), 1, 9)


def find_candidates(problem: Problem, stages: int) -> Iterator[tuple[float, Ints]]:
    """Yield distinct solutions of the sums, with their information, from ever longer searches."""
    length = len(problem.sums)
    seen: set[bytes] = set()
    beliefs, last_exponent = problem.chances, 0.0
    for exponent, effort, key_bits in STAGES[:stages]:
        if exponent != last_exponent:
            tempered = problem._replace(chances=problem.chances**exponent)
            beliefs, best, fits = propagate(tempered, min(6 + length // 24, 50))
            last_exponent = exponent
            if fits and best.tobytes() not in seen:
                seen.add(best.tobytes())
                yield search.cost_of(problem, best), best
        if length > _LONGEST_SEARCHED:
            continue
        for rank, (cost, solution) in enumerate(search.solve(problem, beliefs, effort, key_bits)):
            is_plausible = rank == 0 or cost <= length + _PLAUSIBLE_BITS
            if is_plausible and solution.tobytes() not in seen:
                seen.add(solution.tobytes())
                yield cost, solution
