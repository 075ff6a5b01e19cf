"""What the planner chooses, and why."""

from dataclasses import replace

import numpy as np
import pytest

from fieldsum.errors import FieldsumError
from fieldsum.planner.codec import decode_plan, encode_plan
from fieldsum.planner.forecast.outlook import battery_years, expected_answers, outlook
from fieldsum.planner.forecast.weaknesses import find_weaknesses, sole_dependants
from fieldsum.planner.install import make_plan
from fieldsum.planner.sums.recipes import seat_flags, seat_mask
from fieldsum.planner.trees.links import estimate_links
from fieldsum.protocol.recipe import Tally
from fieldsum.query.members import members
from fieldsum.query.model import Query
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.network import Network
from fieldsum.site import Survey
from tests.planner.sites import grid, line, placed, planned


def with_link(site, src, dst, prr):
    survey = site.survey
    changed = np.where((survey.src == src) & (survey.dst == dst), prr, survey.prr)
    return replace(site, survey=Survey(survey.src, survey.dst, changed))


def test_shrinking_a_noisy_survey_brings_it_nearer_the_truth():
    workload = make_workload(example("small", rounds=1))
    links = estimate_links(workload.site)
    truth, survey = np.zeros((2, workload.site.node_count, workload.site.node_count))
    for table, (src, dst, prr) in ((truth, workload.world.links), (survey, workload.site.survey)):
        table[src, dst] = prr
    pairs = links.child, links.parent
    measured = (survey * survey.T)[pairs] > 0
    errors = [np.abs(guess - truth[pairs])[measured].mean() for guess in (links.up, survey[pairs])]
    assert errors[0] < errors[1]


@pytest.mark.parametrize("weak", [(2, 0), (0, 2)])
@pytest.mark.parametrize("prr", [0.3, 0.0])
def test_a_link_that_is_weak_or_missing_either_way_is_avoided(weak, prr):
    site = with_link(placed([(100, 20), (100, -20), (200, 0)], [(0, 0)]), *weak, prr)
    assert outlook(site, make_plan(site, []), []).parent[2] == 1


def test_no_sensor_has_three_children_and_relays_are_overheard():
    site, queries, plan = planned("delta")
    expected = outlook(site, plan, queries)
    assert np.bincount(expected.parent)[: site.sensor_count].max() == 2
    relays = np.flatnonzero((expected.carried >= 10) & (expected.hops > 2))
    up, _ = estimate_links(site).chances(relays, expected.parent[expected.parent[relays]])
    assert np.mean(up > 0.6) > 0.8


def test_no_branch_is_much_dearer_than_the_rest():
    site, queries, plan = planned("delta")
    years = outlook(site, plan, queries).years
    firsts = [years[list(b.sensors)].min() for b in plan.branches.values() if not b.tree.guest]
    assert min(firsts) > 0.85 * np.median(firsts)


def test_news_can_cross_a_tree_in_one_round_and_no_door_is_shared():
    site, _, plan = planned("five bases")
    for sensor in range(site.sensor_count):
        parts = plan.sensor_kit(sensor, b"test").parts
        doors = [place.door for part in parts for place in (part.place, *part.children)]
        assert len(set(doors)) == len(doors)
        assert all(c.door >= part.place.door + 2 for part in parts for c in part.children)


def test_first_attempts_never_collide_at_a_parent():
    site, queries, plan = planned("delta")
    slot, parent = np.zeros(site.sensor_count), outlook(site, plan, queries).parent
    for layout in plan.layouts[: len(site.bases)]:
        slot[layout.shape.sensors] = layout.slot
    audible = {
        (dst, slot[src], plan.frequency[src], src)
        for src, dst in zip(site.survey.src, site.survey.dst, strict=True)
        if src < site.sensor_count
    }
    wanted = {(parent[s], slot[s], plan.frequency[s]): s for s in range(site.sensor_count)}
    assert not [heard for heard in audible if wanted.get(heard[:3], heard[3]) != heard[3]]


def test_an_exacting_query_shares_no_sum_with_its_outside():
    site = placed(grid(12), [(-100, 0)])
    exact = Query(
        name="q", aggregate="mean", channel="moisture", max_error=0.01, box=(300, 0, 600, 300)
    )
    inside = set(members(site, exact).ids)
    for branch in make_plan(site, [exact]).branches.values():
        sides = {
            (zone, s in inside) for s, zone in zip(branch.sensors, branch.zones[0], strict=True)
        }
        assert len(sides) == len(set(branch.zones[0]))


