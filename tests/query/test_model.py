"""Queries and answers, as JSON and as the store keeps them."""

import json

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fieldsum.query.contributors import Contributors
from fieldsum.query.model import Answer, Query, QueryError, load_queries

MEAN = {"name": "wet", "aggregate": "mean", "channel": "moisture", "max_error": 1}
HEAD = {"query": "wet", "round": 3, "revision": 1, "published_s": 1900.0, "confidence": 0.95}


@given(st.sets(st.integers(0, 40)) | st.sets(st.integers(0, 2**31)))
def test_contributors_unpack_to_the_ids_that_were_packed(ids):
    packed = Contributors.of(list(ids))
    assert packed.ids().tolist() == sorted(ids)
    assert len(packed) == len(ids)


def test_a_sensor_cannot_contribute_twice():
    with pytest.raises(ValueError, match=r"sensor 7 .* counted twice"):
        Contributors.of([7, 3, 7])


@pytest.mark.parametrize(
    ("sensors", "heard", "most_bytes"), [(6000, 170, 200), (600_000, 590_000, 14_000)]
)
def test_contributors_are_stored_small(sensors, heard, most_bytes):
    ids = np.random.default_rng(0).choice(sensors, heard, replace=False)
    assert len(Contributors.of(ids).packed) < most_bytes


def test_an_answer_has_the_record_form_and_survives_both_codecs():
    cells = np.array([1.5, np.nan], np.float32)
    answer = Answer(
        **HEAD, status="ok", contributors=Contributors.of([57, 12]), value=cells, bound=cells
    )
    line = json.loads(json.dumps(answer.to_json(), allow_nan=False))
    numbers = {
        "value": [1.5, None],
        "bound": [1.5, None],
        "region_value": None,
        "region_bound": None,
    }
    assert line == HEAD | numbers | {"status": "ok", "contributors": [12, 57]}
    assert Answer.from_json(line) == Answer.decode(answer.encode()) == answer


def test_a_refusal_and_a_list_of_gauges_survive_storing():
    refusal = Answer(**HEAD, status="refused", reason="no one\nwas heard")
    gauges = Answer(**HEAD, status="ok", value=np.int64(1), gauges=((np.int64(4), 0.75),))
    for answer in (refusal, gauges):
        assert Answer.decode(answer.encode()) == answer


def test_a_query_survives_storing():
    regions = {"polygon": [[[0, 0], [1, 0], [0, 1]]], "elevation_m": [None, 2], "box": [0, 0, 1, 1]}
    query = Query.from_json(MEAN | regions)
    assert Query.decode(query.encode()) == query
    assert hash(query) == hash(Query.decode(query.encode()))


def test_a_query_is_due_on_its_beat_while_it_stands():
    query = Query.from_json(MEAN | {"every": 3, "from_round": 2, "until_round": 9})
    assert [round_ for round_ in range(20) if query.is_due(round_)] == [3, 6]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("[{", "not JSON.*line 1"),
        ("{}", "expected a list"),
        ("[3]", "entry 1: a query is an object"),
        (json.dumps([MEAN, MEAN]), "2 queries are named 'wet'"),
        (json.dumps([MEAN, MEAN | {"evry": 2}]), "entry 2: 'evry': a query has no such key"),
        (json.dumps([MEAN | {"aggregate": "avg"}]), "'aggregate': input should be 'mean'"),
        (json.dumps([MEAN | {"aggregate": "map"}]), "a map needs 'cell_m'"),
        (json.dumps([MEAN | {"confidence": 95}]), "such as 0.95"),
        (json.dumps([MEAN | {"max_error": float("nan")}]), "'max_error': .*finite"),
        (json.dumps([MEAN | {"box": [5, 0, 1, 1]}]), "x0 < x1"),
    ],
)
def test_a_bad_queries_file_says_what_and_where(tmp_path, text, message):
    (tmp_path / "queries.json").write_text(text)
    with pytest.raises(QueryError, match=f"queries.json.*{message}"):
        load_queries(tmp_path / "queries.json")
