"""Sums go where weather has blurred the field, and are taken back for nothing."""

from dataclasses import replace

import numpy as np
import pytest

from fieldsum.planner.install import make_plan
from fieldsum.planner.steering import LEASE_ROUNDS, STORM_DETAIL, STORM_ROUNDS, Situation, steer
from fieldsum.protocol.backhaul import Orders
from fieldsum.protocol.recipe import FIRST_ROUNDS
from fieldsum.protocol.sums import MAX_AGE
from fieldsum.query.model import Query
from tests.planner.sites import generated


class Area:
    def __init__(self):
        self.site, queries = generated("small", bases=1, sensors=150)
        self.plan = make_plan(self.site, queries)
        self.orders = Orders(self.site.bases[0])
        self.sensors = self.plan.areas[self.orders.area]
        self.branch = max(self.plan.branches.values(), key=lambda branch: len(branch.sensors))

    def west_half(self) -> tuple[float, float, float, float]:
        return -1e9, -1e9, float(np.median(self.site.x_m[list(self.branch.sensors)])), 1e9

    def close(self, round_: int, blurred: bool) -> bool:
        """Whether an order was given."""
        bound = np.where(blurred & np.isin(self.sensors, self.branch.sensors), 6.0, 1.0)
        situation = Situation(round_, round_, [], set(), {"moisture": (0 * bound, bound)})
        before, self.orders = self.orders, steer(self.site, self.plan, self.orders, situation)
        return self.orders is not before


@pytest.fixture
def area():
    return Area()


def test_one_order_serves_a_storm_and_lapses_by_itself(area):
    given = [round_ for round_ in range(20, 120) if area.close(round_, 40 <= round_ < 55)]

    assert given == [40]
    (lease,) = area.orders.recipes
    assert (lease.branch, lease.until_round) == (area.branch.number, 40 + STORM_ROUNDS)
    assert [mix.detail for mix in lease.mixes] == [STORM_DETAIL, area.branch.recipe.mixes[1].detail]


def test_a_storm_that_goes_on_has_its_lease_renewed_before_it_ends(area):
    given = [round_ for round_ in range(40, 80) if area.close(round_, blurred=True)]
    assert len(given) == 2
    assert given[1] < 40 + STORM_ROUNDS


def test_the_first_rounds_need_no_order(area):
    assert not any(area.close(round_, blurred=True) for round_ in range(FIRST_ROUNDS))


def test_no_order_is_given_that_the_radio_could_not_carry(area):
    area.plan = replace(area.plan, air=replace(area.plan.air, max_frame_bytes=32))
    assert not area.close(100_000, blurred=True)


def test_an_engine_that_has_forgotten_a_lease_replaces_it_under_another_number(area):
    area.close(40, blurred=True)
    (forgotten,) = area.orders.recipes
    for round_ in range(41, forgotten.from_round + LEASE_ROUNDS + MAX_AGE):
        situation = Situation(round_, round_, [], set(), {}, strange={area.branch.number})
        (fresh,) = steer(area.site, area.plan, Orders(area.orders.area), situation).recipes
        assert fresh.version != forgotten.version


def test_cuts_for_one_of_the_first_queries_lapse_with_the_weather(area):
    box = Query(name="q", aggregate="mean", channel="moisture", max_error=1, box=area.west_half())
    given = []
    for round_ in range(40, 400):
        situation = Situation(round_, round_, [box], {"q"} if round_ == 40 else set(), {})
        before, area.orders = area.orders, steer(area.site, area.plan, area.orders, situation)
        given += [round_] * (area.orders is not before)

    assert given == [40]
    assert {lease.until_round for lease in area.orders.recipes} == {40 + STORM_ROUNDS}
