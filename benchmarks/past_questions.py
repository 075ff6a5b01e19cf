"""How much warming up a question about the past needs (journal/answering-about-the-past.md).

python -m benchmarks.past_questions [EXAMPLE or WORKLOAD]

Boxes that no plan knew of are answered by a model that has run since round 0, as a live one has,
and by models that start some rounds before the round asked about.
"""

import argparse

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.truth import bounds_held
from benchmarks.workloads import named_workload
from fieldsum.engine.answers.merge import merge
from fieldsum.engine.area.ledger import Ledger
from fieldsum.engine.area.model import AreaModel
from fieldsum.engine.live.archive import MODEL_ROUNDS
from fieldsum.planner.install import make_plan
from fieldsum.query.members import members
from fieldsum.query.model import Query
from fieldsum.sim.network import Network

ASKED_ROUNDS = (40, 55, 70, 85)
DESIGNS = {
    "none before": lambda r: (),
    "4 before": lambda r: range(r - 4, r),
    "12 before": lambda r: range(r - 12, r),
    "36 before": lambda r: range(r - 36, r),
    "a kept model, then 12 before": lambda r: {*range(r - r % MODEL_ROUNDS), *range(r - 12, r)},
    "all since round 0": range,
}
BOXES, HALF_SIDE_M = 40, 1500


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="storm")
    name = parser.parse_args().workload
    workload = named_workload(name)
    site, readings, channel = workload.site, workload.world.readings, workload.site.channels[0].name
    plan = make_plan(site, workload.queries)
    network = Network(site, workload.world, plan)
    network.run_until((max(ASKED_ROUNDS) + 1) * site.round_s)
    sums = {}
    for area, deliveries in network.collect([]).deliveries.items():
        ledger = Ledger(site, plan, area)
        for delivery in deliveries:
            ledger.add(delivery)
        sums[area] = [ledger.equations(round_) for round_ in range(max(ASKED_ROUNDS) + 1)]
    centres = np.random.default_rng(0).choice(site.sensor_count, BOXES, replace=False)
    corners = np.c_[site.x_m, site.y_m, site.x_m, site.y_m][centres]
    queries = [
        Query(name=str(n), aggregate="mean", channel=channel, max_error=1, box=tuple(box))
        for n, box in enumerate((corners + HALF_SIDE_M * np.array([-1, -1, 1, 1])).tolist())
    ]

    print("| rounds that the model saw | median bound | within bound |\n| --- | --- | --- |")
    for design, seen in DESIGNS.items():
        answers = []
        for asked in ASKED_ROUNDS:
            views = []
            for area, equations in sums.items():
                model = AreaModel(site, plan.areas[area])
                for round_ in sorted(seen(asked)):
                    model.advance(round_, equations[round_])
                views.append(model.advance(asked, equations[asked]))
            for query in queries:
                region = members(site, query)
                partials = [view.partial(query, region) for view in views]
                answers.append(merge(query, region, asked, partials, 1, 0.0))
        bound = np.median([answer.region_bound for answer in answers if answer.region_bound])
        held = bounds_held(site, readings, queries, answers)
        print(f"| {design} | {bound:.2f} | {held:.1%} |")


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
