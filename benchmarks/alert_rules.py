"""Alerts on estimates against alerts on bounds, over real replays in which a flood drowns gauges.

    python -m benchmarks.alert_rules

Each count and mean gets nine limits, spread over the true values that it takes. The figures are
in journal/alerts-that-survive-failover.md.
"""

from collections import Counter, defaultdict
from dataclasses import replace

import numpy as np

from benchmarks.truth import true_readings, truth
from fieldsum.query.alerts import Rule, Standing, judge
from fieldsum.query.members import members
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.replay import Replay

WAYS = {
    "the estimate alone": (0, "surely"),
    "surely": (1, "surely"),
    "possibly": (1, "possibly"),
}


def first_answers(workload):
    replay = Replay(workload)
    replay.run()
    by_query, rounds = defaultdict(list), workload.world.rounds
    for answer in replay.engine.record.answers:
        if answer.revision == 1 and answer.status != "refused" and answer.round < rounds:
            by_query[answer.query].append(answer)
    return by_query


def true_values(workload, query):
    """In each round."""
    site, region = workload.site, members(workload.site, query)
    rounds = (true_readings(site, query, row) for row in workload.world.readings[query.channel])
    return np.concatenate([truth(site, query, region, readings) for readings in rounds])


def score(rule, bound_share, answers, true):
    tally, standing = Counter(), Standing()
    for answer in answers:
        seen = replace(answer, region_bound=bound_share * answer.region_bound)
        was_firing, standing = standing.firing, judge(rule, standing, seen)
        over, changed = bool(true[answer.round] > rule.limit), standing.firing != was_firing
        tally["calls"] += changed
        tally["false alarms"] += changed and standing.firing and not over
        tally["false all-clears"] += changed and not standing.firing and over
        tally["rounds over"] += over
        tally["of them quiet"] += over and not standing.firing
    return tally


if __name__ == "__main__":
    totals = defaultdict(Counter)
    for seed in (1, 2, 3):
        workload = make_workload(example("drowning", sensors=500, rounds=108, seed=seed))
        answers = first_answers(workload)
        for query in (query for query in workload.queries if query.aggregate != "map"):
            true = true_values(workload, query)
            for limit in np.linspace(true.min(), true.max(), 11)[1:-1]:
                for way, (bound_share, certainty) in WAYS.items():
                    rule = Rule(when="above", limit=limit, certainty=certainty)
                    totals[way].update(score(rule, bound_share, answers[query.name], true))
    for way, tally in totals.items():
        print(way, dict(tally))
