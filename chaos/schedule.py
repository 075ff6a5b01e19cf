"""Which faults a seed stands for. They are dealt from a deck, so that every run has every kind."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from random import Random

from chaos import changes, drills
from chaos.cluster import ChaosError
from chaos.drills import Drill

_DOWN_S = (3.0, 8.0, 18.0, 18.0)
"""Half outlast the 15 s within which service must resume, so that no repair can help it to."""
_PROCESS: list[Drill] = [drills.kill, drills.outage, drills.pause, drills.cut]
_DISK: list[Drill] = [
    drills.power_cut,
    drills.old_disk,
    drills.ancient_disk,
    drills.empty_disk,
    drills.corrupt_disk,
]
_SINGLE: dict[str, list[Drill]] = {
    "store": [
        *_PROCESS,
        *_DISK,
        drills.pause,
        drills.cut_from_peers,
        drills.cut_from_peers,
        drills.empty_disk,
        drills.corrupt_disk,
        drills.rotting_disk,
    ],
    "engine": [*_PROCESS, drills.pause],
    "api": _PROCESS,
    "base": _PROCESS + _DISK,
    "field": [drills.kill, drills.pause, drills.cut],
    "site": [
        changes.add_sensor,
        changes.move_sensor,
        changes.replace_sensor,
        changes.retire_sensor,
        changes.redraw_basins,
        changes.recalibrate,
        changes.mark_bad,
        changes.revoke_sensor,
    ],
}
_COMPOUND: list[Drill] = [
    drills.amnesia_by_old_disk,
    drills.amnesia_by_empty_disk,
    drills.two_members_down,
    drills.all_members_apart,
    drills.blackout,
    drills.power_cut_of_all,
    drills.worst_power_cut_of_all,
    changes.change_in_a_power_cut,
    drills.melee,
    drills.emptied_snapshots,
    drills.all_engines_down,
    drills.engines_die_in_a_backlog,
]
_DEAFENING: list[Drill] = [
    drills.blackout,
    drills.power_cut_of_all,
    drills.worst_power_cut_of_all,
    changes.change_in_a_power_cut,
    drills.melee,
    drills.rolling_restart,
    changes.add_channel,
    changes.add_and_retire_a_base,
]
"""These switch a base's radio off, or every sensor's."""
_DECK = [(kind, drill) for kind, each in _SINGLE.items() for drill in each]
_DECK += [("store", drill) for drill in _COMPOUND]
DECK_SIZE = len(_DECK)


@dataclass(frozen=True)
class Step:
    kind: str
    drill: Drill
    down_s: float
    seed: int
    """For its victim, its moment in the round, and whatever else it leaves to chance."""

    @property
    def single(self) -> bool:
        return self.drill not in _COMPOUND

    @property
    def deafens(self) -> bool:
        if self.kind == "base":
            return self.drill is not drills.cut
        return self.kind == "field" or self.drill in _DEAFENING


def schedule(seed: int, count: int, only: str = "") -> list[Step]:
    deck = [(kind, drill) for kind, drill in _DECK if re.search(only, f"{kind} {drill.__name__}")]
    if not deck:
        raise ChaosError(f"no fault is called {only!r}")
    return list(islice(_deal(deck, Random(seed)), count))


def rehearsal(seed: int, only: str = "") -> list[Step]:
    """What `make drill` does to five members: the chores of ten years, each once and in order."""
    chores: list[tuple[str, Drill]] = [
        ("store", drills.dead_member_and_reboot),
        ("store", drills.replace_member),
        ("store", drills.rolling_restart),
        ("site", changes.back_up),
        ("store", drills.worst_power_cut_of_all),
        *(("site", change) for change in _SINGLE["site"]),
        ("site", changes.bad_input),
        ("site", changes.add_channel),
        ("site", changes.add_and_retire_a_base),
        ("site", changes.users_come_and_go),
    ]
    chance = Random(seed)
    steps = [Step(kind, drill, _DOWN_S[1], chance.getrandbits(32)) for kind, drill in chores]
    return [step for step in steps if re.search(only, f"{step.kind} {step.drill.__name__}")]


def _deal(deck: list[tuple[str, Drill]], chance: Random) -> Iterator[Step]:
    while True:
        for kind, drill in chance.sample(deck, len(deck)):
            yield Step(kind, drill, chance.choice(_DOWN_S), chance.getrandbits(32))
