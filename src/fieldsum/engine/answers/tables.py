"""From a plan's rows to a table, each row judged on its own."""

from dataclasses import replace
from typing import Any, get_args

import numpy as np
from numpy.typing import NDArray

from fieldsum.engine.answers import judging
from fieldsum.engine.answers.judging import bound_of, refusal
from fieldsum.engine.answers.selection import Selection, stretches
from fieldsum.query.contributors import Contributors
from fieldsum.query.model import Answer, Floats, Query
from fieldsum.query.table import Ends, Match, Status, Table
from fieldsum.query.tables.intervals import SLACK, TRUE, Type
from fieldsum.query.tables.plan import Output
from fieldsum.query.times import iso_times, shown
from fieldsum.site import Site
from fieldsum.site.history import SiteHistory

_OK, _DEGRADED, _REFUSED = range(3)
_CHANCES: dict[Match, float] = {"surely": 1.0, "probably": 0.75, "possibly": 0.25}
"""What `Answer.gauges` gives for each."""
_MOST_GAUGES = 500
"""A count lists only the likely ones if there are more, or none: it may be stored every round."""
_ROWS_NAMED = 3


def answer_of(sites: SiteHistory, query: Query, selection: Selection, now_s: float) -> Answer:
    plan = selection.plan
    version = max(site.version for site, _ in stretches(sites, plan.first_read, plan.period.last))
    answer = _Judge(sites.at(max(plan.period.last, 0)), query, selection).answer(now_s)
    return replace(answer, site_version=version)


