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
from dataclasses import dataclass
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


@dataclass(slots=True)
class _Usage:
    """One connection's part of the window."""

    connection: socket.socket
    size_bytes: int = 0


def _count_unacknowledged_bytes(connection: socket.socket) -> int:
    try:
        return int.from_bytes(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    except (OSError, ValueError):  # The connection is closed, or the system is not Linux.
        return 0


class Uplink:
    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], Demand]] = {}
        self._recent_writes = deque[tuple[float, int, _Usage]]()  # With time and size, oldest first.
        self._usages: dict[socket.socket, _Usage] = {}
        self._used_bytes = 0
        self._task: asyncio.Task[None] | None = None

    def is_free(self, size_bytes: int) -> bool:
        """Return whether a write of size_bytes needs no turn: it fits the window, and overtakes no other."""
        self._expire_writes()
        return not self._waiters and self._used_bytes + size_bytes <= WINDOW_BYTES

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
        if (usage := self._usages.get(connection)) is None:
            usage = self._usages[connection] = _Usage(connection)
        usage.size_bytes += size_bytes
        self._used_bytes += size_bytes
        self._recent_writes.append((time.monotonic(), size_bytes, usage))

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
        self._expire_writes()
        free_bytes = WINDOW_BYTES - self._used_bytes
        for usage in list(self._usages.values()):
            if free_bytes > demanded_bytes:  # Each further connection would cost a system call.
                break
            unacknowledged_bytes = _count_unacknowledged_bytes(usage.connection)
            free_bytes += max(usage.size_bytes - unacknowledged_bytes, 0)
            if not unacknowledged_bytes:
                self._release_bytes(usage, usage.size_bytes)
        return free_bytes

    def _expire_writes(self) -> None:
        oldest_time, writes = time.monotonic() - MAX_AGE_SECONDS, self._recent_writes
        while writes and writes[0][0] < oldest_time:
            _, size_bytes, usage = writes.popleft()
            if usage.size_bytes:  # Otherwise all its writes were acknowledged.
                self._release_bytes(usage, size_bytes)

    def _release_bytes(self, usage: _Usage, size_bytes: int) -> None:
        usage.size_bytes -= size_bytes
        self._used_bytes -= size_bytes
        if not usage.size_bytes:
            del self._usages[usage.connection]
