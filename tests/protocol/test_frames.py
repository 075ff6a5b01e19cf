"""Each frame comes back as it was written, and no bytes raise anything but a clear error."""

from contextlib import suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fieldsum.node.objective import HOP
from fieldsum.protocol import frames
from fieldsum.protocol.backhaul import Delivery, Health
from fieldsum.protocol.bitstream import BitReader, BitWriter, MalformedFrameError
from fieldsum.protocol.frames import NO_ROUTE, Beacon, Header, Request, Route, Status
from fieldsum.protocol.health import HealthReport, read_report
from fieldsum.protocol.keys import TAG_BYTES
from fieldsum.protocol.schedule import LAST_SLOT, MAX_FRAGMENTS, hint

IDS = st.integers(0, 2**24 - 1)
SLOTS = st.integers(0, LAST_SLOT)
ROUNDS = st.integers(0, 2**24 - 1)
SHORTEST_BODY_BYTES = 32 - TAG_BYTES


def bits(count):
    return st.integers(0, 2**count - 1)


def plain(value):
    """Return an object's fields, and theirs, so that two can be compared."""
    return {k: plain(v) for k, v in vars(value).items()} if hasattr(value, "__dict__") else value


@st.composite
def routes(draw, round_):
    """Costs, loads and weights are rounded on the air, and so these are chosen not to be."""
    cost, peak, hops = 8 * draw(st.integers(0, NO_ROUTE // 8)), draw(bits(3)), draw(bits(6))
    base, root, age = (draw(bits(n)) for n in (frames.BASE_BITS, frames.ROOT_BITS, 7))
    route = Route(cost, peak, hops, base, root, round_ - age)
    route.is_calibrated = draw(st.booleans())
    return route


@st.composite
def statuses(draw, round_):
    status = Status(draw(routes(round_)), draw(SLOTS), draw(IDS))
    status.frequency, status.weight, status.busy = (draw(bits(3)) for _ in range(3))
    status.has_room, status.feedback = draw(st.booleans()), draw(bits(6))
    return status


@given(st.data(), IDS, ROUNDS, SLOTS, st.booleans())
def test_a_header_comes_back_and_ends_where_it_did(data, parent, round_, slot, has_children):
    header, writer = Header(frames.parent_hint(parent, round_)), BitWriter()
    header.wants_ack, header.next_slot = data.draw(st.booleans()), slot
    header.next_frequency = data.draw(bits(frames.FREQUENCY_BITS)) if slot else 0
    if has_children:
        header.route, header.feedback = data.draw(routes(round_)), data.draw(bits(6))
        header.wanted_slot = data.draw(SLOTS)
        header.acks = data.draw(st.lists(bits(8), max_size=frames.MAX_CHILDREN))
    header.write(writer, round_)
    writer.fixed(0xABCD, 16)
    reader = BitReader(writer.to_bytes())
    assert plain(frames.read_header(reader, round_)) == plain(header)
    assert reader.fixed(16) == 0xABCD


@given(st.integers(0, NO_ROUTE - 1))
def test_a_cost_is_kept_to_half_a_hop_and_a_route_stays_a_route(cost):
    body = Status(Route(cost, 0, 1, 0, 0, 0), 1, 0).encode(frames.UPDATE, 0)
    route = frames.decode_status(body, 0).route
    assert abs(route.cost - cost) < HOP // 2
    assert route.exists()


@given(st.data(), IDS, ROUNDS)
def test_a_beacon_comes_back_and_on_a_short_frame_keeps_its_status(data, sender, round_):
    beacon = Beacon(sender, round_, data.draw(statuses(round_)))
    beacon.heard, beacon.gossip = data.draw(bits(frames.FILTER_BITS)), data.draw(IDS)
    beacon.wards = data.draw(bits(frames.WARD_FILTER_BITS))
    beacon.helpers = data.draw(st.lists(bits(frames.HELPER_BITS), max_size=frames.MAX_HELPERS))
    assert frames.kind_of(beacon.encode(123)) == frames.BEACON
    assert plain(frames.decode_beacon(beacon.encode(123))) == plain(beacon)
    beacon.sender, beacon.status.parent = sender % 12_000, beacon.status.parent % 12_000
    short = beacon.encode(SHORTEST_BODY_BYTES)
    assert len(short) <= SHORTEST_BODY_BYTES
    assert plain(frames.decode_beacon(short).status) == plain(beacon.status)


@given(st.data(), IDS, ROUNDS, st.integers(frames.REFUSED, frames.ALREADY_A_CHILD))
def test_updates_and_answers_come_back(data, node, round_, verdict):
    status = data.draw(statuses(round_))
    assert plain(frames.decode_status(status.encode(frames.UPDATE, round_), round_)) == plain(
        status
    )
    for verdicts, expected in (([(node, verdict)], verdict), ([], -1)):
        got = frames.decode_answer(frames.encode_answer(status, round_, verdicts), node, round_)
        assert (plain(got[0]), got[1]) == (plain(status), expected)


@given(IDS, SLOTS, bits(frames.FREQUENCY_BITS), st.booleans(), st.integers(0, frames.MAX_HELPERS))
def test_requests_come_back(sender, slot, frequency, is_urgent, seat):
    request = Request(sender, slot, frequency)
    request.is_urgent, request.seat, request.seats = is_urgent, seat, seat + 1
    for kind in (frames.JOIN, frames.RECRUIT):
        assert frames.kind_of(request.encode(kind)) == kind
        assert vars(frames.decode_request(request.encode(kind))) == vars(request)


@given(bits(24), bits(48))
def test_solicitations_and_their_answers_come_back(nonce, at_ms):
    assert frames.decode_solicitation(frames.encode_solicitation(nonce)) == nonce
    assert frames.decode_time(frames.encode_time(at_ms)) == at_ms


def test_every_fragment_and_nack_comes_back():
    for count in range(1, MAX_FRAGMENTS + 1):
        for index in range(count):
            body = frames.encode_fragment(index, count, b"chunk")
            assert frames.kind_of(body) == frames.DATA
            assert (*frames.decode_fragment(body), body[1:]) == (index, count, b"chunk")
    for flags in range(16):
        for held in range(256):
            assert frames.decode_nack(frames.encode_nack(flags, held)) == (flags, held)


@given(IDS, ROUNDS, bits(2))
def test_a_child_finds_its_acknowledgement(child, round_, outcome):
    header = Header(0)
    assert header.outcome_for(child, round_) == frames.NOT_A_CHILD
    header.acks = [frames.sensor_ack(child, round_, outcome)]
    assert header.outcome_for(child, round_) == outcome


@given(st.sampled_from([32, 51, 127, 255]), ROUNDS, st.randoms())
def test_each_child_of_a_full_base_finds_its_own_acknowledgement(frame_bytes, round_, rng):
    roots = rng.sample(range(10_000), frames.max_roots(frame_bytes))
    acks = [(root, rng.randrange(4), rng.randrange(64)) for root in roots]
    body = frames.encode_base_acks(round_, acks)
    assert len(body) + TAG_BYTES <= frame_bytes
    assert [(root, *frames.decode_base_ack(body, root, round_)) for root in roots] == acks


def test_two_nodes_share_a_hint_no_more_often_than_by_chance():
    clashes = sum(hint(7, round_, 7) == hint(135, round_, 7) for round_ in range(12_800))
    assert 60 < clashes < 140


@pytest.mark.parametrize("name", [name for name in vars(frames) if name.startswith("decode_")])
@given(body=st.binary(min_size=1, max_size=40))
def test_any_bytes_decode_or_give_a_clear_error(name, body):
    decode = getattr(frames, name)
    with suppress(MalformedFrameError):
        decode(body, *[7] * (decode.__code__.co_argcount - 1))


@given(IDS, st.integers(0, 10**8), st.integers(-50, 90), st.integers(0, 9999), st.integers(10, 160))
def test_a_health_report_comes_back(parent, used_mc, celsius, restarts, etx_tenths):
    report, writer = HealthReport(8, parent, used_mc, celsius, restarts, etx_tenths), BitWriter()
    report.write(writer, [3, 8, 9])
    got = read_report(BitReader(writer.to_bytes()), [3, 8, 9])
    assert 0.998 * used_mc <= got.used_mc <= used_mc
    assert vars(got) | {"used_mc": used_mc} == vars(report)


@pytest.mark.parametrize("name", ["parent", "used_mc", "celsius", "restarts", "etx_tenths"])
def test_a_report_with_a_huge_number_cannot_stop_a_base_from_writing_its_journal(name):
    report, writer = HealthReport(8, 1, 1, 1, 1, 10), BitWriter()
    setattr(report, name, 2**38)
    report.write(writer, [8])
    with suppress(MalformedFrameError):
        fields = vars(read_report(BitReader(writer.to_bytes()), [8])).values()
        health = Health(*list(fields)[: len(Health._fields)])
        Delivery(0, 0, 0, health=(health,)).encode()


def test_a_golomb_order_from_the_air_is_refused_before_anything_is_built():
    with pytest.raises(MalformedFrameError):
        BitReader(b"\xff" * 8).golomb(2**62)
