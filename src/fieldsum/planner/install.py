"""Makes a site's first plan, and extends it when the site grows."""

import zlib
from collections.abc import Iterable
from dataclasses import replace
from functools import reduce

import numpy as np
from scipy.spatial import KDTree

from fieldsum.planner.plan import NO_AREA, Plan
from fieldsum.planner.provisioning import radio_settings
from fieldsum.planner.quantiser import choose_cell_steps, choose_cuts, exact_channels
from fieldsum.planner.tree import Tables, plan_tree, two_way_links
from fieldsum.protocol.hardware import DUTY_US
from fieldsum.protocol.schedule import BASE_COPIES, HOUR_US, LAST_SLOT, Schedule
from fieldsum.protocol.settings import Settings
from fieldsum.query.model import Query
from fieldsum.site import Site
from fieldsum.site.history import SiteHistory
from fieldsum.site.model import SiteError

_WIDEST_GAP = LAST_SLOT // 8
"""In slots, between a child and its parent. It leaves room for about five hops."""
_BEACON_BYTES = 32


def make_plan(site: Site, queries: Iterable[Query] = ()) -> Plan:
    """Plan from the site and from those queries that are saved at the start."""
    # The sums' tag covers the seed, and through it what a step of each channel means.
    scales = [(float(channel.min), float(channel.step)) for channel in site.channels]
    empty = Plan(zlib.crc32(f"{site.name} {scales}".encode()), (), (), np.zeros(0, np.int64), ())
    plan = extend(empty, site, [query for query in queries if query.from_round == 0])
    settings = radio_settings(site, plan, b"")
    schedule = Schedule(settings)
    if not site.external.issuperset(site.sensors.tolist()):
        _check_round(settings, schedule)
    links = two_way_links(site)
    tree = plan_tree(site, links, schedule, plan.seed)
    roots = Tables(site, links, schedule, plan.seed).roots()
    return replace(plan, first_parent=tree.parent, first_slot=tree.slot, first_roots=roots)


def _check_round(settings: Settings, schedule: Schedule) -> None:
    """Refuse a round in which a base could not legally acknowledge, or a few hops would not fit."""
    base_us = BASE_COPIES * schedule.spacing_us + settings.air_us(_BEACON_BYTES)
    if base_us * HOUR_US > DUTY_US * settings.round_us or schedule.least_gap > _WIDEST_GAP:
        raise SiteError(
            f"rounds of {settings.round_us / 1e6:g} s are too short for this radio: "
            "raise round_s, or lower radio.max_frame_bytes"
        )


def current_plan(plan: Plan, sites: SiteHistory) -> Plan:
    """Extend the installed plan, or any later one, by the versions that it lacks."""
    return reduce(extend, sites.growth(len(plan.area_of), len(plan.cell_steps)), plan)


def extend(plan: Plan, site: Site, queries: Iterable[Query] = ()) -> Plan:
    """Add the site's new nodes and channels. Nothing that the plan already says is changed.

    A new sensor joins the area of the nearest base.
    """
    queries, bases = list(queries), np.array(site.bases)
    added = np.arange(len(plan.area_of), len(site.x_m))
    places = np.column_stack([site.x_m, site.y_m])
    nearest = bases[KDTree(places[bases]).query(places[added])[1]]
    new_channels = site.channels[len(plan.cell_steps) :]
    return replace(
        plan,
        cell_steps=(*plan.cell_steps, *(choose_cell_steps(site, c, queries) for c in new_channels)),
        cuts=(*plan.cuts, *(choose_cuts(channel, queries) for channel in new_channels)),
        area_of=np.concatenate([plan.area_of, np.where(np.isin(added, bases), NO_AREA, nearest)]),
        exact=np.concatenate([plan.exact, exact_channels(site)[added]]),
        bases=tuple(sorted({*plan.bases, *site.bases})),
    )
