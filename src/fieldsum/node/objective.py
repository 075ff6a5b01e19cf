"""The objective function: what a route costs, and which neighbours make the best helpers.

A cost is what one more reading on a path costs the network, and `HOP` is that of one good link. It
has three parts:

- the path's links, for the readings that they lose, and would lose in rain;
- the **price** of its branch. Every relay that sums must send as many sums as its root, so it is
  the root's load that drains them all. The price rises as its square;
- the parent's cost of listening to one more child, which the whole subtree shares.

A sensor compares prices as they would be after its own subtree had moved. Without that, subtrees
would rush to whichever root was lightest. journal/balancing-the-tree.md has the measurements.
"""

from typing import Final

from fieldsum.node.neighbours import Neighbour
from fieldsum.protocol.bitstream import bit_length
from fieldsum.protocol.frames import MAX_BUSY, MAX_HELPERS, Status

HOP: Final = 16
FREE_LOAD: Final = 30
HOP_LOAD: Final = 28
"""A branch costs nothing up to the first load, and one more hop if it is heavier by the second."""
CHILD_WEIGHT: Final = 25
"""Listening for one child, and NACKing it, drains a relay as much as so many sensors' sums."""
FREE_WEIGHT: Final = 50
_MOST_FEE: Final = 12 * HOP
"""A child costs nothing at a relay up to that weight, and never more than this."""
SOUND_PRR: Final = 180
"""Above this, in 256ths, a link is as good as its measurement can show."""
LOSS_SCALE: Final = 28
"""A link that falls this far short of sound costs two more hops, and twice as far, twenty."""
EDGE_COST: Final = 3 * HOP
_SAFE_SNR: Final = 16
_MARGIN_SPAN: Final = 80
"""In 16ths of a dB: a link costs nothing more at the first, and `EDGE_COST` the second below."""
_UNHELPED_HOPS: Final = (12, 5, 2, 1)
"""What a link costs for the fades that it cannot get round, by its number of helpers."""
_TOO_BUSY: Final = (16, 12, 5, 1)
"""A leaf asks no neighbour this busy to be its first, second, third or fourth helper. A relay goes
one higher for each fourfold load."""
_BUSY_PENALTY: Final = 24
_LOYALTY: Final = 30
"""With `_BUSY_PENALTY`, in 256ths of a helper's PRR: how much better another must be."""
_BOTH_SIDES: Final = 70
_MOST_RECRUITS: Final = 2
"""A neighbour that has left so many requests unconfirmed is not asked again for a while."""


def weight(load: int, children: int) -> int:
    """Return how hard a relay works, in sensors."""
    return load + CHILD_WEIGHT * children


def price(root_load: int) -> int:
    excess = max(0, root_load - FREE_LOAD)
    return HOP * excess * excess // (HOP_LOAD * HOP_LOAD)


def child_fee(weight_: int) -> int:
    """Return what a child costs a relay that has this weight without it."""
    return min(_MOST_FEE, HOP * max(0, weight_ - FREE_WEIGHT) // (CHILD_WEIGHT // 2))


def edge_cost(snr: int) -> int:
    """Return what a link costs for its lack of margin: rain will spoil it."""
    lack = max(0, min(_MARGIN_SPAN, _SAFE_SNR - snr))
    return EDGE_COST * lack * lack // (_MARGIN_SPAN * _MARGIN_SPAN)


def link_cost(prr: int, helpers: int) -> int:
    shortfall = max(0, SOUND_PRR - prr)
    unhelped = _UNHELPED_HOPS[helpers] if helpers < len(_UNHELPED_HOPS) else 0
    loss = HOP * shortfall * shortfall // (LOSS_SCALE * LOSS_SCALE)
    return HOP * (1 + unhelped) + loss + loss * loss // HOP


def path_cost(status: Status, load: int, others: int, is_parent: bool) -> int:
    """Return the mean cost of each of a subtree's readings, from a parent to its base.

    `others` is the rest of the root's load. The present parent's weight already counts the subtree.
    """
    fee = child_fee(status.weight - (load + CHILD_WEIGHT if is_parent else 0))
    return status.route.cost + price(max(0, others) + load // 2) + fee // load


def possible_helpers(good: list[Neighbour], parent: Neighbour, bits: list[int]) -> dict[int, int]:
    """Return the `good` neighbours that hear this sensor and are in touch with a parent.

    Each has 2 if the parent lists it too, and 1 if not: tables are finite.
    """
    found = {}
    for each in good:
        is_sensor = each is not parent and each.status is not None and not each.is_base()
        is_between = is_sensor and each.lists(bits) and each.lists(parent.bits)
        if is_between and each.recruits < _MOST_RECRUITS:
            found[each.node] = 2 if parent.lists(each.bits) else 1
    return found


def choose_helpers(
    table: dict[int, Neighbour], possible: dict[int, int], present: list[int], load: int, draw: int
) -> list[int]:
    """Return the best helpers: well heard and not busy. Those that stay keep their seats.

    `draw` is random, so that a busy helper's wards do not all leave it at once.
    """
    scores = []
    for node, sides in possible.items():
        each, is_present = table[node], node in present
        busy = MAX_BUSY if each.status is None else each.status.busy - (2 if is_present else 0)
        score = min(each.inbound(), SOUND_PRR) - edge_cost(each.snr)
        score += _BOTH_SIDES * sides - _BUSY_PENALTY * busy
        score += _LOYALTY + draw % _LOYALTY if is_present else 0
        scores.append((-score, node, busy))
    chosen: list[int] = []
    for _, node, busy in sorted(scores)[:MAX_HELPERS]:
        if busy < _TOO_BUSY[len(chosen)] + bit_length(load) // 2:
            chosen.append(node)
    new = [node for node in chosen if node not in present]
    seated = [node if node in chosen else new.pop(0) if new else -1 for node in present]
    return [node for node in seated if node >= 0] + new
