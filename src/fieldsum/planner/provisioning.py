"""Make what each sensor and each base is installed with."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial

import numpy as np

from fieldsum.node.neighbours import MAX_NEIGHBOURS
from fieldsum.planner.plan import NO_AREA, Plan
from fieldsum.planner.tree import Links, choose_helpers, orders_of, plan_tables, two_way_links
from fieldsum.protocol.keys import network_key, node_key
from fieldsum.protocol.payload.grid import Grid
from fieldsum.protocol.schedule import LONGEST_ROUND_US, Schedule
from fieldsum.protocol.settings import Charges, Place, Provisioning, Settings
from fieldsum.site import Site


@dataclass(frozen=True)
class BaseSetup:
    base: int
    settings: Settings
    key_of: Callable[[int], bytes]
    channels_of: Callable[[int], int | None]
    """A bit for each probe that a sensor has, or None if there is no such sensor."""
    area_of: Sequence[int]
    roots: list[tuple[int, int, list[int]]]
    """The id, slot and members of each of its children in the first tree."""
    exact: Sequence[int] = ()
    """See `Plan.exact`."""
    has_other_bases: bool = False

    def exact_of(self, sensor: int) -> int:
        return self.exact[sensor] if sensor < len(self.exact) else 0


@lru_cache(maxsize=4)
def radio_settings(site: Site, plan: Plan, secret: bytes) -> Settings:
    radio, channels = site.radio, site.channels
    charges = Charges(
        round(1000 * radio.tx_ma),
        round(1000 * radio.rx_ma),
        round(1000 * radio.sleep_ua),
        [round(1000 * channel.sample_mc) for channel in channels],
        round(site.battery_mah),
        round(1000 * radio.wake_mc),
        round(1000 * radio.frame_mc),
    )
    round_us = round(1e6 * site.round_s)
    radio_rounds = -(-round_us // LONGEST_ROUND_US)
    return Settings(
        network_key(secret),
        plan.seed,
        round_us // radio_rounds,
        radio_rounds,
        radio.frequencies,
        radio.max_frame_bytes,
        round(1e6 * radio.frame_s),
        round(1e6 * radio.byte_s),
        int(np.ceil(radio.clock_ppm)),
        tuple(Grid(c.steps, plan.cell_steps[n], plan.cuts[n]) for n, c in enumerate(channels)),
        charges,
    )


def schedule_of(site: Site, plan: Plan) -> Schedule:
    return Schedule(radio_settings(site, plan, b""))


def provision(
    site: Site, plan: Plan, secret: bytes, sensor: int, is_replacement: bool = False
) -> Provisioning:
    """A replacement comes from the store room, and so knows nothing of the first tree."""
    channels = [n for n, each in enumerate(site.channels) if site.carries[each.name][sensor]]
    place = None if is_replacement else _first_place(site, plan, sensor)
    settings = radio_settings(site, plan, secret)
    key, exact = node_key(secret, sensor), int(plan.exact[sensor])
    order = _first_orders(site, plan).get(sensor, b"") if place else b""
    return Provisioning(sensor, key, channels, settings, place, exact, order)


def base_setup(site: Site, plan: Plan, secret: bytes, base: int) -> BaseSetup:
    masks = sum(site.carries[each.name].astype(int) << n for n, each in enumerate(site.channels))
    # A retired sensor may be on the air until a crew fetches it, and its sums must still be solved.
    sensors = np.flatnonzero(plan.area_of[: site.sensor_count] != NO_AREA)
    channels = dict(zip(sensors.tolist(), np.asarray(masks)[sensors].tolist(), strict=True))
    return BaseSetup(
        base,
        radio_settings(site, plan, secret),
        partial(node_key, secret),
        channels.get,
        plan.area_of.tolist(),
        plan.first_children(base),
        plan.exact.tolist(),
        len(site.bases) > 1,
    )


def _first_place(site: Site, plan: Plan, sensor: int) -> Place | None:
    if sensor >= len(plan.first_slot) or plan.first_slot[sensor] < 0:
        return None
    links, parent = _links(site), int(plan.first_parent[sensor])
    rows = slice(*np.searchsorted(links.src, [sensor, sensor + 1]))
    prr = {parent: 0.8} | dict(zip(links.dst[rows].tolist(), links.prr[rows].tolist(), strict=True))
    helpers, wards = _first_helpers(site, plan)
    needed = [parent, *helpers[sensor], *site.bases]
    best = sorted(prr, key=lambda node: (node != parent, node not in needed, -prr[node]))
    neighbours = [(node, round(100 * prr[node])) for node in best[:MAX_NEIGHBOURS]]
    base, hops = parent, 1
    while plan.first_slot[base] > 0:
        base, hops = int(plan.first_parent[base]), hops + 1
    slots = int(plan.first_slot[parent]), int(plan.first_slot[sensor])
    return Place(
        parent,
        *slots,
        hops,
        base,
        plan.first_children(sensor),
        neighbours,
        helpers[sensor],
        wards[sensor],
    )


@lru_cache(maxsize=1)
def _first_helpers(
    site: Site, plan: Plan
) -> tuple[dict[int, list[int]], dict[int, list[tuple[int, int, int, int]]]]:
    """Return each sensor's helpers in the first tree, and its wards as a `Place` lists them."""
    helpers = choose_helpers(_links(site), plan.first_parent, plan.first_slot)
    wards: dict[int, list[tuple[int, int, int, int]]] = {sensor: [] for sensor in helpers}
    for ward, team in helpers.items():
        for seat, helper in enumerate(team, 1):
            wards[helper].append((ward, int(plan.first_slot[ward]), seat, 1 + len(team)))
    return helpers, wards


@lru_cache(maxsize=1)
def _first_orders(site: Site, plan: Plan) -> dict[int, bytes]:
    return orders_of(0, plan_tables(site, _links(site), schedule_of(site, plan), plan.seed))


@lru_cache(maxsize=1)
def _links(site: Site) -> Links:
    return two_way_links(site)
