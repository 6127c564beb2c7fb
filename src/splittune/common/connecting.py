"""Opens a TCP connection by racing staggered attempts.

The kernel repeats a lost SYN only after 1 s or more, and a machine without power never answers, so further
attempts start at short intervals. Earlier ones stay open, because a round trip may exceed the interval.
"""

import contextlib
import os
import selectors
import socket
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, Generic, NamedTuple, TypeVar

_MAX_OPEN_ATTEMPT_COUNT = 10
_Label = TypeVar("_Label")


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
    label: _Label, host: str, port: int, *, is_fallback: bool = False
) -> list[Target[_Label]]:
    addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return [Target(label, family, address, is_fallback) for family, _, _, _, address in addresses]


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
