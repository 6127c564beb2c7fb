"""HTTP parsing, and the bounds on connections and on request bodies in flight."""

import asyncio
import contextlib
import gc
import itertools
import re
import select
import socket
import ssl

import pytest
import uvloop
from aiohttp import web

from splittune.common.credentials import create_client_context
from splittune.common.secrets import create_secrets
from splittune.server.certificate_watcher import watch_certificate
from splittune.server.frontend.listener import HttpsListener
from splittune.server.frontend.uploads import UploadReader
from splittune.server.interface import RequestError
from splittune.server.replies import encode_response

BODY_SIZE_BYTES = 100


def format_upload(device_key, missing_size_bytes=0, headers=""):
    head = f"POST /{device_key} HTTP/1.1\r\nHost: a\r\n{headers}Content-Length: {BODY_SIZE_BYTES}\r\n\r\n"
    return head.encode() + bytes(BODY_SIZE_BYTES - missing_size_bytes)


class UploadServer:
    def __init__(self, tmp_path, uploads):
        secrets = create_secrets(tmp_path / "secrets")
        self.uploads = uploads
        self.context = create_client_context(secrets.ca_certificate)
        self.socket = socket.create_server(("127.0.0.1", 0))
        self.address = self.socket.getsockname()
        self.listener = HttpsListener(self.socket, secrets.create_server_context())
        self.writers = []

    async def handle_request(self, request):
        self.listener.record_authentication(request.protocol)
        try:
            await self.uploads.read_upload(request, int(request.path[1:]), BODY_SIZE_BYTES)
        except RequestError as error:
            return encode_response(error.reply)
        except ConnectionError:
            pass
        return web.Response()

    async def send_bytes(self, content):
        """Send content on a new connection, and return its reader."""
        reader, writer = await asyncio.open_connection(*self.address, ssl=self.context)
        self.writers.append(writer)
        writer.write(content)
        return reader


@contextlib.asynccontextmanager
async def serve_uploads(tmp_path, uploads=None):
    server = UploadServer(tmp_path, uploads or UploadReader(10**6, 60))
    task = asyncio.create_task(server.listener.serve_requests(lambda request: server.handle_request(request)))
    try:
        async with asyncio.timeout(60):
            yield server
    finally:
        for writer in server.writers:
            writer.transport.abort()
        task.cancel()
        await asyncio.wait([task])
        server.socket.close()


@contextlib.contextmanager
def disable_garbage_collection():
    gc.collect()
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


def build_client_hello(context):
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="pool").do_handshake()
    return output.read()


async def read_status(reader):
    return int((await reader.readuntil(b"\r\n\r\n")).split()[1])


async def read_statuses(reader):
    """Return the status of each response until the connection ends."""
    return [int(status) for status in re.findall(rb"HTTP/1\.[01] (\d+) ", await reader.read())]


async def wait_for_reserved_bytes(uploads, size_bytes):
    while uploads.reserved_bytes != size_bytes:
        await asyncio.sleep(0.01)


def test_full_memory_refuses_new_uploads_until_an_old_one_is_slow(tmp_path, monkeypatch):
    async def run_test():
        uploads = UploadReader(3 * BODY_SIZE_BYTES, timeout_seconds=10_000)
        async with serve_uploads(tmp_path, uploads) as server:
            readers = []
            for device_key in range(3):
                readers.append(await server.send_bytes(format_upload(device_key, 1)))
                await wait_for_reserved_bytes(uploads, len(readers) * BODY_SIZE_BYTES)
            assert await read_status(await server.send_bytes(format_upload(3, 1))) == 429
            monkeypatch.setattr("splittune.server.frontend.uploads._SLOW_UPLOAD_FRACTION", 0)
            await server.send_bytes(format_upload(4, 1))
            assert await read_status(readers[0]) == 503
            assert uploads.reserved_bytes == 3 * BODY_SIZE_BYTES
        await asyncio.wait_for(wait_for_reserved_bytes(uploads, 0), 60)

    uvloop.run(run_test())


