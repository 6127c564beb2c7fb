"""The HTTPS listener. It paces TLS handshakes and bounds the number of connections.

The event loop also carries heartbeats and gradients. Accepting a whole shift's connections at once
would block it for seconds, so pending connections wait in the kernel's backlog instead.
"""

import asyncio
import contextlib
import logging
import resource
import socket
from collections.abc import Callable

from aiohttp import web

from splittune.protocol.errors import InvalidInputError
from splittune.security.secrets import SecretsDirectory
from splittune.server.rate_limits import TokenBucket
from splittune.transport.sockets import parse_address

_logger = logging.getLogger(__name__)
_BACKLOG = 16_384
_MAX_CONNECTION_COUNT = 16_384
_RESERVED_DESCRIPTOR_COUNT = 512  # For log files, peers and the metadata store.
_HANDSHAKES_PER_SECOND = 200.0
_HANDSHAKE_BURST = 16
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


class HttpsListener:
    """Binds at construction, which detects a used port early, and refuses connections until started."""

    def __init__(self, listen_address: str, secrets: SecretsDirectory) -> None:
        self._secrets = secrets
        self._certificate = secrets.server_certificate_path.read_bytes()
        self._context = secrets.create_server_context()
        self._runner: web.AppRunner | None = None
        self._handshakes: set[asyncio.Task[None]] = set()
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._max_connection_count = min(
            _MAX_CONNECTION_COUNT, max(descriptor_limit - _RESERVED_DESCRIPTOR_COUNT, descriptor_limit // 2)
        )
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
        server = self._runner and self._runner.server
        return len(self._handshakes) + (len(server.connections) if server else 0)

    async def serve_application(self, application: web.Application) -> None:
        """Accept connections until cancelled."""
        loop = asyncio.get_running_loop()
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
        handshakes = TokenBucket(_HANDSHAKES_PER_SECOND, _HANDSHAKE_BURST)
        while True:
            while self.count_connections() >= self._max_connection_count:
                # Idle connections must not lock new devices out. Every request is safe to retry.
                for handler in self._runner.server.connections[:_HANDSHAKE_BURST]:
                    if handler.transport is not None:
                        handler.transport.abort()
                await asyncio.sleep(_HANDSHAKE_BURST / _HANDSHAKES_PER_SECOND)
            if delay_seconds := handshakes.get_delay_seconds(loop.time()):
                await asyncio.sleep(delay_seconds)
            try:
                connection = await self._accept_connection()
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(0.1)
                continue
            handshakes.consume(1, loop.time())
            handshake = asyncio.create_task(self._start_tls(connection, self._runner.server))
            self._handshakes.add(handshake)
            handshake.add_done_callback(self._handshakes.discard)

    async def watch_certificate(self, reload_peer_certificate: Callable[[], None]) -> None:
        """Forever: when the certificate file changes, present the new one on new connections."""
        while True:
            await asyncio.sleep(_CERTIFICATE_POLL_SECONDS)
            try:
                certificate = await asyncio.to_thread(self._secrets.server_certificate_path.read_bytes)
                if certificate != self._certificate:
                    self._certificate = certificate
                    self._context = await asyncio.to_thread(self._secrets.create_server_context)
                    await asyncio.to_thread(reload_peer_certificate)
                    _logger.info("loaded a new certificate from %s", self._secrets.server_certificate_path)
            except (InvalidInputError, OSError) as error:
                _logger.warning("keeping the previous certificate: %s", error)

    async def close(self) -> None:
        self._socket.close()
        for handshake in self._handshakes:
            handshake.cancel()
        if self._runner is not None:
            runner, self._runner = self._runner, None
            await runner.cleanup()

    async def _accept_connection(self) -> socket.socket:
        # uvloop's sock_accept takes two iterations of the loop per connection, which starves new devices
        # when the loop is busy.
        with contextlib.suppress(BlockingIOError):
            return self._socket.accept()[0]
        return (await asyncio.get_running_loop().sock_accept(self._socket))[0]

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
