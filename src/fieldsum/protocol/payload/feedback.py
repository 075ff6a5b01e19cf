"""The six bits with which a parent steers its children's payloads.

 0       nothing new
 1..31   from a sensor: send this many sums. From a base: scale your estimate by this gain
33..63   refresh your sensors, if your id modulo 5 is the number of a bit that is set
"""

NOTHING = 0
TOP_SCALE = 31
REFRESH_ALL = 63

UNIT_GAIN = 16
GAIN_PER_MILLE = 1045
"""The ratio of one gain to the one before."""
_REFRESH = 32


def _geometric(start: int, per_mille: int) -> list[int]:
    values = [start << 8]
    for _ in range(TOP_SCALE):
        values.append(values[-1] * per_mille // 1000)
    return [value >> 8 for value in values]


_SUMS = _geometric(48, 1140)
_GAINS = _geometric(128, GAIN_PER_MILLE)


def sums_of(code: int) -> int:
    """Return the number of sums that a code asks for: 54 to 2,800, in steps of 14%."""
    return _SUMS[code]


def code_for_sums(length: int) -> int:
    """Return the code that asks for the nearest number of sums."""
    code = 1
    while code < TOP_SCALE and _SUMS[code] + _SUMS[code + 1] < 2 * length:
        code += 1
    return code


def gain_of(code: int) -> int:
    """Return a gain in 256ths: 0.52 to 1.95, in steps of 4.5%."""
    return _GAINS[code]


def refresh_of(child: int) -> int:
    """Return the code that asks this child for a refresh. The `or` of two asks both children."""
    return _REFRESH | 1 << child % 5


def asks_refresh(code: int, child: int) -> bool:
    return code & refresh_of(child) == refresh_of(child)
