"""What the terminal shows of an answer."""

import re
from datetime import UTC

from hypothesis import given
from hypothesis import strategies as st

from fieldsum.api.schemas import AnswerRow
from fieldsum.cli.answers import line as answer_line
from tests.docs import code_blocks

ROW = AnswerRow.model_validate_json(*code_blocks("reading-an-answer.md", "json"))


def shown(**changes):
    return answer_line(ROW.model_copy(update=changes), UTC).renderables[0].plain


@given(st.floats(-1e4, 1e4), st.just(0.0) | st.floats(1e-6, 1e3))
def test_a_printed_interval_always_holds_the_published_one(value, bound):
    line = shown(
        region_value=value,
        region_bound=bound,
        region_lower=value - bound,
        region_upper=value + bound,
    )
    middle, half = map(float, re.search(r"(\S+) ± (\S+)", line).groups())
    assert abs(middle - value) + bound <= half + 1e-6


def test_a_figure_that_may_be_far_off_one_way_is_shown_with_its_ends():
    line = shown(region_value=161.0, region_bound=680.0, region_lower=109.0, region_upper=841.0)
    assert "161 (109 to 841)" in line


def test_a_map_is_shown_by_its_range_and_its_widest_bound():
    line = shown(region_value=[20.0, None, 31.5], region_bound=[0.5, None, 2.0])
    assert "3 cells, 20.0 to 31.5 ± 2.0 %" in line


def test_a_refusal_has_its_reason_and_no_number():
    line = shown(status="refused", reason="none was heard", region_value=None, region_bound=None)
    assert line.endswith("refused: none was heard")
    assert "±" not in line
