"""Who does which work. A lease only saves effort: compare-and-set is what keeps data right.

No clocks are compared. A lease has lapsed once an observer has seen it unchanged for `LAPSE_S` on
its own monotonic clock.
"""

import time
from collections.abc import Collection

from fieldsum.store.errors import ConflictError
from fieldsum.store.table import Entry, Table

RENEW_S = 1.0
LAPSE_S = 4.0
"""Several renewals long, so that one slow write does not hand the work to another."""


class Leases:
    def __init__(self, table: Table) -> None:
        self._table = table
        self._first_seen: dict[str, tuple[int, float]] = {}

    async def claim(self, name: str, holder: str) -> bool:
        """Take the lease if it is free, or renew it. A holder calls this every `RENEW_S`."""
        entry = await self._table.get(name)
        if entry and self._holder(entry) not in (None, holder):
            return False
        try:
            await self._table.put(name, holder.encode(), entry.version if entry else 0)
        except ConflictError:
            return False
        return True

    async def announce(self, name: str, holder: str) -> None:
        """Renew a lease that no one else would want, such as a worker's own sign of life."""
        await self._table.put(name, holder.encode())

    async def holders(self, names: Collection[str]) -> dict[str, str]:
        """Those of the leases that are held, and by whom."""
        entries = await self._table.get_many(names)
        return {name: holder for name, entry in entries.items() if (holder := self._holder(entry))}

    def _holder(self, entry: Entry) -> str | None:
        now_s = time.monotonic()
        version, since_s = self._first_seen.get(entry.key, (0, now_s))
        if version != entry.version:
            self._first_seen[entry.key] = entry.version, now_s
        elif now_s - since_s > LAPSE_S:
            return None
        return entry.value.decode() or None
