"""Changing a site as an operator would, on a live system from the sensors' radios up."""

import re
import time
from contextlib import contextmanager

import pytest
from typer.testing import CliRunner

from fieldsum.cli import app
from fieldsum.client import Client, RefusedError
from fieldsum.ports import free_ports
from fieldsum.sim.examples.catalogue import write_example
from tests.command import live_system


@contextmanager
def running(folder, monkeypatch):
    options = "--data", folder / "data", "--speed", 900, "--port", free_ports(1)[0]
    with live_system(folder / "workload", *options, until="export ") as line:
        for name, value in re.findall(r"(FIELDSUM_\w+)=(\S+)", line):
            monkeypatch.setenv(name, value)
        with Client() as client:
            yield client


@pytest.fixture
def folder(tmp_path):
    write_example("tiny", tmp_path / "workload", sensors=60)
    return tmp_path


def site(*arguments, reply="y\n"):
    result = CliRunner().invoke(app, ["site", *map(str, arguments)], reply, catch_exceptions=False)
    return result.output


def awaited(client, name, round_, is_it=lambda answer: True):
    """The latest revision of that round, once it passes the test."""
    while True:
        if round_ in [row.round for row in client.answers(name)]:
            answer = client.revisions(name, round_)[-1]
            if is_it(answer):
                return answer
        time.sleep(0.2)


def test_editing_the_sites_files_changes_no_answer_about_the_past(folder, monkeypatch):
    question = "SELECT AVG(moisture) FROM sensors WHERE basin = 'b01' AT '2027-03-01 00:30Z'"
    with running(folder, monkeypatch) as client:
        awaited(client, "moisture-b01", 7)
        [before] = client.past_answers(question).answers
    nodes = folder / "workload/site/nodes.csv"
    header, *rows = nodes.read_text().splitlines()
    sensors = sorted((row.split(",", 1)[1] for row in rows[:60]), key=lambda r: r.split(",")[6])
    rows[:60] = (f"{id_},{row}" for id_, row in enumerate(sensors))
    nodes.write_text("\n".join([header, *rows]))
    with running(folder, monkeypatch) as client:
        [after] = client.past_answers(question).answers
        assert "Nothing to change" in site("apply", nodes)
    assert before.status == "ok"
    assert (after.value, after.contributors) == (before.value, before.contributors)


def test_a_site_is_changed_and_corrected_while_it_runs(folder, monkeypatch):
    with running(folder, monkeypatch) as client:
        first = awaited(client, "moisture-b01", 3)
        site("export", nodes := folder / "nodes.csv")
        rows = nodes.read_text().splitlines()
        bad, gone = (rows[1 + sensor] for sensor in first.contributor_ids[:2])
        bad_name, gone_name = (row.split(",")[1] for row in (bad, gone))

        nodes.write_text("\n".join(rows).replace(gone, gone.replace("moisture", "mist")))
        with pytest.raises(RefusedError, match=f"line {rows.index(gone) + 1}, column channels"):
            site("apply", nodes)
        nodes.write_text("\n".join(row for row in rows if row != gone))
        shown = site("apply", nodes, reply="n\n")
        assert f"retire {gone_name}" in shown
        assert f"moisture-b01: {first.members} -> {first.members - 1} sensors" in shown
        assert len(client.site_versions()) == 1

        assert "Saved as version 2" in site("apply", nodes)
        with pytest.raises(RefusedError, match="now at version 2"):
            client.change_site([{"kind": "replace", "name": bad_name}], after=1)
        retired_round = client.site_versions()[-1].from_round
        assert awaited(client, "moisture-b01", retired_round).members == first.members - 1

        site("mark-bad", bad_name, "moisture", "--from", "2027-03-01T01:30", "--reason", "mud")
        revised = awaited(client, "moisture-b01", 3, lambda answer: answer.correction)
        assert bad_name in revised.correction
        assert "mud" in revised.correction
        assert first.contributor_ids[0] not in revised.contributor_ids
        assert first.contributor_ids[1] in revised.contributor_ids
        assert revised.members == first.members - 1
        assert client.revisions("moisture-b01", 3)[first.revision - 1] == first
        assert not client.revisions("moisture-b01", 2)[-1].correction
        assert "mud" in site("log")

        site("calibrate", gone_name, "moisture", "--offset", 20, "--from", "2027-03-01T01:30")
        again = awaited(client, "moisture-b01", 3, lambda answer: answer.site_version == 4)
        shift = 20 / again.contributors
        assert again.value == pytest.approx(revised.value + shift, abs=0.01)
        assert "mud" not in again.correction

        # The retired sensor's row, under a new name, is a new sensor in the same place.
        base_ids = [base.id for base in client.status().bases]
        nodes.write_text("\n".join(rows).replace(gone_name, "newcomer"))
        site("apply", nodes)
        round_, newcomer = client.site_versions()[-1].from_round, max(base_ids) + 1
        while newcomer not in awaited(client, "moisture-b01", round_).contributor_ids:
            round_ += 1
        assert [base.id for base in client.status().bases] == base_ids
