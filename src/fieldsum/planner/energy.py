"""What a round costs a sensor, in closed form. journal/forecasting-battery-life.md checks it."""

from dataclasses import dataclass
from typing import Self, TypeVar

import numpy as np

from fieldsum.node.gathering import TRUNK
from fieldsum.planner.arrays import Floats, Ints
from fieldsum.protocol.plan import ASK_BYTES
from fieldsum.site import Radio, Site
from fieldsum.units import MC_PER_MAH, YEAR_S

FRAME_OVERHEAD_BYTES = 13.0
"""A frame before any sum: its head, its tag and a short roll call."""
BYTES_A_SUM = 1.3
BYTES_A_TALLY = 2.0
ROLL_BYTES_A_SENSOR = 0.05
"""Gaps in the roll call, from sensors that were not heard."""
IDLE_LISTEN_S, CHILD_LISTEN_S, GRANDCHILD_LISTEN_S, WITNESS_LISTEN_S = 0.155, 0.022, 0.014, 0.07
"""Windows for asks, doors and clock drift in a round, in which nothing comes."""
MOST_ATTEMPTS = 10.0
"""On one link in a round, however poor it is."""
TRUNK_ASKS, LIGHT_ASKS = 0.33, 0.85
"""How often these parents ask, as a share of what a base would: it overhears nothing."""
BAD_DAY = 1.3
"""How much storms and repairs lengthen frames. Trees and resting are planned for such a day."""
BRIDGED_SHARE = 0.33
"""A fork that has missed a child sends the two sides' sums apart, as often as this."""

N = TypeVar("N", float, Floats)


@dataclass(frozen=True)
class Tariff:
    """Charges in millicoulombs."""

    radio: Radio
    round_s: float
    battery_mah: float

    @classmethod
    def of(cls, site: Site) -> Self:
        return cls(site.radio, site.round_s, site.battery_mah)

    @property
    def idle_mc(self) -> float:
        return self.radio.sleep_ua * self.round_s / 1000 + self.radio.rx_ma * IDLE_LISTEN_S

    def send_mc(self, size: N) -> N:
        return self.radio.tx_ma * (self.radio.frame_s + size * self.radio.byte_s)

    def hear_mc(self, size: N) -> N:
        return self.radio.rx_ma * (self.radio.frame_s + size * self.radio.byte_s)

    def child_mc(self, size: N, asks: N) -> N:
        """What a parent pays for one child."""
        listening_mc = self.hear_mc(size) + self.radio.rx_ma * CHILD_LISTEN_S
        return listening_mc + asks * self.send_mc(float(ASK_BYTES))

    def grandchild_mc(self, size: N) -> N:
        """What a grandparent pays to overhear one sensor."""
        return self.hear_mc(size) + self.radio.rx_ma * GRANDCHILD_LISTEN_S

    def witness_mc(self, size: N) -> N:
        return self.hear_mc(size) + self.radio.rx_ma * WITNESS_LISTEN_S

    def relaying_mc(self, size: N, sends: N) -> N:
        """For bytes that a sensor sends, and hears from a grandchild, a child and its parent."""
        return size * self.radio.byte_s * (sends * self.radio.tx_ma + 3 * self.radio.rx_ma)

    def radio_mc(self, parent: Ints, size: Floats, sends: Floats, asks: Floats) -> Floats:
        """A round of each node of a tree, but for probes. The last is the base, its own parent."""
        count, payload = len(parent), size - FRAME_OVERHEAD_BYTES
        largest = np.zeros(count)
        np.maximum.at(largest, parent, payload)
        size = size + BRIDGED_SHARE * (np.bincount(parent, payload, count) - largest)
        size[-1] = ASK_BYTES
        spent: Floats = self.idle_mc + sends * self.send_mc(size) + self.hear_mc(size[parent])
        spent += np.bincount(parent, self.child_mc(size, asks), count)
        spent += np.bincount(parent[parent], self.grandchild_mc(size), count)
        return spent

    def years(self, round_mc: N) -> N:
        return self.battery_mah * MC_PER_MAH / round_mc * self.round_s / YEAR_S


def ask_share(carried: Ints) -> Floats:
    """Of a sensor that carries so many."""
    return np.where(carried >= TRUNK, TRUNK_ASKS, LIGHT_ASKS)


def expected_frames(up: Floats, down: Floats, share: Floats | float = 1.0) -> tuple[Floats, Floats]:
    """Frames of sums that a child sends in a round, and asks that its parent sends for them."""
    asks = np.minimum(share * (1 - up) / (up * down), MOST_ATTEMPTS - 1)
    return 1 + asks * down, asks
