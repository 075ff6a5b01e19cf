"""Sparse seeded linear sums over GF(2), and the tag that proves their solution.

A symbol is written in Gray code, so that a move to the next cell flips one bit. Each bit is added
into a few of an endless list of sums, which the seed chooses. The early sums are dense and the
later ones ever sparser: a bit is in sum `j` with a chance of about 2 / j, as in a rateless
invertible Bloom lookup table (Yang, Gilad and Alizadeh 2024). Sum `j` is bit `j` of an integer. So:

- two subtrees' sums are added by one exclusive or;
- for any `m`, the first `m` sums are a good code, so a relay can simply drop the rest;
- what changed since the last round is a sparse vector, of which the sums are linear measurements.
"""

import hashlib

TAG_BITS = 24
MAX_CANDIDATES = 16
"""How many solutions of one group may be tried against its tag: 16 / 2**24 < 1e-6."""

# A linear congruential generator of 30 bits draws the gaps between a bit's sums.
MULTIPLIER, INCREMENT, STATE_MASK = 1664525, 1013904223, (1 << 30) - 1
BIT_STRIDE = 663608943
"""What separates the generators of one symbol's bits: 2**30 over the golden ratio."""


def probe_seed(seed: int, sensor: int, channel: int) -> int:
    """Return the 30 bits from which one probe's coefficients follow."""
    label = "sums " + str(seed) + " " + str(sensor) + " " + str(channel)
    digest = hashlib.sha256(label.encode()).digest()
    return (digest[0] & 63) << 24 | digest[1] << 16 | digest[2] << 8 | digest[3]


def add_term(sums: bytearray, seed: int, symbol: int) -> None:
    """Add one reading into `sums`, which are zeros and ones. `seed` is its probe's."""
    code = symbol ^ symbol >> 1
    while code:
        seed = (seed + BIT_STRIDE) & STATE_MASK
        state, index = seed, -1
        while code & 1:
            state = (state * MULTIPLIER + INCREMENT) & STATE_MASK
            index += 1 + ((state >> 18) * (3 * index + 15) >> 13)
            if index >= len(sums):
                break
            sums[index] ^= 1
        code >>= 1


def pack(sums: bytearray) -> int:
    """Return zeros and ones as an integer, the first as its lowest bit."""
    packed = bytearray((len(sums) + 7) // 8)
    for index in range(len(sums)):
        packed[index >> 3] |= sums[index] << (index & 7)
    return int.from_bytes(bytes(packed), "little")


def first(sums: int, length: int) -> int:
    return sums & ((1 << length) - 1)


def tag(
    key: bytes, round: int, sensor: int, labels: list[str], widths: list[int], symbols: list[int]
) -> int:
    """Return a sensor's message authentication code over one round's symbols.

    A group's tag is the exclusive or of its sensors' (an aggregate MAC; Katz and Lindell 2008).
    It covers each channel's `Grid.label` and cell width, so a base with another seed, range or cuts
    than the sensor's proves nothing, where it would otherwise misread the symbols.
    """
    text = "readings " + str(round) + " " + str(sensor)
    for channel in range(len(symbols)):
        if symbols[channel]:
            text += " " + str(channel) + ":" + labels[channel]
            text += ":" + str(widths[channel]) + ":" + str(symbols[channel])
    digest = hashlib.sha256(key + text.encode()).digest()
    return digest[0] << 16 | digest[1] << 8 | digest[2]
