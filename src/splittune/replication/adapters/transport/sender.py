"""One outbound connection, with its queue and its task."""

import asyncio
import contextlib
import heapq
import itertools
import logging
import select
import socket
import ssl
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from splittune.common.buffers import Buffer
from splittune.replication.adapters.transport.frames import RECORD_SIZE_BYTES, FrameWriter
from splittune.replication.adapters.transport.handshake import Authenticator, IncompatiblePeerError
from splittune.replication.adapters.transport.sockets import (
    RETRY_INTERVAL_SECONDS,
    configure_connection,
    open_connection,
    parse_address,
    run_in_thread,
    wait_until_ready,
)
from splittune.replication.adapters.transport.uplink import Demand, Uplink

_IDLE_TIMEOUT_SECONDS = 120.0
# The security margin of AES-GCM shrinks with the data under one key; a new connection has a new key.
_MAX_BYTES_PER_KEY = 1 << 37
# A dying process may still accept a connection after it has closed the previous one.
_PROBE_COUNT = 3
_logger = logging.getLogger(__name__)


class _Message(NamedTuple):
    priority: int
    sequence: int  # Messages of equal priority leave in the order of their arrival.
    queued_at_seconds: float
    header: bytes
    body: Buffer


class _Stream(NamedTuple):
    connection: socket.socket
    writer: FrameWriter
    poller: "select.poll"  # The peer never writes, so any event means that it is gone.


