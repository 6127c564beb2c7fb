"""Measure how a pool of many small servers forms, what it costs while idle, and what a large join costs.

    unshare --map-root-user --net python -m benchmarks.pool.member_scaling --servers 96
    python -m benchmarks.pool.member_scaling --servers 24 --joining-servers 24 --rate 20

The bytes are those of the whole loopback interface, so they need a network namespace of their own.
With --slowdown, the idle costs are per second of the servers' clocks; all durations stay real.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import psutil

from benchmarks.faults.ack_gaps import measure_recovery
from benchmarks.support import slow_clock
from benchmarks.support.loaded_pool import LoadedPool, add_load_arguments, open_pool, start_loaded_pool

_SETTLE_SECONDS = 10.0


def count_cpu_seconds(process_ids: Iterable[int]) -> np.ndarray:
    return np.array([sum(psutil.Process(process_id).cpu_times()[:2]) for process_id in process_ids])


def count_socket_bytes(process_ids: Iterable[int]) -> int:
    """Return the payload that the processes have sent on their open TCP connections."""
    output = subprocess.run(["ss", "-tipHO"], capture_output=True, text=True, check=True).stdout
    sizes = re.findall(r"pid=(\d+),.*?bytes_acked:(\d+)", output)
    process_ids = set(process_ids)
    return sum(int(size) for process_id, size in sizes if int(process_id) in process_ids)


def read_last_epoch(log_path: Path) -> int:
    return max(map(int, re.findall(r"epoch (\d+) starts", log_path.read_text())))


def measure_idle_pool(arguments: argparse.Namespace) -> dict[str, object]:
    with open_pool(arguments) as (_, etcd, pool):
        start_time, slowdown = time.monotonic(), arguments.slowdown
        for index, server in enumerate(pool.servers):
            if slowdown != 1:
                server.launcher = sys.executable, "-m", slow_clock.__name__, str(slowdown)
            pool.start_server(index)
        pool.wait_until_ready(arguments.timeout_seconds)
        start_seconds, epoch = time.monotonic() - start_time, read_last_epoch(pool.servers[0].log_path)
        server_ids = [server.get_process().pid for server in pool.servers]
        front_end_ids = [child.pid for key in server_ids for child in psutil.Process(key).children()]
        start_cpu_seconds = count_cpu_seconds(server_ids + front_end_ids).sum()
        print(f"all serve after {start_seconds:.1f} s and {start_cpu_seconds:.0f} CPU seconds", flush=True)
        time.sleep(_SETTLE_SECONDS)
        etcd_ids = [member.pid for member in etcd.members]

        def read_counters() -> np.ndarray:
            loopback_bytes = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
            etcd_counters = count_cpu_seconds(etcd_ids).sum(), count_socket_bytes(etcd_ids)
            return np.array(
                [time.monotonic(), loopback_bytes, *etcd_counters, *count_cpu_seconds(server_ids)]
            )

        first_counters = read_counters()
        time.sleep(arguments.idle_seconds)
        seconds, *differences = read_counters() - first_counters
        loopback_bytes, etcd_cores, etcd_bytes, *server_cores = np.array(differences) / seconds * slowdown
        return {
            "start_seconds": round(start_seconds, 1),
            "start_cpu_seconds": round(start_cpu_seconds),
            "epoch_count": epoch,
            "later_epoch_count": read_last_epoch(pool.servers[0].log_path) - epoch,
            "mean_server_cores": round(float(np.mean(server_cores)), 4),
            "max_server_cores": round(max(server_cores), 4),
            "loopback_bytes_per_server_second": round(loopback_bytes / arguments.servers),
            "etcd_cores_per_server": round(etcd_cores / arguments.servers, 5),
            "etcd_bytes_per_server_second": round(etcd_bytes / arguments.servers),
        }


def measure_join(run: LoadedPool, arguments: argparse.Namespace) -> dict[str, object]:
    time.sleep(_SETTLE_SECONDS)
    start_time, epoch = time.time(), read_last_epoch(run.pool.servers[0].log_path)
    for _ in range(arguments.joining_servers):
        run.pool.start_server(run.pool.add_server())
    run.pool.wait_until_ready(arguments.timeout_seconds)
    join_seconds = time.time() - start_time
    time.sleep(_SETTLE_SECONDS)
    return measure_recovery(run.directory, [("join", start_time)])[-1] | {
        "join_seconds": round(join_seconds, 1),
        "epoch_count": read_last_epoch(run.pool.servers[0].log_path) - epoch,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser)
    parser.add_argument("--joining-servers", type=int, default=0, help="start them under load")
    parser.add_argument("--idle-seconds", type=float, default=15.0)
    parser.add_argument("--timeout-seconds", type=float, default=150.0, help="until all servers serve")
    parser.add_argument("--slowdown", type=float, default=1.0, help="of an idle pool's clocks")
    parser.set_defaults(servers=24, devices=60, rate=20.0, load_generator=True, etcd_cores=1)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Otherwise each server starts a thread for every core.
    if not psutil.net_if_stats()["lo"].isup:  # As in a new namespace.
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if arguments.joining_servers:
        with start_loaded_pool(arguments, duration_seconds=600) as run:
            result = measure_join(run, arguments)
    else:
        result = measure_idle_pool(arguments)
    print(json.dumps({"server_count": arguments.servers} | result))


if __name__ == "__main__":
    main()
