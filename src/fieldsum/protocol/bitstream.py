"""Write and read numbers as bits, most significant bit first.

Three codes cover every field on the air:

- `fixed`: a number in a given width.
- `golomb`: the exponential Golomb code. For order `k`, write `number + 2**k` in binary, after one
  zero for each of its bits beyond `k + 1`. Small numbers are short, and none overflows.
- `subset`: a sorted subset of `range(n)`, as its size and the Golomb-coded gaps between members.

The bits are kept in bytes and not in one long integer, which a microcontroller would have to
reallocate at every step.
"""

from fieldsum.errors import FieldsumError

MAX_GOLOMB_ZEROS = 40


class MalformedFrameError(FieldsumError):
    """The sender is at fault: its bytes do not follow docs/wire-format.md."""


def bit_length(number: int) -> int:
    """Return how many bits `number` needs. MicroPython has no `int.bit_length`."""
    length = 0
    while number >= 16:
        number >>= 4
        length += 4
    while number:
        number >>= 1
        length += 1
    return length


def golomb_bits(number: int, order: int) -> int:
    """Return the length of `number` in the exponential Golomb code of this order."""
    return 2 * bit_length(number + (1 << order)) - 1 - order


def zigzag(number: int) -> int:
    """Map 0, -1, 1, -2, ... to 0, 1, 2, 3, ..."""
    return 2 * number if number >= 0 else -2 * number - 1


def unzigzag(code: int) -> int:
    return -((code + 1) >> 1) if code & 1 else code >> 1


class BitWriter:
    def __init__(self) -> None:
        self.length = 0
        self._bytes = bytearray()
        self._tail = 0  # the last `length % 8` bits

    def fixed(self, number: int, width: int) -> None:
        if number < 0 or number >> width:
            raise ValueError("the number does not fit its field")
        waiting = (self.length & 7) + width
        tail = self._tail << width | number
        while waiting >= 8:
            waiting -= 8
            self._bytes.append(tail >> waiting & 255)
        self._tail = tail & ((1 << waiting) - 1)
        self.length += width

    def golomb(self, number: int, order: int = 0) -> None:
        if number < 0:
            raise ValueError("a Golomb code cannot hold a negative number")
        self.fixed(number + (1 << order), golomb_bits(number, order))

    def below(self, number: int, limit: int) -> None:
        """Write a number in `range(limit)` in the truncated binary code."""
        width = bit_length(limit) - 1
        short = (2 << width) - limit
        if number < short:
            self.fixed(number, width)
        else:
            self.fixed(number + short, width + 1)

    def extend(self, other: "BitWriter") -> None:
        for byte in other._bytes:
            self.fixed(byte, 8)
        self.fixed(other._tail, other.length & 7)

    def to_bytes(self) -> bytes:
        """Return the bits, padded with zeros to a whole byte."""
        spare = -self.length & 7
        return bytes(self._bytes) + (bytes([self._tail << spare]) if spare else b"")


class BitReader:
    def __init__(self, data: bytes) -> None:
        self.remaining = 8 * len(data)
        self._data = data
        self._next = 0
        self._head = 0  # the next `remaining % 8` bits

    def fixed(self, width: int) -> int:
        if width > self.remaining:
            raise MalformedFrameError("the frame ends in the middle of a field")
        waiting = (self.remaining & 7) - width
        head = self._head
        while waiting < 0:
            head = head << 8 | self._data[self._next]
            self._next += 1
            waiting += 8
        self._head = head & ((1 << waiting) - 1)
        self.remaining -= width
        return head >> waiting

    def golomb(self, order: int = 0) -> int:
        zeros = 0
        while not self.fixed(1):
            zeros += 1
            if zeros > MAX_GOLOMB_ZEROS:
                raise MalformedFrameError("a number is too large")
        width = zeros + order
        low = self.fixed(width)  # First, since an order from the air may be billions.
        return (1 << width) + low - (1 << order)

    def below(self, limit: int) -> int:
        width = bit_length(limit) - 1
        short = (2 << width) - limit
        number = self.fixed(width)
        return number if number < short else 2 * number + self.fixed(1) - short


def write_subset(writer: BitWriter, members: list[int], n: int) -> None:
    """Write an ascending subset of `range(n)`. The reader must know `n`.

    An empty or full subset takes 2 bits, and any other a few more than log2(n choose k).
    """
    if n == 0:
        return
    is_dense = 2 * len(members) > n
    writer.fixed(1 if is_dense else 0, 1)
    if n == 1:
        return
    if is_dense:
        members = _complement(members, n)
    left = len(members)
    writer.golomb(left, 0)
    start = 0
    for member in members:
        gap, room = member - start, n - start - left
        if left == 1:
            writer.below(gap, room + 1)
        elif room:
            divisor = _golomb_divisor(room, left)
            for _ in range(gap // divisor):
                writer.fixed(0, 1)
            writer.fixed(1, 1)
            writer.below(gap % divisor, divisor)
        start = member + 1
        left -= 1


def read_subset(reader: BitReader, n: int, most: int = -1) -> list[int]:
    """Read what `write_subset` wrote. Give `most` if `n` is huge: two bits can say "all"."""
    if n == 0:
        return []
    is_dense = reader.fixed(1)
    left = reader.golomb(0) if n > 1 else 0
    if 2 * left > n:
        raise MalformedFrameError("a subset is larger than its set")
    if 0 <= most < (n - left if is_dense else left):
        raise MalformedFrameError("a subset has too many members")
    members: list[int] = []
    start = 0
    while left:
        gap, room = 0, n - start - left
        if left == 1:
            gap = reader.below(room + 1)
        elif room:
            divisor = _golomb_divisor(room, left)
            while not reader.fixed(1):
                gap += divisor
            gap += reader.below(divisor)
        if gap > room:
            raise MalformedFrameError("a member of a subset lies outside its set")
        members.append(start + gap)
        start += gap + 1
        left -= 1
    return _complement(members, n) if is_dense else members


def _golomb_divisor(room: int, members: int) -> int:
    """Return the best divisor for geometric gaps: about ln 2 times their mean (Golomb 1966)."""
    return 11 * room // (16 * members) + 1


def _complement(members: list[int], n: int) -> list[int]:
    others: list[int] = []
    for index in range(n):
        passed = index - len(others)
        if passed == len(members) or members[passed] != index:
            others.append(index)
    return others
