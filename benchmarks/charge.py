"""Where the charge goes, and who is heard: the network alone, without recovery.

    python -m benchmarks.charge WORKLOAD [--rounds N]

The engine's only part here is to move an area whose base is silent. Backhaul never fails.
"""

import argparse
from collections import Counter, defaultdict
from itertools import chain

import numpy as np

from benchmarks.workloads import named_workload
from fieldsum.planner.install import make_plan
from fieldsum.planner.steering import Situation, steer
from fieldsum.protocol import frames
from fieldsum.protocol.backhaul import Delivery, Orders
from fieldsum.protocol.sums import decode_rolls
from fieldsum.sim.meter import RoundLog
from fieldsum.sim.network import Network
from fieldsum.sim.workload import Workload
from fieldsum.units import HOUR_S, MC_PER_MAH, YEAR_S

AFTER_CLOSING = 0.865
"""Of a round: every tree has closed, and no door has opened."""
KINDS = ("sums", "again", "ask", "notice", "knock")


class Account:
    """Runs the network, and counts what each sensor sends and what each base hears."""

    def __init__(self, workload: Workload) -> None:
        self.site = site = workload.site
        self.plan = make_plan(site, workload.queries)
        self.orders = {base: Orders(base) for base in site.bases}
        self.closed = dict.fromkeys(site.bases, -1)
        self.on_time, self.late = Counter[int](), Counter[int]()
        self.logs: list[RoundLog] = []
        self.sent = np.zeros((site.node_count, len(KINDS), 2))
        """Frames and bytes of each kind, by sender."""
        self._last_sums: dict[int, int] = defaultdict(lambda: -1)
        self._network = Network(site, workload.world, self.plan)
        for radio in self._network.field.radios.values():
            radio.is_watched = True
        self._network.field.on_step = self._note

    def run(self, rounds: int) -> None:
        for round_ in range(rounds):
            self._run_until(round_ + AFTER_CLOSING)
            for area, orders in self.orders.items():
                situation = Situation(round_, self.closed[area], [], [], {})
                orders = self.orders[area] = steer(self.site, self.plan, orders, situation)
                refuge = self.plan.refuge(area)
                bases = (area, refuge.base) if refuge else (area,)
                self._network.obey({base: [orders] for base in bases})
        self._run_until(rounds)

    def _run_until(self, rounds: float) -> None:
        news = self._network.advance(rounds * self.site.round_s, {}, ())
        self.logs += news.logs
        for delivery in chain.from_iterable(news.deliveries.values()):
            self._deliver(delivery)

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


def report(account: Account) -> None:
    site, logs, radio = account.site, account.logs, account.site.radio
    sensors, rounds = site.sensor_count, len(logs)
    hours = rounds * site.round_s / HOUR_S
    heard = np.array([account.on_time[r] for r in range(rounds)]) / sensors
    print("heard in time, % by round:", " ".join(f"{100 * share:.0f}" for share in heard))
    print(f"heard: {heard.mean():.2%} in time, {account.late.total() / sensors / rounds:.2%} late")
    each = account.sent[:sensors, :, 0].mean(0) / hours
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
        count, size = account.sent[sensor].T
        sending = (count * radio.frame_s + size * radio.byte_s) * radio.tx_ma / rounds
        sleep = site.round_s * radio.sleep_ua / 1000
        row = [charge[sensor], sleep, probes[sensor], listening[sensor], *sending]
        print(f"{sensor:6}", *(f"{mc:6.2f}" for mc in row), f"{size[0] / max(count[0], 1):6.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", help="an example's name, or a folder")
    parser.add_argument("--rounds", type=int)
    args = parser.parse_args()
    loaded = named_workload(args.workload)
    account = Account(loaded)
    account.run(args.rounds or loaded.world.rounds)
    report(account)
