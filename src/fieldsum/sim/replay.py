"""A whole workload on a virtual clock: the network, the backhaul and the engine.

The network runs on its own for a moment. Then each base that can reach the engine forwards its
journal, and the engine does what is due.
"""

from collections.abc import Callable
from pathlib import Path

from fieldsum.disk import DiskError
from fieldsum.engine.local import LocalEngine
from fieldsum.planner.install import make_plan
from fieldsum.planner.manager import Directions, Manager, News
from fieldsum.planner.plan import Plan
from fieldsum.planner.provisioning import schedule_of
from fieldsum.sim.cores import SplitNetwork
from fieldsum.sim.network import Network
from fieldsum.sim.record import RadioRecord
from fieldsum.sim.workload import POWER_FAULTS, Workload

EXCHANGES_PER_ROUND = 300
"""So the backhaul takes up to 2 s of a 10-minute round, and that counts in every wait."""


class Replay:
    def __init__(self, workload: Workload, plan: Plan | None = None, cores: int = 1) -> None:
        site, world = self._site, self._world = workload.site, workload.world
        self._queries = workload.queries
        self.plan = plan or make_plan(site, self._queries)
        self.network = (
            SplitNetwork(site, world, self.plan, cores)
            if cores > 1
            else Network(site, world, self.plan)
        )
        self.engine = LocalEngine(site, self.plan, world.rounds)
        self.manager, self._news = Manager(), list[News]()
        self._directions: Directions | None = None
        self.radio = RadioRecord(site, world.rounds, world.warmup_rounds)
        self._now_s, self._engine_wake_s = 0.0, self.engine.wake_s
        self._engine_is_down = False
        self._crashes = [fault for fault in world.faults if fault.kind == "engine_crash"]
        self._cuts = [
            (bases, fault)
            for fault in world.faults
            if fault.kind in ("backhaul_cut", *POWER_FAULTS)
            and (bases := set(site.bases).intersection(fault.nodes))
        ]

    def run(self, on_round: Callable[[int], None] = lambda round_: None) -> None:
        for round_ in range(self._world.rounds):
            for query in self._queries:
                if query.from_round == round_:
                    self.engine.save_query(query)
                    self._engine_wake_s = self.engine.wake_s
            for exchange in range(1, EXCHANGES_PER_ROUND + 1):
                self._advance((round_ + exchange / EXCHANGES_PER_ROUND) * self._site.round_s)
                if exchange == EXCHANGES_PER_ROUND * 99 // 100 and not self._engine_is_down:
                    self._manage()
            on_round(round_)
        if isinstance(self.network, SplitNetwork):
            self.network.close()
        self._finish()

    def write_record(self, folder: Path) -> None:
        try:
            folder.mkdir(parents=True, exist_ok=True)
            self.radio.write(folder)
            self.engine.write_record(folder)
        except OSError as error:
            raise DiskError(folder, error) from None

    def _manage(self) -> None:
        site, plan = self._site, self.plan
        self.manager.hear(sorted(self._news))
        self._news, self._directions = (
            [],
            self.manager.direct(site, schedule_of(site, plan), plan.seed),
        )

    def _advance(self, now_s: float) -> None:
        cut_off = {
            base for bases, cut in self._cuts if cut.at_s <= now_s < cut.until_s for base in bases
        }
        deliveries, logs, news = self.network.advance(now_s, cut_off, self._directions)
        self._news, self._directions = self._news + news, None
        self.radio.note(logs)
        for base in sorted(deliveries):
            for delivery in deliveries[base]:
                self.engine.deliver(delivery)
        self._run_engine(now_s, has_news=bool(deliveries))

    def _run_engine(self, now_s: float, has_news: bool) -> None:
        crashes = [c for c in self._crashes if c.at_s <= now_s and c.until_s > self._now_s]
        self._now_s = now_s
        if crashes and not self._engine_is_down:
            self.engine.crash()
            self._engine_is_down = True
        if any(crash.until_s > now_s for crash in crashes):
            return
        if self._engine_is_down:
            self.engine.restart(now_s)
            self._engine_is_down, has_news = False, True
        if has_news or self._engine_wake_s <= now_s:
            self.engine.run(now_s)
            self._engine_wake_s = self.engine.wake_s

    def _finish(self) -> None:
        """The last rounds are owed their answers, even if the engine is down as the run ends."""
        while self._engine_is_down:
            now_s = self._now_s
            self._run_engine(max(c.until_s for c in self._crashes if c.at_s <= now_s), False)
        end_s = self._now_s + self._site.round_s / 2
        self._crashes = []
        while self._now_s < self.engine.wake_s <= end_s:
            self._run_engine(self.engine.wake_s, False)
