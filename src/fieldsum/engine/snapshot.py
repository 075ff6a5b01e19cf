"""One area's records and the health of its network, for one round."""

import json
import zlib
from dataclasses import dataclass, fields
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fieldsum.recovery.arrays import pack_arrays, unpack_arrays
from fieldsum.recovery.field import Field

__all__ = ["Field", "HealthTable", "Snapshot"]

_QUICKEST = 1


class HealthTable(NamedTuple):
    """Each sensor's latest `protocol.backhaul.Health`. -1 or NaN if it has sent none."""

    round: NDArray[np.int32]
    parent: NDArray[np.int32]
    charge_mah: NDArray[np.float32]
    temperature_c: NDArray[np.float32]
    restarts: NDArray[np.int32]
    etx: NDArray[np.float32]

    @classmethod
    def empty(cls, sensors: int) -> Self:
        round_, parent, restarts = np.full((3, sensors), -1, np.int32)
        charge_mah, temperature_c, etx = np.full((3, sensors), np.nan, np.float32)
        return cls(round_, parent, charge_mah, temperature_c, restarts, etx)


@dataclass(frozen=True, slots=True)
class Snapshot:
    """Every array follows the order of `Plan.areas[area]`. Values are as the probes read them."""

    area: int
    round: int
    fields: dict[str, Field]
    last_heard_round: NDArray[np.int32]
    """As known when the snapshot was made; -1 for never. So are the three below."""
    heard_by: NDArray[np.int32]
    """The base that last heard each sensor."""
    health: HealthTable
    base_heard_round: int
    """The last round that the area's own base has closed, or -1."""
    basis: str = ""
    """A digest of the readings that it was made from."""
    revocation: int = 0
    """The `SiteHistory.revocation` that it took account of."""

    def encode(self) -> bytes:
        """A line of JSON, then the arrays."""
        head = {name: getattr(self, name) for name in _HEAD} | {"channels": list(self.fields)}
        arrays = {"last_heard_round": self.last_heard_round, "heard_by": self.heard_by}
        for number, field in enumerate(self.fields.values()):
            arrays |= {f"{number}.{name}": array for name, array in vars(field).items()}
        body = zlib.compress(pack_arrays(arrays | self.health._asdict()), _QUICKEST)
        return json.dumps(head).encode() + b"\n" + body

    @staticmethod
    def head(data: bytes) -> dict[str, Any]:
        """Read the fields that are not arrays, which is quick. A damaged one rests on nothing."""
        try:
            return dict(json.loads(data[: data.index(b"\n")]))
        except ValueError:
            return {"round": 0, "basis": None, "revocation": -1}

    @classmethod
    def decode(cls, data: bytes) -> Self:
        head, arrays = cls.head(data), unpack_arrays(zlib.decompress(data.partition(b"\n")[2]))
        return cls(
            fields={
                name: Field(*(arrays[f"{number}.{part.name}"] for part in fields(Field)))
                for number, name in enumerate(head.pop("channels"))
            },
            last_heard_round=arrays["last_heard_round"],
            heard_by=arrays["heard_by"],
            health=HealthTable._make(arrays[name] for name in HealthTable._fields),
            **head,
        )


_HEAD = "area", "round", "base_heard_round", "basis", "revocation"
