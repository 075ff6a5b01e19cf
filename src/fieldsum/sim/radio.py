"""One node's transceiver and crystal. Times are true unless they are called local."""

import math
from collections.abc import Iterator
from typing import Final

from fieldsum.protocol.hardware import Listen, Node
from fieldsum.sim.meter import WINDOW, Meter

NEVER: Final = math.inf
ROUNDING_S: Final = 1e-8
"""More than is lost in turning true time into local time and back, over a year."""

_pack: Final = WINDOW.pack
_unpack: Final = WINDOW.iter_unpack


class Transmission:
    __slots__ = ("catchers", "end_s", "frame", "frequency", "radio", "rivals", "sender", "start_s")

    def __init__(
        self, start_s: float, end_s: float, radio: "Radio", frequency: int, frame: bytes | None
    ) -> None:
        self.start_s = start_s
        self.end_s = end_s
        self.radio = radio
        self.sender = radio.number
        self.frequency = frequency
        self.frame = frame
        """None if the sender loses power before the end."""
        self.catchers: list[Radio] = []
        self.rivals: list[Radio] = []
        """Those that sent on its frequency at the same time, and near enough to share a hearer."""


class Radio:
    """Windows are looked at only when a frame passes, and then only the next one is worked out."""

    def __init__(self, number: int, is_base: bool, luck: int) -> None:
        self.opens_s = NEVER
        """With `shuts_s` and `frequency`: the open or next window, as `seek` last found it."""
        self.bands = -1 if is_base else 0
        """A bit for each frequency of its windows, so that most frames pass it by at a glance."""
        self.shuts_s = NEVER
        self.frequency = 0
        self.catch: Transmission | None = None
        """The frame that a sensor's receiver is locked on."""
        self.number = number
        self.is_base = is_base
        self.is_watched = False
        self.luck = luck
        """The state of this receiver's own stream of chance."""
        self.x_m = 0.0
        self.y_m = 0.0
        self.reach_m = 0.0
        """Further than its furthest hearer."""
        self.hearers: list[Radio] = []
        self.chances: dict[int, float] = {}
        """For each hearer, that a frame reaches it outside a fade."""
        self.prr_factor = 1.0
        self.node: Node | None = None
        """None while the power is off."""
        self.offset_s = 0.0
        self.rate = 1.0
        """Local time is `offset_s + rate * true time`."""
        self.wake_s = NEVER
        self.wake_local_s = NEVER
        self.sending_until_s = -NEVER
        self._windows = b""
        """Packed, so that a sleeping radio holds one object and not dozens."""
        self._since_s = 0.0

    def tune(self, meter: Meter, listen: tuple[Listen, ...], now_s: float) -> None:
        """A sensor keeps to these windows from now, or from the end of what it is sending."""
        bands, packed = 0, b""
        for each in listen:
            bands |= 1 << each.frequency
            packed += _pack(each.frequency, each.start_s, each.length_s, each.count, each.period_s)
        self.bands, self._windows = bands, packed
        self.resume(meter, now_s)

    def resume(self, meter: Meter, now_s: float) -> None:
        """Carry on with the same windows, after the meter was read or the crystal has strayed."""
        self._since_s = since_s = max(now_s, self.sending_until_s)
        meter.note_windows(self.number, now_s, since_s, self.offset_s, self.rate, self._windows)
        self.seek(now_s)

    def seek(self, now_s: float) -> None:
        self.opens_s, self.shuts_s, self.frequency = self._window_at(now_s)

    def stays_tuned(self, frequency: int, from_s: float, until_s: float) -> bool:
        """Whether the receiver is on this frequency all this time, in however many windows."""
        while from_s < until_s - ROUNDING_S:
            opens_s, shuts_s, held = self._window_at(from_s)
            if opens_s > from_s or held != frequency or shuts_s <= from_s:
                return False
            from_s = shuts_s
        return True

    def release(self, meter: Meter, now_s: float) -> None:
        """Stop receiving a frame, and pay for it so far."""
        if self.catch is not None:
            meter.note_reception(self.number, self.catch.start_s, now_s)
            self.catch = None

    def set_rate(self, rate: float, now_s: float) -> None:
        """Change the drift without a jump in local time."""
        self.offset_s += (self.rate - rate) * now_s
        self.rate = rate

    def _window_at(self, now_s: float) -> tuple[float, float, int]:
        """Of the windows that have not yet shut, the one that opens first."""
        local_s = self.offset_s + self.rate * now_s + ROUNDING_S
        opens_s, shuts_s, held = NEVER, NEVER, 0.0
        windows: Iterator[tuple[float, float, float, float, float]] = _unpack(self._windows)
        for frequency, start_s, length_s, count, period_s in windows:
            shut = 0
            if start_s + length_s <= local_s:
                if period_s <= 0:
                    continue
                shut = int((local_s - start_s - length_s) / period_s) + 1
                start_s += shut * period_s
            if start_s < opens_s and shut < count:
                opens_s, shuts_s, held = start_s, start_s + length_s, frequency
        opens_s = max((opens_s - self.offset_s) / self.rate, self._since_s)
        return opens_s, (shuts_s - self.offset_s) / self.rate, int(held)
