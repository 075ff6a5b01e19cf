"""A site's layout while changes are being applied to it, and the checks on each change."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace

import numpy as np

from fieldsum.site.changes import (
    Add,
    AddChannel,
    Calibrate,
    Change,
    Edit,
    MarkBad,
    Move,
    Replace,
    Retire,
    Revoke,
    Version,
    describe,
)
from fieldsum.site.model import Attribute, Site, SiteError
from fieldsum.site.nodes import NOT_ATTRIBUTES, as_attribute, attribute_cells
from fieldsum.site.settings import parse_channel

FARTHEST_M = 100_000.0
"""A node this far outside the installed site is a slip, such as swapped coordinates."""


class ChangeError(SiteError):
    """One change of a list does not fit the site."""

    def __init__(self, index: int, change: Change, problem: str) -> None:
        super().__init__(f"change {index + 1} ({describe(change)}): {problem}")
        self.index, self.problem = index, problem


@dataclass(slots=True)
class Node:
    name: str
    role: str
    x_m: float
    y_m: float
    elevation_m: float
    basin: str
    channels: frozenset[str]
    attributes: dict[str, str] = field(default_factory=dict)
    in_service: bool = True
    is_revoked: bool = False
    installed_round: int = 0
    moved_round: int = 0


class Draft:
    """`nodes` is indexed by id, and only ever grows. After an error, throw the draft away."""

    def __init__(self, installed: Site) -> None:
        self._installed = installed
        self.channels = {channel.name: channel for channel in installed.channels}
        self.nodes = _rows(installed)
        self.id_of = dict(installed.id_of)
        self._is_numeric = {name: _holds_numbers(a) for name, a in installed.attributes.items()}
        """For each attribute; None while it is wholly blank. Queries rely on it, so it is kept."""
        xy = np.column_stack([installed.x_m, installed.y_m])
        self._corners_m = xy.min(axis=0) - FARTHEST_M, xy.max(axis=0) + FARTHEST_M

    def apply(self, version: Version) -> None:
        added = {change.name for change in version.changes if isinstance(change, Add)}
        for index, change in enumerate(version.changes):
            try:
                if isinstance(change, Retire) and change.name in added:
                    raise SiteError("one version cannot both add and retire a node")
                self._apply(change, version.from_round)
            except SiteError as error:
                raise ChangeError(index, change, str(error)) from None
        for column in [name for name, known in self._is_numeric.items() if known is None]:
            self._is_numeric[column] = _holds_numbers(as_attribute(self._cells(column)))
        if any(isinstance(change, Retire) for change in version.changes):
            for role in {"sensor", "base"} - {n.role for n in self.nodes if n.in_service}:
                raise SiteError(f"this would leave the site with no {role}")

    def pad(self, later: "Draft") -> None:
        """Take on the ids, channels and attributes of a later draft, with nothing in them."""
        self.channels, self._is_numeric = later.channels, later._is_numeric
        self.nodes += [
            replace(node, channels=frozenset(), in_service=False, installed_round=0)
            for node in later.nodes[len(self.nodes) :]
        ]

    def site(self) -> Site:
        nodes = list(enumerate(self.nodes))
        sensors = self.nodes[: 1 + max(id_ for id_, node in nodes if node.role == "sensor")]
        return replace(
            self._installed,
            channels=tuple(self.channels.values()),
            sensor_count=len(sensors),
            bases=tuple(id_ for id_, node in nodes if node.role == "base" and node.in_service),
            x_m=np.array([node.x_m for node in self.nodes]),
            y_m=np.array([node.y_m for node in self.nodes]),
            elevation_m=np.array([node.elevation_m for node in self.nodes]),
            basin=np.array([node.basin for node in self.nodes], np.str_),
            carries={c: np.array([c in node.channels for node in sensors]) for c in self.channels},
            names=tuple(node.name for node in self.nodes),
            attributes={column: self._attribute(column) for column in self._is_numeric},
            absent=frozenset(id_ for id_, node in nodes if not node.in_service),
            installed_round={id_: n.installed_round for id_, n in nodes if n.installed_round},
            moved_round={id_: node.moved_round for id_, node in nodes if node.moved_round},
        )

    def _apply(self, change: Change, round_: int) -> None:
        match change:
            case Add():
                self._add(change, round_)
            case Move():
                self._place(self._in_service(change.name), change, round_)
            case Edit():
                self._edit(self._in_service(change.name), change)
            case Replace():
                _check_not_revoked(node := _sensor(self._in_service(change.name)))
                node.installed_round = round_
            case Retire():
                self._in_service(change.name).in_service = False
            case AddChannel():
                if change.name in self.channels or not change.name.isidentifier():
                    raise SiteError("a channel needs a new name, of letters, digits and '_'")
                self.channels[change.name] = parse_channel(change.name, change.settings)
            case Revoke():
                self._node(change.name).is_revoked = True
            case Calibrate() | MarkBad():
                _sensor(self._node(change.name))
                self._check_channels([change.channel])

    def _add(self, change: Add, round_: int) -> None:
        if change.name not in self.id_of:
            self.id_of[change.name] = len(self.nodes)
            self.nodes.append(Node(change.name, change.role, 0, 0, 0, "", frozenset()))
        elif (known := self._node(change.name)).in_service:
            raise SiteError(f"there is already a node named {change.name!r}")
        elif known.role != change.role:
            raise SiteError(f"{change.name!r} is the name of a retired {known.role}")
        _check_not_revoked(node := self._node(change.name))
        node.in_service, node.installed_round = True, round_
        self._place(node, change, round_)
        self._edit(node, change)

    def _place(self, node: Node, change: Add | Move, round_: int) -> None:
        (low, high), x_m, y_m = self._corners_m, change.x_m, change.y_m
        if not (low[0] <= x_m <= high[0] and low[1] <= y_m <= high[1]):
            raise SiteError(f"that is over {FARTHEST_M / 1000:g} km from the site")
        node.x_m, node.y_m, node.moved_round = x_m, y_m, round_

    def _edit(self, node: Node, change: Add | Edit) -> None:
        if change.elevation_m is not None:
            node.elevation_m = change.elevation_m
        if change.basin is not None:
            node.basin = change.basin
        if change.channels is not None:
            if change.channels and node.role == "base":
                raise SiteError("a base has no probes")
            self._check_channels(change.channels)
            node.channels = frozenset(change.channels)
        for column, cell in change.attributes.items():
            if column in NOT_ATTRIBUTES:
                raise SiteError(f"{column!r} cannot be the name of an attribute")
            if self._is_numeric.setdefault(column) and as_attribute([cell]).dtype.kind != "f":
                raise SiteError(f"{column} holds numbers, and {cell!r} is not one")
            node.attributes[column] = cell

    def _check_channels(self, names: Iterable[str]) -> None:
        if unknown := [name for name in names if name not in self.channels]:
            raise SiteError(f"no channel {unknown[0]!r}: the site has {', '.join(self.channels)}")

    def _node(self, name: str) -> Node:
        if name not in self.id_of:
            raise SiteError(f"no node is named {name!r}")
        return self.nodes[self.id_of[name]]

    def _in_service(self, name: str) -> Node:
        if not (node := self._node(name)).in_service:
            raise SiteError(f"{name!r} has been retired")
        return node

    def _cells(self, column: str) -> list[str]:
        return [node.attributes.get(column, "") for node in self.nodes]

    def _attribute(self, column: str) -> Attribute:
        cells = self._cells(column)
        return (
            np.array(cells, np.str_) if self._is_numeric[column] is False else as_attribute(cells)
        )


def _rows(site: Site) -> list[Node]:
    cells: Mapping[str, list[str]] = {c: attribute_cells(a) for c, a in site.attributes.items()}
    places = np.column_stack([site.x_m, site.y_m, site.elevation_m]).tolist()
    return [
        Node(
            name,
            "base" if id_ >= site.sensor_count else "sensor",
            places[id_][0],
            places[id_][1],
            places[id_][2],
            str(site.basin[id_]),
            frozenset(c for c, has in site.carries.items() if id_ < len(has) and has[id_]),
            {column: cells[column][id_] for column in cells},
        )
        for id_, name in enumerate(site.names)
    ]


def _holds_numbers(column: Attribute) -> bool | None:
    if column.dtype.kind != "f":
        return False
    return True if np.isfinite(column).any() else None


def _sensor(node: Node) -> Node:
    if node.role != "sensor":
        raise SiteError(f"{node.name!r} is a base, not a sensor")
    return node


def _check_not_revoked(node: Node) -> None:
    if node.is_revoked:
        raise SiteError(
            f"{node.name!r} was revoked, and a new unit would share its key: use a new name"
        )
