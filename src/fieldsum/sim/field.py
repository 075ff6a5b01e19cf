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
from fieldsum.protocol.hardware import COMPUTE_US, SHORT_REPLY_BYTES, Board, Node, Send, Step
from fieldsum.sim.agenda import Agenda
from fieldsum.sim.air import Medium
from fieldsum.sim.board import Ground, ReadingsIn, SimulatedBoard
from fieldsum.sim.chance import mix, uniform
from fieldsum.sim.crystal import NEVER, Crystal
from fieldsum.sim.links import Links
from fieldsum.sim.memory import by_position, use_huge_pages
from fieldsum.sim.meter import Meter, RoundLog
from fieldsum.sim.radio import Radio, Transmission
from fieldsum.sim.workload import POWER_FAULTS, Fault, World
from fieldsum.site import Site
from fieldsum.units import HOUR_S, MC_PER_MAH

# Kinds of event, in their order at one instant. A window may open just as a frame starts.
ROUND: Final = 0
FAULT: Final = 1
REPAIR: Final = 2
FRAME_END: Final = 3
WAKE: Final = 4
SEND: Final = 5
FRAME_START: Final = 6

LOST_CLOCK_US = 1e12
"""After a restart a sensor's clock reads anything up to this."""
MANY_NODES = 1000
"""A field this large no longer fits the processor's caches."""

_LUCK, _CRYSTAL, _WANDER, _RESTART = range(4)

MakeSensor = Callable[[int, Board, bool], Node]
"""Given a sensor's id, its board, and whether the unit is a replacement from the store room."""


class HardwareError(FieldsumError):
    """A node asked its radio for something that it cannot do."""


