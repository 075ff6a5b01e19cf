"""Replays of the real node, base and engine code, through the faults that the backhaul has."""

import json
from dataclasses import replace

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from fieldsum import native
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example, write_example
from fieldsum.sim.replay import Replay
from fieldsum.sim.workload import Fault, load_workload
from tests.command import fieldsum

ROUND_S = 600
FILES = ["answers.jsonl", "field.npz", "radio.npz", "stored.jsonl", "sums.npz"]
TROUBLES = ("deaths", "restarts", "interference", "backhaul_cut", "engine_crash")


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.fixture(scope="module")
def tiny():
    return make_workload(example("tiny", bases=1, rounds=8))


def answers_through(workload, *faults):
    """Of one standing query, by round and revision."""
    run = Replay(replace(workload, world=replace(workload.world, faults=faults)))
    run.run()
    name = next(q.name for q in workload.queries if q.aggregate == "mean" and not q.from_round)
    return {(a.round, a.revision): a for a in run.engine.stored_answers() if a.query == name}


def test_one_seed_gives_one_record_on_any_number_of_cores(tmp_path):
    write_example("tiny", tmp_path / "workload", rounds=6, troubles=TROUBLES)
    for cores in (1, 2):
        done = fieldsum(
            "replay", tmp_path / "workload", "--record", tmp_path / str(cores), "--cores", cores
        )
        assert done.returncode == 0, done.stderr
    assert "40 sensors, 6 rounds" in done.stdout
    assert sorted(contents(tmp_path / "1")) == FILES
    assert contents(tmp_path / "1") == contents(tmp_path / "2")


@pytest.mark.skipif(not native.has_tools(), reason="needs a C compiler and Python's headers")
def test_the_simulator_compiles_and_then_gives_the_same_record_as_its_source(tmp_path):
    outcome = native.build()
    assert "could not" not in outcome, outcome
    write_example("tiny", tmp_path / "workload", rounds=12, troubles=TROUBLES)
    done = fieldsum("replay", tmp_path / "workload", "--record", tmp_path / "compiled")
    assert done.returncode == 0, done.stderr
    with threadpool_limits(1):
        run = Replay(load_workload(tmp_path / "workload"))
        run.run()
        run.write_record(tmp_path / "source")
    assert contents(tmp_path / "compiled") == contents(tmp_path / "source")


def test_every_contributor_sampled_and_sent(tiny, tmp_path):
    run = Replay(tiny)
    run.run()
    run.write_record(tmp_path)
    radio, channels = np.load(tmp_path / "radio.npz"), {q.name: q.channel for q in tiny.queries}
    answers = list(map(json.loads, (tmp_path / "answers.jsonl").read_text().splitlines()))
    assert any(answer["contributors"] for answer in answers)
    for answer in answers:
        round_, sensors = answer["round"], answer["contributors"]
        assert radio[f"sampled_{channels[answer['query']]}"][round_, sensors].all()
        assert np.isin(sensors, radio["sender"][radio["time_s"] // ROUND_S == round_]).all()


def test_a_cut_backhaul_is_refused_in_time_and_revised_from_the_backlog(tiny):
    answers = answers_through(tiny, Fault("backhaul_cut", 3 * ROUND_S, tiny.site.bases, 1300))
    assert answers[3, 1].status == "refused"
    assert answers[3, 1].published_s <= 4 * ROUND_S
    assert answers[3, 2].published_s >= 3 * ROUND_S + 1300
    assert len(answers[3, 2].contributors)


def test_a_journal_outlives_its_bases_outage(tiny):
    cut = Fault("backhaul_cut", 3 * ROUND_S, tiny.site.bases, 700)
    answers = answers_through(tiny, cut, Fault("base_outage", 4 * ROUND_S, tiny.site.bases, 900))
    assert answers[3, 2].published_s >= 4 * ROUND_S + 900
    assert len(answers[3, 2].contributors)


@pytest.mark.parametrize("at_s", [2 * ROUND_S, 7 * ROUND_S], ids=["midway", "past the end"])
def test_a_crashed_engine_answers_every_missed_round_once_it_is_back(tiny, at_s):
    answers = answers_through(tiny, Fault("engine_crash", at_s, down_s=1500))
    assert not [a for a in answers.values() if at_s < a.published_s < at_s + 1500]
    assert all(answers[round_, 1].status != "refused" for round_ in range(8))


def test_bad_input_gets_a_sentence(tmp_path):
    done = fieldsum("replay", tmp_path / "nowhere")
    assert done.returncode == 1
    assert "nowhere is not a folder" in done.stderr
    assert "Traceback" not in done.stderr
