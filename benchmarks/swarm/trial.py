"""Run one world on the real sensors, bases and engine, and keep all that the checks need."""

from dataclasses import dataclass
from functools import partial

import numpy as np

from benchmarks.swarm import checks, worlds
from fieldsum.engine.local import LocalEngine
from fieldsum.planner.install import make_plan
from fieldsum.planner.manager import Manager
from fieldsum.planner.provisioning import base_setup
from fieldsum.query.model import Query
from fieldsum.sim.field import Field
from fieldsum.sim.firmware import make_sensor
from fieldsum.station.core import Station
from fieldsum.station.exchange import Mailbox

SECRET = b"swarm"
CONVERGED_ROUNDS = 12
CONVERGED_SHARE = 0.9


class Trial:
    def __init__(self, site, world, plan=None, firmware=make_sensor):
        self.site, self.world, self.plan = site, world, plan or make_plan(site)
        self.round = 0
        """The next to be run."""
        self.deliveries, self.logs = [], []
        self.shelves = {base: {} for base in site.bases}
        self.manager, self.mailboxes = Manager(), {base: Mailbox() for base in site.bases}
        self.heard = np.zeros((world.rounds, site.sensor_count), bool)
        self.engine = LocalEngine(site, self.plan, world.rounds)
        channel = site.channels[0].name
        self.engine.save_query(Query(name="sum", aggregate="sum", channel=channel, max_error=1e9))
        sensors = partial(firmware, site, self.plan, SECRET)
        self.field = Field(site, world, sensors, self._make_base, self.logs.append)
        self._loops = checks.Loops()

    def run(self, rounds):
        """Run so many more rounds, and return who was heard in each."""
        for _ in range(rounds):
            self.round += 1
            self.field.run_until(self.round * self.site.round_s)
            self.engine.run(self.field.now_s)
            for mailbox in self.mailboxes.values():
                self.manager.hear(mailbox.news)
            directions = self.manager.direct(self.site, self.plan)
            for mailbox in self.mailboxes.values():
                mailbox.directions = directions
            self._loops.check(self.round, self.parents())
        return self.heard[self.round - rounds : self.round]

    def check(self):
        """Raise `checks.BrokenPromiseError` unless all has been well so far."""
        checks.readings_are_true(self.site, self.world, self.deliveries)
        answers = self.engine.stored_answers()
        checks.nothing_counts_twice(self.site, self.deliveries, answers)
        checks.bounds_hold(self.site, self.world, answers)
        checks.messages_are_bounded(self.site, self.world, self.logs)
        return checks.messages_are_even(self.site, self.world, self.logs)

    def node(self, number):
        return self.field.radios[number].node

    def parents(self):
        """Return the parent of each powered sensor that believes that it has a route."""
        nodes = {sensor: self.node(sensor) for sensor in range(self.site.sensor_count)}
        return {
            sensor: node.routing.parent.node
            for sensor, node in nodes.items()
            if node and node.routing.has_route()
        }

    def _make_base(self, base):
        setup = base_setup(self.site, self.plan, SECRET, base)
        return Station(setup, self._deliver, self.shelves[base], self.mailboxes[base])

    def _deliver(self, delivery):
        self.deliveries.append(delivery)
        self.engine.deliver(delivery)
        for readings in delivery.readings:
            self.heard[delivery.round, [*readings.sensors, *readings.failed]] = True


@dataclass(frozen=True)
class Outcome:
    healing_rounds: int
    """From the end of the troubles to the start of the stretch in which it had converged."""
    busiest_over_median: float


def run_seed(seed, on_round=lambda trial: None):
    """Run a seed's troubles, and then until its network has converged. Raise if anything is amiss.

    It has converged when, in twelve rounds, every sensor with a path is heard, and so are nine in
    ten of their readings.
    """
    site, world, last_links = worlds.draw(seed)
    trial = Trial(site, world)
    for _ in range(worlds.TROUBLED_ROUNDS + CONVERGED_ROUNDS - 1):
        trial.run(1)
        on_round(trial)
    powered = np.array([trial.node(node) is not None for node in range(site.node_count)])
    has_path = checks.have_paths(site, last_links >= worlds.GOOD_PRR, powered)
    while trial.round < world.rounds:
        trial.run(1)
        on_round(trial)
        heard = trial.heard[trial.round - CONVERGED_ROUNDS : trial.round, has_path]
        if heard.sum() >= CONVERGED_SHARE * heard.size and heard.any(axis=0).all():
            return Outcome(trial.round - CONVERGED_ROUNDS - worlds.TROUBLED_ROUNDS, trial.check())
    trial.check()
    silent = np.flatnonzero(has_path)[~heard.any(axis=0)].tolist()
    raise checks.NoConvergenceError(
        f"no convergence: {heard.mean():.0%} heard at the end, and nothing from {silent}"
    )


def replay_command(seed):
    return f".venv/bin/python -m benchmarks.swarm --replay {seed}"
