"""What a board must supply, and the loop that runs a sensor on it."""

from typing import Protocol

from fieldsum.node.sensor import Sensor
from fieldsum.protocol.hardware import Board, Listen, Send
from fieldsum.protocol.settings import Provisioning


class Hardware(Board, Protocol):
    """A clock and a radio, beside a `Board`'s probes, thermometer and flash."""

    def now_us(self) -> int:
        """Return the time on the crystal. It runs on through sleep, and never wraps."""

    def clock_is_set(self) -> bool:
        """Tell whether `now_us` counts from the site's start, as if an installer had just set it.

        False is always safe: the sensor then learns the time by radio.
        """

    def send(self, send: Send) -> None:
        """Queue a frame for its time, and return at once."""

    def wait(self, listen: tuple[Listen, ...], wake_us: int) -> tuple[int, bytes, int] | None:
        """Sleep until `wake_us`, with the receiver on in these windows only, and return None.

        If a frame with a good CRC ends first, return when it started, its bytes, and its SNR in
        whole dB. A frame that is still arriving at `wake_us` must not be dropped: the next call
        returns it.
        """

    def restart(self) -> None:
        """Reset the processor. It is called if the sensor's code fails."""


def run(provisioning: Provisioning, hardware: Hardware) -> None:
    """Run a sensor for as long as it has power."""
    sensor = Sensor(provisioning, hardware)
    step = sensor.start(hardware.now_us(), hardware.clock_is_set())
    while True:
        if step.send is not None:
            hardware.send(step.send)
        following = None
        while following is None:
            heard = hardware.wait(step.listen, step.wake_us)
            if heard is None:
                following = sensor.wake(hardware.now_us())
            else:
                following = sensor.hear(hardware.now_us(), heard[0], heard[1], heard[2])
        step = following
