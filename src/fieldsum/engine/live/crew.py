"""Which worker runs which area.

Each worker announces itself in the store, and works out its share from whom it believes alive.
Two may briefly disagree and run the same area, which wastes effort and harms nothing.
"""

import asyncio
import time
from collections.abc import AsyncGenerator, Collection, Iterable
from contextlib import suppress

from fieldsum.store import Store, StoreUnavailableError
from fieldsum.store.leases import LAPSE_S, RENEW_S

_LEAVING_S = 1.0


def share(areas: Iterable[int], workers: int, alive: Collection[int], worker: int) -> set[int]:
    """Areas are dealt round all the workers, and those of the absent round the living.

    So a failure moves only the areas that it orphans, and spreads them evenly.
    """
    owners = {area: turn % workers for turn, area in enumerate(sorted(areas))}
    living = sorted(alive)
    orphans = [area for area, owner in owners.items() if owner not in alive]
    owners |= {area: living[turn % len(living)] for turn, area in enumerate(orphans)}
    return {area for area, owner in owners.items() if owner == worker}


class Crew:
    def __init__(self, store: Store, workers: int, worker: int) -> None:
        self._store, self._worker = store, worker
        self._names = {f"worker-{index}": index for index in range(workers)}
        self._name = f"worker-{worker}"

    async def watch(self) -> AsyncGenerator[set[int], None]:
        """Announce this worker for ever, and say each time who is alive.

        While the store is out, no one can announce themselves. So after any gap in its own
        announcements, a worker gives the others time to make theirs before it counts them absent.
        """
        alive = set(self._names.values())
        announced_s = steady_since_s = time.monotonic()
        while True:
            with suppress(StoreUnavailableError):
                await self._store.leases.announce(self._name, "running")
                holders = await self._store.leases.holders(self._names)
                now_s = time.monotonic()
                if now_s - announced_s > LAPSE_S - RENEW_S:
                    steady_since_s = now_s
                announced_s = now_s
                present = {self._names[name] for name in holders} | {self._worker}
                alive = present if now_s - steady_since_s > LAPSE_S else alive | present
                yield alive
            await asyncio.sleep(RENEW_S)

    async def leave(self) -> None:
        """Spare the others the wait for this worker's silence."""
        with suppress(StoreUnavailableError, TimeoutError):
            await asyncio.wait_for(self._store.leases.announce(self._name, ""), _LEAVING_S)