def test_rounding_never_uses_up_the_error_that_a_large_region_is_allowed():
    site = placed(grid(12), [(-100, 0)])
    tight = Query(name="q", aggregate="mean", channel="moisture", max_error=0.2)
    shift = make_plan(site, [tight]).recipes[0].mixes[0].shift
    assert 2**shift / 2 * site.channel("moisture").step <= tight.max_error


def test_a_regional_count_is_tallied_over_its_own_seats_only():
    site = placed(line(6), [(0, 0)])
    count = Query(name="q", aggregate="count_above", channel="level", threshold=2, max_error=1)
    plan = make_plan(site, [count, replace(count, name="near", box=(150, -1, 450, 1))])
    assert plan.branches[0].recipe.tallies == (Tally(1, 700), Tally(1, 700, 0b1110))
    assert decode_plan(encode_plan(plan)).recipes == plan.recipes


def test_a_set_of_seats_survives_the_round_trip():
    chosen = np.arange(70) % 3 == 0
    assert seat_flags(seat_mask(chosen), 70).tolist() == chosen.tolist()


def test_relays_spare_their_probes_only_as_far_as_coverage_allows():
    site, queries, plan = planned("delta")
    assert any(np.max(branch.samples_every) > 1 for branch in plan.branches.values())
    for query, answer in zip(queries, expected_answers(site, plan, queries), strict=True):
        assert answer.coverage > query.min_coverage
    everyone = [replace(query, min_coverage=1.0) for query in queries]
    assert all(max(b.samples_every[0]) == 1 for b in make_plan(site, everyone).branches.values())


def test_no_probe_rests_where_a_few_missing_readings_would_spoil_an_answer():
    site = placed(line(12), [(0, 0)])
    few = Query(name="q", aggregate="mean", channel="level", max_error=0.4, box=(0, -1, 450, 1))
    assert make_plan(site, [few]).branches[0].samples_every[1][:4] == (1, 1, 1, 1)


def test_a_further_count_costs_battery_and_then_has_a_tight_bound():
    site, queries, plan = planned("delta")
    count = Query(
        name="new", aggregate="count_above", channel="moisture", threshold=33, max_error=9
    )
    assert battery_years(site, plan, [*queries, count]) < battery_years(site, plan, queries)
    assert expected_answers(site, plan, [*queries, count])[-1].bound < 0.05 * site.sensor_count


def test_the_forecast_is_near_what_real_nodes_spend():
    workload = make_workload(example("delta", sensors=300, bases=1, rounds=12))
    site, plan = workload.site, make_plan(workload.site, [])
    network = Network(site, workload.world, plan)
    network.run_until(12 * site.round_s + 1)
    spent_mc = np.mean([log.charge_mc(site) for log in network.collect([]).logs], axis=0)
    years = site.battery_mah * site.round_s / spent_mc / 8766
    assert np.median(years / outlook(site, plan, []).years) == pytest.approx(1, abs=0.1)


def test_a_lone_bridge_and_an_island_are_found():
    site = placed(line(2) + grid(3, west=300) + [(9000, 0)], [(0, 0)])
    plan = make_plan(site, [])
    assert sole_dependants(site, plan).tolist() == [10, 9, *[0] * 9, -1]
    island, bridge, *_ = find_weaknesses(site, plan, outlook(site, plan, []))
    assert (island.nodes, island.is_fatal) == ([11], True)
    assert (bridge.nodes, bridge.is_fatal) == ([0], False)


def test_a_round_too_short_for_the_depth_is_reported():
    site = replace(placed(line(60), [(0, 0)]), round_s=15)
    plan = make_plan(site, [])
    assert "round is too short" in find_weaknesses(site, plan, outlook(site, plan, []))[0].problem


def test_a_damaged_plan_is_refused():
    with pytest.raises(FieldsumError, match="damaged"):
        decode_plan(encode_plan(planned("chain")[2])[:-40])


def test_links_that_really_are_weak_one_way_are_not_taken_for_a_noisy_survey():
    site = make_workload(example("small", rounds=1)).site
    src, dst, prr = site.survey
    is_weak = np.random.default_rng(1).random(len(prr)) < 0.35
    links = estimate_links(replace(site, survey=Survey(src, dst, np.where(is_weak, prr / 4, prr))))
    assert np.quantile(links.chances(src[is_weak], dst[is_weak])[0], 0.9) < 0.4
