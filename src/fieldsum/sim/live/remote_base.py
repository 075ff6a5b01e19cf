"""A base whose computer is another process. The field host is its modem (protocol/modem.py)."""

import secrets
import socket
from contextlib import suppress

import structlog

from fieldsum.protocol.hardware import Step
from fieldsum.protocol.modem import Call, Kind, ModemError, Outcome, Reply

PATIENCE_S = 2.0
"""Real seconds. The field waits for each reply, and a base's disk may be slow."""
REPEAT_S = 0.25
LARGEST_DATAGRAM = 2**16

log = structlog.get_logger()


class RemoteBase:
    """A base that does not answer has lost power. It is started afresh once it answers again."""

    def __init__(self, base: int, host: str, port: int, key: bytes, poll_s: float) -> None:
        """While it is silent it is tried every `poll_s` of the site's time, without waiting."""
        self._base, self._address, self._poll_us = base, (host, port), round(poll_s * 1e6)
        self._key = key
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._number, self._nonce = secrets.randbits(63), 0
        self._is_up = True

    def close(self) -> None:
        self._socket.close()

    def start(self, now_us: int, clock_is_set: bool) -> Step:
        with suppress(OSError):
            self._socket.connect(self._address)
        return self._call(Kind.START, now_us) or self._idle(now_us)

    def wake(self, now_us: int) -> Step:
        if self._is_up:
            return self._call(Kind.WAKE, now_us) or self._idle(now_us)
        with suppress(OSError):
            if self._read(0.0):
                return self.start(now_us, True)
            self._socket.connect(self._address)
            self._socket.send(self._next_call(Kind.START, now_us))
        return self._idle(now_us)

    def hear(self, now_us: int, started_us: int, frame: bytes, snr_db: int) -> Step | None:
        return self._call(Kind.HEAR, now_us, started_us, frame, snr_db) if self._is_up else None

    def _call(
        self, kind: Kind, now_us: int, started_us: int = 0, frame: bytes = b"", snr_db: int = 0
    ) -> Step | None:
        reply = self._exchange(self._next_call(kind, now_us, started_us, frame, snr_db))
        if self._is_up != (reply is not None):
            self._is_up = reply is not None
            log.warning("base is back" if self._is_up else "base is silent", base=self._base)
        if reply is None:
            return self._idle(now_us)
        return self.start(now_us, True) if reply.outcome == Outcome.NOT_STARTED else reply.step

    def _next_call(
        self, kind: Kind, now_us: int, started_us: int = 0, frame: bytes = b"", snr_db: int = 0
    ) -> bytes:
        self._number += 1
        return Call(self._number, kind, now_us, started_us, frame, self._nonce, snr_db).encode(
            self._key
        )

    def _exchange(self, call: bytes) -> Reply | None:
        with suppress(OSError):
            for _ in range(round(PATIENCE_S / REPEAT_S)):
                self._socket.send(call)
                while reply := self._read(REPEAT_S):
                    if reply.number == self._number:
                        self._nonce = reply.nonce
                        return reply
        return None

    def _read(self, wait_s: float) -> Reply | None:
        self._socket.settimeout(wait_s)
        try:
            return Reply.decode(self._socket.recv(LARGEST_DATAGRAM), self._key)
        except (TimeoutError, BlockingIOError, ModemError):
            return None

    def _idle(self, now_us: int) -> Step:
        return Step(None, (), now_us + self._poll_us)
