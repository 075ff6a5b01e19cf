"""Tables against the truth: each interval holds, and each question means what it says."""

from functools import cache
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fieldsum.engine.answers.columns import columns_of
from fieldsum.engine.answers.selection import Readings, members_of, select
from fieldsum.engine.answers.tables import answer_of
from fieldsum.query.grammar import KEYWORDS, LanguageError, tokenize
from fieldsum.query.language import parse
from fieldsum.query.model import Answer
from fieldsum.query.tables import duck
from fieldsum.recovery.field import State
from fieldsum.site.history import SiteHistory
from tests.history.field import records, workload

STORM_ROUND = 170
QUESTIONS = (Path(__file__).parent / "questions.sql").read_text().splitlines()
QUESTIONS = [sql for sql in QUESTIONS if "'rivers'" not in sql]


@cache
def stored(kind):
    """`noisy` is what an engine knows, `true` the truth, and `heard` the truth that was heard."""
    site, rounds = workload().site, range(STORM_ROUND + 40)
    ids = np.arange(site.sensor_count)
    made = (records(ids, round_, exact=kind != "noisy") for round_ in rounds)
    columns = columns_of(site.carries, ids, ids, rounds, made)
    if kind != "noisy":
        columns["silent_rounds"] = stored("noisy")["silent_rounds"]
    for channel in site.carries if kind == "heard" else ():
        columns[f"{channel}_state"][stored("noisy")[f"{channel}_state"] != State.HEARD] = (
            State.FAILED
        )
    return columns


def answer(sql, kind="noisy", now=STORM_ROUND + 40):
    sites, readings = SiteHistory(workload().site), Readings([], stored(kind), 1, 1, 0)
    statement = parse(sql, sites.installed, now, once=True)

    def run(plan):
        inner = list(map(run, plan.subqueries))
        return select(
            duck.connect(), sites, plan, members_of(sites, plan, 0.95), readings, inner, 100_000
        )

    return statement.plan and answer_of(sites, statement.query, run(statement.plan), 0)


def rows(table, scope=3):
    """By label: the match, and the value, lower and upper end of each estimate."""
    estimates = [
        c for column, c in zip(table.columns, table.cells, strict=True) if column.estimated
    ]
    return {
        table.label(row): (
            table.match[row],
            [[end[row] for end in ends[scope : scope + 3]] for ends in estimates],
        )
        for row in range(len(table))
    }


def assert_within(truths, claims):
    for (truth, *_), (_, lower, upper) in zip(truths, claims, strict=True):
        assert truth is None or lower <= truth <= upper


@pytest.mark.parametrize("sql", QUESTIONS, ids=range(len(QUESTIONS)))
def test_the_truth_is_within_every_interval_and_no_row_is_missed(sql):
    noisy, true = answer(sql), answer(sql, "true")
    assert Answer.decode(noisy.encode()).table.to_json() == noisy.table.to_json()
    claimed, truth = rows(noisy.table), rows(true.table)
    is_cut = "LIMIT" in sql or "TOP" in sql
    assert is_cut or truth.keys() <= claimed.keys()
    for label, (match, cells) in claimed.items():
        is_ranked = is_cut and "ORDER BY" not in sql
        assert label in truth or match != "surely" or is_ranked or "heard" in sql
        if label in truth:
            assert_within(truth[label][1], cells)


@pytest.mark.parametrize("where", ["", "WHERE moisture > 38", "WHERE moisture BETWEEN 40 AND 40.5"])
def test_the_first_number_of_each_pair_is_about_the_contributors(where):
    functions = ("AVG", "SUM", "MIN", "MAX", "MEDIAN", "STDDEV", "COUNT", "RANGE")
    sql = f"SELECT {', '.join(f'{f}(moisture)' for f in functions)} FROM sensors {where} BY basin"
    for now in range(STORM_ROUND, STORM_ROUND + 40, 8):
        claimed = rows(answer(sql, now=now).table, scope=0)
        for label, (_, truths) in rows(answer(sql, "heard", now).table).items():
            assert_within(truths, claimed[label][1])


