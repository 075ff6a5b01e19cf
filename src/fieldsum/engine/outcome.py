"""What one step of the engine asks its driver to do."""

from dataclasses import dataclass, field

from fieldsum.engine.mail import Letter
from fieldsum.engine.snapshot import Snapshot
from fieldsum.protocol.backhaul import Orders
from fieldsum.query.model import Answer
from fieldsum.recovery.equations import Equations


@dataclass(slots=True)
class Outcome:
    """Answers, letters and orders must be stored before the next step, or the engine dropped."""

    answers: list[Answer] = field(default_factory=list)
    """Publish each unless its revision exists, then tell the engine which one stands."""
    letters: list[Letter] = field(default_factory=list)
    orders: Orders | None = None
    snapshot: Snapshot | None = None
    equations: dict[str, Equations] = field(default_factory=dict)
    """All that is believed of the snapshot's round."""
    recall_round: int | None = None
    """The engine needs this round's letters again."""
