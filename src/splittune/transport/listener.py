"""Inbound connections, each read by its own thread."""

import contextlib
import logging
import select
import socket
import ssl
import threading
import time
from collections.abc import Callable

from splittune.protocol.errors import InvalidInputError
from splittune.protocol.ports import Buffer
from splittune.transport.frames import FrameReader, InvalidFrameError
from splittune.transport.handshake import Authenticator
from splittune.transport.sockets import RETRY_INTERVAL_SECONDS, configure_connection, parse_address

MAX_PENDING_HANDSHAKE_COUNT = 256
_DEAD_PEER_TIMEOUT_SECONDS = 30.0
_WARNING_INTERVAL_SECONDS = 10.0
_DISCONNECT_ERRORS = (BrokenPipeError, ConnectionResetError, TimeoutError, ssl.SSLEOFError)
_logger = logging.getLogger(__name__)


class Listener:
    """Calls deliver_message(header, body), on a connection's thread, for each authenticated frame."""

    def __init__(
        self, address: str, authenticator: Authenticator, deliver_message: Callable[[bytes, Buffer], None]
    ) -> None:
        host, port = parse_address(address)
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            self._socket = socket.create_server((host, port), family=family, backlog=1024)
        except OSError as error:
            raise InvalidInputError(f"cannot listen for peers on {address}: {error}") from error
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self.rejected_connection_count = 0
        self._authenticator = authenticator
        self._deliver_message = deliver_message
        self._is_closed = False
        self._next_warning_at_seconds = 0.0
        # A connection is shut down only under the lock, and closed only after it left both collections.
        self._lock = threading.Lock()
        self._connections: set[socket.socket] = set()
        self._pending_handshakes: dict[socket.socket, None] = {}  # Oldest first.
        self._thread = threading.Thread(target=self._accept_connections, name="peer-listener", daemon=True)
        self._thread.start()

    def close(self) -> None:
        """End all connections, and block until the port is free."""
        self._is_closed = True
        _shut_down_socket(self._socket)
        self._thread.join()
        self._socket.close()
        with self._lock:
            for connection in self._connections:
                _shut_down_socket(connection)

    def _accept_connections(self) -> None:
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        while not self._is_closed:
            try:
                connection, (host, *_) = self._socket.accept()
            except BlockingIOError:
                poller.poll(1000)  # On Linux, shutdown ends the wait at once.
                continue
            except OSError as error:
                if not self._is_closed:
                    self._log_warning(f"cannot accept a peer connection: {error}")
                    time.sleep(RETRY_INTERVAL_SECONDS)
                continue
            with self._lock:
                # Refusing the newest connection instead would let idle connections lock out real peers.
                if len(self._pending_handshakes) >= MAX_PENDING_HANDSHAKE_COUNT:
                    oldest = next(iter(self._pending_handshakes))
                    del self._pending_handshakes[oldest]
                    _shut_down_socket(oldest)
                self._connections.add(connection)
                self._pending_handshakes[connection] = None
            threading.Thread(
                target=self._serve_connection, args=(connection, host), name="peer-receiver", daemon=True
            ).start()

    def _serve_connection(self, connection: socket.socket, host: str) -> None:
        try:
            configure_connection(connection, _DEAD_PEER_TIMEOUT_SECONDS)
            key = self._authenticator.authenticate_inbound(connection)
            with self._lock:
                self._pending_handshakes.pop(connection, None)
            self._read_messages(connection, key)
        except (OSError, InvalidFrameError) as error:
            with self._lock:
                self.rejected_connection_count += 1
            if not self._is_closed and not isinstance(error, _DISCONNECT_ERRORS):
                self._log_warning(f"rejected a peer connection from {host}: {error}")
        finally:
            with self._lock:
                self._connections.remove(connection)
                self._pending_handshakes.pop(connection, None)
            connection.close()

    def _read_messages(self, connection: socket.socket, key: bytes) -> None:
        def receive_into(buffer: memoryview, wait_for_all: bool) -> int:
            # MSG_WAITALL collects a whole record in the kernel, without taking the GIL per packet.
            return connection.recv_into(buffer, 0, socket.MSG_WAITALL if wait_for_all else 0)

        reader = FrameReader(key, receive_into)
        with contextlib.suppress(OSError, EOFError):
            while not self._is_closed:
                self._deliver_message(*reader.read_frame())

    def _log_warning(self, message: str) -> None:
        """Log at a limited rate, since anybody who can reach the port can cause a warning."""
        if time.monotonic() >= self._next_warning_at_seconds:
            self._next_warning_at_seconds = time.monotonic() + _WARNING_INTERVAL_SECONDS
            _logger.warning("%s", message)


def _shut_down_socket(connection: socket.socket) -> None:
    """Wake the thread that is blocked on connection."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
