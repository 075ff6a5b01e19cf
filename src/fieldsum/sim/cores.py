"""A replay's network on several cores: one process for each patch, and a pipe for each border."""

import multiprocessing
import selectors
import signal
from collections.abc import Collection
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fieldsum import native
from fieldsum.errors import FieldsumError
from fieldsum.planner.manager import Directions
from fieldsum.planner.plan import Plan
from fieldsum.sim.memory import collect_garbage_rarely
from fieldsum.sim.network import Network, Output
from fieldsum.sim.patch import Patch, divide
from fieldsum.sim.workload import World
from fieldsum.site import Site


class SplitNetwork:
    """It gives exactly the output that one `Network` would."""

    def __init__(self, site: Site, world: World, plan: Plan, cores: int) -> None:
        context, owner = multiprocessing.get_context("spawn"), divide(site, cores)
        touching = np.zeros((cores, cores), np.bool_)
        links = world.all_links()
        touching[owner[links.src], owner[links.dst]] = True
        borders: list[dict[int, Connection]] = [{} for _ in range(cores)]
        for one, other in np.argwhere(np.triu(touching | touching.T, 1)).tolist():
            borders[one][other], borders[other][one] = context.Pipe()
        self._workers, self._pipes = [], []
        for index in range(cores):
            ours, theirs = context.Pipe()
            worker = context.Process(
                target=native.call,
                args=(__name__, work.__name__, theirs, borders[index]),
                daemon=True,
            )
            worker.start()
            for pipe in (theirs, *borders[index].values()):
                pipe.close()
            self._workers.append(worker)
            self._pipes.append(ours)
        for index, pipe in enumerate(self._pipes):
            pipe.send((site, world, plan, owner, index))

    def advance(
        self, until_s: float, cut_off: Collection[int], directions: Directions | None = None
    ) -> Output:
        output = Output({}, [], [])
        try:
            for pipe in self._pipes:
                pipe.send((until_s, cut_off, directions))
            for pipe in self._pipes:
                deliveries, logs, news = pipe.recv()
                output.deliveries.update(deliveries)
                output.logs.extend(logs)
                output.news.extend(news)
        except (EOFError, OSError):
            raise FieldsumError("one of the replay's processes has died") from None
        return output

    def close(self) -> None:
        for pipe in self._pipes:
            pipe.close()
        for worker in self._workers:
            worker.join()


def work(replay: Connection, borders: dict[int, Connection]) -> None:
    """It ends when any of its pipes does, so none outlives the replay or a neighbour."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    collect_garbage_rarely()
    with suppress(EOFError, ConnectionError):
        _Worker(replay, borders, *replay.recv()).run()


class _Worker:
    def __init__(
        self,
        replay: Connection,
        borders: dict[int, Connection],
        site: Site,
        world: World,
        plan: Plan,
        owner: NDArray[np.int64],
        index: int,
    ) -> None:
        self._replay, self._borders = replay, borders
        self._network = Network(site, world, plan, np.flatnonzero(owner == index))
        self._patch = Patch(self._network.field, world.all_links(), owner, index)
        self._selector = selectors.DefaultSelector()
        for pipe in (replay, *borders.values()):
            self._selector.register(pipe, selectors.EVENT_READ, pipe)
        self._request: Any = None

    def run(self) -> None:
        while True:
            while self._request is None:
                self._read(None)
            (until_s, cut_off, directions), self._request = self._request, None
            self._network.direct(directions, cut_off)
            while True:
                for neighbour, message in self._patch.advance(until_s).items():
                    self._borders[neighbour].send_bytes(message)
                if self._patch.field.now_s >= until_s:
                    break
                self._read(None if self._patch.awaited() else 0)
            self._replay.send(self._network.collect(cut_off))

    def _read(self, wait_s: float | None) -> None:
        for key, _ in self._selector.select(wait_s):
            if key.data is self._replay:
                self._request = self._replay.recv()
            else:
                self._patch.hear(key.data.recv_bytes())
