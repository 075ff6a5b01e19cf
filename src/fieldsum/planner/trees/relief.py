"""The last step in routing: move subtrees off the sensors that spend most.

Only the first battery counts, but which of the busiest few dies first is left to chance. So the
search lowers a soft maximum, the sum of `exp(spend / temperature)`, in which every sensor near the
top has a say. Each pass prices all moves at once, and makes the best that do not touch each other.
A subtree stays in its branch, keeps its triangles, and goes no deeper than the tree already is.
journal/levelling-the-trees.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from fieldsum.planner.arrays import Flags, Floats, Ints
from fieldsum.planner.energy import BAD_DAY, FRAME_OVERHEAD_BYTES, ask_share, expected_frames
from fieldsum.planner.trees.terrain import Terrain

PASSES = 12
TEMPERATURE = 0.025
"""As a share of what the busiest sensors spend."""
MOVE_EXCESS = 0.3
"""The weakest link that a subtree may be moved to, by `Links.excess`."""
DEAFER = 0.2
"""How much a move may take from what grandparents overhear."""
LEAST_GAIN, LEAST_HEAT = 0.05, 0.1
"""What a move must gain, and what must be at stake to try one. A busiest sensor's heat is 1."""
PLANNED_CHILDREN = 2
"""One fewer than a sensor can have, which leaves it room to adopt."""


def relieve(terrain: Terrain, parent: Ints) -> Ints:
    if not len(terrain.links.child):
        return parent
    search = _Search(terrain, parent)
    for _ in range(PASSES):
        if not search.make_best_moves():
            break
    return search.parent[:-1]


class _Moves(NamedTuple):
    mover: Ints
    above: Ints
    link: Ints

    def select(self, keep: Flags) -> "_Moves":
        return _Moves(*(column[keep] for column in self))


