"""How each format in `formats.STORED` is brought up to date.

A step is given the version that it starts from, which is 0 if the store has never held that format.
It must be safe to repeat, since an upgrade may be killed at any moment. Steps run in the order of
`STORED`, after any missing stream has been created. A format with no entry needs no work.
"""

import asyncio
import json
import tempfile
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path

from fieldsum.cluster.install import install_planned
from fieldsum.config import Config
from fieldsum.formats import FIRST
from fieldsum.planner.install import make_plan
from fieldsum.protocol.backhaul import Delivery, Readings
from fieldsum.query.tables import duck
from fieldsum.site import Channel, load_site
from fieldsum.store import ConflictError, Store
from fieldsum.store.log import Log
from fieldsum.store.streams import DERIVED_STREAMS, delete_stream, replace_stream
from fieldsum.store.table import Table

Step = Callable[[Store, Config, int], Awaitable[None]]
_Ends = dict[int, list[int]]
"""By sensor: its interval in steps, or nothing if its probe had failed."""


async def _move_alerts(store: Store, config: Config, version: int) -> None:
    """Version 1 kept them in a stream that a power cut can empty."""
    if version == 1:
        for key, entry in (await Table(Log(store.link, "state"), "alert").items()).items():
            with suppress(ConflictError):
                await store.alerts.put(key, entry.value, version=0)


async def _install_site(store: Store, config: Config, version: int) -> None:
    """Release 0.1.0 kept the site only in its files."""
    await store.site.install(load_site(config.site))


async def _rebuild_plan(store: Store, config: Config, version: int) -> None:
    """Version 2 is left as it is: it can still be read, and the history depends on its areas."""
    if version > FIRST:
        return
    queries = [query for query in await store.queries.all() if query.until_round is None]
    site = load_site(config.site)  # The store does not keep the survey.
    plan = await asyncio.to_thread(make_plan, site, queries)
    await install_planned(store, site, plan, [], replace=True)


async def _drop_derived(store: Store, config: Config, version: int) -> None:
    for name in DERIVED_STREAMS:
        await replace_stream(store.link, config.store, name)
    await delete_stream(store.link, "mail")  # Version 2 kept letters between areas in it.


async def _restore_deliveries(store: Store, config: Config, version: int) -> None:
    """Version 1 let deliveries expire. Those that only its files still have are stored again.

    The engine then makes every day's file anew, as it would after any loss.
    """
    log, listed = Log(store.link, "history"), dict[tuple[int, int], str]()
    for record in await log.read_whole(await log.heads(["days"])):
        entry = json.loads(record.data)
        listed |= {(entry["day"], int(area)): file[0] for area, file in entry["files"].items()}
    for (_, area), digest in sorted(listed.items()):
        channels = (await store.site.read()).latest.channels
        rows = _old_readings(await store.history.read_file(digest), channels)
        if not rows:
            continue
        kept = await store.deliveries.between(area, min(rows)[0], max(rows)[0])
        for delivery in kept:
            for each in delivery.readings:
                for sensor in (*each.sensors, *each.failed):
                    rows.get((delivery.round, each.channel), {}).pop(sensor, None)
        await store.deliveries.add(
            Delivery(area, area, round_, (_as_readings(channel, ends),))
            for (round_, channel), ends in sorted(rows.items())
            if ends
        )


def _old_readings(content: bytes, channels: Sequence[Channel]) -> dict[tuple[int, int], _Ends]:
    """Read what a file of version 1 says was heard, by round and channel."""
    rows: dict[tuple[int, int], _Ends] = defaultdict(dict)
    with tempfile.NamedTemporaryFile() as file, duck.connect() as connection:
        Path(file.name).write_bytes(content)
        table = connection.read_parquet(file.name)
        for number, channel in enumerate(channels):
            value, bound, heard, failed = (
                f'"{channel.name}_{part}"' for part in ("value", "bound", "heard", "failed")
            )
            if value.strip('"') in table.columns:
                read = table.filter(f"{heard} OR {failed}")
                columns = f"round, sensor, {heard}, {value} - {bound}, {value} + {bound}"
                for round_, sensor, is_heard, *ends in read.select(columns).fetchall():
                    rows[round_, number][sensor] = (
                        [*map(channel.to_steps, ends)] if is_heard else []
                    )
    return rows


def _as_readings(channel: int, ends: _Ends) -> Readings:
    heard = tuple(sensor for sensor in sorted(ends) if ends[sensor])
    low, high = (tuple(ends[sensor][end] for sensor in heard) for end in (0, 1))
    return Readings(channel, heard, low, high, tuple(sorted(ends.keys() - heard)))


# Deliveries need no step: each version has its own subjects, and the old ones stay unread.
# Nor do answers: version 2 only adds keys.
STEPS: dict[str, Step] = {
    "history": _restore_deliveries,
    "alerts": _move_alerts,
    "site": _install_site,
    "plan": _rebuild_plan,
    "derived": _drop_derived,
}
