"""The HTTPS listener. It paces TLS handshakes and bounds the number of connections.

The event loop also runs the round protocol, which slows severalfold once the loop is saturated. The
handshake rate therefore falls as the loop's CPU use rises.

A socket that has sent nothing is silent. Silent sockets have their own limit, so they displace only each
other, and they do not wait for a handshake.
"""

import asyncio
import contextlib
import logging
import resource
import select
import socket
import time
from collections import deque
from collections.abc import Callable

import numpy as np
from aiohttp import web

from splittune.common.errors import InvalidInputError
from splittune.common.secrets import SecretsDirectory
from splittune.replication.transport.sockets import parse_address
from splittune.server.admission.rate_limits import TokenBucket

_logger = logging.getLogger(__name__)
_BACKLOG = 16_384
_MAX_CONNECTION_COUNT = 16_384
_MAX_SILENT_COUNT = 1024
_RESERVED_DESCRIPTOR_COUNT = 512  # For log files, peers and the metadata store.
_CONNECTION_BATCH_SIZE = 16
# The handshake rate is interpolated between these two loads, in cores that the event loop uses.
_LOOP_UTILIZATIONS = (0.4, 0.65)
_HANDSHAKES_PER_SECOND = (500.0, 40.0)
_UTILIZATION_SECONDS = 0.3
_PACING_SECONDS = 0.02
_HANDSHAKE_TIMEOUT_SECONDS = 15.0
_IDLE_TIMEOUT_SECONDS = 120.0
_SHUTDOWN_TIMEOUT_SECONDS = 0.5
_CERTIFICATE_POLL_SECONDS = 1.0


def get_advertised_address(listen_address: str, bound_port: int) -> str:
    """Return the HOST:PORT at which other machines reach a listener."""
    host, _ = parse_address(listen_address)
    if host in ("0.0.0.0", "::"):
        host = socket.gethostname()
    return f"[{host}]:{bound_port}" if ":" in host else f"{host}:{bound_port}"


def _is_closed_by_client(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)  # Unlike recv, this detects a close behind unread data.
    return bool(poller.poll(0))


