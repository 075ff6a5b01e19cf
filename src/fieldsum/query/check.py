"""Whether a site can answer a query at all, however the query was written."""

from dataclasses import replace

from fieldsum.query.grammar import suggest
from fieldsum.query.members import MIN_CELL_MEMBERS, basin_names, members
from fieldsum.query.model import Query, QueryError
from fieldsum.site import Site


def check_query(site: Site, query: Query) -> None:
    if query.aggregate == "table" or query.version != 1:
        raise QueryError("ask for a table in SQL, and make a new version by editing the query")
    channels = [channel.name for channel in site.channels]
    if query.channel not in channels:
        raise QueryError(f"no channel {query.channel!r}: {suggest(query.channel, channels)}")
    channel = site.channel(query.channel)
    if (
        query.threshold is not None
        and not channel.min - channel.step <= query.threshold <= channel.max
    ):
        raise QueryError(
            f"no probe can read this threshold: they read {channel.min:g} to {channel.max:g}"
        )
    if query.basin is not None and query.basin not in basin_names(site):
        raise QueryError(f"no basin {query.basin!r}: {suggest(query.basin, basin_names(site))}")
    if not len(members(site, query)):
        raise QueryError(": ".join(why_empty(site, query)))


def check_name(name: str) -> None:
    """A saved query is read and cancelled at a URL that holds its name."""
    if "/" in name or not name.isprintable() or not name.strip(". "):
        raise QueryError(f"{name!r} cannot be part of a URL: use letters, digits and '-'")


def why_empty(site: Site, query: Query) -> tuple[str, str]:
    """The problem with a query that has no members, and a way out."""
    if query.aggregate == "map" and len(members(site, replace(query, aggregate="mean"))):
        return f"no cell of this map has {MIN_CELL_MEMBERS} sensors", "ask for larger cells"
    x, y, z = site.x_m, site.y_m, site.elevation_m
    return (
        f"no sensor in this region measures {query.channel}",
        f"the site spans BOX({x.min():.0f}, {y.min():.0f}, {x.max():.0f}, {y.max():.0f}), "
        f"in metres, at elevations from {z.min():g} to {z.max():g} m; for degrees, write "
        "longitude BETWEEN .. AND ..",
    )
