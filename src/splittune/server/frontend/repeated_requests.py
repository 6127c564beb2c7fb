"""Answers requests that repeat an earlier one's head, without aiohttp's parser and objects (journal/1701).

A device's steps differ only in their bodies and Content-Length. Once aiohttp has parsed a head and the router
has authenticated it, the same bytes on the same connection have the same meaning. All other bytes go to
aiohttp, and so does a repeated request whose body is slow, too large, or followed by another request.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any, NamedTuple

import msgspec
from aiohttp import EMPTY_PAYLOAD, HttpVersion11, StreamReader, web
from aiohttp.helpers import rfc822_formatted_time

from splittune.common.tcp import delay_acknowledgements
from splittune.server.frontend.heartbeats import HeartbeatSchedule
from splittune.server.replies import build_response_parts, encode_interim_response

_logger = logging.getLogger(__name__)
_MAX_HEAD_BYTES = 2_048
_MAX_LENGTH_DIGIT_COUNT = 9
_MAX_ROUTE_COUNT = 2  # Of a connection: `begin` and `submit`.
_MAX_INCOMPLETE_BYTES = 16 << 20  # Of the bodies in flight on all connections.
_HEARTBEAT = encode_interim_response(HTTPStatus.PROCESSING)
_STATUS_LINES = {status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n" for status in HTTPStatus}

_HeadKey = tuple[bytes, bytes]  # The bytes before and after the Content-Length line.


class RepeatedRequests:
    """What all connections share."""

    def __init__(self, heartbeats: HeartbeatSchedule) -> None:
        self.heartbeats = heartbeats
        self.free_bytes = _MAX_INCOMPLETE_BYTES


class Route(NamedTuple):
    """How to answer the requests that have one head."""

    requests: RepeatedRequests
    max_body_bytes: int
    sends_heartbeats: bool
    answer_request: Callable[[web.RequestHandler, bytes], Awaitable[msgspec.Struct]]


class RepeatingConnection(web.RequestHandler):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._routes: dict[_HeadKey, Route] = {}
        self._has_known_boundaries = True  # False once a read has not started or ended where expected.
        self._missing_bytes = 0  # Of the request that is being received.
        self._head_key: _HeadKey | None = None  # Of that request, if it has a Content-Length.
        self._parsed_head: tuple[object, _HeadKey] | None = None  # The last one, with aiohttp's headers.
        self._parsed_body: StreamReader = EMPTY_PAYLOAD
        self._route: Route | None = None  # From a repeated request's head until its response.
        self._chunks: list[bytes] = []  # Of that request. Once it is complete, of the next one.
        self._body_offset = self._reserved_bytes = 0
        self._answer: asyncio.Task[None] | None = None

    def add_route(self, request: web.BaseRequest, route: Route) -> None:
        """Use route for later requests with the head of request, which is a POST with a Content-Length."""
        if self._parsed_head is None or self._parsed_head[0] is not request.headers:
            return
        if request.version == HttpVersion11 and not (
            "Expect" in request.headers or "Upgrade" in request.headers
        ):
            if len(self._routes) == _MAX_ROUTE_COUNT:  # As behind a proxy, whose clients share connections.
                self._routes.clear()
            self._routes[self._parsed_head[1]] = route

    def data_received(self, data: bytes) -> None:
        if not data:  # aiohttp resumes its parser.
            self.parse_bytes(data)
        elif self._answer is not None:
            self._chunks.append(data)
            if self.transport is not None:
                self.transport.pause_reading()
        elif self._route is not None:
            self._add_chunk(data)
        elif self._missing_bytes or not self._has_known_boundaries:
            self._pass_bytes(data)
        else:
            self._start_request(data)

    def parse_bytes(self, data: bytes) -> None:
        super().data_received(data)

    def connection_lost(self, exc: BaseException | None) -> None:
        if self._route is not None and self._answer is None:
            self._end_request()
        self._routes.clear()
        self._chunks, self._parsed_head, self._parsed_body = [], None, EMPTY_PAYLOAD
        super().connection_lost(exc)

    def send_heartbeat(self) -> bool:
        """Return whether another will be due. A body that is still incomplete gets the router's timeout."""
        assert self._route is not None
        if self._route.sends_heartbeats:
            self._write_bytes(_HEARTBEAT)
        if self._answer is None:
            self._pass_incomplete_request()
        return self._answer is not None

    def _start_request(self, data: bytes) -> None:
        head_end = data.find(b"\r\n\r\n", 0, _MAX_HEAD_BYTES)
        before, _, rest = data[: max(head_end, 0)].partition(b"\r\nContent-Length: ")
        digits, _, after = rest.partition(b"\r\n")
        has_length = digits.isdigit() and len(digits) <= _MAX_LENGTH_DIGIT_COUNT
        body_bytes, self._body_offset = int(digits) if has_length else 0, head_end + 4
        self._missing_bytes = self._body_offset + body_bytes
        self._head_key = (before, after) if has_length else None
        route = self._routes.get((before, after))
        if (
            route is not None
            and 0 < body_bytes <= min(route.max_body_bytes, route.requests.free_bytes)
            and self._waiter is not None  # aiohttp has sent its last response.
            and not (self._waiter.done() or self.writing_paused)
        ):
            self._route, self._reserved_bytes = route, body_bytes
            route.requests.free_bytes -= body_bytes
            route.requests.heartbeats.add_request(self, self.send_heartbeat)
            self._add_chunk(data)
        elif head_end >= 0:
            self._pass_bytes(data, has_head=True)
        else:
            self._has_known_boundaries = False
            self._pass_bytes(data)

    def _add_chunk(self, data: bytes) -> None:
        assert self._route is not None
        self._chunks.append(data)
        self._missing_bytes -= len(data)
        if self._missing_bytes == 0:
            self._route.requests.free_bytes += self._reserved_bytes
            self._reserved_bytes = 0
            first_chunk, *chunks = self._chunks
            body, self._chunks = b"".join([memoryview(first_chunk)[self._body_offset :], *chunks]), []
            self._answer = self._loop.create_task(self._send_response(self._route.answer_request(self, body)))
        elif self._missing_bytes < 0:
            self._pass_incomplete_request()

    async def _send_response(self, pending_reply: Awaitable[msgspec.Struct]) -> None:
        try:
            status, headers, body = build_response_parts(await pending_reply)
            lines = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
            head = f"{_STATUS_LINES[status]}{lines}Date: {rfc822_formatted_time()}\r\n"
            self._write_bytes(b"%bContent-Length: %d\r\n\r\n%b" % (head.encode(), len(body), body))
        except Exception:
            _logger.exception("a repeated request failed")
            self.force_close()
        finally:
            self._end_request()
        delay_acknowledgements(self.transport)
        self._postpone_idle_timeout()
        if self._chunks and self.transport is not None:
            data, self._chunks = b"".join(self._chunks), []
            self.transport.resume_reading()
            self.data_received(data)

    def _end_request(self) -> None:
        assert self._route is not None
        self._route.requests.heartbeats.remove_request(self)
        self._route.requests.free_bytes += self._reserved_bytes
        self._route, self._answer, self._reserved_bytes = None, None, 0

    def _pass_incomplete_request(self) -> None:
        data, self._chunks = b"".join(self._chunks), []
        self._missing_bytes += len(data)
        self._end_request()
        self._pass_bytes(data, has_head=True)

    def _pass_bytes(self, data: bytes, *, has_head: bool = False) -> None:
        """Give data to aiohttp, and check that it agrees on the request's end."""
        message_count = len(self._messages)
        self.parse_bytes(data)
        self._missing_bytes -= len(data)
        if len(self._messages) != message_count + has_head:
            self._has_known_boundaries = False
        elif has_head:
            message, self._parsed_body = self._messages[-1]
            self._parsed_head = self._head_key and (getattr(message, "headers", None), self._head_key)
        if self._missing_bytes < 0 or self._parsed_body.is_eof() != (self._missing_bytes == 0):
            self._has_known_boundaries = False
        if self._missing_bytes <= 0:
            self._parsed_body = EMPTY_PAYLOAD

    def _write_bytes(self, data: bytes) -> None:
        if self.transport is not None and not self.transport.is_closing():
            self.transport.write(data)

    def _process_keepalive(self) -> None:
        """aiohttp considers the connection idle during a repeated request."""
        if self._answer is not None:
            self._postpone_idle_timeout()
        super()._process_keepalive()

    def _postpone_idle_timeout(self) -> None:
        self._next_keepalive_close_time = self._loop.time() + self.keepalive_timeout
