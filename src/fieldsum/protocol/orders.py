"""The manager's orders to sensors, and the announcement that puts them into force.

A plan has a **table** for each base, numbered as the site's bases are: a whole tree without it. A
sensor's **order** is its place in each table. Orders travel slowly, long before they are needed.
A **switch** then names a table and a round, in which all who have a place in it move at once.
"""

from typing import Final

from fieldsum.protocol.bitstream import BitReader, BitWriter
from fieldsum.protocol.keys import Signer
from fieldsum.protocol.settings import Place

_FRESH_ROUNDS: Final = 2
_PEAK_STEP: Final = 48
_ID_ORDER: Final = 11
_ROUND_BITS: Final = 6
_LENGTH_BITS: Final = 6
_TAG_BYTES: Final = 3


class Switch:
    def __init__(self, version: int, table: int, round_: int) -> None:
        self.version = version
        self.table = table
        self.round = round_

    def is_fresh(self, round_: int) -> bool:
        """Return whether all send a beacon in this round, to name their new helpers."""
        return 0 <= round_ - self.round < _FRESH_ROUNDS

    def write(self, writer: BitWriter) -> None:
        writer.golomb(self.version, 2)
        writer.golomb(self.table, 1)
        writer.fixed(self.round % (1 << _ROUND_BITS), _ROUND_BITS)


def read_switch(reader: BitReader, round_: int) -> Switch:
    version, table, half = reader.golomb(2), reader.golomb(1), 1 << _ROUND_BITS - 1
    ahead = (reader.fixed(_ROUND_BITS) - round_ + half) % (2 * half) - half
    return Switch(version, table, round_ + ahead)


def encode_order(version: int, places: dict[int, Place]) -> bytes:
    """Return an order, from a sensor's place in each table. A slot follows from the parent's."""
    writer = BitWriter()
    writer.golomb(version, 2)
    writer.golomb(len(places), 1)
    for table, place in places.items():
        writer.golomb(table, 1)
        writer.golomb(place.parent, _ID_ORDER)
        writer.fixed((place.parent_slot << 6 | place.hops) << 3 | place.base, 17)
        writer.golomb(place.peak // _PEAK_STEP, 2)
        writer.golomb(len(place.children), 1)
        for child in place.children:
            writer.golomb(child[0], _ID_ORDER)
    return writer.to_bytes()


def order_version(order: bytes) -> int:
    return BitReader(order).golomb(2)


def decode_order(order: bytes) -> dict[int, Place]:
    """Return the places by table. Their own slots, and their children's, are left at 0."""
    reader, places = BitReader(order), {}
    reader.golomb(2)
    for _ in range(reader.golomb(1)):
        table, parent = reader.golomb(1), reader.golomb(_ID_ORDER)
        parent_slot, hops, base = reader.fixed(8), reader.fixed(6), reader.fixed(3)
        place = places[table] = Place(parent, parent_slot, 0, hops, base, [], [], [], [])
        place.peak = reader.golomb(2) * _PEAK_STEP + _PEAK_STEP // 2
        place.children = [(reader.golomb(_ID_ORDER), 0, []) for _ in range(reader.golomb(1))]
    return places


def sign(key: bytes, order: bytes) -> bytes:
    """Append a tag under the sensor's own key, which no relay has."""
    return order + Signer(key).digest(b"order" + order)[:_TAG_BYTES]


def verify(key: bytes, signed: bytes) -> bytes | None:
    order = signed[:-_TAG_BYTES]
    return order if order and sign(key, order) == signed else None


def pack(kind: int, orders: list[tuple[int, bytes]], max_bytes: int) -> tuple[bytes, list[int]]:
    """Return a frame's body with as many of the sensors' signed orders as fit, and whose."""
    writer, packed = BitWriter(), []
    writer.fixed(kind, 8)
    for sensor, signed in orders:
        one = BitWriter()
        one.golomb(sensor, _ID_ORDER)
        one.fixed(len(signed), _LENGTH_BITS)
        for byte in signed:
            one.fixed(byte, 8)
        if writer.length + one.length > 8 * max_bytes:
            break
        writer.extend(one)
        packed.append(sensor)
    return writer.to_bytes(), packed


def fits(signed: bytes, max_bytes: int) -> bool:
    return len(signed) < min(1 << _LENGTH_BITS, max_bytes - 5)


def unpack(body: bytes) -> list[tuple[int, bytes]]:
    reader, orders = BitReader(body[1:]), []
    while reader.remaining >= 8:
        sensor, length = reader.golomb(_ID_ORDER), reader.fixed(_LENGTH_BITS)
        orders.append((sensor, bytes([reader.fixed(8) for _ in range(length)])))
    return orders
