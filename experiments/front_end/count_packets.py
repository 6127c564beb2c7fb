"""Packets, reads and latency of uploads on a lossy link, for several socket options (journal/0380).

    unshare --map-root-user --net python -m experiments.front_end.count_packets

Plain sockets stand in for TLS. The latency ends when the server has read an upload.
The server reads in batches, as a loaded front end does.
"""

import asyncio
import collections
import contextlib
import itertools
import multiprocessing
import random
import select
import socket
import struct
import time

import numpy as np

from benchmarks.support.lossy_link import REMOTE_HOST, open_lossy_link

DEVICE_COUNT, STEP_COUNT, INTERVAL_SECONDS = 100, 12, 1.2
REPLY_DELAY_SECONDS = 0.5  # After a prompt reply, Linux delays the next acknowledgements by itself.
SEGMENT_COUNTS = struct.Struct("136xII")  # tcpi_segs_out and tcpi_segs_in of `struct tcp_info`.


def serve_uploads(listener, batch_seconds, is_quick_ack_off, results):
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
            connection.send(struct.pack("d", upload_time))
            if is_quick_ack_off:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        for descriptor, _ in poller.poll(0):
            if data := (connection := connections[descriptor]).recv(1 << 20):
                read_count += 1
                remaining = missing_bytes.get(descriptor) or int.from_bytes(data[:4], "little")
                missing_bytes[descriptor] = remaining - len(data)
                if not missing_bytes[descriptor]:
                    replies.append((time.monotonic(), connection))
            else:
                info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, SEGMENT_COUNTS.size)
                totals.append(SEGMENT_COUNTS.unpack(info))
                connection.close()
    results.put(np.array([*np.sum(totals, 0), read_count]) / (DEVICE_COUNT * STEP_COUNT))


async def run_device(port, congestion_control):
    loop, latencies = asyncio.get_running_loop(), []
    await asyncio.sleep(random.uniform(0, 3 * INTERVAL_SECONDS))
    with socket.socket() as connection:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await loop.sock_connect(connection, (REMOTE_HOST, port))
        for _ in range(STEP_COUNT):
            size_bytes = 400 + 1088 * min(round(random.lognormvariate(3.286, 0.6)), 256)
            start_time = loop.time()
            await loop.sock_sendall(connection, size_bytes.to_bytes(size_bytes, "little"))
            latencies.append(struct.unpack("d", await loop.sock_recv(connection, 8))[0] - start_time)
            await asyncio.sleep(INTERVAL_SECONDS)
    return latencies


async def measure_variant(congestion_control, batch_seconds, buffer_bytes, is_quick_ack_off):
    listener, results = socket.socket(), multiprocessing.Queue()
    if buffer_bytes:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
    listener.listen(DEVICE_COUNT)
    multiprocessing.Process(
        target=serve_uploads, args=(listener, batch_seconds, is_quick_ack_off, results)
    ).start()
    port = listener.getsockname()[1]
    latencies = await asyncio.gather(*(run_device(port, congestion_control) for _ in range(DEVICE_COUNT)))
    sent, received, reads = await asyncio.to_thread(results.get)
    print(
        f"{congestion_control:5} {batch_seconds=} {buffer_bytes=:6} {is_quick_ack_off=:d}: {sent=:4.1f} "
        f"{received=:4.1f} {reads=:3.1f}, "
        f"p50, p90 and p99 {np.quantile(latencies, [0.5, 0.9, 0.99]).round(2)} s"
    )


async def measure_variants():
    variants = itertools.product(["bbr", "cubic"], [0.02, 0.1], [0, 1 << 19], [False, True])
    await asyncio.gather(*itertools.starmap(measure_variant, variants))


if __name__ == "__main__":
    with open_lossy_link(0.04, 0.02):
        asyncio.run(measure_variants())
