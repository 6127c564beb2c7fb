"""Packets, reads and latency of uploads on a lossy link, for several socket options (journal/0380).

    unshare --map-root-user --net python -m experiments.front_end.count_packets

Plain sockets stand in for TLS. The server reads every 20 ms, as a loaded front end does.
"""

import asyncio
import itertools
import multiprocessing
import random
import select
import socket
import struct
import time

import numpy as np

from benchmarks.lossy_link import REMOTE_HOST, open_lossy_link

DEVICE_COUNT, STEP_COUNT, INTERVAL_SECONDS = 100, 12, 1.2
SEGMENT_COUNTS = struct.Struct("136xII")  # tcpi_segs_out and tcpi_segs_in of `struct tcp_info`.


def serve_uploads(listener, is_quick_ack_off, results):
    poller, connections, missing_bytes, read_count, totals = select.epoll(), {}, {}, 0, []
    poller.register(listener, select.EPOLLIN)
    while len(totals) < DEVICE_COUNT:
        time.sleep(0.02)
        for descriptor, _ in poller.poll(0):
            if descriptor == listener.fileno():
                connection, _ = listener.accept()
                connections[connection.fileno()] = connection
                poller.register(connection, select.EPOLLIN)
            elif data := (connection := connections[descriptor]).recv(1 << 20):
                read_count += 1
                remaining = missing_bytes.get(descriptor) or int.from_bytes(data[:4], "little")
                missing_bytes[descriptor] = remaining - len(data)
                if not missing_bytes[descriptor]:
                    connection.send(b"a")
            else:
                info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, SEGMENT_COUNTS.size)
                totals.append(SEGMENT_COUNTS.unpack(info))
                connection.close()
                continue
            if is_quick_ack_off:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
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
            await loop.sock_recv(connection, 1)
            latencies.append(loop.time() - start_time)
            await asyncio.sleep(INTERVAL_SECONDS)
    return latencies


async def measure_variant(congestion_control, buffer_bytes, is_quick_ack_off):
    listener, results = socket.socket(), multiprocessing.Queue()
    if buffer_bytes:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
    listener.listen(DEVICE_COUNT)
    multiprocessing.Process(target=serve_uploads, args=(listener, is_quick_ack_off, results)).start()
    port = listener.getsockname()[1]
    latencies = await asyncio.gather(*(run_device(port, congestion_control) for _ in range(DEVICE_COUNT)))
    sent, received, reads = await asyncio.to_thread(results.get)
    print(
        f"{congestion_control:5} {buffer_bytes=:6} {is_quick_ack_off=:d}: {sent=:4.1f} {received=:4.1f} "
        f"{reads=:3.1f}, p50, p90 and p99 {np.quantile(latencies, [0.5, 0.9, 0.99]).round(2)} s"
    )


async def measure_variants():
    variants = itertools.product(["bbr", "cubic"], [0, 1 << 15, 1 << 16], [False, True])
    await asyncio.gather(*itertools.starmap(measure_variant, variants))


if __name__ == "__main__":
    with open_lossy_link(0.04, 0.02):
        asyncio.run(measure_variants())
