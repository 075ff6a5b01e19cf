"""A plan as bytes, for the store: deflated JSON with a format version."""

import json
import zlib
from dataclasses import fields

import numpy as np

from fieldsum.errors import FieldsumError
from fieldsum.planner.plan import Plan

VERSION = 3
_OTHER_SLOTS = 2
"""This version is still read, but for its first tree, whose slots were of another schedule."""


def encode_plan(plan: Plan) -> bytes:
    values = {field.name: getattr(plan, field.name) for field in fields(plan)}
    text = json.dumps({"version": VERSION} | values, default=lambda array: array.tolist())
    return zlib.compress(text.encode())


def decode_plan(data: bytes) -> Plan:
    try:
        values = json.loads(zlib.decompress(data))
        if (version := values["version"]) == _OTHER_SLOTS:
            values["first_parent"] = values["first_slot"] = []
        elif version != VERSION:
            raise FieldsumError(f"the stored plan has format {version}, and not {VERSION}")
        return Plan(
            seed=values["seed"],
            cell_steps=tuple(values["cell_steps"]),
            cuts=tuple(map(tuple, values["cuts"])),
            area_of=np.array(values["area_of"], np.int64),
            bases=tuple(values["bases"]),
            exact=np.array(values.get("exact", [0] * len(values["area_of"])), np.int64),
            first_parent=np.array(values["first_parent"], np.int64),
            first_slot=np.array(values["first_slot"], np.int64),
            first_roots=tuple(
                {int(base): roots for base, roots in table.items()}
                for table in values.get("first_roots", ())
            ),
        )
    except (zlib.error, KeyError, ValueError, TypeError) as error:
        raise FieldsumError(f"the stored plan is damaged: {error}") from error
