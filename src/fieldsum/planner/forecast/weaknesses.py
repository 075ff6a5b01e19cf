"""Where a site will give trouble, found before anything is installed."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import depth_first_order

from fieldsum.planner.arrays import Flags, Floats, Ints
from fieldsum.planner.forecast.outlook import Outlook
from fieldsum.planner.plan import Plan
from fieldsum.planner.shape import BASE
from fieldsum.planner.sums.recipes import FAIRNESS
from fieldsum.planner.timing import HASTY, PERIOD_S
from fieldsum.protocol.plan import SENSOR_DUTY
from fieldsum.site import Site
from fieldsum.units import HOUR_S

LISTED = 3
"""The most relays that are named for being the only way out."""
WEAK_UPLINK = 0.5
WORTH_NAMING = 5
"""A relay is named only if at least this many sensors depend on it."""
CROWDED_BRANCH = 400
"""More sensors than this behind one root are reported."""
FAIR_WITH_SLACK = 0.8 * FAIRNESS
"""A sensor that usually needs so many times the median will often reach its allowance."""


class Weakness(NamedTuple):
    problem: str
    remedy: str
    nodes: Sequence[int] = ()
    is_fatal: bool = False
    """Some sensors will never be heard."""


def find_weaknesses(site: Site, plan: Plan, outlook: Outlook) -> list[Weakness]:
    found = [*_of_routes(site, plan), *_of_loads(site, plan, outlook), *_of_bases(site, plan)]
    return sorted(found, key=lambda weakness: not weakness.is_fatal)


def sole_dependants(site: Site, plan: Plan) -> Ints:
    """How many others lose every route if a sensor dies; -1 if it has none itself.

    Hopcroft and Tarjan's search for cut vertices, from all the bases taken as one node.
    """
    ground, hearing = site.sensor_count, plan.hearing
    listener = np.repeat(np.arange(site.node_count), np.diff(hearing.starts))
    usable = np.arange(len(listener)) - hearing.starts[listener] < hearing.good[listener]
    a, b = listener[usable].clip(max=ground), hearing.heard[usable].clip(max=ground)
    a, b = np.r_[a, b], np.r_[b, a]
    graph = csr_array((np.ones(len(a)), (a, b)), shape=(ground + 1, ground + 1))
    order, above = depth_first_order(graph, ground)
    visited = np.full(ground + 1, ground + 1)
    visited[order] = np.arange(len(order))
    earliest = visited.copy()
    np.minimum.at(earliest, a, visited[b])
    size, dependants = np.ones(ground + 1, np.int64), np.where(visited > ground, -1, 0)
    for sensor in order[:0:-1].tolist():
        parent = above[sensor]
        size[parent] += size[sensor]
        earliest[parent] = min(earliest[parent], earliest[sensor])
        if earliest[sensor] >= visited[parent]:
            dependants[parent] += size[sensor]
    return dependants[:ground]


def _of_routes(site: Site, plan: Plan) -> Iterator[Weakness]:
    dependants = sole_dependants(site, plan)
    if cut_off := np.flatnonzero(dependants < 0).tolist():
        problem = f"No usable route to a base for {_sensors(len(cut_off))}"
        yield Weakness(problem, "add relays, or a base", cut_off, is_fatal=True)
    for sensor in _worst(dependants, dependants >= WORTH_NAMING)[:LISTED]:
        problem = f"One sensor is the only way out for {_sensors(dependants[sensor])}"
        yield Weakness(problem, "add a second relay beside it", [sensor])
    late = [
        sensor
        for layout in plan.layouts[: len(site.bases)]
        for sensor in layout.shape.sensors[
            (layout.shape.above != BASE) & (layout.slot >= layout.slot[layout.shape.above])
        ].tolist()
    ]
    if late:
        problem = f"The round is too short for {_sensors(len(late))} so many hops from a base"
        yield Weakness(problem, "lengthen round_s, or add a base", late, is_fatal=True)


def _of_loads(site: Site, plan: Plan, outlook: Outlook) -> Iterator[Weakness]:
    carried, messages = outlook.carried, outlook.messages_per_hour
    if weak := _worst(carried, (outlook.uplink < WEAK_UPLINK) & (carried >= WORTH_NAMING)):
        problem = f"Under half of all frames get through from {_sensors(len(weak))} that relay"
        yield Weakness(problem, "add a relay between each and its parent", weak)
    if crowded := _worst(carried, (outlook.hops == 1) & (carried > CROWDED_BRANCH)):
        problem = f"Up to {_sensors(carried.max())} share one frame, which coarsens their answers"
        yield Weakness(problem, "add a base, or more routes to this one", crowded)
    if busy := _worst(messages, messages > FAIR_WITH_SLACK * np.median(messages)):
        problem = f"The fair share of messages will cut short the retries of {_sensors(len(busy))}"
        yield Weakness(problem, "add relays to shorten their links", busy)
    duty = messages * (plan.air.frame_s + outlook.frame_bytes * plan.air.byte_s) / HOUR_S
    if loud := _worst(duty, duty > SENSOR_DUTY):
        problem = f"The legal 1% of air time is too little for {_sensors(len(loud))}"
        yield Weakness(problem, "lengthen round_s, or add a base", loud)


def _of_bases(site: Site, plan: Plan) -> Iterator[Weakness]:
    if idle := [base for base in site.bases if not len(plan.areas[base])]:
        yield Weakness("A base serves no sensor", "move it within range of some", idle)
    period_s = {base: plan.home(base).period * plan.air.tick_s for base in site.bases}
    if hurried := [base for base in site.bases if period_s[base] < HASTY * PERIOD_S]:
        problem = "The round leaves retries no time to outlast a fade, so fewer will be heard"
        yield Weakness(problem, "lengthen round_s, or add a base", hurried)
    if alone := [base for base in site.bases if base not in idle and not plan.refuge(base)]:
        problem = "If a base is lost, no other can take in its sensors"
        yield Weakness(problem, "add a base within reach of them", alone)


def _worst(badness: Floats | Ints, chosen: Flags) -> list[int]:
    sensors = np.flatnonzero(chosen)
    return list(sensors[np.argsort(-badness[sensors], kind="stable")].tolist())


def _sensors(count: int) -> str:
    return "1 sensor" if count == 1 else f"{count:,} sensors"
