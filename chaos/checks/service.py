"""The service fails clearly, and not for long."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import zip_longest
from math import inf
from statistics import median

from chaos.checks.evidence import Evidence, Revision, told
from chaos.record import Exchange, Fault

RESUME_S = 15.0
_KEPT_SHARE = 0.75
"""Of the readings heard before a fault. The radio alone moves that by a tenth or so."""
_ROUNDS_TO_REGROUP = 2
"""A radio that was off may go on losing readings for so long."""


@dataclass(frozen=True)
class Delays:
    """The longest that anyone was kept waiting, from a fault's start until the next fault's."""

    fault: Fault
    writes_s: float
    reads_s: float
    answers_s: float
    """For a round's answers to every standing query, beyond their usual moment."""

    @property
    def worst_s(self) -> float:
        return max(self.writes_s, self.reads_s, self.answers_s)


def errors_are_as_documented(evidence: Evidence) -> Iterator[str]:
    """Clients ask nothing wrong, except to use a key again, or where they expect an error."""
    first_bodies = {e.key: e.body for e in reversed(evidence.record.exchanges)}
    for exchange in evidence.record.exchanges:
        if exchange.expects and exchange.status not in (None, 503, *exchange.expects):
            yield f"{told(exchange)} got {exchange.status}, and not {exchange.expects[0]}"
        if exchange.succeeded or exchange.status in (None, *exchange.expects):
            continue
        allowed = (409, 503) if exchange.body != first_bodies[exchange.key] else (503,)
        if exchange.status not in allowed or not exchange.reply.get("detail"):
            yield f"{told(exchange)} got {exchange.status}: {exchange.reply}"
    for s in evidence.record.subscriptions:
        if s.status not in (None, 200, 503):
            yield f"{s.client} got {s.status} from {s.server} on resuming at {s.after}"


def drills_go_as_documented(evidence: Evidence) -> Iterator[str]:
    for fault in evidence.record.faults:
        yield from (f"in the {fault}, {surprise}" for surprise in fault.surprises)


def nothing_succeeds_without_a_quorum(evidence: Evidence) -> Iterator[str]:
    spells = [spell for fault in evidence.record.faults for spell in fault.no_quorum]
    for exchange in evidence.record.exchanges:
        latest = exchange.succeeded and exchange.path == "/v1/answers/latest"
        within = any(start < exchange.sent_s and exchange.ended_s < end for start, end in spells)
        if within and (latest or exchange.status == 201):
            yield f"{told(exchange)} succeeded when there could be no quorum"


def the_cluster_heals(evidence: Evidence) -> Iterator[str]:
    for fault in evidence.record.faults:
        if not fault.settled:
            yield f"the cluster was never whole again after the {fault}"


def service_resumes_in_time(evidence: Evidence) -> Iterator[str]:
    for each in delays(evidence):
        if each.fault.single and each.worst_s > RESUME_S:
            yield (
                f"after the {each.fault} at {each.fault.start_s:.0f}, writes took "
                f"{each.writes_s:.1f} s, reads {each.reads_s:.1f} and answers {each.answers_s:.1f}"
            )


def answers_come_within_two_rounds(evidence: Evidence) -> Iterator[str]:
    """Of their round's end, or else of the query's saving, or of a fault that came between."""
    timeline, grace_s = evidence.timeline, 2 * evidence.timeline.round_s
    for name, query in evidence.queries.items():
        for round_ in evidence.due_rounds(query):
            due_s = max(timeline.start_of(round_ + 1), evidence.acknowledged_s[name]) + grace_s
            for fault in evidence.record.faults:
                over_s = fault.start_s + RESUME_S if fault.single else fault.settled_s
                if fault.start_s < due_s:
                    due_s = max(due_s, over_s + grace_s)
            late_s = evidence.first_seen_s.get(Revision(name, round_, 1), 0) - due_s
            if late_s > 0:
                yield f"round {round_} of {name} came {late_s:.1f} s too late"


def delayed_readings_are_not_lost(evidence: Evidence) -> Iterator[str]:
    """A round's last revision has what the bases journalled, unless one has since lost its disk.

    And while every radio works, it hears about as many as before the fault.
    """
    timeline, faults = evidence.timeline, evidence.record.faults
    means = [q for q in evidence.queries.values() if q["aggregate"] == "mean"]
    if not (widest := max(means, key=lambda query: query["members"], default=None)):
        return
    answers = {r.round: a for r, a in evidence.published.items() if r.query == widest["name"]}
    heard = defaultdict(int, {round_: answer["contributors"] for round_, answer in answers.items()})
    wipes = [f for f in faults if f.deafens and f.drill.endswith("_disk")]
    channel, owed = list(evidence.truth.readings).index(widest["channel"]), Counter[int]()
    for at_s, round_, readings in timeline.journalled:
        if not any(f.start_s - timeline.round_s <= at_s <= f.mended_s for f in wipes):
            owed[round_] += readings[channel]
    for round_, count in owed.items():
        # Each change of the site takes at most one probe out of service.
        if heard[round_] < count - (answers.get(round_, {}).get("site_version", 1) - 1):
            yield f"round {round_} heard {heard[round_]} sensors, and the bases journalled {count}"
    if not owed:
        yield "the bases' logs could not be read"
    spans = [fault.rounds for fault in faults if fault.deafens]
    deaf = {r for first, last in spans for r in range(first, last + _ROUNDS_TO_REGROUP + 1)}
    for fault in faults:
        first, last = fault.rounds
        before = heard[first - 1]
        for round_ in sorted(set(range(first, last + 1)) - deaf):
            if (now := heard[round_]) < _KEPT_SHARE * before:
                yield f"round {round_} heard {now} sensors, and {before} before the {fault}"


def delays(evidence: Evidence) -> list[Delays]:
    attempts: dict[tuple[str, int], list[Exchange]] = defaultdict(list)
    for exchange in evidence.record.exchanges:
        attempts[exchange.client, exchange.errand].append(exchange)
    writes = [(a[0].sent_s, a[-1].ended_s) for a in attempts.values() if a[0].method != "GET"]
    reads = [(a[0].sent_s, a[-1].ended_s) for a in attempts.values() if a[0].method == "GET"]
    waits = writes, reads, _waits_for_answers(evidence)
    faults = evidence.record.faults
    return [
        Delays(fault, *(_longest(each, fault, then) for each in waits))
        for fault, then in zip_longest(faults, faults[1:])
    ]


def _waits_for_answers(evidence: Evidence) -> list[tuple[float, float]]:
    """For each round, when its answers would usually have come, and when they had."""
    timeline, standing = evidence.timeline, evidence.truth.standing
    came_s: dict[int, float] = defaultdict(float)
    for revision, seen_s in evidence.first_seen_s.items():
        if revision.number == 1 and revision.query in standing:
            came_s[revision.round] = max(came_s[revision.round], seen_s)
    rounds = range(timeline.last_round + 1)
    waits_s = [came_s.get(round_, inf) - timeline.start_of(round_) for round_ in rounds]
    usual_s = min(median(waits_s), timeline.round_s)
    return [(timeline.start_of(r) + usual_s, came_s.get(r, inf)) for r in rounds]


def _longest(waits: list[tuple[float, float]], fault: Fault, then: Fault | None) -> float:
    """A wait runs on into a next single failure, but stops counting when several machines fail."""
    next_s = then.start_s if then else inf
    stop_s = next_s if then and not then.single else inf
    begun = [(from_s, to_s) for from_s, to_s in waits if from_s < next_s]
    return max([0, *(min(to_s, stop_s) - max(from_s, fault.start_s) for from_s, to_s in begun)])
