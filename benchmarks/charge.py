"""Where the charge goes, and who is heard: the network alone, without recovery.

    python benchmarks/charge.py WORKLOAD [--rounds N]

The engine's only part here is to move an area whose base is silent. Backhaul never fails.
"""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from fieldsum.node.sensor import Sensor
from fieldsum.planner.install import make_plan
from fieldsum.planner.steering import Situation, steer
from fieldsum.protocol import frames
from fieldsum.protocol.backhaul import Delivery, Orders
from fieldsum.protocol.sums import decode_rolls
from fieldsum.sim.field import Field
from fieldsum.sim.meter import RoundLog
from fieldsum.sim.workload import Workload, load_workload
from fieldsum.station.core import Station
from fieldsum.units import HOUR_S, MC_PER_MAH, YEAR_S

SECRET = b"benchmark"
KINDS = ("sums", "again", "ask", "notice", "knock")


class Network:
    def __init__(self, workload: Workload) -> None:
        self.site = site = workload.site
        self.plan = make_plan(site, workload.queries)
        self.orders = {base: Orders(base) for base in site.bases}
        self.stations: dict[int, Station] = {}
        self.closed = dict.fromkeys(site.bases, -1)
        self.on_time, self.late = Counter[int](), Counter[int]()
        self.logs: list[RoundLog] = []
        self.sent = np.zeros((site.node_count, len(KINDS), 2))
        """Frames and bytes of each kind, by sender."""
        self._last_sums: dict[int, int] = defaultdict(lambda: -1)
        self.field = Field(site, workload.world, self._sensor, self._base, self.logs.append)
        for radio in self.field.radios.values():
            radio.is_watched = True
        self.field.on_step = self._note

    def run(self, rounds: int) -> None:
        for round_ in range(rounds):
            self.field.run_until((round_ + 0.865) * self.site.round_s)
            for area, orders in self.orders.items():
                situation = Situation(round_, self.closed[area], [], [], {})
                self.orders[area] = steer(self.site, self.plan, orders, situation)
            for base in self.stations:
                self._give_orders(base)
        self.field.run_until(rounds * self.site.round_s)

    def _sensor(self, node, board):
        return Sensor(self.plan.sensor_kit(node, SECRET), board)

    def _base(self, node):
        self.stations[node] = Station(self.plan.base_kit(node, SECRET), self._deliver)
        self._give_orders(node)
        return self.stations[node]

    def _give_orders(self, base: int) -> None:
        for area, orders in self.orders.items():
            refuge = self.plan.refuge(area)
            if area == base or (refuge and refuge.base == base):
                self.stations[base].obey(orders)

    def _deliver(self, delivery: Delivery) -> None:
        if not delivery.closes_round:
            for section in decode_rolls(delivery.payload, delivery.round):
                heard = self.on_time if section.round == delivery.round else self.late
                heard[section.round] += section.roll.bit_count()
        elif delivery.area == delivery.base:
            self.closed[delivery.area] = delivery.round

    def _note(self, radio, sent) -> None:
        if sent and sent.frame:
            kind, round_ = sent.frame[0] >> 6, int(sent.start_s // self.site.round_s)
            first = kind == frames.SUMS and self._last_sums[sent.sender] != round_
            if first:
                self._last_sums[sent.sender] = round_
            self.sent[sent.sender, 0 if first else kind + 1] += 1, len(sent.frame)


def report(network: Network) -> None:
    site, logs, radio = network.site, network.logs, network.site.radio
    sensors, rounds = site.sensor_count, len(logs)
    hours = rounds * site.round_s / HOUR_S
    heard = np.array([network.on_time[r] for r in range(rounds)]) / sensors
    print("heard in time, % by round:", " ".join(f"{100 * share:.0f}" for share in heard))
    print(f"heard: {heard.mean():.2%} in time, {network.late.total() / sensors / rounds:.2%} late")
    each = network.sent[:sensors, :, 0].mean(0) / hours
    kinds = ", ".join(f"{kind} {count:.2f}" for kind, count in zip(KINDS, each, strict=True))
    print(f"messages a sensor-hour: {each.sum():.2f} ({kinds})")

    charge = sum(log.charge_mc(site) for log in logs) / rounds
    years = site.battery_mah * MC_PER_MAH / charge * site.round_s / YEAR_S
    print(f"battery years: first {years.min():.2f}, median {np.median(years):.2f}")
    listening = sum(log.listen_s for log in logs) * radio.rx_ma / rounds
    probe_mc = np.array([channel.sample_mc for channel in site.channels])
    probes = sum(probe_mc @ log.samples for log in logs) / rounds
    print("mC a round, for the eight busiest sensors and the median one:")
    columns = ("sensor", "total", "sleep", "probes", "listen", *KINDS, "bytes")
    print(*(f"{column:>6}" for column in columns))
    for sensor in [*np.argsort(-charge)[:8], np.argsort(charge)[sensors // 2]]:
        count, size = network.sent[sensor].T
        sending = (count * radio.frame_s + size * radio.byte_s) * radio.tx_ma / rounds
        sleep = site.round_s * radio.sleep_ua / 1000
        row = [charge[sensor], sleep, probes[sensor], listening[sensor], *sending]
        print(f"{sensor:6}", *(f"{mc:6.2f}" for mc in row), f"{size[0] / max(count[0], 1):6.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--rounds", type=int)
    args = parser.parse_args()
    loaded = load_workload(args.workload)
    simulated = Network(loaded)
    simulated.run(args.rounds or loaded.world.rounds)
    report(simulated)
