"""Opens a TCP connection by racing staggered attempts.

The kernel repeats a lost SYN only after 1 s or more, and a machine without power never answers, so further
attempts start at short intervals. Earlier ones stay open, because a round trip may exceed the interval.
"""

import contextlib
import ipaddress
import os
import selectors
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import Any, Generic, NamedTuple, TypeVar

_MAX_OPEN_ATTEMPT_COUNT = 10
_Label = TypeVar("_Label")

# Lookups that outlasted their caller's timeout. The next caller continues to wait, so a slow resolver works.
_lookups: dict[tuple[str, int], Future[Any]] = {}
os.register_at_fork(after_in_child=_lookups.clear)


class Target(NamedTuple, Generic[_Label]):
    label: _Label
    family: socket.AddressFamily
    address: Any
    is_fallback: bool = False  # It is tried only while an earlier attempt is unanswered.


class Connected(NamedTuple, Generic[_Label]):
    label: _Label
    socket: socket.socket  # Non-blocking.
    round_trip_seconds: float


def resolve_targets(
    label: _Label, host: str, port: int, *, is_fallback: bool = False, timeout_seconds: float | None = None
) -> list[Target[_Label]]:
    if timeout_seconds is None or _is_ip_address(host):
        addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    else:
        addresses = _resolve_in_thread(host, port, timeout_seconds)
    return [Target(label, family, address, is_fallback) for family, _, _, _, address in addresses]


def _is_ip_address(host: str) -> bool:
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return True
    return False


def _resolve_in_thread(host: str, port: int, timeout_seconds: float) -> Any:
    """Return the result of getaddrinfo, which has no timeout of its own."""

    def resolve_name() -> None:
        try:
            new_lookup.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except Exception as error:
            new_lookup.set_exception(error)

    new_lookup = Future[Any]()
    if (lookup := _lookups.setdefault((host, port), new_lookup)) is new_lookup:
        threading.Thread(target=resolve_name, daemon=True).start()  # An executor's would delay the exit.
    try:
        lookup.exception(timeout_seconds)
    except TimeoutError:
        raise TimeoutError(f"timed out resolving {host=}") from None
    _lookups.pop((host, port), None)
    return lookup.result()


def connect_first(
    targets: Iterable[Target[_Label]],
    interval_seconds: float,
    should_continue: Callable[[], bool],
    configure_socket: Callable[[socket.socket], None] = lambda attempt: None,
) -> Connected[_Label]:
    """Return the first attempt that connects. Raises OSError if all fail or should_continue returns False."""
    attempts: deque[socket.socket] = deque()
    remaining_targets, selector = iter(targets), selectors.PollSelector()
    error: OSError = TimeoutError("timed out")
    try:
        while should_continue():
            target = next(remaining_targets, None)
            if not attempts and (target is None or target.is_fallback):
                raise error
            if len(attempts) == _MAX_OPEN_ATTEMPT_COUNT:
                selector.unregister(attempts[0])
                attempts.popleft().close()
            start_time = time.monotonic()
            if target is not None:
                try:
                    attempts.append(_start_attempt(target, configure_socket))
                except OSError as attempt_error:
                    error = attempt_error
                    continue
                selector.register(attempts[-1], selectors.EVENT_WRITE, (attempts[-1], target, start_time))
            while attempts and (events := selector.select(start_time + interval_seconds - time.monotonic())):
                attempt, target, attempt_time = selector.unregister(events[0][0].fileobj).data
                attempts.remove(attempt)
                if not (error_number := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    return Connected(target.label, attempt, time.monotonic() - attempt_time)
                attempt.close()
                error = OSError(error_number, os.strerror(error_number))
        raise TimeoutError("timed out")
    finally:
        for attempt in attempts:
            attempt.close()


def _start_attempt(target: Target[Any], configure_socket: Callable[[socket.socket], None]) -> socket.socket:
    with contextlib.ExitStack() as stack:
        attempt = stack.enter_context(socket.socket(target.family))
        attempt.setblocking(False)
        configure_socket(attempt)
        with contextlib.suppress(BlockingIOError):
            attempt.connect(target.address)
        stack.pop_all()
    return attempt
