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
