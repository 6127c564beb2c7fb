"""Relays infrequent requests to the server's own handlers, and their responses unchanged to the client.

Those handlers share the round protocol's event loop, so requests start at a limited rate and all
responses together advance by one chunk at a time.
"""

import asyncio
import contextlib
import socket

import httptools

from splittune.protocol.messages import RefusalCause
from splittune.server.frontend.http import Request
from splittune.server.interface import build_refusal

_CHUNK_SIZE_BYTES = 1 << 18
_START_INTERVAL_SECONDS = 0.002
_HOP_BY_HOP_HEADERS = {b"connection", b"expect", b"transfer-encoding", b"upgrade", b"content-length"}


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


class Forwarder:
    """Each class of clients has its own, so that none waits behind another."""

    def __init__(self, api_address: str) -> None:
        self._api_address = api_address
        self._loop = asyncio.get_running_loop()
        self._start_lock = asyncio.Lock()
        self._chunk_lock = asyncio.Lock()

    async def forward_request(self, request: Request, body: bytes = b"") -> None:
        """Raises RequestError if the server is unreachable, and ConnectionError for a later failure."""
        await self._start_lock.acquire()
        if request.connection.transport.is_closing():
            self._start_lock.release()
            return
        self._loop.call_later(_START_INTERVAL_SECONDS, self._start_lock.release)
        with contextlib.ExitStack() as stack:
            try:
                upstream = stack.enter_context(socket.socket(socket.AF_UNIX))
                upstream.setblocking(False)
                upstream.connect(self._api_address)  # A Unix socket connects or fails at once.
                await self._loop.sock_sendall(upstream, _encode_request(request, body))
            except OSError as error:
                raise build_refusal(RefusalCause.UNAVAILABLE, 1.0) from error
            await self._relay_response(upstream, request)

    async def _relay_response(self, upstream: socket.socket, request: Request) -> None:
        tracker = _ResponseTracker(request.method == b"HEAD")
        while True:
            if not (chunk := await self._loop.sock_recv(upstream, _CHUNK_SIZE_BYTES)):
                raise ConnectionResetError("the server ended the response early")
            tracker.parser.feed_data(chunk)
            await request.connection.write_chunk(chunk)
            if tracker.is_complete:
                return
            del chunk
            async with self._chunk_lock:
                await asyncio.sleep(0)


def _encode_request(request: Request, body: bytes) -> bytes:
    lines = [b"%s %s HTTP/%s" % (request.method, request.target, request.version.encode())]
    lines += [b"%s: %s" % field for field in request.headers.items() if field[0] not in _HOP_BY_HOP_HEADERS]
    lines += [b"content-length: %d" % len(body), *([] if request.is_keep_alive else [b"connection: close"])]
    return b"\r\n".join([*lines, b"", body])
