"""Requests that repeat a head get the same responses as those that aiohttp parses."""

import asyncio
import itertools
import re

import msgspec
import pytest
import uvloop

from splittune.common.secrets import SecretsDirectory
from splittune.protocol.messages import BeginRequest, Grant, Refusal, RefusalCause, Rejection
from splittune.server.interface import Permit, build_refusal
from tests.server.frontend.test_listener import serve_uploads
from tests.server.frontend.test_routes import create_router
from tests.support.jobs import copy_tiny_job

REFUSED_SEQUENCE = 999


class Client:
    """One connection to a router whose server grants each sequence with that number as the version."""

    def __init__(self, job, server):
        self.router, self.server = create_router(job, server, ""), server
        self.parsed_count = 0
        self.device_ids = []  # Of the calls to the server.
        self.can_answer = asyncio.Event()
        self.can_answer.set()
        self._settings, self._secrets = job.load_settings(), SecretsDirectory(job.secrets_directory)
        self.router._gateway.begin_step = self._begin_step
        server.handle_request = self._handle_request

    async def connect(self):
        self.reader = await self.server.send_bytes(self.format_request(1))
        self.writer = self.server.writers[-1]
        assert (await self.read_reply()).version == 1

    def format_request(self, sequence, device_id="a", headers="", body=None, length_name="Content-Length"):
        identity = {"job_id": self._settings.job_id, "base_digest": self._settings.base_digest}
        body = body or msgspec.msgpack.encode(
            BeginRequest(device_id=device_id, sequence=sequence, chain_hash=bytes(16), **identity)
        )
        authorization = self._secrets.issue_credential(device_id).authorization
        head = f"POST /v1/begin HTTP/1.1\r\nHost: a\r\nPrefer: processing\r\n{length_name}: {len(body)}\r\n"
        return f"{head}Authorization: {authorization}\r\n{headers}\r\n".encode() + body

    async def send_parts(self, *parts):
        """The server reads each part separately."""
        for part in parts:
            self.writer.write(part)
            await asyncio.sleep(0.02)

    async def read_head(self):
        return (await self.reader.readuntil(b"\r\n\r\n")).decode()

    async def read_reply(self):
        self.head = await self.read_head()
        body = await self.reader.readexactly(int(re.search(r"Content-Length: (\d+)", self.head)[1]))
        return msgspec.msgpack.decode(body, type=Grant | Refusal | Rejection)

    def get_free_bytes(self):
        return self.router._repeated_requests.free_bytes

    def _handle_request(self, request):
        self.parsed_count += 1
        return self.router.handle_request(request)

    async def _begin_step(self, caller, sequence, chain_hash, last_ticket):
        self.device_ids.append(caller.device_id)
        await self.can_answer.wait()
        if sequence == REFUSED_SEQUENCE:
            raise build_refusal(RefusalCause.OVERLOADED, 0.5)
        return Permit(version=sequence, upload_url=None, server_list_hash=0, ack_timeout_seconds=1.0)


@pytest.fixture
def run_client(tmp_path, caplog):
    async def run_scenario(scenario):
        async with serve_uploads(tmp_path) as server:
            client = Client(copy_tiny_job(tmp_path / "job"), server)
            free_bytes = client.get_free_bytes()
            await client.connect()
            await scenario(client)
            client.writer.transport.abort()
            while client.get_free_bytes() != free_bytes or client.router.heartbeats._requests:
                await asyncio.sleep(0.01)
        assert not caplog.records

    return lambda scenario: uvloop.run(run_scenario(scenario))


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.005)


def test_repeated_head_is_not_parsed_and_gets_the_same_response(run_client):
    def parse_head(head):
        return {line for line in head.split("\r\n") if not line.startswith(("Date", "Server"))}

    async def run_scenario(client):
        cases = [(1, None), (REFUSED_SEQUENCE, None), (0, None), (1, b"no MessagePack")]
        for index, (sequence, body) in enumerate(cases):
            heads = []
            for _ in range(2):
                await client.send_parts(
                    client.format_request(sequence, body=body, headers=f"Case: {index}\r\n")
                )
                await client.read_reply()
                heads.append(client.head)
            assert parse_head(heads[0]) == parse_head(heads[1])
            assert "Date: " in heads[1]
        assert client.parsed_count == 1 + len(cases)

    run_client(run_scenario)


def test_each_credential_on_a_shared_connection_keeps_its_identity(run_client):
    async def run_scenario(client):
        device_ids = "abbacbccaa"
        for device_id in device_ids:
            await client.send_parts(client.format_request(2, device_id))
            assert isinstance(await client.read_reply(), Grant)
        assert "".join(client.device_ids) == "a" + device_ids
        await client.send_parts(client.format_request(2).replace(b"Bearer A", b"Bearer B"))
        assert (await client.read_reply()).cause == "unauthorized"

    run_client(run_scenario)


def test_head_that_arrives_before_the_previous_handler_starts_gets_no_other_identity(run_client):
    async def run_scenario(client):
        [connection] = client.server.listener._authenticated
        await asyncio.sleep(0.02)
        client.can_answer.clear()
        connection.data_received(client.format_request(2, "b"))
        connection.data_received(
            invalid_request := client.format_request(3, "b").replace(b"Bearer A", b"Bearer B")
        )
        client.can_answer.set()
        assert (await client.read_reply()).version == 2
        assert (await client.read_reply()).cause == "unauthorized"
        await client.send_parts(invalid_request)
        assert (await client.read_reply()).cause == "unauthorized"

    run_client(run_scenario)


