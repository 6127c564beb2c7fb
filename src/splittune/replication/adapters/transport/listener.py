"""Inbound connections, each read by its own task."""

import asyncio
import contextlib
import logging
import socket
import ssl
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from functools import partial

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.replication.adapters.transport.frames import FrameReader, InvalidFrameError
from splittune.replication.adapters.transport.handshake import Authenticator
from splittune.replication.adapters.transport.sockets import (
    RETRY_INTERVAL_SECONDS,
    configure_connection,
    parse_address,
    run_in_thread,
    wait_until_ready,
)

MAX_PENDING_HANDSHAKE_COUNT = 256
_DEAD_PEER_TIMEOUT_SECONDS = 30.0
_WARNING_INTERVAL_SECONDS = 10.0
_DISCONNECT_ERRORS = (BrokenPipeError, ConnectionResetError, TimeoutError, ssl.SSLEOFError)
_logger = logging.getLogger(__name__)


class Listener:
    """Calls deliver_message(header, body) on the event loop for each authenticated frame."""

    def __init__(
        self, address: str, authenticator: Authenticator, deliver_message: Callable[[bytes, Buffer], None]
    ) -> None:
        host, port = parse_address(address)
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            is_dual_stack = family == socket.AF_INET6 and socket.has_dualstack_ipv6()
            self._socket = socket.create_server(
                (host, port), family=family, backlog=1024, dualstack_ipv6=is_dual_stack
            )
        except OSError as error:
            raise InvalidInputError(f"cannot listen for peers on {address}: {error}") from error
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self.rejected_connection_count = 0
        self.serve_tunnel: Callable[[socket.socket], Awaitable[object]] | None = None
        self._authenticator = authenticator
        self._deliver_message = deliver_message
        self._is_closed = False
        self._next_warning_at_seconds = 0.0
        self._pending_handshakes = OrderedDict[socket.socket, None]()  # Oldest first.
        self._connections: dict[socket.socket, asyncio.Task[None]] = {}
        self._accept_task = asyncio.create_task(self._accept_connections())

    async def close(self) -> None:
        """End all connections and free the port."""
        self._is_closed = True
        self._accept_task.cancel()
        for connection in self._connections:
            _shut_down_socket(connection)
        await asyncio.wait([self._accept_task, *self._connections.values()])
        self._socket.close()

    async def _accept_connections(self) -> None:
        while True:
            await wait_until_ready(self._socket, for_write=False, timeout_seconds=None)
            try:
                connection, (host, *_) = self._socket.accept()
            except BlockingIOError:
                continue
            except OSError as error:
                self._log_warning(f"cannot accept a peer connection: {error}")
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
                continue
            # Refusing the newest connection instead would let idle connections lock out real peers.
            if len(self._pending_handshakes) >= MAX_PENDING_HANDSHAKE_COUNT:
                oldest = next(iter(self._pending_handshakes))
                del self._pending_handshakes[oldest]
                _shut_down_socket(oldest)
            self._pending_handshakes[connection] = None
            self._connections[connection] = asyncio.create_task(self._serve_connection(connection, host))

    async def _serve_connection(self, connection: socket.socket, host: str) -> None:
        try:
            configure_connection(connection, _DEAD_PEER_TIMEOUT_SECONDS)
            key = await run_in_thread(partial(self._authenticator.authenticate_inbound, connection))
            if key is not None:
                self._pending_handshakes.pop(connection, None)
                await self._read_messages(connection, key)
            elif self.serve_tunnel is not None:
                await self.serve_tunnel(connection.dup())
        except (OSError, InvalidFrameError) as error:
            self.rejected_connection_count += 1
            if not self._is_closed and not isinstance(error, _DISCONNECT_ERRORS):
                self._log_warning(f"rejected a peer connection from {host}: {error}")
        finally:
            del self._connections[connection]
            self._pending_handshakes.pop(connection, None)
            connection.close()

    async def _read_messages(self, connection: socket.socket, key: bytes) -> None:
        """Return at the end of the stream. Raises InvalidFrameError."""
        loop, descriptor = asyncio.get_running_loop(), connection.fileno()
        reader, end, min_bytes = FrameReader(key, self._deliver_message), loop.create_future(), 1

        # One read for each iteration of the event loop, so a fast peer does not keep it from other work.
        def read_socket() -> None:
            nonlocal min_bytes
            try:
                if self._is_closed or not (received_bytes := connection.recv_into(reader.get_buffer())):
                    raise EOFError
                reader.add_bytes(received_bytes)
                # The kernel then wakes the event loop once for a record, instead of once for each packet.
                if reader.missing_bytes != min_bytes:
                    min_bytes = reader.missing_bytes
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, min_bytes)
            except BlockingIOError:
                pass
            except Exception as error:
                loop.remove_reader(descriptor)
                if not end.done():
                    end.set_exception(error)

        loop.add_reader(descriptor, read_socket)
        try:
            with contextlib.suppress(OSError, EOFError):
                await end
        finally:
            loop.remove_reader(descriptor)

    def _log_warning(self, message: str) -> None:
        """Log at a limited rate, since anybody who can reach the port can cause a warning."""
        if time.monotonic() >= self._next_warning_at_seconds:
            self._next_warning_at_seconds = time.monotonic() + _WARNING_INTERVAL_SECONDS
            _logger.warning("%s", message)


def _shut_down_socket(connection: socket.socket) -> None:
    """Wake the thread or task that waits for connection."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
