"""A link with delay and loss inside a private network namespace, for kernels without `netem`.

A connection to REMOTE_HOST reaches the same port of this namespace, after a process has delayed each packet
and swapped its addresses. That swap leaves the checksums valid.
"""

import contextlib
import fcntl
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import time
from collections import deque
from collections.abc import Iterator, MutableSequence

REMOTE_HOST = "192.0.2.2"
_TUNSETIFF, _TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


@contextlib.contextmanager
def open_lossy_link(round_trip_seconds: float, loss_fraction: float) -> Iterator[MutableSequence[bool]]:
    """Yield an array by port; all packets to and from a port that is set are lost."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("run this under `unshare --map-root-user --net`")
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH", b"lossy", _TUN_WITHOUT_HEADER))
    for command in ("link set lo up", "address add 192.0.2.1/24 dev lossy", "link set lossy up qlen 10000"):
        subprocess.run(["ip", *command.split()], check=True)
    is_blocked = multiprocessing.RawArray("b", 1 << 16)
    process = multiprocessing.get_context("fork").Process(
        target=_relay_packets,
        args=(descriptor, round_trip_seconds / 2, loss_fraction, is_blocked),
        daemon=True,
    )
    process.start()
    try:
        yield is_blocked
    finally:
        process.kill()
        os.close(descriptor)


def _relay_packets(
    descriptor: int, delay_seconds: float, loss_fraction: float, is_blocked: MutableSequence[bool]
) -> None:
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        select.select([descriptor], [], [], max(packets[0][0] - time.monotonic(), 0) if packets else None)
        with contextlib.suppress(BlockingIOError):
            while packet := os.read(descriptor, 2048):
                ports = struct.unpack_from("!HH", packet, 20)
                if random.random() >= loss_fraction and not any(is_blocked[port] for port in ports):
                    swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                    packets.append((time.monotonic() + delay_seconds, swapped))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])
