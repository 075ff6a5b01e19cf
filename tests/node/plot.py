"""A few real sensors on perfect links, so that a story loses only the frames that it chooses."""

import numpy as np

from benchmarks.swarm.trial import Trial
from benchmarks.swarm.worlds import make_site, survey_of
from fieldsum.protocol import frames
from fieldsum.sim.workload import Fault, World

MAX_ROUNDS = 1200


class Plot(Trial):
    """`links` join pairs of nodes both ways. The highest ids are the bases.

    The first tree is planned from `surveyed`, which by default is every link.
    """

    def __init__(self, links, bases=1, surveyed=None, seed=1, site=(), **trial):
        count = 1 + max(map(max, links))
        xy = np.column_stack([np.arange(count), np.zeros(count)])
        survey = 0.9 * _matrix(count, links if surveyed is None else surveyed)
        site = make_site(xy, bases, survey, **dict(site))
        walk = np.random.default_rng(seed).normal(0, 0.2, (MAX_ROUNDS, site.sensor_count))
        walk[0] = np.linspace(-20, 20, site.sensor_count)
        moisture = np.clip(30 + walk.cumsum(axis=0), 0, 60).round(1).astype(np.float32)
        world = World(
            rounds=MAX_ROUNDS,
            seed=seed,
            links=survey_of(_matrix(count, links)),
            readings={"moisture": moisture},
        )
        super().__init__(site, world, **trial)
        self.received = []
        """Each transmission that came to a node, and that node, whether or not it was lost."""
        self.is_lost = lambda sent, receiver: False
        self.field.air.drop = self._drop

    def fault(self, kind, *nodes, rounds=np.inf, after_s=1, **details):
        """Start a fault just after the next round begins."""
        fault = Fault(
            kind, self.field.now_s + after_s, nodes, rounds * self.site.round_s, **details
        )
        self.field.add_fault(fault)
        object.__setattr__(self.world, "faults", (*self.world.faults, fault))

    def frames(self, kinds, sender, receiver, since_round=0):
        """Return the frames of these kinds that came from one node to another."""
        return [
            sent
            for sent, to in self.received
            if (sent.sender, to) == (sender, receiver)
            and frames.kind_of(sent.frame) in kinds
            and sent.start_s >= since_round * self.site.round_s
        ]

    def times_delivered(self, round_, sensor):
        return sum(
            readings.sensors.count(sensor)
            for delivery in self.deliveries
            if delivery.round == round_
            for readings in delivery.readings
        )

    def clock_error_s(self, sensor):
        local_us = self.field.radios[sensor].crystal.local_us(self.field.now_s)
        return abs(self.node(sensor).mac.clock.network_us(local_us) / 1e6 - self.field.now_s)

    def _drop(self, sent, receiver):
        is_lost = self.is_lost(sent, receiver)
        self.received.append((sent, receiver))
        return is_lost


def chain(sensors):
    """Sensor 0 is furthest from the base, and each sensor's parent is the next."""
    return [(node, node + 1) for node in range(sensors)]


def ladder(rungs):
    """Two chains, of the even and the odd sensors, with every rung and diagonal between them."""
    pairs = [(a, b) for a in range(2 * rungs) for b in range(a + 1, 2 * rungs + 1)]
    return [(a, b) for a, b in pairs if b // 2 - a // 2 <= 1]


def _matrix(count, links):
    matrix = np.zeros((count, count))
    for a, b in links:
        matrix[a, b] = matrix[b, a] = 1
    return matrix
