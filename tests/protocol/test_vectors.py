"""docs/wire-format.md is true: its vectors are what the code sends for the frames it describes."""

import pytest

from fieldsum.protocol import frames
from fieldsum.protocol.frames import Frame, seal
from fieldsum.protocol.keys import node_key
from fieldsum.protocol.notices import Knock, Move, Notice, Slots
from fieldsum.protocol.recipe import EXACT, ROUNDED, TALLIES, Mix, Recipe, Tally, draw, sum_key
from fieldsum.protocol.sums import Section, encode_sections
from tests.docs import code_blocks

BLOCKS = code_blocks("wire-format.md", "vector")
LINES = [line.split() for block in BLOCKS for line in block.splitlines()]
VECTORS = {name: "".join(words) for name, *words in LINES}

SUMS = {
    sum_key(TALLIES, 0, 0): 2,
    sum_key(ROUNDED, 0, 0): -9,
    sum_key(EXACT, 1, 0): 40,
    sum_key(EXACT, 1, 1): -3,
}
SECTION = Section(3, 1000, 0, 0b1110111, frozenset({(2, 0)}), sums=SUMS)
RECIPE = Recipe(3, (Mix(300, 3, 128, 2),), (Tally(0, 350),), 18, 5, 1000, 1032)
EXAMPLES = {
    "sums": (frames.SUMS, frames.FIRST, 0, encode_sections([SECTION], 1000)),
    "ask": (frames.ASK, 0, 406, b""),
    "notice": (frames.NOTICE, 0, 1770, Notice(Move(0, 1), Slots(395, 430), RECIPE).encode()),
    "knock": (frames.KNOCK, frames.ADRIFT, 1776, Knock(Move(0, 1), 7, 625, 593, 1772).encode()),
}


def test_the_key():
    assert node_key(VECTORS["secret"].encode(), int(VECTORS["node"])).hex() == VECTORS["key"]


def test_the_draws():
    draws = [words for name, *words in LINES if name == "draw"]
    assert [f"{draw(*map(int, words[:3])):08x}" for words in draws] == [w[3] for w in draws] != []


@pytest.mark.parametrize("name", EXAMPLES)
def test_the_frames(name):
    kind, flags, tick, body = EXAMPLES[name]
    frame = Frame(kind, frames.STEADY | flags, 263, 9, 1000, 2 * tick, body)
    assert seal(frame, bytes.fromhex(VECTORS["key"])).hex() == VECTORS[name]
