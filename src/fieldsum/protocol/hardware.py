"""The boundary between a node's logic and its hardware, real or simulated.

A node has no clock, socket or thread. The hardware calls it with the time on the node's own
crystal, and each call returns a `Step`: all that the hardware must do until the next call.
"""

from dataclasses import dataclass
from typing import Final, NamedTuple, Protocol

PREAMBLE_S: Final = 0.006
"""How long a receiver must be on, from a frame's start, before it knows that one is coming."""


@dataclass(slots=True, init=False)
class Listen:
    """`count` receive windows, `period_s` apart, as a radio's own duty-cycle timer makes them.

    A frame is caught only if its first `PREAMBLE_S` lie inside a window. The receiver then stays
    on, and is paid for, until the frame ends.
    """

    frequency: int
    start_s: float
    length_s: float
    count: int
    period_s: float

    def __init__(
        self, frequency: int, start_s: float, length_s: float, count: int = 1, period_s: float = 0.0
    ) -> None:
        """Written out because a generated one is not compiled, and a day makes ten million."""
        self.frequency, self.start_s, self.length_s = frequency, start_s, length_s
        self.count, self.period_s = count, period_s


class Send(NamedTuple):
    frequency: int
    frame: bytes


class Step(NamedTuple):
    """Send now, if at all; listen in these windows in place of any earlier ones; wake me then.

    There is one radio. Sending deafens it, and where windows overlap the one that opened first
    holds the receiver until it shuts. What is already past of a window is ignored. A wake-up that
    falls while the node is sending waits until the frame ends.
    """

    send: Send | None
    listen: tuple[Listen, ...]
    wake_s: float


class Board(Protocol):
    """A sensor's probes and flash. Each use is paid for."""

    def sample(self, channel: int) -> int | None:
        """A reading in whole steps above the channel's minimum, or None if the probe failed."""

    def load(self) -> bytes | None:
        """What was last saved, or None if the flash is as installed."""

    def save(self, state: bytes) -> None: ...


class Node(Protocol):
    """A sensor or a base, as its hardware sees it. A base hears every frequency at all times."""

    def start(self, now_s: float, clock_is_set: bool) -> Step:
        """Power is on. Unless the clock is set, `now_s` says nothing of the network's time."""

    def wake(self, now_s: float) -> Step: ...

    def hear(self, now_s: float, started_s: float, frame: bytes) -> Step | None:
        """A frame has ended. None leaves the last step's windows and wake-up in force."""
