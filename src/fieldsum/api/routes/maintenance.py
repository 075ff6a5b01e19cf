"""The maintenance list: where a crew should go, as a table or as a map."""

import json
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

import numpy as np
from fastapi import APIRouter, Response
from numpy.typing import NDArray

from fieldsum.api.access import Reader
from fieldsum.api.routes.network import health_column
from fieldsum.api.site_schemas import MaintenanceJob, MaintenanceList
from fieldsum.engine.live.archive import read_snapshots
from fieldsum.engine.snapshot import Snapshot
from fieldsum.planner.plan import Plan
from fieldsum.site import Site
from fieldsum.site.globe import UnknownCrsError, to_degrees
from fieldsum.site.maintenance import Job, Reports, Task, list_jobs
from fieldsum.site.model import Floats
from fieldsum.site.suspects import find_suspects
from fieldsum.units import DAY_S, HOUR_S

router = APIRouter(prefix="/v1", tags=["health"])

WINDOW_S = 7 * DAY_S
"""Probes are judged, and the drain of batteries is measured, over this long."""
_MAP = "application/geo+json"

Snapshots = Mapping[int, Snapshot]


@router.get("/maintenance")
async def get_maintenance(service: Reader) -> MaintenanceList:
    """Dead sensors, batteries with under a year left, places for relays, and suspect probes."""
    async with service.solving.turn():
        sites = await service.store.site.read()
        site, plan = sites.latest, service.plan
        if not (newest := await read_snapshots(service.store, plan.areas)):
            return MaintenanceList(time=None, jobs=[])
        last = max(snapshot.round for snapshot in newest.values())
        first, step = last - int(WINDOW_S / site.round_s), max(int(HOUR_S / site.round_s), 1)
        rounds = np.arange(last, max(first, 0) - 1, -step)[::-1]
        readings = {
            name: np.full((len(rounds), site.sensor_count), np.nan) for name in site.carries
        }
        oldest: dict[int, Snapshot] = {}
        for row, round_ in enumerate(rounds.tolist()):
            snapshots = await read_snapshots(service.store, plan.areas, round_)
            oldest = snapshots | oldest
            for channel, values in readings.items():
                # By today's calibration throughout, or setting one would look like a drift.
                values[row] = _heard_values(site, plan, snapshots, channel)

        def work() -> list[MaintenanceJob]:
            heard = _whole(health_column(site, plan, newest, "last_heard_round"))
            reports = (_reports(site, plan, snapshots) for snapshots in (newest, oldest))
            jobs = [_described(site, job) for job in list_jobs(site, last, heard, *reports)]
            for channel, values in readings.items():
                for each in find_suspects(site, channel, rounds, values):
                    place = site.x_m[each.sensor], site.y_m[each.sensor]
                    job = Job(Task(each.symptom), each.sensor, *place, f"{channel} {each.detail}")
                    since = service.directory.time(each.since_round * site.round_s)
                    more = {"channel": channel, "since": since}
                    jobs.append(_described(site, job).model_copy(update=more))
            return jobs

        time = service.directory.time(last * site.round_s)
        return MaintenanceList(time=time, jobs=await service.compute(work))


@router.get(
    "/maintenance.geojson", response_class=Response, responses={200: {"content": {_MAP: {}}}}
)
async def export_maintenance(service: Reader) -> Response:
    """The same list as points, for a GIS or a phone's map."""
    features = [
        {
            "type": "Feature",
            "geometry": {
                "type": "Point",
                "coordinates": to_degrees(service.site.crs, [[job.x_m, job.y_m]])[0].tolist(),
            },
            "properties": job.model_dump(mode="json", exclude_none=True),
        }
        for job in (await get_maintenance(service)).jobs
    ]
    return Response(
        json.dumps({"type": "FeatureCollection", "features": features}), media_type=_MAP
    )


def _heard_values(site: Site, plan: Plan, snapshots: Snapshots, channel: str) -> Floats:
    """Each sensor's calibrated reading; NaN if it was not heard."""
    values = np.full(site.sensor_count, np.nan)
    for area, snapshot in snapshots.items():
        if field := snapshot.fields.get(channel):
            is_read = field.heard & (field.bound <= 2 * site.channel(channel).tolerance)
            values[plan.areas[area][: len(is_read)]] = np.where(is_read, field.value, np.nan)
    return site.calibrated(channel, np.arange(site.sensor_count), values, values)[0]


def _reports(site: Site, plan: Plan, snapshots: Snapshots) -> Reports:
    column = partial(health_column, site, plan, snapshots)
    return Reports(
        _whole(column("round")), column("charge_mah"), _whole(column("parent")), column("etx")
    )


def _whole(values: Floats) -> NDArray[np.int64]:
    return np.nan_to_num(values, nan=-1).astype(np.int64)


def _described(site: Site, job: Job) -> MaintenanceJob:
    longitude = latitude = None
    with suppress(UnknownCrsError):
        [[longitude, latitude]] = to_degrees(site.crs, [[job.x_m, job.y_m]]).tolist()
    return MaintenanceJob(
        task=job.task.value,
        sensor=job.sensor,
        name=site.names[job.sensor],
        basin=str(site.basin[job.sensor]),
        detail=job.detail,
        x_m=job.x_m,
        y_m=job.y_m,
        longitude=longitude,
        latitude=latitude,
    )
