"""`fieldsum upgrade`, on a data folder that release 0.1.0 (commit 754f10d) wrote.

The folder is a dozen rounds of the `tiny` example, with three queries saved through the API, one of
them cancelled, and two alerts. Its `served.json` is what that release's API then gave for them.
"""

import asyncio
import json
import subprocess
import tarfile
import zlib
from dataclasses import replace
from pathlib import Path

import httpx
import numpy as np
import pytest

from fieldsum.client import Client
from fieldsum.cluster import upgrade as upgrading
from fieldsum.config import load_config, read_config, save_config
from fieldsum.engine.answers.columns import to_parquet
from fieldsum.formats import FIRST, STORED, FormatError
from fieldsum.planner.codec import decode_plan, encode_plan
from fieldsum.ports import free_ports
from fieldsum.protocol.backhaul import Delivery, Readings
from fieldsum.station.journal import journal_path
from fieldsum.store import Store
from fieldsum.store.backup import BackupError, back_up, restore_from
from fieldsum.store.log import Log
from tests.cluster.system import TOKEN, System
from tests.cluster.test_up import refusal
from tests.command import FIELDSUM
from tests.engine.recording import recording
from tests.node.plot import Plot, chain
from tests.store.running import PATIENCE_S, QUERY, running_store, until


@pytest.fixture
def old(tmp_path):
    """The old folder, on ports that are free here."""
    with tarfile.open(Path(__file__).with_name("data-0.1.0.tar.gz")) as archive:
        archive.extractall(data := tmp_path / "data", filter="data")
    text = (data / "fieldsum.toml").read_text()
    for was, port in zip(range(28513, 28517), free_ports(4), strict=True):
        text = text.replace(f"port = {was}", f"port =  {port}")
    (data / "fieldsum.toml").write_text(text)
    return data


def has_all_of(now, then):
    """A later release may add keys to a reply, but may not drop or change any."""
    if isinstance(then, dict):
        return all(key in now and has_all_of(now[key], value) for key, value in then.items())
    if isinstance(then, list):
        return len(now) == len(then) and all(map(has_all_of, now, then))
    return now == then


