"""The time that a lossy link adds to a step, for several socket options (journal/1700).

    unshare --map-root-user --net python -m experiments.front_end.time_uploads VARIANT ...

A variant is a comma-separated list of the names in CLIENT_OPTIONS and SERVER_OPTIONS, `delay_acks` and
`batch=MS`. Plain sockets stand in for TLS. The time excludes the server's REPLY_DELAY_SECONDS. The variants
run concurrently, and more than three saturate the link's process.
"""

import asyncio
import collections
import contextlib
import multiprocessing
import random
import select
import socket
import struct
import sys
import time

import numpy as np
import uvloop

from benchmarks.support.lossy_link import REMOTE_HOST, open_lossy_link

DEVICE_COUNT, STEP_COUNT, INTERVAL_SECONDS, REPLY_DELAY_SECONDS = 150, 10, 2.0, 0.5
TOKEN_BYTES, REPLY_BYTES = 1604, 500
SEGMENT_COUNTS = struct.Struct("136xII")  # tcpi_segs_out and tcpi_segs_in of `struct tcp_info`.
TCP, TCP_RTO_MIN_US, TCP_DELACK_MAX_US, TCP_THIN_LINEAR_TIMEOUTS = socket.IPPROTO_TCP, 45, 46, 16
CLIENT_OPTIONS = {
    "reno": (TCP, socket.TCP_CONGESTION, b"reno"),
    "cubic": (TCP, socket.TCP_CONGESTION, b"cubic"),
    "client_rto": (TCP, TCP_RTO_MIN_US, 50_000),
    "client_rto20": (TCP, TCP_RTO_MIN_US, 20_000),
    "client_thin": (TCP, TCP_THIN_LINEAR_TIMEOUTS, 1),
    "send_buffer": (socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 19),
}
SERVER_OPTIONS = {
    "server_rto": (TCP, TCP_RTO_MIN_US, 50_000),
    "server_rto20": (TCP, TCP_RTO_MIN_US, 20_000),
    "short_delay": (TCP, TCP_DELACK_MAX_US, 8_000),
    "receive_buffer": (socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 19),
}


def set_options(sock, options, names):
    sock.setsockopt(TCP, socket.TCP_NODELAY, 1)
    for name in options.keys() & names:
        sock.setsockopt(*options[name])


def serve_uploads(listener, names, results):
    batch_seconds = next((int(name[6:]) / 1000 for name in names if name.startswith("batch=")), 0.02)
    poller, connections, missing_bytes, read_count, totals = select.epoll(), {}, {}, 0, []
    replies = collections.deque()
    listener.setblocking(False)
    while len(totals) < DEVICE_COUNT:
        time.sleep(batch_seconds)
        with contextlib.suppress(BlockingIOError):
            while connection := listener.accept()[0]:
                connections[connection.fileno()] = connection
                poller.register(connection, select.EPOLLIN)
        while replies and replies[0][0] < time.monotonic() - REPLY_DELAY_SECONDS:
            upload_time, connection = replies.popleft()
            connection.send(struct.pack("dd", upload_time, time.monotonic()).ljust(REPLY_BYTES))
            if "delay_acks" in names:
                connection.setsockopt(TCP, socket.TCP_QUICKACK, 0)
        for descriptor, _ in poller.poll(0):
            if data := (connection := connections[descriptor]).recv(1 << 20):
                read_count += 1
                remaining = missing_bytes.get(descriptor) or int.from_bytes(data[:4], "little")
                missing_bytes[descriptor] = remaining - len(data)
                if not missing_bytes[descriptor]:
                    replies.append((time.monotonic(), connection))
            else:
                info = connection.getsockopt(TCP, socket.TCP_INFO, SEGMENT_COUNTS.size)
                totals.append(SEGMENT_COUNTS.unpack(info))
                connection.close()
    results.put(np.array([*np.sum(totals, 0), read_count]) / (DEVICE_COUNT * STEP_COUNT))


async def run_device(port, names):
    """Return the seconds of each upload and of each reply."""
    loop, durations = asyncio.get_running_loop(), []
    await asyncio.sleep(random.uniform(0, INTERVAL_SECONDS + REPLY_DELAY_SECONDS))
    with socket.socket() as connection:
        connection.setblocking(False)
        connection.setsockopt(TCP, socket.TCP_CONGESTION, b"bbr")
        set_options(connection, CLIENT_OPTIONS, names)
        await loop.sock_connect(connection, (REMOTE_HOST, port))
        for _ in range(STEP_COUNT):
            await asyncio.sleep(INTERVAL_SECONDS)
            size_bytes = 400 + TOKEN_BYTES * min(round(random.lognormvariate(3.286, 0.6)), 256)
            start_time = time.monotonic()
            await loop.sock_sendall(connection, size_bytes.to_bytes(size_bytes, "little"))
            upload_time, reply_time = struct.unpack_from("dd", await loop.sock_recv(connection, REPLY_BYTES))
            durations.append((upload_time - start_time, time.monotonic() - reply_time))
    return durations


async def measure_variant(variant):
    names, listener, results = variant.split(","), socket.socket(), multiprocessing.Queue()
    set_options(listener, SERVER_OPTIONS, names)
    listener.listen(DEVICE_COUNT)
    multiprocessing.Process(target=serve_uploads, args=(listener, names, results)).start()
    port = listener.getsockname()[1]
    durations = 1000 * np.array(await asyncio.gather(*(run_device(port, names) for _ in range(DEVICE_COUNT))))
    sent, received, reads = await asyncio.to_thread(results.get)
    totals = durations.sum(2)
    return (
        f"{variant:62} {sent=:4.1f} {received=:4.1f} {reads=:3.1f}; ms: first {np.median(totals[:, 0]):.0f}, "
        f"later p50, p90, p99 {np.quantile(totals[:, 2:], [0.5, 0.9, 0.99]).round()}, "
        f"mean {totals[:, 2:].mean():.0f}, reply p99 {np.quantile(durations[:, :, 1], 0.99):.0f}"
    )


async def measure_variants():
    print(*await asyncio.gather(*map(measure_variant, sys.argv[1:])), sep="\n")


if __name__ == "__main__":
    with open_lossy_link(0.04, 0.02):
        uvloop.run(measure_variants())
