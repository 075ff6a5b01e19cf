"""What a payload holds, and its layout in bits.

A payload is a list of groups, nearly always one, which share out the message's sensors. A group is
solved and proved on its own. It holds whole values, or sums with a few whole values beside them.
"""

from fieldsum.protocol.bitstream import (
    BitReader,
    BitWriter,
    MalformedFrameError,
    bit_length,
    read_subset,
    unzigzag,
    write_subset,
    zigzag,
)
from fieldsum.protocol.payload.grid import NO_READING, Grid
from fieldsum.protocol.payload.sums import TAG_BITS

LENGTH_STEP = 4
"""The number of sums is a multiple of this."""

COST_UNIT = 8
"""A cost is counted in eighths of a bit."""


class Group:
    """The readings of some sensors in one round, under one tag."""

    def __init__(self, ids: list[int], channels: int) -> None:
        self.ids = ids
        self.tag = 0
        # For each channel, the symbols that travel whole, by sensor. A sensor travels whole in all
        # its channels or in none, and one that does has NO_READING where it has no value.
        self.values: list[dict[int, int]] = [{} for _ in range(channels)]
        self.length = 0  # How many sums there are.
        self.sums = 0
        self.whole: set[int] = set()  # Sensors that must never be put in sums.
        self.coarse: set[int] = set()  # Sensors whose cells are wider.
        self.is_doubtful = False  # The base may not know these sensors, and a refresh is coming.
        # The rest is for relays, and a root leaves it out.
        self.unconfirmed = 0  # Sensors that the base lacks if the last message was lost.
        self.cost = 0  # The sensors' estimate of the information in their changes.


def write_groups(
    groups: list[Group], grids: tuple[Grid, ...], is_root: bool
) -> tuple[list[int], BitWriter]:
    """Return the ascending ids of all the groups, and the payload."""
    writer = BitWriter()
    if not groups:
        return [], writer
    ids = groups[0].ids
    if len(groups) > 1:
        ids = sorted([sensor for group in groups for sensor in group.ids])
    left = ids
    for group in groups:
        is_last = len(group.ids) == len(left)
        writer.fixed(1 if is_last else 0, 1)
        if not is_last:
            members = set(group.ids)
            _write_members(writer, members, left)
            left = [sensor for sensor in left if sensor not in members]
        _write_group(writer, group, grids, is_root)
    return ids, writer


def read_groups(
    reader: BitReader, ids: list[int], grids: tuple[Grid, ...], is_root: bool
) -> list[Group]:
    """Read what `write_groups` wrote."""
    groups = []
    while ids:
        members = ids if reader.fixed(1) else _read_members(reader, ids)
        if not members:
            raise MalformedFrameError("a group has no sensor")
        groups.append(_read_group(reader, members, grids, is_root))
        if len(members) == len(ids):
            break
        taken = set(members)
        ids = [sensor for sensor in ids if sensor not in taken]
    return groups


def _write_group(writer: BitWriter, group: Group, grids: tuple[Grid, ...], is_root: bool) -> None:
    writer.fixed(group.tag, TAG_BITS)
    writer.fixed(1 if group.length else 0, 1)
    if group.length:
        writer.golomb(group.length // LENGTH_STEP - 1, 5)
        writer.fixed(group.sums, group.length)
        writer.fixed(1 if group.is_doubtful else 0, 1)
    if not is_root:
        writer.golomb(group.unconfirmed)
        writer.golomb(group.cost, bit_length(len(group.ids)) + 2)
    _write_members(writer, group.coarse, group.ids)
    if group.length or not is_root:
        _write_members(writer, group.whole, group.ids)
    for ids in _whole_by_width(group):
        for channel in range(len(grids)):
            _write_values(writer, group.values[channel], ids, grids[channel])


def _read_group(reader: BitReader, ids: list[int], grids: tuple[Grid, ...], is_root: bool) -> Group:
    group = Group(ids, len(grids))
    group.tag = reader.fixed(TAG_BITS)
    if reader.fixed(1):
        group.length = (reader.golomb(5) + 1) * LENGTH_STEP
        group.sums = reader.fixed(group.length)
        group.is_doubtful = reader.fixed(1) == 1
    if not is_root:
        group.unconfirmed = min(reader.golomb(), len(ids))
        group.cost = reader.golomb(bit_length(len(ids)) + 2)
        if group.cost > 64 * COST_UNIT * len(ids) * len(grids):
            raise MalformedFrameError("a group's cost is more than any readings could have")
    group.coarse = set(_read_members(reader, ids))
    if group.length or not is_root:
        group.whole = set(_read_members(reader, ids))
    for sensors in _whole_by_width(group):
        for channel in range(len(grids)):
            _read_values(reader, group.values[channel], sensors, grids[channel])
    return group


def _whole_by_width(group: Group) -> list[list[int]]:
    """Return the fine sensors that travel whole, and the coarse: their symbols differ in scale."""
    ids = [each for each in group.ids if each in group.whole] if group.length else group.ids
    if len({each in group.coarse for each in ids}) < 2:
        return [ids]
    return [[each for each in ids if (each in group.coarse) == kind] for kind in (False, True)]


def _write_values(writer: BitWriter, values: dict[int, int], ids: list[int], grid: Grid) -> None:
    """Write who has a value, and the values: against their median, if there are three or more."""
    _write_members(writer, values, ids)
    symbols = [values[sensor] for sensor in ids if sensor in values]
    full_order = bit_length(grid.top_symbol) - 1
    if len(symbols) < 3:
        for symbol in symbols:
            writer.golomb(symbol, full_order)
        return
    symbols.sort()  # In place, here and below: a heavy relay has no room for copies.
    median = symbols[len(symbols) // 2]
    for index in range(len(symbols)):
        symbols[index] = zigzag(symbols[index] - median)
    symbols.sort()
    order = bit_length(symbols[len(symbols) // 2] * 5 // 8)
    writer.golomb(median, full_order)
    writer.golomb(order, 1)
    for sensor in ids:
        if sensor in values:
            writer.golomb(zigzag(values[sensor] - median), order)


def _read_values(reader: BitReader, values: dict[int, int], ids: list[int], grid: Grid) -> None:
    sensors = _read_members(reader, ids)
    full_order = bit_length(grid.top_symbol) - 1
    median, order, has_median = 0, full_order, len(sensors) >= 3
    if has_median:
        median, order = reader.golomb(full_order), reader.golomb(1)
    for sensor in sensors:
        code = reader.golomb(order)
        symbol = median + unzigzag(code) if has_median else code
        # An exact gauge's symbols go beyond the grid's own.
        if not NO_READING <= symbol <= grid.steps + len(grid.cuts) + 1:
            raise MalformedFrameError("a reading is outside its channel's range")
        values[sensor] = symbol


def _write_members(writer: BitWriter, members: "set[int] | dict[int, int]", ids: list[int]) -> None:
    write_subset(writer, [index for index in range(len(ids)) if ids[index] in members], len(ids))


def _read_members(reader: BitReader, ids: list[int]) -> list[int]:
    return [ids[index] for index in read_subset(reader, len(ids))]
