"""Say which sensors' readings are in a message, for about a byte.

The two ends of a link keep the same sorted list of the sensors below it: its **members**. A message
names only the changes to that list, and the members that are absent this round. This is header
compression by shared context, as in ROHC (RFC 3095). Each end has two numbered copies of the list.
A change is made from one copy into the other, and is repeated until it is acknowledged, as in the
alternating bit protocol. A short checksum shows when the ends differ, as after a restart.
"""

from typing import Final

from fieldsum.protocol.bitstream import (
    BitReader,
    BitWriter,
    MalformedFrameError,
    bit_length,
    read_subset,
    write_subset,
)
from fieldsum.protocol.schedule import mix

MAX_MEMBERS: Final = 4096
_CHECK_BITS: Final = 4
_MAX_ID_BITS: Final = 24


def _fingerprint(members: list[int]) -> int:
    total = 0
    for member in members:
        total ^= mix(member, 0, 0)
    return total


def _check(fingerprint: int, round_: int) -> int:
    """Return a checksum that differs by round, so that no mismatch stays hidden."""
    return mix(fingerprint, round_, 0) & ((1 << _CHECK_BITS) - 1)


def _missing(members: list[int], present: list[int]) -> list[int]:
    """Return the places in `members` of those that are not in `present`. Both are ascending."""
    places, at = [], 0
    for index in range(len(members)):
        while at < len(present) and present[at] < members[index]:
            at += 1
        if at == len(present) or present[at] != members[index]:
            places.append(index)
    return places


def _without(members: list[int], places: list[int]) -> list[int]:
    if not places:
        return members
    gone = set(places)
    return [members[index] for index in range(len(members)) if index not in gone]


class MemberSender:
    def __init__(self) -> None:
        self.members: list[int] = []
        """As the last message gave them."""
        self._acknowledged: list[int] = []
        self._copy = 0
        self._fingerprint = 0

    def assume(self, members: list[int]) -> None:
        """Start from a list that both ends were installed with."""
        self._acknowledged = members

    def reset(self) -> None:
        """Start again from an empty list, for a parent that has none."""
        self._acknowledged = []

    def acknowledge(self) -> None:
        """Record that the parent has the last message."""
        if self.members != self._acknowledged:
            self._acknowledged, self._copy = self.members, 1 - self._copy

    def write_members(self, members: list[int], round_: int, max_bits: int) -> BitWriter:
        """Write the changes to the list. Newcomers that do not fit wait for a later round."""
        known, writer = self._acknowledged, BitWriter()
        writer.fixed(self._copy, 1)
        if known and members == known:
            writer.fixed(0, 1)
        else:
            writer.fixed(1, 1)
            writer.fixed(1 if known else 0, 1)
            removed = _missing(known, members)
            write_subset(writer, removed, len(known))
            added = [members[index] for index in _missing(members, known)]
            added = _write_newcomers(writer, added, max_bits - writer.length - _CHECK_BITS)
            members = sorted(_without(known, removed) + added)
        if members != self.members:
            self.members, self._fingerprint = members, _fingerprint(members)
        writer.fixed(_check(self._fingerprint, round_), _CHECK_BITS)
        return writer

    def write_absent(self, present: list[int]) -> BitWriter:
        """Write which members are not in `present`, which must be a subset of them."""
        writer, members = BitWriter(), self.members
        absent = _missing(members, present) if len(present) < len(members) else []
        write_subset(writer, absent, len(members))
        return writer


def _write_newcomers(writer: BitWriter, added: list[int], max_bits: int) -> list[int]:
    """Write as many of the lowest ids as fit, and return those."""
    while True:
        trial, width = BitWriter(), bit_length(added[-1] | 1) if added else 0
        trial.fixed(width, 5)
        write_subset(trial, added, 1 << width if added else 0)
        if trial.length <= max_bits or not added:
            writer.extend(trial)
            return added
        added = added[: len(added) * max(0, max_bits) // trial.length]


class MemberReceiver:
    def __init__(self) -> None:
        self.members: list[int] = []
        """As the last message gave them."""
        self._copies: list[list[int]] = [[], []]
        self._fingerprints = [0, 0]

    def assume(self, members: list[int]) -> None:
        """Start from a list that the sender probably has, in whichever copy."""
        self.members, self._copies = members, [members, members]
        self._fingerprints = [_fingerprint(members)] * 2

    def read(self, reader: BitReader, round_: int) -> list[int] | None:
        """Return the sensors that are in a message, or None if this end lacks the list."""
        try:
            members = self._read_members(reader, round_)
        except MalformedFrameError:
            return None  # Changes to another list need not even parse.
        if members is None:
            return None
        self.members = members
        return _without(members, read_subset(reader, len(members)))

    def _read_members(self, reader: BitReader, round_: int) -> list[int] | None:
        copy = reader.fixed(1)
        members, fingerprint = self._copies[copy], self._fingerprints[copy]
        if reader.fixed(1):
            if not reader.fixed(1):
                members = []
            elif not members:
                return None
            members = _without(members, read_subset(reader, len(members)))
            members = sorted(set(members + _read_newcomers(reader)))
            copy, fingerprint = 1 - copy, _fingerprint(members)
        elif not members:
            return None
        if reader.fixed(_CHECK_BITS) != _check(fingerprint, round_) or len(members) > MAX_MEMBERS:
            return None
        self._copies[copy], self._fingerprints[copy] = members, fingerprint
        return members


def _read_newcomers(reader: BitReader) -> list[int]:
    width = reader.fixed(5)
    if width > _MAX_ID_BITS:
        raise MalformedFrameError("an id is too large")
    return read_subset(reader, 1 << width, MAX_MEMBERS) if width else []
