"""Second ways for a heavy relay's frame. The plan is made for poor links, and run on good ones."""

from dataclasses import replace

import numpy as np
import pytest

from fieldsum.node.children import ABSENT
from fieldsum.node.gathering import Gathering
from fieldsum.node.route import Route
from fieldsum.node.uplink import MAX_PLEAS
from fieldsum.node.voice import Voice
from fieldsum.protocol import frames
from fieldsum.protocol.frames import Frame
from fieldsum.protocol.notices import Move, Slots
from fieldsum.protocol.plan import SENSOR_DUTY
from fieldsum.protocol.sums import Section, encode_sections
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.workload import Fault
from tests.node.rig import Rig

SETTLED = 4


@pytest.fixture(scope="module")
def workload():
    workload = make_workload(example("one-base", sensors=400, rounds=12, shape="strip"))
    links = workload.world.links
    perfect = links._replace(prr=np.where(links.prr > 0.3, 1.0, 1e-6))
    return replace(workload, world=replace(workload.world, links=perfect, fade_share=0.0))


@pytest.fixture
def rig(workload):
    rig = Rig(workload)
    rig.is_steered = False
    return rig


def parts(rig):
    return [rig.plan.sensor_kit(sensor, b"").parts[0] for sensor in range(rig.site.sensor_count)]


def heaviest_witnessed(rig, is_asked_by_base):
    relays = (part.duty.of for part in parts(rig) if part.duty)
    fit = (relay for relay in relays if (len(rig.path(relay.node)) == 3) == is_asked_by_base)
    return max(fit, key=lambda relay: relay.subtree).node


def below(rig, relay):
    return {sensor for sensor in range(rig.site.sensor_count) if relay in rig.path(sensor)}


@pytest.mark.parametrize("is_asked_by_base", [True, False])
def test_a_witness_carries_a_relay_past_its_dead_parent_at_once(rig, is_asked_by_base):
    relay = heaviest_witnessed(rig, is_asked_by_base)
    parent, grandparent = rig.path(relay)[1:3]
    rig.run(SETTLED).drop(lambda _, sender, receiver: (sender, receiver) == (relay, grandparent))
    rig.network.field.add_fault(Fault("death", SETTLED * rig.site.round_s, (parent,)))
    rig.run(2).check_every_sum()
    for round_ in (SETTLED, SETTLED + 1):
        assert below(rig, relay) & rig.heard(SETTLED - 1) <= rig.heard(round_, in_time=True)


def test_a_witness_is_silent_while_all_is_well(rig):
    sent = np.bincount(rig.run(SETTLED + 1).logs[SETTLED].sender)
    assert {sent[part.place.node] for part in parts(rig) if part.duty} == {1}


def voice_of(rig, part):
    return Voice(part.place.node, bytes(16), rig.plan.air, SENSOR_DUTY, Move(0, part.tree.number))


def route_of(rig, part):
    return Route(voice_of(rig, part), (part,))


def test_a_relay_that_a_repair_brings_below_a_child_is_overheard_until_it_leaves(rig):
    part, stranger = next(
        (part, place)
        for part in parts(rig)
        for place in part.landmarks
        if part.children and place.subtree >= 32 and place.branch != part.place.branch
    )
    route = route_of(rig, part)
    child = next(iter(route.children))
    child.weight = stranger.subtree
    seats = (1 << stranger.subtree) - 1 << stranger.seat
    route.note_newcomers(child, [Section(stranger.branch, 0, 0, seats)])
    assert [place.is_under(stranger) for place in child.newcomers] == [True]
    child.weight = 1
    route.note_newcomers(child, [Section(part.place.branch, 0, 0, 1 << part.children[0].seat)])
    assert not child.newcomers


def test_a_sensor_moved_to_a_rivals_slot_asks_a_few_times_for_another(rig):
    part = next(part for part in parts(rig) if part.parent and part.rival_slots)
    route, knocked = route_of(rig, part), []
    route.uplink.attach(part.parent, Slots(min(part.rival_slots), part.parent.slot))
    for _ in range(2 * MAX_PLEAS):
        route.hunt(can_find_doors=True)
        knocked += route.reply_ticks
    assert knocked == [part.parent.door + 1] * MAX_PLEAS


@pytest.mark.parametrize(("flags", "is_bridged"), [(frames.ADRIFT, True), (0, False)])
def test_a_long_silent_child_is_bridged_only_if_its_own_child_is_adrift(rig, flags, is_bridged):
    """Otherwise it has another parent, and the same readings would go up by two ways."""
    part = next(part for part in parts(rig) if part.children and all(part.grandchildren.values()))
    voice = voice_of(rig, part)
    children = Route(voice, (part,)).children
    child = next(iter(children))
    child.silent, child.heard_round = ABSENT + 1, 0
    gathering = Gathering(voice, children, part.grandchildren, 5, part.tree.attempts, 1)
    place = part.grandchildren[child.node][0].place
    body = encode_sections([Section(place.branch, 5, 0, 1 << place.seat)], 5)
    gathering.overhear(Frame(frames.SUMS, flags, place.node, child.node & 255, 5, 0, body))
    assert any(each.frame for each in gathering.watches[child.node].grandchildren) == is_bridged
