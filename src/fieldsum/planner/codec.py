"""A plan as bytes: a zip of one JSON head and plain arrays. The store keeps it in this form."""

import io
import json
import zipfile
import zlib
from collections.abc import Callable
from dataclasses import astuple
from functools import partial

import numpy as np

from fieldsum.errors import FieldsumError
from fieldsum.planner.arrays import Ints
from fieldsum.planner.layout import Hearing, Layout
from fieldsum.planner.plan import Plan
from fieldsum.planner.shape import Shape
from fieldsum.protocol.plan import Air, Tree
from fieldsum.protocol.recipe import Mix, Recipe, Tally

_FIXED_COLUMNS = 9
"""Of a layout's table. Two more follow for each channel."""


def encode_plan(plan: Plan) -> bytes:
    head = {
        "air": astuple(plan.air),
        "trees": [astuple(layout.tree) for layout in plan.layouts],
        "recipes": [
            (
                r.branch,
                r.mixes,
                [(*t[:2], t.seats and hex(t.seats)) for t in r.tallies],
                r.allowance,
            )
            for r in plan.recipes
        ],
    }
    arrays = {"area_of": plan.area_of, "frequency": plan.frequency, **plan.hearing._asdict()}
    for layout in plan.layouts:
        arrays[f"tree{layout.tree.number}"] = _to_table(layout)
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w") as archive:
        # A bare ZipInfo has a fixed date, so that one plan always gives the same bytes.
        archive.writestr(zipfile.ZipInfo("head"), json.dumps(head), zipfile.ZIP_DEFLATED)
        for name, array in arrays.items():
            data = array.astype("<i4").tobytes()
            archive.writestr(zipfile.ZipInfo(name), data, zipfile.ZIP_DEFLATED, 1)
    return file.getvalue()


def decode_plan(data: bytes) -> Plan:
    try:
        with zipfile.ZipFile(io.BytesIO(data)) as archive:
            return _read_plan(archive, partial(_read_hearing, data))
    except (zipfile.BadZipFile, zlib.error, KeyError, ValueError, TypeError) as error:
        raise FieldsumError(f"the stored plan is damaged: {error}") from error


def _read_plan(archive: zipfile.ZipFile, read_hearing: Callable[[], Hearing]) -> Plan:
    array = partial(_read_array, archive)
    head = json.loads(archive.read("head"))
    recipes = tuple(
        Recipe(
            branch,
            tuple(Mix._make((*mix[:-1], ())) for mix in mixes),
            tuple(Tally(c, t, seats and int(seats, 16)) for c, t, seats in tallies),
            allowance,
        )
        for branch, mixes, tallies, allowance in head["recipes"]
    )
    layouts = [
        _from_table(Tree(*tree), array(f"tree{number}"), len(recipes[0].mixes))
        for number, tree in enumerate(head["trees"])
    ]
    return Plan(
        Air(*head["air"]),
        array("area_of"),
        array("frequency"),
        tuple(layouts),
        recipes,
        read_hearing,
    )


def _read_array(archive: zipfile.ZipFile, name: str) -> Ints:
    return np.frombuffer(archive.read(name), "<i4").astype(np.int64)


def _read_hearing(data: bytes) -> Hearing:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        return Hearing(*(_read_array(archive, name) for name in Hearing._fields))


def _to_table(layout: Layout) -> Ints:
    chances = np.round([layout.up * 1000, layout.down * 1000]).astype(np.int64)
    timing = layout.slot, layout.door, layout.branch, layout.witness, layout.witness_slot
    return np.vstack(
        [
            layout.shape.sensors,
            layout.shape.above,
            chances,
            *timing,
            layout.samples_every,
            layout.zone,
        ]
    )


def _from_table(tree: Tree, flat: Ints, channels: int) -> Layout:
    columns = _FIXED_COLUMNS + 2 * channels
    fixed, by_channel = np.split(flat.reshape(columns, len(flat) // columns), [_FIXED_COLUMNS])
    sensors, above, up, down, slot, door, branch, witness, asked = fixed
    shape, (every, zone) = Shape(sensors, above), np.split(by_channel, 2)
    up, down = up / 1000, down / 1000
    return Layout(tree, shape, up, down, slot, door, branch, witness, asked, every, zone)
