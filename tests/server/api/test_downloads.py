"""Large responses on the Unix socket between a server and its front end."""

import asyncio
import contextlib
import errno
import os
import random
import socket
import uuid

import pytest
import uvloop
from aiohttp import web

from splittune.server.api import downloads
from splittune.server.replies import REQUEST_ERRORS, convert_error, encode_response
from tests.server.frontend.test_listener import read_status

CONTENT = random.Random(0).randbytes(8 << 20)


@pytest.fixture
def path(tmp_path):
    (tmp_path / "file").write_bytes(CONTENT)
    return tmp_path / "file"


@contextlib.asynccontextmanager
async def serve_handler(handler):
    """Yield a function that sends a request on a new connection, and returns its reader and writer."""

    async def handle_request(request):
        try:
            return await handler(request)
        except REQUEST_ERRORS as error:
            return encode_response(convert_error(error))

    async def send_request():
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(address)  # uvloop cannot connect to an abstract address.
        reader, writer = await asyncio.open_unix_connection(sock=connection)
        stack.callback(writer.transport.abort)
        writer.write(b"GET / HTTP/1.1\r\nHost: server\r\n\r\n")
        return reader, writer

    address, runner = f"\0splittune-test-{uuid.uuid4().hex}", web.ServerRunner(web.Server(handle_request))
    await runner.setup()
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(60):
        stack.push_async_callback(runner.cleanup)
        await web.UnixSite(runner, address).start()
        yield send_request


def test_stalled_readers_do_not_block_another_download(path):
    async def run_test():
        async with serve_handler(lambda request: downloads.stream_file(request, path)) as send_request:
            connections = [await send_request() for _ in range(6)]
            assert [await read_status(reader) for reader, _ in connections] == [200] * 6
            assert await connections[-1][0].readexactly(len(CONTENT)) == CONTENT

    uvloop.run(run_test())


@pytest.mark.parametrize("is_truncated", [False, True])
def test_failed_read_closes_the_connection_after_a_prefix(path, monkeypatch, is_truncated):
    def send_prefix(destination, source, offset, count):
        if offset and not is_truncated:
            raise OSError(errno.EIO, "simulated read error")
        return 0 if offset else os.write(destination, CONTENT[:100])

    async def run_test():
        async with serve_handler(lambda request: downloads.stream_file(request, path)) as send_request:
            reader, _ = await send_request()
            assert await read_status(reader) == 200
            assert await reader.readexactly(100) == CONTENT[:100]
            assert await reader.read(100) == b""

    monkeypatch.setattr(os, "sendfile", send_prefix)
    uvloop.run(run_test())


def test_exports_are_bounded_and_skipped_for_clients_that_have_left(path):
    async def run_test():
        queue, can_export, requests, exported_requests = downloads.ExportQueue(), asyncio.Event(), [], []

        @contextlib.asynccontextmanager
        async def export_file(request):
            exported_requests.append(request)
            await can_export.wait()
            yield path

        async def send_export(request):
            requests.append(request)
            async with queue.enter_export(request, export_file(request)) as exported_path:
                return await downloads.stream_file(request, exported_path)

        async with serve_handler(send_export) as send_request:
            connections = []
            for _ in range(9):
                connections.append(await send_request())
                while len(requests) < len(connections):
                    await asyncio.sleep(0.01)
            assert await read_status(connections[8][0]) == 503
            for _, writer in connections[:7]:
                writer.transport.abort()
            while any(request.transport for request in requests[:7]):
                await asyncio.sleep(0.01)
            can_export.set()
            assert await read_status(connections[7][0]) == 200
            assert len(exported_requests) == 2

    uvloop.run(run_test())
