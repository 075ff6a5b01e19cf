"""A real base process and store, with real sensors on the simulated radio."""

import asyncio
import resource
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from functools import partial

import pytest

from fieldsum.cluster.install import install_planned
from fieldsum.config import Base
from fieldsum.planner.install import make_plan
from fieldsum.planner.provisioning import base_setup
from fieldsum.ports import free_ports
from fieldsum.protocol.backhaul import Delivery, Readings
from fieldsum.protocol.modem import Call, Kind, Outcome, Reply, modem_key
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.field import Field
from fieldsum.sim.firmware import make_sensor
from fieldsum.site.changes import Revoke
from fieldsum.station.installation import Installation
from fieldsum.station.journal import Journal, JournalError, journal_path
from fieldsum.station.process import RadioSide, run_base
from tests.store.running import make_config, running_store, until

DAY = 144
WORKLOAD = make_workload(example("tiny", sensors=20, bases=1, rounds=DAY))
PLAN = make_plan(WORKLOAD.site, WORKLOAD.queries)
[BASE] = WORKLOAD.site.bases
KEY = bytes(32)
READINGS = (Readings(0, (1, 2), (80, 88), (87, 95)),)


class Wire:
    """Joins the simulated field to a `RadioSide` with no socket, and so with no luck, between."""

    def __init__(self, radio: RadioSide) -> None:
        self.radio, self.number, self.nonce = radio, 0, 0
        radio.connection_made(self)
        self.call(Kind.WAKE, 0)  # For the first nonce.

    def sendto(self, data, _):
        self.reply = Reply.decode(data, KEY)
        self.nonce = self.reply.nonce

    def call(self, *fields, snr_db=0) -> Reply | None:
        self.number, self.reply = self.number + 1, None
        call = Call(self.number, *fields, nonce=self.nonce, snr_db=snr_db)
        self.radio.datagram_received(call.encode(KEY), None)
        return self.reply

    def start(self, now_us, clock_is_set):
        return self.call(Kind.START, now_us).step

    def wake(self, now_us):
        return self.call(Kind.WAKE, now_us).step

    def hear(self, now_us, started_us, frame, snr_db):
        return self.call(Kind.HEAR, now_us, started_us, frame, snr_db=snr_db).step


@pytest.fixture
def config(tmp_path):
    return make_config(tmp_path, bases=(Base(id=BASE, port=free_ports(1)[0]),))


@pytest.fixture
def journal(config):
    with closing(Journal(journal_path(config.data / f"base-{BASE}"))) as opened:
        yield opened


@asynccontextmanager
async def running_base(config):
    base = asyncio.create_task(run_base(config, BASE))
    try:
        yield
    finally:
        base.cancel()
        with suppress(asyncio.CancelledError):
            await base


@contextmanager
def no_room():
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


async def test_a_day_without_backhaul_reaches_the_store_whole_and_in_order(config, journal):
    async with running_store(config) as store:
        await install_planned(store, WORKLOAD.site, PLAN, [])
    secret = config.network_secret()
    wire = Wire(RadioSide(base_setup(WORKLOAD.site, PLAN, secret, BASE), journal, KEY))

    sensors = partial(make_sensor, WORKLOAD.site, PLAN, secret)
    field = Field(WORKLOAD.site, WORKLOAD.world, sensors, lambda _: wire, lambda _: None)
    field.run_until(DAY * WORKLOAD.site.round_s)
    heard = list(journal.unconfirmed(0, 10**6).values())
    assert {delivery.round for delivery in heard if delivery.readings} == set(range(DAY))

    async with running_base(config), running_store(config) as store:
        await until(lambda: not journal.unconfirmed(0, 1))
        assert (await store.deliveries.since(BASE)).deliveries == heard


async def test_the_latest_site_is_kept_for_a_restart_without_the_store(config, journal):
    async with running_store(config) as store:
        await install_planned(store, WORKLOAD.site, PLAN, [])
        async with running_base(config):
            await until(lambda: Installation.load(journal))
            await store.site.change([Revoke(name=WORKLOAD.site.names[0])], lambda: 3, key="stolen")
            await until(lambda: Installation.load(journal).versions)

    replies, key = [], modem_key(config.network_secret(), BASE)

    class Listener(asyncio.DatagramProtocol):
        def datagram_received(self, data, _):
            replies.append(Reply.decode(data, key))

    address = config.base(BASE).host, config.base(BASE).port
    modem, _ = await asyncio.get_running_loop().create_datagram_endpoint(Listener, ("127.0.0.1", 0))

    def answered():
        modem.sendto(b"rubbish", address)
        nonce = replies[-1].nonce if replies else 0
        modem.sendto(Call(1, Kind.START, 0, nonce=nonce).encode(key), address)
        return [reply for reply in replies if reply.outcome != Outcome.NOT_STARTED]

    with closing(modem):
        async with running_base(config):
            assert (await until(answered))[0].outcome == Outcome.STEP


def test_a_base_that_cannot_write_stays_silent_and_keeps_what_it_had(journal):
    journal.add(earlier := Delivery(BASE, BASE, 0, READINGS))
    wire = Wire(RadioSide(base_setup(WORKLOAD.site, PLAN, b"secret", BASE), journal, KEY))
    reply = wire.call(Kind.START, 0)
    with no_room():
        while reply:
            assert reply.wake_us / 1e6 < WORKLOAD.site.round_s, (
                "closing the round must need the journal"
            )
            reply = wire.call(Kind.WAKE, reply.wake_us)
        with pytest.raises(JournalError, match=r"journal-v\d+\.db: "):
            journal.add(earlier)
    assert wire.call(Kind.WAKE, 500_000_000).outcome == Outcome.NOT_STARTED
    journal.add(later := Delivery(BASE, BASE, 1, READINGS))
    assert list(journal.unconfirmed(0, 9).values()) == [earlier, later]


def test_a_damaged_journal_is_set_aside(tmp_path):
    (tmp_path / "journal.db").write_bytes(b"not a database" * 500)
    with closing(Journal(tmp_path / "journal.db")) as journal:
        journal.add(Delivery(BASE, BASE, 0))
        assert len(journal.unconfirmed(0, 9)) == 1
    assert list(tmp_path.glob("damaged-*/journal.db"))


def test_a_flipped_bit_in_the_journal_is_never_passed_on(tmp_path):
    path = tmp_path / "journal.db"
    spoilt, sound = Delivery(BASE, BASE, 0x414243, READINGS), Delivery(BASE, BASE, 1, READINGS)
    installation = Installation(b"the plan", b"a site", b"")
    with closing(Journal(path)) as journal:
        installation.keep(journal)
        journal.add(spoilt)
        journal.add(sound)
    path.write_bytes(path.read_bytes().replace(b"the plan", b"thd plan").replace(b"ABC", b"ABB"))
    with closing(Journal(path)) as journal:
        assert Installation.load(journal) is None
        assert list(journal.unconfirmed(0, 1).values()) == [sound]
        installation.keep(journal)
        assert Installation.load(journal) == installation
