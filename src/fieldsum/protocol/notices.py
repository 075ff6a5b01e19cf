"""What passes at a door: the bodies of notices and knocks. See docs/wire-format.md."""

from typing import NamedTuple

from fieldsum.protocol.bits import BitReader, BitWriter, MalformedFrameError
from fieldsum.protocol.frames import CONTROL_OVERHEAD, Frame
from fieldsum.protocol.plan import Air
from fieldsum.protocol.recipe import MAX_CUTS, VERSIONS, Mix, Recipe, Tally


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
    return CONTROL_OVERHEAD + len(worst.encode())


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