@dataclass
class SenderCounters:
    sent_bytes: int = 0
    dropped_message_count: int = 0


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
        counters: SenderCounters,
        user_timeout_seconds: float,
        stall_timeout_seconds: float,
        on_idle: Callable[[], None],
        uplink: Uplink | None = None,
        on_connection_lost: Callable[[], None] = lambda: None,
        on_connection_refused: Callable[[], None] | None = None,
    ) -> None:
        """With on_connection_refused, a lost connection is replaced at once, even if nothing is queued.

        on_idle is called when `is_idle` may have become true. With an uplink, each write waits for its turn.
        """
        self._on_connection_refused = on_connection_refused
        self._address = address
        self._host, self._port = parse_address(address)
        self._authenticator = authenticator
        self._counters = counters
        self._user_timeout_seconds = user_timeout_seconds
        self._stall_timeout_seconds = stall_timeout_seconds
        self._on_idle = on_idle
        self._uplink = uplink
        self._on_connection_lost = on_connection_lost
        self._messages: list[_Message] = []  # A heap.
        self._current_message: _Message | None = None  # Partly written, and not in the heap.
        self._current_chunks: Iterable[memoryview] = ()  # The rest of its frame.
        self._idle_stream: _Stream | None = None  # Set while the task waits for a message.
        self._key_bytes = 0  # Written with the connection's key.
        self._message_sequences = itertools.count()
        self._has_changed = asyncio.Event()
        self._task: asyncio.Task[None] | None = None
        self._is_closed = False
        self._should_reconnect = False
        self._progress_at_seconds = 0.0
        self._logged_failure = ""

    def queue_message(self, header: bytes, body: Buffer, priority: int) -> None:
        """Write at once on an idle connection, which saves three iterations of the event loop."""
        stream, unsent_chunk = self._idle_stream, None
        self._idle_stream = None
        if stream and self._can_write_at_once(stream, len(header) + len(body)):
            [unsent_chunk] = stream.writer.encode_frame(header, body)
            with contextlib.suppress(OSError):  # The task's next attempt fails too.
                unsent_chunk = self._send_bytes(stream.connection, unsent_chunk)
            if not unsent_chunk:
                self._idle_stream = stream
                return
        message = _Message(priority, next(self._message_sequences), time.monotonic(), header, body)
        if unsent_chunk:
            self._current_message, self._current_chunks = message, [unsent_chunk]
        else:
            heapq.heappush(self._messages, message)
        self._has_changed.set()
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run_connections())
            self._task.add_done_callback(lambda _: self._on_idle())

    def request_reconnect(self) -> None:
        """Continue on a new connection. This loses nothing if the current one is healthy."""
        self._should_reconnect = True

    async def close(self) -> None:
        """Drop the queue and end the connection."""
        self._is_closed = True
        if self._task is not None:
            self._task.cancel()
            await asyncio.wait([self._task])
        self._drop_expired_messages()

    @property
    def has_queued_messages(self) -> bool:
        return bool(self._messages) or self._current_message is not None

    @property
    def is_idle(self) -> bool:
        """Whether it has no connection and makes no attempt to connect."""
        return self._task is None or self._task.done()

    def _can_write_at_once(self, stream: _Stream, size_bytes: int) -> bool:
        return (
            size_bytes <= RECORD_SIZE_BYTES
            and self._key_bytes < _MAX_BYTES_PER_KEY
            and not (self._should_reconnect or self._is_closed)
            and (self._uplink is None or self._uplink.is_free(size_bytes))
            and not stream.poller.poll(0)
        )

    async def _run_connections(self) -> None:
        probe_count = 0  # Remaining attempts that need no queued message and no delay.
        while self._drop_expired_messages() or (probe_count and not self._is_closed):
            queued_at_seconds = self._messages[0].queued_at_seconds if self._messages else time.monotonic()
            try:
                connection, key = await run_in_thread(partial(self._connect, queued_at_seconds))
            except OSError as error:
                self._log_connect_failure(error)
                probe_count = max(probe_count - 1, 0)
                if isinstance(error, ConnectionRefusedError) and self._on_connection_refused is not None:
                    probe_count = 0
                    self._on_connection_refused()
                if not probe_count:
                    await asyncio.sleep(RETRY_INTERVAL_SECONDS)
                continue
            self._logged_failure, probe_count = "", 0
            self._drop_expired_messages()  # An expired one would end this connection (journal/bugs/1863).
            with connection:
                try:
                    await self._write_messages(connection, key)
                except OSError as error:
                    _logger.debug("lost the connection to peer %s: %s", self._address, error)
                    self._on_connection_lost()
                    probe_count = _PROBE_COUNT if self._on_connection_refused else 0

    def _connect(self, queued_at_seconds: float) -> tuple[socket.socket, bytes]:
        """Block until a connection is authenticated, or the message queued at that time expires."""
        with open_connection(
            self._host, self._port, lambda: not self._is_expired(queued_at_seconds)
        ) as connection:
            self._should_reconnect = False
            configure_connection(connection, self._user_timeout_seconds)
            key = self._authenticator.authenticate_outbound(connection)
            return connection.dup(), key

    async def _write_messages(self, connection: socket.socket, key: bytes) -> None:
        """Return once the connection is idle or its key is used up."""
        loop, descriptor = asyncio.get_running_loop(), connection.fileno()
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        writer, self._key_bytes, is_peer_gone = FrameWriter(key), 0, False
        timer: asyncio.TimerHandle

        def wake_if_idle() -> None:
            nonlocal timer
            timer = loop.call_later(_IDLE_TIMEOUT_SECONDS, wake_if_idle)
            if time.monotonic() - self._progress_at_seconds > _IDLE_TIMEOUT_SECONDS:
                self._has_changed.set()

        def wake_on_close() -> None:
            nonlocal is_peer_gone
            is_peer_gone = True
            loop.remove_reader(descriptor)
            self._has_changed.set()

        timer = loop.call_later(_IDLE_TIMEOUT_SECONDS, wake_if_idle)
        loop.add_reader(descriptor, wake_on_close)
        try:
            while self._key_bytes < _MAX_BYTES_PER_KEY:
                if not self._messages and not is_peer_gone:
                    self._has_changed.clear()
                    self._idle_stream = _Stream(connection, writer, poller)
                    await self._has_changed.wait()
                    self._idle_stream = None
                if self.has_queued_messages:
                    await self._wait_for_turn()
                # One more send would still succeed, and lose the first message to a restarted peer.
                if poller.poll(0):
                    raise ConnectionResetError("the peer closed the connection")
                if not self.has_queued_messages:
                    return
                await self._write_next_message(connection, writer)
                if self._messages and self._uplink is None:  # Otherwise the next turn yields.
                    await asyncio.sleep(0)
        finally:
            if self._current_message:  # The next connection repeats it.
                heapq.heappush(self._messages, self._current_message)
            self._idle_stream, self._current_message, self._current_chunks = None, None, ()
            timer.cancel()
            loop.remove_reader(descriptor)

    async def _write_next_message(self, connection: socket.socket, writer: FrameWriter) -> None:
        """Finish the current message, if there is one. After an exception, it is still the current one."""
        if (message := self._current_message) is None:
            message = self._current_message = heapq.heappop(self._messages)
            self._current_chunks = writer.encode_frame(message.header, message.body)
        for index, chunk in enumerate(self._current_chunks):
            if index:
                await self._wait_for_turn()
            await self._write_chunk(connection, chunk, message.queued_at_seconds)
        self._current_message, self._current_chunks = None, ()

    async def _write_chunk(
        self, connection: socket.socket, chunk: memoryview, queued_at_seconds: float
    ) -> None:
        while chunk:
            if self._should_reconnect or self._is_expired(queued_at_seconds):
                raise ConnectionAbortedError("the connection was abandoned")
            try:
                chunk = self._send_bytes(connection, chunk)
            except BlockingIOError:
                await wait_until_ready(connection, for_write=True, timeout_seconds=RETRY_INTERVAL_SECONDS)

    def _send_bytes(self, connection: socket.socket, chunk: memoryview) -> memoryview:
        """Return the part of chunk that the kernel has not accepted."""
        sent_bytes = connection.send(chunk)
        self._counters.sent_bytes += sent_bytes
        self._key_bytes += sent_bytes
        self._progress_at_seconds = time.monotonic()
        if self._uplink is not None:
            self._uplink.record_write(connection, sent_bytes)
        return chunk[sent_bytes:]

    async def _wait_for_turn(self) -> None:
        if self._uplink is not None:
            await self._uplink.wait_for_turn(self._get_demand)
            self._progress_at_seconds = time.monotonic()  # The peer did not cause this wait.

    def _get_demand(self) -> Demand:
        """The rest of the current message takes the priority of a more urgent one that waits behind it."""
        next_message = self._current_message or self._messages[0]
        urgent_message = min([next_message, *self._messages[:1]])
        size_bytes = min(len(next_message.body), RECORD_SIZE_BYTES)
        return Demand(urgent_message.priority, urgent_message.queued_at_seconds, size_bytes)

    def _is_expired(self, queued_at_seconds: float) -> bool:
        stalled_seconds = time.monotonic() - max(queued_at_seconds, self._progress_at_seconds)
        return self._is_closed or stalled_seconds > self._stall_timeout_seconds

    def _drop_expired_messages(self) -> bool:
        """Return whether any message remains."""
        remaining = sorted(item for item in self._messages if not self._is_expired(item.queued_at_seconds))
        self._counters.dropped_message_count += len(self._messages) - len(remaining)
        self._messages = remaining
        return bool(self._messages)

    def _log_connect_failure(self, error: OSError) -> None:
        # Heartbeats already report a peer that is down; only a misconfiguration needs a warning here.
        is_misconfigured = isinstance(
            error, ssl.SSLCertVerificationError | IncompatiblePeerError | socket.gaierror
        )
        if str(error) != self._logged_failure:
            self._logged_failure = str(error)
            level = logging.WARNING if is_misconfigured else logging.DEBUG
            _logger.log(level, "cannot connect to peer %s: %s", self._address, error)
