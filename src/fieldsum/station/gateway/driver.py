"""Runs a base's `Node` on a packet forwarder. Datagrams and the time go in; datagrams come out.

Uplinks. The node hears each frame with the times of the gateway's counter, not of the datagram's
arrival. The forwarder never repeats an uplink, so a lost datagram is a lost frame.

Downlinks. A committed frame waits here until shortly before its time, and is then offered to the
gateway's queue with a timestamp. It is offered again until the gateway acknowledges it. That cannot
send it twice, because the queue refuses a second frame for the same moment.

Until the first uplink after either side starts, the counter is unknown. Sensors may well be waiting
to hear a base before they speak, so frames then go as "immediate", timed by this computer.
"""

from collections import Counter as Tally
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Final

import structlog

from fieldsum.config import Gateway
from fieldsum.protocol.duty import DutyCycle
from fieldsum.protocol.hardware import Node, Send, Step
from fieldsum.station.gateway.counter import Counter
from fieldsum.station.gateway.datagrams import (
    Datagram,
    Kind,
    Uplink,
    airtime_us,
    decode,
    encode_ack,
    encode_downlink,
)
from fieldsum.station.journal import JournalError

LEAD_US: Final = 42_500
"""The forwarder refuses a frame that is not this far ahead, and this far from any other."""
OFFER_US: Final = 500_000
"""How far ahead a frame is offered: time for retries, yet too little to fill a queue of 32."""
RETRY_US: Final = 15_000
MOST_OFFERS: Final = 5
PUNCTUAL_US: Final = 50_000
"""A node that is woken within this of its alarm is told the alarm's time, as a radio would."""
GPS_TRUST_US: Final = 1_000_000
"""A GPS time that is further than this from our own clock is ignored."""
RESTART_US: Final = 1_000_000
"""How long a base that could not write its journal stays off."""

Address = Any
"""As a socket gives it."""

log = structlog.get_logger()


@dataclass(slots=True)
class _Downlink:
    send: Send
    token: int
    datagram: bytes = b""
    offers: int = 0
    offered_us: int = 0


