"""Listing and cancelling the saved queries."""

from fastapi import APIRouter

from fieldsum.api.access import Reader, Writer
from fieldsum.api.schemas import QueryInfo, QueryList

router = APIRouter(prefix="/v1", tags=["queries"])


@router.get("/queries")
async def list_queries(service: Reader) -> QueryList:
    """Every query that was ever acknowledged, oldest first."""
    return QueryList(queries=list(map(service.directory.info, await service.directory.all())))


@router.get("/queries/{name}")
async def get_query(service: Reader, name: str) -> QueryInfo:
    await service.directory.all()  # Another server may just have cancelled it.
    return service.directory.info(await service.directory.get(name))


@router.delete("/queries/{name}")
async def cancel_query(service: Writer, name: str) -> QueryInfo:
    """The round under way is the last to be answered. The name and the answers stay."""
    directory = service.directory
    query = await directory.get(name)
    ended = await service.store.queries.cancel(name, directory.next_round) or query
    return directory.info(ended)
