"""Seeded chance that belongs to a node or a pair, never to the order of events.

A field that is split between processes therefore meets the same luck as a whole one.
"""

import math
from array import array
from typing import Final

import numpy as np

MASK: Final = 2**64 - 1
MULTIPLIER: Final = 6364136223846793005
INCREMENT: Final = 1442695040888963407
"""Knuth's 64-bit linear congruential generator, whose high bits are good."""

TRACE_FADES = 2**15
"""How many fades the one trace of `Fades` holds."""


def mix(*keys: int) -> int:
    """64 bits that depend on every key. The mixing steps are those of SplitMix64."""
    x = 0
    for key in keys:
        x = (x + key + 0x9E3779B97F4A7C15) & MASK
        x = ((x ^ x >> 30) * 0xBF58476D1CE4E5B9) & MASK
        x = ((x ^ x >> 27) * 0x94D049BB133111EB) & MASK
        x ^= x >> 31
    return x


def uniform(*keys: int) -> float:
    return (mix(*keys) >> 11) / 2**53


class Fades:
    """When each pair of nodes is in a fade.

    One long trace of exponential fades and clear spells is drawn, and joined into a ring. Each pair
    reads it from its own offset, so a pair costs no memory, and nothing until a frame crosses it.
    """

    def __init__(self, seed: int, share: float, mean_s: float) -> None:
        self._edges_s = array("d", [math.inf])
        self._ring_s = 1.0
        self._salt = mix(seed) | 1
        if share > 0 and mean_s > 0:
            spells = np.random.default_rng(seed).exponential(size=(TRACE_FADES, 2))
            spells *= np.array([mean_s * (1 - share) / share, mean_s]) / spells.mean(axis=0)
            self._edges_s = array("d", [*np.cumsum(spells), math.inf])
            self._ring_s = self._edges_s[-2]
        self._marks_per_s = TRACE_FADES / self._ring_s
        marks = np.floor(np.array(self._edges_s) * self._marks_per_s)
        self._spell_at_mark = array("i", np.searchsorted(marks, np.arange(TRACE_FADES + 1)))
        """Where to start looking, for evenly spaced times."""

    def spoil(self, one: int, other: int, start_s: float, end_s: float) -> bool:
        """Whether the pair is in a fade at any time between these two."""
        pair = (one << 32 | other if one < other else other << 32 | one) * self._salt & MASK
        offset = (pair ^ pair >> 29) * MULTIPLIER >> 32 & 0xFFFFFFFF
        at_s = (start_s + offset * self._ring_s / 0x100000000) % self._ring_s
        spell = self._spell_at_mark[int(at_s * self._marks_per_s)]
        while (ends_s := self._edges_s[spell]) <= at_s:
            spell += 1
        return spell & 1 == 1 or ends_s < at_s + end_s - start_s
