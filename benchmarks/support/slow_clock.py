"""Runs a server whose clock is slower, so that a large pool has the CPU time of more cores than it gets.

python -m benchmarks.support.slow_clock SLOWDOWN serve ...
"""

import asyncio
import socket
import sys
import time

import uvloop

from splittune.cli import main as cli
from splittune.replication.adapters.transport import handshake, listener, sender, sockets


def slow_down_clock(slowdown: float) -> None:
    """Divide the monotonic clock, and stretch the timers and the peer connections' timeouts."""
    read_clock = time.monotonic

    class SlowLoop(uvloop.Loop):
        def time(self):
            return read_clock() / slowdown

        def call_later(self, delay, *arguments, context=None):
            return super().call_later(delay * slowdown, *arguments, context=context)

    def configure_connection(connection: socket.socket, user_timeout_seconds: float) -> None:
        sockets.configure_connection(connection, user_timeout_seconds * slowdown)
        option = socket.IPPROTO_TCP, socket.TCP_KEEPIDLE
        connection.setsockopt(*option, round(connection.getsockopt(*option) * slowdown))

    time.monotonic = lambda: read_clock() / slowdown
    uvloop.run = lambda main: asyncio.Runner(loop_factory=SlowLoop).run(main)
    handshake.HANDSHAKE_TIMEOUT_SECONDS *= slowdown
    listener.configure_connection = sender.configure_connection = configure_connection


if __name__ == "__main__":
    slow_down_clock(float(sys.argv.pop(1)))
    sys.exit(cli.main())
