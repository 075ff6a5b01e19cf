"""The four frames, and their bytes. docs/wire-format.md has the layouts and test vectors.

    sums    child to parent, once a round, and again if asked
    ask     parent to child: send that again; or, as an ack, I have it
    notice  to a neighbour's door: the tree in force, your slot, your recipe
    knock   to a neighbour's door: my parent is gone, adopt me; or, as a call, I have lost the time

A frame names its two ends by the low byte of their ids only. The tag settles who sent it. Every
frame but sums and calls also says when it was sent.
"""

from typing import Final, NamedTuple

from fieldsum.protocol.bits import BitReader, BitWriter, MalformedFrameError
from fieldsum.protocol.keys import TAG_BYTES, Keyring, tag
from fieldsum.protocol.plan import Air
from fieldsum.protocol.recipe import MAX_CUTS, VERSIONS, Mix, Recipe, Tally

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
ADRIFT: Final = 8
"""My path to a base seems broken."""
STRANDED: Final = 16
"""And I can find no other: look for another parent."""
SHIFTED: Final = 32
"""Sums only: my slot is not the one in the plan."""

SUMS_OVERHEAD: Final = 3 + TAG_BYTES
_CONTROL_OVERHEAD: Final = SUMS_OVERHEAD + 6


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
        if len(data) < _CONTROL_OVERHEAD:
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


class Move(NamedTuple):
    """Which tree is in force, and since when. Of two moves, the greater is the later."""

    round: int
    tree: int


class Slots(NamedTuple):
    child: int
    parent: int


class Notice(NamedTuple):
    move: Move
    slots: Slots | None = None
    """Present if the sender holds the receiver to be its child."""
    recipe: Recipe | None = None

    def encode(self) -> bytes:
        bits = BitWriter()
        _write_move(bits, self.move)
        bits.fixed(self.slots is not None, 1)
        for slot in self.slots or ():
            bits.number(slot, 10)
        bits.fixed(self.recipe is not None, 1)
        if self.recipe:
            _write_recipe(bits, self.recipe)
        return bits.to_bytes()

    @classmethod
    def decode(cls, body: bytes) -> "Notice":
        bits = BitReader(body)
        move = _read_move(bits)
        slots = Slots(bits.number(10), bits.number(10)) if bits.fixed(1) else None
        return cls(move, slots, _read_recipe(bits) if bits.fixed(1) else None)


class Knock(NamedTuple):
    move: Move
    frequency: int
    slot: int
    earliest_slot: int
    """It could move this far forward, and still be later than its children."""
    door: int

    def encode(self) -> bytes:
        bits = BitWriter()
        _write_move(bits, self.move)
        bits.number(self.frequency, 3)
        bits.number(self.slot, 10)
        bits.number(self.earliest_slot, 10)
        bits.number(self.door, 11)
        return bits.to_bytes()

    @classmethod
    def decode(cls, body: bytes) -> "Knock":
        bits = BitReader(body)
        return cls(
            _read_move(bits), bits.number(3), bits.number(10), bits.number(10), bits.number(11)
        )


def read_knock(frame: Frame, air: Air) -> Knock:
    knock = Knock.decode(frame.body)
    _check(frame, air, knock.move, (knock.slot, knock.earliest_slot, knock.door))
    if knock.frequency >= air.frequencies:
        raise MalformedFrameError(f"node {frame.sender} names frequency {knock.frequency}")
    return knock


def read_notice(frame: Frame, air: Air) -> Notice:
    notice = Notice.decode(frame.body)
    _check(frame, air, notice.move, notice.slots or ())
    return notice


def _check(frame: Frame, air: Air, move: Move, ticks: tuple[int, ...]) -> None:
    """A good tag may come from a stolen key. A move dated ahead would outrank every real one."""
    if move.round > frame.round or max(ticks, default=0) > air.round_s / air.tick_s:
        raise MalformedFrameError(f"node {frame.sender} names a time that is out of range")


def notice_bytes(recipe: Recipe) -> int:
    """The most that a notice with this recipe can take on the air."""
    worst = Notice(Move(recipe.until_round, 2**12), Slots(2**16, 2**16), recipe)
    return _CONTROL_OVERHEAD + len(worst.encode())


def _write_move(bits: BitWriter, move: Move) -> None:
    bits.number(move.round, 4)
    bits.number(move.tree, 2)


def _read_move(bits: BitReader) -> Move:
    return Move(bits.number(4), bits.number(2))


def _write_recipe(bits: BitWriter, recipe: Recipe) -> None:
    bits.number(recipe.branch, 6)
    bits.number(recipe.version, 4)
    bits.number(recipe.from_round, 8)
    bits.number(recipe.until_round - recipe.from_round, 6)
    bits.number(recipe.allowance, 5)
    bits.number(recipe.wanting)
    bits.number(len(recipe.mixes))
    for mix in recipe.mixes:
        bits.number(mix.centre, 9)
        bits.number(mix.shift, 2)
        bits.number(mix.detail, 5)
        bits.number(mix.dense)
        bits.number(len(mix.cuts))
        for cut in mix.cuts:
            bits.seats(cut)
    bits.number(len(recipe.tallies))
    for tally in recipe.tallies:
        bits.number(tally.channel)
        # A threshold under the channel's minimum is -1, and counts every reading.
        bits.number(tally.threshold + 1, 9)
        bits.fixed(tally.seats is not None, 1)
        if tally.seats is not None:
            bits.seats(tally.seats)


def _read_recipe(bits: BitReader) -> Recipe:
    branch, version, from_round = bits.number(6), bits.number(4), bits.number(8)
    until_round, allowance, wanting = from_round + bits.number(6), bits.number(5), bits.number()
    mixes = tuple(
        Mix(
            centre=bits.number(9),
            shift=bits.number(2),
            detail=bits.number(5),
            dense=bits.number(),
            cuts=tuple(bits.seats() for _ in range(bits.number())),
        )
        for _ in range(bits.number())
    )
    tallies = tuple(
        Tally(bits.number(), bits.number(9) - 1, bits.seats() if bits.fixed(1) else None)
        for _ in range(bits.number())
    )
    if (
        not 0 < version < VERSIONS
        or len(tallies) > 256
        or any(len(mix.cuts) > MAX_CUTS or mix.dense > 256 for mix in mixes)
    ):
        raise MalformedFrameError(f"recipe {version} of branch {branch} is out of range")
    return Recipe(branch, mixes, tallies, allowance, version, from_round, until_round, wanting)
