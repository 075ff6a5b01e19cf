"""What the API must not take on trust, or let out as it came."""

import json
import time
from dataclasses import replace
from datetime import timedelta

import pytest

from fieldsum.api.routes import questions
from fieldsum.clock import Clock
from fieldsum.config import ConfigError
from fieldsum.engine.answers.agenda import Mark
from fieldsum.engine.live.archive import Progress, save_mark, save_progress
from fieldsum.site.changes import Add, Edit, Version
from fieldsum.site.diff import Wanted, diff, listing
from fieldsum.store import StoreUnavailableError
from fieldsum.units import DAY_S
from tests.api.running import MEAN, NOW_ROUND, answer
from tests.api.test_races import SQL, config, start  # noqa: F401


@pytest.fixture
def serve(start):  # noqa: F811
    return start


def as_admin(settings):
    token = next(token for token, role in settings.tokens().items() if role == "admin")
    return {"Authorization": f"Bearer {token}"}


async def test_a_typed_time_is_the_same_in_a_correction_and_in_a_query(serve, config):  # noqa: F811
    server, typed = await serve(), "2027-03-01T06:00"
    name = server.service.site.names[int(server.service.site.carries["moisture"].argmax())]
    change = {"kind": "mark_bad", "name": name, "channel": "moisture", "start": typed}
    await server.http.post("/site/versions", json={"changes": [change]}, headers=as_admin(config))
    asked = await server.http.post("/ask", json={"sql": f"{SQL['sql']} AT '{typed}'"})
    [period] = server.service.sites.periods
    assert period.from_round == asked.json()["answers"][0]["round"] == 30


async def test_a_clock_that_disagrees_with_the_sites_start_is_refused(serve):
    start_unix_s = (await serve()).service.site.start.timestamp()
    await serve(clock=Clock(start_unix_s))
    with pytest.raises(ConfigError, match="start_unix_s is refused"):
        await serve(clock=Clock(start_unix_s + 7200))


async def test_no_name_becomes_a_formula_in_an_export(serve, store):
    server, formula = await serve(), replace(MEAN, name="=1+1")
    await store.queries.save(formula)
    await store.answers.publish(answer(server.service.site, formula, 0))
    lines = (await server.http.get("/queries/=1+1/answers.csv")).text.splitlines()
    assert lines[1].startswith("'=1+1,")

    sites = server.service.sites
    added = Add(name="@SUM(A1)", x_m=sites.latest.x_m[0], y_m=sites.latest.y_m[0], elevation_m=-2)
    sites = sites.extended(Version(number=2, from_round=1, changes=(added,)))
    nodes = listing(sites.latest)
    assert "'@SUM(A1)" in nodes and "'-2" not in nodes
    assert not diff(sites, Wanted(nodes, None, None, None))


async def test_a_save_whose_outcome_is_unknown_still_has_its_target(serve, store, monkeypatch):
    async def lose_the_quorum(*_):
        raise StoreUnavailableError("no quorum")

    monkeypatch.setattr(questions, "_save", lose_the_quorum)
    await (await serve()).http.post("/queries", json=SQL | {"name": "lost"})
    [entry] = [json.loads(entry) async for _, entry in store.audit.newest_first()]
    assert (entry["target"], entry["outcome"]) == ("lost", "unknown")


async def test_a_table_asked_as_the_first_round_is_solved_is_not_about_round_minus_one(
    serve, monkeypatch
):
    unsolved = iter([0, 1])

    async def first_unsolved_round(_):
        return next(unsolved)

    monkeypatch.setattr(questions, "_first_unsolved_round", first_unsolved_round)
    reply = await (await serve()).http.post("/ask", json={"sql": f"{SQL['sql']} GROUP BY basin"})
    assert "no round has finished yet" in reply.json()["detail"]


async def test_a_count_over_a_threshold_that_no_probe_can_read_is_not_saved(serve):
    count = replace(MEAN, name="huge", aggregate="count_above", threshold=1e308)
    reply = await (await serve()).http.post("/queries", json=count.to_json())
    assert (reply.status_code, "no probe can read" in reply.text) == (422, True)


async def test_a_hole_in_the_history_fails_the_health_check(serve, store):
    server = await serve()
    await store.answers.publish(answer(server.service.site, MEAN, NOW_ROUND))
    await save_progress(store, server.service.site.bases[0], Progress(NOW_ROUND, hole=7))
    await server.service.feed.refresh()
    reply = await server.http.get("http://api/healthz")
    assert (reply.status_code, "hole from round 7" in reply.text) == (503, True)


async def test_revisions_that_have_long_been_owed_fail_the_health_check(serve, store):
    server = await serve()
    await store.answers.publish(answer(server.service.site, MEAN, NOW_ROUND))
    await save_mark(store, server.service.site.bases[0], Mark(round=NOW_ROUND - 4))
    await server.service.feed.refresh()
    reply = await server.http.get("http://api/healthz")
    assert (reply.status_code, "revisions have been owed" in reply.text) == (503, True)


async def test_a_reading_of_any_age_is_taken(serve, store):
    server = await serve(clock=Clock(time.time(), 600 * DAY_S, 1e-3))
    site = server.service.site
    gauge = site.names[int(site.carries["level"].argmax())]
    await store.site.change(
        [Edit(name=gauge, attributes={"link": "external"})], lambda: 0, key="once"
    )
    row = {
        "name": gauge,
        "time": (site.start + timedelta(days=1)).isoformat(),
        "channel": "level",
        "value": 1,
    }
    assert (await server.http.post("/readings", json={"readings": [row]})).json()["stored"] == 1
