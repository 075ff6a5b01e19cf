"""Bytes and time to store an answer's contributors, four ways (journal/packing-contributors.md).

python -m benchmarks.contributors
"""

import json
import timeit
import zlib

import numpy as np

from fieldsum.query.contributors import Contributors

CASES = {
    "a basin of the delta": (6000, 170),
    "the delta, 98% heard": (6000, 5880),
    "a basin of the nation": (600_000, 170),
    "the nation's gauges": (600_000, 147_000),
    "the nation, 98% heard": (600_000, 588_000),
}


def as_json(ids):
    return json.dumps(ids.tolist(), separators=(",", ":")).encode()


def as_bitmap(ids):
    present = np.zeros(ids[-1] + 1, bool)
    present[ids] = True
    return zlib.compress(np.packbits(present).tobytes())


def as_gaps(ids):
    return zlib.compress(np.diff(ids, prepend=0).astype("<u4").tobytes())


def as_shipped(ids):
    return Contributors.of(ids).packed


def cost(pack, ids):
    seconds = min(timeit.repeat(lambda: pack(ids), number=1, repeat=5))
    return f"{len(pack(ids)):,} B, {seconds * 1000:.2f} ms"


if __name__ == "__main__":
    print("| set | JSON | deflated bitmap | deflated gaps | shipped |\n" + "| --- " * 5 + "|")
    for name, (sensors, heard) in CASES.items():
        ids = np.sort(np.random.default_rng(1).choice(sensors, heard, replace=False))
        costs = (cost(pack, ids) for pack in (as_json, as_bitmap, as_gaps, as_shipped))
        print(f"| {name} | {' | '.join(costs)} |")
