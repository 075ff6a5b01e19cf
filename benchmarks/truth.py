"""The true answer to any query, and whether a published answer is as near to it as it claims."""

from collections.abc import Iterable

import numpy as np

from fieldsum.query.members import Members, members, threshold_steps
from fieldsum.query.model import COUNTING, Answer, Query
from fieldsum.sim.workload import Readings
from fieldsum.site import Site

PROMISED_SHARE = 0.95
LEAST_ANSWERED = 0.95
"""Refusing everything would be quick, and within every bound."""


def true_readings(site: Site, query: Query, readings: np.ndarray) -> np.ndarray:
    """Of the query's members, without the error of single precision."""
    step = site.channel(query.channel).step
    return np.round(readings[members(site, query).ids].astype(float) / step) * step


def truth(site: Site, query: Query, region: Members, readings: np.ndarray) -> np.ndarray:
    """By cell, from the members' readings; NaN for a cell that has none."""
    read = ~np.isnan(readings)
    values, cell = readings[read], region.cell[read]
    channel = site.channel(query.channel)
    if query.aggregate in COUNTING:
        steps = np.round((values - channel.min) / channel.step)
        return np.array([(steps > threshold_steps(channel, query.threshold)).sum()])
    if query.aggregate in ("mean", "map"):
        with np.errstate(invalid="ignore"):
            count = np.bincount(cell, minlength=region.cell_count)
            return np.bincount(cell, values, region.cell_count) / count
    if query.aggregate == "sum":
        return np.array([values.sum()])
    quantile = {"min": 0, "max": 1}.get(query.aggregate, query.quantile)
    return np.array([np.quantile(values, quantile) if len(values) else np.nan])


def is_within(value: object, bound: object, true: np.ndarray) -> bool:
    """In every cell that has a truth."""
    close = np.abs(np.array(value, float) - true) <= np.array(bound, float) + 1e-6
    return bool((close | np.isnan(true)).all())


def holds(site: Site, readings: Readings, query: Query, answer: Answer) -> bool:
    """Whether the answer's contributors are all members, and its bound on them is true."""
    region = members(site, query)
    is_heard = np.isin(region.ids, answer.contributors.ids())
    own = true_readings(site, query, readings[query.channel][answer.round])
    true = truth(site, query, region, np.where(is_heard, own, np.nan))
    has_strangers = is_heard.sum() < len(answer.contributors)
    return not has_strangers and is_within(answer.value, answer.bound, true)


def bounds_held(
    site: Site, readings: Readings, queries: Iterable[Query], answers: Iterable[Answer]
) -> float:
    """The share of the answers with numbers that hold."""
    by_name = {query.name: query for query in queries}
    given = (answer for answer in answers if answer.status != "refused")
    return float(np.mean([holds(site, readings, by_name[a.query], a) for a in given]))
