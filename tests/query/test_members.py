"""Which sensors a query is about."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
import shapely

from fieldsum.query.check import check_query
from fieldsum.query.members import members, threshold_steps
from fieldsum.query.model import Query, QueryError

LEVEL = Query(name="q", aggregate="mean", channel="level", max_error=1)


def gauges(site):
    return np.flatnonzero(site.carries["level"]).tolist()


def test_a_region_is_the_overlap_of_all_that_is_named(delta):
    x, y, z = delta.x_m, delta.y_m, delta.elevation_m
    in_basin = [s for s in gauges(delta) if delta.basin[s] == "b20"]
    middle_x, middle_z = np.median(x[in_basin]), np.median(z[in_basin])
    query = replace(LEVEL, basin="b20", box=(0, 0, middle_x, y.max()), elevation_m=(middle_z, None))
    expected = [s for s in in_basin if x[s] < middle_x and z[s] >= middle_z]
    assert expected
    assert members(delta, query).ids.tolist() == expected


def test_a_box_holds_its_lower_edges_and_not_its_upper(delta):
    sensor = gauges(delta)[0]
    x, y = delta.x_m[sensor], delta.y_m[sensor]
    assert members(delta, replace(LEVEL, box=(x, y, x + 1, y + 1))).ids.tolist() == [sensor]
    assert not len(members(delta, replace(LEVEL, box=(x - 1, y, x, y + 1))))
    assert not len(members(delta, replace(LEVEL, box=(x, y - 1, x + 1, y))))


def test_a_map_lists_its_cells_of_ten_or_more_in_order_even_west_of_zero(delta):
    site = replace(delta, x_m=delta.x_m - 480_000)
    square = {s: (site.x_m[s] // 1500, site.y_m[s] // 1500) for s in gauges(site)}
    sizes = Counter(square.values())
    listed = sorted(cell for cell, size in sizes.items() if size >= 10)
    found = members(site, replace(LEVEL, aggregate="map", cell_m=1500))
    assert 0 < len(listed) < len(sizes)
    assert list(map(tuple, found.cells.tolist())) == listed
    assert found.ids.tolist() == [s for s in square if square[s] in listed]
    assert [listed[cell] for cell in found.cell] == [square[s] for s in found.ids]


def test_a_polygon_with_a_hole_agrees_with_geos(delta):
    centre = shapely.Point(delta.x_m.mean(), delta.y_m.mean())
    area = centre.buffer(6000).difference(centre.buffer(2500))
    rings = tuple(tuple(ring.coords) for ring in shapely.get_rings(area))
    inside = shapely.contains_xy(area, delta.x_m, delta.y_m)
    found = members(delta, replace(LEVEL, polygon=rings))
    assert found.ids.tolist() == [s for s in gauges(delta) if inside[s]]


def test_thresholds_are_compared_in_whole_steps(delta):
    level = delta.channel("level")
    for steps in range(level.steps + 1):
        assert threshold_steps(level, round(level.min + steps * level.step, 2)) == steps
    assert threshold_steps(level, 2.009) == level.to_steps(2.0)
    assert threshold_steps(level, -1e300) == -1
    assert threshold_steps(level, 1e300) == level.steps


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"channel": "levle"}, "did you mean 'level'"),
        ({"basin": "B7"}, "did you mean 'b07'"),
        ({"box": (0, 0, 1, 1)}, "no sensor in this region"),
        ({"aggregate": "map", "cell_m": 5}, "larger cells"),
    ],
)
def test_a_query_that_the_site_cannot_answer_is_told_why(delta, changes, message):
    with pytest.raises(QueryError, match=message):
        check_query(delta, replace(LEVEL, **changes))
