"""One client's connection, and the limits that hold before its token has been read.

A connection is dropped if the client stops sending, stops reading, or makes the server hold too
much. The limits in `limits` count requests, and so do not see one that never finishes a request.
"""

import asyncio
import socket
import sys

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle

from fieldsum.api.problems import HeadersTooLargeError, response_for

REQUEST_S = 75
"""For a whole request to arrive, from the connection's start or from the last reply."""
STALLED_S = 60.0
"""For a client to take some of what it is sent. A subscriber that is dropped can resume."""
MAX_HEAD_BYTES = 32 * 1024
"""All of a request but its body: the URL, headers, chunk sizes and trailers."""
MAX_HEADERS = 100
MAX_PIPELINED = 16
MAX_WAITING_BYTES = 100 * 2**20
"""Held for all the connections that may be a stranger's."""

_CONNECTION_BYTES = 10 * 1024
"""Roughly what an idle connection costs."""
_REQUEST_BYTES = 128 * 1024
"""Roughly what a request in progress may have in its buffers."""
_FEED_BYTES = 4096
"""The parser is fed this much at a time, so that it is stopped soon after a limit is passed."""


class _WaitingRoom:
    """The connections that may be a stranger's. When it is full, the oldest is dropped.

    Refusing the newest would let a stranger who holds connections open lock everyone out.
    """

    def __init__(self) -> None:
        self._sizes: dict[Connection, int] = {}
        self._total_bytes = 0

    def hold(self, connection: "Connection", size_bytes: int) -> None:
        self._total_bytes += size_bytes - self._sizes.get(connection, 0)
        self._sizes[connection] = size_bytes
        while self._total_bytes > MAX_WAITING_BYTES:
            oldest = next(iter(self._sizes))
            self.release(oldest)
            oldest.transport.close()

    def release(self, connection: "Connection") -> None:
        self._total_bytes -= self._sizes.pop(connection, 0)


_waiting = _WaitingRoom()


class Connection(HttpToolsProtocol):
    _request_due: asyncio.TimerHandle
    _head_bytes = 0
    _unanswered: tuple[RequestResponseCycle, ...] = ()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        # Only the kernel can tell a slow reader from a stalled one, as it buffers megabytes.
        if sys.platform == "linux":
            transport.get_extra_info("socket").setsockopt(
                socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(STALLED_S * 1000)
            )
        self._request_due = self.loop.call_later(REQUEST_S, self._close_unless_replying)
        self._note_waiting()

    def data_received(self, data: bytes | memoryview) -> None:
        for start in range(0, len(data), _FEED_BYTES):
            piece = data[start : start + _FEED_BYTES]
            self._head_bytes += len(piece)
            super().data_received(piece)
            if self._head_bytes > MAX_HEAD_BYTES or len(self.headers or ()) > MAX_HEADERS:
                self._refuse_head()
            elif len(self.pipeline) > MAX_PIPELINED:
                self.transport.close()
            if self.transport.is_closing():
                return
        self._note_waiting()

    def on_headers_complete(self) -> None:
        if len(self.headers) > MAX_HEADERS:
            self._refuse_head()  # Before its reply has begun.
        super().on_headers_complete()
        self._unanswered = (*(c for c in self._unanswered if not c.response_complete), self.cycle)

    def on_body(self, body: bytes) -> None:
        self._head_bytes -= len(body)
        super().on_body(body)

    def on_message_complete(self) -> None:
        self._head_bytes = 0
        super().on_message_complete()

    def on_response_complete(self) -> None:
        super().on_response_complete()
        self._request_due.cancel()
        if self.cycle.response_complete:
            self.cycle.body = bytearray()  # What a refused request had sent.
        if not self.transport.is_closing():
            self._request_due = self.loop.call_later(REQUEST_S, self._close_unless_replying)
            self._note_waiting()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._request_due.cancel()
        _waiting.release(self)
        # Of pipelined requests, uvicorn tells only the last that its client has gone.
        for cycle in self._unanswered:
            cycle.disconnected = not cycle.response_complete
            cycle.message_event.set()

    def _note_waiting(self) -> None:
        # A request under /v1/ is refused at once unless it has a token, and then `limits` holds.
        is_served = self.cycle is not None and not self.cycle.response_complete
        if is_served and not self.pipeline and self.cycle.scope["path"].startswith("/v1/"):
            _waiting.release(self)
        else:
            buffers_bytes = _REQUEST_BYTES * (is_served + len(self.pipeline))
            _waiting.hold(self, _CONNECTION_BYTES + self._head_bytes + buffers_bytes)

    def _refuse_head(self) -> None:
        """Reply 431, unless that would land in the middle of another reply, and hang up."""
        if not self.transport.is_closing() and (self.cycle is None or self.cycle.response_complete):
            limit = f"at most {MAX_HEADERS} headers, of {MAX_HEAD_BYTES} bytes with its URL"
            reply = response_for(HeadersTooLargeError(f"a request may have {limit}"))
            head = [b"HTTP/1.1 431 Request Header Fields Too Large", b"connection: close"]
            head += [b"%b: %b" % header for header in reply.raw_headers]
            self.transport.write(b"\r\n".join([*head, b"", reply.body]))
        self.transport.close()

    def _close_unless_replying(self) -> None:
        if self.cycle is None or self.cycle.more_body or self.cycle.response_complete:
            self.transport.close()
