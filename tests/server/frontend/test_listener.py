"""The bounds on connections and on request bodies in flight."""

import asyncio
import contextlib
import socket

import pytest
import uvloop
from aiohttp import web
from splittune.server.api.listener import HttpsListener
from splittune.server.api.uploads import UploadReader

from splittune.common.credentials import create_client_context
from splittune.common.secrets import create_secrets
from splittune.server.api.responses import encode_response
from splittune.server.interface import RequestError

BODY_SIZE_BYTES = 100


@contextlib.asynccontextmanager
async def serve_uploads(tmp_path, uploads):
    """Yield a function that sends all but missing_size_bytes of an upload and returns its reader."""

    async def handle_upload(request):
        try:
            await uploads.read_upload(request, int(request.query["key"]), BODY_SIZE_BYTES)
        except RequestError as error:
            return encode_response(error.reply)
        return web.Response()

    async def start_upload(device_key, missing_size_bytes):
        reader, writer = await asyncio.open_connection("127.0.0.1", listener.port, ssl=context)
        writers.append(writer)
        header = f"POST /?key={device_key} HTTP/1.1\r\nHost: a\r\nContent-Length: {BODY_SIZE_BYTES}\r\n\r\n"
        writer.write(header.encode() + bytes(BODY_SIZE_BYTES - missing_size_bytes))
        return reader

    secrets, writers = create_secrets(tmp_path / "secrets"), []
    context = create_client_context(secrets.ca_certificate)
    listener = HttpsListener("127.0.0.1:0", secrets)
    application = web.Application()
    application.router.add_post("/", handle_upload)
    task = asyncio.create_task(listener.serve_application(application))
    await asyncio.sleep(0.01)
    try:
        async with asyncio.timeout(60):
            yield start_upload
    finally:
        for writer in writers:
            writer.transport.abort()
        task.cancel()
        await asyncio.wait([task])
        await listener.close()


async def wait_for_reserved_bytes(uploads, size_bytes):
    while uploads.reserved_bytes != size_bytes:
        await asyncio.sleep(0.01)


def test_full_memory_refuses_new_uploads_until_an_old_one_is_slow(tmp_path, monkeypatch):
    async def run_test():
        uploads = UploadReader(3 * BODY_SIZE_BYTES, timeout_seconds=10_000)
        async with serve_uploads(tmp_path, uploads) as start_upload:
            readers = []
            for device_key in range(3):
                readers.append(await start_upload(device_key, 1))
                await wait_for_reserved_bytes(uploads, len(readers) * BODY_SIZE_BYTES)
            assert b" 429 " in await (await start_upload(3, 1)).readline()
            monkeypatch.setattr("splittune.server.api.uploads._SLOW_UPLOAD_FRACTION", 0)
            await start_upload(4, 1)
            assert b" 503 " in await readers[0].readline()
            assert uploads.reserved_bytes == 3 * BODY_SIZE_BYTES
        await asyncio.wait_for(wait_for_reserved_bytes(uploads, 0), 60)

    uvloop.run(run_test())


def test_idle_connections_at_the_limit_do_not_block_new_ones(tmp_path, monkeypatch):
    async def run_test():
        async with serve_uploads(tmp_path, UploadReader(10**6, 60)) as start_upload:
            readers = []
            for device_key in range(50):
                readers.append(await start_upload(device_key, 0))
                assert b" 200 " in await readers[-1].readuntil(b"\r\n\r\n")
            assert await readers[0].read() == b""

    monkeypatch.setattr("splittune.server.api.listener._MAX_CONNECTION_COUNT", 32)
    uvloop.run(run_test())


@pytest.mark.parametrize("is_closed", [False, True])
def test_silent_sockets_neither_evict_clients_nor_start_handshakes(tmp_path, monkeypatch, is_closed):
    async def start_tls(listener, connection, server, original=HttpsListener._start_tls):
        handshake_ports.append(listener.port)
        await original(listener, connection, server)

    async def run_test():
        async with serve_uploads(tmp_path, UploadReader(10**6, 60)) as start_upload:
            readers = [await start_upload(device_key, 0) for device_key in range(20)]
            with contextlib.ExitStack() as stack:
                for _ in range(300):
                    silent = stack.enter_context(socket.create_connection(("127.0.0.1", handshake_ports[0])))
                    if is_closed:
                        silent.close()
                    await asyncio.sleep(0)
                await asyncio.sleep(0.3)
                readers.append(await start_upload(20, 0))
                for reader in readers:
                    assert b" 200 " in await reader.readuntil(b"\r\n\r\n")
                    assert not reader.at_eof()
        assert len(handshake_ports) == len(readers)

    handshake_ports = []
    monkeypatch.setattr(HttpsListener, "_start_tls", start_tls)
    monkeypatch.setattr("splittune.server.api.listener._MAX_CONNECTION_COUNT", 64)
    monkeypatch.setattr("splittune.server.api.listener._MAX_SILENT_COUNT", 100, raising=False)
    uvloop.run(run_test())


def test_failed_certificate_reload_is_retried(tmp_path, monkeypatch):
    async def run_test():
        def reload_peer_certificate():
            outcomes.append("loaded" if outcomes else "failed")
            if len(outcomes) == 1:
                raise OSError("Too many open files")

        secrets, outcomes = create_secrets(tmp_path / "secrets"), []
        listener = HttpsListener("127.0.0.1:0", secrets)
        secrets.reissue_server_certificate()
        task = asyncio.create_task(listener.watch_certificate(reload_peer_certificate))
        async with asyncio.timeout(20):
            while len(outcomes) < 2:
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        task.cancel()
        await listener.close()
        assert outcomes == ["failed", "loaded"]

    monkeypatch.setattr("splittune.server.api.listener._CERTIFICATE_POLL_SECONDS", 0.01)
    uvloop.run(run_test())
