"""What the map is drawn from: outlines, regions, the field and the network's health."""

from dataclasses import replace

import numpy as np
import pyogrio
import pytest
import shapely

from fieldsum.api.outlines import heart_of, outlines_of
from fieldsum.api.routes.network import _trace_routes
from fieldsum.engine.snapshot import HealthTable, Snapshot
from fieldsum.planner.codec import decode_plan
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.units import YEAR_S
from tests.api.running import deployed, site_config
from tests.history.field import store_newest, within

MEAN_PER_ID, BOUND = 0.01234, 0.5


def snapshot(site, area, sensors, round_):
    """Only sensors with even ids are heard. They form one chain to the base."""
    heard = sensors % 2 == 0
    field = within(sensors * MEAN_PER_ID, np.full(len(sensors), BOUND), heard)
    fields = dict.fromkeys(site.carries, field)
    last_heard, health = np.int32(np.where(heard, round_, -1)), HealthTable.empty(len(sensors))
    health.round[heard], health.parent[heard] = round_, [area, *sensors[heard][:-1]]
    health.charge_mah[heard] = site.battery_mah * (round_ + 1) * site.round_s / (10 * YEAR_S)
    heard_by = np.int32(np.where(heard, area, -1))
    return Snapshot(area, round_, fields, last_heard, heard_by, health, round_)


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    """Every area has closed round 7, and the first has also closed round 8."""
    with deployed(site_config(tmp_path_factory.mktemp("field"))) as deployment:
        areas = list(decode_plan(deployment.run(deployment.store.plan())).areas.items())
        for (area, sensors), round_ in [*((each, 7) for each in areas), (areas[0], 8)]:
            closed = snapshot(deployment.site, area, sensors, round_)
            deployment.run(store_newest(deployment.store, closed))
        yield deployment


@pytest.fixture
def http(served):
    with served.http("read") as client:
        yield client


def test_the_latest_field_is_whole_and_its_rounded_bounds_still_hold(served, http):
    field = http.get("/v1/field/level").json()
    assert (field["round"], field["complete"]) == (7, True)
    gauges = np.flatnonzero(served.site.carries["level"])
    value, bound = np.array([field["value"], field["bound"]], float)
    assert list(np.flatnonzero(np.isfinite(value))) == list(gauges)
    assert (abs(value[gauges] - gauges * MEAN_PER_ID) + BOUND <= bound[gauges] + 1e-6).all()
    assert field["contributors"] == list(gauges[gauges % 2 == 0])


def test_a_field_says_when_an_area_is_missing(http):
    field = http.get("/v1/field/moisture", params={"round": 8}).json()
    assert not field["complete"] and None in field["value"]
    assert http.get("/v1/field/moisture", params={"round": 9}).status_code == 404
    assert "this site has" in http.get("/v1/field/flow%2Fs").json()["detail"]


def test_every_route_leads_to_a_base_and_the_unheard_are_silent(served, http):
    network, count = http.get("/v1/network").json(), served.site.sensor_count
    assert network["silent"] == list(range(1, count, 2))
    assert set(network["hops"][1::2]) == set(network["battery_years"][1::2]) == {None}
    assert set(network["battery_years"][::2]) == {network["first_battery_years"]} == {10}
    roots = [sensor for sensor in range(count) if network["hops"][sensor] == 1]
    assert sum(network["carried"][root] for root in roots) == count // 2
    for sensor in range(0, count, 2):
        for _ in range(network["hops"][sensor]):
            sensor = network["parent"][sensor]
        assert sensor in served.site.bases


def test_reports_that_form_a_loop_give_no_route(served):
    parent = np.full(served.site.sensor_count, np.nan)
    parent[:4] = 1, 0, served.site.bases[0], 2
    hops, carried = _trace_routes(served.site, parent)
    np.testing.assert_equal(hops[:5], [np.nan, np.nan, 1, 2, np.nan])
    assert carried[:5].tolist() == [1, 1, 2, 1, 1]


def test_a_gis_reads_the_basins(http, tmp_path):
    (tmp_path / "basins.geojson").write_bytes(http.get("/v1/site/basins.geojson").content)
    basins = http.get("/v1/site").json()["basins"]
    assert pyogrio.read_info(tmp_path / "basins.geojson")["features"] == len(basins)


def test_a_site_with_a_grid_of_its_own_can_be_drawn_but_not_put_on_the_globe(tmp_path):
    config = site_config(tmp_path)
    settings = config.site / "site.json"
    settings.write_text(settings.read_text().replace("EPSG:32631", "our own grid"))
    with deployed(config) as deployment, deployment.http() as http:
        nodes, basins = http.get("/v1/site/nodes").json(), http.get("/v1/site/basins.geojson")
    assert nodes["x_m"] and nodes["longitude"] is None
    assert basins.status_code == 422 and "'our own grid'" in basins.json()["detail"]


@pytest.mark.parametrize("name", ["tiny", "strip", "bottleneck"])
def test_outlines_hold_their_sensors(name):
    site = make_workload(example(name, rounds=1)).site
    outlines, count = outlines_of(site), site.sensor_count
    shapes = [outlines.basins[basin] for basin in site.basin[:count]]
    assert shapely.contains_xy(outlines.ground, site.x_m[:count], site.y_m[:count]).all()
    assert shapely.contains_xy(shapes, site.x_m[:count], site.y_m[:count]).mean() > 0.95


@pytest.mark.parametrize("y_share", [0, 1], ids=["in a line", "on a diagonal"])
@pytest.mark.parametrize("x_share", [0, 1], ids=["on one pole", "spread"])
def test_even_a_site_with_no_width_has_outlines(x_share, y_share):
    site = make_workload(example("tiny", rounds=1)).site
    outlines = outlines_of(replace(site, x_m=site.x_m * x_share, y_m=site.x_m * y_share))
    assert all(shapely.contains_xy(shape, *heart_of(shape)) for shape in outlines.basins.values())
