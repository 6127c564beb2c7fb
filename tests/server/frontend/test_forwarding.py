"""The limits on forwarded requests, in front of a server that never answers a device or a monitor."""

import asyncio
import contextlib
import resource
import uuid

import pytest
import uvloop

from splittune.common.credentials import Role
from splittune.common.secrets import SecretsDirectory
from tests.server.frontend.test_listener import read_status, serve_uploads
from tests.server.frontend.test_routes import create_router
from tests.support.jobs import copy_tiny_job

FILE_LIMIT = 1_024
MAX_REQUEST_COUNT = 32  # With that limit.


@pytest.mark.parametrize(
    ("role", "request_line"),
    [
        (Role.DEVICE, "GET /v1/bundle/front.onnx"),
        (Role.DEVICE, "POST /v1/history"),
        (Role.MONITOR, "GET /metrics"),
    ],
)
def test_excess_requests_are_refused_and_abandoned_ones_end(tmp_path, monkeypatch, role, request_line):
    job, api_address = copy_tiny_job(tmp_path / "job"), f"\0splittune-test-{uuid.uuid4().hex}"
    secrets, upstreams = SecretsDirectory(job.secrets_directory), set()

    async def handle_upstream(reader, writer):
        with contextlib.closing(writer):
            if b"/v1/operator/" in await reader.readuntil(b"\r\n\r\n"):
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
                return
            upstreams.add(writer)
            await reader.read()
            upstreams.remove(writer)

    async def send_request(server, line, holder_id, holder_role):
        authorization = secrets.issue_credential(holder_id, role=holder_role).authorization
        headers = f"Host: a\r\nContent-Length: 0\r\nAuthorization: {authorization}\r\n"
        return await server.send_bytes(f"{line} HTTP/1.1\r\n{headers}\r\n".encode())

    async def wait_for_upstreams(count):
        while len(upstreams) != count:
            await asyncio.sleep(0.01)

    async def run_test():
        async with (
            await asyncio.start_unix_server(handle_upstream, api_address),
            serve_uploads(tmp_path) as server,
        ):
            server.handle_request = create_router(job, server, api_address).handle_request
            for _ in range(2):
                for index in range(MAX_REQUEST_COUNT):
                    await send_request(server, request_line, f"client-{index}", role)
                await wait_for_upstreams(MAX_REQUEST_COUNT)
                head = await (await send_request(server, request_line, "last", role)).readuntil(b"\r\n\r\n")
                assert head.startswith(b"HTTP/1.1 429")
                assert b"Retry-After" in head
                reader = await send_request(server, "GET /v1/operator/version", "operator", Role.OPERATOR)
                assert await read_status(reader) == 200
                for writer in server.writers:
                    writer.transport.abort()
                await wait_for_upstreams(0)

    monkeypatch.setattr(resource, "getrlimit", lambda _: (FILE_LIMIT, FILE_LIMIT))
    uvloop.run(run_test())
