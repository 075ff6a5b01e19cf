"""Alarms on real API servers, with a real mail server, from firing to who did what."""

import asyncio
import email
import email.policy
import json
import queue
import time
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import pytest
from aiosmtpd.controller import Controller
from typer.testing import CliRunner

from fieldsum.api.alerting import outage
from fieldsum.api.alerting.schemas import AlertRequest, Notification
from fieldsum.api.alerting.webhooks import call_webhook
from fieldsum.api.server import open_server
from fieldsum.cli import app
from fieldsum.client import Client, RefusedError
from fieldsum.planner.codec import decode_plan
from fieldsum.ports import free_ports
from fieldsum.query.members import members
from tests.api.running import GAUGES, MEAN, NOW_ROUND, deployed, site_config
from tests.api.test_alerts import receiver  # noqa: F401
from tests.api.test_field import snapshot
from tests.docs import code_blocks
from tests.history.field import store_newest
from tests.store.running import PATIENCE_S

FLOODED = replace(GAUGES, name="flooded", aggregate="count_above")
QUERIES = {name: replace(MEAN, name=name) for name in ("unanswered", "cancelled", "late", "plain")}
SOON_MINUTES = 1e-5
"""Under a second of real time, on the tests' slow clock."""


class Mailbox:
    def __init__(self):
        self.port, self.letters = free_ports(1)[0], queue.Queue()

    async def handle_DATA(self, server, session, envelope):
        letter = email.message_from_bytes(envelope.content, policy=email.policy.default)
        self.letters.put((envelope.rcpt_tos, letter["subject"], letter.get_body().get_content()))
        return "250 OK"

    def take(self, to, about):
        """The next letter to this person on this subject. Others are thrown away."""
        while True:
            addresses, subject, body = self.letters.get(timeout=PATIENCE_S)
            if addresses == [f"{to}@example.org"] and about in subject:
                return body

    @contextmanager
    def running(self):
        controller = Controller(self, "127.0.0.1", self.port, ready_timeout=PATIENCE_S)
        controller.start()
        try:
            yield self
        finally:
            controller.stop()

    def url(self, to):
        return f"mailto://127.0.0.1:{self.port}?from=fieldsum@example.org&to={to}@example.org"


@pytest.fixture(scope="module")
def mail():
    with Mailbox().running() as mailbox:
        yield mailbox


@pytest.fixture(scope="module")
def down():
    return Mailbox()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, mail, down):
    config = site_config(tmp_path_factory.mktemp("alarms"))
    urls = {"duty": mail.url("duty"), "manager": mail.url("manager"), "away": down.url("away")}
    (config.secrets / "recipients.json").write_text(json.dumps(urls))
    with deployed(config, (FLOODED, *QUERIES.values())) as deployment:
        yield deployment


@pytest.fixture(scope="module")
def ann(cluster):
    with Client(cluster.urls, cluster.tokens["admin"], PATIENCE_S) as admin:
        admin.save_user("ann", "write")
        cluster.tokens["ann"] = admin.create_token("ann").token
    with Client(cluster.urls, cluster.tokens["ann"], PATIENCE_S) as client:
        yield client


def fieldsum(cluster, *arguments):
    access = ["--url", cluster.urls[0], "--token", cluster.tokens["ann"]]
    return CliRunner().invoke(app, [*arguments, *access], env={"COLUMNS": "250"})


def test_a_flood_is_mailed_with_its_gauges_by_name_and_is_acknowledged(cluster, ann, mail):
    options = "--above", "5", "--severity", "critical", "--notify", "duty", "--json"
    id_ = json.loads(fieldsum(cluster, "alert", "flooded", *options).stdout)["id"]
    site, plan = cluster.site, decode_plan(cluster.run(cluster.store.plan()))
    deep, deepest = members(site, FLOODED).ids[:2]
    levels = np.ones(site.sensor_count)
    levels[[deep, deepest]] = 2.5, 3.25
    for area, sensors in plan.areas.items():
        field = snapshot(site, area, sensors, NOW_ROUND)
        field.fields["level"].value[:] = levels[sensors]
        cluster.run(store_newest(cluster.store, field))
    cluster.publish(FLOODED, NOW_ROUND)

    body = mail.take("duty", "ALARM (critical): flooded")
    assert body.index(f"{site.names[deepest]}: 3.25") < body.index(f"{site.names[deep]}: 2.5")
    assert "estimate (2)" in body and f"fieldsum acknowledge {id_}" in body
    assert site.names[deepest] in fieldsum(cluster, "alarms").stdout
    with cluster.http("write") as writer, cluster.http("read") as reader:
        assert reader.post(f"/v1/alerts/{id_}/acknowledge").status_code == 403
        assert writer.post(f"/v1/alerts/{id_}/acknowledge", json={"sequence": 0}).status_code == 409
        assert writer.delete(f"/v1/alerts/{id_}").status_code == 403

    assert "by ann" in fieldsum(cluster, "acknowledge", id_, "--comment", "crew sent").stdout
    assert "crew sent" in mail.take("duty", "Acknowledged")
    assert "silenced until" in fieldsum(cluster, "silence", id_, "--minutes", "30").stdout
    ann.remove_alert(id_)
    history = [(event.event, event.by) for event in ann.alert_history(id_)][::-1]
    assert history == [
        ("fired", None),
        *((e, "ann") for e in ("acknowledged", "silenced", "removed")),
    ]
    assert "crew sent" in fieldsum(cluster, "alerts", "--history", id_).stdout


