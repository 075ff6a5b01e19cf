"""The true links into some nodes: how good each is on each frequency, and how they change.

A link matters only while its sender is sending. So changes are not events: a sender's are applied
as its next frame starts, and millions of them cost little more than reading them.
"""

import math
from array import array
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.special import betaincinv

from fieldsum.sim.memory import by_position
from fieldsum.sim.radio import Radio
from fieldsum.sim.workload import World
from fieldsum.site import Site

SHUFFLES: Final = 4093
"""Each pair of nodes takes one of so many orders of the frequencies. A prime, for `chance`."""
_GONE: Final = -1
_DEAD_DB: Final = -7.5
_GREY_ZONE_DB: Final = 4.5
_SOUND_PRR: Final = 0.7
_DB_PER_DECADE: Final = 40
_SHORTEST_M: Final = 50.0
"""With the four before, the model of SNR: see docs/simulator.md."""


class Links:
    def __init__(self, site: Site, world: World, receivers: dict[int, Radio]) -> None:
        """Lay the links into these radios. A sender elsewhere gets one that is never powered."""
        self.radios = dict(receivers)
        ours, changes = np.zeros(site.node_count, np.bool_), world.link_changes
        ours[list(receivers)] = True
        first = _by_sender(world.links.src, ours[world.links.dst], world.links.dst)
        later = _by_sender(changes.src, ours[changes.dst], changes.at_s)
        prrs, level = np.unique(
            np.r_[world.links.prr[first], changes.prr[later]], return_inverse=True
        )
        self._edge_m = _edge_m(site, world)
        self._tabulate(prrs, site.radio.frequencies, world)

        src, dst = world.links.src[first], world.links.dst[first]
        senders = np.union1d(src, changes.src[later])
        for sender in by_position(site, senders[~ours[senders]]):
            self.radios[sender] = Radio(sender, False, 0)
        reach_m = _reach_m(site, np.r_[src, changes.src[later]], np.r_[dst, changes.dst[later]])
        nodes = np.arange(site.node_count + 1)
        link_starts, rows = np.searchsorted(src, nodes), np.c_[dst, level[: len(first)]]
        # Links share their integer objects, which matters when there are millions.
        levels, numbers = list(range(len(prrs))), nodes.tolist()
        for sender, radio in self.radios.items():
            radio.x_m, radio.y_m = float(site.x_m[sender]), float(site.y_m[sender])
            radio.reach_m = float(reach_m[sender])
            outward = rows[link_starts[sender] : link_starts[sender + 1]].tolist()
            radio.levels = {numbers[to]: levels[row] for to, row in outward}
            radio.hearers = [receivers[to] for to in radio.levels]

        # The changes are in order of sender and then of time, and `inf` follows each sender's.
        change_starts = np.searchsorted(changes.src[later], nodes)
        ends = change_starts[1:]
        new_level = np.where(changes.prr[later] > 0, level[len(first) :], _GONE)
        self._change_s = array("d", np.insert(changes.at_s[later], ends, math.inf).tobytes())
        self._change_to = _integers(np.insert(changes.dst[later], ends, 0))
        self._change_level = _integers(np.insert(new_level, ends, 0))
        for sender, radio in self.radios.items():
            radio.next_change = int(change_starts[sender]) + sender
            radio.next_change_s = self._change_s[radio.next_change]

    def update(self, sender: Radio, now_s: float) -> None:
        """Apply all changes to this sender's links that are due."""
        change, levels = sender.next_change, sender.levels
        while self._change_s[change] <= now_s:
            receiver, level = self._change_to[change], self._change_level[change]
            if level != _GONE:
                if receiver not in levels:
                    sender.hearers.append(self.radios[receiver])
                levels[receiver] = level
            elif levels.pop(receiver, None) is not None:
                sender.hearers.remove(self.radios[receiver])
            change += 1
        sender.next_change, sender.next_change_s = change, self._change_s[change]

    def chance(self, sender: Radio, receiver: int, frequency: int) -> float:
        """That a frame on this frequency gets through, outside a fade."""
        level, columns = sender.levels.get(receiver, _GONE), self._columns
        if level == _GONE:
            return 0.0
        if columns == 1:
            return self._chances[level]
        low, high = min(sender.number, receiver), max(sender.number, receiver)
        shuffle = (low * 1237 + high * high) % SHUFFLES
        return self._chances[level * columns + self._ranks[shuffle * columns + frequency]]

    def mean_snr_db(self, sender: Radio, receiver: Radio, frequency: int) -> float:
        """Return a link's SNR without its noise. A sound link has a margin if it is short."""
        snr_db = _DEAD_DB + _GREY_ZONE_DB * self._clear * self.chance(
            sender, receiver.number, frequency
        )
        if self._is_sound[sender.levels[receiver.number]]:
            length_m = math.hypot(sender.x_m - receiver.x_m, sender.y_m - receiver.y_m)
            snr_db += max(
                0.0, _DB_PER_DECADE * math.log10(self._edge_m / max(_SHORTEST_M, length_m))
            )
        return snr_db

    def _tabulate(self, prrs: NDArray[np.float64], frequencies: int, world: World) -> None:
        """One row for each distinct prr, with a column for each frequency from worst to best."""
        table, kappa = prrs[:, None], world.frequency_kappa
        self._ranks: list[int] = []
        if kappa is not None:
            quantiles = (np.arange(frequencies) + 0.5) / frequencies
            spread = betaincinv(kappa * table, kappa * (1 - table), quantiles)
            table = np.where((table > 0) & (table < 1), spread, table)
            draws = np.random.default_rng([world.seed, 1]).random((SHUFFLES, frequencies))
            self._ranks = np.argsort(draws).ravel().tolist()
        self._is_sound: list[bool] = (prrs >= _SOUND_PRR).tolist()
        self._clear: float = 1 - world.fade_share
        self._columns: int = table.shape[1]
        self._chances: list[float] = (table / (1 - world.fade_share)).ravel().tolist()


def _by_sender(
    src: NDArray[np.int64], wanted: NDArray[np.bool_], then_by: NDArray[np.generic]
) -> NDArray[np.int64]:
    """The indices of the wanted rows, sorted stably."""
    rows = np.flatnonzero(wanted)
    return rows[np.lexsort((then_by[rows], src[rows]))]


def _edge_m(site: Site, world: World) -> float:
    """Return the length that nine in ten of the world's sound links are under."""
    src, dst = (ends[world.links.prr >= _SOUND_PRR] for ends in (world.links.src, world.links.dst))
    lengths_m = np.hypot(site.x_m[src] - site.x_m[dst], site.y_m[src] - site.y_m[dst])
    return float(np.percentile(lengths_m.clip(_SHORTEST_M), 90)) if len(src) else _SHORTEST_M


def _reach_m(site: Site, src: NDArray[np.int64], dst: NDArray[np.int64]) -> NDArray[np.float64]:
    reach_m = np.zeros(site.node_count)
    apart_m = np.hypot(site.x_m[src] - site.x_m[dst], site.y_m[src] - site.y_m[dst])
    np.maximum.at(reach_m, src, apart_m + 1)
    return reach_m


def _integers(values: NDArray[np.int64]) -> "array[int]":
    return array("i", values.astype(np.intc).tobytes())
