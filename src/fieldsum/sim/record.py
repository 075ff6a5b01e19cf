"""The simulator's part of a record: all that was sent, and all that was paid for."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fieldsum.sim.meter import RoundLog
from fieldsum.site import Site
from fieldsum.units import HOUR_S, MC_PER_MAH, YEAR_S


class RadioRecord:
    def __init__(self, site: Site, rounds: int) -> None:
        self._site, self._run_s = site, rounds * site.round_s
        shape = (rounds, site.sensor_count)
        self._listen_s = np.zeros(shape)
        self._flash_writes = np.zeros(shape, np.int32)
        self._sampled = np.zeros((len(site.channels), *shape), np.bool_)
        self._sends: list[tuple[NDArray[np.float64], NDArray[np.int32], NDArray[np.int32]]] = []
        self._logged = np.zeros(shape, np.bool_)
        self.spent_mc = np.zeros(site.sensor_count)
        self.sensor_messages = 0

    def note(self, logs: Iterable[RoundLog]) -> None:
        for log in logs:
            self._listen_s[log.round, log.sensors] = log.listen_s
            self._flash_writes[log.round, log.sensors] = log.flash_writes
            self._sampled[:, log.round, log.sensors] = log.samples > 0
            self._logged[log.round, log.sensors] = True
            self._sends.append((log.time_s, log.sender, log.size))
            self.spent_mc[log.sensors] += log.charge_mc(self._site)
            self.sensor_messages += int((log.sender < self._site.sensor_count).sum())

    @property
    def battery_years(self) -> NDArray[np.float64]:
        """How long each sensor would last at its mean current in this run."""
        with np.errstate(divide="ignore"):
            runs = self._site.battery_mah * MC_PER_MAH / self.spent_mc
        return runs * self._run_s / YEAR_S

    @property
    def messages_per_hour(self) -> float:
        return self.sensor_messages / self._site.sensor_count / (self._run_s / HOUR_S)

    def arrays(self) -> dict[str, NDArray[Any]]:
        time_s, sender, size = map(np.concatenate, zip(*self._sends, strict=True))
        order = np.lexsort((sender, time_s))
        return {
            "time_s": time_s[order],
            "sender": sender[order],
            "bytes": size[order],
            "listen_s": self._listen_s,
            "flash_writes": self._flash_writes,
            "logged": self._logged,
        } | {
            f"sampled_{channel.name}": sampled
            for channel, sampled in zip(self._site.channels, self._sampled, strict=True)
        }

    def write(self, folder: Path) -> None:
        np.savez(folder / "radio.npz", allow_pickle=False, **self.arrays())
