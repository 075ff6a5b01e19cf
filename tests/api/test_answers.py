"""Reading answers over HTTP: the latest, history in pages, and the feed of changes."""

import pytest

from fieldsum.query.members import members
from tests.api.running import MEAN


def identities(page):
    return [(row["round"], row["revision"]) for row in page["answers"]]


def test_the_latest_is_the_newest_round_and_not_the_last_revision_published(http):
    page = http.get("/v1/answers/latest", params={"query": "mean"}).json()
    assert identities(page) == [(4, 1)]


def test_an_answer_has_a_time_a_unit_and_absolute_bounds(http, served):
    (row,) = http.get("/v1/answers/latest?query=mean&contributors=true").json()["answers"]
    assert row["time"] == f"{served.site.start:%Y-%m-%d}T00:40:00Z"
    assert (row["unit"], row["lower"], row["upper"]) == ("%", 20.79, 21.29)
    assert (row["region_lower"], row["region_upper"]) == (20.54, 21.54)
    assert row["contributor_ids"] == members(served.site, MEAN).ids[1:].tolist()
    assert row["contributors"] == row["members"] - 1


def test_a_refusal_is_a_null_row_with_its_reason(http):
    (row,) = http.get("/v1/queries/map/answers/2").json()["answers"]
    assert (row["status"], row["reason"]) == ("refused", "too few were heard")
    assert row["value"] is row["lower"] is row["region_upper"] is None


@pytest.mark.parametrize("limit", [1, 2, 5, 6])
@pytest.mark.parametrize(
    ("revisions", "round_3"), [("latest", [(3, 2)]), ("all", [(3, 1), (3, 2)])]
)
def test_pages_of_history_join_up(http, limit, revisions, round_3):
    seen, params, more = [], {"limit": limit, "revisions": revisions}, True
    while more:
        page = http.get("/v1/queries/mean/answers", params=params).json()
        seen += identities(page)
        params["cursor"], more = page["cursor"], page["more"]
    assert seen == [(0, 1), (1, 1), (2, 1), *round_3, (4, 1)]


def test_a_period_includes_its_start_and_not_its_end_in_any_time_zone(http, served):
    day = f"{served.site.start:%Y-%m-%d}"
    # The first is local: the site's clocks are an hour ahead of UTC.
    period = {"start": f"{day}T01:10", "end": f"{day}T00:30Z"}
    page = http.get("/v1/queries/mean/answers", params=period).json()
    assert identities(page) == [(1, 1), (2, 1)]


def test_the_feed_has_every_revision_in_the_order_of_publishing(http):
    seen, params, more = [], {"limit": 4, "query": "map"}, True
    while more:
        page = http.get("/v1/changes", params=params).json()
        seen += identities(page)
        params["cursor"], more = page["cursor"], page["more"]
    assert seen == [(0, 1), (1, 1), (2, 1), (3, 1), (4, 1), (3, 2)]


def test_a_cursor_from_another_store_is_refused_rather_than_waited_for(http):
    for path in ("/v1/changes", "/v1/events"):
        assert http.get(path, params={"cursor": 10**9}).status_code == 409


def test_a_misspelt_query_is_a_problem_with_a_suggestion(http):
    response = http.get("/v1/answers/latest", params={"query": "gauge"})
    assert response.status_code == 404
    assert response.headers["content-type"] == "application/problem+json"
    assert response.json()["detail"] == "no query 'gauge': did you mean 'gauges'?"
