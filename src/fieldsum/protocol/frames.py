"""The four frames, and their heads. docs/wire-format.md has the layouts and test vectors.

    sums    child to parent, once a round, and again if asked
    ask     parent to child: send that again; or, as an ack, I have it
    notice  to a neighbour's door: the tree in force, your slot, your recipe
    knock   to a neighbour's door: my parent is gone, adopt me; or, as a call, I have lost the time

A frame names its two ends by the low byte of their ids only. The tag settles who sent it. Every
frame but sums and calls also says when it was sent. The bodies are in `sums` and `notices`.
"""

from typing import Final, NamedTuple

from fieldsum.protocol.keys import TAG_BYTES, Keyring, tag

SUMS: Final = 0
ASK: Final = 1
NOTICE: Final = 2
KNOCK: Final = 3

STEADY: Final = 1
"""The sender's clock is fit to set another by."""
FIRST: Final = 2
"""Sums only: sent at the first attempt, so its start tells the time."""
HEARD: Final = 2
"""Ask or notice: your sums of this round arrived."""
LOST: Final = 2
"""Knock only: this is a call. It has no body, and its time is zero."""
UNSURE: Final = 4
"""Sums only: I have not overheard you lately; tell me if you hear me."""
WITNESS: Final = 4
"""Ask only: send me the sums that you overheard, not your own."""
ADRIFT: Final = 8
"""My path to a base seems broken."""
SPENT: Final = 16
"""I have no frames left to ask with: send twice."""
MAROONED: Final = ADRIFT | SPENT
"""Both together: I can find no other path, so look for another parent."""
SHIFTED: Final = 32
"""Sums only: my slot is not the one in the plan."""

SUMS_OVERHEAD: Final = 3 + TAG_BYTES
CONTROL_OVERHEAD: Final = SUMS_OVERHEAD + 6


class Frame(NamedTuple):
    kind: int
    flags: int
    sender: int
    to: int
    """Only the low byte is sent."""
    round: int
    half_tick: int = 0
    """When in the round it starts. Not sent with sums."""
    body: bytes = b""

    def reply_tick(self) -> int:
        """A knock is answered in the next tick, on the knocker's frequency."""
        return self.half_tick // 2 + 1

    def is_call(self) -> bool:
        return self.kind == KNOCK and bool(self.flags & LOST)

    def is_in_slot(self) -> bool:
        """Whether these sums started in the slot that the plan gives their sender."""
        return self.flags & (FIRST | SHIFTED) == FIRST


def seal(frame: Frame, key: bytes) -> bytes:
    signed = bytes((frame.kind << 6 | frame.flags, frame.sender & 255, frame.to & 255))
    if frame.kind != SUMS:
        signed += frame.round.to_bytes(3) + frame.half_tick.to_bytes(3)
    signed += frame.body
    return signed + tag(key, frame.round, signed)


def unseal(data: bytes, keys: Keyring, round_: int) -> Frame | None:
    """The frame, if a neighbour signed it, and for sums, signed it in this round."""
    if len(data) <= SUMS_OVERHEAD:
        return None
    kind, hint, signed = data[0] >> 6, data[1], data[:-TAG_BYTES]
    half_tick, body = 0, signed[3:]
    if kind != SUMS:
        if len(data) < CONTROL_OVERHEAD:
            return None
        round_, half_tick, body = int.from_bytes(body[:3]), int.from_bytes(body[3:6]), body[6:]
    sender = keys.signer(hint, round_, signed, data[-TAG_BYTES:])
    if sender is None:
        return None
    return Frame(kind, data[0] & 63, sender, data[2], round_, half_tick, body)


def glimpse(data: bytes) -> Frame | None:
    """A frame of sums with its tag unchecked, its round unknown, and only the sender's low byte."""
    if len(data) <= SUMS_OVERHEAD or data[0] >> 6 != SUMS:
        return None
    return Frame(SUMS, data[0], data[1], data[2], 0, 0, data[3:-TAG_BYTES])


def signed_round(data: bytes, key: bytes, rounds: range) -> int | None:
    """The first of those rounds in which that key would have given these sums their tag."""
    signed, given = data[:-TAG_BYTES], data[-TAG_BYTES:]
    return next((round_ for round_ in rounds if tag(key, round_, signed) == given), None)
