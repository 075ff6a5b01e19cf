"""Sums on their way to a base, and their bytes.

A section says all that is needed to believe it: whose readings it holds, of which round, added by
which recipe. So a relay can add two sections knowing nothing of the tree below it, the engine can
decode one knowing nothing of the route it took, and anyone can see that two sections share a
reading and must not be added.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import Final

from fieldsum.protocol.bits import BitReader, BitWriter, MalformedFrameError
from fieldsum.protocol.plan import Place
from fieldsum.protocol.recipe import VERSIONS, family_of, is_rounded, sum_key, zone_of

MAX_AGE: Final = 8
"""For how many rounds stranded sums are still worth carrying."""

_VERSION_BITS: Final = (VERSIONS - 1).bit_length()


@dataclass(slots=True, init=False)
class Section:
    """Sums of one branch and round."""

    branch: int
    round: int
    version: int
    """Of the recipe that its first sensor followed, and all but the `others`."""
    roll: int
    """The seats whose readings are in the sums."""
    unread: frozenset[tuple[int, int]]
    """The (seat, channel) on the roll whose probe failed."""
    shed: bool
    """Some rounded sums were left out, to fit a frame. Nothing in it is rounded again."""
    sums: dict[int, int]
    others: tuple[tuple[int, int], ...]
    """Each other version, and the seats on the roll that followed it. An order takes some rounds to
    reach everyone, and sums kept apart meanwhile would double every frame above."""

    def __init__(
        self,
        branch: int,
        round: int,
        version: int,
        roll: int,
        unread: frozenset[tuple[int, int]] = frozenset(),
        shed: bool = False,
        sums: dict[int, int] | None = None,
        others: tuple[tuple[int, int], ...] = (),
    ) -> None:
        """Written out, as `Listen`'s is, so that it is compiled."""
        self.branch, self.round, self.version, self.roll = branch, round, version, roll
        self.unread, self.shed, self.sums, self.others = unread, shed, sums or {}, others

    @property
    def weight(self) -> int:
        return self.roll.bit_count()

    def holds(self, place: Place) -> bool:
        return self.branch == place.branch and bool(self.roll >> place.seat & 1)

    def with_sums(self, sums: dict[int, int]) -> "Section":
        unread, shed, others = self.unread, self.shed, self.others
        return Section(self.branch, self.round, self.version, self.roll, unread, shed, sums, others)

    def rolls(self) -> list[tuple[int, int]]:
        """Each version, and its seats."""
        first = self.roll
        for _, seats in self.others:
            first &= ~seats
        return [(self.version, first), *self.others]


def disjoint(sections: Iterable[Section]) -> list[Section]:
    """Drop, whole, each section that repeats a reading from an earlier one."""
    kept, seen = [], dict[tuple[int, int], int]()
    for section in sections:
        seats = seen.get((section.branch, section.round), 0)
        if not seats & section.roll:
            seen[section.branch, section.round] = seats | section.roll
            kept.append(section)
    return kept


def add_sections(sections: Iterable[Section]) -> list[Section]:
    """Add together all that can be added."""
    added: list[Section] = []
    for section in sections:
        for index, other in enumerate(added):
            if _can_add(section, other):
                added[index] = _add(other, section)
                break
        else:
            added.append(section)
    return added


def _can_add(a: Section, b: Section) -> bool:
    """Two roundings of one sum would double its slack. And a rounded sum that joined a section
    which had shed its namesake would pass for the whole."""
    if a.branch != b.branch or a.round != b.round or a.roll & b.roll:
        return False
    if a.shed or b.shed:
        whole = b if a.shed else a
        return not whole.shed and not any(is_rounded(key) for key in whole.sums)
    return not any(is_rounded(key) and key in b.sums for key in a.sums)


def _add(a: Section, b: Section) -> Section:
    sums = a.sums.copy()
    for key, value in b.sums.items():
        sums[key] = sums.get(key, 0) + value
    others = a.others
    if b.others or b.version != a.version:
        rolls = dict(others)
        for version, seats in b.rolls():
            if version != a.version:
                rolls[version] = rolls.get(version, 0) | seats
        others = tuple(rolls.items())
    roll, shed = a.roll | b.roll, a.shed or b.shed
    unread = a.unread | b.unread if b.unread else a.unread
    return Section(a.branch, a.round, a.version, roll, unread, shed, sums, others)


