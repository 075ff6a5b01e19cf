"""A base on a stock gateway: against an independent codec, and a model of the forwarder."""

import asyncio
import json
import time
from contextlib import closing, suppress
from functools import partial

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from pamoja.gateway import Packet, PacketKind, Rxpk, Stat, encode, parse
from pamoja.lora import link

from fieldsum.clock import Clock
from fieldsum.config import Gateway
from fieldsum.planner.install import make_plan
from fieldsum.protocol.hardware import COMPUTE_US, Send
from fieldsum.sim import field
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.network import Network
from fieldsum.station.gateway.datagrams import DatagramError, airtime_us, decode, encode_downlink
from fieldsum.station.gateway.endpoint import GatewayEndpoint
from fieldsum.station.journal import JournalError
from tests.docs import ROOT
from tests.sim.bench import Scripted, talk, us
from tests.station.forwarder import EUI, GATEWAY, LORA, Forwarder
from tests.store.running import until


class Echo(Scripted):
    """Answers each frame as soon as a base may."""

    def hear(self, now_us, started_us, frame, snr_db):
        super().hear(now_us, started_us, frame, snr_db)
        return self._step(Send(3, frame, now_us + COMPUTE_US))


def uplinks(forwarder, times_s):
    """Frames that name the microsecond at which they ended."""
    for ended_us in map(us, times_s):
        forwarder.hear(ended_us, ended_us - LORA.airtime_us(8), ended_us.to_bytes(8), 0)
    forwarder.run_until(forwarder.now_us + us(1))


def echo_errors_us(sent):
    return np.array([send.at_us - COMPUTE_US - int.from_bytes(send.frame) for send in sent])


@pytest.mark.parametrize("factor", range(7, 13))
def test_airtime_agrees_with_an_independent_formula(factor):
    ours = [airtime_us(Gateway(spreading_factor=factor), size) for size in range(1, 256)]
    assert ours == [link(factor, 125_000).airtime_us(size) for size in range(1, 256)]


def test_a_downlink_is_one_that_a_sensor_can_hear():
    packet = parse(encode_downlink(0x1234, GATEWAY, 5, b"\xff\x00sums", 2**32 - 1))
    txpk, lora = packet.transmit, packet.transmit.link
    assert (packet.kind, bytes(txpk.payload)) == (PacketKind.PULL_RESP, b"\xff\x00sums")
    assert (txpk.frequency_hz, txpk.timestamp_us, txpk.power_dbm) == (868_100_000, 2**32 - 1, 14)
    assert not (txpk.immediate or txpk.invert_polarity or txpk.without_crc)
    assert (lora.spreading_factor, lora.bandwidth_hz, lora.coding_rate_denominator) == (7, 125e3, 5)


def test_only_whole_frames_of_the_sites_modulation_are_heard():
    packets = [
        Rxpk(868_100_000, b"ours", link=LORA, timestamp_us=1),
        Rxpk(868_100_000, b"torn", link=LORA, timestamp_us=2, crc="Failed"),
        Rxpk(868_100_000, b"slow", link=link(12, 125_000), timestamp_us=3),
        Rxpk(868_800_000, b"fsk", bitrate_bps=50_000, timestamp_us=4),
    ]
    push = Packet(PacketKind.PUSH_DATA, 9, gateway=EUI, packets=packets, status=Stat())
    heard = [(uplink.tmst, uplink.frame) for uplink in decode(encode(push), GATEWAY).uplinks]
    assert heard == [(1, b"ours"), (2, None), (3, None), (4, None)]


def test_the_base_is_given_the_gateways_snr_in_whole_db():
    node = Echo()
    forwarder = Forwarder(lambda: node)
    for second, snr_db in enumerate([-7.75, 0.25, 9.75], 5):
        forwarder.hear(us(second), us(second) - LORA.airtime_us(4), b"sums", snr_db)
    forwarder.run_until(us(9))
    assert node.snrs_db == [-8, 0, 10]


KEYS = st.sampled_from(
    ["rxpk", "txpk_ack", "error", "tmst", "tmms", "time", "stat", "datr", "data", "lsnr"]
)
JSON = st.recursive(
    st.sampled_from([None, 1, float("inf"), "SF7BW125", "a", "2027-03-01"]),
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(KEYS, inner),
)


@given(st.integers(0, 6), st.binary() | JSON.map(lambda body: json.dumps(body).encode()))
def test_rubbish_is_refused_in_words(kind, body):
    with suppress(DatagramError):
        decode(bytes([2, 0, 0, kind]) + bytes(8) + body, GATEWAY)


def test_the_shipped_gateway_configuration_has_the_bases_frequencies():
    radios = json.loads((ROOT / "deploy/gateway-eu868.json").read_text())["SX130x_conf"]
    channels = [radios[f"chan_multiSF_{number}"] for number in range(8)]
    tuned_hz = [radios[f"radio_{each['radio']}"]["freq"] + each["if"] for each in channels]
    assert tuple(hz / 1e6 for hz in tuned_hz) == GATEWAY.frequencies_mhz


@pytest.mark.parametrize(("has_gps", "limit_us"), [(True, 5), (False, 1000)])
def test_times_hold_across_wraps_of_a_drifting_counter(has_gps, limit_us):
    node = Echo()
    forwarder = Forwarder(lambda: node, has_gps=has_gps)
    ends_s = np.add.outer(600 * np.arange(18), 3.0 * np.arange(1, 41)).ravel()
    uplinks(forwarder, ends_s)
    assert len(forwarder.sent) == len(ends_s)
    starts_us = np.array([us(at_s) for at_s, _ in node.heard]) + LORA.airtime_us(8)
    assert np.abs(starts_us - 1e6 * ends_s)[240:].max() < limit_us
    assert np.abs(echo_errors_us(forwarder.sent)).max() < 5