def test_limit_closes_the_least_recently_used_connections(tmp_path, monkeypatch):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            readers = []
            for device_key in range(50):
                readers.append(await server.send_bytes(format_upload(device_key)))
                assert await read_status(readers[-1]) == 200
                server.writers[0].write(format_upload(0))
                assert await read_status(readers[0]) == 200
            assert await readers[1].read() == b""
            assert server.listener.count_connections() == 32

    monkeypatch.setattr("splittune.server.frontend.listener._MAX_AUTHENTICATED_COUNT", 32)
    uvloop.run(run_test())


@pytest.mark.parametrize("behavior", ["silent", "closed", "one byte", "handshake"])
def test_stalled_sockets_neither_evict_nor_block_clients(tmp_path, monkeypatch, caplog, behavior):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            readers = [await server.send_bytes(format_upload(device_key)) for device_key in range(20)]
            assert [await read_status(reader) for reader in readers] == [200] * 20
            with contextlib.ExitStack() as stack:
                for _ in range(300):
                    if behavior == "handshake":
                        await server.send_bytes(b"P")
                        continue
                    stalled = stack.enter_context(socket.create_connection(server.address))
                    if behavior == "closed":
                        stalled.close()
                    elif behavior == "one byte":
                        stalled.send(b"\x16")
                    await asyncio.sleep(0)
                assert await read_status(await server.send_bytes(format_upload(20))) == 200
                for reader, writer in zip(readers, server.writers, strict=False):
                    writer.write(format_upload(0))
                    assert await read_status(reader) == 200
                assert server.listener.count_connections() <= 21 + 100

    monkeypatch.setattr("splittune.server.frontend.listener._MAX_AUTHENTICATED_COUNT", 21)
    monkeypatch.setattr("splittune.server.frontend.listener._MAX_ANONYMOUS_COUNT", 100)
    uvloop.run(run_test())
    assert not caplog.records


def test_silent_socket_is_closed_after_the_handshake_timeout(tmp_path, monkeypatch):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            assert await read_status(await server.send_bytes(format_upload(0))) == 200
            monkeypatch.setattr("splittune.server.frontend.listener._HANDSHAKE_TIMEOUT_SECONDS", 0.1)
            reader, writer = await asyncio.open_connection(*server.address)
            server.writers.append(writer)
            assert await reader.read() == b""
            assert server.listener.count_connections() == 1

    uvloop.run(run_test())


def test_late_client_hellos_are_spread_over_iterations_of_the_event_loop(tmp_path, monkeypatch):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            poller, client_hello = select.poll(), build_client_hello(server.context)
            with contextlib.ExitStack() as stack:
                clients = [stack.enter_context(socket.create_connection(server.address)) for _ in range(100)]
                while server.listener.count_connections() < len(clients):
                    await asyncio.sleep(0.01)
                for client in clients:
                    client.sendall(client_hello)
                    poller.register(client, select.POLLIN)
                answered_counts = [0]  # After each iteration.
                while answered_counts[-1] < len(clients):
                    await asyncio.sleep(0)
                    answered_counts.append(len(poller.poll(0)))
            assert max(after - before for before, after in itertools.pairwise(answered_counts)) <= 25

    monkeypatch.setattr("splittune.server.frontend.listener._ACCEPT_BATCH_SIZE", 4)
    monkeypatch.setattr("splittune.server.frontend.listener._HANDSHAKE_TIMEOUT_SECONDS", 100.0)
    uvloop.run(run_test())


