"""The engine's part of a replay's record: answers, the readings believed, and the field."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fieldsum.engine.snapshot import Snapshot
from fieldsum.planner.plan import Plan
from fieldsum.query.model import Answer
from fieldsum.site import Site


class Record:
    """An onlooker: it keeps what it saw through any crash, and the engine reads none of it."""

    def __init__(self, site: Site, plan: Plan, rounds: int) -> None:
        self._site, self._plan, self._rounds = site, plan, rounds
        self.answers: list[Answer] = []
        """As a subscriber received them."""
        shape = rounds, site.sensor_count
        self.fields = {
            channel.name + suffix: np.full(shape, np.nan, np.float32)
            for channel in site.channels
            for suffix in ("", "_bound")
        }
        self._readings = np.full((2, len(site.channels), *shape), np.nan)
        """The middles and half-widths of all that were heard, however late."""
        self._noted: set[tuple[int, int]] = set()

    def note_answer(self, answer: Answer) -> None:
        self.answers.append(answer)

    def note_round(self, snapshot: Snapshot) -> None:
        """Keep the field of a round's first snapshot, and the readings of them all."""
        round_, sensors = snapshot.round, self._plan.areas[snapshot.area]
        if round_ >= self._rounds:
            return
        for name, field in snapshot.fields.items():
            ids = sensors[: len(field.value)]
            readings = self._readings[:, self._site.channel_number(name), round_]
            readings[:, ids] = np.where(field.heard, [field.value, field.bound], np.nan)
            if (round_, snapshot.area) not in self._noted:
                # The record has no place for a gap, so there it gives the middle of the ends.
                value = np.where(
                    np.isnan(field.value), (field.lower + field.upper) / 2, field.value
                )
                value = self.fields[name][round_, ids] = value.astype(np.float32)
                bound = np.maximum(value - field.lower, field.upper - value)
                self.fields[f"{name}_bound"][round_, ids] = bound + 2 * np.spacing(abs(value))
        self._noted.add((round_, snapshot.area))

    def sums(self) -> dict[str, NDArray[Any]]:
        """List each recovered reading as a sum of one term."""
        is_heard = np.isfinite(self._readings[0])
        channel, round_, sensor = np.nonzero(is_heard)
        return {
            "round": round_.astype(np.int32),
            "channel": np.array([each.name for each in self._site.channels])[channel],
            "value": self._readings[0][is_heard],
            "slack": self._readings[1][is_heard],
            "threshold": np.full(len(sensor), np.nan, np.float32),
            "term_sum": np.arange(len(sensor), dtype=np.int32),
            "term_node": sensor.astype(np.int32),
            "term_coefficient": np.ones(len(sensor), np.float32),
        }

    def write(self, folder: Path, stored: Iterable[Answer]) -> None:
        self._write_lines(folder / "answers.jsonl", self.answers)
        self._write_lines(folder / "stored.jsonl", stored)
        np.savez(folder / "sums.npz", allow_pickle=False, **self.sums())
        np.savez(folder / "field.npz", allow_pickle=False, **self.fields)

    def _write_lines(self, path: Path, answers: Iterable[Answer]) -> None:
        with path.open("w", encoding="utf-8") as lines:
            for answer in answers:
                if answer.round < self._rounds:
                    lines.write(json.dumps(answer.to_json(), separators=(",", ":")) + "\n")
