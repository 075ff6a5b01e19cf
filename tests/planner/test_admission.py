"""Whether a new query is accepted, loosened or refused."""

import pytest

from fieldsum.planner.forecast.admission import explain
from fieldsum.planner.forecast.outlook import battery_years
from fieldsum.planner.install import make_plan
from fieldsum.query.language import parse
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example

# Its cells cut through the sums that were installed, so a tight error needs more of them.
FINE_MAP = "SELECT MAP(moisture, 1 KM) FROM sensors ERROR WITHIN {}"


class Network:
    def __init__(self):
        workload = make_workload(example("small", rounds=1))
        self.site, self.standing = workload.site, [q for q in workload.queries if q.is_active(0)]
        self.plan = make_plan(self.site, self.standing)
        self.years = battery_years(self.site, self.plan, self.standing)

    def explain(self, sql, required_years):
        asked = parse(sql, self.site).queries
        return asked, explain(self.site, self.plan, self.standing, asked, required_years)


@pytest.fixture(scope="module")
def network():
    return Network()


def test_a_query_that_the_batteries_can_afford_is_accepted_as_asked_and_told_its_cost(network):
    asked, reply = network.explain(FINE_MAP.format(2), required_years=0.1)
    assert (reply.verdict, reply.queries) == ("accepted", asked)
    assert reply.battery_years_after < reply.battery_years_before == network.years
    assert f"to {reply.battery_years_after:.2f} years" in reply.reason


def test_one_that_they_cannot_is_accepted_at_a_stated_looser_error(network):
    _, reply = network.explain(FINE_MAP.format(2), required_years=network.years)
    assert reply.verdict == "loosened"
    assert reply.queries[0].max_error == reply.max_error > 2
    assert f"ERROR WITHIN {reply.max_error:g}" in reply.reason
    kept = battery_years(network.site, network.plan, [*network.standing, *reply.queries])
    assert kept == reply.battery_years_after >= network.years


def test_it_is_refused_if_no_looser_error_helps(network):
    _, reply = network.explain(FINE_MAP.format(0.01), required_years=network.years)
    assert reply.verdict == "refused"
    assert reply.battery_years_after < reply.battery_years_required


def test_a_network_short_of_its_life_still_takes_what_costs_nothing(network):
    sql = "SELECT AVG(moisture) FROM sensors GROUP BY basin ERROR WITHIN 2"
    _, reply = network.explain(sql, required_years=100)
    assert (reply.verdict, reply.members) == ("accepted", network.site.sensor_count)


def test_a_query_that_is_unlikely_to_be_met_is_warned(network):
    _, reply = network.explain("SELECT MAX(moisture) FROM sensors ERROR WITHIN 0.1", 0.1)
    assert reply.expected_bound > reply.max_error
    assert "expect degraded answers" in reply.reason
