"""What each sensor of a tree is expected to send and spend in a round, row by row."""

from collections.abc import Sequence

import numpy as np

from fieldsum.planner import energy
from fieldsum.planner.arrays import Floats, Ints
from fieldsum.planner.layout import NO_PROBE, NO_WITNESS, Layout
from fieldsum.planner.shape import BASE
from fieldsum.planner.sums.recipes import seat_flags
from fieldsum.protocol.recipe import DETAIL_SENSORS, MAX_PIECES, Recipe
from fieldsum.site import Site


def cut_zones(zone: Ints, cuts: Sequence[int]) -> Ints:
    """Each seat's zone, as the cuts divide it."""
    for cut in cuts:
        zone = 2 * zone + seat_flags(cut, len(zone))
    return zone


def frame_bytes(site: Site, layout: Layout, recipes: Sequence[Recipe]) -> Floats:
    """`recipes` is by branch number."""
    shape = layout.shape
    size = energy.FRAME_OVERHEAD_BYTES + energy.ROLL_BYTES_A_SENSOR * shape.size
    for number, rows in layout.branch_rows.items():
        root = shape.roots[shape.roots <= rows[0]][-1]
        relays = np.arange(root, root + shape.size[root])
        first, stop = np.searchsorted(rows, [relays, relays + shape.size[relays]])
        recipe = recipes[number]
        for channel, (zone, mix) in enumerate(zip(layout.zone[:, rows], recipe.mixes, strict=True)):
            group, probed = cut_zones(zone, mix.cuts), zone != NO_PROBE
            _, sample = np.unique(group[probed], return_index=True)
            zone_size = np.bincount(zone[probed])[zone[probed][sample]]
            pieces = np.minimum(MAX_PIECES, 1 + (zone_size - 1) * mix.detail / DETAIL_SENSORS)
            running = np.zeros((len(rows) + 1, len(sample)))
            running[1:] = (group[:, None] == group[probed][sample]).cumsum(axis=0)
            held = running[stop] - running[first]
            sums = (pieces * (1 - (1 - 1 / pieces) ** held)).sum(axis=1)
            tallies = sum(tally.channel == channel for tally in recipe.tallies)
            fixed = energy.BYTES_A_TALLY * tallies + energy.BYTES_A_SUM * mix.dense
            size[relays] += energy.BYTES_A_SUM * sums + fixed * held.any(axis=1)
    return np.minimum(size, site.radio.max_frame_bytes)


def messages(layout: Layout) -> Floats:
    sends, asks = _frames(layout)
    return np.add(sends, layout.shape.children_sum(asks))


def round_mc(site: Site, layout: Layout, size: Floats) -> Floats:
    """`size` is that of each sensor's frame."""
    above = layout.shape.above
    parent = np.r_[above, BASE] % (len(above) + 1)
    columns = (np.r_[each, 0.0] for each in (size, *_frames(layout)))
    probe_mc = np.array([c.sample_mc for c in site.channels]) @ (
        (layout.zone != NO_PROBE) / layout.samples_every
    )
    tariff, witnessed = energy.Tariff.of(site), layout.witness != NO_WITNESS
    spent: Floats = tariff.radio_mc(parent, *columns)[:-1] + probe_mc
    spent[layout.witness[witnessed]] += tariff.witness_mc(size[witnessed])
    return spent


def _frames(layout: Layout) -> tuple[Floats, Floats]:
    shape = layout.shape
    share = np.where(shape.above == BASE, 1.0, energy.ask_share(shape.size[shape.above]))
    sends, asks = energy.expected_frames(layout.up, layout.down, share)
    return np.maximum(sends, layout.tree.copies), asks
