"""Asking: saving or editing a standing query, explaining one, or putting one to the past."""

import asyncio
import itertools
import secrets
from collections.abc import Container, Mapping
from dataclasses import replace
from http import HTTPStatus
from typing import Annotated, Any
from urllib.parse import quote

import orjson
from fastapi import APIRouter, Body, Header, Request, Response
from fastapi import Query as Parameter
from pydantic import BaseModel, ConfigDict, Discriminator, Field, Tag

from fieldsum.api import audit
from fieldsum.api.access import Reader, Writer, authorize
from fieldsum.api.caller import CALLER
from fieldsum.api.directory import joined
from fieldsum.api.limits import while_connected
from fieldsum.api.problems import ConflictError, RequestError
from fieldsum.api.routes.queries import check_room
from fieldsum.api.schemas import Explanation, PastAnswers, Reply, Saved
from fieldsum.api.service import Service
from fieldsum.engine.live.archive import newest_rounds
from fieldsum.query.check import check_name, check_query
from fieldsum.query.language import Statement, parse
from fieldsum.query.model import Answer, Query
from fieldsum.store.queries import OvertakenError

router = APIRouter(prefix="/v1", tags=["queries"])

_EXAMPLE = "SELECT AVG(moisture) FROM sensors EVERY 1 HOUR"


class Sql(BaseModel):
    model_config = ConfigDict(extra="forbid")

    sql: str = Field(min_length=1, description="See docs/language.md.", examples=[_EXAMPLE])
    name: str | None = Field(
        default=None, description="One is made up if this and AS are left out."
    )


def _form(body: Any) -> str:
    return "structured" if isinstance(body, dict) and "aggregate" in body else "text"


Question = Annotated[
    Annotated[Sql, Tag("text")] | Annotated[Query, Tag("structured")], Discriminator(_form), Body()
]
Key = Annotated[
    str | None,
    Header(max_length=200, description="A request with a key seen before saves nothing more."),
]


@router.post(
    "/queries",
    response_model=Reply,
    responses={201: {"model": Saved, "description": "It is on disk."}},
)
async def submit(
    service: Reader,
    question: Question,
    request: Request,
    response: Response,
    idempotency_key: Key = None,
) -> Reply | Response:
    """Save a standing query, which takes the write role.

    With EXPLAIN, or with a time that has passed, as in AT or BETWEEN, nothing is saved.
    """
    statement = await understand(service, question)
    if statement.explain:
        return await _explain(service, statement)
    if statement.past is not None:
        return await while_connected(request.receive, _ask(service, statement))
    authorize(service, "write")
    asked = question.sql if isinstance(question, Sql) else question.encode().decode()
    async with audit.recording(service.store, request, "save_query", asked, statement.query.name):
        saved = await while_connected(request.receive, _save(service, statement, idempotency_key))
        audit.describe(saved.name)
    if saved.created:
        response.status_code = HTTPStatus.CREATED
        response.headers["Location"] = f"/v1/queries/{quote(saved.name)}"
    return saved


@router.put("/queries/{name}")
async def edit_query(
    service: Writer,
    name: str,
    question: Question,
    version: Annotated[
        int | None, Parameter(description="Only if it is still at this one.")
    ] = None,
    idempotency_key: Key = None,
) -> Saved:
    """Make a new version, from the next round. The query keeps its name, answers and alerts."""
    directory, statement = service.directory, await understand(service, question, name=name)
    if statement.explain or statement.past is not None:
        raise RequestError("a standing query cannot have EXPLAIN, or a time that has passed")
    async with service.admitting.turn():
        explanation, saved = await _explain(service, statement), await directory.all()
        old, new = await directory.get(name), statement.query
        CALLER.get().require_owner(old.owner, f"the query {name!r}")
        audit.describe(name, new.sql or new.encode().decode())
        if keyed := await _saved_with(service, idempotency_key, new):
            return _saved(service, keyed, None)
        if _ask_the_same(old, new) and old.until_round == new.until_round:
            return _saved(service, old, None)
        if version not in (None, old.version):
            raise ConflictError(f"{name!r} is now at version {old.version}: look at it again")
        if not directory.is_active(old):
            raise ConflictError(f"{name!r} has ended: save this under a new name")
        if (unit := directory.unit(old)) and unit != explanation.unit:
            raise ConflictError(
                f"{name!r} is in {unit}, and its history and alerts would make no sense in "
                f"{explanation.unit or 'another unit'}: save this under a new name"
            )
        await check_room(service, (query for query in saved if query.name != name), [new])
        new = replace(new, version=old.version + 1, owner=old.owner)
        key = idempotency_key or secrets.token_hex(16)
        try:
            begun = await service.store.queries.edit(
                old.key, replace(new, name=new.key), directory.next_round, key
            )
        except OvertakenError as error:
            raise ConflictError(f"{error}: look at it again") from None
        return _saved(service, await directory.by_key(begun.name), explanation)


@router.post("/explain")
async def explain(service: Reader, question: Question) -> Explanation:
    """How the query is understood, and which sensors it covers. Nothing is saved."""
    return await _explain(service, await understand(service, question))


@router.post("/ask", response_model=PastAnswers)
async def ask(service: Reader, question: Question, request: Request) -> Response:
    """Answer once from stored readings: for the time that it names, or else for the last round."""
    statement = await understand(service, question, once=True)
    return await while_connected(request.receive, _ask(service, statement))


