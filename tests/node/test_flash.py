from hypothesis import given
from hypothesis import strategies as st

from fieldsum.node.upkeep import decode_saved, encode_saved


@given(st.lists(st.integers(-(10**6), 10**8), max_size=4))
def test_what_is_saved_comes_back(numbers):
    assert decode_saved(encode_saved(numbers), len(numbers)) == numbers


def test_a_torn_or_damaged_record_counts_as_blank():
    record = encode_saved([-1200, 51_200, 2])
    assert decode_saved(None, 3) == [0, 0, 0]
    for bit in range(8 * len(record)):
        flipped = (int.from_bytes(record) ^ 1 << bit).to_bytes(len(record))
        assert decode_saved(record[: bit // 8], 3) == decode_saved(flipped, 3) == [0, 0, 0]
