"""Which sums a reading joins, and with what coefficient.

Sensor and engine both call `terms`, so no coefficient is ever sent. A branch gathers three kinds
of sum for each channel:

- Zone sums, which are sparse and shaped by the queries. A zone is a few sensors of one branch that
  the standing queries do not tell apart. Each round the seed deals a zone's sensors into one or
  more pieces. The pieces add up to the zone, which answers the queries; their differences are
  fresh random projections, which rebuild single sensors and test the model.
- Dense sums, which every sensor joins with a seeded coefficient of +1 or -1.
- Tallies, which count the readings over a threshold.

Sets of seats are integers, with bit `s` for seat `s`.
"""

from dataclasses import dataclass
from typing import Final, NamedTuple

MAX_ZONES: Final = 256
"""In one branch and channel: a sum's key has a byte for its zone."""
MAX_CUTS: Final = 3
MAX_PIECES: Final = 32
"""Each cut doubles the pieces, and a key has a byte for the piece too."""
VERSIONS: Final = 256
"""Recipes are numbered below this, and the numbers come round again."""
DETAIL_SENSORS: Final = 256
"""`Mix.detail` counts pieces for so many sensors."""
FOREVER: Final = 2**31 - 1
FIRST_ROUNDS: Final = 12
FIRST_FACTOR: Final = 8
FIRST_DETAIL: Final = 24
"""A new network knows nothing of its sensors, so its first rounds have up to this much detail:
about one sum for each sensor in all. See journal/how-many-sums.md."""

TALLIES: Final = 0
ROUNDED: Final = 1
EXACT: Final = 2
DENSE: Final = 3
"""Families of sums. Channel `c` has the families `3 * c + ROUNDED`, and so on."""

_MASK: Final = 0xFFFFFFFF


class Zone(NamedTuple):
    number: int
    size: int


class Mix(NamedTuple):
    """How one channel is summed."""

    centre: int
    """Taken from every reading before it is added, so that sums stay short."""
    shift: int
    """Low bits rounded off a zone's sums, once, by the sensor at which they are complete."""
    detail: int
    """Pieces beyond one a zone, for every `DETAIL_SENSORS` sensors."""
    dense: int
    """Dense sums."""
    cuts: tuple[int, ...] = ()
    """Sets of seats kept apart from the rest of their zones, for queries saved later."""


class Tally(NamedTuple):
    """A count of the readings, in steps, that are strictly over `threshold`."""

    channel: int
    threshold: int
    seats: int | None = None
    """Who takes part. None is the whole branch."""

    def counts(self, seat: int) -> bool:
        return self.seats is None or bool(self.seats >> seat & 1)


@dataclass(frozen=True, slots=True)
class Recipe:
    """What one branch gathers. Version 0 is installed, and applies whenever no other does.

    Any other version is a lease on the rounds `from_round <= r < until_round`. A number is not
    issued again until its lease is over, so branch, version and round name exactly one recipe.
    """

    branch: int
    mixes: tuple[Mix, ...]
    tallies: tuple[Tally, ...]
    allowance: int
    """The most frames that a sensor may send in any hour."""
    version: int = 0
    from_round: int = 0
    until_round: int = FOREVER
    wanting: int = 0
    """Bit `c` is set if too few readings of channel `c` are getting through. No one then rests that
    probe, and all but the busiest sensors send each frame twice."""

    def rests(self, channel: int, seat: int, round_: int, samples_every: int) -> bool:
        """A resting sensor is on the roll, as a relay, but in no sum. The engine knows the rota."""
        return (round_ + seat) % samples_every != 0 and not self.wanting >> channel & 1


def sum_key(family: int, zone: int, piece: int) -> int:
    return family << 16 | zone << 8 | piece


def tally_key(recipe: Recipe, installed: Recipe, number: int) -> int:
    """Sums of different recipes are added, so a tally that a lease brings bears its version."""
    is_installed = recipe.tallies[number : number + 1] == installed.tallies[number : number + 1]
    return sum_key(TALLIES, 0 if is_installed else recipe.version, number)


def family_of(key: int) -> int:
    return key >> 16


def channel_of(key: int) -> int:
    """Of any sum but a tally."""
    return ((key >> 16) - 1) // 3


def zone_of(key: int) -> int:
    return key >> 8 & 255


def is_exact(key: int) -> bool:
    return (key >> 16) % 3 == EXACT


def is_rounded(key: int) -> bool:
    return (key >> 16) % 3 == ROUNDED


def rounded_twin(key: int) -> int:
    """The key under which an exact zone sum travels once it is rounded."""
    return key - ((EXACT - ROUNDED) << 16)


def draw(seed: int, round_: int, name: int) -> int:
    """32 seeded bits. The mixing steps are those that end MurmurHash3."""
    x = (seed + round_ * 0x9E3779B1 + name * 0x7FEB352D) & _MASK
    x = ((x ^ x >> 16) * 0x85EBCA6B) & _MASK
    x = ((x ^ x >> 13) * 0xC2B2AE35) & _MASK
    return x ^ x >> 16


def terms(
    recipe: Recipe, seed: int, round_: int, seat: int, channel: int, zone: Zone
) -> list[tuple[int, int]]:
    """The key of each sum that this seat's reading joins, and its coefficient there."""
    mix = recipe.mixes[channel]
    # 159/256 is near the golden ratio, which spreads a zone's extra pieces evenly over rounds.
    dither = (round_ + zone.number * 5 + recipe.branch) * 159 % DETAIL_SENSORS
    detail = mix.detail
    if round_ < FIRST_ROUNDS:
        detail = max(detail, min(FIRST_DETAIL, detail * FIRST_FACTOR))
    pieces = min(MAX_PIECES, 1 + ((zone.size - 1) * detail + dither) // DETAIL_SENSORS)
    side = 0
    for cut in mix.cuts:
        side = side << 1 | cut >> seat & 1
    piece = side * pieces
    name = (recipe.branch << 16 | seat) * 31 + channel
    if pieces > 1:
        piece += draw(seed, round_, name) % pieces
    joined = [(sum_key(3 * channel + EXACT, zone.number, piece), 1)]
    for lane in range(mix.dense):
        sign = draw(seed + 1 + lane, round_, name) >> 30 & 2
        joined.append((sum_key(3 * channel + DENSE, 0, lane), sign - 1))
    return joined
