"""Options of the TCP connections between devices and servers. A system that lacks one ignores it."""

import contextlib
import socket
import struct
import sys
from typing import Any

_TCP_RTO_MIN_US = 45  # Since Linux 6.15.
_MIN_RETRANSMISSION_MICROSECONDS = 50_000  # Above the 40 ms by which Linux delays an acknowledgement.
_MAX_TICK_SECONDS = 0.01  # Of the kernel's clock.
_TCP_INFO = struct.Struct("2xB53xI")  # tcpi_retransmits and tcpi_last_ack_recv of Linux's `tcp_info`.


def shorten_retransmission_timeout(tcp_socket: socket.socket) -> None:
    """A lost response, or the lost end of an upload, otherwise adds at least 0.2 s (journal/1700).

    The connections that a listening socket accepts inherit the option.
    """
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _MIN_RETRANSMISSION_MICROSECONDS)


def is_peer_silent(tcp_socket: socket.socket, duration_seconds: float) -> bool:
    """Return whether the peer's kernel has acknowledged nothing for that long, despite a retransmission.

    The kernel's retransmission timeout follows the round trip, so a link that is only slow is not silent.
    """
    if sys.platform != "linux":
        return False
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    retransmission_count, silent_milliseconds = _TCP_INFO.unpack(info)
    return bool(retransmission_count and silent_milliseconds / 1000 + _MAX_TICK_SECONDS >= duration_seconds)


def delay_acknowledgements(transport: Any) -> None:
    """After a pause, Linux acknowledges every segment, which adds a third to a step's packets (journal/0380).

    The kernel resets the option whenever an acknowledgement times out, so each response sets it again.
    """
    with contextlib.suppress(AttributeError, OSError):  # The connection is closed, or this is not Linux.
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
