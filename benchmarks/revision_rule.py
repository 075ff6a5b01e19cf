"""What each rule for revising costs and buys (journal/which-late-data-is-worth-a-revision.md).

python -m benchmarks.revision_rule [EXAMPLE or WORKLOAD]

The network is simulated once. Every rule then gets the same deliveries at the same times, and
issues the same orders.
"""

import argparse
import math
import time
from unittest.mock import Mock, patch

from threadpoolctl import threadpool_limits

from benchmarks.workloads import named_workload
from fieldsum.engine.area import attendance, rounds
from fieldsum.engine.local import LocalEngine
from fieldsum.sim.replay import Replay

RULES = {"never": math.inf, "any": 1e-9, "1%": 0.01, "2%": 0.02, "5%": 0.05, "20%": 0.2}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="faults")
    name = parser.parse_args().workload
    workload = named_workload(name)
    replay, decisions, steer = Replay(workload), {}, rounds.steer
    engine, calls = replay.engine, Mock(wraps=replay.engine)
    type(calls).wake_s = property(lambda _: engine.wake_s)
    replay.engine = calls

    def steer_once(site, plan, orders, situation):
        when = orders.area, situation.round
        if when not in decisions:
            decided = steer(site, plan, orders, situation)
            decisions[when] = None if decided is orders else decided
        issued = decisions[when]
        return issued if issued and issued.issued_round > orders.issued_round else orders

    print(
        "| gain needed | later revisions | answers made ok | contributors gained | engine CPU-s |"
    )
    print("| --- | --- | --- | --- | --- |")
    with patch.object(rounds, "steer", steer_once), threadpool_limits(1):
        replay.run()
        for rule, gain in RULES.items():
            attendance.WORTHWHILE_GAIN = gain
            trial = LocalEngine(workload.site, replay.plan, workload.world.rounds)
            started_s = time.process_time()
            for method, arguments, keywords in calls.method_calls:
                getattr(trial, method)(*arguments, **keywords)
            print(
                f"| {rule} | {_gains(trial)} | {time.process_time() - started_s:.0f} |", flush=True
            )


def _gains(engine: LocalEngine) -> str:
    answers = engine.record.answers
    first = {(a.query, a.round): a for a in answers if a.revision == 1}
    last = {(a.query, a.round): a for a in answers}
    mended = sum(first[key].status != "ok" == answer.status for key, answer in last.items())
    gained = sum(len(a.contributors) - len(first[key].contributors) for key, a in last.items())
    return f"{len(answers) - len(first):,} on {len(first):,} | {mended} | {gained:,}"


if __name__ == "__main__":
    main()