class _Judge:
    def __init__(self, site: Site, query: Query, selection: Selection) -> None:
        self._site, self._query, self._selection = site, query, selection
        self._plan, self._rows = selection.plan, selection.rows
        self._is_list = self._plan.keys is None
        # A sensor's own row can stand on its estimate. A group's needs somebody to have been heard.
        self._is_unheard = (self._rows["contributors"] == 0) & bool(self._plan.channels)
        self._estimates = {
            number: self._estimate(number)
            for number, output in enumerate(self._plan.outputs)
            if output.column.estimated
        }

    def answer(self, now_s: float) -> Answer:
        plan, selection = self._plan, self._selection
        head = self._site, self._query, plan.period.last, now_s
        if reason := self._why_refused():
            return refusal(*head, reason, len(selection.members))
        statuses, shortfalls = self._statuses()
        table = self._table(statuses)
        numbers = self._headline(table)
        reason = "; ".join(self._shortfalls(table, shortfalls, numbers))
        return Answer(
            query=self._query.name,
            round=plan.period.last,
            revision=1,
            published_s=now_s,
            status="degraded" if reason else "ok",
            reason=reason or None,
            confidence=self._query.confidence,
            contributors=Contributors.of(selection.contributors),
            members=len(selection.members),
            gauges=self._gauges(table),
            table=table,
            disputed=selection.disputed,
            **numbers,
        )

    def _gauges(self, table: Table) -> tuple[tuple[int, float], ...] | None:
        """The sensors that the headline counts, so that an alarm can name them."""
        plan, picked = self._plan, self._selection.picked
        if picked is not None and len(picked["sensor"]) > _MOST_GAUGES:
            picked = {name: values[picked["mid"]] for name, values in picked.items()}
        if picked is not None and len(picked["sensor"]) <= _MOST_GAUGES:
            sensors, matches = picked["sensor"].tolist(), _matches(picked["low"], picked["mid"])
        elif plan.headline is None and plan.unit == "sensors" and plan.present[0] is not TRUE:
            sensors, matches = table.sensors or [], table.match
        else:
            return None
        return tuple(zip(sensors, map(_CHANCES.__getitem__, matches), strict=True))

    def _why_refused(self) -> str | None:
        plan, readings = self._plan, self._selection.readings
        if not len(self._selection.members):
            return "the region had no such sensor then"
        if len(self._selection.contributors):
            return None
        lag = max((reading.lag for reading in plan.sources.readings), default=0)
        if plan.period.last < readings.begins:
            return "the store has no readings of that time"
        if plan.period.last - lag < readings.begins:
            first = shown(self._site, readings.begins)
            return f"it looks back to before the first reading, at {first}"
        if not readings.solved:
            return "the engine has not stored this round"
        is_estimated = any(np.isfinite(ends[3]).any() for ends in self._estimates.values())
        if not plan.channels or (self._is_list and is_estimated and plan.present[0] is TRUE):
            return None
        if lag and not plan.period.is_span:
            then = shown(self._site, plan.period.last - lag)
            return f"no sensor was heard both in this round and at {then}: try another interval"
        return "no sensor of the region was heard"

    def _estimate(self, number: int) -> Floats:
        """Rows in the order of `Ends`."""
        region = self._rounded(f"o{number}")
        if not self._is_list:
            return np.where(self._is_unheard, np.nan, [*self._rounded(f"h{number}"), *region])
        region[:, np.isnan(region[0])] = np.nan
        return np.vstack([np.where(self._is_unheard, np.nan, region), region])

    def _rounded(self, prefix: str) -> Floats:
        return judging.rounded(self._site, self._rows, prefix)

    def _statuses(self) -> tuple[NDArray[np.int64], dict[int, str]]:
        """Each row's, and for each way of falling short, why the first row to do so does."""
        rows, asked = self._rows, self._query.min_coverage
        coverage = rows["contributors"] / np.maximum(rows["members"], 1)
        is_thin = (coverage < asked - 1e-12) & bool(self._plan.channels)
        is_degraded, reasons = is_thin | self._is_unheard, {}
        for row in np.flatnonzero(is_thin)[:_ROWS_NAMED].tolist():
            reasons[row] = judging.too_thin(coverage[row], asked)
        is_refused = self._is_unheard.copy()
        for number, ends in self._estimates.items():
            output = self._plan.outputs[number]
            allowed, widest = self._allowed(output), np.fmax(bound_of(ends[:3]), bound_of(ends[3:]))
            # Ends with no figure between them are no answer, however close they are.
            widest[np.isnan(ends[3]) & ~np.isnan(ends[4])] = np.inf
            is_wide = (widest > allowed + SLACK) | np.isinf(widest)
            for row in np.flatnonzero(is_wide)[:_ROWS_NAMED].tolist():
                why = judging.too_wide(widest[row], allowed[row], output.column.name)
                reasons.setdefault(row, why)
            is_degraded |= is_wide
            is_refused &= np.isnan(ends[3])
        is_refused &= bool(self._estimates)
        return np.where(is_refused, _REFUSED, np.where(is_degraded, _DEGRADED, _OK)), reasons

    def _allowed(self, output: Output) -> Floats:
        counted, allowance = self._rows["counted"], output.allowance
        sizes, which = np.unique(counted, return_inverse=True)
        return np.array([allowance.among(n) if allowance else np.inf for n in sizes.tolist()])[
            which
        ]

    def _shortfalls(
        self, table: Table, reasons: dict[int, str], numbers: dict[str, Any]
    ) -> list[str]:
        plan, selection, query = self._plan, self._selection, self._query
        found, coverage = [], selection.coverage
        if coverage < query.min_coverage - 1e-12 and plan.channels:
            found.append(judging.too_thin(coverage, query.min_coverage))
        # In a list of many sensors a few are always unheard, and their own rows say so.
        # The few that LIMIT picks are the whole answer, so each must be good.
        short = [row for row, status in enumerate(table.status) if status != "ok"]
        is_top = plan.limit is not None and plan.order and plan.headline is not None
        if short and (not plan.is_by_sensor or plan.is_error_given or is_top):
            said = [
                (table.label(row), reasons.get(row, "nothing was heard"))
                for row in short[:_ROWS_NAMED]
            ]
            found += (f"{label}: {why}" if label else why for label, why in said)
            found += [f"and {len(short) - len(said)} more rows"] * (len(short) > len(said))
        if plan.headline is None and plan.is_by_sensor:
            size = len(selection.members) * (1 if plan.unit == "sensors" else len(plan.rounds))
            if (bound := numbers["region_bound"]) > (allowed := plan.row_allowance.among(size)):
                found.append(judging.too_wide(bound, allowed, "the number of rows"))
        if selection.is_cut_short:
            found.append(f"only the first {len(table):,} rows are given: add GROUP BY or LIMIT")
        if not plan.channels and selection.readings.solved < selection.readings.areas:
            found.append("not every sensor's state is known")
        found += judging.causes(
            bool(found), selection.disputed, selection.suspects, selection.readings
        )
        return list(dict.fromkeys(found))

    def _headline(self, table: Table) -> dict[str, Any]:
        if isinstance(headline := table.headline, int):
            ends = self._estimates[headline]
            ends = ends[:, 0] if self._plan.keys == [] and ends.size else ends
        else:
            ends = np.array(headline, float)
        return {
            "value": ends[0],
            "bound": bound_of(ends[:3]),
            "region_value": ends[3],
            "region_bound": bound_of(ends[3:]),
        }

    def _table(self, statuses: NDArray[np.int64]) -> Table:
        plan, rows = self._plan, self._rows
        cells: list[Any] = []
        for number, output in enumerate(plan.outputs):
            if number in self._estimates:
                cells.append(Ends(*(self._plain(output, end) for end in self._estimates[number])))
            else:
                cells.append(self._plain(output, rows[f"o{number}_mid"]))
        is_sure = rows["present_low"] & self._is_surely_ranked()
        return Table(
            columns=[output.column for output in plan.outputs],
            cells=cells,
            status=np.array(get_args(Status))[statuses].tolist(),
            match=_matches(is_sure, rows["present_mid"]),
            contributors=rows["contributors"].tolist(),
            members=rows["members"].tolist(),
            sensors=rows["sensor"].tolist() if plan.is_by_sensor else None,
            headline=plan.outputs.index(plan.headline) if plan.headline else self._selection.counts,
            coverage=round(self._selection.coverage, 10),
            first_round=plan.period.first,
            notes=self._notes(),
        )

    def _is_surely_ranked(self) -> Any:
        """Whether each row would be within LIMIT whatever the readings."""
        if (rival := self._selection.rival) is None:
            return True
        if self._plan.order[0][1]:
            return self._rows["by0_low"] >= rival - SLACK
        return self._rows["by0_high"] <= rival + SLACK

    def _plain(self, output: Output, values: NDArray[Any]) -> list[Any]:
        if output.region.type is Type.TEXT:
            return [value or None if isinstance(value, str) else None for value in values.tolist()]
        numbers = values.astype(float)
        if output.region.type is Type.NUMBER:
            is_whole = not output.column.estimated and not np.nansum(numbers % 1)
            plain = np.nan_to_num(numbers).astype(np.int64) if is_whole else numbers.round(7)
            return list(np.where(np.isfinite(numbers), plain, np.array(None)).tolist())
        bucket = self._plan.sources.buckets.get(output.region.mid)
        # A sensor that was never heard was last heard "before the start".
        is_known = (np.abs(numbers) < 1e10) & ((numbers >= 0) | (bucket is not None))
        texts = iso_times(self._site, np.where(is_known, numbers, 0))
        length = bucket.label_length if bucket else None
        return [t[:length] if known else None for t, known in zip(texts, is_known, strict=True)]

    def _notes(self) -> list[str]:
        plan, site, notes = self._plan, self._site, list(self._plan.notes)
        if plan.period.is_span:
            ends = " to ".join(shown(site, r) for r in (plan.period.first, plan.period.last))
            notes.append(f"this covers the rounds from {ends} ({site.timezone})")
        units = {output.column.unit for output in plan.outputs}
        if plan.counted != "*" and "sensors" in units:
            notes.append("a sensor counts once in a period; to count readings write FROM readings")
        if not plan.reads_history:
            notes.append("this comes from the site's list of sensors, and not from readings")
        return notes


def _matches(is_sure: NDArray[np.bool_], is_likely: NDArray[np.bool_]) -> list[Match]:
    return list(np.select([is_sure, is_likely], ["surely", "probably"], "possibly").tolist())
