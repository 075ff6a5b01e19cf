"""Codecs come in pairs, and no bytes from the air may do more than be refused."""

from contextlib import suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fieldsum.protocol import frames
from fieldsum.protocol.bits import MalformedFrameError
from fieldsum.protocol.frames import Frame, seal, unseal
from fieldsum.protocol.keys import Keyring, node_key
from fieldsum.protocol.notices import Knock, Move, Notice, Slots, read_knock
from fieldsum.protocol.plan import Air
from fieldsum.protocol.recipe import EXACT, ROUNDED, Mix, Recipe, Tally, sum_key
from fieldsum.protocol.sums import (
    MAX_AGE,
    Section,
    add_sections,
    decode_sections,
    disjoint,
    encode_sections,
)

ROUND = 1000
KEYS = {node: node_key(b"secret", node) for node in (7, 263, 9)}
KEYRING = Keyring(KEYS)

small = st.integers(0, 255)
seats = st.integers(0, 2**300)
sections = st.builds(
    Section,
    branch=st.integers(0, 20_000),
    round=st.integers(ROUND - MAX_AGE, ROUND),
    version=st.integers(0, 63),
    roll=seats,
    unread=st.frozensets(st.tuples(small, st.integers(0, 5)), max_size=3),
    shed=st.booleans(),
    sums=st.dictionaries(
        st.builds(sum_key, st.integers(0, 18), small, small), st.integers(-(2**40), 2**40)
    ),
)
recipes = st.builds(
    Recipe,
    branch=small,
    mixes=st.tuples(st.builds(Mix, small, small, small, small, st.tuples(seats))),
    tallies=st.tuples(st.builds(Tally, small, st.integers(-1, 5000), st.none() | seats)),
    allowance=small,
    version=st.integers(1, 63),
    from_round=st.integers(0, ROUND),
    until_round=st.integers(ROUND, 2**24),
)
moves = st.builds(Move, st.integers(0, 2**24), small)


@given(st.lists(sections, min_size=1, max_size=4))
def test_sections_survive_the_wire(sent):
    assert decode_sections(encode_sections(sent, ROUND), ROUND) == sent


def test_sections_of_different_recipes_are_added_and_still_say_who_followed_which():
    key = sum_key(EXACT, 0, 0)
    apart = [Section(1, 5, v, 1 << seat, sums={key: 3}) for seat, v in enumerate((2, 0, 2, 7))]
    (added,) = decode_sections(encode_sections(add_sections(apart), 5), 5)
    assert (added.rolls(), added.sums) == ([(2, 0b101), (0, 0b10), (7, 0b1000)], {key: 12})


@given(st.builds(Notice, moves, st.none() | st.builds(Slots, small, small), st.none() | recipes))
def test_notices_survive_the_wire(notice):
    assert Notice.decode(notice.encode()) == notice


@given(st.builds(Knock, moves, small, small, small, small))
def test_knocks_survive_the_wire(knock):
    assert Knock.decode(knock.encode()) == knock


@given(st.binary(max_size=127))
def test_any_bytes_are_decoded_or_refused(data):
    assert unseal(data, KEYRING, ROUND) is None
    for decode in (lambda body: decode_sections(body, ROUND), Notice.decode, Knock.decode):
        with suppress(MalformedFrameError):
            decode(data)


@pytest.mark.parametrize("sender", [7, 263])
def test_the_tag_tells_apart_two_senders_with_the_same_low_byte(sender):
    frame = Frame(frames.SUMS, frames.FIRST, sender, 9, ROUND, 0, b"sums")
    assert unseal(seal(frame, KEYS[sender]), KEYRING, ROUND) == frame


def test_changed_forged_and_replayed_sums_are_dropped():
    frame = Frame(frames.SUMS, 0, 7, 9, ROUND, 0, b"sums")
    data = seal(frame, KEYS[7])
    for bit in range(8 * len(data)):
        changed = (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data))
        assert unseal(changed, KEYRING, ROUND) is None
    assert unseal(seal(frame, KEYS[9]), KEYRING, ROUND) is None
    assert unseal(data, KEYRING, ROUND + 1) is None


def test_sections_that_share_a_reading_are_never_added():
    key = sum_key(EXACT, 0, 0)
    a, b = Section(1, 5, 0, 0b011, sums={key: 3}), Section(1, 5, 0, 0b110, sums={key: 4})
    assert add_sections([a, b]) == [a, b]
    assert disjoint([a, b]) == [a]


def test_two_roundings_of_one_sum_are_never_added():
    key = sum_key(ROUNDED, 0, 0)
    apart = [Section(1, 5, 0, 0b01, sums={key: 3}), Section(1, 5, 0, 0b10, sums={key: 4})]
    assert add_sections(apart) == apart


def test_no_rounded_sum_is_added_to_a_section_that_has_shed_some():
    shed = Section(1, 5, 0, 0b01, shed=True)
    apart = [shed, Section(1, 5, 0, 0b10, sums={sum_key(ROUNDED, 0, 0): 4})]
    assert add_sections(apart) == apart


@pytest.mark.parametrize(
    "knock",
    [
        Knock(Move(0, 0), 8, 5, 0, 5),
        Knock(Move(ROUND + 1, 0), 0, 5, 0, 5),
        Knock(Move(0, 0), 0, 5, 0, 2**32),
    ],
)
def test_a_well_signed_knock_that_makes_no_sense_is_refused(knock):
    frame = Frame(frames.KNOCK, 0, 7, 9, ROUND, 0, knock.encode())
    with pytest.raises(MalformedFrameError):
        read_knock(frame, Air(600, 0.024, 0.0015, 127, 8, 20, seed=0))
