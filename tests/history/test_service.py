"""Tables and hydrographs through a real store and a real API server."""

import io
import re
import time

import fewsxml
import numpy as np
import pandas as pd
import pyogrio
import pytest
import xarray as xr

from fieldsum.client import Client, RefusedError
from tests.api.running import NOW_ROUND
from tests.command import fieldsum
from tests.history.field import FIRST_ROUND, store_rounds, storm_served, workload
from tests.store.running import PATIENCE_S

GAUGE = "b00-gauge-001"
DAILY = "SELECT AVG(moisture), MAX(level) FROM sensors GROUP BY basin, DAY LAST 7 DAYS"


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    with storm_served(tmp_path_factory.mktemp("history")) as deployment:
        yield deployment


@pytest.fixture
def client(served):
    with Client(served.urls, served.tokens["write"], PATIENCE_S) as client:
        yield client


def eventually(find):
    while not (found := find()):
        time.sleep(0.05)
    return found


def test_a_hydrograph_spans_files_and_snapshots_with_its_band_thresholds_and_gaps(client):
    frame, site = client.hydrograph(GAUGE), workload().site
    truth = workload().world.readings["level"][FIRST_ROUND:NOW_ROUND, site.id_of[GAUGE]]
    assert ((frame.lower - 1e-6 <= truth) & (truth <= frame.upper + 1e-6)).all()
    assert str(frame.index[0]) == "2027-03-01 17:40:00+01:00"
    assert set(frame.flood_stage) == {site.attributes["flood_stage"][site.id_of[GAUGE]]}
    unheard = [at for first, last in client.readings(GAUGE).gaps for at in range(first, last + 1)]
    assert unheard == np.flatnonzero(~frame.heard).tolist() != []
    with pytest.raises(RefusedError, match=f"did you mean '{GAUGE}'"):
        client.readings("b0-gauge-001")


def test_other_tools_read_a_hydrograph_and_a_table(client, tmp_path):
    rounds = NOW_ROUND - FIRST_ROUND
    csv = pd.read_csv(io.BytesIO(client.export_readings(GAUGE, "csv")))
    assert list(csv)[:5] == ["time", "name", "level", "level_lower", "level_upper"]
    assert len(csv) == csv.flood_stage.count() == rounds
    (tmp_path / "g.xml").write_bytes(client.export_readings(GAUGE, "xml"))
    (series,) = fewsxml.read(str(tmp_path / "g.xml")).series
    assert (series.header.locationId, len(series.event)) == (GAUGE, rounds)
    daily = xr.load_dataset(client.ask_for_file(DAILY, "nc"), engine="netcdf4")
    assert daily.avg_moisture.values.ravel().tolist() == client.ask(DAILY).avg_moisture.tolist()
    (tmp_path / "d.geojson").write_bytes(client.ask_for_file(DAILY, "geojson"))
    assert pyogrio.read_info(tmp_path / "d.geojson")["features"] == daily.avg_moisture.size


def test_a_server_with_a_damaged_or_empty_disk_gives_the_same_answer(client, served):
    before = client.ask(DAILY).avg_moisture.tolist()
    served.kill("api-0")
    damaged, *lost = (served.config.data / "history/api-0").glob("*.parquet")
    damaged.write_bytes(damaged.read_bytes()[:-900] + bytes(900))
    for path in lost:
        path.unlink()
    served.start_api(0)
    assert client.ask(DAILY).avg_moisture.tolist() == before


def test_history_outlives_the_snapshots(client, served):
    before = client.readings(GAUGE, end="2027-03-02")
    for key in served.run(served.store.fields.keys(f"*.*.{FIRST_ROUND}")):
        served.run(served.store.fields.delete(key))
    served.kill("api-0")
    served.start_api(0)
    assert client.readings(GAUGE, end="2027-03-02") == before


def test_a_time_with_no_readings_is_refused_and_not_guessed(client):
    (answer,) = client.past_answers("SELECT name, level FROM sensors AT ROUND 5").answers
    assert (answer.status, answer.table) == ("refused", None)
    assert "no readings of that time" in answer.reason


def test_a_place_on_the_map_can_be_named(client):
    near = client.ask("SELECT name, DISTANCE('rivers') FROM sensors WITHIN 300 M OF 'Karvell'")
    assert 0 < len(near) < 200 and near.distance.max() <= 300


