"""Derive keys, and sign frames with HMAC-SHA256 (RFC 2104).

Every frame is signed with the network key, as in IEEE 802.15.4, which keeps strangers out. Each
sensor also has a key of its own, shared only with the bases, with which it signs its readings
(docs/payload.md). The site's secret, from which both derive, is in no sensor.
"""

import struct
from hashlib import sha256
from typing import Final

WIRE_VERSION: Final = 4
"""It goes into the network key, so a node never accepts a frame of another version."""
KEY_BYTES: Final = 16
TAG_BYTES: Final = 4
_BLOCK_BYTES: Final = 64


class Signer:
    """HMAC-SHA256 under one key. MicroPython has `sha256` built in, but no `hmac`."""

    def __init__(self, key: bytes) -> None:
        block = sha256(key).digest() if len(key) > _BLOCK_BYTES else key
        block += bytes(_BLOCK_BYTES - len(block))
        self._inner = bytes([byte ^ 0x36 for byte in block])
        self._outer = bytes([byte ^ 0x5C for byte in block])

    def digest(self, message: bytes) -> bytes:
        return sha256(self._outer + sha256(self._inner + message).digest()).digest()

    def seal(self, round_: int, sender: int, context: int, body: bytes) -> bytes:
        """Append a tag to `body`.

        The round, the sender and the context (an attempt's number, or the node addressed) are
        signed but not sent. So they cost no bytes, and a frame replayed in a later round fails.
        """
        return body + self.digest(struct.pack(">III", round_, sender, context) + body)[:TAG_BYTES]

    def unseal(self, round_: int, sender: int, context: int, frame: bytes) -> bytes | None:
        """Return the body of a frame, or None if its tag is wrong."""
        body = frame[:-TAG_BYTES]
        return body if body and self.seal(round_, sender, context, body) == frame else None


def network_key(secret: bytes) -> bytes:
    return Signer(secret).digest(b"network" + bytes([WIRE_VERSION]))[:KEY_BYTES]


def node_key(secret: bytes, node: int) -> bytes:
    return Signer(secret).digest(b"node" + struct.pack(">I", node))[:KEY_BYTES]
