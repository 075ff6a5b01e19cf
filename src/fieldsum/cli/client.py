"""The commands that talk to a running service."""

import contextlib
import itertools
import json
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fieldsum.disk import DiskError
from fieldsum.errors import FieldsumError

if TYPE_CHECKING:
    from pydantic import BaseModel
    from rich.console import RenderableType

    from fieldsum.client import Client

_PATIENCE_S = 15
_FORMATS = ("csv", "nc", "geojson", "xml")

Url = Annotated[
    str | None,
    typer.Option(
        envvar="FIELDSUM_URL",
        help="The API. Put commas between servers to fail over. "
        "To trust a certificate of the site's own, name it in FIELDSUM_AUTHORITY.",
    ),
]
Token = Annotated[str | None, typer.Option(envvar="FIELDSUM_TOKEN", help="Your access token.")]
Json = Annotated[bool, typer.Option("--json", help="Print JSON in place of a table.")]
Sql = Annotated[str, typer.Argument(help='Such as "SELECT AVG(moisture) FROM sensors".')]
Name = Annotated[str, typer.Argument(help="A query's name.")]
Names = Annotated[list[str] | None, typer.Argument(help="Queries' names. All, if none is given.")]
Start = Annotated[str | None, typer.Option(help="From this local time, such as 2027-03-01T06:00.")]
End = Annotated[str | None, typer.Option(help="Up to, but not including, this local time.")]
Output = Annotated[
    Path | None, typer.Option("--output", "-o", help="Write a .csv, .nc, .geojson or .xml (FEWS).")
]


def query(
    sql: Sql,
    name: Annotated[str | None, typer.Option(help="What to call it.")] = None,
    key: Annotated[str | None, typer.Option(help="Saving again with it changes nothing.")] = None,
    url: Url = None,
    token: Token = None,
    as_json: Json = False,
) -> None:
    """Save a standing query. With EXPLAIN, or a time that has passed, only show the result."""
    from rich.console import Group
    from rich.text import Text

    from fieldsum.cli import answers, display

    with connect(url, token) as client:
        reply, zone = client.submit(sql, name, key), client.timezone()
    if reply.kind == "explanation":
        show(reply, display.explanation_table(reply), as_json)
    elif reply.kind == "answers":
        show(reply, answers.view(reply.answers, zone, reply.note), as_json)
    else:
        verb = "Saved" if reply.created else "Already saved"
        saved = Text(
            f"{verb} as {reply.name}.\nTo follow it: fieldsum watch {reply.name}\n"
            "To answer a question just once, use fieldsum ask"
        )
        terms = [display.explanation_table(reply.explanation)] if reply.explanation else []
        show(reply, Group(*terms, saved), as_json)


def ask(
    sql: Sql, output: Output = None, url: Url = None, token: Token = None, as_json: Json = False
) -> None:
    """Answer a question once, from the readings already stored."""
    from fieldsum.cli import answers

    with connect(url, token) as client:
        if output:
            return _write(output, lambda suffix: client.ask_for_file(sql, suffix))
        reply, zone = client.past_answers(sql), client.timezone()
    return show(reply.answers, answers.view(reply.answers, zone, reply.note), as_json)


def edit(name: Name, sql: Sql, url: Url = None, token: Token = None, as_json: Json = False) -> None:
    """Change a saved query from the next round. It keeps its name, answers and alerts."""
    from rich.text import Text

    with connect(url, token) as client:
        reply = client.edit(name, sql)
    (new,) = reply.queries
    said = (
        f"is at version {new.version} from round {new.from_round}"
        if reply.created
        else "already says that"
    )
    show(reply, Text(f"{new.name} {said}." + (f"\n{new.note}" if new.note else "")), as_json)


def gauge(
    name: Annotated[str, typer.Argument(help="A sensor's name.")],
    channel: Annotated[str | None, typer.Option(help="If it has several.")] = None,
    start: Start = None,
    end: End = None,
    output: Output = None,
    url: Url = None,
    token: Token = None,
    as_json: Json = False,
) -> None:
    """Show one sensor's hydrograph, by default of the last seven days."""
    from fieldsum.cli import answers

    with connect(url, token) as client:
        if output:
            return _write(
                output, lambda kind: client.export_readings(name, kind, channel, start, end)
            )
        found, sensor = client.readings(name, channel, start, end), client.sensor(name)
    return show(found, answers.hydrograph(sensor, found), as_json)


