"""docs/wire-format.md is true. To print new vectors: python -m tests.protocol.test_wire_format"""

import hmac
import re
import struct

from fieldsum.node.helping import helper_hint
from fieldsum.node.link import nack_context
from fieldsum.node.neighbours import filter_bit
from fieldsum.protocol import frames, orders
from fieldsum.protocol.bitstream import BitReader, BitWriter
from fieldsum.protocol.health import HealthReport
from fieldsum.protocol.keys import Signer, network_key, node_key
from fieldsum.protocol.membership import MemberSender
from fieldsum.protocol.schedule import hint, mix
from fieldsum.protocol.settings import Place
from tests.docs import DOCS, code_blocks
from tests.protocol.test_schedule import schedule_for

SENSOR, PARENT, BASE, CHILD, SLOT, ROUND = 300, 7, 6001, 301, 20, 1000


def status():
    made = frames.Status(frames.Route(96, 40, 3, BASE & 7, 77, ROUND - 5), SLOT, PARENT)
    made.route.is_calibrated, made.has_room = True, True
    made.frequency, made.weight, made.busy, made.feedback = 6, 28, 2, 9
    made.wants_links, made.switch = True, orders.Switch(1, 0, ROUND + 2)
    return made


def message():
    """It gives a whole list of three members, none with a reading, and a health report."""
    header, writer = frames.Header(frames.parent_hint(PARENT, ROUND)), BitWriter()
    header.next_slot, header.next_frequency, header.wanted_slot = SLOT + 2, 5, SLOT + 6
    header.route, header.feedback = status().route, 9
    header.acks = [frames.sensor_ack(CHILD, ROUND, frames.MISSED)]
    header.write(writer, ROUND)
    sender, members = MemberSender(), [SENSOR, CHILD, 950]
    writer.extend(sender.write_members(members, ROUND, 800))
    writer.extend(sender.write_absent([]))
    writer.fixed(1, 1)
    report = HealthReport(CHILD, SENSOR, 51_200, -3, 2, 13)
    report.version, report.links = 1, [(42, 2), (SENSOR, 3)]
    report.write(writer, members)
    writer.fixed(0, 1)
    return writer.to_bytes()


def bodies():
    """Return each kind of frame's round, sender, context and body."""
    beacon, nonce = frames.Beacon(SENSOR, ROUND, status()), 123_456
    beacon.heard, beacon.wards = filter_bit(PARENT, 1), frames.ward_bit(42, ROUND)
    beacon.gossip, beacon.helpers = 42, [helper_hint(42, SENSOR)]
    join, recruit = frames.Request(SENSOR, SLOT, 6), frames.Request(SENSOR, SLOT, 6)
    join.is_urgent, recruit.seat, recruit.seats, recruit.weight = True, 1, 2, 32
    answer = frames.encode_answer(status(), ROUND, [(CHILD, frames.ADOPTED)])
    order = orders.encode_order(1, {0: Place(42, 9, 0, 2, BASE & 7, [(950, 0, [])], [], [], [])})
    order = orders.sign(node_key(b"secret", CHILD), order)
    return {
        "data": (ROUND, SENSOR, 0, frames.encode_fragment(0, 1, message())),
        "NACK 2": (ROUND, SENSOR, nack_context(2), frames.encode_nack(frames.WANT_SUMS, 0b101)),
        "base's message": (ROUND, BASE, 0, frames.encode_base_acks(ROUND, [(PARENT, 1, 9)])),
        "beacon": (ROUND, SENSOR, frames.BEACON, beacon.encode(123)),
        "update": (ROUND, SENSOR, frames.UPDATE, status().encode(frames.UPDATE, ROUND)),
        "invitation": (ROUND, SENSOR, frames.UPDATE, frames.encode_invitation(status(), ROUND, 2)),
        "orders": (
            ROUND,
            SENSOR,
            frames.UPDATE,
            orders.pack(frames.ORDERS, [(CHILD, order)], 123)[0],
        ),
        "join request": (ROUND, SENSOR, PARENT, join.encode(frames.JOIN)),
        "answer": (ROUND, SENSOR, frames.ANSWER, answer),
        "recruit": (ROUND, SENSOR, 42, recruit.encode(frames.RECRUIT)),
        "solicitation": (0, 0, frames.SOLICITATION, frames.encode_solicitation(nonce)),
        "time": (0, nonce, frames.TIME, frames.encode_time(600_025_000)),
    }


def vectors():
    schedule, signer = schedule_for(), Signer(network_key(b"secret"))
    start_us = ROUND * schedule.round_us
    lines = {
        "network key": network_key(b"secret").hex(),
        "sensor's key": node_key(b"secret", SENSOR).hex(),
        "mix(1, 2, 3)": mix(1, 2, 3),
        "hint(7, 1000), u(10)": hint(PARENT, ROUND, 10),
        "its message, µs": schedule.data_us(SENSOR, SLOT, ROUND) - start_us,
        "copy after it, µs": schedule.copy_us,
        "NACK 2 after it, µs": schedule.nack_us(SENSOR, ROUND, 2),
        "hop(0) to hop(3)": [schedule.data_frequency(SENSOR, ROUND, n) for n in range(4)],
        "its join cells, µs": schedule.join_us(SENSOR, ROUND) - start_us,
        "its update, µs": schedule.update_us(SENSOR, 3, ROUND) - start_us,
        "invited cells, µs": schedule.invited_us(SENSOR, 3, ROUND) - start_us,
        "control(0)": schedule.control_frequency(SENSOR, ROUND),
        "its extra beacon, µs": schedule.beacon_us(SENSOR, ROUND, True) - start_us,
        "a base's beacon, µs": schedule.beacon_us(BASE, ROUND) - start_us,
    } | {name: signer.seal(*signed).hex() for name, signed in bodies().items()}
    return "".join(f"{name:21}{value}\n" for name, value in lines.items())


def published():
    [block] = code_blocks("wire-format.md", "vectors")
    return block


def test_the_code_makes_the_published_vectors():
    assert vectors() == published()


def test_the_published_keys_and_tags_follow_the_published_formulas():
    listed = {line[:21].strip(): line[21:] for line in published().splitlines()}
    key = hmac.digest(b"secret", b"network\x04", "sha256")[:16]
    assert listed["network key"] == key.hex()
    assert listed["sensor's key"] == hmac.digest(b"secret", b"node\0\0\1\x2c", "sha256")[:16].hex()
    for name, (*signed, body) in bodies().items():
        tag = hmac.digest(key, struct.pack(">III", *signed) + body, "sha256")[:4]
        assert listed[name] == (body + tag).hex()


def test_a_status_can_be_read_from_the_pages_table_alone():
    page, made = (DOCS / "wire-format.md").read_text(), status()
    made.switch = None
    reader, read = BitReader(made.encode(frames.UPDATE, ROUND)[1:]), {}
    for name, code, digits in re.findall(r"(?m)^\| `(\w+)` \| `([usg])\((\d+)\)` \|", page):
        size = int(digits)
        read[name] = reader.golomb(size) if code == "g" else reader.fixed(size + 4 * (code == "s"))
        if code == "s":
            exponent = max(0, (read[name] >> size) - 1)
            read[name] = (read[name] - (exponent << size)) << exponent
    fields = vars(made) | vars(made.route) | {"cost": made.route.cost // 8, "age": 5, "switch": 0}
    assert reader.remaining < 8
    assert read == {name: value for name, value in fields.items() if name not in ("route", "round")}


if __name__ == "__main__":
    print(vectors(), end="")
