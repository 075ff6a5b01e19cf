"""The first tree and the provisioning, on sites of awkward shapes."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from fieldsum.node.neighbours import MAX_NEIGHBOURS
from fieldsum.planner.codec import decode_plan, encode_plan
from fieldsum.planner.install import make_plan
from fieldsum.planner.provisioning import base_setup, provision
from fieldsum.planner.tree import two_way_links
from fieldsum.protocol.frames import MAX_CHILDREN
from fieldsum.protocol.schedule import LAST_SLOT
from fieldsum.site.model import SiteError
from tests.planner.sites import SITES, planned

every_site = pytest.mark.parametrize("name", SITES)


@every_site
def test_the_tree_takes_in_all_who_have_a_path_by_surveyed_links_and_has_no_loop(name):
    site, _, plan = planned(name)
    links = two_way_links(site)
    graph = csr_array((links.prr, (links.src, links.dst)), shape=(site.node_count,) * 2)
    part = connected_components(graph)[1]
    assert ((plan.first_slot >= 0) == np.isin(part, part[list(site.bases)])).all()
    for sensor in np.flatnonzero(plan.first_slot > 0):
        parent = plan.first_parent[sensor]
        assert graph[sensor, parent] > 0
        assert 0 <= plan.first_slot[parent] < plan.first_slot[sensor] <= LAST_SLOT


@every_site
def test_both_ends_of_every_link_are_installed_with_the_same_story(name):
    site, _, plan = planned(name)
    places = {node: provision(site, plan, b"secret", node).place for node in site.sensors.tolist()}
    places = {node: place for node, place in places.items() if place is not None}
    children = {node: place.children for node, place in places.items()}
    children |= {base: base_setup(site, plan, b"secret", base).roots for base in site.bases}
    assert sorted(child[0] for each in children.values() for child in each) == sorted(places)
    for node, listed in children.items():
        place = places.get(node)
        own = (place.slot, place.hops, place.base) if place else (0, 0, node)
        for child, slot, members in listed:
            below = places[child]
            assert (below.parent, below.slot, below.neighbours[0][0]) == (node, slot, node)
            assert (below.parent_slot, below.hops - 1, below.base) == own
            assert members == sorted([child, *(m for each in below.children for m in each[2])])
            assert len(below.neighbours) <= MAX_NEIGHBOURS
        assert node in site.bases or len(listed) <= MAX_CHILDREN


def test_a_round_that_is_too_short_for_the_radio_is_refused():
    with pytest.raises(SiteError, match="rounds of 45 s are too short"):
        make_plan(replace(planned("chain")[0], round_s=45))


def test_a_plan_is_the_same_every_time_and_survives_the_store():
    site, queries, plan = planned("bottleneck")
    assert encode_plan(make_plan(site, queries)) == encode_plan(decode_plan(encode_plan(plan)))


def test_a_spare_unit_has_its_own_key_and_no_place_and_the_base_knows_that_key():
    site, _, plan = planned("chain")
    spare = provision(site, plan, b"secret", 3, is_replacement=True)
    base = base_setup(site, plan, b"secret", site.bases[0])
    assert spare.place is None
    assert spare.key == base.key_of(3) != base.key_of(4)
    assert base.channels_of(3) == sum(1 << channel for channel in spare.channels)
    assert base.channels_of(site.node_count) is None
