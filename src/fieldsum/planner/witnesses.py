"""Who overhears the heavy relays whose grandparents cannot.

Near a base there is no room for trunks of triangles, so one fade, one spent allowance or one death
there loses a whole branch. But some sensor of another trunk usually hears both the relay and its
grandparent. It keeps the relay's frame, and repeats it if asked (journal/witnesses.md).
"""

from dataclasses import replace

import numpy as np

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.layout import Layout
from fieldsum.planner.schedule import LIKELY_ATTEMPTS
from fieldsum.planner.shape import BASE
from fieldsum.planner.trees.links import Links
from fieldsum.protocol.plan import WITNESS_ASKS, WORTH_OVERHEARING

DEAF = 0.3
"""A link serves for overhearing unless it loses this share of what a good one would carry."""
DEAFEST_WITNESS = 0.9
"""Summed over its three links: from the relay, and to and from the grandparent."""
DEAREST_WEIGHT = 4.0
"""What a witness's spending counts for, as a share of the dearest sensor's, beside its deafness."""
SENSOR_ASKS_FIRST, BASE_ASKS_FIRST = 2, 3
"""How often a grandparent asks its own child before it troubles a witness."""


def appoint_witnesses(layout: Layout, links: Links, round_mc: Floats) -> Layout:
    """Heaviest relays first, each by a sensor that has charge to spare and no other such duty."""
    shape = layout.shape
    witness, witness_slot = layout.witness.copy(), layout.witness_slot.copy()
    free = dict(zip(shape.sensors.tolist(), range(len(shape)), strict=True))
    dearness = DEAREST_WEIGHT * round_mc / round_mc.max(initial=0)
    for row, asker in _bare_relays(layout, links):
        offers = sorted(
            (deafness + dearness[free[node]], node)
            for node, deafness in _go_betweens(links, int(shape.sensors[row]), asker)
            if node in free and free[node] != shape.above[row]
        )
        for _, node in offers:
            if slot := _slot_to_ask(layout, row, free[node]):
                witness[row], witness_slot[row] = free.pop(node), slot
                break
    return replace(layout, witness=witness, witness_slot=witness_slot)


def _bare_relays(layout: Layout, links: Links) -> list[tuple[int, int]]:
    """Heaviest first, the row of each that its grandparent cannot hear, and that grandparent."""
    shape = layout.shape
    heavy = np.flatnonzero((shape.size >= WORTH_OVERHEARING) & (shape.above != BASE))
    askers = shape.parents(layout.tree.base)[shape.above[heavy]]
    is_bare = _deafness(links, shape.sensors[heavy], askers) > DEAF
    bare = zip(heavy[is_bare].tolist(), askers[is_bare].tolist(), strict=True)
    return sorted(bare, key=lambda pair: -shape.size[pair[0]])


def _go_betweens(links: Links, relay: int, asker: int) -> list[tuple[int, float]]:
    """Each node that hears the relay and can talk with the asker, and the deafness of that way."""
    leaving = links.leaving(np.array([relay]))
    near, far_end = links.parent[leaving], np.full(len(leaving), asker)
    deafness = (
        links.deafness[leaving] + _deafness(links, near, far_end) + _deafness(links, far_end, near)
    )
    serves = deafness <= DEAFEST_WITNESS
    return list(zip(near[serves].tolist(), deafness[serves].tolist(), strict=True))


def _deafness(links: Links, senders: Ints, hearers: Ints) -> Floats:
    rows = links.find(senders, hearers)
    return np.where(rows >= 0, links.deafness[rows], 1.0)


def _slot_to_ask(layout: Layout, row: int, witness: int) -> int | None:
    """The first tick in which it can be asked. None if its own work or the asker's would clash."""
    tree, parent = layout.tree, int(layout.shape.above[row])
    asker, busy = int(layout.shape.above[parent]), _likely_ticks(layout, witness)
    if layout.slot[row] in busy:
        return None
    if asker == BASE:
        first = int(layout.slot[parent]) + BASE_ASKS_FIRST * tree.base_period + 1
    else:
        first = int(layout.slot[parent]) + SENSOR_ASKS_FIRST * tree.period + 1
        busy |= _likely_ticks(layout, asker)
    span = (WITNESS_ASKS - 1) * tree.period
    for slot in range(first, min(first + tree.period, tree.closing - span)):
        if busy.isdisjoint(range(slot, slot + span + 1, tree.period)):
            return slot
    return None


def _likely_ticks(layout: Layout, row: int) -> set[int]:
    """Those in which it is likely to send, or to listen to its children and grandchildren."""
    tree, shape = layout.tree, layout.shape
    children = shape.children(row)
    family = [row, *children, *(below for child in children for below in shape.children(child))]
    period = np.where(shape.above[family] == BASE, tree.base_period, tree.period)
    ticks = layout.slot[family] + np.outer(range(LIKELY_ATTEMPTS + 1), period)
    return set(ticks.ravel().tolist())
