"""Clients that stop halfway, against the real connection and an app that never stops talking."""

import asyncio

import pytest
import uvicorn

from fieldsum.api import connection
from fieldsum.ports import free_ports
from tests.store.running import until

GET = b"GET / HTTP/1.1\r\nHost: api\r\n\r\n"
POST = b"POST / HTTP/1.1\r\nHost: api\r\nContent-Length: 9\r\n\r\n"


async def talk(scope, receive, send):
    while (await receive()).get("more_body"):
        pass
    gone = asyncio.ensure_future(receive())
    await send({"type": "http.response.start", "status": 200})
    while not gone.done():
        await send({"type": "http.response.body", "body": bytes(2**16), "more_body": True})
        await asyncio.sleep(0)


@pytest.fixture
async def server():
    [port] = free_ports(1)
    options = {"http": connection.Connection, "lifespan": "off", "log_config": None}
    server = uvicorn.Server(uvicorn.Config(talk, port=port, **options))
    serving = asyncio.create_task(server.serve())
    await until(lambda: server.started)
    yield server
    server.should_exit = True
    await serving


@pytest.mark.parametrize("sent", [b"", GET[:9], POST + b"half"])
async def test_a_client_that_never_finishes_its_request_is_dropped(server, monkeypatch, sent):
    monkeypatch.setattr(connection, "REQUEST_S", 0.1)
    reader, writer = await asyncio.open_connection(server.config.host, server.config.port)
    writer.write(sent)
    await reader.read()
    writer.close()


async def test_a_client_that_stops_reading_is_dropped(server, monkeypatch):
    monkeypatch.setattr(connection, "STALLED_S", 0.5)
    reader, writer = await asyncio.open_connection(server.config.host, server.config.port)
    writer.write(GET)
    await reader.readline()
    await until(lambda: not server.server_state.connections)
    writer.close()


CHUNKED = b"POST / HTTP/1.1\r\nHost: api\r\nTransfer-Encoding: chunked\r\n\r\n"
FLOODS = {
    "url": (b"GET /", b"a"),
    "one header": (GET[:-2] + b"A: ", b"a"),
    "many headers": (GET[:-2], b"A: a\r\n"),
    "trailers": (CHUNKED + b"0\r\n", b"A: a\r\n"),
    "pipelined requests": (GET, GET),
}


@pytest.mark.parametrize("flood", FLOODS)
async def test_a_client_that_makes_the_server_hold_too_much_is_dropped(server, flood):
    start, repeated = FLOODS[flood]
    _, writer = await asyncio.open_connection(server.config.host, server.config.port)
    await until(lambda: server.server_state.connections)
    [served] = server.server_state.connections
    writer.write(start + repeated * (100_000 // len(repeated)))
    try:
        await until(served.transport.is_closing, connection.STALLED_S / 2)
    finally:
        writer.transport.abort()


async def test_a_whole_request_with_too_many_headers_is_told_so(server):
    reader, writer = await asyncio.open_connection(server.config.host, server.config.port)
    writer.write(GET[:-2] + b"A: a\r\n" * 150 + b"\r\n")
    assert b" 431 " in await reader.readline()
    writer.transport.abort()


async def test_a_long_body_does_not_count_as_headers(server):
    reader, writer = await asyncio.open_connection(server.config.host, server.config.port)
    writer.write(POST.replace(b"9", b"200000") + bytes(200_000))
    assert b" 200 " in await reader.readline()
    writer.transport.abort()


async def test_connections_held_open_are_dropped_oldest_first_to_make_room(server, monkeypatch):
    monkeypatch.setattr(connection, "MAX_WAITING_BYTES", 100_000)
    held = [
        await asyncio.open_connection(server.config.host, server.config.port) for _ in range(12)
    ]
    assert await asyncio.wait_for(held[0][0].read(), connection.REQUEST_S / 2) == b""
    reader, writer = held[-1]
    writer.write(GET.replace(b"/", b"/v1/status", 1))
    assert b" 200 " in await reader.readline()
    for _, writer in held:
        writer.transport.abort()
