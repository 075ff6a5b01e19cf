"""A GeoJSON area, in longitude and latitude, as rings in the site's metres."""

import json
from functools import partial
from typing import Any

import numpy as np
import shapely
import shapely.geometry
from shapely.errors import ShapelyError
from shapely.geometry.base import BaseGeometry

from fieldsum.query.model import QueryError, Ring
from fieldsum.site.globe import UnknownCrsError, to_degrees, to_metres

MAX_CORNERS = 5000


def polygon_rings(text: str, crs: str) -> tuple[Ring, ...]:
    """A geometry, feature or collection. Overlapping parts are merged, so none cancels another."""
    try:
        parts = [shapely.geometry.shape(part) for part in _geometries(json.loads(text))]
    except json.JSONDecodeError as error:
        raise QueryError(f"it is not JSON ({error.msg}, at character {error.pos + 1})") from None
    except (ValueError, TypeError, LookupError, AttributeError, ArithmeticError, RecursionError,
            ShapelyError):  # fmt: skip
        raise QueryError("it is not a GeoJSON geometry, feature or feature collection") from None
    if not parts or any(p.is_empty or not p.geom_type.endswith("Polygon") for p in parts):
        raise QueryError("every geometry in it must be a Polygon or a MultiPolygon")
    corners = shapely.get_coordinates(parts)
    if len(corners) > MAX_CORNERS:
        raise QueryError(f"it has {len(corners):,} corners; simplify it to {MAX_CORNERS:,}")
    if not (np.abs(corners) <= (180, 90)).all():
        raise QueryError("GeoJSON is in degrees, longitude first; for metres use INSIDE BOX")
    for part in parts:
        if not part.is_valid:
            raise QueryError(f"its outline is broken ({shapely.is_valid_reason(part)})")
    rings = shapely.get_rings(shapely.get_parts(shapely.union_all(parts)))
    return tuple(_in_metres(shapely.get_coordinates(ring)[:-1], crs) for ring in rings)


def rings_geojson(rings: tuple[Ring, ...], crs: str) -> str:
    """The area that `polygon_rings` would turn into these rings, to the nearest millimetre."""
    area: BaseGeometry = shapely.Polygon()
    for ring in rings:
        area = area.symmetric_difference(shapely.Polygon(ring).buffer(0))
    return shapely.to_geojson(shapely.transform(area, partial(to_degrees, crs, places=8)))


def _geometries(document: Any) -> list[Any]:
    if document["type"] == "FeatureCollection":
        return [feature["geometry"] for feature in document["features"]]
    return [document["geometry"] if document["type"] == "Feature" else document]


def _in_metres(degrees: Any, crs: str) -> Ring:
    try:
        metres = to_metres(crs, degrees, places=2)
    except UnknownCrsError:
        raise QueryError("the site's CRS is unknown; use INSIDE BOX") from None
    if not np.isfinite(metres).all():
        raise QueryError("it is far from the site; GeoJSON puts longitude before latitude")
    return tuple((x, y) for x, y in metres.tolist())
