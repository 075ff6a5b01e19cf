"""A base as a process: its radio on one side, the store on the other, and a journal between.

The radio side never waits for the store. Readings go to the journal as soon as they are recovered,
and leave it once the store confirms them, be that a day later.
"""

import asyncio
from contextlib import aclosing, closing, suppress
from functools import partial
from typing import Any, cast

import structlog

from fieldsum.config import Config
from fieldsum.errors import FieldsumError
from fieldsum.formats import FormatError
from fieldsum.planner.manager import NEWS, Directions
from fieldsum.planner.provisioning import BaseSetup
from fieldsum.protocol.backhaul import Delivery
from fieldsum.protocol.modem import Modem, ModemError, modem_key
from fieldsum.site.folder import decode_site
from fieldsum.station.core import Station
from fieldsum.station.decoding.solver import compile_kernels
from fieldsum.station.exchange import Mailbox
from fieldsum.station.gateway.endpoint import GatewayEndpoint
from fieldsum.station.installation import Installation, fetch_installation
from fieldsum.station.journal import Journal, JournalError, journal_path
from fieldsum.store import Store
from fieldsum.store.link import insist

log = structlog.get_logger()

_BATCH = 2000
"""Deliveries read from the journal at a time, as when a backlog is being sent."""
_LINGER_S = 2.0
"""A round's deliveries go together when it closes. Any other waits no longer than this."""


async def run_base(config: Config, base: int) -> None:
    address = config.base(base)
    with closing(Journal(journal_path(config.data / f"base-{base}"))) as journal:
        installation = Installation.load(journal)
        if installation is None:
            installation = await insist(partial(fetch_installation, config))
            installation.keep(journal)
        secret = config.network_secret()
        radio = RadioSide(installation.setup(secret, base), journal, modem_key(secret, base))
        await asyncio.to_thread(compile_kernels)  # Now, and not while a radio waits for a reply.
        endpoint: asyncio.DatagramProtocol = radio
        if address.gateway:
            config.check_clock(decode_site(installation.site).start)
            endpoint = GatewayEndpoint(address.gateway, config.clock, radio.make_station)
        try:
            transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
                lambda: endpoint, local_addr=(address.interface, address.port)
            )
        except OSError as error:
            raise FieldsumError(f"base {base} cannot listen on {address}: {error}") from None
        with closing(transport):
            await _run_backhaul(config, base, radio, installation)


class RadioSide(asyncio.DatagramProtocol):
    """Answers the modem's calls."""

    def __init__(self, setup: BaseSetup, journal: Journal, key: bytes) -> None:
        self._setup, self.journal, self._key = setup, journal, key
        self.round_closed, self.has_news = asyncio.Event(), asyncio.Event()
        self.mailbox = Mailbox()
        self._station: Station | None = None
        self._modem = Modem(self.make_station, key)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.DatagramTransport, transport)

    def datagram_received(self, data: bytes, addr: Any) -> None:
        try:
            self._transport.sendto(self._modem.answer(data), addr)
        except ModemError as error:
            log.warning("a datagram was dropped", reason=str(error))
        except JournalError as error:
            # The base goes silent, as if it had lost power, so its children look elsewhere.
            self._modem = Modem(self.make_station, self._key)
            with suppress(OSError):  # The log may be on the same full disk.
                log.error("a delivery could not be journalled", reason=str(error))

    def update(self, setup: BaseSetup) -> None:
        """Take up a new version of the site."""
        self._setup = setup
        if self._station:
            self._station.update(setup)

    def make_station(self) -> Station:
        self._station = Station(self._setup, self._deliver, self.journal.checkpoints, self.mailbox)
        return self._station

    def _deliver(self, delivery: Delivery) -> None:
        self.journal.add(delivery)
        if delivery.closes_round:
            self.round_closed.set()
            self.has_news.set()


async def _run_backhaul(config: Config, base: int, radio: RadioSide, known: Installation) -> None:
    store = await insist(partial(Store.connect, config), FormatError)

    async def follow_site() -> None:
        nonlocal known
        async with aclosing(Installation.watch(store)) as installations:
            async for latest in installations:
                if latest != known:
                    radio.update(
                        await asyncio.to_thread(latest.setup, config.network_secret(), base)
                    )
                    latest.keep(radio.journal)
                    known = latest

    async def follow_manager() -> None:
        async with aclosing(store.manager.follow("directions", 0)) as entries:
            async for entry in entries:
                radio.mailbox.directions = Directions.model_validate_json(entry.value)

    async def send_news() -> None:
        while await radio.has_news.wait():
            radio.has_news.clear()
            await store.news.put(str(base), NEWS.dump_json(list(radio.mailbox.news)))

    try:
        await asyncio.gather(
            insist(follow_manager),
            insist(send_news),
            forward(store, radio.journal, radio.round_closed),
            insist(follow_site, JournalError),
        )
    finally:
        await store.close()


async def forward(store: Store, journal: Journal, round_closed: asyncio.Event) -> None:
    """Send the journal's deliveries to the store, for ever."""
    confirmed = 0
    while True:
        round_closed.clear()
        while waiting := journal.unconfirmed(confirmed, _BATCH):
            await insist(partial(store.deliveries.add, waiting.values()))
            confirmed = max(waiting)
            with suppress(JournalError):  # On a full disk. They go with the next batch.
                journal.forget(confirmed)
        with suppress(TimeoutError):
            async with asyncio.timeout(_LINGER_S):
                await round_closed.wait()
