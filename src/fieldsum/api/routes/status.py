"""How the service is doing, for a person or a load balancer."""

from collections import Counter

from fastapi import APIRouter, Request

from fieldsum.api.access import Reader
from fieldsum.api.schemas import Alive, BaseHealth, ServiceStatus
from fieldsum.api.service import Service
from fieldsum.engine.live.archive import read_snapshots

router = APIRouter(tags=["health"])


@router.get("/healthz")
async def alive(request: Request) -> Alive:
    """Whether this server reached a quorum in the last few seconds. It needs no token."""
    request.app.state.service.feed.check()
    return Alive()


@router.get("/v1/status")
async def status(service: Reader, request: Request) -> ServiceStatus:
    directory = service.directory
    queries = await directory.all()
    latest = [item.answer for item in (await service.feed.latest(None)).items]
    return ServiceStatus(
        site=service.site.name,
        role=request.state.role,
        time=directory.time(service.clock.now_s()),
        round=directory.round,
        latest_round=max((answer.round for answer in latest), default=None),
        queries=sum(map(directory.is_active, queries)),
        statuses=Counter(answer.status for answer in latest),
        bases=await base_health(service),
    )


async def base_health(service: Service) -> list[BaseHealth]:
    snapshots = await read_snapshots(service.store, service.plan.areas)
    return [
        BaseHealth(
            id=area,
            sensors=len(sensors),
            last_round=snapshot.round if (snapshot := snapshots.get(area)) else None,
            heard=int((snapshot.last_heard_round >= snapshot.round).sum()) if snapshot else 0,
            up=bool(snapshot and snapshot.base_heard_round >= snapshot.round - 1),
            in_refuge=bool(snapshot and snapshot.in_refuge),
        )
        for area, sensors in service.plan.areas.items()
    ]
