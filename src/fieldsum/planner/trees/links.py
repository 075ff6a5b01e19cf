"""How good each link really is, judged from a noisy survey.

A tree built on the survey's own figures picks the links that were lucky on the day, and one weak
link near a base costs a year of battery. So each figure is shrunk towards what links of that length
usually do (Efron and Morris 1975, with the prior taken from the survey itself), and then marked
down by the doubt that remains. See journal/trusting-the-survey.md.
"""

from dataclasses import dataclass, fields
from functools import cached_property
from typing import Self

import numpy as np

from fieldsum.planner.arrays import Floats, Ints
from fieldsum.site import Site

LENGTH_BANDS = 24
LINKS_A_BAND = 40
"""Links are compared with others of their length, in up to so many bands of at least this size."""
MOST_NOISE = 0.003
"""That of about 25 test frames each way. Directions that differ by more than this really differ."""
LEAST_PRR = 0.02
UNMEASURED_SHARE = 0.3
"""A direction that the survey missed is given this share of the other direction's chance."""
NOTICE_COST = 0.3
"""The weight of the way down, by which time and orders travel, beside a round's messages."""


@dataclass(frozen=True, eq=False)
class Links:
    """Both directions of every pair that the survey found, sorted by `child` and then `parent`."""

    child: Ints
    parent: Ints
    up: Floats
    """The chance that a frame from `child` reaches `parent`, on the cautious side."""
    down: Floats
    length_m: Floats
    excess: Floats
    """How much more a delivery costs than on one of the site's good links: 1 is twice as much."""

    def select(self, keep: Ints) -> Self:
        return type(self)(*(getattr(self, column.name)[keep] for column in fields(self)))

    def leaving(self, nodes: Ints) -> Ints:
        """The rows whose child is one of `nodes`."""
        first, last = np.searchsorted(self.child, nodes), np.searchsorted(self.child, nodes + 1)
        counts = last - first
        rows: Ints = np.repeat(last - counts.cumsum(), counts) + np.arange(counts.sum())
        return rows

    def find(self, child: Ints, parent: Ints) -> Ints:
        """The row of each pair, or -1."""
        rows = self.leaving(child)
        owner = np.repeat(
            np.arange(len(child)),
            np.searchsorted(self.child, child + 1) - np.searchsorted(self.child, child),
        )
        found = self.parent[rows] == parent[owner]
        row = np.full(len(child), -1)
        row[owner[found]] = rows[found]
        return row

    def chances(self, child: Ints, parent: Ints) -> tuple[Floats, Floats]:
        """`up` and `down` of these pairs; `LEAST_PRR` where there is no link."""
        row = self.find(child, parent)
        up, down = np.full((2, len(row)), LEAST_PRR)
        up[row >= 0], down[row >= 0] = self.up[row[row >= 0]], self.down[row[row >= 0]]
        return up, down

    @cached_property
    def deafness(self) -> Floats:
        """The share of what a good link would let `parent` overhear that this one does not."""
        good = float(np.quantile(self.up, 0.8)) if len(self.up) else 1.0
        return (1 - self.up / good).clip(0)

    @cached_property
    def reach_m(self) -> float:
        """The length of a long link that still works well."""
        lengths = self.length_m[self.excess < 0.25]
        return max(1.0, float(np.quantile(lengths, 0.9))) if len(lengths) else 1.0


def estimate_links(site: Site) -> Links:
    """Both directions of every pair in the survey, each with a cautious chance and a price."""
    src, dst, prr = (column[site.survey.prr > 0] for column in site.survey)
    count = site.node_count
    pairs, pair = np.unique(
        np.minimum(src, dst) * count + np.maximum(src, dst), return_inverse=True
    )
    low, high = np.divmod(pairs, count)
    measured = np.full((2, len(pairs)), np.nan)
    measured[(src > dst).astype(np.int64), pair] = prr
    length_m = np.hypot(site.x_m[low] - site.x_m[high], site.y_m[low] - site.y_m[high])

    both = ~np.isnan(measured).any(axis=0)
    chance = np.where(np.isnan(measured), measured[::-1] * UNMEASURED_SHARE, measured)
    chance[:, both] = _shrink(measured[:, both], length_m[both])
    chance = chance.clip(LEAST_PRR, 1.0)

    child, parent = np.r_[low, high], np.r_[high, low]
    up, down = chance.ravel(), chance[::-1].ravel()
    cost = (1 + (1 - up) / down) / up + NOTICE_COST / down
    excess = (cost / np.quantile(cost, 0.2) - 1).clip(0) if len(cost) else cost
    links = Links(child, parent, up, down, np.tile(length_m, 2), excess)
    return links.select(np.argsort(child * count + parent))


def _shrink(measured: Floats, length_m: Floats) -> Floats:
    """Shrink what the two directions share, and what sets them apart, each by its own signal."""
    shared, apart = measured.mean(axis=0), (measured[0] - measured[1]) / 2
    if len(shared) < 2 * LINKS_A_BAND:
        return np.stack([shared + apart / 2, shared - apart / 2])
    bands = np.array_split(
        np.argsort(length_m, kind="stable"), min(LENGTH_BANDS, len(shared) // LINKS_A_BAND)
    )
    # The two directions of a short link differ by little but the survey's own noise.
    noise = float(np.clip(np.mean(apart[bands[0]] ** 2), 1e-9, MOST_NOISE))
    ceiling = shared[bands[0]].mean() + 2 * np.sqrt(max(shared[bands[0]].var() - noise, 0))
    estimate = np.empty_like(measured)
    for band in bands:
        trust_shared, trust_apart = (
            1 - noise / max(float(part[band].var()), noise) for part in (shared, apart)
        )
        usual = shared[band].mean()
        middle = usual + trust_shared * (shared[band] - usual)
        doubt = np.sqrt(noise * (trust_shared + trust_apart))
        sides = np.outer([1, -1], trust_apart * apart[band])
        estimate[:, band] = np.minimum(middle + sides, ceiling) - doubt / 2
    # A rare bad link among good ones of its length is bad, not unlucky.
    np.minimum(estimate, measured + 3 * np.sqrt(2 * noise), out=estimate)
    return estimate
