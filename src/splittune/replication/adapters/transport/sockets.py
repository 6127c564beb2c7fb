"""Addresses, connection attempts and TCP options."""

import _thread
import asyncio
import contextlib
import itertools
import socket
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar
from urllib.parse import urlsplit

from splittune.common.connecting import connect_first, resolve_targets
from splittune.common.errors import InvalidInputError

RETRY_INTERVAL_SECONDS = 0.1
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
    raise InvalidInputError(
        f"{address=} must have the form HOST:PORT, with an IP address or a valid DNS name, and a port from 0 "
        "to 65535"
    )


def get_advertised_address(listen_address: str, bound_port: int) -> str:
    """Return the HOST:PORT at which other machines reach a listener."""
    host, _ = parse_address(listen_address)
    if host in ("0.0.0.0", "::"):
        host = socket.gethostname()
    return f"[{host}]:{bound_port}" if ":" in host else f"{host}:{bound_port}"


def open_connection(host: str, port: int, should_continue: Callable[[], bool]) -> socket.socket:
    """Return a connected socket. Raises OSError if every attempt fails or should_continue returns False."""
    targets = resolve_targets(None, host, port)
    repeats = itertools.cycle(target._replace(is_fallback=True) for target in targets)
    return connect_first(itertools.chain(targets, repeats), RETRY_INTERVAL_SECONDS, should_continue).socket


async def run_in_thread(function: Callable[[], _Result]) -> _Result:
    """Run a blocking call on its own thread. In a shared pool, unresponsive peers would delay the others."""
    result: Future[_Result] = Future()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except Exception as error:
            result.set_exception(error)

    # `Thread.start` would block the event loop until the scheduler has run the new thread (journal/2061).
    _thread.start_new_thread(run_function, ())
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


def configure_connection(connection: socket.socket, user_timeout_seconds: float) -> None:
    """Make the kernel fail the connection once data or a keepalive probe stays unacknowledged.

    Otherwise retransmissions back off to 2 minutes, and a healed partition stays silent for that long.
    """
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {
        "TCP_NODELAY": 1,
        "TCP_NOTSENT_LOWAT": _MAX_UNSENT_BYTES,
        "TCP_KEEPIDLE": 10,  # An idle server has four connections with each peer.
        "TCP_KEEPINTVL": 1,
        "TCP_USER_TIMEOUT": round(user_timeout_seconds * 1000),
    }
    for name, value in options.items():
        if hasattr(socket, name):  # Only Linux has all of them.
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    # BBR, which some hosts select, paces each round's burst and lengthens the exchange (journal/0310).
    with contextlib.suppress(AttributeError, OSError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
