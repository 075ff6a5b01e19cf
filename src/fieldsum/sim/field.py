"""Nodes on the ground: their power, their clocks, and the order in which things happen to them.

A `Field` runs any `Node`, on a virtual clock, for a whole site or for one patch of it. Its events
are ordered by time, then by kind, then by node, and all chance belongs to a node or a pair. So a
patch that is told of its neighbours' frames in time does exactly what the whole field would.
"""

import math
from bisect import insort
from collections import Counter, defaultdict
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Final

import numpy as np
from numpy.typing import NDArray

from fieldsum.errors import FieldsumError
from fieldsum.protocol.hardware import PREAMBLE_S, Board, Node, Step
from fieldsum.sim.agenda import Agenda
from fieldsum.sim.air import Medium
from fieldsum.sim.board import Ground, ReadingsIn, SimulatedBoard
from fieldsum.sim.chance import mix, uniform
from fieldsum.sim.memory import by_position, use_huge_pages
from fieldsum.sim.meter import Meter, RoundLog
from fieldsum.sim.radio import NEVER, ROUNDING_S, Radio, Transmission
from fieldsum.sim.workload import POWER_FAULTS, Fault, World
from fieldsum.site import Site
from fieldsum.units import HOUR_S, MC_PER_MAH

# Kinds of event, in their order at one instant. A window may open just as a frame starts.
ROUND: Final = 0
FAULT: Final = 1
REPAIR: Final = 2
FRAME_END: Final = 3
WAKE: Final = 4
FRAME_START: Final = 5

LOST_CLOCK_S = 1e6
"""After a restart a sensor's clock reads anything up to this."""
MANY_NODES = 1000
"""A field this large no longer fits the processor's caches."""

_LUCK, _DRIFT, _WANDER, _RESTART = range(4)


class HardwareError(FieldsumError):
    """A node asked its radio for something that it cannot do."""