def test_a_lost_datagram_is_offered_again_and_no_frame_is_sent_twice():
    node = Echo()
    forwarder = Forwarder(lambda: node, loss=0.2)
    uplinks(forwarder, 10.0 + np.arange(600))
    frames = [send.frame for send in forwarder.sent]
    assert len(set(frames)) == len(frames) > 0.97 * len(node.heard) > 400


def test_a_base_that_has_heard_nothing_still_sends_nearly_on_time():
    forwarder = Forwarder(lambda: talk(3, 10.0))
    forwarder.run_until(us(40))
    assert [send.at_us for send in forwarder.sent] == pytest.approx([1e7, 2e7, 3e7], abs=1000)


def errors_across_a_restart_us(keeps_port):
    """How far each of nine frames missed its time. The gateway restarts after the second."""
    forwarder = Forwarder(lambda: talk(9, 100.0))
    uplinks(forwarder, np.arange(5.0, 50.0))
    forwarder.run_until(us(250))
    forwarder.restart(keeps_port)
    uplinks(forwarder, np.arange(505.0, 550.0))
    forwarder.run_until(us(1000))
    return np.abs([send.at_us for send in forwarder.sent] - us(100) * np.arange(1, 10))


HIDDEN_PORT = pytest.mark.xfail(strict=True, reason="a known limit: see docs/hardware.md")


@pytest.mark.parametrize("keeps_port", [False, pytest.param(True, marks=HIDDEN_PORT)])
def test_frames_stay_on_time_when_a_gateway_restarts(keeps_port):
    assert errors_across_a_restart_us(keeps_port).max() < 2000


def test_a_restart_behind_a_relay_that_hides_the_port_is_seen_at_the_next_uplink():
    errors_us = errors_across_a_restart_us(keeps_port=True)
    assert errors_us[:2].max() < 2000 and errors_us[5:].max() < 2200


def test_the_base_keeps_the_duty_cycle_which_a_forwarder_does_not():
    forwarder = Forwarder(lambda: talk(1000, 3.0, bytes(100)))
    forwarder.run_until(us(3100))
    assert len(forwarder.sent) == 36_000_000 // LORA.airtime_us(100)


def test_a_base_that_cannot_write_its_journal_does_not_answer_and_then_starts_afresh():
    class FullDisk(Echo):
        def hear(self, now_us, started_us, frame, snr_db):
            raise JournalError("no room")

    forwarder = Forwarder(iter([FullDisk(), Echo()]).__next__)
    uplinks(forwarder, [5.0, 5.5, 7.0])
    assert [int.from_bytes(send.frame) for send in forwarder.sent] == [us(7)]


@pytest.mark.parametrize("has_gps", [True, False])
def test_a_network_runs_through_a_gateway_as_well_as_directly(monkeypatch, has_gps):
    workload, rounds = make_workload(example("tiny", sensors=20, bases=1)), 18
    site, [base] = workload.site, workload.site.bases

    def exchanges(through):
        """In the last rounds: the frames that the base heard, and that were heard from it."""
        network = Network(site, workload.world, make_plan(site, workload.queries))
        make_base = network.field._make_base
        network.field._make_base = lambda base: through(lambda: make_base(base))
        network.run_until(rounds * site.round_s)
        logs = network.collect(()).logs[rounds // 2 :]
        return np.sum(
            [[sum(log.received_by == base), sum(log.received_from == base)] for log in logs], 0
        )

    direct = exchanges(lambda make: make())
    monkeypatch.setattr(field, "COMPUTE_US", 0)  # The forwarder has a lead time of its own.
    assert direct.min() > rounds
    assert exchanges(partial(Forwarder, has_gps=has_gps)) == pytest.approx(direct, rel=0.25)


@pytest.mark.parametrize("address", ["127.0.0.1", "192.0.2.1"])
async def test_over_a_socket_only_the_gateways_address_is_answered(address):
    loop, node, received = asyncio.get_running_loop(), Echo(), []
    endpoint = GatewayEndpoint(Gateway(address=address), Clock(time.time()), lambda: node)
    server, _ = await loop.create_datagram_endpoint(lambda: endpoint, ("127.0.0.1", 0))

    class Listener(asyncio.DatagramProtocol):
        def datagram_received(self, data, _):
            received.append(parse(data))

    to = server.get_extra_info("sockname")
    client, _ = await loop.create_datagram_endpoint(Listener, remote_addr=to)

    def is_over():
        rxpk = Rxpk(868_100_000, b"hello", link=LORA, timestamp_us=us(time.time()) % 2**32)
        client.sendto(encode(Packet(PacketKind.PULL_DATA, 1, gateway=EUI)))
        client.sendto(encode(Packet(PacketKind.PUSH_DATA, 2, gateway=EUI, packets=[rxpk])))
        return endpoint._dropped >= 2 or any(packet.transmit for packet in received)

    with closing(server), closing(client):
        await until(is_over)
    if address == "127.0.0.1":
        acks = [(packet.kind, packet.token) for packet in received[:2]]
        assert acks == [(PacketKind.PULL_ACK, 1), (PacketKind.PUSH_ACK, 2)]
        assert {bytes(each.transmit.payload) for each in received if each.transmit} == {b"hello"}
    else:
        assert not received and not node.heard
