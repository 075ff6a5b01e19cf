"""What `fieldsum.store.internals` takes for granted about `nats-server`, tried on the real one.

`make nats-contract NATS=PROGRAM` runs these, and the other tests of the store, on another version.
The habits that need a whole story are in those others:

test_members.py        an empty log's vote does not count; a refused vote starts an election;
                       Raft's positions can be read from disk
test_permissions.py    replies stay in the asker's account; a reload admits a new account
test_one_member.py     a peer's words are marked as such in the log
"""

import re
import signal
import time
from contextlib import aclosing
from pathlib import Path

import pytest

from chaos.disks import lose_unsynced_writes
from fieldsum.store import Store
from fieldsum.store.internals import log_lines, messages, stream_files
from fieldsum.store.link import Link
from fieldsum.store.member.server import member_folder, server_command
from fieldsum.store.permissions import ELECTIONS
from fieldsum.store.streams import STREAMS
from fieldsum.units import DAY_S
from tests.docs import ROOT
from tests.store.running import PATIENCE_S, answer, limit_age, make_config, until
from tests.store.test_members import on_disk, publish, stored_rounds
from tests.store.trio import Trio


async def test_records_and_settings_are_where_we_look_and_blocks_only_grow(config, store):
    await store.answers.publish(answer(1))
    [block] = stream_files.blocks(folder := member_folder(config, 0), "answers")
    before = block.read_bytes()
    await store.answers.publish(answer(2))
    assert answer(1).encode() in before
    assert block.read_bytes().startswith(before)
    assert abs(stream_files.oldest_unix_ns(block) / 1e9 - time.time()) < DAY_S
    assert stream_files.retention_ns(block) == 0
    await limit_age(store, "deliveries", DAY_S)
    [expiring] = stream_files.blocks(folder, "deliveries")
    assert stream_files.retention_ns(expiring) == DAY_S * 1e9


def test_the_server_still_has_every_phrase_that_we_look_for_in_its_log(config):
    program = Path(server_command(config, 0)[0]).read_bytes().lower()
    for fault, phrases in log_lines.PHRASES.items():
        for phrase in phrases:
            assert phrase in program
            assert log_lines.disk_fault(b"[ERR] " + phrase)[0] is fault


async def test_the_members_reports_can_be_read(tmp_path):
    with Trio(tmp_path) as trio:
        async with Store.open(trio.config, PATIENCE_S) as store:
            await store.create_streams(trio.config)
            await publish(store, range(3))
            await until(lambda: all(on_disk(trio, index) == 3 for index in range(3)))
            link, names = store.link, {"store-0", "store-1", "store-2"}

            replies = await link.poll(*messages.raft_request(), 3, PATIENCE_S)
            groups = [messages.raft_reports(reply) for reply in replies]
            assert all(len(each) == len(STREAMS) for each in groups)
            reports = [each[min(groups[0])] for each in groups]
            assert {report.member for report in reports} == names
            assert all(len(r.peer) == 8 and r.term and r.applied <= r.logged for r in reports)

            reply = await link.call(*messages.streams_request(reports[0].run), PATIENCE_S)
            report = messages.stream_reports(reply)["answers"]
            assert report.member == reports[0].member
            assert report.leader in names
            assert report.last_cursor == await store.answers.barrier()

            async with link.ask(*messages.ROLL_CALL, PATIENCE_S) as next_reply:
                member, unix_s = messages.roll_call_reply((await next_reply()).data)
            assert member in names
            assert abs(unix_s - time.time()) < DAY_S

        async with aclosing(await Link.open(trio.config.logged_in_as(ELECTIONS))) as system:
            replies = await system.poll(*messages.connections_request("member"), 3, PATIENCE_S)
            assert all(map(messages.connection_count, replies))


@pytest.mark.parametrize("members", [1, 3])
async def test_what_was_acknowledged_had_been_synced(tmp_path, members):
    """After a clean stop, so that Raft has a snapshot which the stream's files must cover."""
    everyone = range(members)
    with Trio(tmp_path, make_config(tmp_path, members)) as trio:
        async with Store.open(trio.config, PATIENCE_S) as store:
            await store.create_streams(trio.config)
            for how, rounds in ((signal.SIGTERM, range(100)), (signal.SIGKILL, range(100, 200))):
                await publish(store, rounds)
                trio.stop(*everyone, how=how)
                try:
                    for index in everyone:
                        lose_unsynced_writes(trio.disk(index))
                except OSError as error:
                    pytest.skip(str(error))
                trio.start(*everyone)
            assert await stored_rounds(store) == list(range(200))


def test_nothing_outside_the_adapter_knows_the_servers_private_names():
    private = re.compile(r'\$NRG|\$SYS\.REQ|"jetstream"(?!:)|\.blk|meta\.inf|_js_|"pindex"')
    sources = (ROOT / "src").rglob("*.py")
    assert {path.parent.name for path in sources if private.search(path.read_text())} == {
        "internals"
    }
