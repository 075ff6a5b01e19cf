"""A store of one member, which has no other to mend itself from."""

import asyncio
import shutil
from contextlib import suppress
from types import SimpleNamespace

import pytest
from structlog.testing import capture_logs

from fieldsum.errors import FieldsumError
from fieldsum.protocol.backhaul import Delivery
from fieldsum.store import Store
from fieldsum.store.member.process import run_member
from fieldsum.store.member.scrub import Scrubber
from fieldsum.store.member.server import member_folder
from fieldsum.store.member.standing import CURRENT, standings
from tests.store.running import PATIENCE_S, answer, limit_age, running_store, until


@pytest.mark.parametrize(
    ("spoil_checksums", "complaint"),
    [
        (lambda data: data, r"answers/msgs/1\.blk"),
        (lambda data: data[:-9], r"checksums\.json"),
        (lambda data: data.replace(b"blocks", b"blocjs"), r"checksums\.json"),
    ],
)
async def test_a_lone_member_will_not_start_on_damaged_answers(config, spoil_checksums, complaint):
    async with running_store(config) as store:
        await store.answers.publish(answer(1))
    folder = member_folder(config, 0)
    Scrubber(folder).learn()
    block = folder / "jetstream/fieldsum/streams/answers/msgs/1.blk"
    block.write_bytes(block.read_bytes().replace(b'"round":1', b'"round":3'))
    checksums = folder / "jetstream/checksums.json"
    checksums.write_bytes(spoil_checksums(checksums.read_bytes()))
    with pytest.raises(FieldsumError, match=f"{complaint} .* restore a backup"):
        await run_member(config, 0)


async def test_raw_sums_are_watched_for_damage_but_may_expire(config, store):
    await store.deliveries.add([Delivery(9, int.from_bytes(b"base"), 1)])
    scrubber = Scrubber(folder := member_folder(config, 0))
    scrubber.learn()
    block = folder / "jetstream/fieldsum/streams/deliveries/msgs/1.blk"
    sound = block.read_bytes()
    block.write_bytes(sound.replace(b"base", b"bass"))
    assert scrubber.check_all() == "deliveries/msgs/1.blk"

    block.write_bytes(sound)
    await limit_age(store, "deliveries", 0.2)
    await until(lambda: not block.exists())
    assert scrubber.check_all() is None


async def test_keeping_sums_for_longer_does_not_make_damage_of_those_that_expired(config, store):
    await store.deliveries.add([Delivery(9, 9, 1, closes_round=True)])
    scrubber = Scrubber(folder := member_folder(config, 0))
    scrubber.learn()
    block = folder / "jetstream/fieldsum/streams/deliveries/msgs/1.blk"
    packed = block.read_bytes()[:8]
    await limit_age(store, "deliveries", 0.2)
    await until(lambda: not block.exists())
    block.write_bytes(packed)  # As the server leaves a file of which only a part has expired.
    scrubber.learn()
    await store.create_streams(config)
    assert Scrubber(folder).check_all() is None


async def test_a_lone_member_names_the_cure_for_a_stream_whose_settings_are_damaged(config):
    async with running_store(config) as store:
        await store.answers.publish(answer(1))
    (member_folder(config, 0) / "jetstream/fieldsum/streams/answers/meta.inf").write_text("{}")
    with capture_logs() as logs:
        member = asyncio.create_task(run_member(config, 0))
        await until(lambda: any("`fieldsum install`" in line["event"] for line in logs))
    async with Store.open(config, PATIENCE_S) as store:
        await store.create_streams(config)
        assert await store.answers.latest(answer(1).query) == answer(1)
    member.cancel()
    await asyncio.wait([member])


async def test_asking_how_the_members_stand_leaves_nothing_for_good(config, store):
    before = await store.answers.barrier()
    assert await standings(config) == [CURRENT]
    assert await store.answers.barrier() == before


async def test_a_member_says_that_its_disk_is_full(config, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=4096))
    with pytest.raises(FieldsumError, match="store-0 is full"):
        await run_member(config, 0)


@pytest.mark.parametrize("name", [b"snapshot corrupt", b"out of resources"])
async def test_a_stranger_cannot_stop_a_member_with_words_for_its_log(config, capfd, name):
    member, logged = asyncio.create_task(run_member(config, 0)), ""
    async with Store.open(config, PATIENCE_S) as store:
        address = config.store.members[0]
        _, writer = await asyncio.open_connection(address.host, address.port)
        writer.write(b'CONNECT {"user": "%b", "pass": "a guess"}\r\n' % name)
        while name.decode() not in logged:
            await asyncio.sleep(0.05)
            logged += capfd.readouterr().err
        writer.close()
        await store.create_streams(config)
    assert member.cancel()
    with suppress(asyncio.CancelledError):
        await member
