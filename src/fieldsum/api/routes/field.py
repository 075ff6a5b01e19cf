"""The rebuilt field: an estimate and a bound for every sensor, joined from each area's snapshot."""

import math
from datetime import datetime
from typing import Annotated

import numpy as np
from fastapi import APIRouter, Query
from numpy.typing import NDArray
from pydantic import BaseModel, Field

from fieldsum.api.access import Reader
from fieldsum.api.problems import NotFoundError
from fieldsum.api.service import Service
from fieldsum.engine.live.archive import newest_rounds

router = APIRouter(prefix="/v1", tags=["field"])


class FieldSnapshot(BaseModel):
    """One channel in one round, by sensor id. Null where a sensor has no probe or no estimate."""

    channel: str
    unit: str
    round: int
    time: datetime
    complete: bool = Field(description="False if some area has no estimate for this round.")
    value: list[float | None]
    bound: list[float | None] = Field(
        description="The distance to the farther end of its interval."
    )
    contributors: list[int]


@router.get("/field/{channel:path}")
async def get_field(
    service: Reader,
    channel: str,
    round_: Annotated[int | None, Query(alias="round", ge=0, lt=2**32)] = None,
) -> FieldSnapshot:
    """The field in a round, by default the latest."""
    site, areas = service.site, service.plan.areas
    if channel not in site.carries:
        raise NotFoundError(f"no channel {channel!r}: this site has {', '.join(site.carries)}")
    if round_ is None:
        round_ = await _latest_round(service)
    site = (sites := await service.store.site.read()).at(round_)
    await service.store.history.catch_up()
    records = await service.history.records(sites, round_)
    if not records:
        raise NotFoundError(f"no field is stored for round {round_}")

    mean, bound = np.full((2, site.sensor_count), np.nan)
    heard = np.zeros(site.sensor_count, np.bool_)
    for area, fields in records.items():
        if field := fields.get(channel):
            # An area's list only grows, so an older record covers the start of it.
            ids = areas[area][: len(field.value)]
            mean[ids], bound[ids], heard[ids] = field.value, field.bound, field.heard
    mean, bound = site.calibrated(channel, np.arange(site.sensor_count), mean, bound)
    known = site.trusted[channel] & np.isfinite(mean + bound)

    # Rounding to a tenth of a step keeps the reply short. The bound grows by what it takes away.
    places = 1 - math.floor(math.log10(site.channel(channel).step))
    value = mean.round(places)
    bound = np.ceil((bound + abs(value - mean)) * 10.0**places) / 10.0**places
    return FieldSnapshot(
        channel=channel,
        unit=site.channel(channel).unit,
        round=round_,
        time=service.directory.time(round_ * site.round_s),
        complete=len(records) == len(areas),
        value=_where(known, value),
        bound=_where(known, bound),
        contributors=np.flatnonzero(heard & known).tolist(),
    )


async def _latest_round(service: Service) -> int:
    """Areas close a round at different moments. One that is further behind is not waited for."""
    rounds = (await newest_rounds(service.store, service.plan.areas)).values()
    newest = max(rounds, default=0)
    return newest - 1 if newest - 1 in rounds else newest


def _where(known: NDArray[np.bool_], values: NDArray[np.float64]) -> list[float | None]:
    return [value if flag else None for flag, value in zip(known, values.tolist(), strict=True)]
