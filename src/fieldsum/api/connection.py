"""One client's connection, which is dropped if the client stops sending or stops reading.

The other limits count requests, and so do not see a connection that never finishes one.
"""

import asyncio
import socket
import sys

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

REQUEST_S = 75
"""For a whole request to arrive, from the connection's start or from the last reply."""
STALLED_S = 60.0
"""For a client to take some of what it is sent. A subscriber that is dropped can resume."""


class Connection(HttpToolsProtocol):
    _request_due: asyncio.TimerHandle

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        # Only the kernel can tell a slow reader from a stalled one, as it buffers megabytes.
        if sys.platform == "linux":
            transport.get_extra_info("socket").setsockopt(
                socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(STALLED_S * 1000)
            )
        self._request_due = self.loop.call_later(REQUEST_S, self._close_unless_replying)

    def on_response_complete(self) -> None:
        super().on_response_complete()
        self._request_due.cancel()
        self._request_due = self.loop.call_later(REQUEST_S, self._close_unless_replying)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._request_due.cancel()

    def _close_unless_replying(self) -> None:
        if self.cycle is None or self.cycle.more_body or self.cycle.response_complete:
            self.transport.close()
