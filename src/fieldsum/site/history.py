"""Every version of a site, and from them the site of any round.

The layout of a round (nodes, places, basins and probes) is set by the versions that began by then,
and never changes afterwards. Corrections are laid over it, and a later version may add one to the
past. See journal/a-site-that-changes.md.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property, lru_cache

from fieldsum.site.changes import Add, Calibrate, Correction, Replace, Revoke, Version, describe
from fieldsum.site.draft import ChangeError, Draft
from fieldsum.site.model import Calibration, Site

_SITES_KEPT = 16
_CHANGES_NAMED = 3


@dataclass(frozen=True, slots=True)
class Period:
    """The rounds in which one correction holds, unless a later one overrides it."""

    version: Version
    change: Correction
    sensor: int
    from_round: int
    until_round: float
    is_of_base: bool = False
    """It revokes a base, and so may bear on any sensor."""

    def bears_on(self, channel: str) -> bool:
        return isinstance(self.change, Revoke) or self.change.channel == channel


def explain(periods: Sequence[Period]) -> str:
    """Give these corrections as the reason for a revision."""
    said = [
        f"{describe(period.change)} (site version {period.version.number}"
        + (f": {period.version.reason})" if period.version.reason else ")")
        for period in periods[:_CHANGES_NAMED]
    ]
    more = len(periods) - len(said)
    return "; ".join([*said, f"and {more} more"] if more else said)


class SiteHistory:
    """Immutable. Every site that it gives has all the ids and channels of the latest version."""

    def __init__(self, installed: Site, versions: Sequence[Version] = ()) -> None:
        self.installed, self.versions = installed, tuple(versions)
        self._layout = lru_cache(_SITES_KEPT)(self._make_layout)
        self._corrected = lru_cache(_SITES_KEPT)(self._make_corrected)

    @property
    def version(self) -> int:
        return 1 + len(self.versions)

    @property
    def latest_round(self) -> int:
        """The round in which the last version begins."""
        return self.versions[-1].from_round if self.versions else 0

    @property
    def latest(self) -> Site:
        return self.at(self.latest_round)

    def at(self, round_: int) -> Site:
        """The site of this round. Neighbouring rounds share one object until something changes."""
        edge = bisect_right(self._edges, round_)
        return self._corrected(self._edges[edge - 1]) if edge else self._layout(0)

    def edges(self, first: int, last: int) -> list[int]:
        """The rounds after `first`, up to `last`, in which the site is not as it was."""
        return self._edges[bisect_right(self._edges, first) : bisect_right(self._edges, last)]

    def layout(self, round_: int) -> Site:
        """The site of this round without any correction, which no later version can alter."""
        return self._layout(bisect_right(self.versions, round_, key=lambda v: v.from_round))

    def growth(self, known_nodes: int, known_channels: int) -> Iterator[Site]:
        """The site just after each version that added a node or a channel, with no padding.

        Extending a plan by each in turn gives the same plan whenever, and wherever, it is done.
        Versions that go no further than the nodes and channels already known are passed over.
        """
        if not self.versions:
            return
        draft = Draft(self.installed)
        for version in self.versions:
            draft.apply(version)
            if len(draft.nodes) > known_nodes or len(draft.channels) > known_channels:
                known_nodes, known_channels = len(draft.nodes), len(draft.channels)
                yield draft.site()

    def extended(self, version: Version) -> "SiteHistory":
        """Add a version. Raises `SiteError` if one of its changes does not fit."""
        history = SiteHistory(self.installed, [*self.versions, version])
        history._final  # noqa: B018 (building it checks every change)
        for index, change in enumerate(version.changes):
            if isinstance(change, Correction):
                period = history._period(version, change)
                if problem := history._problem_with(period):
                    raise ChangeError(index, change, problem)
        return history

    @cached_property
    def periods(self) -> list[Period]:
        """Of every correction, oldest version first."""
        return [
            self._period(version, change)
            for version in self.versions
            for change in version.changes
            if isinstance(change, Correction)
        ]

    def periods_in(self, round_: int) -> Iterator[Period]:
        return (each for each in self.periods if each.from_round <= round_ < each.until_round)

    def revocation(self, round_: int) -> int:
        """The last version that revokes a base for this round, or 0. Its deliveries are void."""
        voiding = (each for each in self.periods_in(round_) if each.is_of_base)
        return max((period.version.number for period in voiding), default=0)

    def _period(self, version: Version, change: Correction) -> Period:
        first = math.floor(self._rounds_to(change.start)) if change.start else version.from_round
        first, until = max(first, 0), math.inf
        if not isinstance(change, Revoke):
            units = (round_ for round_ in self._unit_rounds[change.name] if round_ > first)
            until = next(units, math.inf)
            if change.end:
                until = min(until, math.ceil(self._rounds_to(change.end)))
        node = self._final.id_of[change.name]
        return Period(version, change, node, first, until, self._final.nodes[node].role == "base")

    def _problem_with(self, period: Period) -> str | None:
        change = period.change
        if period.until_round <= period.from_round:
            return "it ends before it starts"
        if isinstance(change, Revoke):
            return None
        then = self.layout(period.from_round)
        if not then.carries[change.channel][period.sensor]:
            return f"{change.name!r} has no {change.channel} probe at that time"
        channel = then.channel(change.channel)
        if isinstance(change, Calibrate) and abs(change.offset) >= channel.max - channel.min:
            return f"the offset is more than the whole range of {change.channel}"
        return None

    def _rounds_to(self, time: datetime) -> float:
        return (time - self.installed.start).total_seconds() / self.installed.round_s

    @cached_property
    def _unit_rounds(self) -> dict[str, list[int]]:
        """By name: the rounds, ascending, in which new hardware took over."""
        rounds = defaultdict(list)
        for version in self.versions:
            for change in version.changes:
                if isinstance(change, Add | Replace):
                    rounds[change.name].append(version.from_round)
        return rounds

    @cached_property
    def _edges(self) -> list[int]:
        """The rounds, ascending, in which the site differs from the round before."""
        edges = {version.from_round for version in self.versions}
        for period in self.periods:
            edges.add(period.from_round)
            if math.isfinite(period.until_round):
                edges.add(int(period.until_round))
        return sorted(edges)

    @cached_property
    def _final(self) -> Draft:
        return self._draft(len(self.versions))

    def _draft(self, count: int) -> Draft:
        draft = Draft(self.installed)
        for version in self.versions[:count]:
            draft.apply(version)
        return draft

    def _make_layout(self, count: int) -> Site:
        if not self.versions:
            return self.installed
        if count == len(self.versions):
            return replace(self._final.site(), version=self.version)
        draft = self._draft(count)
        draft.pad(self._final)
        return replace(draft.site(), version=1 + count)

    def _make_corrected(self, round_: int) -> Site:
        layout, periods = self.layout(round_), list(self.periods_in(round_))
        if not periods:
            return layout
        # Later versions come later in the list, and so override.
        probes = {
            (period.change.channel, period.sensor): period.change
            for period in periods
            if not isinstance(period.change, Revoke)
        }
        bad: dict[str, set[int]] = defaultdict(set)
        calibrations: dict[str, dict[int, Calibration]] = defaultdict(dict)
        for (channel, sensor), change in probes.items():
            if isinstance(change, Calibrate):
                calibrations[channel][sensor] = Calibration(change.gain, change.offset)
            else:
                bad[channel].add(sensor)
        return replace(
            layout,
            version=max(layout.version, periods[-1].version.number),
            revoked=frozenset(p.sensor for p in periods if isinstance(p.change, Revoke)),
            bad={channel: frozenset(sensors) for channel, sensors in bad.items()},
            calibrations=dict(calibrations),
        )