class _Search:
    """Arrays have an entry for each sensor, and a last for the base, which is its own parent."""

    def __init__(self, terrain: Terrain, parent: Ints) -> None:
        self._terrain, self._links, self._tariff = terrain, terrain.links, terrain.tariff
        base = self._base = terrain.size
        self._pairs = self._links.child * (base + 1) + self._links.parent
        self.parent: Ints = np.r_[parent, base]
        self._up, self._down = np.c_[self._links.chances(np.arange(base), parent), [1, 1]]
        self._measure()
        self._most_hops = self._paths.shape[1]
        root, links = self._paths[:, 0], self._links
        is_inner = root[links.child] == root[links.parent]
        self._options = np.flatnonzero(is_inner & (links.excess <= MOVE_EXCESS))
        roots, branch = np.unique(root[:-1], return_inverse=True)
        spread = np.sqrt(self._probes[:, roots]).sum(axis=0).clip(1)
        growth = BAD_DAY * terrain.branch_bytes(branch, len(roots)) / spread
        self._growth = np.r_[growth[branch], 0]

    def make_best_moves(self) -> bool:
        self._price()
        moves = self._possible_moves()
        change, touched = self._weigh(moves)
        taken = {self._base}
        for best in np.argsort(change, kind="stable")[: np.sum(change < -LEAST_GAIN)].tolist():
            sensors = set(touched[best].tolist()) - {self._base}
            if taken.isdisjoint(sensors):
                taken |= sensors
                mover, above, link = (column[best] for column in moves)
                self.parent[mover] = above
                self._up[mover], self._down[mover] = self._links.up[link], self._links.down[link]
        self._measure()
        return len(taken) > 1

    def _measure(self) -> None:
        """Each sensor's path from its root, padded with the base, and what lies below it."""
        base, upward = self._base, [np.arange(self._base + 1)]
        while (above := self.parent[upward[-1]]).min() < base:
            upward.append(above)
        steps = np.column_stack([*upward, above])
        self._depth = (steps < base).sum(axis=1)
        back = (self._depth[:, None] - 1 - np.arange(len(upward))).clip(-1)
        self._paths = np.take_along_axis(steps, back, axis=1)
        below, hop = np.nonzero(self._paths < base)
        relay = self._paths[below, hop]
        self._carried = np.bincount(relay, minlength=base + 1)
        self._probes: Floats = np.array(
            [np.bincount(relay, has[below], base + 1) for has in self._terrain.carries]
        )
        self._deepest = np.zeros(base + 1, np.int64)
        np.maximum.at(self._deepest, relay, self._depth[below])

    def _frame_bytes(self, sensors: Ints, probes: Floats) -> Floats:
        """Readings share sums, so a frame grows as the square root of each channel's number."""
        size: Floats = FRAME_OVERHEAD_BYTES + self._growth[sensors] * np.sqrt(probes).sum(axis=0)
        return np.minimum(size, self._tariff.radio.max_frame_bytes)

    def _price(self) -> None:
        tariff, parent, everyone = self._tariff, self.parent, np.arange(self._base + 1)
        self._size = self._frame_bytes(everyone, self._probes)
        share = np.where(parent == self._base, 1.0, ask_share(self._carried[parent]))
        self._sends, self._asks = expected_frames(self._up, self._down, share)
        self._grandchild_mc = tariff.grandchild_mc(self._size)
        self._grandchildren_mc = np.bincount(parent, self._grandchild_mc, len(parent))
        spend_mc = tariff.radio_mc(parent, self._size, self._sends, self._asks)
        spend_mc = spend_mc[:-1] + self._terrain.probe_mc
        # A few hopeless links must not make everyone else look cool.
        top_mc = np.quantile(spend_mc, 0.99)
        self._temperature_mc = TEMPERATURE * top_mc
        self._warmth = np.r_[(spend_mc - top_mc) / self._temperature_mc, -np.inf]

    def _possible_moves(self) -> _Moves:
        links, parent, base, depth = self._links, self.parent, self._base, self._depth
        heat = _heat(self._warmth)
        share = self._carried[:, None] / self._carried[self._paths].clip(1)
        at_stake = (heat[self._paths] * share).sum(axis=1) + heat[parent] + heat[parent[parent]]
        may_move = (at_stake > LEAST_HEAT) & (parent < base)
        has_room = np.bincount(parent, minlength=base + 1) < PLANNED_CHILDREN
        link = self._options[may_move[links.child[self._options]]]
        link = link[has_room[links.parent[link]]]
        moves = mover, above, _ = _Moves(links.child[link], links.parent[link], link)
        moves = moves.select(
            (above != parent[mover])
            & (self._paths[above, depth[mover] - 1] != mover)
            & (depth[above] + 1 + self._deepest[mover] - depth[mover] <= self._most_hops)
        )
        return moves.select(self._deafness_added(moves) <= DEAFER)

    def _deafness_added(self, moves: _Moves) -> Floats:
        (mover, above, _), parent = moves, self.parent
        now = self._deafness(np.arange(len(parent)), parent[parent])
        added = self._deafness(mover, parent[above]) - now[mover]
        by_parent = np.argsort(parent, kind="stable")
        first, stop = np.searchsorted(parent[by_parent], [mover, mover + 1])
        for nth in range((stop - first).max(initial=0)):
            has = first + nth < stop
            child = by_parent[first[has] + nth]
            added[has] += self._deafness(child, above[has]) - now[child]
        return added

    def _deafness(self, sensor: Ints, grandparent: Ints) -> Floats:
        pairs = sensor * (self._base + 1) + grandparent
        link = np.searchsorted(self._pairs, pairs).clip(max=len(self._pairs) - 1)
        deafness = np.where(self._pairs[link] == pairs, self._links.deafness[link], 1.0)
        return np.where(grandparent == self._base, 0.0, deafness)

    def _weigh(self, moves: _Moves) -> tuple[Floats, Ints]:
        """How each move changes the heat, and the sensors whose spending it changes."""
        (mover, above, link), tariff = moves, self._tariff
        size, probes = self._size[mover], self._probes[:, mover]
        up, down = self._links.up[link], self._links.down[link]
        sends, asks = expected_frames(
            up, down, ask_share(self._carried[above] + self._carried[mover])
        )
        old, new = self._paths[self.parent[mover]], self._paths[above]
        parts = old != new
        more_mc = np.zeros((2, *old.shape))
        for side, (path, sign) in enumerate(((old, -1), (new, 1))):
            move, hop = np.nonzero(parts & (path < self._base))
            relay = path[move, hop]
            grown = self._frame_bytes(relay, self._probes[:, relay] + sign * probes[:, move])
            more_mc[side, move, hop] = tariff.relaying_mc(
                grown - self._size[relay], self._sends[relay]
            )
        rows = np.arange(len(mover))
        ends = ((self.parent[mover], self._asks[mover], -1), (above, asks, 1))
        for side, (host, host_asks, sign) in enumerate(ends):
            hop = self._depth[host] - 1
            host_mc = tariff.child_mc(size, host_asks) + self._grandchildren_mc[mover]
            # What falls on a sensor that is on both paths is entered once, on the old one.
            more_mc[side * parts[rows, hop], rows, hop] += sign * host_mc
            beyond_mc = self._grandchild_mc[mover] * (hop > 0)
            more_mc[side * parts[rows, hop - 1], rows, hop - 1] += sign * beyond_mc
        own_mc = (sends - self._sends[mover]) * tariff.send_mc(size)
        own_mc += tariff.hear_mc(self._size[above]) - tariff.hear_mc(self._size[self.parent[mover]])
        sensors, all_mc = np.column_stack([mover, old, new]), np.column_stack([own_mc, *more_mc])
        move, column = np.nonzero(all_mc)
        warmth = self._warmth[sensors[move, column]]
        heated = _heat(warmth + all_mc[move, column] / self._temperature_mc) - _heat(warmth)
        is_touched = (all_mc != 0) | np.column_stack([rows >= 0, parts, parts])
        change = np.bincount(move, heated, len(mover)).astype(np.float64)
        return change, np.where(is_touched, sensors, self._base)


def _heat(warmth: Floats) -> Floats:
    return np.exp(np.minimum(warmth, 200))
