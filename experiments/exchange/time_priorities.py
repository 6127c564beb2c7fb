"""When the first block's updates and the last update of an exchange arrive, for several uplink windows.

    unshare --net python -m experiments.exchange.time_priorities --window-mib 0 2 3 4

Needs root. Each member is a process in its own network namespace, behind first-in, first-out queues that
limit both directions. One machine cannot carry every link at full speed, so rates are divided, and times
multiplied, by --slowdown; the printed times are divided by it again. A window of 0 ignores priorities.
"""

import argparse
import asyncio
import collections
import multiprocessing
import os
import statistics
import struct
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.pool.exchange import connect_member, run_commands
from splittune.common.secrets import create_secrets
from splittune.replication.adapters.transport import uplink
from splittune.replication.adapters.transport.network import TcpNetwork

HEADER = struct.Struct("<BI")
GRADIENT, UPDATE = range(2)
TILE_COUNT, FIRST_BLOCK_TILE_COUNT = 57, 12


async def run_member(arguments, rank, secrets, barrier, results):
    addresses = [f"192.0.2.{index + 1}:9000" for index in range(arguments.members)]
    tile = os.urandom(arguments.tile_bytes)
    gradient_counts, update_times = collections.Counter(), collections.defaultdict(asyncio.Future)

    def send_tile(owner, kind, index):
        if owner == rank:
            receive_tile(HEADER.pack(kind, index), tile)
        else:
            priority = index + TILE_COUNT * (kind == GRADIENT) if window_mib else 0
            network.send(addresses[owner], HEADER.pack(kind, index), tile, priority)

    def receive_tile(header, body):
        kind, index = HEADER.unpack(header)
        if kind == UPDATE:
            update_times[index].set_result(time.monotonic())
            return
        gradient_counts[index] += 1
        if gradient_counts[index] % arguments.members == 0:
            for offset in range(arguments.members):
                send_tile((rank + offset) % arguments.members, UPDATE, index)

    uplink.MAX_AGE_SECONDS *= arguments.slowdown
    uplink._POLL_INTERVAL_SECONDS *= arguments.slowdown
    async with TcpNetwork(listen_address=addresses[rank], secrets=secrets, job_id="exchange") as network:
        network.set_receiver(receive_tile)
        for trial in range(-1, arguments.trials):
            for window_mib in arguments.window_mib:
                uplink.WINDOW_BYTES = (window_mib or 1000) * 2**20
                await asyncio.to_thread(barrier.wait)
                start_time, start_cpu_seconds = time.monotonic(), time.thread_time()
                for index in range(TILE_COUNT):
                    ready_seconds = index / TILE_COUNT * arguments.release_seconds * arguments.slowdown
                    await asyncio.sleep(start_time + ready_seconds - time.monotonic())
                    send_tile(index % arguments.members, GRADIENT, index)
                times = [(await update_times[index]) - start_time for index in range(TILE_COUNT)]
                update_times.clear()
                cpu_seconds = (time.thread_time() - start_cpu_seconds) * arguments.slowdown
                if trial >= 0:
                    results.put((window_mib, max(times[:FIRST_BLOCK_TILE_COUNT]), max(times), cpu_seconds))
        await asyncio.to_thread(barrier.wait)


def run_process(arguments, rank, *shared):
    connect_member(arguments, rank, os.getppid())
    uvloop.run(run_member(arguments, rank, *shared))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--window-mib", type=float, nargs="+", default=[0, 3])
    parser.add_argument("--members", type=int, default=24)
    parser.add_argument("--tile-bytes", type=int, default=131_072)
    parser.add_argument("--link-mb-per-second", type=float, default=150)
    parser.add_argument(
        "--release-seconds", type=float, default=0.03, help="from the first gradient to the last"
    )
    parser.add_argument("--slowdown", type=float, default=8)
    parser.add_argument("--trials", type=int, default=3)
    arguments = parser.parse_args()
    run_commands("ip link add name switch mtu 60000 type bridge; ip link set switch up")
    barrier, results = multiprocessing.Barrier(arguments.members), multiprocessing.Queue()
    with tempfile.TemporaryDirectory() as directory:
        secrets = create_secrets(Path(directory, "secrets"))
        for rank in range(arguments.members):
            multiprocessing.Process(
                target=run_process, args=(arguments, rank, secrets, barrier, results), daemon=True
            ).start()
        row_count = arguments.members * arguments.trials * len(arguments.window_mib)
        rows = [results.get(timeout=120) for _ in range(row_count)]
    for window_mib in arguments.window_mib:
        columns = zip(*(row[1:] for row in rows if row[0] == window_mib), strict=True)
        first, last, cpu = (1e3 * statistics.median(column) / arguments.slowdown for column in columns)
        print(f"{window_mib=}: first block {first:.0f} ms, all tiles {last:.0f} ms, CPU {cpu:.1f} ms")


if __name__ == "__main__":
    main()
