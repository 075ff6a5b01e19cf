"""Who overhears the heavy relays whose grandparents cannot.

Near a base there is no room for trunks of triangles, so one fade, one spent allowance or one death
there loses a whole branch. But some sensor of another trunk usually hears both the relay and its
grandparent. It keeps the relay's frame, and repeats it if asked (journal/witnesses.md).
"""

from dataclasses import replace

import numpy as np

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.layout import Layout
from fieldsum.planner.shape import BASE
from fieldsum.planner.trees.links import Links
from fieldsum.protocol.plan import WITNESS_ASKS

WORTH_A_WITNESS = 16
"""Sensors in the relay's subtree."""
DEAF = 0.3
"""A link serves for overhearing unless it loses this share of what a good one would carry."""
DEAREST_WEIGHT = 2.0
"""What a witness's spending counts for, as a share of the dearest sensor's, beside its deafness."""
BASE_ASKS_FIRST = 2
"""A base asks its own child so often before it troubles a witness. A sensor asks once."""


def appoint_witnesses(layout: Layout, links: Links, round_mc: Floats) -> Layout:
    """Heaviest relays first, each by a sensor that has charge to spare and no other such duty."""
    tree, shape = layout.tree, layout.shape
    witness, witness_slot = layout.witness.copy(), layout.witness_slot.copy()
    free = dict(zip(shape.sensors.tolist(), range(len(shape)), strict=True))
    dearness = DEAREST_WEIGHT * round_mc / round_mc.max(initial=0)
    heavy = np.flatnonzero((shape.size >= WORTH_A_WITNESS) & (shape.above != BASE))
    askers = shape.parents(tree.base)[shape.above[heavy]]
    is_bare = _deafness(links, shape.sensors[heavy], askers) > DEAF
    bare = zip(heavy[is_bare].tolist(), askers[is_bare].tolist(), strict=True)
    for row, asker in sorted(bare, key=lambda pair: -shape.size[pair[0]]):
        leaving = links.leaving(shape.sensors[[row]])
        near, far_end = links.parent[leaving], np.full(len(leaving), asker)
        deafness = (
            links.deafness[leaving]
            + _deafness(links, near, far_end)
            + _deafness(links, far_end, near)
        )
        offers = sorted(
            (deaf + dearness[free[node]], node)
            for node, deaf in zip(near.tolist(), deafness.tolist(), strict=True)
            if deaf <= 2 * DEAF and free.get(node, shape.above[row]) != shape.above[row]
        )
        for _, node in offers:
            if slot := _slot_to_ask(layout, row, free[node]):
                witness[row], witness_slot[row] = free.pop(node), slot
                break
    return replace(layout, witness=witness, witness_slot=witness_slot)


def _deafness(links: Links, senders: Ints, hearers: Ints) -> Floats:
    rows = links.find(senders, hearers)
    return np.r_[links.deafness, 1.0][rows]  # type: ignore[no-any-return]


def _slot_to_ask(layout: Layout, row: int, witness: int) -> int | None:
    """None if the witness's own work would clash with this."""
    tree, parent = layout.tree, int(layout.shape.above[row])
    asker, phase = int(layout.shape.above[parent]), int(layout.slot[row]) % tree.period
    busy = _phases(layout, witness)
    if phase in busy:
        return None
    if asker == BASE:
        first = int(layout.slot[parent]) + BASE_ASKS_FIRST * tree.base_period + 1
    else:
        first, busy = int(layout.slot[parent]) + tree.period + 1, busy | _phases(layout, asker)
    stop = min(first + tree.period, tree.closing - (WITNESS_ASKS - 1) * tree.period)
    return next((t for t in range(first, stop) if t % tree.period not in {phase, *busy}), None)


def _phases(layout: Layout, row: int) -> set[int]:
    """Those in which it sends, or listens to its children and grandchildren."""
    children = layout.shape.children(row)
    family = [row, *children, *(g for child in children for g in layout.shape.children(child))]
    return set((layout.slot[family] % layout.tree.period).tolist())
