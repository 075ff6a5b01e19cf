"""Each answer is owed, says what it rests on, and is as right as it claims."""

import re
from collections import defaultdict
from collections.abc import Iterator
from math import isclose
from typing import Any

import numpy as np

from chaos.checks.evidence import Evidence, Revision
from chaos.record import AUDITOR, Json

_NUMBERS = ("value", "bound", "region_value", "region_bound")
_FLOAT32_ERROR = 1e-6
"""The true readings are stored to this share of their size."""
_FEWEST_TELLING_MISSES = 30
"""Answers of one round miss together, so fewer than this say nothing about a rate."""


def due_rounds_are_answered(evidence: Evidence) -> Iterator[str]:
    """And no others are."""
    if not evidence.feed:
        yield "the answers could not be read back"
    for name, query in evidence.queries.items():
        due = evidence.due_rounds(query)
        if missing := [r for r in due if Revision(name, r, 1) not in evidence.published]:
            yield f"{name} has neither answer nor refusal for rounds {missing}"
        answered = {r.round for r in evidence.between(0, 1 << 62, name)}
        if undue := {r for r in answered if r <= evidence.timeline.last_round} - set(due):
            yield f"{name} has answers for rounds {sorted(undue)}, which were not due"


def status_is_honest(evidence: Evidence) -> Iterator[str]:
    for revision, answer in evidence.published.items():
        if (query := evidence.queries.get(revision.query)) and (lie := _lie_in(answer, query)):
            yield f"{revision} is {answer['status']}, yet {lie}"


def no_contributor_counts_twice(evidence: Evidence) -> Iterator[str]:
    for revision, answer in _with_contributors(evidence).items():
        cells = evidence.truth.cells(evidence.queries[revision.query], evidence.probes_of(answer))
        members = set(np.concatenate(cells).tolist())
        ids = answer["contributor_ids"]
        if not len(set(ids)) == len(ids) == answer["contributors"]:
            yield f"{revision} counts {answer['contributors']} of {len(set(ids))} contributors"
        if strangers := set(ids) - members:
            yield f"{revision} has contributors that are not members: {sorted(strangers)}"
        if answer["members"] != len(members):
            yield f"{revision} miscounts its members"


def history_and_answers_agree(evidence: Evidence) -> Iterator[str]:
    """Neither has lost a reading that the other has. A revision may follow the question."""
    heard: dict[tuple[str, int], dict[str, int]] = defaultdict(dict)
    asks = evidence.replies("POST", "/v1/ask")
    for ask in (each for each in asks if each.client == AUDITOR):
        for row in _rows(ask.reply["answers"][0]):
            round_ = ask.reply["queries"][0]["channel"], row["cells"]["round"]
            heard[round_][row["cells"]["basin"]] = row["contributors"]
    if not heard:
        yield "the history could not be read back"
    for revision in {each[:2]: each for each in evidence.published}.values():
        query, answer = evidence.queries.get(revision.query), evidence.published[revision]
        if not query or not heard or revision.round >= evidence.timeline.last_round:
            continue
        if query["aggregate"] != "map" and "INSIDE" not in query["sql"]:
            basins = heard[query["channel"], revision.round]
            named = re.findall("'(.*?)'", query["sql"]) or basins
            count = sum(basins.get(basin, 0) for basin in named)
            is_newer = evidence.first_seen_s[revision] > asks[0].sent_s
            if count > answer["contributors"] or (count < answer["contributors"] and not is_newer):
                yield f"{revision} has {answer['contributors']} readings, and the history {count}"


def bounds_hold(evidence: Evidence) -> Iterator[str]:
    """For degraded answers on their own too, since failures make them and they are the fewer."""
    for kind, outcomes in bound_outcomes(evidence).items():
        misses = sum(not held for held, _ in outcomes)
        if misses > max(sum(1 - confidence for _, confidence in outcomes), _FEWEST_TELLING_MISSES):
            yield f"the {kind} answers was outside its bound {misses} times in {len(outcomes)}"


def bound_outcomes(evidence: Evidence) -> dict[str, list[tuple[bool, float]]]:
    """For each kind of bound: whether it held each time, and the confidence that was claimed."""
    outcomes = defaultdict(list)
    for (name, round_, _), answer in _with_contributors(evidence).items():
        query, probes = evidence.queries[name], evidence.probes_of(answer)
        cells = evidence.truth.cells(query, probes)
        heard = [np.intersect1d(cell, answer["contributor_ids"]) for cell in cells]
        for prefix, groups in (("", heard), ("region_", cells)):
            if answer[f"{prefix}value"] is None:
                continue
            truths = [evidence.truth.value(query, round_, probes, g) for g in groups]
            claims = _each(answer[f"{prefix}value"]), _each(answer[f"{prefix}bound"])
            statuses = [row["status"] for row in _rows(answer)] or [answer["status"]] * len(groups)
            each = zip(statuses, truths, *claims, strict=True)
            held = all(status == "refused" or _holds(*cell) for status, *cell in each)
            outcomes[f"{prefix}value of {answer['status']}"].append((held, answer["confidence"]))
    return dict(sorted(outcomes.items()))


def _holds(truth: float | None, value: float | None, bound: float | None) -> bool:
    if truth is None or value is None or bound is None:
        return truth is None
    return abs(value - truth) <= bound + _FLOAT32_ERROR * abs(truth)


def _lie_in(answer: Json, query: Json) -> str | None:
    if answer["confidence"] < query["confidence"]:
        return "its confidence is less than was asked"
    if not isclose(answer["coverage"], answer["contributors"] / answer["members"], abs_tol=1e-6):
        return "its coverage is not contributors over members"
    if answer["status"] != "ok" and not answer["reason"]:
        return "it gives no reason"
    if answer["status"] == "refused":
        return "it has numbers" if any(answer[key] is not None for key in _NUMBERS) else None
    if any(answer[key] is None for key in _NUMBERS):
        return "it lacks numbers"
    parts = [answer] if answer["status"] == "ok" else []
    for number, row in enumerate(_rows(answer)):
        if "ok" in (answer["status"], row["status"]):
            parts.append(row | {key: answer[key][number] for key in ("bound", "region_bound")})
    return next(filter(None, (_shortfall_of(part, query) for part in parts)), None)


def _shortfall_of(part: Json, query: Json) -> str | None:
    """Why an answer, or one row of a table, is not as good as was asked."""
    if (coverage := part["contributors"] / part["members"]) < query["min_coverage"] - 1e-9:
        return f"its coverage is {coverage:.2f}"
    bounds = _each(part["bound"]) + _each(part["region_bound"])
    widest = max(bound for bound in bounds if bound is not None)
    return f"its bound is {widest}" if widest > query["max_error"] else None


def _with_contributors(evidence: Evidence) -> dict[Revision, Json]:
    return {
        Revision.of(answer): answer
        for _, answer in evidence.sightings()
        if answer["contributor_ids"] is not None and answer["query"] in evidence.queries
    }


def _rows(answer: Json) -> list[Json]:
    return list(answer["table"]["rows"]) if answer.get("table") else []


def _each(numbers: Any) -> list[float | None]:
    return numbers if isinstance(numbers, list) else [numbers]