@pytest.fixture(scope="module")
def frame():
    """The truth, for pandas to answer from in its own way."""
    site, readings = workload().site, workload().world.readings
    count, rounds = site.sensor_count, np.arange(STORM_ROUND)
    facts = {"name": np.array(site.names), "basin": site.basin, "x": site.x_m, "y": site.y_m}
    columns = {k: np.tile(v[:count], len(rounds)) for k, v in (facts | site.attributes).items()}
    columns |= {c: readings[c][:STORM_ROUND].astype(float).round(2).ravel() for c in site.carries}
    whole = pd.DataFrame(columns | {"round": np.repeat(rounds, count)})
    times = site.start + pd.to_timedelta(whole["round"] * site.round_s, unit="s")
    whole["day"] = times.dt.tz_convert("Europe/Amsterdam").dt.strftime("%Y-%m-%d")
    whole["rise"] = whole.groupby("name")["level"].diff(6).round(2)
    return whole


def now(frame):
    return frame[frame["round"] == STORM_ROUND - 1]


def near_the_first_gauge(frame):
    centre = frame[frame.name == "b00-gauge-001"].iloc[0]
    return frame[np.hypot(frame.x - centre.x, frame.y - centre.y) <= 700]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (
            "basin, MAX(level) FROM sensors GROUP BY basin",
            lambda f: now(f).groupby("basin")["level"].max(),
        ),
        (
            "name, level FROM sensors ORDER BY level DESC LIMIT 10",
            lambda f: now(f).level.nlargest(10),
        ),
        (
            "COUNT(*) FROM sensors WHERE level > flood_stage",
            lambda f: [len(now(f).query("level > flood_stage"))],
        ),
        (
            "name FROM sensors WHERE CHANGE(level, 1 HOUR) > 20 CM",
            lambda f: now(f).query("rise > 0.2").sort_values("name").rise,
        ),
        (
            "COUNT(*) FROM sensors WHERE moisture < 40 OR level > 2",
            lambda f: [len(now(f).query("moisture < 40 or level > 2"))],
        ),
        (
            "AVG(moisture) FROM sensors GROUP BY basin, DAY LAST 7 DAYS",
            lambda f: f.groupby(["basin", "day"]).moisture.mean(),
        ),
        (
            "STDDEV(level) FROM sensors WITHIN 0.7 KM OF 'b00-gauge-001'",
            lambda f: [near_the_first_gauge(now(f)).level.std()],
        ),
        (
            "COUNT(*) FROM sensors WHERE level > 1.5 TODAY",
            lambda f: [f.query("level > 1.5 and day == '2027-03-02'").name.nunique()],
        ),
        (
            "DURATION(level > 1.5) FROM sensors WHERE name = 'b00-gauge-002' LAST 2 DAYS",
            lambda f: [len(f.query("level > 1.5 and name == 'b00-gauge-002'")) / 6],
        ),
        (
            "owner, MEDIAN(moisture) m FROM sensors GROUP BY owner HAVING COUNT(*) > 60 ORDER BY m",
            lambda f: (
                now(f)
                .groupby("owner")
                .moisture.agg(["median", "size"])
                .query("size > 60")["median"]
                .sort_values()
            ),
        ),
    ],
)
def test_with_exact_readings_it_agrees_with_pandas(frame, sql, expected):
    table = answer(f"SELECT {sql}", "true", STORM_ROUND).table
    wanted = list(expected(frame))
    assert any(wanted)
    assert [cells[0][0] for _, cells in rows(table).values()] == pytest.approx(wanted, abs=1e-4)


WORDS = sorted({sql[t.start : t.end] for sql in QUESTIONS for t in tokenize(sql)} | set(KEYWORDS))


@settings(max_examples=500)
@given(st.sampled_from(QUESTIONS), st.integers(0, 40), st.integers(0, 2), st.sampled_from(WORDS))
def test_a_mangled_question_is_answered_or_pointed_at(sql, at, cut, word):
    words = [sql[token.start : token.end] for token in tokenize(sql)]
    at %= len(words)
    try:
        answer(" ".join([*words[:at], word, *words[at + cut :]]))
    except LanguageError as error:
        assert error.hint and error.pointer().endswith("^")
