"""The front end's routes, in front of a server whose every response is a download."""

import asyncio
import contextlib
import random
import socket
import time
import uuid

import pytest
import uvloop

from splittune.common.errors import InvalidInputError
from splittune.common.secrets import SecretsDirectory
from splittune.server.frontend.link import RemoteGateway
from splittune.server.frontend.routes import Router
from tests.server.frontend.test_listener import read_status, serve_uploads
from tests.support.jobs import copy_tiny_job


def create_router(job, server, api_address):
    return Router(
        settings=job.load_settings(),
        signer=SecretsDirectory(job.secrets_directory).signer,
        gateway=RemoteGateway(),
        api_address=api_address,
        record_authentication=server.listener.record_authentication,
    )


def test_a_device_holds_few_stalled_downloads_and_displaces_only_its_own(tmp_path):
    job, api_address = copy_tiny_job(tmp_path / "job"), f"\0splittune-test-{uuid.uuid4().hex}"
    secrets, open_targets = SecretsDirectory(job.secrets_directory), set()

    async def send_download(reader, writer):
        target = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
        open_targets.add(target)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000000000\r\n\r\n")
            while not writer.is_closing():
                writer.write(bytes(1 << 18))
                await writer.drain()
        open_targets.remove(target)

    async def run_test():
        async with (
            await asyncio.start_unix_server(send_download, api_address),
            serve_uploads(tmp_path) as server,
        ):
            server.handle_request = create_router(job, server, api_address).handle_request
            for index, device_id in enumerate(["other", *["stalled"] * 12]):
                authorization = secrets.issue_credential(device_id).authorization
                request = f"GET /v1/{index} HTTP/1.1\r\nHost: a\r\nAuthorization: {authorization}\r\n\r\n"
                assert await read_status(await server.send_bytes(request.encode())) == 200
            while open_targets != {f"/v1/{index}" for index in (0, *range(5, 13))}:
                await asyncio.sleep(0.01)

    uvloop.run(run_test())


def test_job_request_receives_heartbeats_while_the_server_reads_its_revocations(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    secrets = SecretsDirectory(job.secrets_directory)

    async def run_test():
        async with serve_uploads(tmp_path) as server, asyncio.timeout(10):
            router = create_router(job, server, "")
            server.handle_request = router.handle_request
            authorization = secrets.issue_credential("device").authorization
            request = "GET /v1/job HTTP/1.1\r\nHost: a\r\nPrefer: processing, wait=10\r\n"
            request += f"Authorization: {authorization}\r\n\r\n"
            status = asyncio.create_task(read_status(await server.send_bytes(request.encode())))
            while not (await asyncio.wait([status], timeout=0.1))[0]:
                router.heartbeats.send_due_heartbeats()
            assert status.result() == 102

    uvloop.run(run_test())


def test_connection_delays_tcp_acknowledgements_after_a_slow_response(tmp_path):
    job, sockets = copy_tiny_job(tmp_path / "job"), []
    authorization = SecretsDirectory(job.secrets_directory).issue_credential("device").authorization

    async def describe_job(caller):
        await asyncio.sleep(0.5)  # After a prompt response, the kernel delays them by itself.
        raise InvalidInputError("any response")

    async def run_test():
        async with serve_uploads(tmp_path) as server:
            router = create_router(job, server, "")
            router._gateway.describe_job = describe_job

            def handle_request(request):
                sockets.append(request.get_extra_info("socket"))
                return router.handle_request(request)

            server.handle_request = handle_request
            request = f"GET /v1/job HTTP/1.1\r\nHost: a\r\nAuthorization: {authorization}\r\n\r\n"
            assert await read_status(await server.send_bytes(request.encode())) == 400
            assert sockets[0].getsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK) == 0

    uvloop.run(run_test())


@pytest.mark.parametrize("framing", [b"Connection: close", b"Content-Length: 4000000"])
def test_slow_http_1_0_client_receives_the_whole_body(tmp_path, framing):
    job, api_address = copy_tiny_job(tmp_path / "job"), f"\0splittune-test-{uuid.uuid4().hex}"
    body = random.Random(0).randbytes(4_000_000)

    async def send_download(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n" + framing + b"\r\n\r\n" + body)
        writer.close()

    def read_slowly(server):
        with server.context.wrap_socket(socket.create_connection(server.address, 60)) as connection:
            connection.sendall(b"GET /download HTTP/1.0\r\n\r\n")
            return b"".join(iter(lambda: time.sleep(0.002) or connection.recv(16_384), b""))

    async def run_test():
        async with (
            await asyncio.start_unix_server(send_download, api_address),
            serve_uploads(tmp_path) as server,
        ):
            server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
            server.handle_request = create_router(job, server, api_address).handle_request
            response = await asyncio.to_thread(read_slowly, server)
        assert response.partition(b"\r\n\r\n")[2] == body

    uvloop.run(run_test())
