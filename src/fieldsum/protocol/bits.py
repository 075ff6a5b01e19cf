"""Numbers as bits, first bit highest.

Nearly every field is an exponential Golomb code: for order `k`, write `number + 2**k` in binary,
after one zero for each of its bits beyond `k + 1`. Small numbers are short, and none overflows.
"""

from typing import Final

from fieldsum.errors import FieldsumError

MAX_SEATS: Final = 2**16
_WIDE: Final = 15
"""A width is written in four bits. From this one on, the rest of it follows as a number."""


class MalformedFrameError(FieldsumError):
    """The sender is at fault: its bytes do not follow docs/wire-format.md."""


class BitWriter:
    __slots__ = ("_bits", "_length")

    def __init__(self) -> None:
        self._bits = self._length = 0

    def fixed(self, number: int, width: int) -> None:
        self._bits = self._bits << width | number
        self._length += width

    def number(self, number: int, order: int = 0) -> None:
        code = number + (1 << order)
        width = 2 * code.bit_length() - 1 - order
        self._bits = self._bits << width | code
        self._length += width

    def seats(self, seats: int) -> None:
        """A set of seats, as the number of its runs, then the gap before each and its length."""
        self.number((seats & ~(seats << 1)).bit_count(), 1)
        is_first = True
        while seats:
            gap = (seats & -seats).bit_length() - 1
            seats >>= gap
            length = (~seats & seats + 1).bit_length() - 1
            seats >>= length
            if is_first:
                self.number(gap, 4)
            else:
                self.number(gap - 1)
            self.number(length - 1, 4)
            is_first = False

    def values(self, values: list[int]) -> None:
        """Signed numbers of one kind. They share a width, and a sign if they can."""
        least, most = min(values), max(values)
        width, is_mixed = max(most, ~least).bit_length(), least < 0 <= most
        self.fixed(min(width, _WIDE), 4)
        if width >= _WIDE:
            self.number(width - _WIDE)
        self.fixed(is_mixed, 1)
        if not is_mixed:
            self.fixed(least < 0, 1)
        for value in values:
            if is_mixed:
                self.fixed(value < 0, 1)
            self.fixed(~value if value < 0 else value, width)

    def to_bytes(self) -> bytes:
        return (self._bits << -self._length % 8).to_bytes((self._length + 7) // 8)


class BitReader:
    __slots__ = ("_bits", "_left")

    def __init__(self, data: bytes) -> None:
        self._bits, self._left = int.from_bytes(data), 8 * len(data)

    def fixed(self, width: int) -> int:
        left = self._left = self._left - width
        if left < 0:
            raise MalformedFrameError("the frame ends in the middle of a field")
        number = self._bits >> left
        self._bits -= number << left
        return number

    def number(self, order: int = 0) -> int:
        bits = self._bits
        left = self._left = 2 * bits.bit_length() - self._left - 1 - order
        if left < 0:
            raise MalformedFrameError("the frame ends in the middle of a field")
        code = bits >> left
        self._bits = bits - (code << left)
        return code - (1 << order)

    def seats(self) -> int:
        seats = end = 0
        for _ in range(self.number(1)):
            start = end + self.number() + 1 if end else self.number(4)
            end = start + self.number(4) + 1
            if end > MAX_SEATS:
                raise MalformedFrameError(f"seat {end - 1} is beyond the largest branch")
            seats |= (1 << end) - (1 << start)
        return seats

    def values(self, count: int) -> list[int]:
        width = self.fixed(4)
        if width == _WIDE:
            width += self.number()
        if self.fixed(1):
            return [-self.fixed(1) ^ self.fixed(width) for _ in range(count)]
        sign = -self.fixed(1)
        return [sign ^ self.fixed(width) for _ in range(count)]
