"""Where the store keeps snapshots, for the console and exports, and models, for history."""

from collections.abc import Iterable

from fieldsum.engine.packing import pack, unpack
from fieldsum.engine.snapshot import Snapshot
from fieldsum.store import Store

MODEL_ROUNDS = 36
"""How often an area's model is kept: see journal/answering-about-the-past.md."""


async def save_snapshot(store: Store, snapshot: Snapshot, is_newest: bool) -> None:
    await store.fields.put(f"{snapshot.area}.{snapshot.round}", snapshot.encode())
    if is_newest:
        await store.health.put(str(snapshot.area), str(snapshot.round).encode())


async def newest_rounds(store: Store, areas: Iterable[int]) -> dict[int, int]:
    """The last round that each area has closed. One that has closed none is left out."""
    entries = await store.health.get_many([str(area) for area in areas])
    return {int(area): int(entry.value) for area, entry in entries.items()}


async def read_snapshots(
    store: Store, areas: Iterable[int], round_: int | None = None
) -> dict[int, Snapshot]:
    """Each area's snapshot of this round, or else its newest. Areas without one are left out."""
    rounds = await newest_rounds(store, areas) if round_ is None else dict.fromkeys(areas, round_)
    entries = await store.fields.get_many([f"{area}.{r}" for area, r in rounds.items()])
    snapshots = (Snapshot.decode(entry.value) for entry in entries.values())
    return {snapshot.area: snapshot for snapshot in snapshots}


async def save_model(store: Store, area: int, next_round: int, model: bytes) -> None:
    await store.fields.put(_model_key(area, next_round), pack(next_round, [model]))


async def read_model(store: Store, area: int, round_: int) -> tuple[int, bytes] | None:
    """The latest model that has not seen this round, and the round that it would see next."""
    keys = [_model_key(area, round_), _model_key(area, round_ - MODEL_ROUNDS)]
    kept = (unpack(entry.value) for entry in (await store.fields.get_many(keys)).values())
    return max(((first, model) for first, (model,) in kept if first <= round_), default=None)


def _model_key(area: int, round_: int) -> str:
    return f"model.{area}.{round_ // MODEL_ROUNDS}"
