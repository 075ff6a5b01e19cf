"""Keys and tags.

Each node signs with a key of its own, which only its neighbours also hold. The site's secret is in
no sensor, so a stolen one can sign only as its neighbours. But relays add what they are given, so
it can still forge any sums that its base would accept, and send its tree a false move. Distant
areas are beyond its reach (journal/independent-check.md).
"""

from collections.abc import Mapping
from hashlib import blake2s
from hmac import compare_digest
from struct import Struct
from typing import Final

KEY_BYTES: Final = 16
TAG_BYTES: Final = 4
_ENTRY: Final = Struct(f">I{KEY_BYTES}s")


def node_key(secret: bytes, node: int) -> bytes:
    return blake2s(node.to_bytes(4), key=blake2s(secret).digest(), digest_size=KEY_BYTES).digest()


def tag(key: bytes, round_: int, signed: bytes) -> bytes:
    """The round is signed but need not be sent, so a frame replayed in a later round fails."""
    return blake2s(round_.to_bytes(4) + signed, key=key, digest_size=TAG_BYTES).digest()


class Keyring:
    """The keys that a node holds, found by the low byte of their owners' ids."""

    __slots__ = ("_entries", "_hints")

    def __init__(self, keys: Mapping[int, bytes]) -> None:
        self._hints = bytes([node & 255 for node in keys])
        self._entries = b"".join([_ENTRY.pack(node, key) for node, key in keys.items()])

    def signer(self, hint: int, round_: int, signed: bytes, claimed_tag: bytes) -> int | None:
        at = self._hints.find(hint)
        while at >= 0:
            node, key = _ENTRY.unpack_from(self._entries, at * _ENTRY.size)
            if compare_digest(tag(key, round_, signed), claimed_tag):
                return int(node)
            at = self._hints.find(hint, at + 1)
        return None
