"""A container for a field host's state: a JSON head, then bytes."""

import json
from collections.abc import Iterable
from itertools import accumulate, pairwise
from typing import Any

_SIZE_BYTES = 4


def pack(head: Any, parts: Iterable[bytes] = ()) -> bytes:
    parts = list(parts)
    text = json.dumps([head, [len(part) for part in parts]], separators=(",", ":")).encode()
    return b"".join([len(text).to_bytes(_SIZE_BYTES), text, *parts])


def unpack(data: bytes) -> tuple[Any, list[bytes]]:
    body = _SIZE_BYTES + int.from_bytes(data[:_SIZE_BYTES])
    head, sizes = json.loads(data[_SIZE_BYTES:body])
    return head, [data[start:end] for start, end in pairwise(accumulate(sizes, initial=body))]
