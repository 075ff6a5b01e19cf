"""What the keys in one sensor allow, and what they do not. See docs/changing-a-site.md."""

from dataclasses import replace

import pytest

from fieldsum.node.aggregator import Aggregator
from fieldsum.planner.install import make_plan
from fieldsum.planner.provisioning import base_setup, provision
from fieldsum.protocol.bitstream import BitReader
from fieldsum.protocol.keys import Signer
from fieldsum.protocol.payload.groups import read_groups, write_groups
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.replay import Replay
from fieldsum.station.decoding import Decoder

SECRET, THIEF, VICTIM, ROUND = b"secret", 3, 4, 5


class Bench:
    """Sensors that hand their payloads straight to the thief, which hands them to the base."""

    def __init__(self, workload):
        site, plan = workload.site, make_plan(workload.site)
        self.installed = {n: provision(site, plan, SECRET, n) for n in (THIEF, VICTIM)}
        self.base = base_setup(site, plan, SECRET, site.bases[0])
        self.grids = self.base.settings.grids

    def aggregator(self, sensor, reading, key_of=None, round_=ROUND):
        key = self.installed[key_of or sensor].key
        aggregator = Aggregator(sensor, key, self.base.settings.seed, self.grids)
        aggregator.begin(round_)
        aggregator.add_own([reading, None])
        return aggregator

    def group(self, *arguments, **options):
        """Return one sensor's group, as anybody in range can read it."""
        ids, writer = self.aggregator(*arguments, **options).encode(1000, is_root=False)
        return read_groups(BitReader(writer.to_bytes()), ids, self.grids, is_root=False)[0]

    def merged(self, own_reading, child):
        """Return the group that the thief's own code makes of its reading and a child's."""
        relay, (ids, writer) = self.aggregator(THIEF, own_reading), self._write([child], False)
        relay.add_child(VICTIM, ids, BitReader(writer))
        ids, payload = relay.encode(1000, is_root=True)
        return read_groups(BitReader(payload.to_bytes()), ids, self.grids, is_root=True)[0]

    def accepted(self, *groups):
        """Return the first channel's intervals that the base takes from these groups."""
        base, (ids, payload) = self.base, self._write(groups, True)
        decoder = Decoder(base.settings.seed, self.grids, base.key_of, base.channels_of)
        readings = decoder.decode(ROUND, THIEF, ids, BitReader(payload), True).readings
        return {
            sensor: range(low, high + 1)
            for each in readings
            if each.channel == 0
            for sensor, low, high in zip(each.ids, each.low, each.high, strict=True)
        }

    def _write(self, groups, is_root):
        ids, writer = write_groups(list(groups), self.grids, is_root)
        return ids, writer.to_bytes()


@pytest.fixture(scope="module")
def tiny():
    return make_workload(example("tiny", bases=1, rounds=6))


@pytest.fixture(scope="module")
def bench(tiny):
    return Bench(tiny)


def test_it_can_give_any_reading_as_its_own_and_pass_on_true_ones(bench):
    accepted = bench.accepted(bench.merged(599, bench.group(VICTIM, 200)))
    assert 599 in accepted[THIEF] and 200 in accepted[VICTIM]


def test_it_cannot_invent_another_sensors_reading(bench):
    assert not bench.accepted(bench.group(VICTIM, 500, key_of=THIEF))


def test_it_cannot_repeat_another_sensors_reading_in_a_later_round(bench):
    assert not bench.accepted(bench.group(VICTIM, 200, round_=ROUND - 1))


def test_it_cannot_alter_coarsen_or_blank_a_reading_that_it_relays(bench):
    altered, coarsened, blanked = (bench.merged(100, bench.group(VICTIM, 200)) for _ in range(3))
    altered.values[0][VICTIM] += 1
    coarsened.coarse.add(VICTIM)
    del blanked.values[0][VICTIM]
    for group in (altered, coarsened, blanked):
        assert not bench.accepted(group)


def test_a_false_tag_loses_the_group_that_it_is_added_into_and_no_other(bench):
    false = bench.group(VICTIM, 500, key_of=THIEF)
    assert not bench.accepted(bench.merged(100, false))
    assert list(bench.accepted(false, bench.group(THIEF, 100))) == [THIEF]


def test_it_can_sign_a_frame_as_any_node_which_a_stranger_cannot(bench):
    base = Signer(bench.base.settings.network_key)
    for key, body in ((bench.installed[THIEF].settings.network_key, b"route"), (bytes(16), None)):
        assert base.unseal(ROUND, VICTIM, 0, Signer(key).seal(ROUND, VICTIM, 0, b"route")) == body


def test_a_revoked_relay_counts_for_nothing_and_its_branch_is_heard_as_before(tiny):
    honest = Replay(tiny)
    relay = max(tiny.site.sensors.tolist(), key=lambda n: len(honest.plan.first_members(n)))
    revoked = Replay(replace(tiny, site=replace(tiny.site, revoked=frozenset({relay}))))
    honest.run()
    revoked.run()
    before, after = (
        {(a.query, a.round): set(a.contributors.ids()) for a in run.engine.stored_answers()}
        for run in (honest, revoked)
    )
    assert set().union(*before.values()) >= set(honest.plan.first_members(relay))
    assert after == {key: contributors - {relay} for key, contributors in before.items()}
