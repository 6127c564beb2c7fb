"""Accepts TLS connections for aiohttp, bounds their number, and returns the memory of closed ones.

A connection is anonymous until one of its requests carries a valid token. Anonymous connections have their
own limit, so sockets that stall at any point before that displace only each other. TLS runs in
aiofastnet, whose transports copy and allocate less than uvloop's (journal/0312).
"""

import asyncio
import contextlib
import gc
import logging
import resource
import socket
import ssl
import traceback
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import Any

import aiofastnet
from aiohttp import EMPTY_PAYLOAD, StreamReader, web

from splittune.common.linux import release_free_memory
from splittune.common.tcp import shorten_retransmission_timeout
from splittune.server.frontend.repeated_requests import RepeatingConnection
from splittune.server.replies import HTTP_SERVER_OPTIONS

IDLE_TIMEOUT_SECONDS = 120.0
_logger = logging.getLogger(__name__)
_BACKLOG = 16_384
_MAX_AUTHENTICATED_COUNT = 16_384
_MAX_ANONYMOUS_COUNT, _MAX_LOW_MEMORY_ANONYMOUS_COUNT = 4_096, 1_024  # See `job.server_cost`.
# What all anonymous connections may have sent. The parser keeps two copies, and objects for each line.
_MAX_ANONYMOUS_BYTES = 32 << 20
_MAX_HEAD_BYTES = 32 << 20  # Likewise, for the largest request head of each authenticated connection.
_LINE_OVERHEAD_BYTES = 128
_RESERVED_DESCRIPTOR_COUNT = 64
# Per iteration of the event loop, so that requests on established connections wait for few handshakes.
_ACCEPT_BATCH_SIZE = 32
_HANDSHAKE_TIMEOUT_SECONDS = 15.0
_SWEEP_INTERVAL_SECONDS = 2.0
_TLS_RECORD_BYTES = 16_448
_MIN_COLLECTED_CONNECTION_COUNT = 256

RequestHandler = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]


class _Connection(RepeatingConnection):
    on_data: Callable[["_Connection"], None]
    accepted_socket: socket.socket
    received_bytes = 0
    max_head_bytes = 0  # Without the read that completed the head, so usually 0.
    _head_bytes = 0  # Of the request that is being received.
    _body: StreamReader = EMPTY_PAYLOAD  # Until it is complete.

    def parse_bytes(self, data: bytes) -> None:
        size_bytes, message_count = len(data), len(self._messages)
        is_head = self._body.is_eof()
        super().parse_bytes(data)
        if is_head or self._body.is_eof():
            size_bytes += _LINE_OVERHEAD_BYTES * data.count(b"\n")
        self.received_bytes += size_bytes
        if len(self._messages) > message_count:
            self._head_bytes, self._body = 0, self._messages[-1][1]
        elif is_head:
            self._head_bytes += size_bytes
            self.max_head_bytes = max(self.max_head_bytes, self._head_bytes)
        if self._body.is_eof():
            self._body = EMPTY_PAYLOAD
        self.on_data(self)


class _MemoryLimit:
    """Beyond max_bytes, closes the connections that were charged first, except those with a small charge.

    The newest may be a device's upload, whose token its handler has yet to check.
    """

    def __init__(
        self, max_bytes: int, max_count: int, abort_connection: Callable[[web.RequestHandler], None]
    ) -> None:
        """abort_connection must set the connection's charge to 0."""
        self._free_bytes = max_bytes
        self._exempt_bytes = max_bytes // (2 * max_count)
        self._abort_connection = abort_connection
        self._charges = OrderedDict[web.RequestHandler, int]()

    def set_charge(self, connection: web.RequestHandler, size_bytes: int) -> None:
        self._free_bytes += self._charges.get(connection, 0) - size_bytes
        if not size_bytes:
            self._charges.pop(connection, None)
            return
        self._charges[connection] = size_bytes
        while self._free_bytes < 0:
            self._abort_connection(
                next(other for other, size in self._charges.items() if size > self._exempt_bytes)
            )


class _Server(web.Server):
    def __init__(
        self, handle_request: RequestHandler, on_close: Callable[[web.RequestHandler], None]
    ) -> None:
        super().__init__(handle_request)
        self._on_close = on_close

    def __call__(self) -> _Connection:
        loop = asyncio.get_running_loop()
        return _Connection(self, loop=loop, keepalive_timeout=IDLE_TIMEOUT_SECONDS, **HTTP_SERVER_OPTIONS)

    def connection_lost(self, handler: web.RequestHandler, exc: BaseException | None = None) -> None:
        super().connection_lost(handler, exc)
        self._on_close(handler)


def _log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # aiofastnet 1.2 reports a client that leaves during its handshake, with this class as the exception.
    if context.get("exception") is not ConnectionResetError:
        loop.default_exception_handler(context)


