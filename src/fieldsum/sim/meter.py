"""What each sensor spends: time sending, time listening, readings, and writes to flash.

Listening is nearly all in windows in which nothing comes. They are never events: each set of
windows is noted once, with the time for which it was in force, and a round's are added up together.
"""

import io
from dataclasses import asdict, dataclass
from struct import Struct
from typing import Final

import numpy as np
from numpy.typing import NDArray

from fieldsum.site import Site

FLASH_WRITE_MC = 0.1
"""The charge for one write, whatever its size."""
WINDOW: Final = Struct("5d")
"""A `Listen`: its frequency, start, length, count and period."""

Floats = NDArray[np.float64]


@dataclass(frozen=True, slots=True)
class RoundLog:
    """One round's activity of some nodes."""

    round: int
    time_s: Floats
    """With `sender` and `size`: one entry for each transmission, of a sensor or a base."""
    sender: NDArray[np.int32]
    size: NDArray[np.int32]
    sensors: NDArray[np.int64]
    """Ascending. The arrays below have one entry for each."""
    listen_s: Floats
    flash_writes: NDArray[np.int64]
    samples: NDArray[np.int64]
    """`[channels, sensors]`."""

    def encode(self) -> bytes:
        file = io.BytesIO()
        np.savez_compressed(file, **asdict(self))
        return file.getvalue()

    @staticmethod
    def decode(data: bytes) -> "RoundLog":
        arrays = dict(np.load(io.BytesIO(data)))
        return RoundLog(int(arrays.pop("round")), **arrays)

    def charge_mc(self, site: Site) -> Floats:
        radio, own = site.radio, self.sender < site.sensor_count
        sending_s = np.bincount(
            np.searchsorted(self.sensors, self.sender[own]),
            radio.frame_s + self.size[own] * radio.byte_s,
            len(self.sensors),
        )
        charge: Floats = (
            sending_s * radio.tx_ma
            + self.listen_s * radio.rx_ma
            + site.round_s * radio.sleep_ua / 1000
            + self.flash_writes * FLASH_WRITE_MC
            + np.array([channel.sample_mc for channel in site.channels]) @ self.samples
        )
        return charge


class Meter:
    """Rows of packed numbers, noted as things happen: a round's worth of objects would be slow."""

    def __init__(self, sensors: NDArray[np.int64], channels: int) -> None:
        self._sensors = sensors
        self._place_of = np.zeros(sensors.max(initial=0) + 1, np.int64)
        self._place_of[sensors] = np.arange(len(sensors))
        self._channels = channels
        self._sends = _Rows(3)
        self._spans = _Rows(6)
        self._windows = _Rows(5)
        self._receptions = _Rows(3)
        self._samples = _Rows(2)
        self._flash_writes = _Rows(1)

    def note_send(self, now_s: float, sender: int, size: int) -> None:
        self._sends.add(self._sends.pack(now_s, sender, size))

    def note_reception(self, sensor: int, from_s: float, until_s: float) -> None:
        self._receptions.add(self._receptions.pack(sensor, from_s, until_s))

    def note_sample(self, sensor: int, channel: int) -> None:
        self._samples.add(self._samples.pack(sensor, channel))

    def note_flash_write(self, sensor: int) -> None:
        self._flash_writes.add(self._flash_writes.pack(sensor))

    def note_windows(
        self, sensor: int, now_s: float, from_s: float, offset_s: float, rate: float, windows: bytes
    ) -> None:
        """The sensor's last windows end now. These, in the local time of that clock, hold from
        `from_s` until its next, or until `read`."""
        self._spans.add(self._spans.pack(sensor, from_s, offset_s, rate, len(windows), now_s))
        self._windows.add(windows)

    def read(self, round_: int, now_s: float) -> RoundLog:
        """All that was noted since the last reading."""
        count = len(self._sensors)
        time_s, sender, size = self._sends.take()
        sampler, channel = self._samples.take()
        sampled = channel.astype(np.int64) * count + self._places(sampler)
        on = np.hstack([self._open_windows(now_s), self._receptions.take()])
        return RoundLog(
            round_,
            time_s.copy(),
            sender.astype(np.int32),
            size.astype(np.int32),
            self._sensors,
            _union_s(self._places(on[0]), on[1], on[2], count),
            np.bincount(self._places(self._flash_writes.take()[0]), minlength=count),
            np.bincount(sampled, minlength=self._channels * count).reshape(self._channels, count),
        )

    def _places(self, sensors: Floats) -> NDArray[np.int64]:
        return self._place_of[sensors.astype(np.int64)]

    def _open_windows(self, now_s: float) -> Floats:
        """Sensor, from and until, in true time, of each window while it was in force."""
        _, start_s, length_s, count, period_s = self._windows.take()
        spans = self._spans.take()
        order = np.argsort(spans[0] * spans.shape[1] + np.arange(spans.shape[1]))
        is_replaced = np.diff(spans[0, order]) == 0
        ends_s = np.full(len(order), now_s, np.float64)
        ends_s[order[:-1][is_replaced]] = spans[5, order[1:][is_replaced]]
        sizes = spans[4].astype(np.int64) // WINDOW.size
        sensor, from_s, offset_s, rate = np.repeat(spans[:4], sizes, axis=1)
        until_s = np.repeat(ends_s, sizes)
        start_s, length_s, period_s = (start_s - offset_s) / rate, length_s / rate, period_s / rate

        repeats = period_s > 0
        gap_s = np.where(repeats, period_s, 1.0)
        first = np.where(repeats, np.floor((from_s - start_s - length_s) / gap_s).clip(0), 0)
        stop = np.minimum(count, np.where(repeats, np.ceil((until_s - start_s) / gap_s), 1))
        opened = (stop - first).clip(0).astype(np.int64)
        of = np.repeat(np.arange(len(opened)), opened)
        nth = first[of] + np.arange(len(of)) - (np.cumsum(opened) - opened)[of]
        opens_s = start_s[of] + nth * period_s[of]
        shuts_s = np.minimum(opens_s + length_s[of], until_s[of])
        return np.array([sensor[of], np.maximum(opens_s, from_s[of]), shuts_s])


class _Rows:
    def __init__(self, width: int) -> None:
        self._width, self._data = width, bytearray()
        self.pack, self.add = Struct(f"{width}d").pack, self._data.extend

    def take(self) -> Floats:
        """The columns of all the rows so far."""
        columns = np.frombuffer(bytes(self._data)).reshape(-1, self._width).T
        self._data.clear()
        return columns


def _union_s(place: NDArray[np.int64], from_s: Floats, until_s: Floats, count: int) -> Floats:
    """For each place, how long at least one of its intervals lasts.

    It works in whole microseconds, so that the result does not depend on who else is metered.
    """
    real = until_s > from_s
    if not real.any():
        return np.zeros(count)
    place = place[real]
    from_us, until_us = (np.rint(at_s[real] * 1e6).astype(np.int64) for at_s in (from_s, until_s))
    apart_us = place * (until_us.max() - from_us.min() + 1)
    order = np.argsort(from_us + apart_us)
    from_us, until_us = (from_us + apart_us)[order], (until_us + apart_us)[order]
    reached_us = np.maximum.accumulate(until_us)
    added_us = reached_us - np.maximum(from_us, np.r_[from_us[0], reached_us[:-1]])
    return np.bincount(place[order], added_us, count) / 1e6
