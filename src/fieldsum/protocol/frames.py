"""Encode and decode the body of each kind of frame. docs/wire-format.md gives the layouts.

Most frames do not name their sender: the receiver knows from the schedule whom to expect, and the
tag confirms it. A beacon, a join request and a solicitation may come from anyone, so they do.
"""

from typing import Final

from fieldsum.protocol.bitstream import BitReader, BitWriter, MalformedFrameError, bit_length
from fieldsum.protocol.keys import TAG_BYTES
from fieldsum.protocol.orders import Switch, read_switch
from fieldsum.protocol.schedule import has_beacon, hint

# The first byte. Its low six bits number a data frame's fragments, or hold a NACK's flags.
DATA: Final = 0x00
NACK: Final = 0x40
BEACON: Final = 0x80
UPDATE: Final = 0x81
INVITATION: Final = 0x82
JOIN: Final = 0x83
SOLICITATION: Final = 0x84
TIME: Final = 0x85
ANSWER: Final = 0x86
RECRUIT: Final = 0x87
ORDERS: Final = 0x88

# What became of a join request.
REFUSED: Final = 0
ADOPTED: Final = 1
ALREADY_A_CHILD: Final = 2

WANT_MEMBERS: Final = 1
"""A NACK's flag: the parent lacks the member list that the message refers to."""
WANT_SUMS: Final = 2
"""A NACK's flag: the base could not solve the sums, and wants more."""
WANT_NOTHING: Final = 4
"""A NACK's flag that makes it an ACK, for a child that is unsure whether it is heard."""

# What became of a child's message, as its parent's header says.
HEARD: Final = 0
REPAIRED: Final = 1
MISSED: Final = 2
MEMBERS_UNKNOWN: Final = 3
NOT_A_CHILD: Final = 4

_COST_BITS: Final = 9
_COST_STEP: Final = 8
NO_ROUTE: Final = ((1 << _COST_BITS) - 1) * _COST_STEP
"""The cost of a node that has no route to a base. Every other is less."""
ANY_ROOT: Final = 0
"""In a lost route: the base itself may be gone."""
MAX_HOPS: Final = 63
MAX_AGE: Final = 127
MAX_CHILDREN: Final = 7
MAX_HELPERS: Final = 4
MAX_BUSY: Final = 7
FILTER_BITS: Final = 60
FRAGMENT_OVERHEAD_BYTES: Final = 1 + TAG_BYTES
FREQUENCY_BITS: Final = 3
"""A message is first sent on one of the first eight frequencies."""
WARD_FILTER_BITS: Final = 16
BASE_BITS: Final = 3
ROOT_BITS: Final = 11
HELPER_BITS: Final = 10

_HINT_BITS: Final = 6
_ROOT_HINT_BITS: Final = 9
_JOINER_BITS: Final = 10
_ID_ORDER: Final = 12
_MAX_ID: Final = 1 << 24


def kind_of(frame: bytes) -> int:
    first = frame[0]
    return first if first >= BEACON else first & 0xC0


def _write_scaled(writer: BitWriter, number: int, precision: int) -> None:
    """Write a number as a float: an exponent of 4 bits, and so many bits of mantissa."""
    exponent = max(0, bit_length(number) - precision - 1)
    code = (exponent << precision) + ((number + (1 << exponent >> 1)) >> exponent)
    writer.fixed(min(code, (16 << precision) - 1), 4 + precision)


def _read_scaled(reader: BitReader, precision: int) -> int:
    code = reader.fixed(4 + precision)
    exponent = max(0, (code >> precision) - 1)
    return (code - (exponent << precision)) << exponent


def _read_id(reader: BitReader) -> int:
    node = reader.golomb(_ID_ORDER)
    if node >= _MAX_ID:
        raise MalformedFrameError("an id is too large")
    return node


def _begin(kind: int) -> BitWriter:
    writer = BitWriter()
    writer.fixed(kind, 8)
    return writer