class Driver:
    def __init__(
        self,
        gateway: Gateway,
        start_unix_us: int,
        make_node: Callable[[], Node],
        transmit: Callable[[bytes, Address], None],
    ) -> None:
        """All times are the site's, in microseconds since `start_unix_us`."""
        self._gateway, self._start_unix_us = gateway, start_unix_us
        self._make_node, self._transmit = make_node, transmit
        self._node: Node | None = None
        self._wake_us = self._node_us = 0
        self._counter, self._duty = Counter(), DutyCycle()
        self._pull_address: Address = None
        self._downlinks: list[_Downlink] = []
        self._token = 0
        self.outcomes: Tally[str] = Tally()
        """What became of the frames that the node committed."""

    @property
    def next_us(self) -> int:
        """When `run` must next be called."""
        return min([self._wake_us, *map(self._due_us, self._downlinks)])

    def receive(self, data: bytes, source: Address, now_us: int) -> None:
        """Take in a datagram, or raise `DatagramError`."""
        datagram = decode(data, self._gateway)
        if datagram.kind == Kind.PUSH_DATA:
            self._transmit(encode_ack(Kind.PUSH_ACK, datagram.token), source)
            for uplink in datagram.uplinks:
                self._hear(uplink, now_us)
        elif datagram.kind == Kind.PULL_DATA:
            self._transmit(encode_ack(Kind.PULL_ACK, datagram.token), source)
            self._note_pull(source)
        else:
            self._note_tx_ack(datagram, now_us)

    def run(self, now_us: int) -> None:
        """Do all that is due."""
        self._offer_due(now_us)
        while self._wake_us <= now_us:
            is_punctual = self._node and now_us - self._wake_us < PUNCTUAL_US
            self._call(self._wake_us if is_punctual else now_us)
            self._offer_due(now_us)

    def _note_pull(self, source: Address) -> None:
        """A forwarder that restarts has a new port, and a new counter."""
        if source != self._pull_address:
            log.info("gateway connected", address=str(source))
            if self._pull_address is not None:
                self._counter.forget()
            self._pull_address = source

    def _hear(self, uplink: Uplink, now_us: int) -> None:
        gps_us = None if uplink.gps_unix_us is None else uplink.gps_unix_us - self._start_unix_us
        if gps_us is not None and abs(gps_us - now_us) < GPS_TRUST_US:
            ended_us = self._counter.observe(uplink.tmst, gps_us, is_exact=True)
        else:
            ended_us = self._counter.observe(uplink.tmst, now_us)
        if uplink.frame and self._node:
            started_us = ended_us - airtime_us(self._gateway, len(uplink.frame))
            self._call(ended_us, (started_us, uplink.frame, uplink.snr_db))

    def _call(self, at_us: int, heard: tuple[int, bytes, int] | None = None) -> None:
        """Start the node, wake it or give it a frame. Its time never goes back."""
        self._node_us = at_us = max(self._node_us, at_us)
        step: Step | None
        try:
            if self._node is None:
                self._node = self._make_node()
                step = self._node.start(at_us, True)
            else:
                step = self._node.hear(at_us, *heard) if heard else self._node.wake(at_us)
        except JournalError as error:
            # Unacknowledged, the frame stays with its sender, as if this base had lost power.
            self._node, self._wake_us, self._downlinks = None, at_us + RESTART_US, []
            with suppress(OSError):  # The log may be on the same full disk.
                log.error("a frame could not be journalled", reason=str(error))
            return
        if step is not None:
            self._wake_us = step.wake_us
            if step.send is not None:
                self._token = (self._token + 1) & 0xFFFF
                self._downlinks.append(_Downlink(step.send, self._token))

    def _due_us(self, downlink: _Downlink) -> int:
        if downlink.offers:
            return downlink.offered_us + RETRY_US
        immediate_us = round(self._gateway.immediate_delay_s * 1e6)
        return downlink.send.at_us - (OFFER_US if self._counter.is_known else immediate_us)

    def _offer_due(self, now_us: int) -> None:
        for downlink in [each for each in self._downlinks if self._due_us(each) <= now_us]:
            if obstacle := self._obstacle(downlink, now_us):
                self._settle(downlink, obstacle)
                continue
            send, is_timed = downlink.send, self._counter.is_known
            if not downlink.offers:
                tmst = self._counter.tmst(send.at_us) if is_timed else None
                downlink.datagram = encode_downlink(
                    downlink.token, self._gateway, send.frequency, send.frame, tmst
                )
            self._transmit(downlink.datagram, self._pull_address)
            downlink.offers, downlink.offered_us = downlink.offers + 1, now_us
            if not is_timed:  # Offered twice, it would be sent twice.
                self._settle(downlink, "immediate")

    def _obstacle(self, downlink: _Downlink, now_us: int) -> str | None:
        """Why this frame cannot be offered now. If it can, its airtime is spent."""
        send = downlink.send
        is_late = send.at_us - now_us <= LEAD_US
        if downlink.offers:
            is_hopeless = is_late or downlink.offers >= MOST_OFFERS or not self._counter.is_known
            return "unacknowledged" if is_hopeless else None
        if self._pull_address is None:
            return "no gateway"
        if is_late:
            return "too late"
        if send.frequency >= len(self._gateway.frequencies_mhz):
            return "not in frequencies_mhz"
        if not self._duty.try_to_spend(send.at_us, airtime_us(self._gateway, len(send.frame))):
            return "over the duty cycle"
        return None

    def _note_tx_ack(self, ack: Datagram, now_us: int) -> None:
        for downlink in [each for each in self._downlinks if each.token == ack.token]:
            is_own_copy = ack.error == "COLLISION_PACKET" and downlink.offers > 1
            self._settle(downlink, "queued" if is_own_copy or not ack.error else ack.error)
            # The forwarder also says this of a time that has passed, but this one has not.
            if ack.error == "TOO_EARLY" and now_us < downlink.send.at_us:
                self._counter.forget()

    def _settle(self, downlink: _Downlink, outcome: str) -> None:
        self._downlinks.remove(downlink)
        self.outcomes[outcome] += 1
        # The first, second, fourth and so on: a gateway that is off would fill the log.
        if outcome not in ("queued", "immediate") and self.outcomes[outcome].bit_count() == 1:
            with suppress(OSError):
                log.warning("a frame was not sent", reason=outcome, so_far=self.outcomes[outcome])
