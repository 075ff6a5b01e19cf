"""`fieldsum up`: what it keeps when it is killed, and what it refuses to start on."""

import json
import signal
import socket
import subprocess
from itertools import count

import pytest

from fieldsum.cluster.install import first_queries
from fieldsum.query.model import QueryError
from fieldsum.sim.examples.catalogue import write_example
from tests.cluster.system import System, living
from tests.command import FIELDSUM
from tests.store.running import make_config, until

SQL = "SELECT AVG(moisture) FROM sensors"


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tiny")
    write_example("tiny", folder)
    return folder


def history(system):
    return list(system.client.answers("mine", all_revisions=True))


async def heard_after(system, round_):
    return await until(lambda: [a for a in history(system) if a.round > round_ and a.contributors])


def refusal(command):
    outcome = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert outcome.returncode == 1
    assert "Traceback" not in outcome.stderr
    return outcome.stderr


async def test_queries_and_answers_survive_kill_9_of_every_process(workload, tmp_path):
    async with System(workload, tmp_path / "data", "--speed=300") as system:
        assert system.client.save(SQL, name="mine", key="once").created
        await heard_after(system, 0)
        assert "in use by another fieldsum" in refusal(system.command)

        before = history(system)
        system.kill(*system.groups().values())
        await heard_after(system, before[-1].round + 1)
        assert all(answer in history(system) for answer in before)

        before, groups = history(system), system.groups().values()
        system.process.kill()
        system.process.wait()
        await until(lambda: not living(groups))
        await system.start()
        assert not system.client.save(SQL, name="mine", key="once").created
        await heard_after(system, before[-1].round + 1)
        after = history(system)
        assert all(answer in after for answer in before)
        rounds = [answer.round for answer in after if answer.revision == 1]
        assert all(round_ == due for round_, due in zip(rounds, count(rounds[0])))

        groups = system.groups().values()
        system.process.send_signal(signal.SIGINT)
        assert system.process.wait() == 0
        assert not living(groups)
        assert "Traceback" not in system.output


def test_a_port_in_use_is_named(workload, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        said = refusal([FIELDSUM, "up", workload, f"--data={tmp_path}", f"--port={port}"])
    assert f"the API cannot listen on 127.0.0.1:{port}: the port is in use" in said


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"name": "a/b"}, "'a/b' cannot be part of a URL"),
        ({"box": [0, 0, 1, 1]}, "'mine': no sensor"),
    ],
)
def test_a_first_query_that_could_not_be_served_is_named(workload, tmp_path, changes, complaint):
    query = {"name": "mine", "aggregate": "mean", "channel": "level", "max_error": 1} | changes
    (path := tmp_path / "queries.json").write_text(json.dumps([query]))
    with pytest.raises(QueryError, match=complaint):
        first_queries(make_config(tmp_path, site=workload / "site"), path)
