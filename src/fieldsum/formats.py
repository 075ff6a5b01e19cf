"""The version of every format that outlives a process, or passes between two.

Raise a format's number whenever the last release could not read what is now written, or the other
way round. A format in `STORED` then needs a step in `cluster/upgrade_steps.py`, and every change
needs a line in CHANGELOG.md. Release 0.1.0 recorded no versions, and all of its formats count as 1.

The HTTP API has its version in its paths, and radio frames carry their own.
"""

from collections.abc import Mapping

from fieldsum.errors import FieldsumError

FIRST = 1

STORED = {
    "queries": 1,
    "answers": 2,
    # Each day's readings, as Parquet files.
    "history": 2,
    "alerts": 2,
    # Users, their tokens, and the audit log.
    "accounts": 1,
    "site": 1,
    # What `fieldsum install` works out from the site.
    "plan": 3,
    # Raw data from the bases, in the store and in each base's journal.
    "deliveries": 2,
    # All that is in the streams which can be recomputed: snapshots, leases and marks of progress.
    "derived": 3,
}
"""The store keeps a copy of this table, and no role starts unless the two agree."""

FORMATS = STORED | {"config": 1, "backup": 2, "gate report": 1}


class FormatError(FieldsumError):
    """Data is in a format that this release does not use."""


def refuse_newer(found: Mapping[str, int], where: object) -> None:
    """Raise `FormatError` if any of these formats is unknown, or newer than ours."""
    for name, version in found.items():
        if version > (ours := FORMATS.get(name, 0)):
            known = f"knows only up to {ours}" if ours else "does not know it"
            raise FormatError(
                f"{where} was written by a newer fieldsum: its {name!r} format is version "
                f"{version}, and this release {known}. Install the newer release"
            )


def outdated(found: Mapping[str, int]) -> list[str]:
    """The stored formats that need an upgrade, in the order of `STORED`.

    One that is not in `found` was added by a later release than the one that wrote the store.
    """
    return [name for name, ours in STORED.items() if found.get(name, 0) < ours]
