"""Add a relay's parts together into as few groups as the base can solve.

Sums can be dropped but not added back, so a sum of groups has only as many as the shortest of them.
Parts are merged while that is enough for all their changes. The rest stay apart, which costs
a tag and a list of members, but never a solution.
"""

from fieldsum.protocol.payload import sums
from fieldsum.protocol.payload.groups import COST_UNIT, LENGTH_STEP, Group

UNLIMITED = 1 << 20
UNIT_GAIN = 256


class Part:
    """One group that a relay holds."""

    def __init__(self, child: int, group: Group) -> None:
        self.child = child
        self.group = group
        self.count = sum([len(values) for values in group.values])
        """Of its whole values."""
        self.learning_cost = 0
        """What its whole values would add to the group's cost if they were summed."""


def sums_needed(cost: int, gain: int) -> int:
    """Return how many sums make a first solve all but sure. `gain` is in 256ths.

    The decoder finds the best solution of a small problem, but needs a quarter more sums for a
    large one. The margin grows as the root of the cost, like the spread of a sum of small errors.
    """
    bits = cost * gain // (UNIT_GAIN * COST_UNIT)
    root = 1
    while root * root < bits:
        root += 1
    return bits * 7 // 8 + bits * bits // (3 * bits + 900) + root + 4


def partition(parts: list[Part], gain: int) -> list[list[Part]]:
    """Share the parts out among groups, by first fit: the longest sums first, whole values last."""
    order = sorted([(-part.group.length, index) for index, part in enumerate(parts)])
    bins: list[list[Part]] = []
    for _, index in order:
        part = parts[index]
        for members in bins:
            if _can_join(members, part, gain):
                members.append(part)
                break
        else:
            bins.append([part])
    return bins


def _can_join(members: list[Part], part: Part, gain: int) -> bool:
    if part.group.is_doubtful != members[0].group.is_doubtful:
        return False
    length = min(available_sums(members), available_sums([part]))
    return length >= sums_needed(total_cost(members) + total_cost([part]), gain)


def total_cost(parts: list[Part]) -> int:
    return sum([part.group.cost + part.learning_cost for part in parts])


def available_sums(parts: list[Part]) -> int:
    """Return the most sums that these parts can give together. Whole values can give any number."""
    return min([part.group.length or UNLIMITED for part in parts])


def merge(parts: list[Part], length: int, seed: int) -> Group:
    """Add the parts up in about `length` sums. With a length of 0, all must hold whole values.

    The parts must share their tables of values and of coarse sensors.
    """
    ids: list[int] = []
    for part in parts:
        ids += part.group.ids
    ids.sort()
    first, merged = parts[0].group, Group(ids, 0)
    merged.values, merged.coarse, merged.is_doubtful = first.values, first.coarse, first.is_doubtful
    merged.length = min(-(-length // LENGTH_STEP) * LENGTH_STEP, available_sums(parts))
    terms = bytearray(merged.length)
    for part in parts:
        group = part.group
        merged.tag ^= group.tag
        merged.cost += total_cost([part]) if length else group.cost
        merged.sums ^= sums.first(group.sums, merged.length)
        merged.whole |= group.whole
        for channel, values in enumerate(group.values if length and not group.length else []):
            for sensor in group.ids:
                if sensor in values and sensor not in group.whole:
                    sums.add_term(terms, sums.probe_seed(seed, sensor, channel), values[sensor])
    merged.sums ^= sums.pack(terms)
    return merged
