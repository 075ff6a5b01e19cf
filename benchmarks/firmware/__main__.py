"""Replay two worlds' sensors on MicroPython, and fail unless every call is the same.

python -m benchmarks.firmware [--micropython PROGRAM] [--jobs N]

It also finds the least heap for relays of several loads.
"""

import argparse
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.firmware.playing import HEAP_KB, MICROPYTHON, Player
from benchmarks.firmware.recording import Recorder, funnel_world, record, stormy_world
from fieldsum.protocol import frames
from fieldsum.protocol.membership import MAX_MEMBERS

_LIGHT_LOAD = 16
_LOADS = (1, _LIGHT_LOAD, 64, 256, MAX_MEMBERS)


def check(player: Player, name: str, recorders: list[Recorder], jobs: int, heap_kb: int) -> int:
    """Play every recording, print what was found, and return how many failed."""
    with ThreadPoolExecutor(jobs) as pool:
        played = list(pool.map(partial(player.play, heap_kb=heap_kb), recorders))
    errors = [each.error for each in played if each.error]
    sent = [frame for recorder in recorders for frame in recorder.frames]
    print(
        f"{name}: {len({each.provisioning.sensor for each in recorders})} sensors,"
        f" {len(recorders)} starts, {sum(len(each.calls) for each in recorders):,} calls,"
        f" {len(sent):,} frames, of which"
        f" {sum(frames.kind_of(frame) == frames.JOIN for frame in sent):,} are join requests:"
        f" {len(errors)} failed in a heap of {heap_kb} kB",
        *errors[:3],
        sep="\n",
    )
    groups = [[each for each in recorders if each.members <= most] for most in _LOADS]
    heaviest = [max(group, key=lambda each: each.members) for group in groups if group]
    for recorder in dict.fromkeys(heaviest):
        print(
            f"  a relay for {recorder.members} needs {player.least_heap_kb(recorder)} kB, and"
            f" computes for up to {played[recorders.index(recorder)].longest_ms:.1f} ms at a time",
            flush=True,
        )
    return len(errors)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--micropython", type=Path, default=MICROPYTHON, help="a build of your own")
    parser.add_argument("--jobs", type=int, default=2)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        player = Player(Path(folder), args.micropython.resolve())
        print(f"{player.bytecode_kb} kB of bytecode, which takes {player.code_kb} kB once loaded")
        failures = check(player, "storm", record(*stormy_world(240, 72)), args.jobs, HEAP_KB)
        # The heaviest do not fit 128 kB with the 64-bit words of a desktop. See docs/hardware.md.
        relays = [each for each in record(*funnel_world(500, 36)) if each.members > _LIGHT_LOAD]
        failures += check(player, "funnel", relays, args.jobs, 3 * HEAP_KB)
    sys.exit(failures > 0)


if __name__ == "__main__":
    main()
