"""Stories about rounds, revisions and crashes, on the in-process driver."""

import json
from dataclasses import replace

import numpy as np
import pytest

from fieldsum.engine.answers import plain
from fieldsum.engine.area import rounds
from fieldsum.protocol.backhaul import Delivery
from tests.engine.recording import ROUND_S, ROUNDS, mean
from tests.engine.story import CLOSING_S, Story


@pytest.fixture
def story():
    return Story()


def test_a_round_is_answered_as_soon_as_its_bases_close_it(story):
    story.play(range(4))
    for query in story.recording.queries:
        [answer] = story.answers(query.name, 3)
        assert (answer.status, answer.published_s) == ("ok", 3 * ROUND_S + CLOSING_S)
    story.check_promises(range(4))


def test_a_slow_base_delays_only_the_queries_that_need_it(story):
    story.play(range(3))
    story.play([3], story.west)
    assert story.answers("west", 3)
    assert not story.answers("all", 3) + story.answers("east", 3)

    story.deliver(3, story.east)
    story.engine.run(3.9 * ROUND_S)
    assert [answer.status for answer in story.answers("all", 3)] == ["ok"]


def test_a_silent_base_is_given_up_on_within_the_round_and_its_backlog_is_a_revision(story):
    story.play(range(3))
    story.play([3], story.west)
    story.wait_until(4 * ROUND_S)
    [refusal], [degraded] = story.answers("east", 3), story.answers("all", 3)
    assert (refusal.status, degraded.status) == ("refused", "degraded")
    assert refusal.published_s == pytest.approx((3 + rounds.DEADLINE) * ROUND_S)

    story.deliver(3, story.east)
    story.play([4])
    assert [answer.status for answer in story.answers("east", 3)] == ["refused", "ok"]
    assert [answer.status for answer in story.answers("all", 3)] == ["degraded", "ok"]
    assert len(story.answers("west", 3)) == 1
    story.check_promises(range(5))


def test_a_backlog_that_comes_with_news_of_a_query_still_revises_the_others(story):
    story.play(range(3))
    story.play([3], story.west)
    story.wait_until(4 * ROUND_S)
    story.deliver(3, story.east)
    story.deliver(4)
    story.engine.save_query(mean("new", from_round=3))
    story.engine.run(4 * ROUND_S + CLOSING_S)
    assert [answer.status for answer in story.answers("east", 3)] == ["refused", "ok"]


def test_a_backlog_older_than_the_engines_memory_is_merged_with_what_the_store_kept(story):
    story.play(range(2))
    story.play(range(2, ROUNDS - 1), story.west)
    story.engine.crash()
    story.engine.restart((ROUNDS - 1) * ROUND_S)
    for round_ in range(2, ROUNDS - 1):
        story.deliver(round_, story.east)
    story.play([ROUNDS - 1])
    for round_ in range(2, ROUNDS - 2):
        first, last = story.answers("all", round_)
        assert set(first.contributors.ids()) < set(last.contributors.ids())
    story.check_promises(range(ROUNDS))


@pytest.mark.parametrize("rounds_late", [1, 12])
def test_a_late_solution_revises_only_the_queries_that_gain_from_it(story, rounds_late):
    story.play(range(3))
    late, *others = story.recording.deliveries[story.east, 3]
    for delivery in others:
        story.engine.deliver(delivery)
    story.play([3], story.west)
    story.play(range(4, 3 + rounds_late))
    story.engine.deliver(late)
    story.play([3 + rounds_late])
    assert [len(story.answers(name, 3)) for name in ("all", "west")] == [2, 1]


def test_a_backlog_that_comes_in_pieces_makes_one_revision_even_across_a_crash(story):
    story.play(range(3))
    story.play([3], story.west)
    story.wait_until(4 * ROUND_S)
    for delivery in story.recording.deliveries[story.east, 3][:-1]:
        story.engine.deliver(delivery)
        story.engine.run(4.1 * ROUND_S)
    assert len(story.answers("all", 3)) == 1

    story.engine.crash()
    story.engine.restart(4.2 * ROUND_S)
    story.play([4, 5])
    assert [answer.status for answer in story.answers("all", 3)] == ["degraded", "ok"]


@pytest.mark.parametrize("wrong_round", [5, 1000])
def test_a_base_whose_clock_was_briefly_ahead_is_still_waited_for(story, wrong_round):
    story.play(range(3))
    story.engine.deliver(Delivery(story.east, story.east, wrong_round, closes_round=True))
    story.play([3])
    story.engine.crash()
    story.engine.restart(3.9 * ROUND_S)
    story.play(range(4, 8))
    for round_ in range(3, 8):
        assert [answer.status for answer in story.answers("east", round_)] == ["ok"]


def test_deliveries_that_come_twice_change_nothing(story):
    once = Story()
    once.play(range(5))
    for round_ in range(5):
        story.deliver(round_)
        story.deliver(max(0, round_ - 2))
        story.play([round_])
    assert [a.contributors for a in story.engine.record.answers] == [
        a.contributors for a in once.engine.record.answers
    ]


