"""The boundary between a node's logic and its hardware, real or simulated.

A node has no clock, socket or thread. The hardware calls it with the time on the node's own
crystal, in whole microseconds, and each call returns a `Step`: what the hardware must do until the
next call. The classes are plain and the numbers are integers, so that a node can run on
MicroPython, whose floats may have only 32 bits.

Computing takes time, so a node never sends "now". It commits a frame ahead, and the radio sends it
by itself when the moment comes.
"""

from typing import Final, Protocol

PREAMBLE_US: Final = 6_000
"""How long a receiver must be on, from a frame's start, before it knows that one is coming."""
COMPUTE_US: Final = 100_000
"""How far ahead a send must be committed. A short reply needs only the site's turnaround."""
SHORT_REPLY_BYTES: Final = 16
"""The longest frame that a sensor can make in the turnaround: a header and a tag, with no sums."""
DUTY_US: Final = 36_000_000
"""The time for which any node, sensor or base, may send in any hour: 1%."""
NEVER_US: Final = 1 << 61
"""The `wake_us` of a node that wants no wake-up."""


class Listen:
    """`count` receive windows, `period_us` apart, as a radio's own duty-cycle timer makes them.

    A frame is caught only if its first `PREAMBLE_US` lie inside a window. The receiver then stays
    on, and is paid for, until the frame ends.
    """

    __slots__ = ("count", "frequency", "length_us", "period_us", "start_us")

    def __init__(
        self, frequency: int, start_us: int, length_us: int, count: int = 1, period_us: int = 0
    ) -> None:
        self.frequency: Final = frequency
        self.start_us: Final = start_us
        self.length_us: Final = length_us
        self.count: Final = count
        self.period_us: Final = period_us


class Send:
    """A frame that the radio starts to send at `at_us`. Only a loss of power cancels it.

    `at_us` must be at least `COMPUTE_US` after the call that commits it. The exception is a
    sensor's reply, committed in `hear`, of at most `SHORT_REPLY_BYTES`: that must be at least the
    site's turnaround after the call. Any number of sends may be waiting.

    The radio withholds a frame, and does not say so, if it is still sending another at `at_us` or
    if the frame would take the last hour over `DUTY_US`.
    """

    __slots__ = ("at_us", "frame", "frequency")

    def __init__(self, frequency: int, frame: bytes, at_us: int) -> None:
        self.frequency: Final = frequency
        self.frame: Final = frame
        self.at_us: Final = at_us


class Step:
    """Commit this send, if any; listen in these windows in place of any earlier ones; wake then.

    There is one radio. Sending deafens it, and where windows overlap the one that opened first
    holds the receiver until it shuts. What is already past of a window is ignored. A wake-up comes
    on time whatever the radio is doing, and at once if its time has passed.
    """

    __slots__ = ("listen", "send", "wake_us")

    def __init__(self, send: Send | None, listen: tuple[Listen, ...], wake_us: int) -> None:
        self.send: Final = send
        self.listen: Final = listen
        self.wake_us: Final = wake_us


class Board(Protocol):
    """A sensor's probes, thermometer and flash. Each sample and each save is paid for."""

    def sample(self, channel: int) -> int | None:
        """A reading in whole steps above the channel's minimum, or None if the probe failed."""

    def temperature(self) -> int:
        """The crystal's temperature in hundredths of a °C, with a fixed error of up to 1 °C."""

    def load(self) -> bytes | None:
        """What was last saved, or None if the flash is as installed."""

    def save(self, state: bytes) -> None: ...


class Node(Protocol):
    """A sensor or a base, as its hardware sees it. A base hears every frequency at all times."""

    def start(self, now_us: int, clock_is_set: bool) -> Step:
        """Power is on. Unless the clock is set, `now_us` says nothing of the network's time."""

    def wake(self, now_us: int) -> Step: ...

    def hear(self, now_us: int, started_us: int, frame: bytes, snr_db: int) -> Step | None:
        """A frame has ended. None leaves the last step's windows and wake-up in force."""