class Field:
    def __init__(
        self,
        site: Site,
        world: World,
        make_sensor: Callable[[int, Board], Node],
        make_base: Callable[[int], Node],
        on_round: Callable[[RoundLog], None],
        nodes: NDArray[np.int64] | None = None,
        first_round: int = 0,
        weather: ReadingsIn | None = None,
    ) -> None:
        """`nodes`, ascending, are those simulated here. Each power-up calls a factory.

        `weather` gives each round's readings in place of the world's own.
        """
        nodes = np.arange(site.node_count) if nodes is None else nodes
        self.site, self._world = site, world
        self._make_sensor, self._make_base, self._on_round = make_sensor, make_base, on_round
        self.now_s = first_round * site.round_s
        self.radios = {node: self._install(node) for node in by_position(site, nodes)}
        self._senders = self._wire(nodes)
        self.air = Medium(site, world)
        self._ground = Ground(site, weather or world.readings_in)
        self._ground.turn_to(first_round)
        sensors = nodes[nodes < site.sensor_count]
        self._meter = Meter(sensors, len(site.channels))
        self._boards = {
            sensor: SimulatedBoard(sensor, self._ground, self._meter, self._read_clock)
            for sensor, radio in self.radios.items()
            if not radio.is_base
        }
        self.spent_mc = np.zeros(len(sensors))
        self.on_step: Callable[[Radio, Transmission | None], None] = lambda radio, sent: None
        """Told whenever a watched radio's plans change, and what it sent, if anything."""

        self._agenda = Agenda()
        self._upsets_s: list[float] = []
        self._fault_numbers = count()
        self._holds: Counter[int] = Counter()
        self._jams: defaultdict[int, list[float]] = defaultdict(list)
        self._failures_s: dict[int, list[float]] = {}
        self._plan_upset((first_round + 1) * site.round_s, ROUND, first_round, None)
        self._plan_upset(self.now_s, REPAIR, -1, None)
        for fault in world.faults:
            if fault.until_s > self.now_s:
                self.add_fault(fault)

    @property
    def next_event_s(self) -> float:
        return float(self._agenda.first()[0])

    @property
    def next_upset_s(self) -> float:
        """The next event that is not the radio's. It may start a node or move an alarm."""
        return self._upsets_s[0]

    def add_fault(self, fault: Fault) -> None:
        number, at_s = next(self._fault_numbers), max(fault.at_s, self.now_s)
        self._plan_upset(at_s, FAULT, number, fault)
        if fault.until_s < NEVER:
            self._plan_upset(max(at_s, fault.until_s), REPAIR, number, fault)
        if fault.kind in POWER_FAULTS:
            for node in fault.nodes:
                insort(self._failures_s.setdefault(node, []), at_s)

    def receive(
        self, start_s: float, end_s: float, sender: int, frequency: int, frame: bytes | None
    ) -> None:
        """A frame from another patch. One that comes too late was never there."""
        if start_s >= self.now_s:
            sent = Transmission(start_s, end_s, self._senders[sender], frequency, frame)
            self._agenda.add(start_s, FRAME_START, sender, sent)

    def run_until(self, until_s: float, before_kind: int = FRAME_START) -> None:
        """Run all earlier events, and those at `until_s` that come before this kind."""
        agenda = self._agenda
        while True:
            event = agenda.first()
            now_s: float = event[0]
            kind: int = event[1]
            if now_s > until_s or (now_s == until_s and kind >= before_kind):
                break
            agenda.drop_first()
            self.now_s = now_s
            if kind == WAKE:
                self._wake(event[3], now_s)
            elif kind == FRAME_START:
                self._begin_frame(event[3])
            elif kind == FRAME_END:
                self._end_frame(event[3])
            else:
                self._upset(kind, event[2], event[3])
        self.now_s = max(self.now_s, until_s)

    def _upset(self, kind: int, number: int, fault: Fault | None) -> None:
        heappop(self._upsets_s)
        if fault:
            self._apply(fault, number, begins=kind == FAULT)
        elif kind == ROUND:
            self._end_round(number)
        else:
            self._switch_on()
        if not fault and len(self.radios) >= MANY_NODES:
            use_huge_pages()

    def _wake(self, radio: Radio, now_s: float) -> None:
        if radio.wake_s != now_s or radio.node is None:
            return
        radio.wake_s = NEVER
        local_s, asked_s = radio.offset_s + radio.rate * now_s, radio.wake_local_s
        is_punctual = local_s < asked_s + ROUNDING_S
        self._take(radio, radio.node.wake(asked_s if is_punctual else local_s), now_s)

    def _begin_frame(self, sent: Transmission) -> None:
        self.air.begin(sent)
        if sent.catchers:
            self._agenda.add(sent.end_s, FRAME_END, sent.sender, sent)

    def _end_frame(self, sent: Transmission) -> None:
        for radio in sent.catchers:
            if radio.catch is sent:
                radio.release(self._meter, sent.end_s)
            elif not radio.is_base or radio.opens_s > sent.start_s:
                continue
            if self.air.survives(sent, radio):
                assert radio.node is not None and sent.frame is not None
                local_s = radio.offset_s + radio.rate * sent.end_s
                step = radio.node.hear(local_s, self.air.timestamp_s(sent, radio), sent.frame)
                if step is not None:
                    self._take(radio, step, sent.end_s)

    def _take(self, radio: Radio, step: Step, now_s: float) -> None:
        """Do what a node asked."""
        send, listen, wake_local_s = step
        sent = None if send is None else self._send(radio, send[0], send[1])
        if not radio.is_base:
            radio.tune(self._meter, listen, now_s)
            if (catch := radio.catch) is not None:
                known_s = min(catch.start_s + PREAMBLE_S, catch.end_s)
                if sent is not None or not radio.stays_tuned(catch.frequency, now_s, known_s):
                    radio.release(self._meter, now_s)
        elif sent is not None:
            radio.opens_s = sent.end_s
        self._set_alarm(radio, wake_local_s)
        if radio.is_watched:
            self.on_step(radio, sent)

    def _set_alarm(self, radio: Radio, local_s: float) -> None:
        free_s = max(self.now_s, radio.sending_until_s)
        wake_s = max((local_s - radio.offset_s) / radio.rate, free_s)
        radio.wake_local_s = local_s
        if wake_s != radio.wake_s:
            radio.wake_s = wake_s
            if wake_s < NEVER:
                self._agenda.add(wake_s, WAKE, radio.number, radio)

    def _send(self, radio: Radio, frequency: int, frame: bytes) -> Transmission:
        spec, now_s, node, size = self.site.radio, self.now_s, radio.number, len(frame)
        if not (0 < size <= spec.max_frame_bytes and 0 <= frequency < spec.frequencies):
            raise HardwareError(
                f"node {node} sent {size} bytes on frequency {frequency} at {now_s:.3f} s; the "
                f"radio has {spec.frequencies} frequencies and {spec.max_frame_bytes} bytes"
            )
        end_s = now_s + spec.frame_s + size * spec.byte_s
        failures_s = self._failures_s.get(node)
        is_cut = failures_s and failures_s[0] < end_s
        sent = Transmission(now_s, end_s, radio, frequency, None if is_cut else frame)
        radio.sending_until_s = end_s
        self._meter.note_send(now_s, node, size)
        self._agenda.add(now_s, FRAME_START, node, sent)
        return sent

    def _end_round(self, round_: int) -> None:
        site, world = self.site, self._world
        log = self._meter.read(round_, self.now_s)
        self.spent_mc += log.charge_mc(site)
        if world.drains:
            spent = log.sensors[self.spent_mc >= site.battery_mah * MC_PER_MAH].tolist()
            if dying := tuple(sensor for sensor in spent if self.radios[sensor].node):
                self.add_fault(Fault("death", self.now_s, dying))
        for sensor in self._boards:
            radio = self.radios[sensor]
            if world.wander_ppm:
                self._wander(radio, round_)
            radio.resume(self._meter, self.now_s)
        self._ground.turn_to(round_ + 1)
        self._plan_upset((round_ + 2) * site.round_s, ROUND, round_ + 1, None)
        self._on_round(log)

    def _wander(self, radio: Radio, round_: int) -> None:
        # A uniform step of this reach has the stated deviation after an hour of rounds.
        reach_ppm = self._world.wander_ppm * math.sqrt(3 * self.site.round_s / HOUR_S)
        step_ppm = reach_ppm * (2 * uniform(self._world.seed, _WANDER, radio.number, round_) - 1)
        limit = self.site.radio.clock_ppm * 1e-6
        radio.set_rate(min(1 + limit, max(1 - limit, radio.rate + step_ppm * 1e-6)), self.now_s)
        if radio.node:
            self._set_alarm(radio, radio.wake_local_s)
        if radio.is_watched:
            self.on_step(radio, None)

    def _apply(self, fault: Fault, number: int, begins: bool) -> None:
        for node in fault.nodes:
            if (radio := self.radios.get(node)) is None:
                continue
            if fault.kind == "interference":
                jams = self._jams[node]
                (jams.append if begins else jams.remove)(fault.prr_factor)
                radio.prr_factor = math.prod(jams)
            elif fault.kind in POWER_FAULTS and begins:
                self._holds[node] += 1
                del self._failures_s[node][0]
                self._power_down(radio)
                if not radio.is_base:
                    self._boards[node].damage(fault.flash)
            elif fault.kind in POWER_FAULTS:
                self._holds[node] -= 1
                if not self._holds[node]:
                    lost_s = LOST_CLOCK_S * uniform(self._world.seed, _RESTART, node, number)
                    self._power_up(radio, self.now_s if radio.is_base else lost_s, radio.is_base)

    def _switch_on(self) -> None:
        for node, radio in self.radios.items():
            if not self._holds[node]:
                self._power_up(radio, self.now_s, clock_is_set=True)

    def _power_up(self, radio: Radio, local_s: float, clock_is_set: bool) -> None:
        number = radio.number
        radio.offset_s = local_s - radio.rate * self.now_s
        if radio.is_base:
            radio.node, radio.opens_s = self._make_base(number), self.now_s
        else:
            radio.node = self._make_sensor(number, self._boards[number])
        self._take(radio, radio.node.start(local_s, clock_is_set), self.now_s)

    def _power_down(self, radio: Radio) -> None:
        if not radio.is_base:
            radio.tune(self._meter, (), self.now_s)
            radio.release(self._meter, self.now_s)
        radio.node, radio.wake_s, radio.opens_s = None, NEVER, NEVER
        radio.sending_until_s = -NEVER

    def _install(self, node: int) -> Radio:
        seed, is_base = self._world.seed, node >= self.site.sensor_count
        radio = Radio(node, is_base, mix(seed, _LUCK, node))
        radio.x_m, radio.y_m = float(self.site.x_m[node]), float(self.site.y_m[node])
        if not is_base:
            radio.rate += self.site.radio.clock_ppm * 1e-6 * (2 * uniform(seed, _DRIFT, node) - 1)
        return radio

    def _wire(self, nodes: NDArray[np.int64]) -> dict[int, Radio]:
        """Lay the links into our nodes. A sender elsewhere gets a radio that is never powered."""
        src, dst, prr = self._world.links
        ours = np.flatnonzero(np.isin(dst, nodes))
        ours = ours[np.lexsort((dst[ours], src[ours]))]
        # Links share a few float objects, which matters when there are millions.
        levels, level = np.unique(prr[ours] / (1 - self._world.fade_share), return_inverse=True)
        chances = levels.tolist()
        starts = np.searchsorted(src[ours], np.arange(self.site.node_count + 1))
        links = np.c_[dst[ours], level]
        radios = dict(self.radios)
        for sender in by_position(self.site, np.flatnonzero(np.diff(starts))):
            if sender not in radios:
                radios[sender] = self._install(sender)
            radio = radios[sender]
            outward = links[starts[sender] : starts[sender + 1]].tolist()
            radio.chances = {radios[to].number: chances[at] for to, at in outward}
            radio.hearers = [radios[to] for to in radio.chances]
            away_m = (math.hypot(to.x_m - radio.x_m, to.y_m - radio.y_m) for to in radio.hearers)
            radio.reach_m = max(away_m) + 1
        return radios

    def _plan_upset(self, at_s: float, kind: int, number: int, fault: Fault | None) -> None:
        self._agenda.add(at_s, kind, number, fault)
        heappush(self._upsets_s, at_s)

    def _read_clock(self) -> float:
        return self.now_s