class HttpsListener:
    def __init__(
        self, bound_socket: socket.socket, context: ssl.SSLContext, *, has_low_memory: bool = False
    ) -> None:
        self.context = context  # Of new connections.
        self._socket = bound_socket
        # Oldest first. Each connection has the task of its handshake, whose result is its transport.
        self._anonymous = OrderedDict[web.RequestHandler, asyncio.Task[asyncio.Transport | None]]()
        self._authenticated = OrderedDict(self._anonymous)  # Least recently used first.
        self._anonymous_limit = _MemoryLimit(
            _MAX_ANONYMOUS_BYTES, _MAX_ANONYMOUS_COUNT, self._abort_connection
        )
        self._head_limit = _MemoryLimit(_MAX_HEAD_BYTES, _MAX_AUTHENTICATED_COUNT, self._abort_connection)
        # A slot is reused every second iteration. At a lower rate than accepts, sockets would accumulate.
        self._handshake_slots = asyncio.Semaphore(2 * _ACCEPT_BATCH_SIZE)
        self._closed_count = 0  # Since the last collection.
        # A forwarded request takes a second descriptor.
        descriptor_count = (resource.getrlimit(resource.RLIMIT_NOFILE)[0] - _RESERVED_DESCRIPTOR_COUNT) // 2
        max_count = _MAX_LOW_MEMORY_ANONYMOUS_COUNT if has_low_memory else _MAX_ANONYMOUS_COUNT
        self._max_anonymous_count = min(max_count, descriptor_count // 4)
        self._max_authenticated_count = min(
            _MAX_AUTHENTICATED_COUNT, descriptor_count - self._max_anonymous_count
        )

    def count_connections(self) -> int:
        return len(self._anonymous) + len(self._authenticated)

    def record_authentication(self, connection: web.RequestHandler) -> None:
        """Call for each request with a valid token."""
        if connection in self._authenticated:
            self._authenticated.move_to_end(connection)
        elif (handshake := self._anonymous.pop(connection, None)) is not None:
            self._anonymous_limit.set_charge(connection, 0)
            self._authenticated[connection] = handshake
            if len(self._authenticated) > self._max_authenticated_count:
                self._abort_connection(next(iter(self._authenticated)))  # Every request can be retried.
            assert isinstance(connection, _Connection)
            self._charge_connection(connection)

    async def serve_requests(self, handle_request: RequestHandler) -> None:
        """Serve until cancelled, then close every connection."""
        loop, server = asyncio.get_running_loop(), _Server(handle_request, self._remove_connection)
        loop.set_exception_handler(_log_loop_error)
        self._socket.setblocking(False)
        shorten_retransmission_timeout(self._socket)
        self._socket.listen(_BACKLOG)
        try:
            while True:
                loop.add_reader(self._socket, self._accept_connections, server)
                await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)
                await self._collect_closed_connections()
        finally:
            loop.remove_reader(self._socket)
            for connection in [*self._anonymous, *self._authenticated]:
                self._abort_connection(connection)

    async def _collect_closed_connections(self) -> None:
        """A closed connection can remain in a reference cycle, with its buffers (journal/0311).

        A collection takes time in proportion to the open connections, so it waits until as many have closed.
        """
        if self._closed_count >= max(self.count_connections(), _MIN_COLLECTED_CONNECTION_COUNT):
            self._closed_count = 0
            await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)  # Their handlers end first.
            gc.collect()
            release_free_memory()

    def _accept_connections(self, server: _Server) -> None:
        for _ in range(_ACCEPT_BATCH_SIZE):
            try:
                accepted_socket, _ = self._socket.accept()
            except BlockingIOError:
                return
            except ConnectionError:
                continue
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                asyncio.get_running_loop().remove_reader(self._socket)  # Until the next sweep.
                return
            if len(self._anonymous) >= self._max_anonymous_count:
                self._abort_connection(next(iter(self._anonymous)))
            connection = server()
            connection.on_data, connection.accepted_socket = self._charge_connection, accepted_socket
            self._anonymous[connection] = asyncio.create_task(self._start_tls(connection))

    def _charge_connection(self, connection: _Connection) -> None:
        if connection in self._anonymous:
            self._anonymous_limit.set_charge(connection, connection.received_bytes)
        elif connection in self._authenticated:
            self._head_limit.set_charge(connection, connection.max_head_bytes)

    async def _wait_for_handshake_slot(self, accepted_socket: socket.socket) -> None:
        """Limit the key exchanges of an iteration, even if many ClientHellos arrive long after their accepts.

        Closes accepted_socket if it raises TimeoutError or is cancelled.
        """
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        try:
            loop.add_reader(accepted_socket, is_readable.set)
            try:
                async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
                    await is_readable.wait()
            finally:
                loop.remove_reader(accepted_socket)
            await self._handshake_slots.acquire()
        except BaseException:
            accepted_socket.close()
            raise
        loop.call_soon(self._handshake_slots.release)

    async def _start_tls(self, connection: _Connection) -> asyncio.Transport | None:
        try:
            await self._wait_for_handshake_slot(connection.accepted_socket)
            transport, _ = await aiofastnet.connect_accepted_socket(
                asyncio.get_running_loop(),
                lambda: connection,
                connection.accepted_socket,
                ssl=self.context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                ssl_shutdown_timeout=IDLE_TIMEOUT_SECONDS,  # A slow client still reads the response's end.
                ssl_incoming_bio_size=_TLS_RECORD_BYTES,  # Anonymous connections have these buffers too.
                ssl_outgoing_bio_size=_TLS_RECORD_BYTES,
            )
        except OSError as error:  # The socket is closed.
            traceback.clear_frames(error.__traceback__)  # They are in a reference cycle with the transport.
            self._remove_connection(connection)
            return None
        return transport

    def _abort_connection(self, connection: web.RequestHandler) -> None:
        handshake = self._anonymous.get(connection) or self._authenticated[connection]
        if not handshake.done():
            # If it were cancelled, aiofastnet 1.2 would keep its buffers until the handshake's timeout.
            assert isinstance(connection, _Connection)
            with contextlib.suppress(OSError):
                connection.accepted_socket.shutdown(socket.SHUT_RDWR)
        elif transport := handshake.result():
            transport.abort()
        self._remove_connection(connection)

    def _remove_connection(self, connection: web.RequestHandler) -> None:
        self._anonymous_limit.set_charge(connection, 0)
        self._head_limit.set_charge(connection, 0)
        if self._anonymous.pop(connection, None) or self._authenticated.pop(connection, None):
            self._closed_count += 1
