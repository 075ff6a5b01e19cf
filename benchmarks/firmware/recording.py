"""Run a world in the simulator, and record all that each sensor asks of its hardware."""

from dataclasses import replace

import numpy as np

from fieldsum.node.sensor import Sensor
from fieldsum.planner.install import make_plan
from fieldsum.planner.provisioning import base_setup, provision
from fieldsum.sim.examples.build import make_workload, make_world
from fieldsum.sim.examples.spec import Climate, Spec
from fieldsum.sim.field import Field
from fieldsum.sim.network import SECRET
from fieldsum.site import Survey
from fieldsum.station.core import Station

_STORM = Climate(storms_at=(0.4,), sharp_fronts=True, spiking_share=0.03, failing_share=0.03)


def stormy_world(sensors: int, rounds: int):
    """A storm, with deaths, restarts, interference, new units that must join, and exact gauges."""
    troubles = ("deaths", "restarts", "replacements", "interference", "base_outage")
    spec = Spec(sensors=sensors, bases=1, rounds=rounds, climate=_STORM, troubles=troubles)
    workload = make_workload(spec)
    site = workload.site
    exact = np.where(np.arange(site.node_count) % 10, "", "moisture")
    site = replace(site, attributes={**site.attributes, "exact": exact})
    return site, workload.queries, workload.world


def funnel_world(sensors: int, rounds: int):
    """A storm on a site whose base has one neighbour, which must relay for all the rest."""
    spec = Spec(sensors=sensors, bases=1, rounds=rounds, climate=_STORM, changing_links=False)
    workload = make_workload(spec)
    site, links = workload.site, workload.site.survey
    to_base, from_base = links.dst == sensors, links.src == sensors
    relay = links.src[np.argmax(links.prr * to_base)]
    kept = ~(to_base | from_base) | (links.src == relay) | (links.dst == relay)
    site = replace(site, survey=Survey(*(column[kept] for column in links)))
    return site, workload.queries, make_world(spec, site, site.survey)


def record(site, queries, world) -> list["Recorder"]:
    """Return a recording of each time that any sensor was switched on."""
    plan, recorders = make_plan(site, queries), []

    def make_sensor(sensor, board, is_replacement):
        recorders.append(Recorder(provision(site, plan, SECRET, sensor, is_replacement), board))
        return recorders[-1]

    def make_base(base):
        return Station(base_setup(site, plan, SECRET, base), lambda delivery: None, {})

    field = Field(site, world, make_sensor, make_base, lambda log: None)
    field.run_until(world.rounds * site.round_s)
    return recorders


class Recorder:
    """A sensor, and the board that it sees. `calls` are those that `firmware.loop` must make."""

    def __init__(self, provisioning, board):
        self.provisioning, self.calls, self.frames = provisioning, [], []
        self.members = 1
        """The most that it ever relayed for, itself included."""
        self._board = board
        self._sensor = Sensor(provisioning, self)

    def start(self, now_us, clock_is_set):
        self._note("now_us", [], now_us)
        self._note("clock_is_set", [], clock_is_set)
        return self._note_step(self._sensor.start(now_us, clock_is_set))

    def wake(self, now_us):
        self._end_wait(now_us, None)
        return self._note_step(self._sensor.wake(now_us))

    def hear(self, now_us, started_us, frame, snr_db):
        self._end_wait(now_us, [started_us, frame.hex(), snr_db])
        return self._note_step(self._sensor.hear(now_us, started_us, frame, snr_db))

    def sample(self, channel):
        return self._note("sample", [channel], self._board.sample(channel))

    def temperature(self):
        return self._note("temperature", [], self._board.temperature())

    def load(self):
        state = self._board.load()
        self._note("load", [], None if state is None else state.hex())
        return state

    def save(self, state):
        self._note("save", [state.hex()], self._board.save(state))

    def _note(self, name, arguments, result):
        self.calls.append([name, arguments, result])
        return result

    def _note_step(self, step):
        if step is not None:
            if send := step.send:
                self._note("send", [send.frequency, send.frame.hex(), send.at_us], None)
                self.frames.append(send.frame)
            windows = [
                (w.frequency, w.start_us, w.length_us, w.count, w.period_us) for w in step.listen
            ]
            self._waiting = [windows, step.wake_us]
        self._note("wait", self._waiting, "power lost")
        lists = [child.membership.members for child in self._sensor.children.all]
        self.members = max(self.members, 1 + sum(map(len, lists)))
        return step

    def _end_wait(self, now_us, heard):
        self.calls[-1][2] = heard
        self._note("now_us", [], now_us)
