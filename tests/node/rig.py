"""Real sensors, bases, steering and decoding on the simulated radio, with the truth beside them."""

from collections.abc import Callable, Iterable
from dataclasses import replace

import numpy as np

from fieldsum.engine.area.decoding import decode
from fieldsum.planner.install import make_plan
from fieldsum.planner.steering import Situation, steer
from fieldsum.protocol.backhaul import Delivery, Orders
from fieldsum.protocol.sums import decode_rolls
from fieldsum.sim.meter import RoundLog
from fieldsum.sim.network import Network
from fieldsum.sim.workload import POWER_FAULTS, Workload
from tests.sim.bench import make_site, make_world

AFTER_CLOSING = 0.865


class Rig:
    def __init__(self, workload: Workload) -> None:
        self.site, self.world, self.queries = workload.site, workload.world, list(workload.queries)
        self.plan = make_plan(self.site, self.queries)
        self.network = Network(self.site, self.world, self.plan)
        self.orders = {area: Orders(area) for area in self.site.bases}
        self.deliveries: list[Delivery] = []
        self.logs: list[RoundLog] = []
        self.round = 0
        self.is_steered = True
        self._issued = {area: {} for area in self.site.bases}
        self._closed = dict.fromkeys(self.site.bases, -1)

    @classmethod
    def ladder(cls, sensors: int = 12, rounds: int = 40, reach: int = 2) -> "Rig":
        """A line with the base at one end, in which each node hears `reach` more either way."""
        line = [sensors, *range(sensors)]
        links = [
            (a, b, 1.0)
            for i, a in enumerate(line)
            for j, b in enumerate(line)
            if 0 < abs(i - j) <= reach
        ]
        places = 300.0 * np.array([*range(1, sensors + 1), 0])
        site = make_site(sensors, links, clock_ppm=20, x_m=places, y_m=0 * places)
        readings = np.random.default_rng(1).integers(0, 500, (rounds, sensors)) / 100
        world = make_world(
            site, rounds=rounds, fade_share=0.0, readings={"level": readings.astype(np.float32)}
        )
        return cls(Workload(site, world=world, queries=[]))

    def parent(self, sensor: int) -> int:
        return self.plan.parents(self.plan.home(int(self.plan.area_of[sensor])))[sensor]

    def path(self, sensor: int) -> list[int]:
        """From that sensor up to its base."""
        return (
            [sensor, *self.path(self.parent(sensor))] if sensor not in self.site.bases else [sensor]
        )

    def drop(self, rule: Callable[[int, int, int], bool] | None) -> None:
        """Lose each frame for which `rule(kind, sender, receiver)` is true."""
        self.network.field.air.drop = rule and (
            lambda sent, receiver: rule(sent.frame[0] >> 6, sent.sender, receiver)
        )

    def run(self, rounds: int = 1) -> "Rig":
        for _ in range(rounds):
            self._run_until(self.round + AFTER_CLOSING)
            for area in self.site.bases if self.is_steered else ():
                self._steer(area)
            self.round += 1
            self._run_until(self.round)
        return self

    def order(self, orders: Orders) -> None:
        self.orders[orders.area] = orders
        self._issued[orders.area] |= dict.fromkeys(orders.recipes)
        refuge = self.plan.refuge(orders.area)
        bases = (orders.area, refuge.base) if refuge else (orders.area,)
        self.network.obey({base: [orders] for base in bases})

    def lease(self, version: int, rounds: int, **changes: int) -> None:
        """Order these changes to every branch's mixes, in place of steering."""
        self.is_steered = False
        for area in self.site.bases:
            recipes = tuple(
                replace(
                    branch.recipe,
                    mixes=tuple(mix._replace(**changes) for mix in branch.recipe.mixes),
                    version=version,
                    from_round=self.round,
                    until_round=self.round + rounds,
                )
                for branch in self.plan.branches.values()
                if branch.area == area
            )
            self.order(Orders(area, self.round, recipes=recipes))

    def heard(self, round_: int, in_time: bool = False) -> set[int]:
        """Whose readings the engine holds. Each sum is checked against the truth on the way."""
        deliveries = [d for d in self.deliveries if d.round == round_ or not in_time]
        return self._believed(deliveries, round_).get(round_, set())

    def check_every_sum(self) -> dict[int, set[int]]:
        return self._believed(self.deliveries, None)

    def versions(self, round_: int) -> set[int]:
        frames = (d for d in self.deliveries if d.round == round_ and d.payload)
        sections = (s for d in frames for s in decode_rolls(d.payload, round_))
        return {version for section in sections for version, _ in section.rolls()}

    def sent_by_hour(self) -> np.ndarray:
        """Each sensor's frames, in the hour that starts at each minute."""
        minutes = int(self.round * self.site.round_s // 60)
        sent = np.zeros((minutes + 2, self.site.node_count))
        for log in self.logs:
            np.add.at(sent, ((log.time_s // 60).astype(int) + 1, log.sender), 1)
        sent = sent.cumsum(axis=0)[: minutes + 1, : self.site.sensor_count]
        return sent[60:] - sent[:-60]

    def busiest_over_median(self) -> float:
        """In the worst hour, over the sensors that were up for all of it."""
        sensors, worst = self.site.sensor_count, 0.0
        for first, hour in enumerate(self.sent_by_hour()):
            up = np.ones(self.site.node_count, bool)
            for fault in self.world.faults:
                during = fault.at_s < 60 * (first + 60) and fault.until_s >= 60 * first
                if fault.kind in POWER_FAULTS and during:
                    up[list(fault.nodes)] = False
            if up[:sensors].any():
                worst = max(worst, hour.max() / max(np.median(hour[up[:sensors]]), 1e-9))
        return worst

    def _run_until(self, rounds: float) -> None:
        news = self.network.advance(rounds * self.site.round_s, {}, ())
        self.logs += news.logs
        for base in sorted(news.deliveries):
            self.deliveries += news.deliveries[base]
            for delivery in news.deliveries[base]:
                if delivery.closes_round and delivery.area == base:
                    self._closed[base] = delivery.round

    def _steer(self, area: int) -> None:
        """Every query is called strained, which makes as many recipes as there can be."""
        active = [query for query in self.queries if query.is_active(self.round)]
        situation = Situation(self.round, self._closed[area], active, {q.name for q in active}, {})
        orders = steer(self.site, self.plan, self.orders[area], situation)
        if orders is not self.orders[area]:
            self.order(orders)

    def _believed(self, deliveries: Iterable[Delivery], only: int | None) -> dict[int, set[int]]:
        heard: dict[int, set[int]] = {}
        for area, orders in self.orders.items():
            every_recipe = replace(orders, recipes=tuple(self._issued[area]))
            own = [delivery for delivery in deliveries if delivery.area == area]
            for round_, channels in decode(self.site, self.plan, every_recipe, own, only).items():
                for name, equations in channels.items():
                    self._check(round_, name, equations)
                    here = (equations.sensors, equations.resting, equations.failed)
                    heard.setdefault(round_, set()).update(np.concatenate(here).tolist())
        return heard

    def _check(self, round_, name, equations) -> None:
        step = self.site.channel(name).step
        truth = np.round(self.world.readings[name][round_].astype(float) / step) * step
        in_zone_sums = []
        for row, (start, stop) in enumerate(
            zip(equations.starts, equations.starts[1:], strict=False)
        ):
            sensors, threshold = equations.sensors[start:stop], equations.threshold[row]
            x = truth[sensors] if np.isnan(threshold) else truth[sensors] > threshold + step / 2
            error = abs(x @ equations.coefficients[start:stop] - equations.value[row])
            assert error <= equations.slack[row] + step / 100, f"a wrong sum in round {round_}"
            if equations.zone[row] & 0xFFFF != 0xFFFF:
                in_zone_sums += sensors.tolist()
        assert len(in_zone_sums) == len(set(in_zone_sums)), f"counted twice in round {round_}"
