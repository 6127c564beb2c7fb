"""Measure the gaps in acks through a large model's snapshot, backup, join, stop and crash, on local servers.

    python -m benchmarks.pool.large_pool_gaps --job-directory job --threads 8 --devices 16 --rate 2

The pool starts without its last server. Prints the figures of `faults.ack_gaps` for each event, the servers'
peak memory and CPU time, and the result of `verify`. The pool's data is in TMPDIR.
"""

import argparse
import collections
import json
import subprocess
import time
from pathlib import Path

import psutil

from benchmarks.faults.ack_gaps import measure_recovery
from benchmarks.pool.large_pool import follow_status, read_peak_gib, wait_until
from benchmarks.pool.pool_peaks import PoolPeaks
from benchmarks.support.loaded_pool import add_load_arguments, build_fleet_command, open_pool
from splittune.emulation.pool.local_pool import LocalPool
from splittune.emulation.pool.processes import ProcessGroup, interrupt_on_termination
from splittune.operations.client import OperatorClient
from splittune.operations.verification.verifier import verify_run

_ROUND_COUNT = 8  # After each event.


def count_cpu_seconds(pool: LocalPool) -> float:
    servers = [psutil.Process(server.process.pid) for server in pool.servers if server.process]
    return sum(sum(process.cpu_times()[:2]) for server in servers for process in (server, *server.children()))


def run_events(pool: LocalPool, client: OperatorClient, results: dict[str, float]) -> list[tuple[str, float]]:
    """Return each event's name and start. All servers but the last must be serving."""
    events = []

    def start_event(name: str) -> None:
        version = client.get_version().version
        wait_until(pool, lambda: client.get_version().version >= version + _ROUND_COUNT)
        events.append((name, time.time()))
        print(json.dumps({"event": name, "time": events[-1][1]} | results), flush=True)

    def record_duration() -> None:
        results[f"{events[-1][0]}_seconds"] = round(time.time() - events[-1][1], 1)

    def join_pool(name: str) -> None:
        start_event(name)
        pool.start_servers()
        client.wait_until_serving(len(pool.servers), timeout_seconds=600)
        record_duration()

    def list_snapshots() -> set[Path]:
        return {path for server in pool.servers for path in server.data_directory.glob("snapshot-*")}

    join_pool("join")

    start_event("steady")
    first, cpu_seconds, snapshots = client.get_version(), count_cpu_seconds(pool), list_snapshots()
    wait_until(pool, lambda: bool(list_snapshots() - snapshots))
    events.append(("snapshot", time.time()))

    start_event("backup")
    last, cpu_seconds = client.get_version(), count_cpu_seconds(pool) - cpu_seconds
    step_count = last.step_count - first.step_count
    results["cpu_seconds_per_step"] = round(cpu_seconds / step_count, 3)
    results["steps_per_round"] = round(step_count / (last.version - first.version), 1)
    client.stream_body("/state", collections.deque(maxlen=0).extend)
    record_duration()

    start_event("crash")
    results["peak_gib"] = read_peak_gib(pool)
    pool.kill_server(0)
    join_pool("restart")

    start_event("stop")
    results["peak_gib"] = max(results["peak_gib"], read_peak_gib(pool))
    pool.stop_server(1, timeout_seconds=600)
    record_duration()
    start_event("end")
    return events[:-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    arguments = parser.parse_args()

    interrupt_on_termination()
    peaks, results = PoolPeaks(), dict[str, float]()
    with open_pool(arguments) as (directory, _, pool), pool.create_client() as client:
        for index in range(len(pool.servers) - 1):
            pool.start_server(index)
        client.wait_until_serving(len(pool.servers) - 1, timeout_seconds=600)
        with ProcessGroup() as group, follow_status(pool, peaks, results):
            command = build_fleet_command(arguments, pool, directory, duration_seconds=3600)
            group.start_process(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            events = run_events(pool, client, results)
        for figures in measure_recovery(directory, events):
            print(json.dumps(figures))
        stall_seconds = max(server["stall_seconds"] for server in peaks.by_server.values())
        print(json.dumps(results | {"stall_seconds": stall_seconds}))
        print(verify_run(directory, pool.job.path, client=client).format_text())


if __name__ == "__main__":
    main()
