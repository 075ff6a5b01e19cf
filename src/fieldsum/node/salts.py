"""What each of a node's pseudo-random choices is for. Two that shared a salt would agree."""

from typing import Final

FILTER: Final = 11
"""This one is part of the wire format."""
BACKOFF, HELPERS, MOVE, BRANCH, PHASE, NONCE, ANSWER, BEACONS, GOSSIP, INVITERS = range(1, 11)
CELL: Final = 12
"""It is the last, since a step or a count is added to it."""
