"""Holds what was stored against the truth, and what subscribers got against what was stored."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from benchmarks.national.audience import Subscriber
from benchmarks.national.recording import Recording
from benchmarks.truth import LEAST_ANSWERED, PROMISED_SHARE, bounds_held
from fieldsum.query.model import Answer
from fieldsum.site import load_site
from fieldsum.store import Store


async def read_answers(store: Store, rounds: int) -> list[Answer]:
    answers, cursor, more = [], 0, True
    while more:
        published, cursor, more = await store.answers.changes(cursor)
        answers += (each.answer for each in published if each.answer.round < rounds)
    return answers


def check_answers(folder: Path, recording: Recording, rounds: int, answers: list[Answer]) -> str:
    """A line of figures. Exits if a promise is broken."""
    site = load_site(folder / "site", with_survey=False)
    revisions: dict[str, dict[int, list[Answer]]] = defaultdict(lambda: defaultdict(list))
    for answer in answers:
        revisions[answer.query][answer.round].append(answer)
    first = Counter()
    for query in recording.queries:
        for round_ in filter(query.is_due, range(rounds)):
            chain = revisions[query.name][round_]
            if [answer.revision for answer in chain] != list(range(1, max(len(chain), 1) + 1)):
                raise SystemExit(f"{query.name}, round {round_}: an answer is missing or doubled")
            first[chain[0].status] += 1
    held = bounds_held(site, recording.readings, recording.queries, answers)
    figures = (
        f"{len(answers)} answers, {held:.2%} within their bounds; first revisions: "
        + ", ".join(f"{count} {status}" for status, count in first.most_common())
    )
    if held < PROMISED_SHARE or 1 - first["refused"] / first.total() < LEAST_ANSWERED:
        raise SystemExit(figures)
    return figures


def check_receipts(subscribers: Iterable[Subscriber], answers: list[Answer], rounds: int) -> None:
    """Each has all of its answers, once and in order, and they are those that the store holds."""
    stored = defaultdict(list)
    for a in answers:
        line = a.query, a.round, a.revision, None if isinstance(a.value, tuple) else a.value
        stored[a.query].append(line)
        stored[None].append(line)
    for subscriber in subscribers:
        got = [receipt[:4] for receipt in subscriber.receipts if receipt.round < rounds]
        if subscriber.reads and got != stored[subscriber.query]:
            raise SystemExit(
                f"a subscriber to {subscriber.query} got {len(got)} answers, which are not the "
                f"{len(stored[subscriber.query])} stored"
            )
