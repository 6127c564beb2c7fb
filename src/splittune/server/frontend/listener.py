"""Accepts TLS connections and bounds their number.

A connection is anonymous until one of its requests carries a valid token. Anonymous connections have their
own limit, so sockets that stall at any point before that displace only each other.
"""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
import time
from collections import OrderedDict

from splittune.server.frontend.http import HttpConnection, RequestHandler

_logger = logging.getLogger(__name__)
_BACKLOG = 16_384
_MAX_AUTHENTICATED_COUNT = 16_384
_MAX_ANONYMOUS_COUNT = 4_096
_RESERVED_DESCRIPTOR_COUNT = 64
# Per iteration of the event loop, so that requests on established connections wait for few handshakes.
_ACCEPT_BATCH_SIZE = 32
_HANDSHAKE_TIMEOUT_SECONDS = 15.0
_SWEEP_INTERVAL_SECONDS = 2.0


class HttpsListener:
    def __init__(self, bound_socket: socket.socket, context: ssl.SSLContext) -> None:
        self.context = context  # Of new connections.
        self._socket = bound_socket
        self._anonymous: dict[HttpConnection, asyncio.Task[None]] = {}  # With its handshake; oldest first.
        self._authenticated: OrderedDict[HttpConnection, None] = OrderedDict()  # Least recently used first.
        # A forwarded request takes a second descriptor.
        descriptor_count = (resource.getrlimit(resource.RLIMIT_NOFILE)[0] - _RESERVED_DESCRIPTOR_COUNT) // 2
        self._max_anonymous_count = min(_MAX_ANONYMOUS_COUNT, descriptor_count // 4)
        self._max_authenticated_count = min(
            _MAX_AUTHENTICATED_COUNT, descriptor_count - self._max_anonymous_count
        )

    def count_connections(self) -> int:
        return len(self._anonymous) + len(self._authenticated)

    def record_authentication(self, connection: HttpConnection) -> None:
        """Call for each request with a valid token."""
        if connection in self._authenticated:
            self._authenticated.move_to_end(connection)
        elif self._anonymous.pop(connection, None) is not None:
            self._authenticated[connection] = None
            if len(self._authenticated) > self._max_authenticated_count:
                self._abort_connection(next(iter(self._authenticated)))  # Every request can be retried.

    async def serve_requests(self, handle_request: RequestHandler) -> None:
        """Serve until cancelled, then close every connection."""
        loop = asyncio.get_running_loop()
        self._socket.setblocking(False)
        self._socket.listen(_BACKLOG)
        try:
            while True:
                loop.add_reader(self._socket, self._accept_connections, handle_request)
                await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)
                now = time.monotonic()
                for connection in [*self._anonymous, *self._authenticated]:
                    if connection.deadline < now:
                        self._abort_connection(connection)
        finally:
            loop.remove_reader(self._socket)
            for connection in [*self._anonymous, *self._authenticated]:
                self._abort_connection(connection)

    def _accept_connections(self, handle_request: RequestHandler) -> None:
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
            connection = HttpConnection(handle_request, self._remove_connection)
            self._anonymous[connection] = asyncio.create_task(self._start_tls(accepted_socket, connection))

    async def _start_tls(self, accepted_socket: socket.socket, connection: HttpConnection) -> None:
        try:
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: connection,
                accepted_socket,
                ssl=self.context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                ssl_shutdown_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
            )
        except OSError:  # The event loop has closed the socket.
            self._remove_connection(connection)

    def _abort_connection(self, connection: HttpConnection) -> None:
        if (handshake := self._anonymous.get(connection)) is not None:
            handshake.cancel()
        with contextlib.suppress(AttributeError):  # It has no transport during its handshake.
            connection.transport.abort()
        self._remove_connection(connection)

    def _remove_connection(self, connection: HttpConnection) -> None:
        self._anonymous.pop(connection, None)
        self._authenticated.pop(connection, None)
