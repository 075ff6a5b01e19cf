"""What the engines of two areas tell each other about the queries that they share."""

from dataclasses import dataclass

from fieldsum.engine.packing import pack, unpack


@dataclass(frozen=True, slots=True)
class Report:
    """One area's partials for one round, sent to the area that merges those queries."""

    area: int
    to: int
    round: int
    readings: int
    """How many the area had heard. Of two reports on a query, the one with more is believed."""
    partials: dict[str, bytes]


@dataclass(frozen=True, slots=True)
class Verdict:
    """How the merged answers came out, which an area cannot tell from its own partials."""

    to: int
    round: int
    strained: dict[str, bool]
    """Whether each query's bound used most of the error allowed."""


Letter = Report | Verdict


def encode_letter(letter: Letter) -> bytes:
    if isinstance(letter, Verdict):
        return pack({"to": letter.to, "round": letter.round, "strained": letter.strained})
    head = {"area": letter.area, "to": letter.to, "round": letter.round}
    names = list(letter.partials)
    return pack(head | {"readings": letter.readings, "names": names}, letter.partials.values())


def decode_letter(data: bytes) -> Letter:
    head, parts = unpack(data)
    if "strained" in head:
        return Verdict(**head)
    partials = dict(zip(head.pop("names"), parts, strict=True))
    return Report(**head, partials=partials)
