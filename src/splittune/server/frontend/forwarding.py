"""Relays infrequent requests to the server's own handlers, and their responses to the client.

Those handlers share the round protocol's event loop, so requests start at a limited rate and all
responses together advance by one chunk at a time. The client is h11, since aiohttp's hides `102` responses.
"""

import asyncio
import contextlib
import resource
import socket
from collections.abc import Callable, Iterator

import h11
from aiohttp import web

from splittune.protocol.connection import PROGRESS_PREFERENCE
from splittune.protocol.messages import RefusalCause, RejectionCause
from splittune.server.frontend.heartbeats import can_receive_heartbeats, prefers_heartbeats
from splittune.server.frontend.listener import IDLE_TIMEOUT_SECONDS
from splittune.server.interface import build_refusal, build_rejection
from splittune.server.replies import send_interim_response

_CHUNK_SIZE_BYTES = 1 << 18
# A slow client holds about four chunks, so many concurrent responses get smaller ones.
_MAX_TOTAL_CHUNK_BYTES = 1 << 24
_START_INTERVAL_SECONDS = 0.002
_DISCONNECT_POLL_SECONDS = 0.5
_RETRY_SECONDS = 3.0
# A request takes up to four descriptors of the server, which has the same limit and must keep its log open.
_DESCRIPTORS_PER_REQUEST = 32
_HOP_BY_HOP_HEADERS = {b"connection", b"transfer-encoding", b"upgrade"}
_REPLACED_REQUEST_HEADERS = {*_HOP_BY_HOP_HEADERS, b"content-length", b"expect", b"host", b"prefer"}


class RequestLimiter:
    """Bounds the number and the rate of one class of requests to the server."""

    def __init__(self, max_request_count: int) -> None:
        self.request_count = 0
        self._max_request_count = max_request_count
        self._next_start_time = 0.0

    @contextlib.contextmanager
    def count_request(self) -> Iterator[None]:
        """Raises RequestError at the limit."""
        if self.request_count >= self._max_request_count:
            raise build_refusal(RefusalCause.OVERLOADED, _RETRY_SECONDS)
        self.request_count += 1
        try:
            yield
        finally:
            self.request_count -= 1

    async def wait_for_start(self) -> None:
        """Each request has its own timer, so an event loop that runs in batches keeps the rate."""
        now = asyncio.get_running_loop().time()
        start_time = max(self._next_start_time, now)
        self._next_start_time = start_time + _START_INTERVAL_SECONDS
        await asyncio.sleep(start_time - now)


class Forwarder:
    """Each class of clients has its own, so that none waits behind another."""

    def __init__(self, api_address: str, max_request_count: int) -> None:
        """A request counts from its arrival until the server has sent the whole response."""
        self._api_address = api_address
        self._loop = asyncio.get_running_loop()
        descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._limiter = RequestLimiter(min(max_request_count, descriptor_count // _DESCRIPTORS_PER_REQUEST))
        self._chunk_lock = asyncio.Lock()

    async def forward_request(self, request: web.BaseRequest, body: bytes = b"") -> web.StreamResponse:
        """Raises RequestError at the limit or without a server, and ConnectionError for a later failure."""
        parser = h11.Connection(h11.CLIENT)
        encoded_request = _encode_request(parser, request, body)
        with contextlib.ExitStack() as stack:
            stack.enter_context(self._limiter.count_request())
            await self._limiter.wait_for_start()
            if request.transport is None:
                raise ConnectionResetError("the client closed the connection")
            try:
                upstream = stack.enter_context(socket.socket(socket.AF_UNIX))
                upstream.setblocking(False)
                upstream.connect(self._api_address)  # A Unix socket connects or fails at once.
                await self._loop.sock_sendall(upstream, encoded_request)
            except OSError as error:
                raise build_refusal(RefusalCause.UNAVAILABLE, 1.0) from error
            stack.callback(asyncio.create_task(_propagate_disconnect(request, upstream)).cancel)
            try:
                return await self._relay_response(parser, upstream, request, stack.close)
            except (h11.RemoteProtocolError, TimeoutError) as error:
                raise ConnectionAbortedError("the server or the client did not finish") from error

    async def _relay_response(
        self,
        parser: h11.Connection,
        upstream: socket.socket,
        request: web.BaseRequest,
        release_upstream: Callable[[], None],
    ) -> web.StreamResponse:
        response, chunks, received_bytes = web.StreamResponse(), list[bytes](), 0

        async def write_chunks() -> None:
            while chunks:
                async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
                    await response.write(chunks.pop(0))

        while not isinstance(event := parser.next_event(), h11.EndOfMessage):
            match event:
                case h11.InformationalResponse():
                    send_interim_response(request)
                case h11.Response():
                    response.set_status(event.status_code)
                    for name, value in event.headers.raw_items():
                        if name.lower() not in _HOP_BY_HOP_HEADERS:
                            response.headers.add(name.decode(), value.decode())
                    await response.prepare(request)
                case h11.Data():
                    chunks.append(event.data)
                    received_bytes += len(event.data)
                case _:
                    await write_chunks()
                    if received_bytes >= _CHUNK_SIZE_BYTES:
                        received_bytes = 0
                        async with self._chunk_lock:
                            await asyncio.sleep(0)
                    size_bytes = min(_CHUNK_SIZE_BYTES, _MAX_TOTAL_CHUNK_BYTES // self._limiter.request_count)
                    parser.receive_data(await self._loop.sock_recv(upstream, size_bytes))
        release_upstream()  # So a client that does not read a small response keeps no other waiting.
        await write_chunks()
        return response


async def _propagate_disconnect(request: web.BaseRequest, upstream: socket.socket) -> None:
    """End the request to the server once the client has left, even if the response has not started."""
    while request.transport is not None:
        await asyncio.sleep(_DISCONNECT_POLL_SECONDS)
    with contextlib.suppress(OSError):
        upstream.shutdown(socket.SHUT_RDWR)


def _encode_request(parser: h11.Connection, request: web.BaseRequest, body: bytes) -> bytes:
    headers = [field for field in request.raw_headers if field[0].lower() not in _REPLACED_REQUEST_HEADERS]
    headers += [(b"Host", b"server"), (b"Content-Length", b"%d" % len(body))]
    if prefers_heartbeats(request) and can_receive_heartbeats(request):
        headers.append((b"Prefer", PROGRESS_PREFERENCE.encode()))
    try:
        head = h11.Request(method=request.method, target=request.rel_url.raw_path_qs, headers=headers)
    except (h11.LocalProtocolError, UnicodeError):
        raise build_rejection(RejectionCause.MALFORMED, "the target or a header is not valid") from None
    return parser.send(head) + parser.send(h11.Data(body))
