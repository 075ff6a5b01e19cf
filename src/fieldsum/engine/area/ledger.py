"""The deliveries of one area, in the order in which they came, and the recipes to decode them."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace

from fieldsum.engine.area.decoding import decode
from fieldsum.engine.packing import pack, unpack
from fieldsum.planner.plan import Plan
from fieldsum.protocol.backhaul import Delivery, Orders
from fieldsum.protocol.sums import MAX_AGE
from fieldsum.recovery.equations import Equations
from fieldsum.site import Site


class Ledger:
    """Order matters: where two sums overlap the earlier one wins, so late data only ever adds."""

    def __init__(self, site: Site, plan: Plan, area: int) -> None:
        self._site, self._plan = site, plan
        self._rounds: dict[int, dict[Delivery, tuple[int, bytes]]] = defaultdict(dict)
        """Each with its place in the order of arrival, and its bytes for every checkpoint."""
        self._arrivals = 0
        self._recipes = Orders(area)
        self.closed_round: dict[int, int] = {}
        """For each base, the last round that it has closed for this area."""
        self._closings: dict[int, list[int]] = defaultdict(list)
        """For each base, the rounds that it has said are closed, and that are not yet believed."""

    def add(self, delivery: Delivery) -> bool:
        """False if it is here already, as when a base sends again after a lost confirmation."""
        if delivery in self._rounds[delivery.round]:
            return False
        self._rounds[delivery.round][delivery] = self._arrivals, delivery.encode()
        self._arrivals += 1
        if delivery.closes_round:
            # A base that closes an earlier round after a later one has had its clock put right.
            earlier = [r for r in self._closings[delivery.base] if r < delivery.round]
            self._closings[delivery.base] = [*earlier, delivery.round]
        return True

    def believe_closings(self, present_round: int) -> None:
        """Not of rounds to come: a base with a wrong clock would have them all close empty."""
        for base, rounds in self._closings.items():
            if begun := [round_ for round_ in rounds if round_ <= present_round]:
                self.closed_round[base] = max(self.closed_round.get(base, -1), *begun)
                del rounds[: len(begun)]

    def learn(self, orders: Orders) -> None:
        """Keep these recipes for as long as the deliveries, which is longer than orders do."""
        recipes = {
            (recipe.branch, recipe.version, recipe.from_round): recipe
            for recipe in (*self._recipes.recipes, *orders.recipes)
        }
        self._recipes = replace(orders, recipes=tuple(recipes.values()))

    def heard_in(self, round_: int) -> Iterable[Delivery]:
        return self._rounds.get(round_, {})

    def sums_heard_in(self, round_: int) -> dict[int, dict[str, Equations]]:
        """By the round in which they were made."""
        return decode(self._site, self._plan, self._recipes, self.heard_in(round_))

    def equations(self, round_: int) -> dict[str, Equations]:
        """All that is known of one round, stranded sums included."""
        deliveries = self._in_order(range(round_, round_ + MAX_AGE + 1))
        return decode(self._site, self._plan, self._recipes, deliveries, round_).get(round_, {})

    def has_any_after(self, round_: int) -> bool:
        return any(self.heard_in(round_ + age) for age in range(1, MAX_AGE + 1))

    def forget_before(self, round_: int) -> None:
        for old in [old for old in self._rounds if old < round_]:
            del self._rounds[old]
        needed = tuple(recipe for recipe in self._recipes.recipes if recipe.until_round > round_)
        self._recipes = replace(self._recipes, recipes=needed)

    def dump(self) -> bytes:
        arrivals = sorted(each for heard in self._rounds.values() for each in heard.values())
        deliveries = (data for _, data in arrivals)
        return pack(list(self.closed_round.items()), [self._recipes.encode(), *deliveries])

    def load(self, data: bytes) -> None:
        closed, (recipes, *deliveries) = unpack(data)
        self.closed_round, self._recipes = dict(closed), Orders.decode(recipes)
        for delivery in deliveries:
            self.add(Delivery.decode(delivery))

    def _in_order(self, rounds: Iterable[int]) -> list[Delivery]:
        arrival = {d: n for round_ in rounds for d, n in self._rounds.get(round_, {}).items()}
        return sorted(arrival, key=arrival.__getitem__)
