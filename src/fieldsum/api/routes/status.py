"""How the service is doing, for a person or a load balancer."""

from collections import Counter
from collections.abc import Mapping

from fastapi import APIRouter, Request

from fieldsum.api.access import Reader
from fieldsum.api.caller import CALLER
from fieldsum.api.problems import BusyError
from fieldsum.api.schemas import Alive, BaseHealth, ServiceStatus
from fieldsum.api.service import Service
from fieldsum.engine.live.archive import read_snapshots
from fieldsum.engine.snapshot import Snapshot
from fieldsum.planner.plan import Plan
from fieldsum.site import Site

router = APIRouter(tags=["health"])


@router.get("/readyz")
async def ready(request: Request) -> Alive:
    """For a load balancer: whether this server reached a quorum in the last few seconds."""
    request.app.state.service.feed.check()
    return Alive()


@router.get("/healthz")
async def healthy(request: Request) -> Alive:
    """For a monitor: 503 if not ready, answers or revisions are overdue, or history has a hole."""
    service: Service = request.app.state.service
    if trouble := await service.progress.recent_trouble():
        raise BusyError(trouble)
    return Alive()


@router.get("/v1/status")
async def status(service: Reader) -> ServiceStatus:
    directory = service.directory
    queries = await directory.all()
    latest, overdue = await service.progress.read()
    return ServiceStatus(
        site=service.site.name,
        role=CALLER.get().role,
        time=directory.time(service.clock.now_s()),
        round=directory.round,
        latest_round=max((answer.round for answer in latest), default=None),
        queries=sum(map(directory.is_active, queries)),
        statuses=Counter(answer.status for answer in latest if answer.query not in overdue),
        overdue=overdue,
        bases=await read_base_health(service),
    )


async def read_base_health(service: Service) -> list[BaseHealth]:
    snapshots = await read_snapshots(service.store, service.plan.areas)
    return base_health(service.site, service.plan, snapshots)


def base_health(site: Site, plan: Plan, snapshots: Mapping[int, Snapshot]) -> list[BaseHealth]:
    return [
        BaseHealth(
            id=area,
            sensors=len(sensors),
            last_round=snapshot.round if (snapshot := snapshots.get(area)) else None,
            heard=int((snapshot.last_heard_round >= snapshot.round).sum()) if snapshot else 0,
            # An external base is only a name for its area, and has no process that could be down.
            up=area in site.external
            or bool(snapshot and snapshot.base_heard_round >= snapshot.round - 1),
        )
        for area, sensors in plan.areas.items()
        if area in site.bases
    ]
