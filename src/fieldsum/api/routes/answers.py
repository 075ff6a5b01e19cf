"""Reading answers: the latest, one query's history, and one round's revisions."""

import math
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from itertools import accumulate
from typing import Annotated, Literal

from fastapi import APIRouter, Depends, Path, Request, Response
from fastapi import Query as Parameter

from fieldsum.api.access import QuickReader, Reader
from fieldsum.api.feed import Batch
from fieldsum.api.problems import NotFoundError, RequestError
from fieldsum.api.schemas import AnswerPage
from fieldsum.api.service import Service
from fieldsum.query.model import LAST_ROUND, Answer, Query
from fieldsum.site import Site

router = APIRouter(prefix="/v1", tags=["answers"])

Names = Annotated[tuple[str, ...], Parameter(description="Only these queries. It may be repeated.")]
Limit = Annotated[int, Parameter(ge=1, le=5000)]
WithIds = Annotated[bool, Parameter(description="Also give the ids of the contributors.")]

_ROUNDS_AT_ONCE = 1008
"""History is read from the store a week of ten-minute rounds at a time."""
_TABLES_AT_ONCE = 144
_TABLE_ROWS_A_PAGE = 20_000


@dataclass(frozen=True)
class Period:
    start: datetime | None
    end: datetime | None
    all_revisions: bool


async def _period(
    request: Request,
    start: Annotated[str | None, Parameter(description="ISO 8601. Local, unless it says.")] = None,
    end: Annotated[str | None, Parameter(description="Likewise, but not included.")] = None,
    revisions: Literal["latest", "all"] = "latest",
) -> Period:
    site = request.app.state.service.site
    return Period(_time(site, "start", start), _time(site, "end", end), revisions == "all")


def _time(site: Site, name: str, text: str | None) -> datetime | None:
    """Not left to pydantic, which would take a round's number for a time in 1970."""
    if text is None:
        return None
    try:
        time = datetime.fromisoformat(text)
    except ValueError:
        raise RequestError(f"{name}: {text!r} is not a time such as 2027-03-01T06:00Z") from None
    return site.placed(time)


During = Annotated[Period, Depends(_period)]


@router.get("/answers/latest", response_model=AnswerPage)
async def latest(
    service: QuickReader, query: Names = (), contributors: WithIds = False
) -> Response:
    """Each active query's newest answer, confirmed by a quorum. The cursor starts the feed."""
    batch = await service.feed.latest(await checked_names(service, query) or None)
    return await page_of(service, batch, contributors, more=False)


@router.get("/queries/{name}/answers")
async def history(
    service: Reader,
    name: str,
    period: During,
    cursor: Annotated[str, Parameter(pattern=r"^[0-9]{1,10}\.[0-9]{1,10}$")] = "0.0",
    limit: Limit = 1000,
    contributors: WithIds = False,
) -> AnswerPage:
    """The answers whose rounds start in the period, oldest first."""
    query = await service.directory.get(name)
    round_, revision = map(int, cursor.split("."))
    answers: list[Answer] = []
    async for some in answers_during(service, query, period, round_):
        answers += (a for a in some if (a.round, a.revision) > (round_, revision))
        sizes = accumulate(len(answer.table or ()) for answer in answers)
        limit = min(
            limit, next((n + 1 for n, s in enumerate(sizes) if s > _TABLE_ROWS_A_PAGE), limit)
        )
        if len(answers) > limit:
            break
    if shown := answers[:limit]:
        # A later page must not repeat a round because it has been revised meanwhile.
        last = shown[-1]
        cursor = f"{last.round}.{last.revision}" if period.all_revisions else f"{last.round + 1}.0"
    directory = service.directory
    rows = await service.compute(
        lambda: [directory.row(directory.version_at(name, a.round), a, contributors) for a in shown]
    )
    return AnswerPage(answers=rows, cursor=cursor, more=len(answers) > limit)


@router.get("/queries/{name}/answers/{round}")
async def revisions(
    service: Reader, name: str, round_: Annotated[int, Path(alias="round", ge=0, le=LAST_ROUND)]
) -> AnswerPage:
    """Every revision for one round, each with the ids of its contributors."""
    await service.directory.all()  # Another server may just have edited it.
    query = service.directory.version_at((await service.directory.get(name)).name, round_)
    if not (answers := await service.store.answers.history(query.key, round_, round_)):
        raise NotFoundError(f"query {name!r} has no answer for round {round_}")
    rows = [service.directory.row(query, answer, with_ids=True) for answer in answers]
    return AnswerPage(answers=rows, cursor=f"{round_ + 1}.0", more=False)


async def checked_names(service: Service, names: Sequence[str]) -> list[str]:
    return [(await service.directory.get(name)).name for name in dict.fromkeys(names)]


async def page_of(service: Service, batch: Batch, with_ids: bool, more: bool) -> Response:
    """An `AnswerPage`, joined from JSON that the feed has already made."""
    rows = [item.json for item in batch.items]
    if with_ids:
        directory, answers = service.directory, [item.answer for item in batch.items]
        rows = await service.compute(
            lambda: [
                directory.row(directory.version_at(a.query, a.round), a, with_ids)
                .model_dump_json()
                .encode()
                for a in answers
            ]
        )
    ending = b'"cursor":"%d","more":%b' % (batch.cursor, b"true" if more else b"false")
    return Response(
        b'{"answers":[%b],%b}' % (b",".join(rows), ending), media_type="application/json"
    )


async def answers_during(
    service: Service, query: Query, period: Period, from_round: int = 0
) -> AsyncIterator[list[Answer]]:
    """In order, about a week at a time, so that a caller can stop when it has enough."""
    newest = (await service.feed.latest([query.name])).items
    stop = newest[0].answer.round + 1 if newest else 0
    if period.end:
        stop = min(stop, _first_round_from(service, period.end))
    first = from_round
    if period.start:
        first = max(first, _first_round_from(service, period.start))
    at_once = _TABLES_AT_ONCE if query.aggregate == "table" else _ROUNDS_AT_ONCE
    for version in service.directory.versions(query.name):
        end = stop if version.until_round is None else min(stop, version.until_round)
        for start in range(max(first, version.from_round), end, at_once):
            last = min(start + at_once, end) - 1
            answers = await service.store.answers.history(version.key, start, last)
            yield answers if period.all_revisions else list({a.round: a for a in answers}.values())


def _first_round_from(service: Service, time: datetime) -> int:
    return math.ceil((time - service.site.start).total_seconds() / service.site.round_s)