async def test_queries_answers_and_alerts_of_the_first_release_are_served_unchanged(old):
    served = json.loads((old / "served.json").read_text())
    system = System(old / "workload", old)
    assert "run `fieldsum upgrade`" in refusal(system.command)

    command = [FIELDSUM, "upgrade", f"--data={old}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as killed:
        assert any(line.startswith("Upgrading") for line in killed.stdout)
        killed.kill()
    assert "run `fieldsum upgrade`" in refusal(system.command)
    subprocess.run(command, check=True)
    assert list(old.glob("backups/before-*/deliveries.snapshot"))
    assert not (old / "secrets/store.password").exists()

    headers = {"Authorization": f"Bearer {TOKEN}"}
    http = httpx.Client(base_url=f"http://127.0.0.1:{system.port}", headers=headers, timeout=60)
    last_round = max(answer["round"] for answer in served["changes"]["answers"])
    # The upgrade left two rounds unanswered, which rightly raises alarms once the clock moves on.
    command = system.command
    system.command = [*command, "--speed=1"]
    async with system:
        alerts = http.get("/v1/alerts").json()["alerts"]
    for alert in served["alerts"]["alerts"]:
        del alert["delivery_error"]  # It tells of the latest attempt.
    assert has_all_of(alerts, served["alerts"]["alerts"])

    def alerts_stand_as_before():
        before = served["alerts"]["alerts"]
        rules = [{k: v for k, v in a.items() if k not in ("last", "undelivered")} for a in before]
        return has_all_of(http.get("/v1/alerts").json()["alerts"], rules)

    system.command = [*command, "--speed=300"]
    system.client = Client(str(http.base_url), TOKEN, patience_s=120)
    async with system:
        await until(lambda: [a for a in system.client.answers("mine") if a.round > last_round + 1])
        await until(lambda: list(system.client.answers("mine"))[-1].contributors)
        assert has_all_of(http.get("/v1/queries").json()["queries"], served["queries"])
        sql = "SELECT AVG(moisture) FROM sensors"
        assert not system.client.save(sql, name="mine", key="key-mine").created
        changes = http.get("/v1/changes?cursor=0&contributors=true&limit=1000").json()["answers"]
        of_then = [answer for answer in changes if answer["round"] <= last_round]
        assert has_all_of(of_then, served["changes"]["answers"])
        await until(alerts_stand_as_before)


async def test_an_upgrade_that_dies_between_two_renames_is_finished_by_the_next(old, monkeypatch):
    rename, path = Path.rename, old / "fieldsum.toml"

    def die_before_the_second(source, target):
        if source.parent.name == "upgrading":
            raise asyncio.CancelledError
        return rename(source, target)

    with monkeypatch.context() as patch, pytest.raises(asyncio.CancelledError):
        patch.setattr(Path, "rename", die_before_the_second)
        await upgrading.upgrade(path, None, print)
    assert "unfinished" in refusal([FIELDSUM, "store", f"--config={path}"])
    await upgrading.upgrade(path, None, print)
    async with running_store(load_config(path)) as store:
        assert await store.formats() == STORED
        assert await store.queries.get("mine")


async def test_a_running_store_is_upgraded_in_place_once_its_users_have_stopped(config, store):
    save_config(config, path := config.data / "fieldsum.toml")
    await store.queries.save(QUERY)
    await store.health.put("9", b"in the old format")
    async with Store.open(config.logged_in_as("api"), PATIENCE_S):
        await store.set_formats(STORED | {"derived": FIRST})
        with pytest.raises(upgrading.UpgradeError, match="stop the engine workers"):
            await upgrading.upgrade(path, None, print)
    with pytest.raises(FormatError, match=r"derived .* run `fieldsum upgrade`"):
        await Store.connect(config.logged_in_as("engine"), PATIENCE_S)
    await upgrading.upgrade(path, None, print)
    async with Store.open(config.logged_in_as("engine"), PATIENCE_S) as engine:
        assert await engine.health.get("9") is None
        assert await engine.queries.all() == [QUERY]
    assert len(list(config.data.glob("backups/before-*/manifest.json"))) == 1


async def test_a_plan_of_the_second_release_keeps_all_but_its_first_tree(config, store):
    save_config(config, path := config.data / "fieldsum.toml")
    plot = Plot(chain(3))
    values = json.loads(zlib.decompress(encode_plan(plot.plan)))
    second = {"version": 2, "slot_gap": 1, "first_slot": [3, 2, 1, 0], "cell_steps": [7]}
    await store.site.install(plot.site)
    await store.install_plan(zlib.compress(json.dumps(values | second).encode()))
    await store.set_formats(STORED | {"plan": 2})
    await upgrading.upgrade(path, None, print)
    assert await store.formats() == STORED
    plan = decode_plan(await store.plan())
    kept = json.loads(zlib.decompress(encode_plan(plan)))
    assert kept == values | {"cell_steps": [7], "first_parent": [], "first_slot": []}
    plot = Plot(chain(3), plan=plan)
    plot.run(18)
    assert plot.run(6).all()


async def test_readings_that_only_an_old_history_file_has_become_deliveries(config, store):
    site = recording().site
    channel, area = site.channels[0], recording().west
    await store.site.install(site)
    await store.deliveries.add([kept := Delivery(area, area, 1, (Readings(0, (3,), (8,), (15,)),))])
    parts = {
        "value": [1.15] * 3,
        "bound": [0.35] * 3,
        "heard": [True, True, False],
        "failed": [False] * 3,
    }
    columns = {"sensor": [3] * 3, "round": [0, 1, 2], "silent_rounds": [0, 0, 1]}
    columns |= {f"{channel.name}_{part}": values for part, values in parts.items()}
    digest = await store.history.add_file(to_parquet({k: np.array(v) for k, v in columns.items()}))
    listing = {"day": 0, "files": {area: [digest, 2]}, "first_round": 0}
    await Log(store.link, "history").extend("days", json.dumps(listing).encode(), None)
    await store.set_formats(STORED | {"history": FIRST})
    save_config(config, path := config.data / "fieldsum.toml")
    await upgrading.upgrade(path, None, print)
    assert await store.deliveries.between(area, 0, 9) == [kept, replace(kept, round=0)]


@pytest.mark.parametrize("newer", [{"answers": STORED["answers"] + 1}, {"holograms": 1}])
async def test_a_store_from_a_newer_release_is_refused(config, store, newer):
    save_config(config, path := config.data / "fieldsum.toml")
    await store.set_formats(STORED | newer)
    with pytest.raises(FormatError, match="written by a newer fieldsum"):
        await Store.connect(config.logged_in_as("api"), PATIENCE_S)
    with pytest.raises(FormatError, match="written by a newer fieldsum"):
        await upgrading.upgrade(path, None, print)


async def test_a_backup_config_or_journal_from_a_newer_release_is_refused(config, store, tmp_path):
    await back_up(config, backup := tmp_path / "backup")
    manifest = json.loads((backup / "manifest.json").read_text())
    for addition in ({"format": 99}, {"holograms": {}}):
        (backup / "manifest.json").write_text(json.dumps(manifest | addition))
        with pytest.raises((FormatError, BackupError), match="newer fieldsum"):
            await restore_from(config, backup)
    (tmp_path / "new.toml").write_text("format = 99\nholograms = true\n")
    with pytest.raises(FormatError, match="newer fieldsum"):
        read_config(tmp_path / "new.toml")
    (tmp_path / "journal-v99.db").touch()
    with pytest.raises(FormatError, match="newer fieldsum"):
        journal_path(tmp_path)


def test_the_changelog_starts_with_the_release_that_the_command_names():
    name, release = subprocess.check_output([FIELDSUM, "--version"], text=True).split()[:2]
    changelog = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    assert name == "fieldsum"
    assert changelog.split("\n## ")[1].startswith(release)
