"""Version 2 of Semtech's UDP protocol (PROTOCOL.md in Lora-net/sx1302_hal), as a server sees it.

Each datagram is a version, a token of two bytes and a kind. Those from the gateway go on with its
EUI, and then perhaps JSON.
"""

import json
import struct
from base64 import b64decode, b64encode
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from enum import IntEnum
from math import ceil
from typing import Any

from fieldsum.config import Gateway
from fieldsum.errors import FieldsumError

VERSION = 2
PREAMBLE_SYMBOLS = 8
_HEAD = struct.Struct(">BHB")
_MOST_DB = 50
_EUI_BYTES = 8
_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


class DatagramError(FieldsumError):
    """A datagram is not one that a packet forwarder sends."""


class Kind(IntEnum):
    PUSH_DATA = 0
    PUSH_ACK = 1
    PULL_DATA = 2
    PULL_RESP = 3
    PULL_ACK = 4
    TX_ACK = 5


@dataclass(frozen=True, slots=True)
class Uplink:
    tmst: int
    """The gateway's counter as the frame ended."""
    gps_unix_us: int | None
    """The same moment, if the gateway has a GPS fix."""
    frame: bytes | None
    """None if it failed its CRC, or was not sent with this site's modulation."""
    snr_db: int = 0


@dataclass(frozen=True, slots=True)
class Datagram:
    kind: Kind
    token: int
    uplinks: tuple[Uplink, ...] = ()
    """Of a PUSH_DATA."""
    error: str | None = None
    """Of a TX_ACK: why the frame will not be sent, such as TOO_LATE."""


def decode(data: bytes, gateway: Gateway) -> Datagram:
    if len(data) < _HEAD.size + _EUI_BYTES or data[0] != VERSION:
        raise DatagramError(f"{len(data)} bytes are not version {VERSION} of Semtech's protocol")
    _, token, kind = _HEAD.unpack_from(data)
    text = data[_HEAD.size + _EUI_BYTES :].rstrip(b"\0")
    try:
        body = json.loads(text or b"{}")
        if kind == Kind.PUSH_DATA:
            uplinks = tuple(_uplink(rxpk, gateway) for rxpk in body.get("rxpk", ()))
            return Datagram(Kind.PUSH_DATA, token, uplinks)
        if kind == Kind.TX_ACK:
            error = str(body.get("txpk_ack", {}).get("error", "NONE"))
            return Datagram(Kind.TX_ACK, token, error=None if error == "NONE" else error)
    except (
        ValueError,
        TypeError,
        KeyError,
        AttributeError,
        OverflowError,
        RecursionError,
    ) as error:
        raise DatagramError(f"a gateway's JSON is malformed: {error!r}") from None
    if kind != Kind.PULL_DATA:
        raise DatagramError(f"a gateway does not send datagrams of kind {kind}")
    return Datagram(Kind.PULL_DATA, token)


def encode_ack(kind: Kind, token: int) -> bytes:
    return _HEAD.pack(VERSION, token, kind)


def encode_downlink(
    token: int, gateway: Gateway, frequency: int, frame: bytes, tmst: int | None
) -> bytes:
    """A PULL_RESP that sends the frame at that count, or as soon as it can if there is none."""
    txpk = {
        **({"imme": True} if tmst is None else {"imme": False, "tmst": tmst}),
        "freq": gateway.frequencies_mhz[frequency],
        "rfch": 0,
        "powe": gateway.power_dbm,
        "modu": "LORA",
        "datr": _data_rate(gateway),
        "codr": "4/5",
        # LoRaWAN inverts a downlink and drops its CRC. A sensor hears its base as it does a peer.
        "ipol": False,
        "ncrc": False,
        "prea": PREAMBLE_SYMBOLS,
        "size": len(frame),
        "data": b64encode(frame).decode(),
    }
    text = json.dumps({"txpk": txpk}, separators=(",", ":"))
    return _HEAD.pack(VERSION, token, Kind.PULL_RESP) + text.encode()


def airtime_us(gateway: Gateway, size: int) -> int:
    """Time on air at 125 kHz, rate 4/5, with a header and a CRC (SX1276 data sheet, 4.1.1.7)."""
    factor = gateway.spreading_factor
    symbol_us = 8 << factor
    bits_a_block = 4 * (factor - 2 if factor >= 11 else factor)  # Low data rate optimisation.
    blocks = max(0, ceil((8 * size - 4 * factor + 44) / bits_a_block))
    return round((PREAMBLE_SYMBOLS + 4.25 + 8 + 5 * blocks) * symbol_us)


def _data_rate(gateway: Gateway) -> str:
    return f"SF{gateway.spreading_factor}BW125"


def _uplink(rxpk: dict[str, Any], gateway: Gateway) -> Uplink:
    frame, gps_unix_us = None, None
    if rxpk.get("stat") == 1 and rxpk.get("datr") == _data_rate(gateway):
        frame = b64decode(rxpk["data"] + "==")  # Some forwarders leave the padding out.
    # Some forwarders fill `time` from their system clock, but only GPS gives `tmms`.
    if "tmms" in rxpk:
        with suppress(KeyError, ValueError, TypeError):
            since = datetime.fromisoformat(rxpk["time"]) - _UNIX_EPOCH
            gps_unix_us = since // timedelta(microseconds=1)
    snr_db = round(max(-_MOST_DB, min(_MOST_DB, float(rxpk.get("lsnr", 0)))))
    return Uplink(int(rxpk["tmst"]), gps_unix_us, frame, snr_db)