class HttpsListener:
    """Binds at construction, which detects a used port early, and refuses connections until started."""

    def __init__(self, listen_address: str, secrets: SecretsDirectory) -> None:
        self._secrets = secrets
        self._certificate = secrets.server_certificate_path.read_bytes()
        self._context = secrets.create_server_context()
        self._runner: web.AppRunner | None = None
        self._silent_connections: dict[socket.socket, asyncio.TimerHandle] = {}  # Oldest first.
        self._waiting_connections: deque[socket.socket] = deque()
        self._has_waiting_connections = asyncio.Event()
        self._handshakes: set[asyncio.Task[None]] = set()
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        descriptor_count = max(descriptor_limit - _RESERVED_DESCRIPTOR_COUNT, descriptor_limit // 2)
        self._max_silent_count = min(_MAX_SILENT_COUNT, descriptor_count // 8)
        self._max_connection_count = min(_MAX_CONNECTION_COUNT, descriptor_count - self._max_silent_count)
        host, port = parse_address(listen_address)
        self._socket = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        try:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self._socket.setblocking(False)
            self._socket.bind((host, port))
        except OSError as error:
            self._socket.close()
            raise InvalidInputError(f"cannot bind listen_address={listen_address}: {error}") from error
        self.port: int = self._socket.getsockname()[1]

    def count_connections(self) -> int:
        """Return the number of connections that have sent data."""
        server = self._runner and self._runner.server
        established_count = len(server.connections) if server else 0
        return len(self._waiting_connections) + len(self._handshakes) + established_count

    async def serve_application(self, application: web.Application) -> None:
        """Accept connections until cancelled."""
        self._runner = web.AppRunner(
            application,
            access_log=None,
            auto_decompress=False,  # A compressed body could exceed its Content-Length without bound.
            keepalive_timeout=_IDLE_TIMEOUT_SECONDS,
            read_bufsize=1 << 16,
            shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS,
        )
        await self._runner.setup()
        assert self._runner.server is not None
        self._socket.listen(_BACKLOG)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._accept_connections(self._runner.server))
            tasks.create_task(self._pace_handshakes(self._runner.server))

    async def watch_certificate(self, reload_peer_certificate: Callable[[], None]) -> None:
        """Forever: when the certificate file changes, present the new one on new connections."""
        logged_message = None
        while True:
            await asyncio.sleep(_CERTIFICATE_POLL_SECONDS)
            try:
                certificate = await asyncio.to_thread(self._secrets.server_certificate_path.read_bytes)
                if certificate != self._certificate:
                    self._context = await asyncio.to_thread(self._secrets.create_server_context)
                    await asyncio.to_thread(reload_peer_certificate)
                    self._certificate, logged_message = certificate, None
                    _logger.info("loaded a new certificate from %s", self._secrets.server_certificate_path)
            except (InvalidInputError, OSError) as error:
                if str(error) != logged_message:
                    logged_message = str(error)
                    _logger.warning("keeping the previous certificate, and retrying: %s", error)

    async def close(self) -> None:
        self._socket.close()
        for connection in list(self._silent_connections):
            self._close_silent_connection(connection)
        while self._waiting_connections:
            self._waiting_connections.pop().close()
        for handshake in self._handshakes:
            handshake.cancel()
        if self._runner is not None:
            runner, self._runner = self._runner, None
            await runner.cleanup()

    async def _accept_connections(self, server: web.Server) -> None:
        while True:
            await asyncio.sleep(0)  # Queues the accepted connections that have sent data, so that they count.
            while self.count_connections() >= self._max_connection_count:
                self._evict_connections(server)
                await asyncio.sleep(_PACING_SECONDS)
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(self._socket)
                self._add_connection(connection)
                # sock_accept takes two iterations of the loop per connection, too slow on a busy loop.
                for _ in range(_CONNECTION_BATCH_SIZE):
                    self._add_connection(self._socket.accept()[0])
            except BlockingIOError:
                continue
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(0.1)

    def _add_connection(self, connection: socket.socket) -> None:
        if len(self._silent_connections) >= self._max_silent_count:
            self._close_silent_connection(next(iter(self._silent_connections)))
        loop = asyncio.get_running_loop()
        loop.add_reader(connection, self._queue_connection, connection)
        self._silent_connections[connection] = loop.call_later(
            _HANDSHAKE_TIMEOUT_SECONDS, self._close_silent_connection, connection
        )

    def _remove_silent_connection(self, connection: socket.socket) -> None:
        self._silent_connections.pop(connection).cancel()
        asyncio.get_running_loop().remove_reader(connection)

    def _close_silent_connection(self, connection: socket.socket) -> None:
        self._remove_silent_connection(connection)
        connection.close()

    def _queue_connection(self, connection: socket.socket) -> None:
        """Queue a silent connection that has become readable for its handshake."""
        self._remove_silent_connection(connection)
        if _is_closed_by_client(connection):
            connection.close()
        else:
            self._waiting_connections.append(connection)
            self._has_waiting_connections.set()

    def _evict_connections(self, server: web.Server) -> None:
        """Close the oldest connections, so that idle ones cannot lock devices out. Retries are safe."""
        for _ in range(min(len(self._waiting_connections) // 2, _CONNECTION_BATCH_SIZE)):
            self._waiting_connections.popleft().close()
        if self.count_connections() >= self._max_connection_count:
            for handler in server.connections[:_CONNECTION_BATCH_SIZE]:
                if handler.transport is not None:
                    handler.transport.abort()

    async def _pace_handshakes(self, server: web.Server) -> None:
        utilization, sample_time, cpu_seconds = 0.0, time.monotonic(), time.thread_time()
        bucket = TokenBucket(_HANDSHAKES_PER_SECOND[0], _HANDSHAKES_PER_SECOND[0] * _PACING_SECONDS)
        while await self._has_waiting_connections.wait():
            now = time.monotonic()
            if now - sample_time >= _PACING_SECONDS:
                weight = min(1.0, (now - sample_time) / _UTILIZATION_SECONDS)
                utilization += weight * (
                    (time.thread_time() - cpu_seconds) / (now - sample_time) - utilization
                )
                sample_time, cpu_seconds = now, time.thread_time()
                bucket.rate_per_second = float(
                    np.interp(utilization, _LOOP_UTILIZATIONS, _HANDSHAKES_PER_SECOND)
                )
            while self._waiting_connections and bucket.get_delay_seconds(now) == 0:
                # Newest first: the client of a connection that has waited long has probably timed out.
                connection = self._waiting_connections.pop()
                if _is_closed_by_client(connection):
                    connection.close()
                    continue
                bucket.consume(1, now)
                handshake = asyncio.create_task(self._start_tls(connection, server))
                self._handshakes.add(handshake)
                handshake.add_done_callback(self._handshakes.discard)
            if self._waiting_connections:
                await asyncio.sleep(_PACING_SECONDS)
            else:
                self._has_waiting_connections.clear()

    async def _start_tls(self, connection: socket.socket, server: web.Server) -> None:
        connection.setblocking(False)
        with contextlib.suppress(OSError):  # The event loop closes the connection of a failed handshake.
            await asyncio.get_running_loop().connect_accepted_socket(
                server,
                connection,
                ssl=self._context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                ssl_shutdown_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
            )
