"""Weak points of a site's radio network, found from its survey before anything is installed."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, depth_first_order, shortest_path

from fieldsum.site.model import Site

USABLE_PRR = 0.3
"""A link is counted only if at least this share of frames pass, in each surveyed direction."""
LISTED_RELAYS = 3
WORTH_NAMING = 5
"""A relay is named only if at least this many sensors depend on it."""
CROWDED_RELAY = 400
"""Sensors to each relay of a ring, above which the relays' batteries set the network's life."""

Ints = NDArray[np.int64]


class Weakness(NamedTuple):
    problem: str
    remedy: str
    nodes: Sequence[int] = ()
    is_fatal: bool = False
    """Some sensors will never be heard."""


class Connectivity:
    """The usable links of a survey, with all the bases taken as one node."""

    def __init__(self, site: Site) -> None:
        self._site, self._sink = site, site.node_count
        src, dst, prr = site.radio_survey
        shape = (site.node_count + 1,) * 2
        good, bad = (
            csr_array((np.ones(kept.sum()), (src[kept], dst[kept])), shape)
            for kept in (prr >= USABLE_PRR, prr < USABLE_PRR)
        )
        one, other = ((good + good.T > 0) > (bad + bad.T > 0)).nonzero()
        self._idle_bases = sorted(set(site.bases) - site.external - set(one.tolist()))
        merged = np.arange(site.node_count + 1)
        merged[list(site.bases)] = self._sink
        self._one, self._other = merged[one], merged[other]
        self._graph = csr_array((np.ones(len(one)), (self._one, self._other)), shape)
        self.hops: NDArray[np.float64] = shortest_path(
            self._graph, unweighted=True, indices=self._sink
        )
        """By node: the fewest hops to a base, or infinity."""

    def weaknesses(self) -> list[Weakness]:
        """List what may go wrong, the fatal first."""
        return [*self._of_routes(), *self._of_bridges(), *self._of_bases()]

    def sole_dependants(self) -> Ints:
        """Count, for each node, the others that lose every route if it dies.

        This is Hopcroft and Tarjan's search for cut vertices.
        """
        count = self._sink + 1
        order, above = depth_first_order(self._graph, self._sink)
        visited = np.full(count, count)
        visited[order] = np.arange(len(order))
        earliest = visited.copy()
        np.minimum.at(earliest, self._one, visited[self._other])
        size, dependants = np.ones(count, np.int64), np.zeros(count, np.int64)
        for sensor in order[:0:-1].tolist():
            parent = above[sensor]
            size[parent] += size[sensor]
            earliest[parent] = min(earliest[parent], earliest[sensor])
            if earliest[sensor] >= visited[parent]:
                dependants[parent] += size[sensor]
        return dependants[:-1]

    def _of_routes(self) -> Iterator[Weakness]:
        sensors = np.setdiff1d(self._site.sensors, np.array(list(self._site.external), np.int64))
        if cut_off := sensors[np.isinf(self.hops[sensors])].tolist():
            problem = f"No usable route to a base for {_sensors(len(cut_off))}"
            yield Weakness(problem, "add relays, or a base", cut_off, is_fatal=True)
        dependants = self.sole_dependants()
        for sensor in np.argsort(-dependants, kind="stable")[:LISTED_RELAYS].tolist():
            if dependants[sensor] >= WORTH_NAMING:
                problem = f"One sensor is the only way out for {_sensors(dependants[sensor])}"
                yield Weakness(problem, "add a second relay beside it", [sensor])

    def _of_bridges(self) -> Iterator[Weakness]:
        """Find the most crowded bridge: few sensors, of one hop count, that many must pass."""
        worst: tuple[float, int, Ints] = (CROWDED_RELAY, 0, np.zeros(0, np.int64))
        for ring in range(1, int(self.hops[np.isfinite(self.hops)].max()) + 1):
            outer = np.flatnonzero(np.isfinite(self.hops) & (self.hops >= ring))
            if len(outer) <= CROWDED_RELAY:
                break
            _, part = connected_components(self._graph[outer][:, outer])
            is_relay = self.hops[outer] == ring
            sizes = np.bincount(part)
            load = sizes / np.bincount(part[is_relay], minlength=len(sizes))
            if load[top := load.argmax()] > worst[0]:
                worst = load[top], sizes[top], outer[is_relay & (part == top)]
        _, behind, relays = worst
        if behind:
            problem = f"{_sensors(behind)} must all pass through {len(relays)}, which will tire"
            yield Weakness(problem, "add a base beyond them, or relays beside", relays.tolist())

    def _of_bases(self) -> Iterator[Weakness]:
        if self._idle_bases:
            yield Weakness("A base hears no sensor", "move it within range", self._idle_bases)
        if (
            len(
                working := sorted(set(self._site.bases) - {*self._idle_bases, *self._site.external})
            )
            == 1
        ):
            yield Weakness("If the base is lost, nothing is heard", "add a second", working)


def _sensors(count: int) -> str:
    return "1 sensor" if count == 1 else f"{count:,} sensors"
