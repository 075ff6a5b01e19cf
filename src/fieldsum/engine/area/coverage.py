"""Whether an area's links have worn so thin that its queries' coverage is at risk."""

from collections import defaultdict, deque
from collections.abc import Iterable, Mapping

import numpy as np

from fieldsum.planner.arrays import Ints
from fieldsum.protocol.recipe import FIRST_ROUNDS
from fieldsum.query.model import Query
from fieldsum.recovery.equations import Equations
from fieldsum.site import Site

SHORT_ROUNDS, OF_ROUNDS = 4, 7
"""A lost branch now and then is no reason to spend more. See journal/asking-again.md."""
OUTAGE = 0.6
"""Under this share heard, the trouble is not one that trying harder would mend."""


class Coverage:
    """It is not checkpointed: a worker that takes over merely needs a few rounds to judge."""

    def __init__(self, site: Site, sensors: Ints) -> None:
        self._probes = {name: int(carries[sensors].sum()) for name, carries in site.carries.items()}
        self._shares: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=OF_ROUNDS))

    def note(self, round_: int, equations: Mapping[str, Equations]) -> None:
        for name, sums in equations.items():
            share = len(np.unique(sums.sensors)) / max(1, self._probes[name])
            if round_ >= FIRST_ROUNDS and share >= OUTAGE:
                self._shares[name].append(share)

    def wanting(self, queries: Iterable[Query]) -> set[str]:
        """The channels on which some query has lately had less coverage than it asks."""
        return {
            query.channel
            for query in queries
            if sum(share < query.min_coverage for share in self._shares[query.channel])
            >= SHORT_ROUNDS
        }
