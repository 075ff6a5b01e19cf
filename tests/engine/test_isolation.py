"""No accepted query may stop or delay another: whatever fails is refused alone, in its round."""

import asyncio
import math
from dataclasses import replace

import pytest

from fieldsum.engine.answers import plain
from fieldsum.engine.history.reader import History
from fieldsum.query.grammar import LanguageError
from fieldsum.query.language import parse
from fieldsum.query.model import QueryError
from tests.engine.recording import mean, recording
from tests.engine.test_worker import live  # noqa: F401

QUANTILES = [replace(mean(f"q{n}"), aggregate="quantile", quantile=n / 31) for n in range(1, 31)]


async def test_many_heavy_queries_are_all_answered(live):  # noqa: F811
    await live.store.queries.save_all(QUANTILES)
    async with live.worker():
        await live.play(range(2))
        for query in QUANTILES:
            assert (await live.answers(query.name, 1))[0].status != "refused"


@pytest.mark.parametrize("trouble", ["answer", "crash", "channel"])
async def test_a_query_that_fails_is_refused_alone_and_at_once(live, monkeypatch, trouble):  # noqa: F811
    bad, answer_of = mean("bad", min_coverage=0.01), plain._answer

    def answer_badly(site, query, *arguments):
        answer = answer_of(site, query, *arguments)
        if query.name == "bad" and trouble == "crash":
            raise MemoryError
        return replace(answer, reason="x" * 9_000_000) if query.name == "bad" else answer

    if trouble == "channel":
        bad = replace(bad, channel="retired")
    else:
        monkeypatch.setattr(plain, "_answer", answer_badly)
    await live.store.queries.save(bad)
    async with live.worker():
        await live.play(range(2))
        assert (await live.answers("bad", 1))[0].status == "refused"


async def test_a_table_that_never_ends_delays_no_other_query(live, monkeypatch):  # noqa: F811
    table = History.table

    async def slowly(history, sites, query, *arguments):
        return await (
            asyncio.Future() if query.name == "slow" else table(history, sites, query, *arguments)
        )

    monkeypatch.setattr(History, "table", slowly)
    for name in "slow", "quick":
        sql = "SELECT basin, AVG(moisture) FROM sensors GROUP BY basin"
        await live.store.queries.save(parse(sql, live.recording.site, 0, name).query)
    async with live.worker():
        await live.play(range(3))
        await live.answers("quick", 2)


@pytest.mark.parametrize(
    "condition",
    [
        " AND ".join(f"moisture < (SELECT AVG(moisture) + {n} FROM sensors)" for n in range(20)),
        " OR ".join(f"DISTANCE('b00-probe-001') < {n} KM" for n in range(1, 3000)),
        "moisture > " + "IF(1 > " * 15 + "1" + ", 1, 2)" * 15,
    ],
    ids=["subqueries", "long", "nested"],
)
def test_a_statement_that_would_take_long_to_compile_is_refused(condition):
    condition = condition.replace("b00-probe-001", recording().site.names[0])
    with pytest.raises(LanguageError, match="too large"):
        parse(f"SELECT name FROM sensors WHERE {condition}", recording().site, 5)


async def test_a_damaged_snapshot_stops_no_answer(live):  # noqa: F811
    await live.store.fields.put(f"{live.recording.west}.0.0", b"damaged")
    await live.deliver(17)
    async with live.worker():
        assert (await live.answers("all", 17))[0].status == "ok"


async def test_a_query_that_could_not_be_read_back_is_never_saved(store):
    with pytest.raises(QueryError):
        await store.queries.save(mean("endless", max_error=math.inf))
    assert await store.queries.all() == []
