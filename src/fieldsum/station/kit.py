"""A base's kit as the store holds it, so that a base need not fetch the whole site's plan.

It names the nodes whose keys the base needs, and leaves the keys out.
"""

import json
from dataclasses import astuple

from fieldsum.protocol.keys import node_key
from fieldsum.protocol.plan import Air, BaseKit, BasePart, Place, Tree, Witness


def encode_kit(kit: BaseKit) -> bytes:
    parts = [
        (astuple(part.tree), part.children, part.witnesses, part.door, list(part.areas.items()))
        for part in kit.parts
    ]
    return json.dumps([kit.node, astuple(kit.air), parts, list(kit.keys)]).encode()


def decode_kit(data: bytes, secret: bytes) -> BaseKit:
    base, air, rows, known = json.loads(data)
    parts = tuple(
        BasePart(
            Tree(*tree),
            tuple(map(Place._make, children)),
            tuple(Witness._make([*row[:-1], Place(*row[-1])]) for row in witnesses),
            door,
            dict(areas),
        )
        for tree, children, witnesses, door, areas in rows
    )
    return BaseKit(base, Air(*air), parts, {node: node_key(secret, node) for node in known})