@pytest.mark.parametrize(
    ("content", "expected_status"),
    [
        (b"GET /" + b"1" * 20_000, 400),
        (b"GET /1 HTTP/1.1\r\nName: " + b"a" * 20_000, 400),
        (b"GET /1 HTTP/1.1\r\n" + b"Name: value\r\n" * 2_000 + b"\r\n", 400),
        (format_upload(1, headers="Transfer-Encoding: chunked\r\n"), 400),
        (format_upload(1, headers="Content-Length: 5\r\n"), 400),
        (format_upload(1, headers="Connection: close\r\n"), 200),
    ],
    ids=["long target", "long header", "many headers", "two framings", "two lengths", "close"],
)
def test_connection_closes_after_one_response(tmp_path, content, expected_status):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            assert await read_statuses(await server.send_bytes(content)) == [expected_status]

    uvloop.run(run_test())


@pytest.mark.parametrize(
    "content",
    [
        format_upload(1),
        format_upload(1, headers=f"Cookie: {'a' * 9_000}\r\n"),
        format_upload(1, headers="Connection: Upgrade\r\nUpgrade: h2c\r\n"),
        format_upload(1).replace(b"POST /", b"POST https://pool/"),
    ],
    ids=["plain", "long header", "upgrade", "absolute target"],
)
def test_request_is_answered_and_its_connection_stays_open(tmp_path, content):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            reader = await server.send_bytes(content)
            assert await read_status(reader) == 200
            server.writers[0].write(format_upload(1) + format_upload(1, headers="Connection: close\r\n"))
            assert await read_statuses(reader) == [200, 200]

    uvloop.run(run_test())


def test_client_that_expects_100_continue_gets_it(tmp_path):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            reader = await server.send_bytes(format_upload(1, BODY_SIZE_BYTES, "Expect: 100-continue\r\n"))
            assert await read_status(reader) == 100
            server.writers[0].write(bytes(BODY_SIZE_BYTES))
            assert await read_status(reader) == 200

    uvloop.run(run_test())


def test_idle_connection_is_closed(tmp_path, monkeypatch):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            reader = await server.send_bytes(format_upload(1))
            assert await read_status(reader) == 200
            assert await reader.read() == b""

    monkeypatch.setattr("splittune.server.frontend.listener.IDLE_TIMEOUT_SECONDS", 1.0)
    uvloop.run(run_test())


def test_failed_certificate_reload_is_retried(tmp_path, monkeypatch):
    async def run_test():
        def reload_certificate():
            outcomes.append("loaded" if outcomes else "failed")
            if len(outcomes) == 1:
                raise OSError("Too many open files")

        path, outcomes = tmp_path / "server.pem", []
        path.write_bytes(b"new")
        task = asyncio.create_task(watch_certificate(path, b"old", reload_certificate))
        async with asyncio.timeout(20):
            while len(outcomes) < 2:
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        task.cancel()
        assert outcomes == ["failed", "loaded"]

    monkeypatch.setattr("splittune.server.certificate_watcher._CERTIFICATE_POLL_SECONDS", 0.01)
    uvloop.run(run_test())


