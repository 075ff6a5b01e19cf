"""All that the deliveries say of one area, and the snapshot that it gives of any round.

It is a function of the deliveries from `first_round` on, and of the records of a few rounds before.
So the same code makes a round's first snapshot, takes in late readings, and rebuilds an old day.
"""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import replace
from functools import partial

import numpy as np

from fieldsum.engine.area.health import HealthLog
from fieldsum.engine.area.readings import RoundReadings
from fieldsum.engine.containment import contained
from fieldsum.engine.snapshot import HealthTable, Snapshot
from fieldsum.planner.plan import Plan
from fieldsum.planner.quantiser import WIDEST_SHARE
from fieldsum.protocol.backhaul import Delivery
from fieldsum.recovery.field import Field, State
from fieldsum.recovery.rebuilding import (
    FAILED,
    PACE_ROUNDS,
    Intervals,
    Probes,
    Trace,
    rebuild,
    rounds_needed,
)
from fieldsum.recovery.silence import suspicion
from fieldsum.site import Channel
from fieldsum.site.history import SiteHistory

_DIGITS = 1
"""Of a step, in a record."""


class AreaModel:
    def __init__(
        self,
        sites: SiteHistory,
        plan: Plan,
        area: int,
        first_round: int = 0,
        earlier: Mapping[int, Mapping[str, Field]] | None = None,
    ) -> None:
        """`earlier` has the records of those of `rounds_needed(first_round)` that there are."""
        self.sites, self._plan, self.area, self.first_round = sites, plan, area, first_round
        self.sensors, self._channels = plan.areas[area], sites.latest.channels
        self.health = HealthLog(self.sensors)
        self._readings: dict[int, RoundReadings] = defaultdict(
            partial(RoundReadings, self._channels, self.sensors)
        )
        self._traces = {
            round_: [_trace_of(fields[channel.name], channel, round_) for channel in self._channels]
            for round_, fields in (earlier or {}).items()
        }
        self._untraced_round = first_round

    def add(self, delivery: Delivery) -> None:
        """Take in a delivery, unless its base has been revoked for that round."""
        round_ = delivery.round
        if round_ < self.first_round or delivery.base in self.sites.at(round_).revoked:
            return
        for readings in delivery.readings:
            self._untraced_round = min(self._untraced_round, round_)
            with contained("checking readings", area=self.area, base=delivery.base):
                self._readings[round_].add(round_, readings)
        with contained("checking health reports", area=self.area, base=delivery.base):
            self.health.note(delivery)

    def basis(self, round_: int) -> str:
        """A round's snapshot must be made again if this has changed."""
        return f"{self._readings[round_].digest()}.{self.sites.revocation(round_)}"

    def snapshot(self, round_: int, base_heard_round: int = -1) -> Snapshot:
        self._trace_through(round_)
        rounds = [each for each in (round_, *rounds_needed(round_)) if each in self._traces]
        fields = {}
        for number, channel in enumerate(self._channels):
            with contained("rebuilding a field", area=self.area, round=round_, channel=number):
                fields[channel.name] = self._field(rounds, number)
        return Snapshot(
            area=self.area,
            round=round_,
            fields=fields,
            last_heard_round=self.health.last_heard_round.copy(),
            heard_by=self.health.heard_by.copy(),
            health=HealthTable._make(column.copy() for column in self.health.reports),
            base_heard_round=base_heard_round,
            basis=self.basis(round_),
            revocation=self.sites.revocation(round_),
        )

    def _trace_through(self, last: int) -> None:
        for round_ in range(self._untraced_round, last + 1):
            known = (each for each in range(round_ - 1, -1, -1) if each in self._traces)
            earlier = [each for _, each in zip(range(PACE_ROUNDS), known, strict=False)]
            self._traces[round_] = [
                Trace.after(
                    [(each, self._traces[each][number]) for each in earlier],
                    round_,
                    self._readings[round_].intervals(number),
                    channel.surge / channel.step,
                    self._plan.cell_steps[number],
                )
                for number, channel in enumerate(self._channels)
            ]
            self._untraced_round = round_ + 1

    def _field(self, rounds: list[int], number: int) -> Field:
        """Make one channel's records of the first of `rounds`, from the traces of them all."""
        round_, channel, sensors = rounds[0], self._channels[number], self.sensors
        site, traces = self.sites.at(round_), {each: self._traces[each][number] for each in rounds}
        axes = site.x_m, site.y_m, site.elevation_m
        probes = Probes(
            steps=channel.steps,
            cell_steps=self._plan.cell_steps[number],
            cuts=self._plan.cuts[number],
            widest=WIDEST_SHARE * channel.steps,
            places=np.nan_to_num(np.column_stack([axis[sensors] for axis in axes])),
            fitted=site.carries[channel.name][sensors],
            trusted=site.trusted[channel.name][sensors],
            placed_round=site.rounds_of(site.moved_round)[sensors],
        )
        # A sensor with no such probe stands for the ground that it is on.
        last_heard = np.max([trace.last_round for trace in self._traces[round_]], axis=0)
        now = traces[round_]
        age = now._replace(last_round=np.where(probes.fitted, now.last_round, last_heard)).ages(
            round_
        )
        chance = suspicion(probes.places, age, now.was_moving, bool(channel.drowns_alone))
        surge = channel.surge_within(np.where(age < 0, np.inf, age * site.round_s)) / channel.step
        field = rebuild(probes, round_, traces, chance * probes.trusted, surge)
        points = {name: getattr(field, name) for name in ("value", "lower", "upper", "last")}
        sizes = {name: getattr(field, name) for name in ("sigma", "shared", "bias")}
        # Digits that mean nothing would double the size of the history.
        points = {k: channel.min + each.round(_DIGITS) * channel.step for k, each in points.items()}
        sizes = {
            k: np.ceil(each * 10**_DIGITS) / 10**_DIGITS * channel.step for k, each in sizes.items()
        }
        digits = 8 - int(np.floor(np.log10(channel.step)))
        exact = {name: each.round(digits) for name, each in (points | sizes).items()}
        return replace(field, **exact, present=field.present.round(3))


def _trace_of(field: Field, channel: Channel, round_: int) -> Trace:
    ends = np.where(field.heard, [field.lower, field.upper], channel.min)
    low, high = np.round((ends - channel.min) / channel.step).astype(np.int32)
    width = np.select([field.heard, field.state == State.FAILED], [high - low + 1, FAILED])
    last_round = np.where(field.age < 0, -1, round_ - field.age)
    last = (np.where(field.heard, field.value, field.last) - channel.min) / channel.step
    return Trace(Intervals(low, width, np.zeros(len(low), bool)), last_round, last, field.moving)
