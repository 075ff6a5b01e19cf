"""Finding ports, and saying so clearly when one is taken."""

import errno
import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from itertools import islice

from fieldsum.config import LOOPBACK
from fieldsum.errors import FieldsumError

_UNRESERVED = range(20_000, 32_000)
"""Below the ports that the system hands to outgoing connections, which could take one of ours
while its owner is restarting."""
_BLOCK = 32
"""A process claims so many ports at a time."""


class PortError(FieldsumError):
    """A port cannot be listened on."""


def check_free(host: str, port: int, purpose: str) -> None:
    """Raise unless both TCP and UDP could listen here."""
    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        try:
            family, *_, address = socket.getaddrinfo(host, port, type=kind)[0]
            with socket.socket(family, kind) as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
                probe.bind(address)
        except OSError as error:
            problem = "the port is in use" if error.errno == errno.EADDRINUSE else error.strerror
            raise PortError(f"{purpose} cannot listen on {host}:{port}: {problem}") from None


def free_ports(count: int) -> list[int]:
    """No other call, in this process or in another that is running, gives any of the same."""
    found = list(islice(_unclaimed, count))
    if len(found) < count:
        raise PortError(f"fewer than {count} ports are free from {_UNRESERVED[0]} up")
    return found


def _claim_ports() -> Iterator[int]:
    """Ports come in blocks, and holding a block's first port open is the claim to it."""
    starts = _UNRESERVED[::_BLOCK]
    with ExitStack() as claims:
        for start in random.SystemRandom().sample(starts, len(starts)):
            claim = claims.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            try:
                claim.bind((LOOPBACK, start))
            except OSError:
                claim.close()
                continue
            for port in range(start + 1, start + _BLOCK):
                with suppress(PortError):
                    check_free(LOOPBACK, port, "a probe")
                    yield port


_unclaimed = _claim_ports()