@pytest.mark.parametrize("behavior", ["complete", "cut short", "displaced during the handshake"])
def test_closed_connections_are_freed_without_automatic_collections(tmp_path, monkeypatch, behavior):
    def count_tls_objects():
        return sum(isinstance(value, ssl.SSLObject) and value.server_side for value in gc.get_objects())

    async def run_test():
        async with serve_uploads(tmp_path) as server:
            for _ in range(40):
                if behavior == "displaced during the handshake":
                    with socket.create_connection(server.address):
                        await asyncio.sleep(0.002)
                    continue
                await server.send_bytes(format_upload(1, missing_size_bytes=behavior == "cut short"))
                await asyncio.sleep(0.002)
                server.writers[-1].transport.abort()
            while server.listener.count_connections() or count_tls_objects() > initial_count + 4:
                await asyncio.sleep(0.05)

    monkeypatch.setattr("splittune.server.frontend.listener._SWEEP_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr("splittune.server.frontend.listener._MIN_COLLECTED_CONNECTION_COUNT", 4)
    with disable_garbage_collection():
        initial_count = count_tls_objects()
        uvloop.run(run_test())


@pytest.mark.parametrize("behavior", ["displaced", "closed", "invalid"])
def test_failed_handshake_frees_its_buffers_at_once(tmp_path, monkeypatch, behavior):
    def count_transports():
        return sum(type(value).__name__.startswith("SSLTransport") for value in gc.get_objects())

    async def run_test():
        async with serve_uploads(tmp_path) as server:
            for _ in range(40):
                reader, writer = await asyncio.open_connection(*server.address)
                server.writers.append(writer)
                writer.write(build_client_hello(server.context))
                await reader.readexactly(1)
                if behavior == "closed":
                    writer.close()
                elif behavior == "invalid":
                    writer.write(b"no TLS record")
            while count_transports() > initial_count + 4:
                await asyncio.sleep(0.05)

    monkeypatch.setattr("splittune.server.frontend.listener._HANDSHAKE_TIMEOUT_SECONDS", 1000.0)
    monkeypatch.setattr("splittune.server.frontend.listener._MAX_ANONYMOUS_COUNT", 4)
    with disable_garbage_collection():
        initial_count = count_transports()
        uvloop.run(run_test())


def test_anonymous_headers_share_one_memory_limit(tmp_path, monkeypatch):
    long_headers = "".join(f"X-{index}: {'a' * 16_000}\r\n" for index in range(60))

    async def run_test():
        async with serve_uploads(tmp_path) as server:
            small_reader = await server.send_bytes(format_upload(0)[:20])
            for _ in range(20):
                await server.send_bytes(f"GET /1 HTTP/1.1\r\n{long_headers}".encode())
            while server.listener.count_connections() > 1 + 4:
                await asyncio.sleep(0.01)
            server.writers[0].write(format_upload(0)[20:])
            assert await read_status(small_reader) == 200
            for _ in range(10):  # The limit does not apply after authentication.
                server.writers[0].write(format_upload(0, headers=long_headers))
                assert await read_status(small_reader) == 200

    monkeypatch.setattr("splittune.server.frontend.listener._MAX_ANONYMOUS_BYTES", 4 << 20)
    uvloop.run(run_test())


def test_authenticated_headers_share_one_memory_limit(tmp_path, monkeypatch):
    long_headers = "".join(f"X-{index}: {'a' * 16_000}\r\n" for index in range(60))

    async def run_test():
        async with serve_uploads(tmp_path) as server:
            upload_reader = await server.send_bytes(format_upload(0))
            assert await read_status(upload_reader) == 200
            for device_key in range(1, 21):
                assert await read_status(await server.send_bytes(format_upload(device_key))) == 200
                server.writers[-1].write(f"GET /1 HTTP/1.1\r\n{long_headers}".encode())
            while server.listener.count_connections() > 1 + 4:
                await asyncio.sleep(0.01)
            server.writers[0].write(format_upload(0))
            assert await read_status(upload_reader) == 200

    monkeypatch.setattr("splittune.server.frontend.listener._MAX_HEAD_BYTES", 4 << 20)
    uvloop.run(run_test())


@pytest.mark.parametrize("header_bytes", [9_000, 15_000])
def test_anonymous_headers_do_not_displace_a_first_upload(tmp_path, monkeypatch, header_bytes):
    async def run_test():
        async with serve_uploads(tmp_path) as server:
            for _ in range(60):
                await server.send_bytes(b"GET /1 HTTP/1.1\r\nName: " + b"a" * header_bytes)
            headers = f"Name: {'a' * 16_000}\r\n" * 4  # Like a body, these bytes precede the authentication.
            for device_key in range(5):
                assert (
                    await read_status(await server.send_bytes(format_upload(device_key, 0, headers))) == 200
                )

    monkeypatch.setattr("splittune.server.frontend.listener._MAX_ANONYMOUS_COUNT", 50)
    monkeypatch.setattr("splittune.server.frontend.listener._MAX_ANONYMOUS_BYTES", 500_000)
    uvloop.run(run_test())
