"""A model of Semtech's packet forwarder on a virtual clock, with a `Driver` at its far end.

Its datagrams are written and read by pamoja, a codec that is not ours. Its queue keeps the rules of
the forwarder's jitqueue.c. To the simulated field it is a base's `Node`.
"""

import random
from heapq import heappop, heappush
from itertools import count

from pamoja.gateway import Packet, PacketKind, Rxpk, encode, parse
from pamoja.lora import link

from fieldsum.config import Gateway
from fieldsum.protocol.hardware import Send, Step
from fieldsum.station.gateway.driver import Driver

EUI, LORA, GATEWAY = "b827ebfffe010203", link(7, 125_000), Gateway()
START_UNIX_US = 1_803_859_200_000_000
WRAP = 2**32
LEAD_US, IMMEDIATE_US, MOST_AHEAD_US = 42_500, 80_000, 512_000_000
POLL_US, KEEPALIVE_US, WIRE_US = 10_000, 2_000_000, 200


class Forwarder:
    def __init__(self, make_node, loss=0.0, drift_ppm=2.0, has_gps=False, seed=1):
        self.driver = Driver(GATEWAY, START_UNIX_US, make_node, self._to_gateway)
        self.loss, self.rate, self.has_gps = loss, 1 + drift_ppm * 1e-6, has_gps
        self.now_us, self.port = 0, 50_000
        self.origin = WRAP - 30_000_000  # So that the counter wraps in the first minute.
        self.sent: list[Send] = []
        """All that its queue has accepted, with true times."""
        self._taken, self._chance = 0, random.Random(seed)
        self._events, self._order = [], count()
        self._after(0, self._keep_alive)

    def restart(self, keeps_port=False):
        self.origin = -round(self.now_us * self.rate)
        if not keeps_port:
            self.port += 1
            self._to_server(Packet(PacketKind.PULL_DATA, 0, gateway=EUI))

    def run_until(self, until_us):
        while (at_us := self._next_us()) <= until_us:
            self.now_us = max(self.now_us, at_us)
            if self._events and self._events[0][0] == at_us:
                heappop(self._events)[2]()
            self.driver.run(self.now_us)
        self.now_us = until_us

    def start(self, now_us, clock_is_set):
        return self.wake(now_us)

    def wake(self, now_us):
        self.run_until(now_us)
        if self._taken == len(self.sent):
            return Step(None, (), self._next_us())
        self._taken += 1
        return Step(self.sent[self._taken - 1], (), now_us)

    def hear(self, now_us, started_us, frame, snr_db):
        self.run_until(now_us)
        ended_us = started_us + LORA.airtime_us(len(frame))
        gps = {"received_at_us": START_UNIX_US + ended_us, "gps_millis": 1} if self.has_gps else {}
        tmst = self._tmst(ended_us)
        rxpk = Rxpk(868_100_000, frame, link=LORA, timestamp_us=tmst, snr_db=snr_db, **gps)
        push = Packet(PacketKind.PUSH_DATA, 7, gateway=EUI, packets=[rxpk])
        fetched_us = max(0, ended_us + self._chance.randrange(POLL_US) - now_us)
        self._after(fetched_us, lambda: self._to_server(push))
        return self.wake(now_us)

    def _next_us(self):
        return min(self.driver.next_us, self._events[0][0])

    def _after(self, delay_us, action):
        heappush(self._events, (self.now_us + delay_us, next(self._order), action))

    def _tmst(self, at_us):
        return (self.origin + round(at_us * self.rate)) % WRAP

    def _keep_alive(self):
        self._after(KEEPALIVE_US, self._keep_alive)
        self._to_server(Packet(PacketKind.PULL_DATA, 0, gateway=EUI))

    def _to_server(self, packet):
        data, source = encode(packet), ("127.0.0.1", self.port)
        if self._chance.random() >= self.loss:
            self._after(WIRE_US, lambda: self.driver.receive(data, source, self.now_us))

    def _to_gateway(self, data, address):
        packet = parse(data)
        is_delivered = address[1] == self.port and self._chance.random() >= self.loss
        if packet.kind == PacketKind.PULL_RESP and is_delivered:
            self._after(WIRE_US, lambda: self._acknowledge(packet))

    def _acknowledge(self, packet):
        status = self._enqueue(packet.transmit)
        self._to_server(Packet(PacketKind.TX_ACK, packet.token, gateway=EUI, tx_status=status))

    def _enqueue(self, txpk):
        assert not txpk.invert_polarity and not txpk.without_crc, "no sensor would hear it"
        ahead_us = IMMEDIATE_US
        if not txpk.immediate:
            ahead_us = (txpk.timestamp_us - self._tmst(self.now_us)) % WRAP
        if ahead_us <= LEAD_US:
            return "TOO_LATE"
        if ahead_us > MOST_AHEAD_US:
            return "TOO_EARLY"
        at_us, air_us = self.now_us + round(ahead_us / self.rate), LORA.airtime_us
        for other in self.sent[-32:]:
            gap_us = max(
                at_us - other.at_us - air_us(len(other.frame)),
                other.at_us - at_us - air_us(len(txpk.payload)),
            )
            if gap_us <= LEAD_US:
                return "COLLISION_PACKET"
        frequency = GATEWAY.frequencies_mhz.index(txpk.frequency_hz / 1e6)
        self.sent.append(Send(frequency, bytes(txpk.payload), at_us))
        return "NONE"
