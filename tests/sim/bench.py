"""A test bench for the radio model: a few nodes that follow a script."""

from collections.abc import Callable, Iterable
from datetime import UTC, datetime

import numpy as np
from scipy.stats import binom

from fieldsum.protocol.hardware import COMPUTE_US, NEVER_US, Board, Listen, Node, Send, Step
from fieldsum.sim.field import Field
from fieldsum.sim.meter import RoundLog
from fieldsum.sim.workload import World
from fieldsum.site import Channel, Radio, Site, Survey

ROUND_S = 600.0
ALWAYS = Listen(0, 0, 10**15)
SHORT, LONG = b"s" * 10, b"l" * 100


TURNAROUND_US = 20_000


def us(time_s: float) -> int:
    return round(time_s * 1e6)


def window(frequency, start_s, length_s, count=1, period_s=0.0) -> Listen:
    return Listen(frequency, us(start_s), us(length_s), count, us(period_s))


def air_s(size: int) -> float:
    return 0.024 + size * 0.0015


def make_site(sensors: int, links: Iterable[tuple[int, int, float]], clock_ppm=0.0, **more) -> Site:
    """Node `sensors` is the only base."""
    src, dst, prr = np.array(list(links), float).reshape(-1, 3).T
    places = np.arange(sensors + 1.0)
    settings = {
        "name": "bench",
        "crs": "EPSG:32631",
        "start": datetime(2027, 3, 1, tzinfo=UTC),
        "round_s": ROUND_S,
        "channels": (Channel("level", "m", -5, 15, 0.01, 1.0),),
        "radio": Radio(127, 0.024, 0.0015, 8, 45, 4.6, 3, clock_ppm),
        "battery_mah": 2100,
        "sensor_count": sensors,
        "bases": (sensors,),
        "x_m": places,
        "y_m": places,
        "elevation_m": places,
        "basin": np.array(["b"] * (sensors + 1)),
        "carries": {"level": np.ones(sensors, bool)},
        "survey": Survey(src.astype(np.int64), dst.astype(np.int64), prr),
    }
    return Site(**settings | more)


def make_world(site: Site, **more) -> World:
    readings = {"level": np.zeros((1, site.sensor_count), np.float32)}
    return World(**{"rounds": 1, "seed": 1, "links": site.survey, "readings": readings} | more)


class Scripted:
    """Sends `(at_s, frequency, frame)` in turn, keeps to its windows, and notes what it hears."""

    def __init__(self, sends=(), listen=(), forwards=False):
        self.sends, self.listen, self.forwards = list(sends)[::-1], tuple(listen), forwards
        self.heard: list[tuple[float, bytes]] = []
        self.snrs_db: list[int] = []
        self.starts: list[tuple[float, bool]] = []

    def start(self, now_us, clock_is_set):
        self.starts.append((now_us / 1e6, clock_is_set))
        return self._step(None)

    def wake(self, now_us):
        at_s, frequency, frame = self.sends.pop()
        return self._step(Send(frequency, frame, us(at_s)))

    def hear(self, now_us, started_us, frame, snr_db):
        self.heard.append((started_us / 1e6, frame))
        self.snrs_db.append(snr_db)
        return self._step(Send(0, frame, now_us + TURNAROUND_US)) if self.forwards else None

    def _step(self, send):
        wake_us = us(self.sends[-1][0]) - COMPUTE_US if self.sends else NEVER_US
        return Step(send, self.listen, wake_us)

    @property
    def frames(self):
        return [frame for _, frame in self.heard]


def assert_binomial(successes, trials, chance):
    """Fails by chance once in a million seeds."""
    low, high = binom.interval(1 - 1e-6, trials, chance)
    assert low <= successes <= high


def talk(count, gap_s, frame=b"x"):
    """A node that sends so many frames, evenly spaced."""
    return Scripted([(gap_s * (n + 1), 0, frame) for n in range(count)])


class Bench:
    def __init__(
        self,
        nodes: list[Node | Callable[[Board], Node]],
        links: Iterable[tuple[int, int, float]],
        site_changes: dict | None = None,
        first_round: int = 0,
        **world,
    ):
        """The last node is the base. A sensor may be given as a factory that takes its board."""
        self.site = make_site(len(nodes) - 1, links, **site_changes or {})
        self.logs: list[RoundLog] = []
        self.replacements: list[int] = []

        def make_sensor(node, board, is_replacement):
            self.replacements += [node] * is_replacement
            return nodes[node](board) if callable(nodes[node]) else nodes[node]

        self.field = Field(
            self.site,
            make_world(self.site, **world),
            make_sensor,
            nodes.__getitem__,
            self.logs.append,
            first_round=first_round,
        )

    def run(self, rounds=1):
        self.field.run_until(rounds * ROUND_S)
        return self
