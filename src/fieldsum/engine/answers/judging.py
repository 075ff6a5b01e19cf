"""How an interval is stated, and why an answer is not as asked. Asking narrows none."""

import math

import numpy as np

from fieldsum.engine.answers.columns import Columns
from fieldsum.engine.answers.selection import ENDS, Readings
from fieldsum.query.model import Answer, Floats, Query
from fieldsum.query.tables.intervals import SLACK
from fieldsum.site import Site

FAILED = "the engine failed to work it out; its log says why"
_FINEST_STEPS = 100
"""Numbers are given to a hundredth of a channel's step, or finer."""
_NOISE_DIGITS = 10


def rounded(site: Site, rows: Columns, prefix: str) -> Floats:
    """Return rows of estimate, lower and upper end, without digits that mean nothing."""
    low, mid, high = (rows[f"{prefix}_{end}"].astype(float) for end in ENDS)
    finest = min(channel.step for channel in site.channels)
    scale = 10.0 ** (digits := max(4, math.ceil(math.log10(_FINEST_STEPS / finest))))
    with np.errstate(invalid="ignore"):
        low, high = np.floor((low + SLACK) * scale) / scale, np.ceil((high - SLACK) * scale) / scale
    ends: Floats = np.array([np.clip(mid.round(digits), low, high), low, high])
    return ends + 0.0  # No negative zeros.


def bound_of(ends: Floats) -> Floats:
    """Return the distance from each estimate to its farther end."""
    with np.errstate(invalid="ignore"):
        return np.asarray(np.maximum(ends[0] - ends[1], ends[2] - ends[0]).round(_NOISE_DIGITS))


def too_thin(coverage: float, asked: float) -> str:
    return f"coverage is {coverage:.1%}, under the {asked:.1%} asked"


def too_wide(bound: float, asked: float, name: str = "") -> str:
    on = f" on {name}" * bool(name)
    if not math.isfinite(bound):
        return f"there is no basis for a bound{on}"
    return f"the bound{on} is {bound:.4g}, over the {asked:g} asked"


def causes(falls_short: bool, disputed: int, suspects: int, readings: Readings) -> list[str]:
    """Say what lies behind a shortfall. A contradiction is one in itself."""
    said = [f"two sources contradict each other about {disputed} of its readings"] * bool(disputed)
    if falls_short and suspects:
        said.append(f"{suspects} have fallen silent, and may be under water")
    if falls_short and readings.solved < readings.areas:
        solved = f"{readings.solved} of the region's {readings.areas}"
        said.append(f"the engine had solved only {solved} areas")
    return said


def refusal(site: Site, query: Query, round_: int, now_s: float, reason: str, size: int) -> Answer:
    return Answer(
        query=query.name,
        round=round_,
        revision=1,
        published_s=now_s,
        status="refused",
        reason=reason,
        confidence=query.confidence,
        members=size,
        site_version=site.version,
    )
