"""A live engine worker: it runs its share of the areas, and keeps nothing of its own."""

import asyncio
import sys
from collections import deque
from collections.abc import Awaitable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from functools import partial

import structlog
from threadpoolctl import threadpool_limits

from fieldsum.config import Config, ConfigError
from fieldsum.engine.history.reader import History
from fieldsum.engine.history.sealing import Sealer
from fieldsum.engine.live import recorder
from fieldsum.engine.live.crew import Crew, share
from fieldsum.engine.live.managing import manage
from fieldsum.engine.live.publisher import Publisher
from fieldsum.errors import FieldsumError
from fieldsum.planner.codec import decode_plan
from fieldsum.planner.plan import Plan
from fieldsum.processes import log_plainly, run_until_signalled
from fieldsum.store import Store
from fieldsum.store.link import insist

_RETRY_S, _SEAL_EVERY_S = 0.5, 1.0
_HANDOVER_ROLL_CALLS = 6
"""An area is kept for this long after its own worker is back, which has yet to load it."""
_SWITCH_S = 0.0005
"""A thread that rebuilds a day gives way so soon to one that answers the present."""
_THREADS = 1024
"""More than there are lanes and areas, so that none waits for a thread. Idle ones cost little."""

log = structlog.get_logger()


class Worker:
    def __init__(self, config: Config, index: int, store: Store, plan: Plan) -> None:
        """The store's site must have been read."""
        self._config, self._index, self._store = config, index, store
        self._clock = config.clock.told_by(store.unix_s)
        self._history = History(store, config.data / f"history/engine-{index}", plan)

    async def run(self) -> None:
        """Until it is cancelled."""
        crew = Crew(self._store, self._config.workers, self._index)
        running: dict[int, asyncio.Task[None]] = {}
        publishing: asyncio.Task[None] | None = None
        shares: deque[set[int]] = deque(maxlen=_HANDOVER_ROLL_CALLS)
        try:
            async with asyncio.TaskGroup() as tasks, aclosing(crew.watch()) as roll_calls:
                tasks.create_task(self._watch_site())
                tasks.create_task(self._open_rounds())
                async for alive in roll_calls:
                    shares.append(
                        share(self._history.areas(), self._config.workers, alive, self._index)
                    )
                    if (mine := set[int]().union(*shares)) == running.keys():
                        continue
                    log.info("running areas", worker=self._index, areas=sorted(mine))
                    for area in running.keys() - mine:
                        running.pop(area).cancel()
                    for area in mine - running.keys():
                        running[area] = tasks.create_task(self._run_area(area))
                    if publishing:
                        publishing.cancel()
                    if mine.intersection(self._store.site.known.installed.bases):
                        publishing = tasks.create_task(_repeat(partial(self._publish, mine)))
        finally:
            await crew.leave()

    async def _publish(self, areas: Collection[int]) -> None:
        await Publisher(self._store, self._clock, self._history, areas).run()

    async def _run_area(self, area: int) -> None:
        store, clock, history = self._store, self._clock, self._history
        sealer = Sealer(store, clock, history, area, self._config.store.derived_days)
        recording = recorder.Recorder(store, clock, sealer, area)

        async def record() -> None:
            await store.site.read()
            patient_until_s = clock.now_s() + recorder.PATIENCE_S * clock.speed
            while True:  # It returns if the site or the files have changed, which is no outage.
                await recording.run(store.site.known, history.plan(), patient_until_s)

        async def seal() -> None:
            while due := sealer.due():
                await store.history.catch_up()
                if due[0] in sealer.due():
                    await sealer.seal(store.site.known, history.plan(), due[0])
                if not sealer.due():
                    recording.outdate()
            await asyncio.sleep(_SEAL_EVERY_S)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_repeat(record))
            tasks.create_task(_repeat(seal))
            if area == min(history.areas()):
                tasks.create_task(_repeat(partial(manage, store, clock, history.plan())))

    async def _watch_site(self) -> None:
        async with aclosing(self._store.site.watch()) as versions:
            async for _ in versions:
                pass

    async def _open_rounds(self) -> None:
        """As each begins, so that its answers need not wait for the store's ledger."""
        round_s = self._store.site.known.installed.round_s
        while True:
            next_round = self._clock.next_round(round_s)
            await self._clock.sleep_until(next_round * round_s)
            await insist(partial(self._store.site.settle, next_round))


async def _repeat(work: Callable[[], Awaitable[None]]) -> None:
    """After any doubt about what the store took, the work starts again from the store."""
    while True:
        try:
            await work()
            continue
        except* FieldsumError as trouble:
            log.warning("starting again", why=str(trouble.exceptions[0]))
        except* Exception:
            log.exception("starting again")
        await asyncio.sleep(_RETRY_S)


def serve(config: Config, index: int) -> None:
    """Run one worker until it is interrupted or terminated."""
    if not 0 <= index < config.workers:
        raise ConfigError(f"no worker {index}: the config has {config.workers}, counted from 0")

    async def work() -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREADS))
        async with Store.open(config) as store:
            plan = decode_plan(await store.plan())
            config.check_clock((await store.site.read()).installed.start)
            await Worker(config, index, store, plan).run()

    log_plainly()
    sys.setswitchinterval(_SWITCH_S)
    # More cores are used by running more workers.
    with threadpool_limits(1):
        run_until_signalled(work())
