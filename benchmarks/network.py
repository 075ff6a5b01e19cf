"""Run workloads' networks without the engine: who is heard, why the rest are not, and the bill.

python -m benchmarks.network WORKLOAD... [--first-round N] [--trace N]

Each workload gets a process and a line. "Heard" is the share of reachable sensors whose readings a
base recovered in their own round, after the warm-up, and "covered" the share of rounds in which
that was 90% of all sensors. Each lost reading is charged to the first link on its path that failed.
The bill is in mC a round. With --trace, a line is also printed for every N rounds.
"""

import argparse
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from fieldsum import native

native.use_if_built()

from fieldsum.node import routing  # noqa: E402
from fieldsum.planner.install import make_plan  # noqa: E402
from fieldsum.planner.manager import Manager  # noqa: E402
from fieldsum.planner.provisioning import schedule_of  # noqa: E402
from fieldsum.protocol import frames  # noqa: E402
from fieldsum.sim.memory import collect_garbage_rarely  # noqa: E402
from fieldsum.sim.network import Network  # noqa: E402
from fieldsum.sim.workload import load_workload  # noqa: E402
from fieldsum.station.core import Station  # noqa: E402
from fieldsum.units import MC_PER_MAH, YEAR_S  # noqa: E402

USABLE_PRR = 0.5
"""A sensor is reachable if links this good, both ways, lead from it to a working base."""
RECOVERY_ROUNDS = 18
"""After a restart. They are left out of a battery's daily cost."""
SENDS = ["own", "fragment", "repeat", "help", "nack", "beacon", "update", "join"]


