"""The front end's access to its server: calls over the link, and forwarded HTTP requests."""

import asyncio
import contextlib
import itertools
import math
import socket
import time
from collections.abc import Callable

import httptools
import msgspec

from splittune.protocol.messages import Ack, JobDescription, Refusal, RefusalCause, Rejection
from splittune.server.frontend.http import Request
from splittune.server.frontend.link import (
    BeginCall,
    Call,
    DescribeCall,
    Link,
    Result,
    ServerMessage,
    Start,
    SubmitCall,
    Tick,
)
from splittune.server.interface import Caller, Permit, Receipt, RequestError, Upload, build_refusal

# They bound the memory that accumulates while the server is paused.
_MAX_UNSENT_BYTES = 256 << 20
_MAX_CALL_COUNT = 32_768
_CHUNK_SIZE_BYTES = 1 << 18
_HOP_BY_HOP_HEADERS = {b"connection", b"expect", b"transfer-encoding", b"upgrade", b"content-length"}


class RemoteGateway:
    """Implements `StepGateway`. A call in progress waits for as long as the server is silent."""

    def __init__(self) -> None:
        self.link = Link(msgspec.msgpack.Decoder(list[ServerMessage]), self._receive_message)
        self.start: asyncio.Future[Start] = asyncio.get_running_loop().create_future()
        self.on_tick: Callable[[], None] = lambda: None
        self.silence_timeout_seconds = math.inf  # After this time without a message, new calls are refused.
        self._last_message_time = time.monotonic()
        self._call_ids = itertools.count()
        self._results: dict[int, asyncio.Future[Result]] = {}

    async def begin_step(self, caller: Caller, sequence: int, chain_hash: bytes) -> Permit | Ack:
        result = await self._send_call(BeginCall(next(self._call_ids), caller, sequence, chain_hash))
        assert isinstance(result, Permit | Ack)
        return result

    async def submit_step(self, caller: Caller, upload: Upload) -> Receipt:
        pending_result = self._send_call(SubmitCall(next(self._call_ids), caller, upload))
        del upload  # Only the server keeps the payload during the wait.
        result = await pending_result
        assert isinstance(result, Receipt)
        return result

    async def describe_job(self, caller: Caller) -> JobDescription:
        result = await self._send_call(DescribeCall(next(self._call_ids), caller))
        assert isinstance(result, JobDescription)
        return result

    def _send_call(self, call: Call) -> asyncio.Future[Result]:
        if time.monotonic() - self._last_message_time > self.silence_timeout_seconds:
            raise build_refusal(RefusalCause.UNAVAILABLE, 0.1)  # The device tries another server.
        if len(self._results) >= _MAX_CALL_COUNT or self.link.unsent_bytes > _MAX_UNSENT_BYTES:
            raise build_refusal(RefusalCause.UNAVAILABLE, 1.0)
        result = self._results[call.call_id] = asyncio.get_running_loop().create_future()
        self.link.send_message(call)
        return result

    def _receive_message(self, message: ServerMessage) -> None:
        self._last_message_time = time.monotonic()
        if isinstance(message, Start):
            self.start.set_result(message)
        elif isinstance(message, Tick):
            self.on_tick()
        elif isinstance(message.result, Refusal | Rejection):
            self._results.pop(message.call_id).set_exception(RequestError(message.result))
        else:
            self._results.pop(message.call_id).set_result(message.result)


class _ResponseTracker:
    """Finds the end of the final response in the server's byte stream."""

    def __init__(self, is_head: bool) -> None:
        self.parser = httptools.HttpResponseParser(self)
        self.is_complete = False
        self._is_head = is_head

    def on_headers_complete(self) -> None:
        if self._is_head:
            self.on_message_complete()

    def on_message_complete(self) -> None:
        self.is_complete = self.parser.get_status_code() >= 200


async def forward_request(api_address: str, request: Request, body: bytes) -> None:
    """Relay request to the server's own handlers, and their response unchanged to the client.

    Raises RequestError if nothing was relayed, and ConnectionError otherwise.
    """
    lines = [b"%s %s HTTP/%s" % (request.method, request.target, request.version.encode())]
    lines += [b"%s: %s" % field for field in request.headers.items() if field[0] not in _HOP_BY_HOP_HEADERS]
    lines += [b"content-length: %d" % len(body), *([] if request.is_keep_alive else [b"connection: close"])]
    loop, tracker = asyncio.get_running_loop(), _ResponseTracker(request.method == b"HEAD")
    with contextlib.ExitStack() as stack:
        try:
            upstream = stack.enter_context(socket.socket(socket.AF_UNIX))
            upstream.setblocking(False)
            upstream.connect(api_address)  # A Unix socket connects or fails at once.
            await loop.sock_sendall(upstream, b"\r\n".join([*lines, b"", body]))
        except OSError as error:
            raise build_refusal(RefusalCause.UNAVAILABLE, 1.0) from error
        while not tracker.is_complete:
            if not (chunk := await loop.sock_recv(upstream, _CHUNK_SIZE_BYTES)):
                raise ConnectionResetError("the server ended the response early")
            tracker.parser.feed_data(chunk)
            await request.connection.write_chunk(chunk)
            if not tracker.is_complete:
                await asyncio.sleep(0)  # A fast download must not delay steps.
