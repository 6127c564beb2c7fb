"""Orders the bulk messages of one server across all its peers.

Bytes that the kernel has sent wait in first-in, first-out queues, and the congestion windows of many peers
together hold a whole round. So a connection writes only in its turn, and turns are granted, most urgent
first, only while few bytes are unacknowledged (journal/0310).
"""

import asyncio
import fcntl
import socket
import sys
import termios
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

# An urgent message waits behind at most this much: 21 ms at 150 MB/s. A smaller window leaves links idle.
WINDOW_BYTES = 3 << 20
# Bytes leave the window at this age, so a slow, distant or dead peer cannot keep it from the others.
MAX_AGE_SECONDS = 0.04
_POLL_INTERVAL_SECONDS = 0.004  # The kernel signals no acknowledgement.


class Demand(NamedTuple):
    """A connection's next write. Tuples order as their turns do."""

    priority: int
    queued_at_seconds: float
    size_bytes: int


class _Write(NamedTuple):
    time: float
    size_bytes: int


def _count_unacknowledged_bytes(connection: socket.socket) -> int:
    try:
        return int.from_bytes(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    except (OSError, ValueError):  # The connection is closed, or the system is not Linux.
        return 0


class Uplink:
    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], Demand]] = {}
        self._recent_writes: dict[socket.socket, deque[_Write]] = {}  # Oldest first.
        self._task: asyncio.Task[None] | None = None

    async def wait_for_turn(self, get_demand: Callable[[], Demand]) -> None:
        """Return when the caller may write. The result of get_demand may change during the wait."""
        turn = asyncio.get_running_loop().create_future()
        self._waiters[turn] = get_demand
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._grant_turns())
        try:
            await turn
        finally:
            del self._waiters[turn]

    def record_write(self, connection: socket.socket, size_bytes: int) -> None:
        self._recent_writes.setdefault(connection, deque()).append(_Write(time.monotonic(), size_bytes))

    async def _grant_turns(self) -> None:
        while self._waiters:
            demands = {turn: get_demand() for turn, get_demand in self._waiters.items() if not turn.done()}
            free_bytes = self._count_free_bytes(sum(demand.size_bytes for demand in demands.values()))
            for turn in sorted(demands, key=demands.__getitem__):
                if free_bytes > 0:
                    free_bytes -= demands[turn].size_bytes
                    turn.set_result(None)
            # The granted connections write, and ask for their next turns, before this task continues.
            await asyncio.sleep(0 if free_bytes > 0 else _POLL_INTERVAL_SECONDS)

    def _count_free_bytes(self, demanded_bytes: int) -> int:
        """Return the free part of the window, or a lower bound of it that exceeds demanded_bytes."""
        oldest_time, sizes_bytes = time.monotonic() - MAX_AGE_SECONDS, {}
        for connection, writes in list(self._recent_writes.items()):
            while writes and writes[0].time < oldest_time:
                writes.popleft()
            if writes:
                sizes_bytes[connection] = sum(write.size_bytes for write in writes)
            else:
                del self._recent_writes[connection]
        free_bytes = WINDOW_BYTES - sum(sizes_bytes.values())
        for connection, size_bytes in sizes_bytes.items():
            if free_bytes > demanded_bytes:  # Each further connection would cost a system call.
                break
            if not (unacknowledged_bytes := _count_unacknowledged_bytes(connection)):
                del self._recent_writes[connection]
            free_bytes += max(size_bytes - unacknowledged_bytes, 0)
        return free_bytes
