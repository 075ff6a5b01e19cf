"""Where the store keeps snapshots, and each area's word on how far it has got."""

import json
from collections.abc import Iterable
from typing import NamedTuple

from fieldsum.engine.answers.agenda import Mark
from fieldsum.engine.snapshot import Snapshot
from fieldsum.store import Store
from fieldsum.store.streams import ROUNDS_A_SUBJECT


class Progress(NamedTuple):
    newest: int
    """The last round that the area has closed."""
    hole: int | None = None
    """The first round before that whose stored readings have yet to reach its records."""
    first: int = 0
    """The round from which it keeps snapshots."""


def snapshot_key(area: int, round_: int) -> str:
    return f"{area}.{round_ // ROUNDS_A_SUBJECT}.{round_}"


def round_of(key: str) -> int:
    return int(key.rpartition(".")[2])


async def save_snapshot(store: Store, snapshot: Snapshot) -> None:
    await store.fields.put(snapshot_key(snapshot.area, snapshot.round), snapshot.encode())


async def save_progress(store: Store, area: int, progress: Progress) -> None:
    await store.health.put(str(area), json.dumps(progress).encode())


async def read_progress(store: Store, areas: Iterable[int]) -> dict[int, Progress]:
    """An area that has closed no round is left out."""
    entries = await store.health.get_many([str(area) for area in areas])
    return {int(area): Progress(*json.loads(entry.value)) for area, entry in entries.items()}


async def save_mark(store: Store, area: int, mark: Mark) -> None:
    await store.marks.put(str(area), json.dumps(mark).encode())


async def read_marks(store: Store, areas: Iterable[int]) -> dict[int, Mark]:
    entries = await store.marks.get_many([str(area) for area in areas])
    return {int(area): Mark(*json.loads(entry.value)) for area, entry in entries.items()}


async def newest_rounds(store: Store, areas: Iterable[int]) -> dict[int, int]:
    return {area: each.newest for area, each in (await read_progress(store, areas)).items()}


async def read_snapshots(
    store: Store, areas: Iterable[int], round_: int | None = None
) -> dict[int, Snapshot]:
    """Each area's snapshot of this round, or else its newest. Areas without one are left out."""
    rounds = await newest_rounds(store, areas) if round_ is None else dict.fromkeys(areas, round_)
    entries = await store.fields.get_many([snapshot_key(*each) for each in rounds.items()])
    snapshots = (Snapshot.decode(entry.value) for entry in entries.values())
    return {snapshot.area: snapshot for snapshot in snapshots}
