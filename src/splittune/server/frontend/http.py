"""HTTP/1.1 connections on llhttp, with one request in progress at a time.

A pipelined request closes the connection after the current response, so its client must repeat it.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Coroutine
from http import HTTPStatus
from typing import Any, cast

import httptools

from splittune.protocol.messages import RejectionCause
from splittune.server.interface import build_rejection

_logger = logging.getLogger(__name__)
_MAX_HEAD_BYTES = 16_384
_IDLE_TIMEOUT_SECONDS = 120.0
# A client may read an early response only after it has sent its whole body.
_DISCARD_TIMEOUT_SECONDS = 10.0
_STATUS_LINES = {status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n" for status in HTTPStatus}


class Request:
    """Its handler starts once the headers are complete, and must send a response or close the connection."""

    def __init__(self, connection: "HttpConnection") -> None:
        self.connection = connection
        self.method = b""
        self.target = b""
        self.version = "1.1"
        self.headers: dict[bytes, bytes] = {}  # Names are in lowercase.
        self.is_complete = False
        self.is_keep_alive = True
        self._chunks: list[bytes] | None = []
        self._completion: asyncio.Future[None] | None = None

    @property
    def content_length(self) -> int | None:
        value = self.headers.get(b"content-length")  # The parser has validated it.
        return None if value is None else int(value.lstrip(b"0")[:20].strip() or 0)

    async def read_body(self) -> bytes:
        """Return the body, leaving no copy. Raises RequestError if the connection ends first."""
        if not self.is_complete and not self.connection.transport.is_closing():
            if self.headers.get(b"expect", b"").lower() == b"100-continue":
                self.send_interim_response(100)
            self._completion = asyncio.get_running_loop().create_future()
            await self._completion
        if not self.is_complete or self._chunks is None:
            raise build_rejection(RejectionCause.MALFORMED, "truncated body")
        chunks, self._chunks = self._chunks, None
        return b"".join(chunks)

    def discard_body(self) -> None:
        self._chunks = None

    def send_interim_response(self, status: int) -> bool:
        """Return whether the connection is open."""
        if is_open := not self.connection.transport.is_closing():
            self.connection.transport.write(f"{_STATUS_LINES[status]}\r\n".encode())
        return is_open

    def send_response(self, status: int, headers: dict[str, str], body: bytes) -> None:
        if self.connection.transport.is_closing():
            return
        fields = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        if not self.is_keep_alive:
            fields += "Connection: close\r\n"
        head = f"{_STATUS_LINES[status]}{fields}Content-Length: {len(body)}\r\n\r\n".encode()
        self.connection.transport.write(head if self.method == b"HEAD" else head + body)

    def add_chunk(self, chunk: bytes) -> None:
        if self._chunks is not None:
            self._chunks.append(chunk)

    def wake_reader(self) -> None:
        if self._completion is not None and not self._completion.done():
            self._completion.set_result(None)


RequestHandler = Callable[[Request], Coroutine[Any, Any, None]]


class _RequestLimitError(Exception):
    """Stops the parser from inside one of its callbacks."""


class HttpConnection(asyncio.Protocol):
    """The owner aborts the connection once `time.monotonic()` passes its deadline."""

    transport: asyncio.Transport

    def __init__(self, handle_request: RequestHandler, on_close: Callable[["HttpConnection"], None]) -> None:
        self.deadline = math.inf
        self._handle_request = handle_request
        self._on_close = on_close
        self._parser: httptools.HttpRequestParser | None = httptools.HttpRequestParser(self)
        self._request = Request(self)
        self._handler: asyncio.Task[None] | None = None
        self._head_bytes = 0
        self._unparsed_bytes = 0
        self._resumption: asyncio.Future[None] | None = None  # Set while the write buffer is full.

    async def write_chunk(self, chunk: bytes) -> None:
        """Write part of a response once the buffer has room. Raises ConnectionError."""
        if self._resumption is not None:
            self.deadline = time.monotonic() + _IDLE_TIMEOUT_SECONDS
            await self._resumption
            self.deadline = math.inf
        if self.transport.is_closing():
            raise ConnectionResetError("the client closed the connection")
        self.transport.write(chunk)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.deadline = time.monotonic() + _IDLE_TIMEOUT_SECONDS

    def connection_lost(self, error: Exception | None) -> None:
        self._request.wake_reader()
        # Both refer to this connection, and full garbage collections are rare.
        self._parser = None
        del self._request
        self.resume_writing()
        self._on_close(self)

    def pause_writing(self) -> None:
        self._resumption = asyncio.get_running_loop().create_future()

    def resume_writing(self) -> None:
        if self._resumption is not None and not self._resumption.done():
            self._resumption.set_result(None)
        self._resumption = None

    def data_received(self, data: bytes) -> None:
        if self._parser is None:
            return
        # The parser accumulates a header or trailer without a callback until its line ends.
        self._unparsed_bytes += len(data)
        try:
            self._parser.feed_data(data)
            if self._unparsed_bytes > _MAX_HEAD_BYTES:
                raise _RequestLimitError
        except (httptools.HttpParserError, httptools.HttpParserUpgrade, _RequestLimitError):
            # Nothing is logged: the bytes may be labels or activations.
            self._parser = None
            self._request.is_keep_alive = False
            if self._handler is None:
                self._request.send_response(400, {}, b"")
                self.transport.close()
            else:
                self._request.wake_reader()

    def on_message_begin(self) -> None:
        if self._handler is not None:
            raise _RequestLimitError
        self._request, self._head_bytes = Request(self), 0

    def on_url(self, fragment: bytes) -> None:
        self._count_head_bytes(len(fragment))
        self._request.target += fragment

    def on_header(self, name: bytes, value: bytes) -> None:
        self._count_head_bytes(len(name) + len(value))
        if not self._request.method:  # Otherwise it is a trailer.
            self._request.headers[name.lower()] = value.rstrip(b" \t")

    def on_headers_complete(self) -> None:
        assert self._parser is not None
        request = self._request
        request.method = self._parser.get_method()
        request.version = self._parser.get_http_version()
        request.is_keep_alive = self._parser.should_keep_alive() and request.version == "1.1"
        self.deadline, self._unparsed_bytes = math.inf, 0
        self._handler = asyncio.create_task(self._run_handler(request))

    def on_body(self, chunk: bytes) -> None:
        self._unparsed_bytes = 0
        self._request.add_chunk(chunk)

    def on_message_complete(self) -> None:
        self._request.is_complete = True
        self._request.wake_reader()
        if self._handler is None:
            self._finish_request(self._request)

    def _count_head_bytes(self, size_bytes: int) -> None:
        self._head_bytes += size_bytes
        if self._head_bytes > _MAX_HEAD_BYTES:
            raise _RequestLimitError

    async def _run_handler(self, request: Request) -> None:
        try:
            if self._resumption is not None:  # Responses must not accumulate for a client that reads none.
                raise ConnectionAbortedError
            await self._handle_request(request)
        except ConnectionError:
            self.transport.abort()
        except Exception:
            _logger.exception("a request handler failed")
            self.transport.abort()
        finally:
            self._handler = None
        request.discard_body()
        if request.is_complete or self._parser is None:
            self._finish_request(request)
        else:
            self.deadline = time.monotonic() + _DISCARD_TIMEOUT_SECONDS

    def _finish_request(self, request: Request) -> None:
        self.deadline = time.monotonic() + _IDLE_TIMEOUT_SECONDS
        if not request.is_keep_alive:
            self.transport.close()
