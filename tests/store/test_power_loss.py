"""What the members do when a power cut has emptied the files of their derived streams."""

import asyncio
import signal
from contextlib import aclosing

import pytest

from fieldsum.store import Store
from fieldsum.store.internals.messages import StreamReport
from fieldsum.store.internals.stream_files import blocks
from fieldsum.store.member.derived import stuck_streams
from fieldsum.store.member.standing import CURRENT, standings
from fieldsum.store.streams import DERIVED_STREAMS
from tests.store.running import PATIENCE_S, answer, make_config
from tests.store.trio import Trio


@pytest.mark.parametrize(("members", "dead"), [(3, ()), (5, (4,))])
async def test_a_store_whose_derived_streams_came_back_empty_carries_on(tmp_path, members, dead):
    with Trio(tmp_path, make_config(tmp_path, members)) as trio:
        async with Store.open(trio.config, 2 * PATIENCE_S) as store:
            await store.create_streams(trio.config)
            await store.alerts.put("flood", b"a rule")
            await store.answers.publish(answer(1))
            await store.health.put("9", b"old")
            old = await store.fields.put("9.0", b"old")
            trio.stop(*range(members), how=signal.SIGTERM)  # So that Raft has a snapshot.
            for index in range(members):
                for block in (
                    b for name in DERIVED_STREAMS for b in blocks(trio.disk(index), name)
                ):
                    block.write_bytes(b"")
                    block.with_name("index.db").unlink(missing_ok=True)
            trio.start(*set(range(members)) - set(dead))

            await store.health.put("9", b"new")
            await store.fields.put("9.1", b"new")
            assert (await store.alerts.get("flood")).value == b"a rule"
            assert await store.answers.latest(answer(1).query) == answer(1)
            async with aclosing(store.fields.follow("9.*", after=old)) as entries:
                assert (await asyncio.wait_for(anext(entries), PATIENCE_S)).value == b"new"
        assert any("replacing it" in trio.log(index) for index in range(members))
        trio.start(*dead)
        async with asyncio.timeout(PATIENCE_S):
            while set(await standings(trio.config)) != {CURRENT}:
                await asyncio.sleep(0.5)


def test_a_stream_that_is_led_or_still_being_replayed_is_left_alone():
    def reports(leader, cursor):
        return [StreamReport("a", leader, cursor), StreamReport("b", leader, 0)]

    before = dict.fromkeys(DERIVED_STREAMS, reports(None, 5))
    assert not stuck_streams(before, dict.fromkeys(DERIVED_STREAMS, reports("b", 5)))
    assert not stuck_streams(before, dict.fromkeys(DERIVED_STREAMS, reports(None, 6)))
    assert stuck_streams(before, before) == stuck_streams(before, {}) == list(DERIVED_STREAMS)
