"""Measure a local pool with a large model: peak memory, longest stall, downloads, and a restart.

    python benchmarks/large_pool.py --job-directory job --servers 1 --threads 8 --devices 256

Once the load generator's devices train, the benchmark downloads a checkpoint,
a backup's state and the bundle. Just before the next snapshot, when the log is longest, it kills the first
server with SIGKILL, starts it again, and waits for the next ack. The pool's data is in TMPDIR.
"""

import argparse
import collections
import contextlib
import json
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from pool_peaks import POLL_SECONDS, PoolPeaks

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.emulation.pool.processes import ProcessGroup, interrupt_on_termination
from splittune.job.bundle import list_file_names
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient, OperatorUnavailableError
from splittune.protocol.connection import PoolConnection

_RANGE_BYTES = 1 << 24


@contextlib.contextmanager
def follow_status(pool: LocalPool, peaks: PoolPeaks) -> Iterator[None]:
    def poll_status() -> None:
        with OperatorClient(pool.urls, pool.operator_credential, timeout_seconds=5) as client:
            while not stop.wait(POLL_SECONDS):
                peaks.poll_status(client)

    stop, thread = threading.Event(), threading.Thread(target=poll_status)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def wait_until(pool: LocalPool, condition: Callable[[], bool]) -> None:
    while True:
        pool.check_servers()
        with contextlib.suppress(OperatorUnavailableError):
            if condition():
                return
        time.sleep(0.2)


def read_peak_gib(pool: LocalPool) -> float:
    statuses = [Path(f"/proc/{server.get_process().pid}/status").read_text() for server in pool.servers]
    return round(max(int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) for status in statuses) / 2**20, 2)


def download_bundle(pool: LocalPool) -> None:
    with contextlib.closing(PoolConnection(pool.urls, pool.secrets.issue_credential("reader"))) as connection:
        for name in list_file_names(pool.job.bundle_directory):
            for start in range(0, (pool.job.bundle_directory / name).stat().st_size, _RANGE_BYTES):
                headers = {"Range": f"bytes={start}-{start + _RANGE_BYTES - 1}"}
                connection.send_request("GET", f"/v1/bundle/{name}", timeout_seconds=60, headers=headers)


def measure_pool(
    pool: LocalPool, client: OperatorClient, device_count: int, rate: float
) -> dict[str, object]:
    results: dict[str, object] = {}

    @contextlib.contextmanager
    def measure_seconds(name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        results[f"{name}_seconds"] = round(time.monotonic() - start_time, 1)
        print(json.dumps(results), flush=True)

    def is_log_longest() -> bool:
        figures = client.get_status().servers[0].figures
        return figures is not None and figures.version - figures.snapshot_version >= snapshot_interval - 1

    snapshot_interval, peaks = pool.job.load_settings().pool.snapshot_interval_versions, PoolPeaks()
    with measure_seconds("start"):
        pool.start_servers()
        client.wait_until_serving(len(pool.servers), timeout_seconds=600)
    command = [*SPLITTUNE_COMMAND, "fleet", "--load-generator", f"--job-directory={pool.job.path}"]
    command += [f"--devices={device_count}", f"--rate={rate}", "--duration-seconds=3600"]
    command += [f"--output-directory={pool.directory}/fleet"]
    with ProcessGroup() as group, follow_status(pool, peaks):
        group.start_process([*command, *(f"--url={url}" for url in pool.urls)], stdout=subprocess.DEVNULL)
        wait_until(pool, lambda: client.get_version().step_count > device_count)
        for name, path in (("checkpoint", "/checkpoint?weights=average"), ("backup", "/state")):
            with measure_seconds(name):
                client.stream_body(path, collections.deque(maxlen=0).extend)
        with measure_seconds("bundle"):
            download_bundle(pool)
        wait_until(pool, is_log_longest)
        results["peak_gib"] = read_peak_gib(pool)
        with measure_seconds("kill_to_ack"):
            pool.kill_server(0)
            pool.start_server(0)
            pool.wait_until_ready()
            step_count = client.get_version().step_count
            wait_until(pool, lambda: client.get_version().step_count > step_count)
        version = client.get_version().version
        wait_until(pool, lambda: client.get_version().version > version + 2)
        results["peak_gib_after_restart"] = read_peak_gib(pool)
    return results | {"servers": peaks.by_server, "epoch": client.get_status().epoch}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--threads", type=int, default=8, help="of each server")
    parser.add_argument("--devices", type=int, default=256)
    parser.add_argument("--rate", type=float, default=10, help="steps a second that the devices offer")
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
            is_temporary=True,
        ) as pool,
        pool.create_client() as client,
    ):
        print(json.dumps(measure_pool(pool, client, arguments.devices, arguments.rate)))


if __name__ == "__main__":
    main()
