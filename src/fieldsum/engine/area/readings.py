"""One area's readings of one round: one for each channel and sensor, checked as it comes in."""

import hashlib
from collections.abc import Sequence

import numpy as np
import structlog

from fieldsum.protocol.backhaul import Readings
from fieldsum.recovery.arrays import Flags, Ints
from fieldsum.recovery.rebuilding import FAILED, UNHEARD, Intervals
from fieldsum.site import Channel

_LARGEST = np.iinfo(np.int32).max - 1

log = structlog.get_logger()


class RoundReadings:
    """The result is the same in whatever order, and however often, the readings are added."""

    def __init__(self, channels: Sequence[Channel], sensors: Ints) -> None:
        self._channels, self._sensors = channels, sensors
        shape = len(channels), len(sensors)
        self._least = np.full((2, *shape), _LARGEST, np.int32)
        self._most = np.full((2, *shape), -1, np.int32)
        """Of the low ends that have been given, and of the high ends."""
        self._has_failed = np.zeros(shape, bool)

    def add(self, round_: int, readings: Readings) -> None:
        """Keep what is sound. Intervals are clipped to the channel's range."""
        channel = readings.channel
        ids, low, high = np.array(readings[1:4], np.int64)
        if not 0 <= channel < len(self._channels):
            log.warning("dropped the readings of an unknown channel", round=round_, channel=channel)
            return
        ends = np.array([low.clip(0), high.clip(max=min(self._channels[channel].steps, _LARGEST))])
        place, is_sound = locate(self._sensors, ids)
        is_sound &= ends[0] <= ends[1]
        is_sound &= np.bincount(place[is_sound], minlength=len(self._sensors) + 1)[place] == 1
        if not is_sound.all():
            log.warning(
                "dropped unsound readings", round=round_, sensors=ids[~is_sound][:5].tolist()
            )
        place, ends = place[is_sound], ends[:, is_sound]
        self._least[:, channel, place] = np.minimum(self._least[:, channel, place], ends)
        self._most[:, channel, place] = np.maximum(self._most[:, channel, place], ends)
        if readings.failed:
            failed, is_known = locate(self._sensors, np.array(readings.failed, np.int64))
            self._has_failed[channel, failed[is_known]] = True

    def intervals(self, channel: int) -> Intervals:
        """Give each sensor what all its intervals share, or if that is nothing, what they span."""
        least, most = self._least[:, channel], self._most[:, channel]
        is_disputed, is_given = most[0] > least[1], most[0] >= 0
        low, high = np.where(is_disputed, [least[0], most[1]], [most[0], least[1]]) * is_given
        otherwise = np.where(self._has_failed[channel], FAILED, UNHEARD).astype(np.int32)
        return Intervals(low, np.where(is_given, high - low + 1, otherwise), is_disputed)

    def digest(self) -> str:
        """Sum up the intervals. Sensors and channels that gave nothing make no difference."""
        digest = hashlib.blake2b(digest_size=8)
        for channel in range(len(self._channels)):
            given = np.flatnonzero((intervals := self.intervals(channel)).width)
            rows = [0 * given + channel, given, *np.array(intervals)[:, given]]
            digest.update(np.array(rows).tobytes())
        return digest.hexdigest()


def locate(sensors: Ints, ids: Ints) -> tuple[Ints, Flags]:
    """Find the place of each id in an ascending list, and whether it is there at all."""
    place = np.searchsorted(sensors, ids)
    return place, np.append(sensors, -1)[place] == np.where(ids < 0, -2, ids)
