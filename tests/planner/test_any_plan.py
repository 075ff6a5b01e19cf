"""What nodes and the engine rely on, whatever the site."""

from collections import Counter, defaultdict

import numpy as np
import pytest

from fieldsum.planner.codec import decode_plan, encode_plan
from fieldsum.planner.forecast.outlook import expected_answers, outlook
from fieldsum.planner.forecast.weaknesses import find_weaknesses
from fieldsum.planner.install import make_plan
from fieldsum.protocol.plan import MAX_CHILDREN
from fieldsum.protocol.recipe import MAX_ZONES
from tests.planner.sites import SITES, planned

SECRET = b"test"
pytestmark = pytest.mark.filterwarnings("error")


@pytest.fixture(scope="module", params=SITES)
def case(request):
    return planned(request.param)


@pytest.fixture(scope="module")
def parts(case):
    """By tree, then sensor."""
    site, _, plan = case
    parts = defaultdict(dict)
    for sensor in range(site.sensor_count):
        for part in plan.sensor_kit(sensor, SECRET).parts:
            parts[part.tree.number][sensor] = part
    return parts


def path(tree, sensor):
    """From a sensor up to its root."""
    yield tree[sensor]
    while tree[sensor].parent:
        sensor = tree[sensor].parent.node
        yield tree[sensor]


def test_every_sensor_has_one_seat_at_home_and_one_in_its_refuge(case):
    site, _, plan = case
    assert sorted(np.concatenate(list(plan.areas.values()))) == list(range(site.sensor_count))
    for area, sensors in plan.areas.items():
        for tree in filter(None, (plan.home(area), plan.refuge(area))):
            branches = [b for b in plan.branches.values() if (b.area, b.tree) == (area, tree)]
            assert sorted(s for branch in branches for s in branch.sensors) == list(sensors)


def test_parents_and_children_agree_and_can_check_each_others_frames(case, parts):
    plan = case[2]
    for number, tree in parts.items():
        base = plan.base_kit(plan.trees[number].base, SECRET)
        roots = next(part for part in base.parts if part.tree.number == number).children
        for sensor, part in tree.items():
            above = plan.sensor_kit(part.parent.node, SECRET) if part.parent else base
            own = plan.sensor_kit(sensor, SECRET)
            assert part.place in (tree[above.node].children if part.parent else roots)
            assert len(part.children) <= MAX_CHILDREN
            assert own.keys[sensor] == above.keys[sensor]
            assert own.keys[above.node] == above.keys[above.node]


def test_a_hosts_sensors_never_depend_on_its_guests(case, parts):
    plan = case[2]
    for tree in parts.values():
        for sensor, part in tree.items():
            if part.parent and plan.area_of[sensor] == part.tree.base:
                assert plan.area_of[part.parent.node] == part.tree.base


def test_a_subtree_is_one_run_of_seats_in_each_branch(parts):
    for tree in parts.values():
        seats = defaultdict(list)
        for sensor, part in tree.items():
            for relay in path(tree, sensor):
                seats[relay.place.node, part.place.branch].append(part.place.seat)
        assert all(max(run) - min(run) + 1 == len(run) for run in seats.values())


def test_a_child_sends_before_its_parent_and_out_of_phase_with_its_family(parts):
    for tree in parts.values():
        timing = next(iter(tree.values())).tree
        roots = [part.place.slot for part in tree.values() if part.parent is None]
        assert len({slot % timing.base_period for slot in roots}) == len(roots)
        assert max(roots) + (timing.base_attempts - 1) * timing.base_period < timing.closing
        for part in tree.values():
            family = (part.place, *part.children)
            assert all(0 <= child.slot < part.place.slot for child in part.children)
            assert len({place.slot % timing.period for place in family}) == len(family)
            if part.parent:
                assert part.place.slot + (timing.attempts - 1) * timing.period < timing.closing


def test_doors_open_after_closing_and_before_the_next_round(case, parts):
    air = case[2].air
    for part in (part for tree in parts.values() for part in tree.values()):
        assert part.tree.closing < part.place.door < air.round_s / air.tick_s - 1


def test_a_sensor_may_round_exactly_the_zones_that_it_holds_all_of(parts):
    for tree in parts.values():
        held, size = Counter(), {}
        for sensor, part in tree.items():
            for channel, zone in enumerate(part.zones):
                if zone:
                    assert zone.number < MAX_ZONES
                    name = part.place.branch, channel, zone.number
                    size[name] = zone.size
                    held.update((relay.place.node, name) for relay in path(tree, sensor))
        whole = {(node, name) for (node, name), count in held.items() if count == size[name]}
        assert whole == {(node, name) for node, part in tree.items() for name in part.completes}


def test_a_sensor_has_a_zone_for_exactly_the_probes_it_carries(case, parts):
    site = case[0]
    for sensor, part in (pair for tree in parts.values() for pair in tree.items()):
        carried = [site.carries[channel.name][sensor] for channel in site.channels]
        assert [zone is not None for zone in part.zones] == carried


def test_a_plan_is_the_same_when_made_again_or_read_back(case):
    site, queries, plan = case
    stored = decode_plan(encode_plan(make_plan(site, queries)))
    assert encode_plan(stored) == encode_plan(plan)
    for sensor in range(0, site.sensor_count, 37):
        assert stored.sensor_kit(sensor, SECRET) == plan.sensor_kit(sensor, SECRET)


def test_frames_are_expected_to_fit_and_the_forecast_is_finite(case):
    site, queries, plan = case
    at_home = outlook(site, plan, queries)
    for expected in (at_home, outlook(site, plan, queries, in_refuge=site.bases[:1])):
        assert expected.frame_bytes.max() < site.radio.max_frame_bytes
        assert np.isfinite(expected.years).all()
    assert all(e.bound >= 0 for e in expected_answers(site, plan, queries))
    find_weaknesses(site, plan, at_home)