def test_an_alarm_escalates_past_a_mail_server_that_is_down_which_catches_up(
    cluster, ann, mail, down
):
    escalate = [{"after_minutes": SOON_MINUTES, "notify": ["manager"]}]
    id_ = ann.alert("unanswered", limit=5, notify=["away"], escalate=escalate).id
    cluster.publish(QUERIES["unanswered"], NOW_ROUND)
    assert "nobody has acknowledged" in mail.take("manager", "UNANSWERED ALARM")
    tested = fieldsum(cluster, "test-alert", id_)
    assert tested.exit_code == 1
    assert "manager: delivered" in tested.stdout and "away: FAILED" in tested.stdout
    assert "ann is testing" in mail.take("manager", "Test")
    [alarm] = [alarm for alarm in ann.alarms() if alarm.id == id_]
    assert alarm.delivery_error.startswith("away: ")
    with down.running():
        assert [down.letters.get(timeout=PATIENCE_S)[1].split()[0] for _ in range(2)] == [
            "ALARM",
            "UNANSWERED",
        ]


def test_cancelling_a_query_fires_its_alerts_and_the_most_severe_come_first(cluster, ann, mail):
    ann.alert("cancelled", limit=99, severity="info")
    id_ = ann.alert("cancelled", limit=99, severity="critical", notify=["duty"]).id
    assert f"--remove {id_}" in fieldsum(cluster, "cancel", "cancelled").stdout
    assert "no longer watches anything" in mail.take("duty", "ALARM (critical): cancelled")
    while len(alarms := [alarm for alarm in ann.alarms() if alarm.query == "cancelled"]) < 2:
        time.sleep(0.1)
    assert [(a.severity, a.cause) for a in alarms] == [
        ("critical", "query_ended"),
        ("info", "query_ended"),
    ]


def test_recipients_are_listed_without_their_addresses_and_must_exist(cluster, ann):
    assert fieldsum(cluster, "recipients").stdout.splitlines()[0] == "duty (E-Mail)"
    with pytest.raises(RefusedError, match="no recipient 'dutty': there are duty, manager"):
        ann.alert("plain", limit=1, notify=["dutty"])


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost", "2130706433", "[::1]", "0.0.0.0"])
def test_a_webhook_on_the_servers_own_machine_is_refused(ann, host):
    with pytest.raises(RefusedError, match="not a public address"):
        ann.alert("plain", f"http://{host}:1/", limit=1)


async def test_a_webhooks_address_is_checked_at_each_call_and_its_name_is_kept(receiver):  # noqa: F811
    url = receiver.url.replace("127.0.0.1", "localhost")
    request = AlertRequest(query="q", when="degraded", webhook=url)
    event = Notification.model_validate_json(code_blocks("alerts.md", "json")[-1])
    assert "not a public address" in await call_webhook(request, event, [])
    assert receiver.calls.empty()
    assert await call_webhook(request, event, ["localhost"]) is None
    assert receiver.next_call()[1]["host"] == f"localhost:{receiver.server_port}"


def test_an_alert_on_a_limit_fires_when_the_engine_stops(tmp_path):
    config = site_config(tmp_path)
    config = config.model_copy(update={"clock": replace(config.clock, speed=1200)})
    with deployed(config) as cluster, Client(cluster.urls, cluster.tokens["write"]) as client:
        client.alert(MEAN.name, limit=99)
        while not (alarms := client.alarms()):
            time.sleep(0.1)
    assert (alarms[0].cause, alarms[0].fired.status) == ("no_data", "missing")


async def test_people_are_told_when_the_store_is_lost_and_when_it_is_back(
    tmp_path, mail, monkeypatch
):
    for name in ("outage.LEAST_OUTAGE_S", "outage.PULSE_S"):
        monkeypatch.setattr(f"fieldsum.api.alerting.{name}", 0.1)
    monkeypatch.setattr("fieldsum.api.feed.PULSE_S", 0.1)
    has_read, by_address = asyncio.Event(), outage._by_address
    monkeypatch.setattr(outage, "_by_address", lambda alerts: has_read.set() or by_address(alerts))
    config = site_config(tmp_path)
    config = config.model_copy(update={"clock": replace(config.clock, speed=6000)})
    (config.secrets / "recipients.json").write_text(json.dumps({"duty": mail.url("operator")}))
    with deployed(config) as cluster:
        with Client(cluster.urls, cluster.tokens["write"], PATIENCE_S) as client:
            client.alert(MEAN.name, limit=99, notify=["duty"])
        cluster.kill("api-0")
        async with open_server(config, 0):
            await has_read.wait()
            cluster.kill("store")
            assert "no alert" in await asyncio.to_thread(mail.take, "operator", "ALARMS ARE DOWN")
            cluster.start_store()
            await asyncio.to_thread(mail.take, "operator", "Alarms are back")
