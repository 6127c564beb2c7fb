"""Relays infrequent requests to the server's own handlers, and their responses to the client.

Those handlers share the round protocol's event loop, so requests start at a limited rate and all
responses together advance by one chunk at a time. The client is h11, since aiohttp's hides `102` responses.
"""

import asyncio
import contextlib
import socket

import h11
from aiohttp import web

from splittune.protocol.connection import PROGRESS_PREFERENCE
from splittune.protocol.messages import RefusalCause, RejectionCause
from splittune.server.frontend.heartbeats import can_receive_heartbeats, prefers_heartbeats
from splittune.server.frontend.listener import IDLE_TIMEOUT_SECONDS
from splittune.server.interface import build_refusal, build_rejection
from splittune.server.replies import send_interim_response

_CHUNK_SIZE_BYTES = 1 << 18
_START_INTERVAL_SECONDS = 0.002
_HOP_BY_HOP_HEADERS = {b"connection", b"transfer-encoding", b"upgrade"}
_REPLACED_REQUEST_HEADERS = {*_HOP_BY_HOP_HEADERS, b"content-length", b"expect", b"host", b"prefer"}


class Forwarder:
    """Each class of clients has its own, so that none waits behind another."""

    def __init__(self, api_address: str) -> None:
        self._api_address = api_address
        self._loop = asyncio.get_running_loop()
        self._start_lock = asyncio.Lock()
        self._chunk_lock = asyncio.Lock()

    async def forward_request(self, request: web.BaseRequest, body: bytes = b"") -> web.StreamResponse:
        """Raises RequestError if the server is unreachable, and ConnectionError for a later failure."""
        parser = h11.Connection(h11.CLIENT)
        encoded_request = _encode_request(parser, request, body)
        await self._start_lock.acquire()
        if request.transport is None:
            self._start_lock.release()
            raise ConnectionResetError("the client closed the connection")
        self._loop.call_later(_START_INTERVAL_SECONDS, self._start_lock.release)
        with contextlib.ExitStack() as stack:
            try:
                upstream = stack.enter_context(socket.socket(socket.AF_UNIX))
                upstream.setblocking(False)
                upstream.connect(self._api_address)  # A Unix socket connects or fails at once.
                await self._loop.sock_sendall(upstream, encoded_request)
            except OSError as error:
                raise build_refusal(RefusalCause.UNAVAILABLE, 1.0) from error
            try:
                return await self._relay_response(parser, upstream, request)
            except (h11.RemoteProtocolError, TimeoutError) as error:
                raise ConnectionAbortedError("the server or the client did not finish") from error

    async def _relay_response(
        self, parser: h11.Connection, upstream: socket.socket, request: web.BaseRequest
    ) -> web.StreamResponse:
        response = web.StreamResponse()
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
                    async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
                        await response.write(event.data)
                case _:
                    if response.prepared:
                        async with self._chunk_lock:
                            await asyncio.sleep(0)
                    parser.receive_data(await self._loop.sock_recv(upstream, _CHUNK_SIZE_BYTES))
        return response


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
