"""Run aggregators and decoders over a tree, with lost messages and moving subtrees."""

import time
from collections import Counter
from dataclasses import dataclass, field

import numpy as np
import pandas as pd

from fieldsum.node.aggregator import Aggregator
from fieldsum.protocol.bitstream import BitReader
from fieldsum.protocol.payload.grid import Grid
from fieldsum.sim.workload import Workload
from fieldsum.station.decoding import Decoder, Recovered

SEED = 7


@dataclass
class Field:
    steps: np.ndarray
    """[round, sensor, channel], and -1 where there is no reading."""
    grids: tuple[Grid, ...]
    xy: np.ndarray

    @classmethod
    def of(cls, workload: Workload, sensors: int) -> "Field":
        """Take the sensors nearest the first one. A cell is twice its channel's tolerance."""
        site = workload.site
        xy = np.c_[site.x_m, site.y_m][: site.sensor_count]
        chosen = np.argsort(np.linalg.norm(xy - xy[0], axis=1))[:sensors]
        steps, grids = [], []
        for channel in site.channels:
            readings = workload.world.readings[channel.name][:, chosen]
            steps.append(np.nan_to_num(np.round((readings - channel.min) / channel.step), nan=-1))
            grids.append(Grid(channel.steps, round(2 * channel.tolerance / channel.step)))
        return cls(np.stack(steps, axis=2).astype(int), tuple(grids), xy[chosen])


@dataclass(frozen=True)
class Conditions:
    branch: int = 100
    """Sensors under each root."""
    chain: int = 0
    """Relays in single file at the top of each branch."""
    single_file: float = 0.0
    """The share of the other relays that have only one child, as in trees that form themselves."""
    loss: float = 0.003
    """Of messages, at each hop."""
    overhearing: float = 0.8
    moves: float = 0.001
    """The chance that a sensor changes parent in a round. One move in ten is to another base."""
    restarts: float = 0.0001
    sustainable_bits: int = 1792
    max_bits: int = 4480


@dataclass
class Tally:
    """A row for each message of a root, and totals."""

    roots: list[dict] = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)
    seconds: Counter = field(default_factory=Counter)


def grow_tree(xy: np.ndarray, conditions: Conditions) -> list[int]:
    """Return each sensor's parent. Roots have -1 or -2, for the two bases."""
    parents, rng = [0] * len(xy), np.random.default_rng(0)

    def split(members: np.ndarray, count: int) -> list[np.ndarray]:
        along = xy[members, np.ptp(xy[members], axis=0).argmax()]
        return [part for part in np.array_split(members[np.argsort(along)], count) if len(part)]

    def attach(members: np.ndarray, parent: int, chain: int) -> None:
        parents[members[0]] = parent
        if len(members) > 1:
            is_single = chain or rng.random() < conditions.single_file
            fan_out = 1 if is_single else 3 if len(members) > 30 else 2
            for part in split(members[1:], fan_out):
                attach(part, int(members[0]), max(0, chain - 1))

    count = max(1, round(len(xy) / conditions.branch))
    for index, members in enumerate(split(np.arange(len(xy)), count)):
        attach(members, -1 - (2 * index >= count > 1), conditions.chain)
    return parents


