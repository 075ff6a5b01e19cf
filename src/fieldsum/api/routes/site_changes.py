"""Changing the site while it runs: see docs/changing-a-site.md."""

import secrets
from typing import Annotated, Any

import numpy as np
from fastapi import APIRouter, Header, Response
from pydantic import BaseModel, ConfigDict, Field

from fieldsum.api import audit
from fieldsum.api.access import Admin, Reader
from fieldsum.api.caller import CALLER
from fieldsum.api.problems import ConflictError
from fieldsum.api.service import Service
from fieldsum.api.site_schemas import QueryEffect, SitePreview, SiteVersion, SiteVersions
from fieldsum.query.model import Query
from fieldsum.site.changes import Change, Text, Version, describe, placed
from fieldsum.site.diff import Wanted, diff, listing
from fieldsum.site.history import SiteHistory
from fieldsum.store.site import SiteChangedError

router = APIRouter(prefix="/v1/site", tags=["site"])

_CHANGES_AUDITED = 20
"""The version itself has them all."""


class Proposal(BaseModel):
    """Files that the site should match, changes to make after that, or both."""

    model_config = ConfigDict(extra="forbid")

    nodes: str | None = Field(default=None, description="The text of a CSV of every node.")
    basins: dict[str, Any] | None = Field(default=None, description="GeoJSON.")
    basin_property: str = "name"
    settings: dict[str, Any] | None = Field(default=None, description="A site.json.")
    changes: list[Change] = []


class NewVersion(BaseModel):
    model_config = ConfigDict(extra="forbid")

    changes: list[Change] = Field(min_length=1)
    reason: Text = Field(default="", description="Revised answers quote it.")
    after: int | None = Field(
        default=None, description="If given, and no longer the latest version, the reply is 409."
    )


@router.get("/nodes.csv", response_class=Response, responses={200: {"content": {"text/csv": {}}}})
async def export_nodes(service: Reader) -> Response:
    """The nodes of the latest version, as a file to edit and send back."""
    sites = await service.store.site.read()
    return Response(await service.compute(lambda: listing(sites.latest)), media_type="text/csv")


@router.get("/versions")
async def list_versions(service: Reader) -> SiteVersions:
    """Every change since the site was installed, oldest first."""
    installed = Version(number=1, from_round=0, changes=(), reason="installed")
    versions = (installed, *(await service.store.site.read()).versions)
    return SiteVersions(versions=[_info(service, version) for version in versions])


@router.post("/preview")
async def preview_change(service: Admin, proposal: Proposal) -> SitePreview:
    """Check a change and say what it would do. Nothing is saved."""
    sites = await service.store.site.read()
    queries = list(filter(service.directory.is_active, await service.directory.all()))
    return await service.compute(lambda: _preview(service, sites, queries, proposal))


@router.post("/versions", status_code=201)
async def change_site(
    service: Admin,
    new: NewVersion,
    idempotency_key: Annotated[str | None, Header(max_length=200)] = None,
) -> SiteVersion:
    """Make all these changes as one version, or none. It returns once the version is on disk."""
    changes = placed(new.changes, service.site)
    audit.describe("site", "; ".join(map(describe, changes[:_CHANGES_AUDITED])))
    try:
        version = await service.store.site.change(
            changes,
            service.directory.next_round,
            key=idempotency_key or secrets.token_hex(16),
            after=new.after,
            reason=new.reason,
            author=CALLER.get().name,
        )
    except SiteChangedError as error:
        raise ConflictError(str(error)) from None
    if version.changes != changes:
        raise ConflictError(f"that key has made a different change, version {version.number}")
    return _info(service, version)


def _preview(
    service: Service, sites: SiteHistory, queries: list[Query], proposal: Proposal
) -> SitePreview:
    wanted = Wanted(proposal.nodes, proposal.basins, proposal.basin_property, proposal.settings)
    changes = (*diff(sites, wanted), *placed(proposal.changes, sites.latest))
    round_ = max(service.directory.next_round(), sites.latest_round)
    changed = sites.extended(Version(number=sites.version + 1, from_round=round_, changes=changes))
    effects = []
    for query in queries:
        before, after = (
            service.directory.members_under(each, query, round_).ids for each in (sites, changed)
        )
        if not np.array_equal(before, after):
            effects.append(
                QueryEffect(query=query.name, members_before=len(before), members_after=len(after))
            )
    first = min((p.from_round for p in changed.periods[len(sites.periods) :]), default=round_)
    return SitePreview(
        after=sites.version,
        changes=[change.model_dump(mode="json", exclude_none=True) for change in changes],
        summary=[describe(change) for change in changes],
        queries=effects,
        revises_from=(
            service.directory.time(first * sites.installed.round_s) if first < round_ else None
        ),
    )


def _info(service: Service, version: Version) -> SiteVersion:
    return SiteVersion(
        **version.model_dump(include={"number", "from_round", "author", "reason"}),
        time=service.directory.time(version.from_round * service.site.round_s),
        summary=[describe(change) for change in version.changes],
    )
