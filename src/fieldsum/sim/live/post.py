"""Messages between field hosts, each straight to a neighbour, over ZeroMQ.

No broker stands between them: see journal/splitting-the-field.md.
"""

import hmac
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from hashlib import blake2s
from socket import gethostbyname

import zmq

from fieldsum.config import Address
from fieldsum.errors import FieldsumError

BACKLOG = 50_000
"""Messages held for a neighbour that is not reading. Later ones are dropped."""
REDIAL_MS = 10_000
"""Left alone, TCP takes minutes to notice that a neighbour was cut off. ZeroMQ's heartbeats would
notice, but can abort a host that was paused: see journal/a-thousand-machines.md."""
LARGEST_MESSAGE = 2**20
TAG_BYTES = 8


class Post:
    def __init__(
        self, hosts: Sequence[Address], index: int, neighbours: Sequence[int], secret: bytes
    ) -> None:
        self._key = blake2s(secret, person=b"borders").digest()
        self._context = zmq.Context()
        self._inbox = self._context.socket(zmq.PULL)
        self._inbox.maxmsgsize = LARGEST_MESSAGE
        own = hosts[index]
        try:
            if neighbours:
                self._inbox.bind(f"tcp://{gethostbyname(own.interface)}:{own.port}")
        except (zmq.ZMQError, OSError) as error:
            self.close()
            problem = error.strerror
            raise FieldsumError(f"field host {index} cannot listen on {own}: {problem}") from None
        self._outboxes = {neighbour: self._connect(hosts[neighbour]) for neighbour in neighbours}

    def send(self, messages: Mapping[int, bytes]) -> None:
        for neighbour, message in messages.items():
            with suppress(zmq.Again):
                self._outboxes[neighbour].send(self._tag(message) + message, zmq.DONTWAIT)

    def receive(self, wait_s: float) -> Iterator[bytes]:
        """All that has come, after waiting up to this long for the first."""
        while zmq.zmq_poll([(self._inbox, zmq.POLLIN)], round(1000 * wait_s)):
            data, wait_s = self._inbox.recv(), 0.0
            if hmac.compare_digest(data[:TAG_BYTES], self._tag(data[TAG_BYTES:])):
                yield data[TAG_BYTES:]

    def close(self) -> None:
        self._context.destroy(linger=0)

    def _connect(self, address: Address) -> zmq.Socket[bytes]:
        outbox: zmq.Socket[bytes] = self._context.socket(zmq.PUSH)
        outbox.sndhwm = BACKLOG
        outbox.tcp_maxrt = REDIAL_MS
        outbox.connect(f"tcp://{address}")
        return outbox

    def _tag(self, message: bytes) -> bytes:
        return blake2s(message, key=self._key, digest_size=TAG_BYTES).digest()
