"""Count how often a wrong solution passes a shortened tag, against the rate by construction."""

from unittest import mock

import numpy as np

from fieldsum.protocol.bitstream import BitReader
from fieldsum.protocol.payload import sums
from fieldsum.protocol.payload.grid import Grid
from fieldsum.protocol.payload.groups import Group, write_groups
from fieldsum.station.decoding import Decoder
from fieldsum.station.decoding.decoder import LATE_ROUNDS

GRIDS = (Grid(600, 8),)
IDS = list(range(24))


def trial(tag_bits: int, groups: int) -> dict:
    """Give a base groups of random sums and tags, so that every candidate it tries is wrong.

    Each is followed by rounds of true readings, so that it is tried again as a late solution.
    """
    rng, full_tag, tried = np.random.default_rng(tag_bits), sums.tag, {}

    def short_tag(key, round, sensor, *rest):
        if sensor == 0 and round in tried:
            tried[round] += 1
        return full_tag(key, round, sensor, *rest) % 2**tag_bits

    def send(round: int, group: Group) -> list:
        reader = BitReader(write_groups([group], GRIDS, is_root=True)[1].to_bytes())
        return base.decode(round, 0, IDS, reader, True).readings + base.close_round(round)

    base, accepted = Decoder(1, GRIDS, lambda sensor: b"key", lambda sensor: 1), set()
    with mock.patch.object(sums, "tag", short_tag):
        for round in range(groups * LATE_ROUNDS):
            group = Group(IDS, 1)
            if round % LATE_ROUNDS == 1:
                group.length, tried[round] = 24, 0
                group.sums, group.tag = int(rng.integers(2**24)), int(rng.integers(2**tag_bits))
            else:
                group.values = [{sensor: int(rng.integers(30, 32)) for sensor in IDS}]
                for sensor, symbol in group.values[0].items():
                    group.tag ^= short_tag(
                        b"key", round, sensor, [GRIDS[0].label(1)], [8], [symbol]
                    )
            accepted |= {batch.round for batch in send(round, group) if batch.round in tried}
    return {
        "groups": groups,
        "candidates": sum(tried.values()),
        "most for one group": max(tried.values()),
        "accepted": len(accepted),
        "expected": sum(tried.values()) / 2**tag_bits,
        "bound": groups * sums.MAX_CANDIDATES / 2**tag_bits,
    }
