"""Backing a live store up, and restoring it."""

import os

import pytest

from fieldsum.protocol.backhaul import Delivery
from fieldsum.store import Store
from fieldsum.store.backup import BackupError, back_up, restore_from
from tests.store.running import PATIENCE_S, QUERY, answer
from tests.store.trio import Trio

LARGE = os.urandom(3_000_000)


@pytest.fixture
async def backup(config, store, tmp_path):
    await store.install_plan(LARGE)
    await store.queries.save(QUERY, "key")
    await store.deliveries.add([Delivery(9, 9, 1, closes_round=True)])
    await store.health.put("9", b"state")
    for round_ in range(3):
        await store.answers.publish(answer(round_))
    await back_up(config, tmp_path / "backup")
    return tmp_path / "backup"


async def test_one_member_is_restored_into_three_with_the_same_cursors(store, backup, tmp_path):
    with Trio(tmp_path / "new") as trio:
        await restore_from(trio.config, backup)
        trio.kill(0)
        async with Store.open(trio.config, PATIENCE_S) as restored:
            assert await restored.plan() == LARGE
            assert not (await restored.queries.save(QUERY, "key")).created
            assert await restored.deliveries.since(9) == await store.deliveries.since(9)
            assert await restored.health.get("9") == await store.health.get("9")
            old, new = await store.answers.changes(0), await restored.answers.changes(0)
            assert new.answers == old.answers
            assert await restored.answers.publish(answer(2, value=9.0)) == answer(2)


def test_only_its_owner_can_read_a_backup(backup):
    assert backup.stat().st_mode & 0o077 == 0


async def test_a_restore_refuses_a_store_in_use_and_a_damaged_backup(config, backup):
    with pytest.raises(BackupError, match="not empty"):
        await restore_from(config, backup)
    with (backup / "answers.snapshot").open("ab") as file:
        file.write(b"x")
    with pytest.raises(BackupError, match=r"answers\.snapshot is damaged"):
        await restore_from(config, backup)
