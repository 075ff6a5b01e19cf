"""Strangers, replayed frames, noise, and a stolen sensor that signs whatever it likes."""

import random
from dataclasses import replace

import pytest

from benchmarks.swarm import checks
from benchmarks.swarm.worlds import RADIO
from fieldsum.protocol import frames
from fieldsum.protocol.keys import TAG_BYTES, Signer
from fieldsum.protocol.schedule import RENDEZVOUS
from fieldsum.sim.firmware import make_sensor
from tests.node.plot import Plot, chain, ladder


def test_a_stranger_cannot_join_even_with_a_real_sensors_id_and_place():
    def firmware(site, plan, secret, sensor, *rest):
        return make_sensor(site, plan, b"a guess" if sensor == 2 else secret, sensor, *rest)

    plot = Plot(ladder(2), firmware=firmware)
    plot.run(18)
    assert plot.run(6).all(axis=0).tolist() == [True, True, False, True]
    assert not plot.heard[:, 2].any()
    assert 2 not in {*plot.parents(), *plot.parents().values()}


def swap(plot, sender, receiver, frame):
    """Put `frame` in the place of the next message between two nodes."""
    waiting = [frame]

    def is_lost(sent, to):
        is_message = frames.kind_of(sent.frame) == frames.DATA
        if waiting and is_message and (sent.sender, to) == (sender, receiver):
            sent.frame = waiting.pop()
        return False

    plot.is_lost = is_lost


def test_a_message_from_an_earlier_round_is_refused_and_the_real_one_gets_through():
    plot = Plot(chain(3))
    plot.run(5)
    swap(plot, 1, 2, plot.frames([frames.DATA], 1, 2, since_round=4)[0].frame)
    assert plot.run(3).all()
    plot.check()


def test_an_old_beacon_does_not_set_a_clock_back():
    plot = Plot(chain(2))
    plot.run(5)
    swap(plot, 2, 1, plot.frames([frames.BEACON], 2, 1)[0].frame)
    assert plot.run(3).all()
    assert plot.clock_error_s(1) < 0.05


def test_a_beacon_that_is_replayed_later_in_its_own_round_does_not_set_a_clock_back():
    plot = Plot(chain(2))
    plot.run(5)
    plot.field.run_until(5.2 * plot.site.round_s)
    swap(plot, 2, 1, plot.frames([frames.BEACON], 2, 1, since_round=5)[0].frame)
    assert plot.run(3).all()
    assert plot.clock_error_s(1) < 0.05


def test_a_sensor_that_is_given_an_old_time_as_it_starts_still_finds_the_true_one():
    plot = Plot(chain(2))
    plot.run(12)
    plot.fault("restart", 1, rounds=0.001)
    old = plot.frames([frames.BEACON], 2, 1)[0]
    for at_s in range(12 * 600 + 2, 12 * 600 + 15):
        plot.field.receive(at_s, at_s + 0.06, 2, RENDEZVOUS, old.frame)
    plot.field.run_until(12 * 600 + 16)
    assert plot.clock_error_s(1) > 3600
    plot.run(36)
    assert plot.run(6).all()


def test_a_sensor_that_starts_with_a_delayed_beacon_still_finds_the_true_time():
    plot = Plot(chain(2))
    plot.run(12)
    plot.field.run_until(12.2 * 600)
    [late] = plot.frames([frames.BEACON], 2, 1, since_round=12)
    plot.fault("restart", 1, rounds=0.001)
    plot.field.receive(12.2 * 600 + 3, 12.2 * 600 + 3.06, 2, RENDEZVOUS, late.frame)
    plot.field.run_until(12.2 * 600 + 4)
    assert 10 < plot.clock_error_s(1) < 600
    plot.run(36)
    assert plot.run(6).all()


def test_an_old_join_request_is_not_answered():
    plot = Plot(chain(1), surveyed=[])
    plot.run(12)
    old = plot.frames([frames.JOIN], 0, 1)[-1]
    plot.fault("death", 0)
    plot.run(12)
    at_s = plot.field.now_s + old.start_s % plot.site.round_s
    plot.field.receive(at_s, at_s + old.end_s - old.start_s, 0, old.frequency, old.frame)
    plot.run(1)
    assert plot.frames([frames.JOIN], 0, 1, since_round=24)
    assert not plot.node(1).children.all


def test_a_flood_of_replayed_solicitations_silences_nobody_and_breaks_no_limit():
    """A solicitation's tag can hold no round, so it is the one frame that can be replayed."""
    plot = Plot(chain(3))
    plot.fault("restart", 2, rounds=0.1)
    plot.run(8)
    [old, *_] = plot.frames([frames.SOLICITATION], 2, 3)
    for at_s in range(8 * 600, 20 * 600, 5):
        plot.field.receive(at_s + 0.5, at_s + 0.54, 2, old.frequency, old.frame)
    assert plot.run(12).mean() > 0.9
    assert not sum(len(log.withheld_by) for log in plot.logs)
    plot.check()


def mangle(rng, body, longest):
    """Flip bits, cut the end off, or write a run of zeros, ones or noise over it."""
    data, at = bytearray(body), rng.randrange(len(body))
    how, length = rng.randrange(6), rng.randint(1, rng.choice([4, longest]))
    if how < 2:
        for _ in range(1 + 3 * how):
            data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    elif how == 2:
        del data[at + 1 :]
    else:
        data[at : at + length] = [bytes(length), b"\xff" * length, rng.randbytes(length)][how - 3]
        data += rng.randbytes(rng.choice([0, 20]))
    return bytes(data[:longest])


@pytest.mark.parametrize("seed", range(3))
def test_damaged_frames_are_as_good_as_lost(seed):
    plot, rng = Plot(ladder(4), seed=seed), random.Random(seed)

    def damage(sent, receiver):
        sent.frame = mangle(rng, sent.frame, 127) if rng.random() < 0.1 else sent.frame
        return False

    plot.is_lost = damage
    plot.fault("restart", 3, rounds=1)
    assert plot.run(40).mean() > 0.8
    plot.check()


class Liar(Signer):
    def __init__(self, key, rng, longest):
        super().__init__(key)
        self.unseal = Signer(key).unseal
        self._rng, self._longest = rng, longest

    def seal(self, round_, sender, context, body):
        lie = mangle(self._rng, body, self._longest) if self._rng.random() < 0.3 else body
        return super().seal(round_, sender, context, lie)


def run_with_liars(seed):
    rng = random.Random(seed)
    radio = replace(RADIO, max_frame_bytes=rng.choice([32, 127]))

    def firmware(*arguments):
        sensor = make_sensor(*arguments)
        if sensor.mac.node % 2:
            longest = radio.max_frame_bytes - TAG_BYTES
            sensor.mac.signer = Liar(sensor.mac.settings.network_key, rng, longest)
        return sensor

    surveyed = rng.choice([None, None, []])
    plot = Plot(ladder(6), surveyed=surveyed, seed=seed, site={"radio": radio}, firmware=firmware)
    for sensor in range(0, 12, 3):
        plot.fault("restart", sensor, rounds=rng.uniform(0, 30))
    plot.field.run_until(60 * plot.site.round_s)
    checks.readings_are_true(plot.site, plot.world, plot.deliveries)
    checks.messages_are_even(plot.site, plot.world, plot.logs)


@pytest.mark.parametrize("seed", range(8))
def test_signed_nonsense_crashes_nothing_and_changes_no_reading(seed):
    run_with_liars(seed)
