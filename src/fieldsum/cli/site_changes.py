"""`fieldsum site`: change the site of a running service. Each command shows the change and asks."""

import json
from collections import Counter
from pathlib import Path
from typing import Annotated, Any

import typer

from fieldsum.cli.client import Json, Token, Url, connect
from fieldsum.disk import DiskError
from fieldsum.errors import FieldsumError

_LINES_OF_A_KIND = 20

Node = Annotated[str, typer.Argument(help="A node's name.")]
Nodes = Annotated[list[str], typer.Argument(help="Nodes' names.")]
Channel = Annotated[str, typer.Argument(help="Which of its probes, such as level.")]
Start = Annotated[
    str | None,
    typer.Option("--from", help="A local time, which may be past. By default, the next round."),
]
End = Annotated[
    str | None, typer.Option("--until", help="A local time. By default, until it is replaced.")
]
Reason = Annotated[str, typer.Option(help="Why. It is kept, and revised answers quote it.")]
Yes = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask.")]


def apply(
    nodes: Annotated[Path | None, typer.Argument(help="A CSV of every node, by name.")] = None,
    basins: Annotated[Path | None, typer.Option(help="GeoJSON, a polygon for each basin.")] = None,
    basin_property: Annotated[str, typer.Option(help="The property that names a basin.")] = "name",
    settings: Annotated[Path | None, typer.Option(help="A site.json with new channels.")] = None,
    reason: Reason = "",
    yes: Yes = False,
    url: Url = None,
    token: Token = None,
) -> None:
    """Make the site match these files: add, move, edit and retire nodes; redraw basins."""
    if not (nodes or basins or settings):
        raise FieldsumError("give a list of nodes (see `site export`), --basins or --settings")
    files = {
        "nodes": _read(nodes) if nodes else None,
        "basins": _read_json(basins) if basins else None,
        "settings": _read_json(settings) if settings else None,
    }
    _propose(url, token, reason, yes, **files, basin_property=basin_property)


def replace(
    names: Nodes, reason: Reason = "", yes: Yes = False, url: Url = None, token: Token = None
) -> None:
    """Record that new units have taken these sensors' places."""
    _propose(url, token, reason, yes, changes=[{"kind": "replace", "name": n} for n in names])


def retire(
    names: Nodes, reason: Reason = "", yes: Yes = False, url: Url = None, token: Token = None
) -> None:
    """Take sensors or bases out of service. Their past stays."""
    _propose(url, token, reason, yes, changes=[{"kind": "retire", "name": n} for n in names])


def calibrate(
    name: Node,
    channel: Channel,
    offset: Annotated[float, typer.Option(help="Added to each reading, in its unit.")] = 0.0,
    gain: Annotated[float, typer.Option(help="Each reading is multiplied by it first.")] = 1.0,
    start: Start = None,
    end: End = None,
    reason: Reason = "",
    yes: Yes = False,
    url: Url = None,
    token: Token = None,
) -> None:
    """Correct a probe's readings. With no offset or gain, undo its earlier corrections."""
    change = {"kind": "calibrate", "name": name, "channel": channel, "start": start, "end": end}
    _propose(url, token, reason, yes, changes=[change | {"gain": gain, "offset": offset}])


def mark_bad(
    name: Node,
    channel: Channel,
    start: Start = None,
    end: End = None,
    reason: Reason = "",
    yes: Yes = False,
    url: Url = None,
    token: Token = None,
) -> None:
    """Leave a probe out of every answer."""
    change = {"kind": "mark_bad", "name": name, "channel": channel, "start": start, "end": end}
    _propose(url, token, reason, yes, changes=[change])


def revoke(
    name: Node,
    start: Start = None,
    reason: Reason = "",
    yes: Yes = False,
    url: Url = None,
    token: Token = None,
) -> None:
    """Believe nothing from a stolen sensor or base. This cannot be undone."""
    _propose(url, token, reason, yes, changes=[{"kind": "revoke", "name": name, "start": start}])


def export(
    file: Annotated[Path, typer.Argument(help="The CSV file to write.")],
    url: Url = None,
    token: Token = None,
) -> None:
    """Write the list of nodes in service, to edit and then apply."""
    with connect(url, token) as client:
        _write(file, client.site_nodes().encode())


def log(url: Url = None, token: Token = None, as_json: Json = False) -> None:
    """List the versions of the site: when, who, why and what."""
    with connect(url, token) as client:
        versions = client.site_versions()
    if as_json:
        print(json.dumps([version.model_dump(mode="json") for version in versions], indent=2))
        return
    for version in versions:
        by = f" by {version.author}" if version.author else ""
        why = f": {version.reason}" if version.reason else ""
        print(f"Version {version.number}, from {version.time:%Y-%m-%d %H:%M} UTC{by}{why}")
        _print_changes(version.summary)


def maintenance(
    map_: Annotated[
        Path | None, typer.Option("--map", help="Also write the list to this GeoJSON file.")
    ] = None,
    url: Url = None,
    token: Token = None,
    as_json: Json = False,
) -> None:
    """List dead sensors, low batteries, places for relays, and probes that look wrong."""
    with connect(url, token) as client:
        found = client.maintenance()
        if map_:
            _write(map_, client.maintenance_map())
    lines = [f"{job.task:<12} {job.name}: {job.detail}" for job in found.jobs]
    print(found.model_dump_json(indent=2) if as_json else "\n".join(lines or ["Nothing to do."]))


COMMANDS = (export, apply, replace, retire, calibrate, mark_bad, revoke, log, maintenance)


def _write(path: Path, content: bytes) -> None:
    try:
        path.write_bytes(content)
    except OSError as error:
        raise DiskError(path, error) from None


def _propose(url: str | None, token: str | None, reason: str, yes: bool, **proposal: Any) -> None:
    with connect(url, token) as client:
        preview = client.preview_site(**proposal)
        if not preview.changes:
            print(f"Nothing to change: version {preview.after} already matches.")
            return
        print(f"Changes to version {preview.after}:")
        _print_changes(preview.summary)
        if preview.queries:
            print("Standing queries:")
        for each in preview.queries:
            emptied = "" if each.members_after else ", so its answers will be REFUSED"
            print(f"  {each.query}: {each.members_before} -> {each.members_after} sensors{emptied}")
        if preview.revises_from:
            print(f"Answers since {preview.revises_from:%Y-%m-%d %H:%M} UTC will get revisions.")
        if not yes:
            typer.confirm("Apply?", abort=True)
        version = client.change_site(preview.changes, reason, preview.after)
    print(f"Saved as version {version.number}, from {version.time:%Y-%m-%d %H:%M} UTC.")


def _print_changes(summary: list[str]) -> None:
    """Each kind is cut short on its own, so that a thousand edits cannot hide one retirement."""
    counts: Counter[str] = Counter()
    for line in summary:
        counts[kind := line.split()[0]] += 1
        if counts[kind] <= _LINES_OF_A_KIND:
            print(f"  {line}")
    for kind, count in counts.items():
        if count > _LINES_OF_A_KIND:
            print(f"  ... and {count - _LINES_OF_A_KIND:,} more to {kind}")


def _read(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise FieldsumError(f"cannot read {path}: {getattr(error, 'strerror', error)}") from None


def _read_json(path: Path) -> Any:
    try:
        return json.loads(_read(path))
    except json.JSONDecodeError as error:
        raise FieldsumError(f"{path}, line {error.lineno}: {error.msg}") from None
