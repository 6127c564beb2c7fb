"""Messages between the servers of one job.

Each peer gets two outbound connections, opened on first use: a control connection for messages with a
small body or none, and a bulk connection for the rest. Bulk connections take turns (see `uplink`), and
control connections never wait for them. The event loop does all socket I/O and encryption, at most a few
records at a time; only handshakes use threads (journal/0006, journal/0151).
"""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple, Self

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import SecretsDirectory
from splittune.replication.adapters.transport.frames import MAX_BODY_SIZE_BYTES, MAX_HEADER_SIZE_BYTES
from splittune.replication.adapters.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS, Authenticator
from splittune.replication.adapters.transport.listener import Listener
from splittune.replication.adapters.transport.sender import Sender, SenderCounters
from splittune.replication.adapters.transport.sockets import parse_address
from splittune.replication.adapters.transport.uplink import Uplink
from splittune.replication.ports import MIN_BULK_BODY_BYTES

__all__ = ["TcpNetwork", "parse_address"]

_FLUSH_TIMEOUT_SECONDS = 0.1
_logger = logging.getLogger(__name__)


class _PeerSenders(NamedTuple):
    control: Sender
    bulk: Sender


class TcpNetwork:
    """Implements `ports.Network`. It never sends its own address, so peers may reach it through any proxy."""

    def __init__(
        self,
        *,
        listen_address: str,
        secrets: SecretsDirectory,
        job_id: str,
        link_timeout_seconds: float = 0.8,
        stall_timeout_seconds: float = 5.0,
    ) -> None:
        """Load the certificates; `start` opens the port.

        link_timeout_seconds: retransmitting control data for this long replaces both connections to a peer.
        stall_timeout_seconds: messages are dropped after waiting this long for a peer that accepts no byte.
        """
        self._listen_address = listen_address
        self._authenticator = Authenticator(secrets, job_id)
        self._link_timeout_seconds = link_timeout_seconds
        self._stall_timeout_seconds = stall_timeout_seconds
        self._peers: dict[str, _PeerSenders] = {}  # Those with a connection or a queued message.
        self._invalid_addresses: set[str] = set()  # Each is logged once.
        self._uplink = Uplink()
        self._counters = SenderCounters()
        self._listener: Listener | None = None
        self._receive: Callable[[bytes, Buffer], None] | None = None
        self._handle_failure: Callable[[str], None] = lambda address: None
        self._is_closed = False

    async def __aenter__(self) -> Self:
        await self.start()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def start(self) -> None:
        """Listen for peers. Messages that arrive before set_receiver is called are dropped."""
        if self._listener is None:
            self._listener = Listener(self._listen_address, self._authenticator, self._dispatch_message)

    async def close(self) -> None:
        """Give queued messages a moment to leave, then end all connections and free the port."""
        self._is_closed = True
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_FLUSH_TIMEOUT_SECONDS):
                    while any(sender.has_queued_messages for sender in self._list_senders()):
                        await asyncio.sleep(0.002)
        finally:
            for sender in self._list_senders():
                await sender.close()
            if self._listener is not None:
                await self._listener.close()

    @property
    def port(self) -> int:
        """The bound port, which the kernel chooses if listen_address has port 0."""
        assert self._listener is not None, "start() must be called first"
        return self._listener.port

    @property
    def sent_bytes(self) -> int:
        return self._counters.sent_bytes

    @property
    def dropped_message_count(self) -> int:
        """Messages that expired in the queue of an unresponsive peer."""
        return self._counters.dropped_message_count

    @property
    def rejected_connection_count(self) -> int:
        """Inbound connections that did not complete the handshake or carried an invalid frame."""
        return self._listener.rejected_connection_count if self._listener else 0

    def reload_certificate(self) -> None:
        """Use the certificate that is on disk now for new connections. On an error the old one stays."""
        self._authenticator.reload_certificate()

    def set_receiver(self, receive: Callable[[bytes, Buffer], None]) -> None:
        self._receive = receive

    def set_failure_handler(self, handle_failure: Callable[[str], None]) -> None:
        """Register handle_failure(address), which is called on the event loop for each refused connection.

        A closed connection is replaced at once, so a killed peer is reported within about two round trips.
        """
        self._handle_failure = handle_failure

    def serve_tunnels(self, create_protocol: Callable[[], asyncio.Protocol]) -> None:
        """Serve HTTPS to peers that use this port as their proxy, with `get_client_context`."""

        def start_tls(connection: socket.socket) -> Awaitable[object]:
            return asyncio.get_running_loop().connect_accepted_socket(
                create_protocol,
                connection,
                ssl=self._authenticator.server_context,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
            )

        assert self._listener is not None, "start() must be called first"
        self._listener.serve_tunnel = start_tls

    def get_client_context(self) -> ssl.SSLContext:
        return self._authenticator.client_context

    def send(self, address: str, header: bytes, body: Buffer = b"", priority: int = 0) -> None:
        if isinstance(body, memoryview):
            body = body.cast("B") if body.nbytes else b""
        if len(header) > MAX_HEADER_SIZE_BYTES or len(body) > MAX_BODY_SIZE_BYTES:
            raise ValueError(
                f"(header, body) sizes ({len(header)}, {len(body)}) exceed the limits of "
                f"({MAX_HEADER_SIZE_BYTES}, {MAX_BODY_SIZE_BYTES}) bytes"
            )
        if self._is_closed:
            return
        if address not in self._peers:
            try:
                self._peers[address] = self._create_senders(address)
            except InvalidInputError as error:  # The address comes from another server.
                if address not in self._invalid_addresses:
                    _logger.warning("cannot connect to a peer: %s", error)
                self._invalid_addresses.add(address)
                self._counters.dropped_message_count += 1
                return
        senders = self._peers[address]
        sender = senders.bulk if len(body) >= MIN_BULK_BODY_BYTES else senders.control
        sender.queue_message(header, body, priority)

    def _create_senders(self, address: str) -> _PeerSenders:
        create_sender = partial(
            Sender,
            address=address,
            authenticator=self._authenticator,
            counters=self._counters,
            stall_timeout_seconds=self._stall_timeout_seconds,
            on_idle=partial(self._remove_peer_if_idle, address),
        )
        bulk = create_sender(user_timeout_seconds=self._stall_timeout_seconds, uplink=self._uplink)
        # Heartbeats make the control connection notice a failure first. The bulk connection may then be
        # half-open or in retransmission backoff.
        control = create_sender(
            user_timeout_seconds=self._link_timeout_seconds,
            on_connection_lost=bulk.request_reconnect,
            on_connection_refused=lambda: self._handle_failure(address),
        )
        return _PeerSenders(control, bulk)

    def _remove_peer_if_idle(self, address: str) -> None:
        if all(sender.is_idle for sender in self._peers.get(address, ())):
            self._peers.pop(address, None)

    def _list_senders(self) -> list[Sender]:
        return [sender for senders in self._peers.values() for sender in senders]

    def _dispatch_message(self, header: bytes, body: Buffer) -> None:
        if self._receive is not None and not self._is_closed:
            self._receive(header, body)
