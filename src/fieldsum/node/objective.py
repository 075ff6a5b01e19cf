"""The objective function: what a route costs, and which neighbours make the best helpers.

A cost is what one more reading on a path costs the network, and `HOP` is that of one good link.
A path's cost has two parts: its links, for the readings that they lose, and its relays, for the
batteries that they drain. A relay's price is the square of its **weight**, which counts the sensors
below it and its children. So load leaves the heaviest relays first, even by a longer way.

A sensor compares routes as they would be after its own subtree had moved. Without that, subtrees
would rush to whichever relay was lightest. journal/choosing-a-parent.md has the measurements.
"""

from typing import Final

from fieldsum.node.neighbours import Neighbour
from fieldsum.protocol.frames import MAX_BUSY, MAX_HELPERS, Status

HOP: Final = 16
CHILD_WEIGHT: Final = 25
"""Listening for one child, and NACKing it, drains a relay as much as so many sensors' sums."""
FREE_WEIGHT: Final = 70
HOP_WEIGHT: Final = 50
"""A relay costs nothing up to the first weight, and one more hop if it is heavier by the second."""
SOUND_PRR: Final = 180
"""Above this, in 256ths, a link is as good as its measurement can show."""
LOSS_SCALE: Final = 28
"""A link that falls this far short of sound costs one more hop, and twice as far, four."""
_UNHELPED_HOPS: Final = (8, 3, 1)
"""What a link costs for the fades that it cannot get round, by its number of helpers."""
_HELPER_LOADS: Final = (0, 0, 0, 4)
"""The load from which a sensor asks for a first, second, third and fourth helper."""
_BUSY_PENALTY: Final = 3
_MOST_RECRUITS: Final = 3
_LOYALTY: Final = 70
"""With `_BUSY_PENALTY`, in 256ths of a helper's PRR: how much better another must be."""
_SHARED_PATH: Final = 3
"""Within one root's branch, about one part in so many of a path is changed by a move."""


def weight(load: int, children: int) -> int:
    return load + CHILD_WEIGHT * children


def excess(weight_: int) -> int:
    return max(0, weight_ - FREE_WEIGHT)


def price(weight_: int) -> int:
    """Return what a relay of this weight adds to the cost of a path."""
    return HOP * excess(weight_) * excess(weight_) // (HOP_WEIGHT * HOP_WEIGHT)


def link_cost(prr: int, helpers: int) -> int:
    shortfall = max(0, SOUND_PRR - prr)
    unhelped = _UNHELPED_HOPS[helpers] if helpers < len(_UNHELPED_HOPS) else 0
    return HOP * (1 + unhelped) + HOP * shortfall * shortfall // (LOSS_SCALE * LOSS_SCALE)


def path_cost(status: Status, load: int, is_on_it: bool, is_same_root: bool) -> int:
    """Return the mean cost of each of a subtree's readings, from this parent to its base.

    `is_on_it` says that the parent's figures already count the subtree.
    """
    route, sign = status.route, -1 if is_on_it else 1
    if route.hops == 0:
        return route.cost
    change = sign * load * route.slope + route.hops * load * excess(load + FREE_WEIGHT // 2) // 3
    change = HOP * change // (HOP_WEIGHT * HOP_WEIGHT * (_SHARED_PATH if is_same_root else 1))
    listening = price(max(0, status.weight + sign * (load + CHILD_WEIGHT) // 2))
    return max(0, route.cost + change) + listening * CHILD_WEIGHT // load


def possible_helpers(good: list[Neighbour], parent: Neighbour, bits: list[int]) -> list[Neighbour]:
    """Return those of the `good` neighbours that hear this sensor and are in touch with a parent."""
    return [
        each
        for each in good
        if each is not parent
        and each.lists(bits)
        and each.lists(parent.bits)
        and parent.lists(each.bits)
        and each.status is not None
        and not each.is_base()
        and each.recruits < _MOST_RECRUITS
    ]


def choose_helpers(possible: list[Neighbour], present: list[int], load: int, draw: int) -> list[int]:
    """Return the ids of the best helpers: well heard and not busy. Those that stay keep their seats.

    `draw` is random, so that a busy helper's wards do not all leave it at once.
    """
    scores = []
    for each in possible:
        busy = MAX_BUSY if each.status is None else each.status.busy
        score = min(each.inbound(), SOUND_PRR) - _BUSY_PENALTY * busy * busy
        score += _LOYALTY + draw % _LOYALTY if each.node in present else 0
        scores.append((-score, each.node))
    wanted = len([least for least in _HELPER_LOADS[:MAX_HELPERS] if load >= least])
    chosen = [node for _, node in sorted(scores)[:wanted]]
    new = [node for node in chosen if node not in present]
    seated = [node if node in chosen else new.pop(0) if new else -1 for node in present]
    return [node for node in seated if node >= 0] + new
