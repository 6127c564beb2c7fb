"""Addresses, connection attempts and TCP options."""

import asyncio
import errno
import os
import selectors
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from itertools import count
from typing import TypeVar
from urllib.parse import urlsplit

from splittune.common.errors import InvalidInputError

RETRY_INTERVAL_SECONDS = 0.1
_MAX_OPEN_ATTEMPT_COUNT = 10
_MAX_UNSENT_BYTES = 1 << 18  # An urgent message cannot overtake them. One system call still sends a tile.
_Result = TypeVar("_Result")


def parse_address(address: str) -> tuple[str, int]:
    """Return the host and port of `host:port` or `[IPv6 address]:port`."""
    try:
        parts = urlsplit(f"//{address}")
        if parts.hostname and parts.port is not None and parts.netloc == address and "@" not in address:
            return parts.hostname.encode("idna").decode(), parts.port
    except ValueError:
        pass
    raise InvalidInputError(f"{address=} must have the form HOST:PORT, with a port from 0 to 65535")


def get_advertised_address(listen_address: str, bound_port: int) -> str:
    """Return the HOST:PORT at which other machines reach a listener."""
    host, _ = parse_address(listen_address)
    if host in ("0.0.0.0", "::"):
        host = socket.gethostname()
    return f"[{host}]:{bound_port}" if ":" in host else f"{host}:{bound_port}"


def open_connection(host: str, port: int, should_continue: Callable[[], bool]) -> socket.socket:
    """Return a connected socket. Raises OSError if every attempt fails or should_continue returns False.

    The kernel repeats a lost SYN only after 1 s or more, so a new attempt starts at each retry interval.
    Earlier attempts stay open, because the round-trip time may exceed the interval.
    """
    candidates = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    attempts: deque[socket.socket] = deque()
    selector = selectors.PollSelector()
    error_number = errno.ETIMEDOUT
    try:
        for attempt_index in count():
            if not should_continue() or (attempt_index >= len(candidates) and not attempts):
                break
            if len(attempts) == _MAX_OPEN_ATTEMPT_COUNT:
                selector.unregister(attempts[0])
                attempts.popleft().close()
            family, _, _, _, socket_address = candidates[attempt_index % len(candidates)]
            attempts.append(socket.socket(family))
            attempts[-1].setblocking(False)
            if (result := attempts[-1].connect_ex(socket_address)) not in (0, errno.EINPROGRESS):
                error_number = result
                attempts.pop().close()
            else:
                selector.register(attempts[-1], selectors.EVENT_WRITE, attempts[-1])
            deadline = time.monotonic() + RETRY_INTERVAL_SECONDS
            while attempts and (events := selector.select(deadline - time.monotonic())):
                attempt: socket.socket = selector.unregister(events[0][0].fileobj).data
                attempts.remove(attempt)
                if (error_number := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)) == 0:
                    return attempt
                attempt.close()
        raise OSError(error_number, os.strerror(error_number))
    finally:
        for attempt in attempts:
            attempt.close()


async def run_in_thread(function: Callable[[], _Result]) -> _Result:
    """Run a blocking call on its own thread. In a shared pool, unresponsive peers would delay the others."""
    result: Future[_Result] = Future()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run_function, name="peer-handshake", daemon=True).start()
    return await asyncio.wrap_future(result)


async def wait_until_ready(
    connection: socket.socket, *, for_write: bool, timeout_seconds: float | None
) -> None:
    """Return once connection is readable or writable, or at the timeout."""
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    add, remove = (
        (loop.add_writer, loop.remove_writer) if for_write else (loop.add_reader, loop.remove_reader)
    )
    descriptor = connection.fileno()
    add(descriptor, is_ready.set)
    timer = None if timeout_seconds is None else loop.call_later(timeout_seconds, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        remove(descriptor)
        if timer is not None:
            timer.cancel()


class ReadabilityWatcher:
    """Keeps a socket registered with the event loop, which saves two system calls for each wait."""

    def __init__(self, connection: socket.socket) -> None:
        self._descriptor = connection.fileno()
        self._loop = asyncio.get_running_loop()
        self._waiter = self._loop.create_future()
        self._loop.add_reader(self._descriptor, self._wake_waiter)

    def wait_until_readable(self) -> asyncio.Future[None]:
        self._waiter = self._loop.create_future()
        return self._waiter

    def close(self) -> None:
        self._loop.remove_reader(self._descriptor)

    def _wake_waiter(self) -> None:
        if not self._waiter.done():
            self._waiter.set_result(None)


def configure_connection(connection: socket.socket, user_timeout_seconds: float) -> None:
    """Make the kernel fail the connection once data or a keepalive probe stays unacknowledged.

    Otherwise retransmissions back off to 2 minutes, and a healed partition stays silent for that long.
    """
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {
        "TCP_NODELAY": 1,
        "TCP_NOTSENT_LOWAT": _MAX_UNSENT_BYTES,
        "TCP_KEEPIDLE": 2,
        "TCP_KEEPINTVL": 1,
        "TCP_USER_TIMEOUT": round(user_timeout_seconds * 1000),
    }
    for name, value in options.items():
        if hasattr(socket, name):  # Only Linux has all of them.
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