@pytest.mark.parametrize("length_name", ["Content-Length", "content-length"])
def test_every_division_of_pipelined_requests_is_answered_in_order(run_client, length_name):
    async def run_scenario(client):
        requests = [client.format_request(2), client.format_request(3, length_name=length_name)]
        content, size = b"".join(requests) + client.format_request(4), len(requests[0])
        body_offset = size + requests[1].index(b"\r\n\r\n") + 4
        offsets = [size - 1, size, size + 10, body_offset, size + len(requests[1])]
        for first, second in itertools.combinations(offsets, 2):
            await client.connect()
            await client.send_parts(b"", content[:first], content[first:second], content[second:])
            assert [(await client.read_reply()).version for _ in range(3)] == [2, 3, 4]

    run_client(run_scenario)


@pytest.mark.parametrize("length_name", ["Content-Length", "content-length"])
def test_body_that_looks_like_a_repeated_request_is_not_answered(run_client, length_name):
    async def run_scenario(client):
        body = client.format_request(7)
        request = client.format_request(0, headers="Name: a\r\n", body=body, length_name=length_name)
        await client.send_parts(request.removesuffix(body), body, client.format_request(2))
        assert (await client.read_reply()).cause == "malformed"
        assert (await client.read_reply()).version == 2

    run_client(run_scenario)


def test_end_of_a_head_that_looks_like_a_repeated_request_is_not_answered(run_client):
    async def run_scenario(client):
        await client.send_parts(b"", b"POST /v1/submit HTTP/1.1\r\nName: ", client.format_request(2))
        assert "not a valid SubmitRequest" in (await client.read_reply()).message

    run_client(run_scenario)


@pytest.mark.parametrize("first_headers", ["", "Name: a\r\n"], ids=["repeated", "parsed"])
def test_request_that_arrives_during_the_wait_is_answered_afterwards(run_client, first_headers):
    async def run_scenario(client):
        client.can_answer.clear()
        first_request = client.format_request(2, headers=first_headers)
        await client.send_parts(b"", first_request, *map(client.format_request, (3, 4)))
        await wait_until(lambda: len(client.device_ids) > 1)
        assert len(client.device_ids) == 2
        client.can_answer.set()
        assert [(await client.read_reply()).version for _ in range(3)] == [2, 3, 4]

    run_client(run_scenario)


def test_waiting_request_gets_heartbeats_and_outlasts_the_idle_timeout(run_client, monkeypatch):
    async def run_scenario(client):
        client.can_answer.clear()
        client.router.heartbeats._interval_seconds = 0
        await client.send_parts(b"", client.format_request(2))
        await wait_until(lambda: len(client.device_ids) == 2)
        await asyncio.sleep(1.5)  # As while the server is paused.
        for _ in range(2):
            client.router.heartbeats.send_due_heartbeats()
            assert (await client.read_head()).startswith("HTTP/1.1 102")
        client.can_answer.set()
        assert (await client.read_reply()).version == 2
        assert client.parsed_count == 1
        assert await client.reader.read() == b""

    monkeypatch.setattr("splittune.server.frontend.listener.IDLE_TIMEOUT_SECONDS", 1.0)
    run_client(run_scenario)


def test_slow_body_gets_the_limits_of_uploads_and_leaves_no_route_without_a_token(run_client, caplog):
    async def run_scenario(client):
        request, free_bytes = client.format_request(2), client.get_free_bytes()
        client.router.heartbeats._interval_seconds = 0
        await client.send_parts(b"", request[:-9], request[-9:-5])
        await wait_until(lambda: client.get_free_bytes() < free_bytes)
        client.router.heartbeats.send_due_heartbeats()
        await wait_until(lambda: client.router._uploads.reserved_bytes)
        assert (await client.read_head()).startswith("HTTP/1.1 102")
        for part, version in ((request[-5:], 2), (client.format_request(3), 3)):
            await client.send_parts(b"", part)
            assert (await client.read_reply()).version == version
        assert client.parsed_count == 2
        await client.send_parts(b"", b"\r\nContent-Length: 1\r\n\r\na")
        assert "Server: " in await client.read_head()  # aiohttp has rejected it.
        assert client.router.request_count == 3
        caplog.clear()

    run_client(run_scenario)


def test_connection_that_closes_during_a_body_frees_its_reservation(run_client):
    async def run_scenario(client):
        free_bytes = client.get_free_bytes()
        await client.send_parts(b"", client.format_request(2)[:-1])
        await wait_until(lambda: client.get_free_bytes() < free_bytes)

    run_client(run_scenario)


def test_limits_of_size_and_rate_apply(run_client, monkeypatch):
    async def run_scenario(client):
        await client.send_parts(b"", client.format_request(2, body=bytes(3_000)))
        assert "at most 2048 bytes" in (await client.read_reply()).message
        await client.send_parts(b"")
        for session in client.router._sessions.values():
            session.requests.consume(10**6, asyncio.get_running_loop().time())
        client.writer.write(client.format_request(2))
        assert (await client.read_reply()).cause is RefusalCause.RATE_LIMITED
        assert client.parsed_count == 2

    monkeypatch.setattr("splittune.server.frontend.routes._RATE_LIMIT_DELAY_SECONDS", 0)
    run_client(run_scenario)