class Study:
    def __init__(self, folder: Path, first_round: int, since: int | None) -> None:
        workload = load_workload(folder)
        self.since = workload.world.warmup_rounds if since is None else since
        self.site, self.world, self.round = workload.site, workload.world, first_round
        self.arrived = set()
        solve = Station._solve

        def note_arrivals(station, root, sensors, *rest):
            self.arrived.update(sensors)
            return solve(station, root, sensors, *rest)

        Station._solve = note_arrivals
        plan = make_plan(self.site, workload.queries)
        self.network = Network(self.site, self.world, plan, first_round=first_round)
        self.manager, self._planning = (
            Manager(),
            (self.site, schedule_of(self.site, plan), plan.seed),
        )
        self.radios, self.count = self.network.field.radios, self.site.sensor_count
        self.rows, self.charges, self.losses = [], [], []
        self.sends = np.zeros((2, len(SENDS), self.count))
        """How many frames of each kind each sensor has sent, and their charge."""
        self.network.field.on_step = self._note_send
        for sensor in range(self.count):
            self.radios[sensor].is_watched = True
        self._parents, self._up = {}, None
        self._ever_owed = np.zeros(self.count, bool)

    def sensors(self):
        return {n: r.node for n, r in self.radios.items() if r.node is not None and not r.is_base}

    def run_round(self) -> None:
        site, round_ = self.site, self.round
        self.round += 1
        if round_ == self.since:
            self.sends[:] = 0
        self.arrived.clear()
        self.network.run_until((round_ + 0.17) * site.round_s)
        sensors = self.sensors()
        parents = {n: s.routing.parent.node for n, s in sensors.items() if s.routing.has_route()}
        self.network.run_until((round_ + 0.99) * site.round_s)
        deliveries, _, news = self.network.collect(())
        self.manager.hear(news)
        self.network.direct(self.manager.direct(*self._planning), ())
        heard = {
            sensor
            for journal in deliveries.values()
            for delivery in journal
            for readings in (delivery.readings if delivery.round == round_ else ())
            for sensor in (*readings.sensors, *readings.failed)
        }
        owed = set(self._reachable(round_).tolist())
        causes = {}
        self._ever_owed[list(owed)] |= round_ >= self.since
        self.losses.append(Counter(self._cause(n, parents, causes) for n in owed - heard))
        (log,) = self.network.advance((round_ + 1) * site.round_s, ()).logs
        self.charges.append(log.charge_mc(site))
        routed = [sensors[n].routing for n in parents]
        roots = [each.load() for each in routed if each.route.hops == 1]
        self.rows.append(
            {
                "round": round_,
                "owed": len(owed),
                "heard": len(owed & heard) / max(1, len(owed)),
                "covered": len(heard) >= 0.9 * self.count,
                "routeless": len(sensors) - len(parents),
                "moves": sum(self._parents.get(n, p) != p for n, p in parents.items()),
                "hops": np.mean([each.route.hops for each in routed] or [0]),
                "slot": max([each.slot for each in routed] or [0]),
                "helpers": np.mean([len(each.helpers) for each in routed] or [0]),
                "roots": len(roots),
                "heaviest": max(roots, default=0),
                "messages": (log.sender < self.count).sum() / self.count * 3600 / site.round_s,
                "mC": np.median(self.charges[-1]),
            }
        )
        self._parents |= parents

    def trace(self, rounds: int) -> str:
        means = pd.DataFrame(self.rows[-rounds:]).mean().drop(["round", "owed", "covered"])
        lost = sum(self.losses[-rounds:], Counter()).most_common(4)
        figures = " ".join(f"{name} {value:.3g}" for name, value in means.items())
        manager = self.manager
        figures += (
            f" reports {len(manager.links)} plans {[each.number for each in manager.versions]}"
        )
        figures += f" orders {len(manager.directions.orders)} switch {manager.directions.switch}"
        return f"{self.round:4} {figures} | " + " ".join(f"{c} {n // rounds}" for c, n in lost)

    def summary(self):
        """Return the figures, the losses in per cent, and the first and the median bill."""
        table = pd.DataFrame(self.rows)
        is_after = (table["round"] >= self.since).to_numpy()
        table, charges = table[is_after], np.array(self.charges)[is_after]
        for fault in self.world.faults:
            if fault.kind in ("restart", "replace"):
                since = table["round"].to_numpy() - fault.at_s // self.site.round_s
                charges[np.ix_((since >= 0) & (since < RECOVERY_ROUNDS), fault.nodes)] = np.nan
        sensors = self.sensors()
        charge = np.nanmean(charges, 0) * np.isin(np.arange(self.count), list(sensors))
        charge *= self._ever_owed
        order = np.argsort(-charge)[: np.count_nonzero(charge)]
        years = self.site.battery_mah * MC_PER_MAH / charge[order] * self.site.round_s / YEAR_S
        figures = {
            "heard": np.average(table.heard, weights=table.owed),
            "worst_2h": table.heard.rolling(min(12, len(table))).mean().min(),
            "covered": table.covered.mean(),
            "years": years[0],
            "p01": years[len(years) // 100],
            "median": np.median(years),
        } | dict(table[["messages", "moves", "hops", "slot", "roots", "heaviest"]].mean())
        lost = sum([each for each, a in zip(self.losses, is_after, strict=True) if a], Counter())

        def bill(who):
            sending = self.sends[1][:, who].mean(1) / len(table)
            weights = [
                (each.routing.load(), len(each.children.all), len(each.helping.wards))
                for each in map(sensors.get, who.tolist())
            ]
            return (
                {"all": charge[who].mean()}
                | dict(zip(SENDS, sending, strict=True))
                | {"rest": charge[who].mean() - sending.sum()}
                | dict(zip(("load", "children", "wards"), np.mean(weights, 0), strict=True))
            )

        losses = {cause: 100 * n / table.owed.sum() for cause, n in lost.items()}
        middle = order[len(order) * 45 // 100 : len(order) * 55 // 100 + 1]
        return figures, losses, bill(order[:1]), bill(middle)

    def _cause(self, node, parents, causes):
        """Return why a sensor was not heard."""
        if node in self.arrived:
            return "unsolved"
        if node not in causes:
            causes[node] = "loop"
            causes[node] = self._link_failure(node, parents) or (
                self._cause(parents[node], parents, causes)
                if parents[node] < self.count and parents[node] not in self.arrived
                else "no room"
            )
        return causes[node]

    def _link_failure(self, node, parents):
        sensor = self.radios[node].node
        if sensor is None or self.radios[parents.get(node, node)].node is None:
            return "dead"
        if node not in parents:
            return "no clock" if sensor.routing.state == routing.SEARCHING else "no route"
        parent = self.radios[parents[node]].node
        child = parent.children.find(node)
        if parents[node] < self.count and parents[node] not in parents:
            return "no route"
        if child is None:
            return "disowned"
        if child.outcome != frames.MISSED:
            return "members" if child.outcome == frames.MEMBERS_UNKNOWN else None
        if (child.slot, child.frequency) != (sensor.routing.slot, sensor.routing.frequency):
            return "wrong slot"
        if self._prr(node, parents[node]) < USABLE_PRR:
            return "poor link"
        if parents[node] < self.count and not parent.mac.budget.allows(parent.mac.now_us, 2):
            return "budget"
        if child.nacks < 3:
            return "few NACKs"
        helpers = [self.radios[helper].node for helper in sensor.routing.helpers]
        wards = [helper.helping.wards.get(node) for helper in helpers if helper]
        return "unlucky" if any(ward and ward.fragments for ward in wards) else "no helper"

    def _prr(self, src, dst):
        sender, links = self.radios[src], self.network.field.air.links
        return np.mean([links.chance(sender, dst, f) for f in range(self.site.radio.frequencies)])

    def _reachable(self, round_):
        total, changes = self.site.node_count, self.world.link_changes
        up = np.array([self.radios[n].node is not None for n in range(total)])
        up &= np.array([self.radios[n].prr_factor == 1 for n in range(total)])
        if self._up is None or (up != self._up).any() or round_ % 18 == 0:
            due = changes.at_s <= round_ * self.site.round_s
            columns = zip(self.world.links, changes[1:], strict=True)
            src, dst, prr = (np.r_[first, later[due]][::-1] for first, later in columns)
            last = np.unique(src * total + dst, return_index=True)[1]
            good = last[(prr[last] >= USABLE_PRR) & up[src[last]] & up[dst[last]]]
            graph = coo_array((np.ones(len(good)), (src[good], dst[good])), (total, total)).tocsr()
            part = connected_components(graph.multiply(graph.T), directed=False)[1]
            is_served = np.isin(part, part[self.count :][up[self.count :]])
            self._up, self._owed = up, np.flatnonzero((up & is_served)[: self.count])
        return self._owed

    def _note_send(self, radio, sent):
        if sent is None or sent.frame is None:
            return
        kind, mac, spec = frames.kind_of(sent.frame), radio.node.mac, self.site.radio
        if kind != frames.DATA:
            name = {frames.NACK: "nack", frames.BEACON: "beacon"}.get(kind, "join")
            name = "update" if kind in (frames.UPDATE, frames.INVITATION, frames.ORDERS) else name
        elif mac.signer.unseal(mac.round, mac.node, 0, sent.frame) is None:
            name = "help"
        elif radio.crystal.local_us(sent.start_s) > mac.reserved_us + 1_000_000:
            name = "repeat"
        else:
            name = "fragment" if frames.decode_fragment(sent.frame)[0] else "own"
        charge_mc = (sent.end_s - sent.start_s) * spec.tx_ma + spec.wake_mc + spec.frame_mc
        self.sends[:, SENDS.index(name), radio.number] += 1, charge_mc


def study(args, folder):
    started = time.process_time()
    collect_garbage_rarely()
    each = Study(folder, args.first_round, args.since)
    while each.round < (args.rounds or each.world.rounds):
        each.run_round()
        if args.trace and each.round % args.trace == 0:
            print(folder.name, each.trace(args.trace), flush=True)
    figures, *rest = each.summary()
    return figures | {"CPU-s": time.process_time() - started}, *rest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--first-round", type=int, default=0, help="to shorten a long warm-up")
    parser.add_argument("--since", type=int, help="the first round that counts")
    parser.add_argument("--rounds", type=int, help="the round to stop before")
    parser.add_argument("--trace", type=int, metavar="N")
    args = parser.parse_args()
    with ProcessPoolExecutor(max_tasks_per_child=1) as pool:
        results = list(pool.map(partial(study, args), args.workloads))
    titles = ("figures", "lost, in per cent", "the first battery", "the median battery")
    for title, rows in zip(titles, zip(*results, strict=True), strict=True):
        table = pd.DataFrame(rows, [folder.name for folder in args.workloads]).fillna(0)
        table = pd.concat([table, table.agg(["median", "min", "max"])])
        print(title, table.round(3 if title == "figures" else 2).to_string(), sep="\n")


if __name__ == "__main__":
    main()
