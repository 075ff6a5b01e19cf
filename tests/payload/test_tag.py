"""A base that was installed with other settings than its sensors proves none of their readings."""

import pytest

from fieldsum.node.aggregator import Aggregator
from fieldsum.protocol.bitstream import BitReader
from fieldsum.protocol.payload.grid import Grid
from fieldsum.station.decoding import Decoder

SEED, GRID = 7, Grid(600, 8, (200,))


@pytest.mark.parametrize(
    ("seed", "grid", "is_believed"),
    [
        (SEED, GRID, True),
        (SEED + 1, GRID, False),
        (SEED, Grid(600, 8, (400,)), False),
        (SEED, Grid(601, 8, (200,)), False),
    ],
)
def test_the_tag_covers_all_that_decoding_assumes(seed, grid, is_believed):
    sensor = Aggregator(0, b"key", SEED, (GRID,))
    sensor.begin(0)
    sensor.add_own([300])
    ids, payload = sensor.encode(1000, is_root=True)
    base = Decoder(seed, (grid,), lambda _: b"key", lambda _: 1)
    decoded = base.decode(0, 0, ids, BitReader(payload.to_bytes()), True)
    assert bool(decoded.readings + base.close_round(0)) == is_believed