def queries(
    name: Annotated[str | None, typer.Argument(help="List this one's versions instead.")] = None,
    url: Url = None,
    token: Token = None,
    as_json: Json = False,
) -> None:
    """List the saved queries."""
    from fieldsum.cli import display

    with connect(url, token) as client:
        saved = client.versions(name) if name else client.queries()
    show(saved, display.query_table(saved), as_json)


def cancel(name: Name, url: Url = None, token: Token = None, as_json: Json = False) -> None:
    """Stop a query. Its answers are kept."""
    from rich.text import Text

    with connect(url, token) as client:
        ended = client.cancel(name)
        orphans = [alert.id for alert in client.alerts() if alert.query == name]
    text = Text(f"Cancelled {ended.name} from round {ended.until_round}.")
    for id_ in orphans:
        text.append(f"\nIts alert will fire until it is removed: fieldsum alerts --remove {id_}")
    show(ended, text, as_json)


def latest(
    names: Names = None, url: Url = None, token: Token = None, as_json: Json = False
) -> None:
    """Show each query's newest answer."""
    from fieldsum.cli import answers

    with connect(url, token) as client:
        rows, zone = client.latest_page(*names or ()).answers, client.timezone()
    show(rows, answers.view(rows, zone, whole=bool(names)) if rows else "No answers yet.", as_json)


def history(
    name: Name,
    start: Start = None,
    end: End = None,
    all_revisions: Annotated[bool, typer.Option(help="Superseded ones too.")] = False,
    url: Url = None,
    token: Token = None,
    as_json: Json = False,
) -> None:
    """Show one query's answers over time."""
    from fieldsum.cli import answers

    with connect(url, token) as client:
        rows = list(client.answers(name, start, end, all_revisions))
        zone = client.timezone()
    show(rows, answers.view(rows, zone) if rows else "No answers in that time.", as_json)


def export(
    name: Name,
    file: Annotated[Path, typer.Argument(help="Ending in .csv, .nc, .geojson or .xml (FEWS).")],
    start: Start = None,
    end: End = None,
    url: Url = None,
    token: Token = None,
) -> None:
    """Write one query's answers to a file for another tool."""
    _suffix_of(file)
    with connect(url, token) as client:
        _write(file, lambda suffix: client.export(name, suffix, start, end))


def watch(
    names: Names = None,
    cursor: Annotated[str | None, typer.Option(help="Resume after this one.")] = None,
    count: Annotated[int | None, typer.Option(min=1, help="Stop after so many answers.")] = None,
    url: Url = None,
    token: Token = None,
    as_json: Json = False,
) -> None:
    """Print answers and revisions as they are published."""
    from rich.console import Console

    from fieldsum.cli import answers

    console = Console(soft_wrap=True)
    with connect(url, token) as client, contextlib.suppress(KeyboardInterrupt):
        zone = client.timezone()
        client.patience_s = float("inf")
        for change in itertools.islice(client.subscribe(*names or (), cursor=cursor), count):
            if as_json:
                line = change.answer.model_dump(mode="json") | {"cursor": change.cursor}
                print(json.dumps(line), flush=True)
            else:
                console.print(answers.line(change.answer, zone))


def status(url: Url = None, token: Token = None, as_json: Json = False) -> None:
    """Show how the service and the network are doing."""
    from fieldsum.cli import display

    with connect(url, token) as client:
        state = client.status()
    show(state, display.status_table(state), as_json)


COMMANDS = (query, ask, gauge, queries, edit, cancel, latest, history, watch, export, status)


def connect(url: str | None, token: str | None) -> "Client":
    from fieldsum.client import Client

    return Client(url, token, _PATIENCE_S)


def _suffix_of(file: Path) -> str:
    suffix = file.suffix.removeprefix(".").lower()
    if suffix not in _FORMATS:
        raise FieldsumError(f"{file}: the name must end in one of .{', .'.join(_FORMATS)}")
    return suffix


def _write(file: Path, content: Callable[[str], bytes]) -> None:
    data = content(_suffix_of(file))
    try:
        file.write_bytes(data)
    except OSError as error:
        raise DiskError(file, error) from None


def show(result: "BaseModel | Sequence[BaseModel]", view: "RenderableType", as_json: bool) -> None:
    from pydantic_core import to_json
    from rich.console import Console

    if as_json:
        print(to_json(result, indent=2).decode())
    else:
        Console(highlight=False).print(view)