def test_a_crash_in_any_round_leaves_the_answers_as_they_would_have_been(story):
    steady = Story()
    steady.play(range(8))
    for round_ in range(8):
        story.play([round_])
        story.engine.crash()
        story.engine.restart((round_ + 0.5) * ROUND_S)
    assert story.engine.record.answers == steady.engine.record.answers


def test_after_an_outage_every_missed_round_is_answered_from_what_the_bases_kept(story):
    story.play(range(2))
    story.engine.crash()
    story.engine.restart(9 * ROUND_S)
    story.engine.run(9 * ROUND_S)
    for round_ in range(2, 9):
        story.deliver(round_)
    story.engine.run(9 * ROUND_S + 1)
    assert all(story.answers("all", round_)[0].status == "ok" for round_ in range(2, 9))
    story.check_promises(range(9))


def test_after_an_outage_of_everything_every_missed_round_is_refused(story):
    story.play(range(2))
    story.engine.crash()
    story.engine.restart(9 * ROUND_S)
    story.wait_until(9.1 * ROUND_S)
    assert all(story.answers("all", round_)[0].status == "refused" for round_ in range(2, 9))


def test_a_query_saved_after_its_first_round_closed_is_answered_for_that_round(story):
    story.play(range(4))
    story.engine.save_query(mean("new", from_round=3))
    story.engine.run(3.5 * ROUND_S)
    assert [answer.status for answer in story.answers("new", 3)] == ["ok"]
    assert not story.answers("new", 2)


def test_a_query_is_answered_only_in_the_rounds_that_it_is_due(story):
    query = mean("sparse", from_round=1, every=2)
    story.engine.save_query(query)
    story.play(range(5))
    story.engine.save_query(replace(query, until_round=5))
    story.play(range(5, 9))
    assert [a.round for a in story.engine.record.answers if a.query == "sparse"] == [2, 4]


def test_a_region_with_no_sensor_is_refused_every_round(story):
    story.engine.save_query(mean("nowhere", box=(-2, -2, -1, -1)))
    story.play(range(3))
    assert [story.answers("nowhere", r)[0].status for r in range(3)] == ["refused"] * 3


def test_an_area_whose_base_is_lost_is_answered_in_time_from_what_another_base_hears(story):
    story.play(range(2))
    for delivery in story.recording.deliveries[story.east, 2]:
        story.engine.deliver(replace(delivery, base=story.west))
    story.play([2], story.west)
    story.wait_until(3 * ROUND_S - 1)
    assert [answer.status for answer in story.answers("east", 2)] == ["ok"]


def test_a_reading_that_two_bases_deliver_is_counted_once(story):
    for delivery in story.recording.deliveries[story.east, 0]:
        story.engine.deliver(replace(delivery, base=story.west))
    story.play([0])
    [answer] = story.answers("all", 0)
    assert len(answer.contributors) <= answer.members
    assert story.recording.holds(answer)


def test_the_record_holds_each_sum_once_and_every_contributor_is_in_one(story, tmp_path):
    story.play(range(2))
    story.play([2], story.west)
    story.wait_until(3 * ROUND_S)
    story.deliver(2, story.east)
    story.engine.crash()
    story.engine.restart(3 * ROUND_S)
    story.play([3])
    story.engine.write_record(tmp_path)

    sums = np.load(tmp_path / "sums.npz")
    rows = sums["term_sum"]
    ours = (sums["channel"] == "moisture")[rows]
    terms = list(zip(sums["round"][rows][ours], sums["term_node"][ours], strict=True))
    assert len(terms) == len(set(terms))
    for answer in map(json.loads, (tmp_path / "answers.jsonl").read_text().splitlines()):
        assert {(answer["round"], node) for node in answer["contributors"]} <= set(terms)
    assert np.isfinite(np.load(tmp_path / "field.npz")["moisture"][:4]).all()


def test_a_query_that_cannot_be_worked_out_is_refused_and_spoils_no_other(story, monkeypatch):
    of = plain._answer
    monkeypatch.setattr(plain, "_answer", lambda *a: 1 / 0 if a[1].name == "east" else of(*a))
    story.play(range(4))
    [refusal] = story.answers("east", 1)
    assert "failed to work it out" in refusal.reason
    assert refusal.published_s == ROUND_S + CLOSING_S
    assert story.answers("all", 3)[0].status == "ok"


def test_a_backlog_of_any_age_is_a_revision(story):
    story.play(range(2))
    story.engine.crash()
    story.engine.restart(200 * ROUND_S)
    story.wait_until(202 * ROUND_S)
    assert {a.round for a in story.engine.record.answers if a.query == "all"} == set(range(202))
    story.deliver(2)
    story.wait_until(203 * ROUND_S)
    assert [answer.status for answer in story.answers("all", 2)] == ["refused", "ok"]
