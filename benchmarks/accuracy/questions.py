"""Questions that nobody planned for."""

from dataclasses import replace

import numpy as np

from fieldsum.query.model import Query
from fieldsum.sim.workload import Workload

CONFIDENCES = (0.9, 0.95, 0.99)


def unplanned(workload: Workload) -> list[Query]:
    """Every aggregate of every channel, over boxes small and large, at each confidence."""
    site, rng, queries = workload.site, np.random.default_rng(0), []
    for channel in site.channels:
        readings = workload.world.readings[channel.name]
        probes = np.flatnonzero(site.carries[channel.name])
        kinds = [
            {"aggregate": "mean"},
            {"aggregate": "sum"},
            {"aggregate": "min"},
            {"aggregate": "max"},
            {"aggregate": "quantile", "quantile": 0.9},
            {"aggregate": "count_above", "threshold": float(np.nanquantile(readings, 0.7))},
        ]
        for confidence in CONFIDENCES:
            asked = Query(name="?", aggregate="mean", channel=channel.name, max_error=0)
            asked = replace(asked, confidence=confidence, min_coverage=0)
            queries.append(replace(asked, aggregate="map", cell_m=1500))
            for kind in kinds:
                for reach_m in (600, 2000):
                    centre = rng.choice(probes)
                    x, y = site.x_m[centre], site.y_m[centre]
                    box = (x - reach_m, y - reach_m, x + reach_m, y + reach_m)
                    queries.append(replace(asked, box=box, **kind))
    return [replace(query, name=f"unplanned-{k}") for k, query in enumerate(queries)]