async def understand(
    service: Service, question: Sql | Query, once: bool = False, name: str | None = None
) -> Statement:
    site, now, places = service.site, service.directory.round, service.directory.places
    if once and (now := await _first_unsolved_round(service)) < 1:
        raise RequestError("no round has finished yet: ask again after the first")
    if isinstance(question, Sql):
        statement = await service.compute(
            lambda: parse(
                question.sql,
                site,
                now,
                name or question.name,
                once=once,
                places=places,
                site_at=service.sites.layout,
            )
        )
    else:
        query = replace(
            question, name=name or question.name, from_round=max(question.from_round, now)
        )
        await service.compute(lambda: check_query(site, query))
        statement = Statement(replace(query, sql=None))
    _check_usable(statement.query)
    return statement


async def _first_unsolved_round(service: Service) -> int:
    """The round under way, or one beside it: the engine solves a round near the time it ends."""
    now = service.directory.round
    solved = (await newest_rounds(service.store, service.plan.areas)).values()
    first = min(solved, default=now - 1) + 1
    return first if abs(first - now) <= 1 else now


def most_rows(service: Service, statement: Statement) -> int:
    numbers = sum(o.column.estimated for o in statement.plan.outputs) if statement.plan else 0
    return service.limits.export_values // max(numbers, 1)


async def answer_once(service: Service, statement: Statement) -> list[Answer]:
    query, plan = statement.query, statement.plan
    last_round = await _first_unsolved_round(service) - 1
    async with service.solving.turn():
        sites, now_s = await service.store.site.read(), service.clock.now_s()
        await service.store.history.catch_up()
        if plan:
            answers = [
                (await service.history.table(sites, query, plan, most_rows(service, statement)))[0]
            ]
        else:
            rounds = statement.past or range(last_round, last_round + 1)
            answers, _ = await service.history.plain(sites, [query], rounds)
        return [replace(answer, published_s=now_s) for answer in answers]


async def _ask(service: Service, statement: Statement) -> Response:
    """A `PastAnswers`, joined from the JSON of its answers."""
    directory, query = service.directory, statement.query
    answers = await answer_once(service, statement)

    def write() -> bytes:
        reply = PastAnswers(
            queries=[directory.info(query)], answers=[], note=joined(statement.notes)
        )
        rows = [orjson.Fragment(directory.row_json(query, answer)) for answer in answers]
        return orjson.dumps(reply.model_dump(mode="json") | {"answers": rows})

    async with service.solving.turn():
        return Response(await asyncio.to_thread(write), media_type="application/json")


async def _explain(service: Service, statement: Statement) -> Explanation:
    info = await service.compute(lambda: service.directory.info(statement.query))
    said = {
        name: getattr(info, name) for name in ("sql", "members", "unit", "max_error", "columns")
    }
    return Explanation(**said, note=joined([info.note, *statement.notes]))


async def _save(service: Service, statement: Statement, key: str | None) -> Saved:
    """Save the query, or start again if another server has saved any since it was checked."""
    async with service.admitting.turn():
        explanation = await _explain(service, statement)
        while True:
            # Names before the key, or a repeat saved in between would look like a stranger.
            saved = {query.name: query for query in await service.directory.all()}
            count = len(service.store.queries.known)
            if earlier := await _saved_earlier(service, saved, statement, key):
                return _saved(service, earlier, None)
            query = replace(statement.query, owner=CALLER.get().owner)
            await check_room(service, saved.values(), [query])
            if not statement.is_named:
                query = _with_free_name(saved, query)
            try:
                stored = await service.store.queries.save_all([query], key, after=count)
            except OvertakenError:
                continue
            if stored.created:
                return _saved(service, stored.queries[0], explanation)


async def _saved_with(service: Service, key: str | None, asked: Query) -> Query | None:
    if not key or not (stored := await service.store.queries.saved_with(key)):
        return None
    earlier = await service.directory.by_key(stored[-1].name)
    if not _ask_the_same(earlier, asked):
        raise ConflictError(f"that key has saved a different query, {earlier.name!r}")
    return earlier


async def _saved_earlier(
    service: Service, saved: Mapping[str, Query], statement: Statement, key: str | None
) -> Query | None:
    """A repeat is known by its key, or else by its name. Anything else under either conflicts."""
    if keyed := await _saved_with(service, key, statement.query):
        return keyed
    if (earlier := saved.get(statement.query.name)) is None:
        return None
    is_repeat = _ask_the_same(earlier, statement.query) and service.directory.is_active(earlier)
    if is_repeat and (statement.is_named or not key):
        return earlier
    if statement.is_named:
        raise ConflictError(
            f"the name {earlier.name!r} is taken, and its answers are kept: edit that query, "
            "or choose another name"
        )
    return None


def _ask_the_same(earlier: Query, asked: Query) -> bool:
    """Allowing for what saving changes: when it starts. The same text always asks the same."""
    if earlier.sql and earlier.sql == asked.sql:
        return True

    def gist(query: Query) -> Query:
        sql = " ".join((query.sql or "").split()) if query.aggregate == "table" else None
        return replace(
            query, name="gist", version=1, from_round=0, until_round=None, sql=sql, owner=None
        )

    if asked.sql and asked.sql == earlier.sql:
        # The default error of a sum or a count follows the number of members, which may change.
        asked = replace(asked, max_error=earlier.max_error)
    return gist(earlier) == gist(asked)


def _with_free_name(taken: Container[str], query: Query) -> Query:
    suffixes = itertools.chain([""], (f"-{number}" for number in itertools.count(2)))
    return replace(query, name=next(n for s in suffixes if (n := query.name + s) not in taken))


def _check_usable(query: Query) -> None:
    check_name(query.name)
    if query.until_round is not None and query.until_round <= query.from_round:
        raise RequestError(f"'until_round' must be after round {query.from_round}")


def _saved(service: Service, query: Query, explanation: Explanation | None) -> Saved:
    return Saved(
        name=query.name,
        created=explanation is not None,
        queries=[service.directory.info(query)],
        explanation=explanation,
    )