class Route:
    """A node's path to a base, as it tells its children and its neighbours."""

    def __init__(self, cost: int, peak: int, hops: int, base: int, root: int, round_: int) -> None:
        self.cost = cost
        """Of its links: see `node/objective.py`."""
        self.peak = peak
        """The load of its root, the sensor next to the base."""
        self.hops = hops
        self.base = base
        """The low bits of its base's id."""
        self.root = root
        """A hint of its last sensor's id."""
        self.round = round_
        """When the base last vouched for it: the sequence number of DSDV and Babel."""
        self.is_calibrated = False
        """The sender's clock has a rate that traces to a base."""

    def exists(self) -> bool:
        return self.cost < NO_ROUTE

    def shares_root(self, other: "Route") -> bool:
        return self.base == other.base and self.root == other.root

    def write(self, writer: BitWriter, round_: int) -> None:
        writer.fixed(min(self.cost, NO_ROUTE) // _COST_STEP, _COST_BITS)
        _write_scaled(writer, self.peak, 3)
        writer.fixed(self.hops, 6)
        writer.fixed(self.base, BASE_BITS)
        writer.fixed(self.root, ROOT_BITS)
        writer.fixed(max(0, min(MAX_AGE, round_ - self.round)), 7)
        writer.fixed(1 if self.is_calibrated else 0, 1)


def _read_route(reader: BitReader, round_: int) -> Route:
    cost = reader.fixed(_COST_BITS) * _COST_STEP
    peak, hops = _read_scaled(reader, 3), reader.fixed(6)
    base, root = reader.fixed(BASE_BITS), reader.fixed(ROOT_BITS)
    route = Route(cost, peak, hops, base, root, round_ - reader.fixed(7))
    route.is_calibrated = reader.fixed(1) == 1
    return route


class Header:
    """What opens a sensor's message: a little for its parent, and the rest for its children."""

    def __init__(self, parent_hint: int) -> None:
        self.parent_hint = parent_hint
        self.wants_ack = False
        self.took_orders = False
        self.next_slot = 0
        self.next_frequency = 0
        """Its slot and frequency from the next round. The slot is 0 if neither changes."""
        self.wanted_slot = 0
        """If not 0, a slot that it would take if its children made room."""
        self.route: Route | None = None
        """With the two below, it is sent only by a sensor that has children."""
        self.feedback = 0
        """For the children's aggregators: see docs/payload.md."""
        self.acks: list[int] = []

    def write(self, writer: BitWriter, round_: int) -> None:
        writer.fixed(self.parent_hint << 1 | (1 if self.wants_ack else 0), _HINT_BITS + 1)
        writer.fixed((2 if self.took_orders else 0) | (1 if self.next_slot else 0), 2)
        if self.next_slot:
            writer.fixed(self.next_slot, 8)
            writer.fixed(self.next_frequency, FREQUENCY_BITS)
        writer.fixed(0 if self.route is None else 1, 1)
        if self.route is not None:
            self.route.write(writer, round_)
            writer.fixed(
                1 << 8 | self.wanted_slot if self.wanted_slot else 0, 9 if self.wanted_slot else 1
            )
            writer.fixed(self.feedback << 3 | len(self.acks), 9)
            for ack in self.acks:
                writer.fixed(ack, _HINT_BITS + 2)

    def outcome_for(self, child: int, round_: int) -> int:
        """Return what became of a child's message. If two children share a hint, the worse."""
        wanted = parent_hint(child, round_)
        outcomes = [ack & 3 for ack in self.acks if ack >> 2 == wanted]
        return max(outcomes) if outcomes else NOT_A_CHILD


def read_header(reader: BitReader, round_: int) -> Header:
    header = Header(reader.fixed(_HINT_BITS))
    header.wants_ack, header.took_orders = reader.fixed(1) == 1, reader.fixed(1) == 1
    if reader.fixed(1):
        header.next_slot, header.next_frequency = reader.fixed(8), reader.fixed(FREQUENCY_BITS)
    if reader.fixed(1):
        header.route = _read_route(reader, round_)
        header.wanted_slot = reader.fixed(8) if reader.fixed(1) else 0
        header.feedback = reader.fixed(6)
        header.acks = [reader.fixed(_HINT_BITS + 2) for _ in range(reader.fixed(3))]
    return header


def ward_bit(ward: int, round_: int) -> int:
    """Return the bit that stands for a ward in the beacon of its helper."""
    return 1 << hint(ward, round_, 4)


def parent_hint(node: int, round_: int) -> int:
    """Return the bits that name one end of a link to the other. A clash lasts one round."""
    return hint(node, round_, _HINT_BITS)


def base_hint(base: int) -> int:
    return base & ((1 << BASE_BITS) - 1)


def sensor_ack(child: int, round_: int, outcome: int) -> int:
    return parent_hint(child, round_) << 2 | outcome


def max_roots(max_frame_bytes: int) -> int:
    """Return how many children a base can acknowledge in one frame, with distinct hints."""
    return min(56, 8 * (max_frame_bytes - FRAGMENT_OVERHEAD_BYTES - 2) // (_ROOT_HINT_BITS + 8))


def encode_base_acks(round_: int, acks: list[tuple[int, int, int]]) -> bytes:
    """Return a base's message, from the id, the outcome and the feedback of each of its children.

    It opens with a salt under which no two of them share a hint.
    """
    salt = 0
    while salt < 255 and len({_root_hint(ack[0], round_, salt) for ack in acks}) < len(acks):
        salt += 1
    writer = _begin(DATA)
    writer.fixed(salt << 8 | len(acks), 16)
    for root, outcome, feedback in acks:
        writer.fixed(_root_hint(root, round_, salt) << 8 | outcome << 6 | feedback, 17)
    return writer.to_bytes()


def decode_base_ack(body: bytes, root: int, round_: int) -> tuple[int, int]:
    """Return the outcome and the feedback that a base's message has for one of its children."""
    reader = BitReader(body[1:])
    wanted = _root_hint(root, round_, reader.fixed(8))
    for _ in range(reader.fixed(8)):
        entry = reader.fixed(17)
        if entry >> 8 == wanted:
            return entry >> 6 & 3, entry & 63
    return NOT_A_CHILD, 0


def _root_hint(root: int, round_: int, salt: int) -> int:
    return hint(root, (round_ & 0xFFFF) << 8 | salt, _ROOT_HINT_BITS)


def encode_fragment(index: int, count: int, chunk: bytes) -> bytes:
    return bytes([DATA | index << 3 | count - 1]) + chunk


def decode_fragment(frame: bytes) -> tuple[int, int]:
    """Return a data frame's index, and the number of fragments in its message."""
    index, count = frame[0] >> 3 & 7, (frame[0] & 7) + 1
    if index >= count:
        raise MalformedFrameError("a fragment lies beyond the end of its message")
    return index, count


def encode_nack(flags: int, held: int) -> bytes:
    """Return a NACK. `held` has a bit for each fragment that need not be sent again."""
    return bytes([NACK | flags, held]) if held else bytes([NACK | flags])


def decode_nack(body: bytes) -> tuple[int, int]:
    return body[0] & 63, body[1] if len(body) > 1 else 0


class Status:
    """A node's place in the tree. It is the body of an update, and of the answer to a join."""

    def __init__(self, route: Route, slot: int, parent: int) -> None:
        self.route = route
        self.slot = slot
        self.parent = parent
        """Its own id if it has none."""
        self.frequency = 0
        self.weight = 0
        """How much it relays: see `node/objective.py`."""
        self.busy = 0
        """How unwilling it is to be a helper, up to `MAX_BUSY`."""
        self.has_room = False
        """It would accept another child."""
        self.feedback = 0
        self.wants_links = False
        self.switch: Switch | None = None

    def write(self, writer: BitWriter, round_: int) -> None:
        self.route.write(writer, round_)
        writer.fixed(self.slot, 8)
        writer.fixed(self.frequency, FREQUENCY_BITS)
        writer.golomb(self.parent, _ID_ORDER)
        _write_scaled(writer, self.weight, 2)
        writer.fixed((self.busy << 1 | (1 if self.has_room else 0)) << 6 | self.feedback, 10)
        writer.fixed((2 if self.wants_links else 0) | (0 if self.switch is None else 1), 2)
        if self.switch is not None:
            self.switch.write(writer)

    def encode(self, kind: int, round_: int) -> bytes:
        writer = _begin(kind)
        self.write(writer, round_)
        return writer.to_bytes()


def _read_status(reader: BitReader, round_: int) -> Status:
    route, slot = _read_route(reader, round_), reader.fixed(8)
    frequency, status = reader.fixed(FREQUENCY_BITS), Status(route, slot, _read_id(reader))
    status.frequency = frequency
    status.weight, rest = _read_scaled(reader, 2), reader.fixed(10)
    status.busy, status.has_room, status.feedback = rest >> 7, rest & 64 != 0, rest & 63
    status.wants_links = reader.fixed(1) == 1
    status.switch = read_switch(reader, round_) if reader.fixed(1) else None
    return status


def decode_status(body: bytes, round_: int) -> Status:
    return _read_status(BitReader(body[1:]), round_)


def encode_invitation(status: Status, round_: int, reach: int) -> bytes:
    """Return an update that invites join requests. Its wave may go `reach` more hops this round."""
    return status.encode(INVITATION, round_) + bytes([reach])


class Beacon:
    """A node's status, and what it knows of its links, like OLSR's HELLO. It gives the time."""

    def __init__(self, sender: int, round_: int, status: Status) -> None:
        self.sender = sender
        self.round = round_
        self.status = status
        self.heard = 0
        """A Bloom filter of the neighbours that it hears well."""
        self.wards = -1
        """Another, of those that it helps."""
        self.gossip = sender
        """A neighbour that it hears well, which may be the hearer's neighbour too."""
        self.helpers: list[int] = []
        """A hint of each of the neighbours that it asks to overhear its messages."""

    def is_extra(self) -> bool:
        """Return whether a sensor sent it out of its turn, for neighbours that are lost."""
        switch = self.status.switch
        is_turn = has_beacon(self.sender, self.round) or (switch and switch.is_fresh(self.round))
        return self.status.route.hops > 0 and not is_turn

    def encode(self, max_bytes: int) -> bytes:
        """Return the body. On a radio with short frames, the last helpers are left out."""
        writer = _begin(BEACON)
        writer.golomb(self.sender, _ID_ORDER)
        writer.fixed(self.round, 24)
        self.status.write(writer, self.round)
        writer.fixed(self.heard, FILTER_BITS)
        names = BitWriter()
        names.fixed(self.wards & (1 << WARD_FILTER_BITS) - 1, WARD_FILTER_BITS)
        names.golomb(self.gossip, _ID_ORDER)
        if writer.length + names.length <= 8 * max_bytes:
            writer.extend(names)
            for helper in self.helpers[: (8 * max_bytes - writer.length) // HELPER_BITS]:
                writer.fixed(helper, HELPER_BITS)
        return writer.to_bytes()


def decode_beacon(body: bytes) -> Beacon:
    reader = BitReader(body[1:])
    sender, round_ = _read_id(reader), reader.fixed(24)
    beacon = Beacon(sender, round_, _read_status(reader, round_))
    beacon.heard = reader.fixed(FILTER_BITS)
    if reader.remaining > WARD_FILTER_BITS:
        beacon.wards, beacon.gossip = reader.fixed(WARD_FILTER_BITS), _read_id(reader)
        count = min(MAX_HELPERS, reader.remaining // HELPER_BITS)
        beacon.helpers = [reader.fixed(HELPER_BITS) for _ in range(count)]
    return beacon


class Request:
    """A `JOIN`, to become or to stay a node's child, or a `RECRUIT`, to have it as a helper."""

    def __init__(self, sender: int, slot: int, frequency: int) -> None:
        self.sender = sender
        self.slot = slot
        """The slot that it would keep, or 0 for any."""
        self.frequency = frequency
        self.is_urgent = False
        """Of a join: the sender has no working parent."""
        self.seat = 0
        self.seats = 0
        self.weight = 0
        self.parent = 0
        """Of a recruit: the helper's place among those that repeat the sender's message."""

    def encode(self, kind: int) -> bytes:
        writer = _begin(kind)
        writer.golomb(self.sender, _ID_ORDER)
        writer.fixed(self.slot, 8)
        writer.fixed(self.frequency, FREQUENCY_BITS)
        writer.fixed((self.seat << 3 | self.seats) << 1 | (1 if self.is_urgent else 0), 7)
        _write_scaled(writer, self.weight, 0)
        if kind == RECRUIT:
            writer.golomb(self.parent, _ID_ORDER)
        return writer.to_bytes()


def decode_request(body: bytes) -> Request:
    reader = BitReader(body[1:])
    sender, slot = _read_id(reader), reader.fixed(8)
    request = Request(sender, slot, reader.fixed(FREQUENCY_BITS))
    request.seat, request.seats = reader.fixed(3), max(1, reader.fixed(3))
    request.is_urgent, request.weight = reader.fixed(1) == 1, _read_scaled(reader, 0)
    request.parent = _read_id(reader) if body[0] == RECRUIT else 0
    return request


def encode_answer(status: Status, round_: int, verdicts: list[tuple[int, int]]) -> bytes:
    """Return the one answer to all of a window's join requests, from each one's id and verdict."""
    writer = _begin(ANSWER)
    status.write(writer, round_)
    for node, verdict in verdicts:
        writer.fixed(hint(node, round_, _JOINER_BITS) << 2 | verdict, _JOINER_BITS + 2)
    return writer.to_bytes()


def decode_answer(body: bytes, node: int, round_: int) -> tuple[Status, int]:
    """Return the sender's status, and its verdict on one node: -1 if it heard no request."""
    reader = BitReader(body[1:])
    status = _read_status(reader, round_)
    while reader.remaining >= _JOINER_BITS + 2:
        if reader.fixed(_JOINER_BITS) == hint(node, round_, _JOINER_BITS):
            return status, reader.fixed(2)
        reader.fixed(2)
    return status, -1


def encode_solicitation(nonce: int) -> bytes:
    """Return the frame with which a sensor that has no clock asks for the time."""
    writer = _begin(SOLICITATION)
    writer.fixed(nonce, 24)
    return writer.to_bytes()


def decode_solicitation(body: bytes) -> int:
    return BitReader(body[1:]).fixed(24)


def encode_time(at_ms: int) -> bytes:
    """Return the answer to a solicitation: when it starts, in network time."""
    writer = _begin(TIME)
    writer.fixed(at_ms, 48)
    return writer.to_bytes()


def decode_time(body: bytes) -> int:
    return BitReader(body[1:]).fixed(48)
