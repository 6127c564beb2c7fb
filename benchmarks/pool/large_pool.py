"""Measure a local pool with a large model: peak memory, longest stall, downloads, and a restart.

    python -m benchmarks.pool.large_pool --job-directory job --servers 1 --threads 8 --devices 256

Once the load generator's devices train, the benchmark downloads a checkpoint,
a backup's state and the bundle. During the third snapshot, when the log is longest, it kills the first
server with SIGKILL, starts it again, and waits for the next ack. The pool's data is in TMPDIR.

Memory includes the front end. The exit code is 1 if it or the log exceeds what `prepare` states.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from benchmarks.pool.pool_peaks import POLL_SECONDS, PoolPeaks
from splittune.common.durability import evict_cached_pages
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.emulation.pool.processes import ProcessGroup, interrupt_on_termination
from splittune.job.bundle import BUNDLE_FILE_NAMES
from splittune.job.server_cost import estimate_server_cost
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient, OperatorUnavailableError
from splittune.protocol.connection import PoolConnection

_RANGE_BYTES = 1 << 24


def list_log_files(pool: LocalPool) -> list[Path]:
    directory = pool.servers[0].data_directory
    return [*directory.glob("round-*"), *directory.glob("snapshot-*")]


@contextlib.contextmanager
def follow_status(pool: LocalPool, peaks: PoolPeaks, results: dict[str, float]) -> Iterator[None]:
    def poll_status() -> None:
        with OperatorClient(pool.urls, pool.operator_credential, timeout_seconds=5) as client:
            while not stop.wait(POLL_SECONDS):
                peaks.poll_status(client)
                with contextlib.suppress(FileNotFoundError):
                    log_gb = sum(path.stat().st_size for path in list_log_files(pool)) / 1e9
                    results["peak_log_gb"] = max(results.get("peak_log_gb", 0), round(log_gb, 1))
                loads.append(os.getloadavg()[0])

    stop, thread, loads = threading.Event(), threading.Thread(target=poll_status), []
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
    results.update(min_load_average=round(min(loads)), max_load_average=round(max(loads)))


def wait_until(pool: LocalPool, condition: Callable[[], bool]) -> None:
    while True:
        pool.check_servers()
        with contextlib.suppress(OperatorUnavailableError):
            if condition():
                return
        time.sleep(0.2)


def read_peak_gib(pool: LocalPool) -> float:
    """Return the largest sum of the peaks of a server and its child processes."""

    def read_peak_kib(process: psutil.Process) -> int:
        own_kib = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0])
        return own_kib + sum(map(read_peak_kib, process.children()))

    processes = [psutil.Process(server.get_process().pid) for server in pool.servers]
    return round(max(map(read_peak_kib, processes)) / 2**20, 2)


def download_bundle(pool: LocalPool) -> None:
    with contextlib.closing(PoolConnection(pool.urls, pool.secrets.issue_credential("reader"))) as connection:
        for name in BUNDLE_FILE_NAMES:
            for start in range(0, (pool.job.bundle_directory / name).stat().st_size, _RANGE_BYTES):
                headers = {"Range": f"bytes={start}-{start + _RANGE_BYTES - 1}"}
                connection.send_request("GET", f"/v1/bundle/{name}", timeout_seconds=60, headers=headers)


def measure_pool(pool: LocalPool, client: OperatorClient, arguments: argparse.Namespace) -> dict[str, float]:
    results: dict[str, float] = {}
    device_count = arguments.devices

    @contextlib.contextmanager
    def measure_seconds(name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        results[f"{name}_seconds"] = round(time.monotonic() - start_time, 1)
        print(json.dumps(results), flush=True)

    def is_log_longest() -> bool:
        figures = client.get_status().servers[0].figures
        # The first snapshot has no average, and a restart replays the rounds on the base weights instead.
        if figures is None or figures.snapshot_version <= snapshot_interval:
            return False
        results["replayed_round_count"] = figures.version - figures.snapshot_version
        return results["replayed_round_count"] > snapshot_interval

    snapshot_interval, peaks = pool.job.load_settings().pool.snapshot_interval_versions, PoolPeaks()
    with measure_seconds("start"):
        pool.start_servers()
        client.wait_until_serving(len(pool.servers), timeout_seconds=600)
    command = [*SPLITTUNE_COMMAND, "fleet", "--load-generator", f"--job-directory={pool.job.path}"]
    command += [f"--devices={device_count}", f"--rate={arguments.rate}", "--duration-seconds=3600"]
    command += [f"--output-directory={pool.directory}/fleet"]
    with ProcessGroup() as group, follow_status(pool, peaks, results):
        group.start_process([*command, *(f"--url={url}" for url in pool.urls)], stdout=subprocess.DEVNULL)
        wait_until(pool, lambda: client.get_version().step_count > device_count)
        for name, path in (("checkpoint", "/checkpoint?weights=average"), ("backup", "/state")):
            with measure_seconds(name):
                client.stream_body(path, collections.deque(maxlen=0).extend)
        with measure_seconds("bundle"):
            download_bundle(pool)
        wait_until(pool, is_log_longest)
        results["peak_gib"] = read_peak_gib(pool)
        for path in list_log_files(pool) if arguments.evict_log else ():
            evict_cached_pages(path)
        with measure_seconds("kill_to_ack"):
            pool.kill_server(0)
            pool.start_server(0)
            pool.wait_until_ready()
            step_count = client.get_version().step_count
            wait_until(pool, lambda: client.get_version().step_count > step_count)
        version = client.get_version().version
        wait_until(pool, lambda: client.get_version().version > version + 3)
        results["peak_gib_after_restart"] = read_peak_gib(pool)
    stall_seconds = max(server["stall_seconds"] for server in peaks.by_server.values())
    return results | {"stall_seconds": stall_seconds, "epoch": client.get_status().epoch}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--threads", type=int, default=8, help="of each server")
    parser.add_argument("--devices", type=int, default=256)
    parser.add_argument("--rate", type=float, default=10, help="steps a second that the devices offer")
    parser.add_argument("--etcd", action="append", default=[], metavar="URL", help="default: a SQLite file")
    parser.add_argument(
        "--evict-log", action="store_true", help="restart without the page cache, as a small machine does"
    )
    arguments = parser.parse_args()

    interrupt_on_termination()
    job = JobDirectory(arguments.job_directory)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalPool(
            job,
            Path(directory),
            server_count=arguments.servers,
            thread_count=arguments.threads,
            etcd_endpoints=arguments.etcd,
            is_temporary=True,
        ) as pool,
        pool.create_client() as client,
    ):
        results = measure_pool(pool, client, arguments)
    print(json.dumps(results))
    cost = estimate_server_cost(job.load_settings(), arguments.threads)
    peak_bytes = 2**30 * max(results["peak_gib"], results["peak_gib_after_restart"])
    max_log_bytes = cost.get_log_bytes(arguments.servers) + cost.spare_log_bytes
    return int(peak_bytes > cost.max_memory_bytes or 1e9 * results["peak_log_gb"] > max_log_bytes)


if __name__ == "__main__":
    sys.exit(main())
