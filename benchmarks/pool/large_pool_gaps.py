"""Measure the gaps in acks through a large model's snapshot, backup, join and crash, on three local servers.

    python -m benchmarks.pool.large_pool_gaps --job-directory job --threads 8 --rate 20

Prints the figures of `faults.ack_gaps` for each event, and then the servers' peak memory and CPU time.
The pool's data is in TMPDIR.
"""

import argparse
import collections
import json
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.faults.ack_gaps import measure_recovery
from benchmarks.pool.large_pool import follow_status, read_peak_gib, wait_until
from benchmarks.pool.pool_peaks import PoolPeaks
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.emulation.pool.processes import ProcessGroup, interrupt_on_termination
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient
from tests.support.etcd import EtcdCluster

_ROUND_COUNT = 8  # After each event.


def count_cpu_seconds(pool: LocalPool) -> float:
    servers = [psutil.Process(server.process.pid) for server in pool.servers if server.process]
    return sum(sum(process.cpu_times()[:2]) for server in servers for process in (server, *server.children()))


def run_events(pool: LocalPool, client: OperatorClient, results: dict[str, float]) -> list[tuple[str, float]]:
    """Return each event's name and start. Two servers must be training."""

    def wait_for_rounds(round_count: int = _ROUND_COUNT) -> None:
        version = client.get_version().version
        wait_until(pool, lambda: client.get_version().version >= version + round_count)

    wait_for_rounds()
    events, first, cpu_seconds = [("snapshot", time.time())], client.get_version(), count_cpu_seconds(pool)
    wait_for_rounds(pool.job.load_settings().pool.snapshot_interval_versions + _ROUND_COUNT)
    last, cpu_seconds = client.get_version(), count_cpu_seconds(pool) - cpu_seconds
    results["cpu_seconds_per_step"] = round(cpu_seconds / (last.step_count - first.step_count), 3)
    results["steps_per_round"] = round(
        (last.step_count - first.step_count) / (last.version - first.version), 1
    )

    events.append(("backup", time.time()))
    client.stream_body("/state", collections.deque(maxlen=0).extend)
    results["backup_seconds"] = round(time.time() - events[-1][1], 1)
    wait_for_rounds()

    events.append(("join", time.time()))
    pool.start_servers()
    client.wait_until_serving(len(pool.servers), timeout_seconds=600)
    results["join_seconds"] = round(time.time() - events[-1][1], 1)
    wait_for_rounds()
    results["peak_gib"] = read_peak_gib(pool)

    events.append(("crash", time.time()))
    pool.kill_server(0)
    wait_for_rounds()
    return events


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--threads", type=int, default=8, help="of each server")
    parser.add_argument("--devices", type=int, default=128)
    parser.add_argument("--rate", type=float, default=15, help="steps a second that the devices offer")
    arguments = parser.parse_args()

    interrupt_on_termination()
    job, peaks, results = JobDirectory(arguments.job_directory), PoolPeaks(), dict[str, float]()
    with (
        tempfile.TemporaryDirectory() as directory,
        EtcdCluster(Path(directory, "etcd")) as etcd,
        LocalPool(
            job,
            Path(directory),
            thread_count=arguments.threads,
            etcd_endpoints=etcd.endpoints,
            is_temporary=True,
        ) as pool,
        pool.create_client() as client,
    ):
        for index in range(2):
            pool.start_server(index)
        client.wait_until_serving(2, timeout_seconds=600)
        command = [*SPLITTUNE_COMMAND, "fleet", "--load-generator", f"--job-directory={job.path}"]
        command += [f"--devices={arguments.devices}", f"--rate={arguments.rate}", "--duration-seconds=3600"]
        command += [f"--output-directory={directory}/fleet", *(f"--url={url}" for url in pool.urls)]
        with ProcessGroup() as group, follow_status(pool, peaks, results):
            group.start_process(command, stdout=subprocess.DEVNULL)
            events = run_events(pool, client, results)
        for figures in measure_recovery(Path(directory, "fleet"), events):
            print(json.dumps(figures))
    stall_seconds = max(server["stall_seconds"] for server in peaks.by_server.values())
    print(json.dumps(results | {"stall_seconds": stall_seconds}))


if __name__ == "__main__":
    main()