def test_the_command_line_shows_a_table_and_a_gauge(served):
    where = "--url", served.urls[0], "--token", served.tokens["read"]
    assert re.search(r"b01 +2027-03-03 +[\d.]+ ±", fieldsum("ask", DAILY, *where).stdout)
    assert "flood_stage" in fieldsum("gauge", GAUGE, *where).stdout


def test_a_standing_table_is_published_revised_and_edited_under_one_name(client, served):
    def store(round_, **options):
        served.run(store_rounds(served.store, [round_], **options))

    def answers():
        return list(client.answers("soil", all_revisions=True))

    client.save("SELECT basin, AVG(moisture) FROM sensors GROUP BY basin", "soil")
    alert = client.alert("soil", None, "above", limit=5)
    store(NOW_ROUND, silent=np.flatnonzero(served.site.basin == "b01"))
    (first,) = eventually(answers)
    assert (first.status, [row.status for row in first.table.rows]) == (
        "degraded",
        ["ok", "refused"],
    )
    assert first.region_value[1] is None and first.reason.startswith("b01: coverage is 0.0%")
    (alarm,) = eventually(client.alarms)
    assert [gauge.name for gauge in alarm.gauges.worst] == ["b00"]

    store(NOW_ROUND)
    eventually(lambda: len(answers()) == 2)
    assert answers()[0] == first and (answers()[1].revision, answers()[1].status) == (2, "ok")

    with pytest.raises(RefusedError, match="under a new name"):
        client.edit("soil", "SELECT MAX(level) FROM sensors")
    edit = "SELECT owner, MIN(moisture) FROM sensors GROUP BY owner"
    assert client.edit("soil", edit).created and not client.edit("soil", edit).created
    with pytest.raises(RefusedError, match="now at version 2"):
        client.edit("soil", f"{edit} COVERAGE 50%", version=1)
    assert [(v.from_round, v.until_round) for v in client.versions("soil")] == [
        (NOW_ROUND, NOW_ROUND + 1),
        (NOW_ROUND + 1, None),
    ]
    served.worker_clock.time_s += served.site.round_s
    store(NOW_ROUND + 1)
    eventually(lambda: len(answers()) == 3)
    served.kill("api-0")
    served.start_api(0)
    assert [(a.query, a.version) for a in answers()] == [("soil", 1), ("soil", 1), ("soil", 2)]
    assert client.latest("soil").owner.tolist() == ["authority", "province", "water board"]
    assert [each.id for each in client.alerts() if each.query == "soil"] == [alert.id]
    assert len(pd.read_csv(io.BytesIO(client.export("soil", "csv")))) == 2 + 3
    assert client.cancel("soil").version == 2


def test_a_late_backlog_reaches_a_day_that_was_already_sealed(client, served):
    sql = "SELECT COUNT(*) FROM readings WHERE NOT heard BETWEEN ROUND 200 AND ROUND 210"
    assert client.ask(sql)["count"].sum() > 0
    served.run(store_rounds(served.store, range(200, 211), loss=0))
    eventually(lambda: client.ask(sql)["count"].sum() == 0)


def test_a_correction_reaches_the_history_and_revises_a_standing_table(client, served):
    other, both = "b00-gauge-002", f"name IN ('{GAUGE}', 'b00-gauge-002')"
    client.save(f"SELECT name, level FROM sensors WHERE {both}", "pair")
    [first] = eventually(lambda: list(client.answers("pair", end="2027-03-03T18:50Z")))
    raw, unchanged = client.hydrograph(GAUGE), client.hydrograph(other)
    shift = {"kind": "calibrate", "name": GAUGE, "channel": "level", "offset": 1.5}
    mud = {"kind": "mark_bad", "name": other, "channel": "level", "end": "2027-03-02T13:00Z"}
    since = {"start": "2027-03-02T12:00Z"}
    with Client(served.urls, served.tokens["admin"], PATIENCE_S) as admin:
        admin.change_site([shift | since, mud | since])

    moved = (client.hydrograph(GAUGE).value - raw.value).round(6)
    assert moved.tolist() == [1.5 * (time >= pd.Timestamp(since["start"])) for time in moved.index]
    missing = unchanged.index.difference(client.hydrograph(other).value.dropna().index)
    assert (str(missing[0]), len(missing)) == ("2027-03-02 13:00:00+01:00", 6)
    assert client.readings(other).heard.count(False) > (~unchanged.heard).sum()
    _, revised = eventually(lambda: (found := client.revisions("pair", first.round))[1:] and found)
    assert GAUGE in revised.correction
    assert revised.region_value == pytest.approx(
        [first.region_value[0] + 1.5, first.region_value[1]]
    )
