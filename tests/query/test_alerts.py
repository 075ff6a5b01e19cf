"""When an alert fires and clears, given one answer after another."""

from dataclasses import replace

from hypothesis import given
from hypothesis import strategies as st

from fieldsum.query.alerts import Rule, Standing, judge, judge_silence
from fieldsum.query.model import Answer, Query

ABOVE = Rule(when="above", limit=10, hysteresis=2)
REFUSED = (None, None, "refused")


def answer(round_, value, bound, status="ok"):
    head = {"query": "q", "revision": 1, "published_s": 0, "confidence": 0.95}
    return Answer(**head, round=round_, status=status, region_value=value, region_bound=bound)


def story(rule, *answers):
    """A # for each round that ends with the alert firing."""
    standing, told = Standing(), ""
    for round_, numbers in enumerate(answers):
        standing = judge(rule, standing, answer(round_, *numbers))
        told += "#" if standing.firing else "."
    return told


def test_an_estimate_over_the_limit_does_not_fire_until_its_bound_is_too():
    assert story(ABOVE, (11, 2), (11, 1), (11, 0.5)) == "..#"


def test_possibly_fires_as_soon_as_the_bound_crosses_the_limit():
    assert story(replace(ABOVE, certainty="possibly"), (8, 2), (8, 3, "degraded")) == ".#"


def test_a_value_that_hovers_at_the_limit_fires_once():
    assert story(ABOVE, (11, 0.1), (9, 0.1), (11, 0.1), (8, 0.1), (7, 0.1)) == "####."


def test_below_mirrors_above():
    assert story(replace(ABOVE, when="below"), (9, 2), (9, 0.1), (11, 0.1), (13, 0.1)) == ".##."


def test_losing_the_gauges_never_sounds_the_all_clear():
    assert story(ABOVE, (12, 1), (3, 20, "degraded"), REFUSED, (3, 1)) == "###."


def test_a_refusal_does_not_break_a_streak_and_a_low_answer_does():
    high = (12, 1)
    assert story(replace(ABOVE, answers=2), high, (9, 1), high, REFUSED, high) == "....#"


def test_a_map_fires_on_any_cell_and_clears_on_every_cell():
    cells = [((1, 12), (1, 1)), ((1, None), (1, None)), ((1, 9), (1, 1)), ((1, 1), (1, 1))]
    assert story(ABOVE, *cells) == "###."


def test_a_query_that_stays_degraded_fires_and_one_bad_round_does_not():
    ok, poor = (1, 1), (1, 9, "degraded")
    rule = Rule(when="degraded", answers=2)
    assert story(rule, poor, ok, poor, REFUSED, ok, poor, ok, ok) == "...####."


def test_a_revision_takes_the_place_of_its_round_and_an_old_one_is_ignored():
    rule = replace(ABOVE, answers=2)
    standing = judge(rule, Standing(), answer(5, 12, 1))
    assert judge(rule, standing, answer(5, 12, 0.5)) == standing
    assert judge(rule, standing, answer(4, 12, 0.5)) == standing
    unsure = judge(rule, standing, answer(6, 12, 5, "degraded"))
    assert not unsure.firing
    assert judge(rule, unsure, answer(6, 12, 1)).firing


def test_silence_fires_once_the_answers_that_it_needs_are_overdue():
    query = Query(name="q", aggregate="mean", channel="level", max_error=1, every=6)
    rule, standing = Rule(when="degraded", answers=2), Standing(round=6)
    assert not judge_silence(rule, standing, query, 20).firing
    assert judge_silence(rule, standing, query, 21).firing
    assert not judge_silence(rule, standing, replace(query, until_round=18), 99).firing
    assert not judge_silence(ABOVE, standing, query, 99).firing


@given(st.lists(st.tuples(st.floats(-9, 10), st.floats(-1, 1), st.floats(0, 30))))
def test_while_bounds_hold_a_sure_alert_never_fires_falsely(rounds):
    answers = [(true + miss * bound, bound + 1e-9) for true, miss, bound in rounds]
    assert "#" not in story(ABOVE, *answers)