class Field:
    def __init__(
        self,
        site: Site,
        world: World,
        make_sensor: MakeSensor,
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
        self._links = Links(site, world, self.radios)
        self.air = Medium(site, world, self._links)
        self._ground = Ground(site, weather or world.readings_in)
        self._ground.turn_to(first_round)
        sensors = nodes[~np.isin(nodes, site.bases)]
        self._meter = Meter(sensors, len(site.channels))
        self._boards = {
            sensor: SimulatedBoard(radio, self._ground, self._meter, self._read_clock)
            for sensor, radio in self.radios.items()
            if not radio.is_base
        }
        self._sensors = sensors
        self._sensor_radios = [self.radios[sensor] for sensor in sensors.tolist()]
        self.spent_mc = np.zeros(len(sensors))
        """By the unit that is now in each sensor's place."""
        self.on_step: Callable[[Radio, Transmission | None], None] = lambda radio, sent: None
        """Told whenever a watched radio's plans change, and what it sent, if anything."""
        self.between_rounds: Callable[[int], None] = lambda round_: None
        """Told the round that is about to begin. This is the only time to call `refit`."""

        self._agenda = Agenda()
        self._upsets_s: list[float] = []
        self._fault_numbers = count()
        self._holds: Counter[int] = Counter()
        self._jams: defaultdict[int, list[float]] = defaultdict(list)
        self._failures_s: dict[int, list[float]] = {}
        self._dead: set[int] = set()
        self._replacements: Counter[int] = Counter()
        self._begin_round(first_round)
        self._plan_upset(self.now_s, REPAIR, -1, None)
        # In a field that starts late, earlier deaths and replacements all happen at its start.
        for fault in sorted(world.faults, key=lambda fault: (fault.at_s, fault.kind == "replace")):
            if fault.until_s > self.now_s:
                self.add_fault(fault)

    @property
    def next_event_s(self) -> float:
        return self._agenda.first().at_s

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

    def refit(
        self,
        site: Site,
        world: World,
        weather: ReadingsIn,
        nodes: list[int],
        new_units: list[int],
        restarted: list[int],
    ) -> None:
        """Go over to another version of the site, in which these `nodes` are simulated here.

        Any others are switched off. The sensors in `new_units` start as if from the store room, and
        the `restarted` with their flash and a clock that is set. All the rest know nothing of it.
        """
        before, self.site, self._world = self.site, site, world
        new_bases = [node for node in nodes if node in site.bases and node not in before.bases]
        for node in nodes:
            if node not in self.radios:
                self.radios[node] = self._install(node)
        for node, radio in self._links.radios.items():
            if node not in self.radios:  # Its frames in the air refer to the old table of links.
                radio.levels, radio.hearers = {}, []
        self._links = self.air.links = Links(site, world, self.radios)

        spent_mc = dict(zip(self._sensors.tolist(), self.spent_mc.tolist(), strict=True))
        sensors = sorted(node for node, radio in self.radios.items() if not radio.is_base)
        self._sensors = np.array(sensors, np.int64)
        self._sensor_radios = [self.radios[sensor] for sensor in sensors]
        self.spent_mc = np.array([spent_mc.get(sensor, 0.0) for sensor in sensors])
        self._ground, self._meter = Ground(site, weather), Meter(self._sensors, len(site.channels))
        for sensor, radio in zip(sensors, self._sensor_radios, strict=True):
            if sensor not in self._boards:
                board = SimulatedBoard(radio, self._ground, self._meter, self._read_clock)
                self._boards[sensor] = board
            self._boards[sensor].connect(self._ground, self._meter)

        self._dead.difference_update(new_bases)
        gone = sorted(set(self.radios) - set(nodes))
        self.add_fault(Fault("death", self.now_s, (*gone, *new_units)))
        self.add_fault(Fault("replace", self.now_s, tuple(new_units)))
        for sensor in restarted:
            self.radios[sensor].switch_off(self.now_s)
        self._plan_upset(self.now_s, REPAIR, -1, None)

    def receive(
        self, start_s: float, end_s: float, sender: int, frequency: int, frame: bytes | None
    ) -> None:
        """A frame from another patch. One that comes too late was never there."""
        if start_s >= self.now_s and sender in self._links.radios:
            sent = Transmission(start_s, end_s, self._links.radios[sender], frequency, frame)
            self._agenda.add(start_s, FRAME_START, sender, sent)

    def run_until(self, until_s: float, before_kind: int = FRAME_START) -> None:
        """Run all earlier events, and those at `until_s` that come before this kind."""
        agenda = self._agenda
        while True:
            event = agenda.first()
            now_s, kind = event.at_s, event.kind
            if now_s > until_s or (now_s == until_s and kind >= before_kind):
                break
            agenda.drop_first()
            self.now_s = now_s
            if kind == WAKE:
                self._wake(event.subject, now_s)
            elif kind == SEND:
                self._send(event.subject, now_s)
            elif kind == FRAME_START:
                self._begin_frame(event.subject)
            elif kind == FRAME_END:
                self._end_frame(event.subject)
            else:
                self._upset(kind, event.number, event.subject)
        self.now_s = max(self.now_s, until_s)

    def _upset(self, kind: int, number: int, fault: Fault | None) -> None:
        heappop(self._upsets_s)
        if fault:
            self._apply(fault, number, begins=kind == FAULT)
        elif kind == ROUND:
            self._end_round(number)
        else:
            self._switch_on()
        # The heap grows in the first rounds, and slowly after that.
        if not fault and len(self.radios) >= MANY_NODES and (number < 4 or number % 8 == 0):
            use_huge_pages()

    def _wake(self, radio: Radio, now_s: float) -> None:
        if radio.wake_s != now_s or radio.node is None:
            return
        radio.wake_s = NEVER
        now_us = radio.crystal.local_us(now_s)
        self._take(radio, radio.node.wake(now_us), now_us, False)

    def _begin_frame(self, sent: Transmission) -> None:
        self.air.begin(sent)
        if sent.catchers:
            self._agenda.add(sent.end_s, FRAME_END, sent.sender, sent)

    def _end_frame(self, sent: Transmission) -> None:
        for radio in sent.catchers:
            now_us = radio.crystal.local_us(sent.end_s)
            if radio.catch is sent:
                radio.release(now_us)
            elif not radio.is_base or radio.opens_s > sent.start_s:
                continue
            if self.air.survives(sent, radio):
                assert radio.node is not None and sent.frame is not None
                self._meter.note_reception(sent.start_s, sent.sender, radio.number)
                started_us = self.air.timestamp_us(sent, radio)
                step = radio.node.hear(now_us, started_us, sent.frame, self.air.snr_db(sent, radio))
                if step is not None:
                    self._take(radio, step, now_us, True)

    def _take(self, radio: Radio, step: Step, now_us: int, is_reply: bool) -> None:
        """Do what a node asked."""
        if step.send is not None:
            self._check(radio, step.send, now_us, is_reply)
            radio.commit(step.send)
        if not radio.is_base:
            radio.tune(step.listen, now_us)
        radio.wake_us = step.wake_us
        self._set_alarms(radio, None)

    def _check(self, radio: Radio, send: Send, now_us: int, is_reply: bool) -> None:
        spec, size, ahead_us = self.site.radio, len(send.frame), send.at_us - now_us
        if not (0 < size <= spec.max_frame_bytes and 0 <= send.frequency < spec.frequencies):
            raise HardwareError(
                f"node {radio.number} sent {size} bytes on frequency {send.frequency} at "
                f"{self.now_s:.3f} s; the radio has {spec.frequencies} frequencies and "
                f"{spec.max_frame_bytes} bytes"
            )
        needed_us = radio.reply_us if is_reply and size <= SHORT_REPLY_BYTES else COMPUTE_US
        if is_reply:
            needed_us = max(needed_us, radio.reply_us)
        if ahead_us < needed_us:
            raise HardwareError(
                f"node {radio.number} committed {size} bytes only {ahead_us} µs ahead at "
                f"{self.now_s:.3f} s, and needs {needed_us} µs"
            )

    def _set_alarms(self, radio: Radio, sent: Transmission | None) -> None:
        """Schedule the node's next wake-up and next send, if they fall in this round."""
        wake_s = max(radio.crystal.true_s(radio.wake_us), self.now_s)
        if wake_s != radio.wake_s:
            radio.wake_s = wake_s
            if wake_s < NEVER:
                self._agenda.add(wake_s, WAKE, radio.number, radio)
        if radio.sends:
            send_s = max(radio.crystal.true_s(radio.sends[0].at_us), self.now_s)
            if send_s != radio.send_s:
                radio.send_s = send_s
                if send_s < NEVER:
                    self._agenda.add(send_s, SEND, radio.number, radio)
        if radio.is_watched:
            self.on_step(radio, sent)

    def _send(self, radio: Radio, now_s: float) -> None:
        """Put the first committed frame on the air, unless the radio must withhold it."""
        if radio.send_s != now_s:
            return
        radio.send_s = NEVER
        send, spec, node, sent = radio.sends.pop(0), self.site.radio, radio.number, None
        end_s = now_s + spec.frame_s + len(send.frame) * spec.byte_s
        if radio.try_to_send(now_s, end_s):
            failures_s = self._failures_s.get(node)
            is_cut = failures_s and failures_s[0] < end_s
            sent = Transmission(now_s, end_s, radio, send.frequency, None if is_cut else send.frame)
            self._meter.note_send(now_s, node, len(send.frame))
            self._agenda.add(now_s, FRAME_START, node, sent)
        else:
            self._meter.note_withheld(node)
        self._set_alarms(radio, sent)

    def _begin_round(self, round_: int) -> None:
        """Give each crystal this round's temperature, and schedule what falls in the round."""
        world, until_s = self._world, (round_ + 1) * self.site.round_s
        first_c, last_c = (
            world.temperature_in(each, self._sensors).tolist() for each in (round_, round_ + 1)
        )
        for radio, from_c, until_c in zip(self._sensor_radios, first_c, last_c, strict=True):
            if world.wander_ppm:
                self._wander(radio, round_)
            radio.crystal.follow(self.now_s, until_s, from_c, until_c)
        for radio in self.radios.values():
            if radio.is_base:
                radio.crystal.follow(self.now_s, until_s, 25.0, 25.0)
            else:
                radio.forget_next_window()
            if radio.node is not None:
                self._set_alarms(radio, None)
        self._plan_upset(until_s, ROUND, round_, None)

    def _end_round(self, round_: int) -> None:
        site, listen_us, wakeups = self.site, [], []
        for radio in self._sensor_radios:
            radio.pay_until(radio.crystal.local_us(self.now_s))
            listen_us.append(radio.listen_us)
            wakeups.append(radio.wakeups)
            radio.listen_us = radio.wakeups = 0
        log = self._meter.read(round_, listen_us, wakeups)
        self.spent_mc += log.charge_mc(site)
        if self._world.drains:
            spent = log.sensors[self.spent_mc >= site.battery_mah * MC_PER_MAH].tolist()
            if dying := tuple(sensor for sensor in spent if self.radios[sensor].node):
                self.add_fault(Fault("death", self.now_s, dying))
        self.between_rounds(round_ + 1)
        self._ground.turn_to(round_ + 1)
        self._begin_round(round_ + 1)
        self._on_round(log)

    def _wander(self, radio: Radio, round_: int) -> None:
        # A uniform step of this reach has the stated deviation after an hour of rounds.
        reach_ppm = self._world.wander_ppm * math.sqrt(3 * self.site.round_s / HOUR_S)
        step_ppm = reach_ppm * (2 * uniform(self._world.seed, _WANDER, radio.number, round_) - 1)
        limit_ppm, crystal = self.site.radio.clock_ppm, radio.crystal
        crystal.error_ppm = min(limit_ppm, max(-limit_ppm, crystal.error_ppm + step_ppm))

    def _apply(self, fault: Fault, number: int, begins: bool) -> None:
        for node in fault.nodes:
            if (radio := self.radios.get(node)) is None:
                continue
            if fault.kind == "interference":
                jams = self._jams[node]
                (jams.append if begins else jams.remove)(fault.prr_factor)
                radio.prr_factor = math.prod(jams)
            elif fault.kind == "replace" and node in self._dead:
                self._replace(radio)
                self._power_up_unless_held(radio, number)
            elif fault.kind in POWER_FAULTS and begins:
                if fault.kind == "death":
                    self._dead.add(node)
                else:
                    self._holds[node] += 1
                del self._failures_s[node][0]
                radio.switch_off(self.now_s)
                if not radio.is_base:
                    self._boards[node].damage(fault.flash)
            elif fault.kind in POWER_FAULTS:
                self._holds[node] -= 1
                self._power_up_unless_held(radio, number)

    def _replace(self, radio: Radio) -> None:
        """Put a new unit in a dead sensor's place: a new crystal, flash and battery."""
        node = radio.number
        self._dead.remove(node)
        self._replacements[node] += 1
        radio.crystal.refit(self._draw_crystal(node, self._replacements[node]), self.now_s)
        self._boards[node].damage("blank")
        self.spent_mc[np.searchsorted(self._sensors, node)] = 0.0

    def _switch_on(self) -> None:
        for node, radio in self.radios.items():
            if radio.node is None and not self._is_held(node):
                self._power_up(radio, round(self.now_s * 1e6), clock_is_set=True)

    def _is_held(self, node: int) -> bool:
        return node in self._dead or self._holds[node] > 0

    def _power_up_unless_held(self, radio: Radio, fault_number: int) -> None:
        if self._is_held(radio.number):
            return
        if radio.is_base:
            self._power_up(radio, radio.crystal.local_us(self.now_s), clock_is_set=True)
        else:
            luck = uniform(self._world.seed, _RESTART, radio.number, fault_number)
            self._power_up(radio, int(LOST_CLOCK_US * luck), clock_is_set=False)

    def _power_up(self, radio: Radio, now_us: int, clock_is_set: bool) -> None:
        number = radio.number
        radio.switch_on(self.now_s, now_us)
        if radio.is_base:
            radio.node = self._make_base(number)
        else:
            is_replacement = self._replacements[number] > 0
            radio.node = self._make_sensor(number, self._boards[number], is_replacement)
        self._take(radio, radio.node.start(now_us, clock_is_set), now_us, False)

    def _install(self, node: int) -> Radio:
        site = self.site
        radio = Radio(node, node in site.bases, mix(self._world.seed, _LUCK, node))
        if not radio.is_base:
            radio.crystal = self._draw_crystal(node, 0)
            radio.reply_us = round(site.radio.turnaround_s * 1e6)
        return radio

    def _draw_crystal(self, node: int, unit: int) -> Crystal:
        return Crystal.drawn(mix(self._world.seed, _CRYSTAL, node, unit), self.site.radio.clock_ppm)

    def _plan_upset(self, at_s: float, kind: int, number: int, fault: Fault | None) -> None:
        self._agenda.add(at_s, kind, number, fault)
        heappush(self._upsets_s, at_s)

    def _read_clock(self) -> float:
        return self.now_s
