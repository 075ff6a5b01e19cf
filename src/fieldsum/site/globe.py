"""Between a site's metres and longitude and latitude. Points are rows of x and y."""

from functools import cache

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyproj import Transformer
from pyproj.exceptions import ProjError

from fieldsum.site.model import SiteError

LON_LAT = "OGC:CRS84"


class UnknownCrsError(SiteError):
    """A site works without a real coordinate system, but cannot then be put on a map."""


def to_degrees(crs: str, points_m: ArrayLike, places: int = 7) -> NDArray[np.float64]:
    """Seven places are good to a centimetre."""
    return _transform(crs, LON_LAT, points_m).round(places)


def to_metres(crs: str, degrees: ArrayLike, places: int) -> NDArray[np.float64]:
    """A point that lies outside the system's reach becomes infinite."""
    return _transform(LON_LAT, crs, degrees).round(places)


def _transform(source: str, target: str, points: ArrayLike) -> NDArray[np.float64]:
    x, y = np.asarray(points, np.float64).T
    return np.column_stack(_transformer(source, target).transform(x.tolist(), y.tolist()))


@cache
def _transformer(source: str, target: str) -> Transformer:
    try:
        return Transformer.from_crs(source, target, always_xy=True)
    except ProjError:
        crs = target if source == LON_LAT else source
        raise UnknownCrsError(f"the site's crs, {crs!r}, cannot be placed on the globe") from None
