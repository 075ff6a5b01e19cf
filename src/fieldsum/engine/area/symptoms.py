"""What a round's frames show of the branches that sent them, for steering to act on.

See journal/self-describing-sums.md.
"""

from collections.abc import Iterable

from fieldsum.engine.area.decoding import sections_in
from fieldsum.planner.plan import Plan
from fieldsum.protocol.backhaul import Delivery, Orders
from fieldsum.protocol.sums import decode_rolls, decode_sections

CROWDED = 1.4
"""A frame that speaks for this many times its largest branch."""
FULL = 0.75
"""A frame whose sums take this share of the radio's bytes."""


def crowded_branches(plan: Plan, deliveries: Iterable[Delivery]) -> set[int]:
    """Those whose frame has no room to spare, as when repairs have put two branches on one root.

    Sums shed from a frame that arrives with room in it were one relay's bad round, and no more.
    """
    crowded: set[int] = set()
    for delivery in deliveries:
        is_full = len(delivery.payload) > FULL * plan.air.max_frame_bytes
        fresh = [
            s
            for heard, s in sections_in([delivery], decode_sections if is_full else decode_rolls)
            if s.round == heard and s.branch in plan.branches
        ]
        planned = max((len(plan.branches[section.branch].sensors) for section in fresh), default=0)
        is_shedding = is_full and any(section.shed for section in fresh)
        if is_shedding or sum(section.weight for section in fresh) > CROWDED * planned:
            crowded.update(section.branch for section in fresh)
    return crowded


def strange_branches(orders: Orders, deliveries: Iterable[Delivery]) -> set[int]:
    """Those in which some sensor follows a recipe that is not among the orders."""
    return {
        section.branch
        for _, section in sections_in(deliveries, decode_rolls)
        for version, _ in section.rolls()
        if version and not orders.lease(section.branch, version, section.round)
    }
