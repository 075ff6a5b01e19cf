"""Deliveries in, equations out.

The engine regenerates every coefficient from the section's roll call and recipe. It believes a
section only if the sums in it are exactly those that its sensors would have made, and only if no
earlier section holds any of the same readings.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain
from math import nan

import numpy as np
import structlog

from fieldsum.planner.layout import Branch
from fieldsum.planner.plan import Plan
from fieldsum.protocol.backhaul import Delivery, Orders
from fieldsum.protocol.bits import MalformedFrameError
from fieldsum.protocol.recipe import (
    Recipe,
    is_exact,
    rounded_twin,
    tally_key,
    terms,
    zone_of,
)
from fieldsum.protocol.sums import Section, decode_sections
from fieldsum.recovery.equations import Equations
from fieldsum.site import Channel, Site

log = structlog.get_logger()

Terms = list[tuple[int, int]]
"""The (sensor, coefficient) of one sum."""
Rolls = list[tuple[Recipe, list[int]]]
"""Each recipe of a section, and the seats that followed it."""

_NO_ZONE = 0xFFFF
"""In place of a zone, for a tally or a dense sum."""


@dataclass(slots=True)
class _Rows:
    """Equations of one channel and round, as they are collected."""

    value: list[float] = field(default_factory=list)
    slack: list[float] = field(default_factory=list)
    threshold: list[float] = field(default_factory=list)
    terms: list[Terms] = field(default_factory=list)
    zone: list[int] = field(default_factory=list)
    failed: list[int] = field(default_factory=list)
    resting: list[int] = field(default_factory=list)

    def add(
        self, terms: Terms, zone: int, value: float, slack: float = 0.0, threshold: float = nan
    ) -> None:
        self.zone.append(zone)
        self.terms.append(terms)
        self.value.append(value)
        self.slack.append(slack)
        self.threshold.append(threshold)

    def extend(self, other: "_Rows") -> None:
        for name in self.__slots__:
            getattr(self, name).extend(getattr(other, name))

    def finish(self) -> Equations:
        flat = np.fromiter(chain.from_iterable(chain.from_iterable(self.terms)), np.int64)
        return Equations(
            value=np.array(self.value, float),
            slack=np.array(self.slack, float),
            threshold=np.array(self.threshold, float),
            starts=np.cumsum([0, *map(len, self.terms)]),
            sensors=flat[::2],
            coefficients=flat[1::2].astype(float),
            zone=np.array(self.zone, np.int64),
            failed=np.array(self.failed, np.int64),
            resting=np.array(self.resting, np.int64),
        )


def decode(
    site: Site,
    plan: Plan,
    orders: Orders,
    deliveries: Iterable[Delivery],
    only_round: int | None = None,
) -> dict[int, dict[str, Equations]]:
    """The equations of one area, by round and channel.

    Where two sections overlap, the one heard in an earlier round wins, and then the larger.
    """
    channels = list(site.channels)
    rows: dict[int, list[_Rows]] = defaultdict(lambda: [_Rows() for _ in channels])
    counted: dict[int, set[int]] = defaultdict(set)
    for _, section in sorted(sections_in(deliveries), key=lambda s: (s[0], -s[1].weight)):
        if only_round not in (None, section.round):
            continue
        try:
            branch = _find_branch(plan, orders, section)
            rolls = [
                (_find_recipe(orders, branch, version, section.round), _seats(roll))
                for version, roll in section.rolls()
            ]
            sensors = [branch.sensors[seat] for _, seats in rolls for seat in seats]
            if not counted[section.round].isdisjoint(sensors):
                continue
            decoded = _decode_section(channels, plan.air.seed, branch, section, rolls)
        except MalformedFrameError as error:
            log.warning("sums not believed", round=section.round, why=str(error))
            continue
        counted[section.round].update(sensors)
        for collected, more in zip(rows[section.round], decoded, strict=True):
            collected.extend(more)
    return {
        round_: {c.name: each.finish() for c, each in zip(channels, by_channel, strict=True)}
        for round_, by_channel in rows.items()
    }


def sections_in(
    deliveries: Iterable[Delivery], read: Callable[[bytes, int], list[Section]] = decode_sections
) -> Iterator[tuple[int, Section]]:
    """Each with the round in which it was heard."""
    for delivery in deliveries:
        if not delivery.closes_round:
            try:
                for section in read(delivery.payload, delivery.round):
                    yield delivery.round, section
            except MalformedFrameError as error:
                log.warning("frame dropped", sender=delivery.sender, why=str(error))


def _find_branch(plan: Plan, orders: Orders, section: Section) -> Branch:
    branch = plan.branches.get(section.branch)
    if branch is None or branch.area != orders.area:
        raise MalformedFrameError(f"area {orders.area} has no branch {section.branch}")
    if section.roll >> len(branch.sensors):
        raise MalformedFrameError(f"branch {branch.number} has only {len(branch.sensors)} seats")
    return branch


def _find_recipe(orders: Orders, branch: Branch, version: int, round_: int) -> Recipe:
    recipe = orders.lease(branch.number, version, round_) if version else branch.recipe
    if recipe is None:
        raise MalformedFrameError(f"branch {branch.number} had no recipe {version} then")
    return recipe


def _seats(roll: int) -> list[int]:
    return [seat for seat, bit in enumerate(reversed(f"{roll:b}")) if bit == "1"]


def _decode_section(
    channels: list[Channel], seed: int, branch: Branch, section: Section, rolls: Rolls
) -> list[_Rows]:
    sums, decoded = dict(section.sums), []
    for number, channel in enumerate(channels):
        rows = _Rows()
        read = [
            (recipe, _readers(rows, branch, recipe, section, number, seats))
            for recipe, seats in rolls
        ]
        shift = branch.recipe.mixes[number].shift
        for key, (row, centres) in _expected_sums(seed, branch, section, number, read).items():
            if total := _take_sum(sums, key, shift, section.shed):
                offset = channel.min * sum(coefficient for _, coefficient in row)
                zone = branch.number << 16 | (zone_of(key) if is_exact(key) else _NO_ZONE)
                value = offset + (total[0] + centres) * channel.step
                rows.add(row, zone, value, total[1] * channel.step)
        for (key, steps), row in _expected_tallies(branch, number, read).items():
            count, threshold = sums.pop(key, 0), channel.min + steps * channel.step
            if not 0 <= count <= len(row):
                raise MalformedFrameError(f"{count} of {len(row)} sensors over a threshold")
            if row:
                rows.add(row, branch.number << 16 | _NO_ZONE, count, threshold=threshold)
        decoded.append(rows)
    if sums:
        raise MalformedFrameError(f"branch {branch.number} sent sums that no sensor joins")
    return decoded


def _readers(
    rows: _Rows, branch: Branch, recipe: Recipe, section: Section, channel: int, seats: list[int]
) -> list[int]:
    """The seats that read this channel. Those that have the probe and did not go into `rows`."""
    zones, every, read = branch.zones[channel], branch.samples_every[channel], []
    for seat in seats:
        if zones[seat] is None:
            continue
        if recipe.rests(channel, seat, section.round, every[seat]):
            rows.resting.append(branch.sensors[seat])
        elif (seat, channel) in section.unread:
            rows.failed.append(branch.sensors[seat])
        else:
            read.append(seat)
    return read


def _expected_sums(
    seed: int, branch: Branch, section: Section, channel: int, read: Rolls
) -> dict[int, tuple[Terms, int]]:
    """By key: the terms, and what their sensors took off as the centre, in steps."""
    rows: dict[int, Terms] = defaultdict(list)
    centres: dict[int, int] = defaultdict(int)
    for recipe, seats in read:
        centre = recipe.mixes[channel].centre
        for seat in seats:
            zone = branch.zones[channel][seat]
            assert zone is not None
            for key, coefficient in terms(recipe, seed, section.round, seat, channel, zone):
                rows[key].append((branch.sensors[seat], coefficient))
                centres[key] += coefficient * centre
    return {key: (row, centres[key]) for key, row in rows.items()}


def _expected_tallies(branch: Branch, channel: int, read: Rolls) -> dict[tuple[int, int], Terms]:
    """By key and threshold."""
    rows: dict[tuple[int, int], Terms] = defaultdict(list)
    for recipe, seats in read:
        for number, tally in enumerate(recipe.tallies):
            if tally.channel == channel:
                row = rows[tally_key(recipe, branch.recipe, number), tally.threshold]
                row += [(branch.sensors[seat], 1) for seat in seats if tally.counts(seat)]
    return rows


def _take_sum(sums: dict[int, int], key: int, shift: int, shed: bool) -> tuple[int, int] | None:
    """A sum and its slack, in steps, or None if it was shed.

    After a repair, some of a zone may pass by the sensor that rounds it. The two parts then arrive
    side by side, and are added here.
    """
    exact = sums.pop(key, None)
    if is_exact(key):
        rounded = sums.pop(rounded_twin(key), None)
        if rounded is not None:
            return (rounded << shift) + (exact or 0), 1 << shift >> 1
        if shed:
            return None
    if exact is None:
        raise MalformedFrameError("a sum that its sensors join is missing")
    return exact, 0