def encode_sections(sections: Sequence[Section], round_: int) -> bytes:
    """Every roll call comes before any sum, so a child can find itself without reading on."""
    bits = BitWriter()
    bits.number(len(sections) - 1)
    for section in sections:
        bits.number(section.branch, 6)
        bits.number(round_ - section.round)
        _write_roll(bits, section)
    for section in sections:
        bits.fixed(section.shed, 1)
        bits.number(len(section.unread))
        for seat, channel in sorted(section.unread):
            bits.number(seat, 2)
            bits.number(channel)
        _write_sums(bits, section.sums)
    return bits.to_bytes()


def decode_rolls(payload: bytes, round_: int) -> list[Section]:
    """The sections of a frame sent in `round_`, without their sums."""
    return _read_rolls(BitReader(payload), round_)


def decode_sections(payload: bytes, round_: int) -> list[Section]:
    bits = BitReader(payload)
    sections = _read_rolls(bits, round_)
    for section in sections:
        section.shed = bool(bits.fixed(1))
        if unread := bits.number():
            section.unread = frozenset((bits.number(2), bits.number()) for _ in range(unread))
        _read_sums(bits, section.sums)
    return sections


def _read_rolls(bits: BitReader, round_: int) -> list[Section]:
    sections = []
    for _ in range(bits.number() + 1):
        branch, age = bits.number(6), bits.number()
        if age > min(MAX_AGE, round_):
            raise MalformedFrameError(f"branch {branch} has sums that are {age} rounds old")
        sections.append(_read_roll(bits, branch, round_ - age))
    return sections


def _write_roll(bits: BitWriter, section: Section) -> None:
    is_leased = bool(section.version or section.others)
    bits.fixed(is_leased, 1)
    if not is_leased:
        bits.seats(section.roll)
        return
    bits.number(len(section.others))
    for version, seats in section.rolls():
        bits.fixed(version, _VERSION_BITS)
        bits.seats(seats)


def _read_roll(bits: BitReader, branch: int, round_: int) -> Section:
    if not bits.fixed(1):
        return Section(branch, round_, 0, bits.seats())
    rolls, roll = dict[int, int](), 0
    for _ in range(bits.number() + 1):
        version, seats = bits.fixed(_VERSION_BITS), bits.seats()
        if version in rolls or seats & roll:
            raise MalformedFrameError(f"branch {branch} repeats a seat or a recipe")
        rolls[version], roll = seats, roll | seats
    (version, _), *others = rolls.items()
    return Section(branch, round_, version, roll, others=tuple(others))


def _write_sums(bits: BitWriter, sums: dict[int, int]) -> None:
    """Family by family: its keys, each a step from the one before, and then its values."""
    families = [(family, list(keys)) for family, keys in groupby(sorted(sums), family_of)]
    bits.number(len(families), 2)
    last_family = -1
    for family, keys in families:
        bits.number(family - last_family - 1)
        bits.number(len(keys) - 1, 1)
        last_family, zone, piece = family, 0, -1
        for key in keys:
            zone_step = zone_of(key) - zone
            if zone_step:
                zone, piece = zone + zone_step, -1
            skipped = (key & 255) - piece - 1
            piece += skipped + 1
            if zone_step == 1 and not skipped:
                bits.fixed(0b1, 1)
            elif not zone_step and not skipped:
                bits.fixed(0b01, 2)
            else:
                bits.fixed(0b00, 2)
                bits.number(zone_step, 1)
                bits.number(skipped)
        bits.values([sums[key] for key in keys])


def _read_sums(bits: BitReader, sums: dict[int, int]) -> None:
    family = -1
    for _ in range(bits.number(2)):
        family += bits.number() + 1
        keys, zone, piece = list[int](), 0, -1
        for _ in range(bits.number(1) + 1):
            if bits.fixed(1):
                zone, piece = zone + 1, 0
            elif bits.fixed(1):
                piece += 1
            else:
                zone_step = bits.number(1)
                zone, piece = zone + zone_step, bits.number() + (0 if zone_step else piece + 1)
            if zone > 255 or piece > 255:
                raise MalformedFrameError(f"there is no piece {piece} of zone {zone}")
            keys.append(sum_key(family, zone, piece))
        for key, value in zip(keys, bits.values(len(keys)), strict=True):
            sums[key] = value