class Gathering:
    def __init__(self, field: Field, conditions: Conditions, seed: int = 1, exact=None) -> None:
        self.field, self.conditions, self.tally = field, conditions, Tally()
        self.rng = np.random.default_rng(seed)
        self.parents = grow_tree(field.xy, conditions)
        self.exact = exact or {}
        present = (field.steps >= 0).any(axis=0)
        self.fitted = (present << np.arange(len(field.grids))).sum(axis=1).tolist()
        self.nodes = [self.make_node(sensor) for sensor in range(len(self.parents))]
        self.bases = {base: self.make_base() for base in (-1, -2)}
        self.low, self.high = np.full((2, *field.steps.shape), -2)
        self.solved_in = np.full(field.steps.shape[:2], -1)
        self.arrived = np.zeros(field.steps.shape[:2], bool)
        self.silent: set[int] = set()
        """Sensors whose messages are all lost."""
        self.depths = [len(self.path(sensor)) for sensor in range(len(self.parents))]

    def make_node(self, sensor: int) -> Aggregator:
        node = Aggregator(sensor, _key(sensor), SEED, self.field.grids, self.exact.get(sensor, 0))
        node.fragment_bits = self.conditions.sustainable_bits
        return node

    def make_base(self) -> Decoder:
        grids, exact = self.field.grids, self.exact
        return Decoder(SEED, grids, _key, self.fitted.__getitem__, lambda s: exact.get(s, 0))

    def path(self, sensor: int) -> list[int]:
        """Return the sensor's ancestors, ending in its base."""
        parent = self.parents[sensor]
        return [parent] if parent < 0 else [parent, *self.path(parent)]

    def move(self, sensor: int, parent: int) -> None:
        self.parents[sensor] = parent
        self.depths = [len(self.path(sensor)) for sensor in range(len(self.parents))]

    def run(self, rounds=None) -> "Gathering":
        for round in rounds or range(len(self.field.steps)):
            self._disturb()
            self._gather(round)
            for base in self.bases.values():
                started = time.process_time()
                self._record(base.close_round(round), round)
                self.tally.seconds["base"] += time.process_time() - started
        return self

    def _disturb(self) -> None:
        rng, count = self.rng, len(self.nodes)
        for sensor in np.flatnonzero(rng.random(count) < self.conditions.restarts).tolist():
            self.nodes[sensor] = self.make_node(sensor)
        for sensor in np.flatnonzero(rng.random(count) < self.conditions.moves).tolist():
            changes_base = rng.random() < 0.1
            distance = np.linalg.norm(self.field.xy - self.field.xy[sensor], axis=1)
            options = [
                other
                for other in np.argsort(distance).tolist()
                if self.depths[other] == self.depths[sensor] - 1
                and other != self.parents[sensor]
                and (self.path(other)[-1] != self.path(sensor)[-1]) == changes_base
            ]
            if options:
                self.move(sensor, options[0])

    def _gather(self, round: int) -> None:
        started, decoding = time.process_time(), self.tally.seconds["base"]
        children: list[list[int]] = [[] for _ in self.nodes]
        longest_child = [0] * len(self.nodes)
        paths = [[sensor, *self.path(sensor)] for sensor in range(len(self.nodes))]
        peaks = Counter(path[-2] for path in paths)
        for sensor, parent in enumerate(self.parents):
            if parent >= 0:
                children[parent].append(sensor)
        for sensor, node in enumerate(self.nodes):
            path = paths[sensor]
            node.begin(round)
            node.note_place(path[1] % 2**24, -path[-1], peaks[path[-2]], children[sensor])
        for sensor in np.argsort(self.depths, kind="stable").tolist():
            if self.nodes[sensor].feedback_is_urgent():
                self.tally.counts["updates"] += 1
                self._tell_children(sensor, children)
        for sensor in np.argsort(self.depths, kind="stable")[::-1].tolist():
            node, parent = self.nodes[sensor], self.parents[sensor]
            row = self.field.steps[round, sensor].tolist()
            node.add_own([None if steps < 0 else steps for steps in row])
            ids, payload = node.encode(self.conditions.max_bits, parent < 0)
            self._tell_children(sensor, children)
            is_lost = sensor in self.silent or self.rng.random() < self.conditions.loss or not ids
            node.note_outcome(not is_lost)
            if is_lost:
                continue
            if parent >= 0:
                self.nodes[parent].add_child(sensor, ids, BitReader(payload.to_bytes()))
                longest_child[parent] = max(longest_child[parent], payload.length)
            else:
                self._decode(round, sensor, ids, payload)
                self.tally.roots[-1]["child_bits"] = longest_child[sensor]
                node.set_feedback(self.bases[parent].feedback(sensor))
        elapsed = time.process_time() - started
        self.tally.seconds["sensors"] += elapsed - (self.tally.seconds["base"] - decoding)

    def _tell_children(self, sensor: int, children: list[list[int]]) -> None:
        value = self.nodes[sensor].feedback()
        for child in children[sensor]:
            if self.rng.random() < self.conditions.overhearing:
                self.nodes[child].set_feedback(value)

    def _decode(self, round: int, root: int, ids: list[int], payload) -> None:
        started, base = time.process_time(), self.bases[self.parents[root]]
        self.arrived[round, ids] = True
        row = {"round": round, "root": root, "sensors": len(ids), "bits": payload.length}
        result = base.decode(round, root, ids, BitReader(payload.to_bytes()), False)
        self._record(result.readings, round)
        row["asked_again"], row["payload"], row["ids"] = result.wants_more, payload.to_bytes(), ids
        if result.wants_more:
            ids, payload = self.nodes[root].encode(self.conditions.max_bits, True, rich=True)
            row["bits"] += payload.length
            reader = BitReader(payload.to_bytes())
            self._record(base.decode(round, root, ids, reader, True).readings, round)
        self.tally.roots.append(row)
        self.tally.seconds["base"] += time.process_time() - started

    def _record(self, readings: list[Recovered], now: int) -> None:
        for batch in readings:
            at = batch.round, batch.ids, batch.channel
            self.low[at], self.high[at] = batch.low, batch.high
            first = self.solved_in[batch.round, batch.ids] < 0
            self.solved_in[batch.round, batch.ids[first]] = now

    def wrong(self) -> int:
        """Count the recovered readings whose interval misses the truth."""
        steps = self.field.steps
        return int(((self.low > -2) & ((steps < self.low) | (steps > self.high))).sum())

    def summary(self, warm_up: int = 12) -> dict:
        roots = pd.DataFrame(self.tally.roots).query(f"round >= {warm_up}")
        owed = (self.arrived & (np.array(self.fitted) > 0))[warm_up:]
        delay = (self.solved_in - np.arange(len(self.solved_in))[:, None])[warm_up:][owed]
        finest = np.array([grid.cell_steps for grid in self.field.grids])
        known = self.low[warm_up:] >= 0
        return {
            "root B": roots.bits.mean() / 8,
            "p99 B": roots.bits.quantile(0.99) / 8,
            "child B": roots.child_bits.mean() / 8,
            "bits/reading": roots.bits.sum() / (self.field.steps[warm_up:] >= 0)[owed].sum(),
            "arrived %": 100 * self.arrived[warm_up:].mean(),
            "in round %": 100 * np.mean(delay == 0),
            "ever %": 100 * np.mean(delay >= 0),
            "coarse %": 100 * ((self.high - self.low)[warm_up:] >= finest)[known].mean(),
            "asked again %": 100 * roots.asked_again.mean(),
            "updates": self.tally.counts["updates"],
            "wrong": self.wrong(),
            "sensor us": 1e6 * self.tally.seconds["sensors"] / self.arrived.size,
            "base us": 1e6 * self.tally.seconds["base"] / self.arrived.size,
        }


def _key(sensor: int) -> bytes:
    return sensor.to_bytes(16)
