"""A sensor's report about itself, which travels to a base in spare bytes."""

from typing import Final

from fieldsum.protocol.bitstream import (
    BitReader,
    BitWriter,
    MalformedFrameError,
    bit_length,
    unzigzag,
    zigzag,
)

MOST_LINKS: Final = 12
GRADES: Final = (60, 68, 76, 84)
"""A reported link's PRR in per cent, by its grade. The best also has SNR to spare."""
_GAP_ORDER: Final = 7
_CHARGE_BITS: Final = 10
"""The charge is a floating-point number, so that a first day's is as useful as a tenth year's."""
_MOST_EXPONENT: Final = 20
_COUNT_LIMIT: Final = 1 << 24


class HealthReport:
    def __init__(
        self, sensor: int, parent: int, used_mc: int, celsius: int, restarts: int, etx_tenths: int
    ) -> None:
        self.sensor = sensor
        self.parent = parent
        self.used_mc = used_mc
        self.celsius = celsius
        self.restarts = restarts
        self.etx_tenths = etx_tenths
        """Of the link to its parent. It is at least 10."""
        self.is_beside_lost = False
        """A neighbour has lost its base."""
        self.version = 0
        """Of its newest order."""
        self.links: list[tuple[int, int]] = []
        """If they have changed: its best neighbours, ascending, each with its grade."""

    def write(self, writer: BitWriter, members: list[int]) -> None:
        """Write the report. The sensor must be one of the link's `members`."""
        writer.below(members.index(self.sensor), len(members))
        writer.golomb(self.parent, 12)
        exponent = max(0, bit_length(self.used_mc) - _CHARGE_BITS)
        writer.golomb(exponent, 3)
        writer.fixed(self.used_mc >> exponent, _CHARGE_BITS)
        writer.golomb(zigzag(self.celsius - 15), 4)
        writer.golomb(self.restarts, 0)
        writer.golomb(self.etx_tenths - 10, 2)
        writer.fixed(1 if self.is_beside_lost else 0, 1)
        writer.golomb(self.version, 1)
        writer.golomb(len(self.links), 0)
        last = 0
        for node, grade in self.links:
            writer.golomb(node - last, _GAP_ORDER)
            writer.fixed(grade, 2)
            last = node


def read_report(reader: BitReader, members: list[int]) -> HealthReport:
    sensor = members[reader.below(len(members))]
    parent, exponent = reader.golomb(12), min(_MOST_EXPONENT, reader.golomb(3))
    used_mc = reader.fixed(_CHARGE_BITS) << exponent
    celsius, restarts = unzigzag(reader.golomb(4)) + 15, reader.golomb(0)
    if max(parent, restarts) >= _COUNT_LIMIT:
        raise MalformedFrameError("a health report's parent or count of restarts is too large")
    report = HealthReport(sensor, parent, used_mc, celsius, restarts, reader.golomb(2) + 10)
    report.is_beside_lost, report.version, node = reader.fixed(1) == 1, reader.golomb(1), 0
    for _ in range(min(MOST_LINKS, reader.golomb(0))):
        node += reader.golomb(_GAP_ORDER)
        report.links.append((node, reader.fixed(2)))
    return report
