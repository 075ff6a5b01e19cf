"""The faults. Each drill does its harm, waits, and undoes whatever a repair crew would."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random

from chaos import disks
from chaos.cluster import Cluster, until
from chaos.session import Session
from chaos.truth import Truth

_AGEING_S = 4.0
"""Long enough for several writes to be acknowledged."""
_TEMPTATION_S = 15.0
"""Long enough for two members to start and elect a leader, if they are willing to."""
_REJOIN_S = 90.0


@dataclass
class Scene:
    cluster: Cluster
    chance: Random
    victims: list[str]
    """The first is the victim of a single failure. Its fellows follow."""
    down_s: float
    admin: Session
    truth: Truth
    no_quorum: list[tuple[float, float]] = field(default_factory=list)
    surprises: list[str] = field(default_factory=list)

    def expect(self, is_as_documented: bool, otherwise: str) -> None:
        if not is_as_documented:
            self.surprises.append(otherwise)

    @property
    def victim(self) -> str:
        return self.victims[0]

    @property
    def disk(self) -> Path:
        return self.cluster.data / self.victim

    async def hold(self, *harms: AbstractAsyncContextManager[object]) -> None:
        async with AsyncExitStack() as stack:
            for harm in harms:
                await stack.enter_async_context(harm)
            await asyncio.sleep(self.down_s)

    @asynccontextmanager
    async def without_quorum(self) -> AsyncIterator[None]:
        start_s = time.time()
        yield
        self.no_quorum.append((start_s, time.time()))


Drill = Callable[[Scene], Awaitable[None]]


def copy_of(cluster: Cluster, role: str, age: str) -> Path:
    return cluster.data / "copies" / f"{role}-{age}"


async def take_copy(cluster: Cluster, role: str, age: str) -> Path:
    async with cluster.paused(role):
        await asyncio.to_thread(disks.replace, copy_of(cluster, role, age), cluster.data / role)
    return copy_of(cluster, role, age)


# One machine fails.


async def kill(scene: Scene) -> None:
    async with scene.cluster.down(scene.victim):
        pass


async def outage(scene: Scene) -> None:
    await scene.hold(scene.cluster.down(scene.victim))


async def pause(scene: Scene) -> None:
    await scene.hold(scene.cluster.paused(scene.victim))


async def cut(scene: Scene) -> None:
    await scene.hold(scene.cluster.cut_off(scene.victim))


async def cut_from_peers(scene: Scene) -> None:
    await scene.hold(scene.cluster.cut_from_peers(scene.victim))


async def power_cut(scene: Scene) -> None:
    await _restart_after(scene, lambda: disks.lose_unsynced_writes(scene.disk))


async def old_disk(scene: Scene) -> None:
    copy = await take_copy(scene.cluster, scene.victim, "recent")
    await asyncio.sleep(_AGEING_S)
    await _restart_after(scene, lambda: disks.replace(scene.disk, copy))


async def ancient_disk(scene: Scene) -> None:
    copy = copy_of(scene.cluster, scene.victim, "first")
    await _restart_after(scene, lambda: disks.replace(scene.disk, copy))


async def empty_disk(scene: Scene) -> None:
    await _restart_after(scene, lambda: disks.wipe(scene.disk))


async def corrupt_disk(scene: Scene) -> None:
    spoil = scene.chance.choice([disks.flip_bits, disks.zero_sectors, disks.truncate])
    await _restart_after(scene, lambda: spoil(scene.disk, scene.chance))


async def rotting_disk(scene: Scene) -> None:
    """Bits flip under a running role, which is restarted only later."""
    disks.flip_bits(scene.disk, scene.chance)
    await asyncio.sleep(scene.down_s)
    await kill(scene)


async def _restart_after(scene: Scene, spoil: Callable[[], None]) -> None:
    async with scene.cluster.down(scene.victim):
        await asyncio.to_thread(spoil)


# Several fail together.


async def amnesia_by_old_disk(scene: Scene) -> None:
    copy = await take_copy(scene.cluster, scene.victim, "recent")
    await _amnesia(scene, lambda: disks.replace(scene.disk, copy))


async def amnesia_by_empty_disk(scene: Scene) -> None:
    await _amnesia(scene, lambda: disks.wipe(scene.disk))


async def _amnesia(scene: Scene, forget: Callable[[], None]) -> None:
    """The sequence in which plain Raft loses writes.

    C is down while A and B acknowledge writes. A dies. B returns having forgotten them, and C
    returns. B and C are a majority, and neither has the writes. B is the victim.
    """
    cluster, (_, a, c) = scene.cluster, scene.victims
    async with AsyncExitStack() as a_down:
        async with cluster.down(c):
            await asyncio.sleep(_TEMPTATION_S)
            await a_down.enter_async_context(cluster.down(a))
            await _restart_after(scene, forget)
        async with scene.without_quorum():
            await asyncio.sleep(_TEMPTATION_S)


async def two_members_down(scene: Scene) -> None:
    await scene.hold(*map(scene.cluster.down, scene.victims[:2]), scene.without_quorum())


async def all_members_apart(scene: Scene) -> None:
    await scene.hold(*map(scene.cluster.cut_from_peers, scene.victims), scene.without_quorum())


async def blackout(scene: Scene) -> None:
    """Everything but the sensors dies at the same instant."""
    await _stop_everything(scene)


async def power_cut_of_all(scene: Scene) -> None:
    await _stop_everything(scene, disks.lose_unsynced_writes)


async def worst_power_cut_of_all(scene: Scene) -> None:
    await _stop_everything(scene, disks.lose_unsynced_writes, disks.empty_rewritten_streams)


async def emptied_snapshots(scene: Scene) -> None:
    """Every member loses the snapshots, while the engines that made them run on."""
    await scene.cluster.empty_stream("rounds")


async def all_engines_down(scene: Scene) -> None:
    await scene.hold(*map(scene.cluster.down, scene.cluster.roles["engine"]))


async def engines_die_in_a_backlog(scene: Scene) -> None:
    """A base is cut off, and the engines lose power while they work through what it held back."""
    cluster = scene.cluster
    async with cluster.cut_off(scene.chance.choice(cluster.roles["base"])):
        await asyncio.sleep(_TEMPTATION_S + scene.down_s)
    await asyncio.sleep(scene.chance.uniform(0.5, 3))
    await all_engines_down(replace(scene, down_s=0))


async def _stop_everything(scene: Scene, *spoilers: Callable[[Path], None]) -> None:
    cluster = scene.cluster
    roles = [role for kind in ("store", "engine", "api", "base") for role in cluster.roles[kind]]
    async with cluster.down(*roles):
        for role in cluster.roles["store"] + cluster.roles["base"]:
            for spoil in spoilers:
                await asyncio.to_thread(spoil, cluster.data / role)
        await asyncio.sleep(scene.down_s)


async def melee(scene: Scene) -> None:
    """One role of each kind fails in some way, at overlapping times."""

    async def strike(role: str, drill: Drill, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        await drill(replace(scene, victims=[role]))

    chance, roles = scene.chance, scene.cluster.roles
    victims = [scene.victim, *(chance.choice(roles[kind]) for kind in ("engine", "api", "base"))]
    drills = [kill, outage, pause, cut]
    await asyncio.gather(*(strike(v, chance.choice(drills), chance.uniform(0, 5)) for v in victims))


# What five members, and an operator, are expected to take in their stride.


async def dead_member_and_reboot(scene: Scene) -> None:
    """The second member must be back at work while the first is still dead."""
    cluster, (dead, rebooted, *_) = scene.cluster, scene.victims
    async with cluster.down(dead):
        await asyncio.sleep(scene.down_s)
        await power_cut(replace(scene, victims=[rebooted]))
        is_back = await until(lambda: cluster.has_caught_up(but_for=dead), _REJOIN_S)
        scene.expect(is_back, f"{rebooted} did not rejoin without {dead}")


async def replace_member(scene: Scene) -> None:
    """A member is gone for good, and an empty one takes its place at another address."""
    async with scene.cluster.down(scene.victim):
        await asyncio.sleep(scene.down_s)
        disks.wipe(scene.disk)
        await scene.cluster.move_member(scene.victim)


async def rolling_restart(scene: Scene) -> None:
    """The steps of a rolling upgrade in docs/upgrading.md, from this release to itself."""
    cluster = scene.cluster
    for role in (r for kind in ("store", "engine", "api", "base") for r in cluster.roles[kind]):
        await cluster.restart(role)
        scene.expect(await until(cluster.is_whole, _REJOIN_S), f"{role} did not come back")
