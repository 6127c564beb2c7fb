"""One outbound connection, with its queue and its thread."""

import logging
import select
import socket
import ssl
import struct
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from splittune.protocol.ports import Buffer
from splittune.transport.frames import FrameWriter
from splittune.transport.handshake import Authenticator, ForeignPeerError
from splittune.transport.sockets import (
    RETRY_INTERVAL_SECONDS,
    configure_connection,
    open_connection,
    parse_address,
)

_IDLE_TIMEOUT_SECONDS = 120.0
# The security margin of AES-GCM shrinks with the data under one key; a new connection has a new key.
_MAX_BYTES_PER_KEY = 1 << 37
_SEND_TIMEOUT = struct.pack("ll", 0, round(RETRY_INTERVAL_SECONDS * 1e6))  # struct timeval
_logger = logging.getLogger(__name__)


class _Message(NamedTuple):
    queued_at_seconds: float
    header: bytes
    body: Buffer


class Sender:
    """Writes each queued message to the kernel completely at most once, reconnecting as needed.

    A message is dropped only after waiting stall_timeout_seconds during which the peer accepted no byte.
    So any amount may be queued for a healthy peer, and only that interval's messages for a failed one.
    """

    def __init__(
        self,
        *,
        address: str,
        authenticator: Authenticator,
        user_timeout_seconds: float,
        stall_timeout_seconds: float,
        on_connection_lost: Callable[[], None] = lambda: None,
    ) -> None:
        self.sent_bytes = 0
        self.dropped_message_count = 0
        self._address = address
        self._host, self._port = parse_address(address)
        self._authenticator = authenticator
        self._user_timeout_seconds = user_timeout_seconds
        self._stall_timeout_seconds = stall_timeout_seconds
        self._on_connection_lost = on_connection_lost
        self._messages: deque[_Message] = deque()  # Only the sender's thread removes entries.
        self._condition = threading.Condition(threading.Lock())
        self._thread: threading.Thread | None = None
        self._is_closed = False
        self._should_reconnect = False
        self._progress_at_seconds = 0.0
        self._logged_failure = ""

    def queue_message(self, header: bytes, body: Buffer) -> None:
        with self._condition:
            self._messages.append(_Message(time.monotonic(), header, body))
            self._condition.notify()
            if self._thread is None:
                self._thread = threading.Thread(target=self._run_connections, name="peer-sender", daemon=True)
                self._thread.start()

    def request_reconnect(self) -> None:
        """Continue on a new connection. This loses nothing if the current one is healthy."""
        self._should_reconnect = True

    def close(self) -> None:
        """Make the thread drop the queue and exit, without waiting for it."""
        with self._condition:
            self._is_closed = True
            self._condition.notify()

    @property
    def has_queued_messages(self) -> bool:
        return bool(self._messages)

    def _run_connections(self) -> None:
        while True:
            self._drop_expired_messages()
            with self._condition:
                if not self._messages:
                    self._thread = None
                    return
            try:
                with open_connection(self._host, self._port, self._drop_expired_messages) as connection:
                    self._should_reconnect = False
                    configure_connection(connection, self._user_timeout_seconds)
                    key = self._authenticator.authenticate_outbound(connection)
                    self._logged_failure = ""
                    try:
                        self._write_messages(connection, key)
                    except OSError as error:
                        _logger.debug("lost the connection to peer %s: %s", self._address, error)
                        self._on_connection_lost()
            except OSError as error:
                self._log_connect_failure(error)
                time.sleep(RETRY_INTERVAL_SECONDS)

    def _write_messages(self, connection: socket.socket, key: bytes) -> None:
        """Return once the connection is idle or its key is used up."""

        def send_all(content: memoryview) -> None:
            while content:
                if self._should_reconnect or self._is_expired(self._messages[0]):
                    raise ConnectionAbortedError("the connection was abandoned")
                try:
                    sent_bytes = connection.send(content)
                except BlockingIOError:
                    continue
                self.sent_bytes += sent_bytes
                self._progress_at_seconds = time.monotonic()
                content = content[sent_bytes:]

        # A blocking send releases the GIL once per record, and its timeout lets send_all check for expiry.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, _SEND_TIMEOUT)
        writer = FrameWriter(key, send_all)
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        max_sent_bytes = self.sent_bytes + _MAX_BYTES_PER_KEY
        while self.sent_bytes < max_sent_bytes:
            if not self._messages:
                with self._condition:
                    self._condition.wait_for(lambda: self._messages or self._is_closed, _IDLE_TIMEOUT_SECONDS)
                if not self._messages:
                    return
            # The peer never writes, so any event means that it is gone. One more send would still
            # succeed, and lose the first message to a restarted peer.
            if poller.poll(0):
                raise ConnectionResetError("the peer closed the connection")
            writer.write_frame(self._messages[0].header, self._messages[0].body)
            self._messages.popleft()

    def _is_expired(self, message: _Message) -> bool:
        stalled_seconds = time.monotonic() - max(message.queued_at_seconds, self._progress_at_seconds)
        return self._is_closed or stalled_seconds > self._stall_timeout_seconds

    def _drop_expired_messages(self) -> bool:
        """Return whether any message remains."""
        while self._messages and self._is_expired(self._messages[0]):
            self._messages.popleft()
            self.dropped_message_count += 1
        return bool(self._messages)

    def _log_connect_failure(self, error: OSError) -> None:
        # Heartbeats already report a peer that is down; only a misconfiguration needs a warning here.
        is_misconfigured = isinstance(
            error, ssl.SSLCertVerificationError | ForeignPeerError | socket.gaierror
        )
        if str(error) != self._logged_failure:
            self._logged_failure = str(error)
            level = logging.WARNING if is_misconfigured else logging.DEBUG
            _logger.log(level, "cannot connect to peer %s: %s", self._address, error)
