"""Memory for a process that holds millions of small objects, and touches them in no order.

None of this changes a result. journal/replay-speed.md has what each one saves.
"""

import atexit
import ctypes
import gc
import math
import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fieldsum.site import Site

HUGE_PAGE = 2 << 20
MADV_COLLAPSE = 25
STRIP_NODES = 8
"""About how many nodes deep a strip of ground is."""


def collect_garbage_rarely() -> None:
    """Python's default suits programs with far fewer live objects than a field has."""
    gc.set_threshold(1_000_000)
    # Or the way out is spent taking every sensor apart, in memory that is about to be given back.
    atexit.register(gc.freeze)


def by_position(site: Site, nodes: NDArray[np.int64]) -> list[int]:
    """Strip by strip. Nodes that are made in this order lie beside their neighbours in memory."""
    strip = np.argsort(np.argsort(site.y_m[nodes])) // (1 + STRIP_NODES * math.isqrt(len(nodes)))
    return [*nodes[np.lexsort((site.x_m[nodes], strip))].tolist()]


def use_huge_pages() -> None:
    """Ask for what the process now holds to be moved into pages of 2 MB.

    With small pages, nearly every touch of a sleeping sensor misses the processor's table of pages
    as well as its cache. Linux 6.1 and later take this advice, and anything else ignores it.
    """
    maps = Path("/proc/self/maps")
    if sys.platform != "linux" or not maps.exists():
        return
    advise = ctypes.CDLL(None).madvise
    advise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
    for line in maps.read_text().splitlines():
        span, access, _, _, _, *name = line.split()
        start, end = (int(address, 16) for address in span.split("-"))
        if access == "rw-p" and name in ([], ["[heap]"]) and end - start >= HUGE_PAGE:
            advise(start, end - start, MADV_COLLAPSE)
