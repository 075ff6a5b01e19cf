"""The link between a base's computer and its radio modem: one datagram each way for each call.

The modem keeps the time and the timer, so the computer's own delays cannot move a frame out of its
tick. Calls are numbered, and the modem repeats one until it has the reply. A base believes the
time that it is told, so every datagram is signed, with a key that no sensor holds.

A recorded call cannot be played again. Each call must quote a nonce that the computer drew at
random and gave in its last reply, and making the call uses the nonce up. Any other call is not
made, and its reply gives the nonce. A reply quotes its call's number, which starts at random.
"""

import secrets
import struct
from collections.abc import Callable
from enum import IntEnum
from hashlib import blake2s
from hmac import compare_digest
from typing import NamedTuple, Self

from fieldsum.errors import FieldsumError
from fieldsum.protocol.hardware import Node, Send, Step

_CALL = struct.Struct(">QQBqqh")
_REPLY = struct.Struct(">QQBqqH")
_TAG_BYTES = 16


class ModemError(FieldsumError):
    """A datagram is not a call or a reply."""


class Kind(IntEnum):
    START = 0
    WAKE = 1
    HEAR = 2


class Outcome(IntEnum):
    UNCHANGED = 0
    STEP = 1
    SEND = 2
    NOT_STARTED = 3
    """The computer has restarted, or the call's nonce was not the current one. It needs a START."""


class Call(NamedTuple):
    number: int
    kind: Kind
    now_us: int
    started_us: int = 0
    frame: bytes = b""
    nonce: int = 0
    snr_db: int = 0

    def encode(self, key: bytes) -> bytes:
        head = _CALL.pack(
            self.number, self.nonce, self.kind, self.now_us, self.started_us, self.snr_db
        )
        return _signed(head + self.frame, key, b"call")

    @classmethod
    def decode(cls, datagram: bytes, key: bytes) -> Self:
        data = _checked(datagram, key, b"call")
        try:
            number, nonce, kind, now_us, started_us, snr_db = _CALL.unpack_from(data)
            return cls(number, Kind(kind), now_us, started_us, data[_CALL.size :], nonce, snr_db)
        except (struct.error, ValueError):
            raise ModemError(f"a datagram of {len(data)} bytes is not a modem's call") from None


class Reply(NamedTuple):
    number: int
    outcome: Outcome
    wake_us: int = 0
    at_us: int = 0
    frequency: int = 0
    frame: bytes = b""
    nonce: int = 0
    """For the next call to quote."""

    @classmethod
    def of(cls, number: int, step: Step | None) -> Self:
        if step is None:
            return cls(number, Outcome.UNCHANGED)
        if (send := step.send) is None:
            return cls(number, Outcome.STEP, step.wake_us)
        return cls(number, Outcome.SEND, step.wake_us, send.at_us, send.frequency, send.frame)

    @property
    def step(self) -> Step | None:
        if self.outcome == Outcome.SEND:
            return Step(Send(self.frequency, self.frame, self.at_us), (), self.wake_us)
        return Step(None, (), self.wake_us) if self.outcome == Outcome.STEP else None

    def encode(self, key: bytes) -> bytes:
        head = _REPLY.pack(
            self.number, self.nonce, self.outcome, self.wake_us, self.at_us, self.frequency
        )
        return _signed(head + self.frame, key, b"reply")

    @classmethod
    def decode(cls, datagram: bytes, key: bytes) -> Self:
        data = _checked(datagram, key, b"reply")
        try:
            number, nonce, outcome, wake_us, at_us, frequency = _REPLY.unpack_from(data)
            return cls(
                number, Outcome(outcome), wake_us, at_us, frequency, data[_REPLY.size :], nonce
            )
        except (struct.error, ValueError):
            raise ModemError(f"a datagram of {len(data)} bytes is not a base's reply") from None


class Modem:
    """The computer's end of the link. Each START makes a fresh station."""

    def __init__(self, make_station: Callable[[], Node], key: bytes) -> None:
        self._make_station, self._key = make_station, key
        self._station: Node | None = None
        self._last_call: bytes | None = None
        self._last_reply = b""
        self._nonce = secrets.randbits(64)

    def answer(self, data: bytes) -> bytes:
        """The reply to a datagram. A repeated call gets the same reply, and is not made twice."""
        if data != self._last_call:
            call = Call.decode(data, self._key)
            if call.nonce != self._nonce:
                return Reply(call.number, Outcome.NOT_STARTED, nonce=self._nonce).encode(self._key)
            self._nonce = secrets.randbits(64)
            self._last_reply = self._make(call)._replace(nonce=self._nonce).encode(self._key)
            self._last_call = data
        return self._last_reply

    def _make(self, call: Call) -> Reply:
        if call.kind == Kind.START:
            self._station = self._make_station()
            return Reply.of(call.number, self._station.start(call.now_us, True))
        if self._station is None:
            return Reply(call.number, Outcome.NOT_STARTED)
        if call.kind == Kind.WAKE:
            return Reply.of(call.number, self._station.wake(call.now_us))
        return Reply.of(
            call.number, self._station.hear(call.now_us, call.started_us, call.frame, call.snr_db)
        )


def modem_key(secret: bytes, base: int) -> bytes:
    return blake2s(base.to_bytes(4), key=blake2s(secret).digest(), person=b"modem").digest()


def _signed(data: bytes, key: bytes, role: bytes) -> bytes:
    return data + blake2s(data, key=key, person=role, digest_size=_TAG_BYTES).digest()


def _checked(datagram: bytes, key: bytes, role: bytes) -> bytes:
    data = datagram[:-_TAG_BYTES]
    if not compare_digest(datagram, _signed(data, key, role)):
        raise ModemError(f"a datagram of {len(datagram)} bytes is not signed with this base's key")
    return data
