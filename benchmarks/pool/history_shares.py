"""Measures how real servers divide a step history that each of them holds in full, as after an upgrade.

python -m benchmarks.pool.history_shares --servers 8 --segments 16

Prints each server's bytes, the scrubber's rate, the rate of reading the history through one server, and the
time to restore the copies of a destroyed server. The records are synthetic, and the pool is idle.
"""

import argparse
import asyncio
import contextlib
import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from splittune.cli.main import main as run_splittune
from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.protocol.stored_steps import StoredSteps
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.formats import history_files
from splittune.replication.formats.history_coverage import HistoryCoverage
from splittune.replication.state.ledger import Ledger
from tests.support.history import use_small_segments

ROW_SIZE_BYTES = STEP_RECORD_DTYPE.itemsize + 8
STEPS_PER_DAY = 3000 * 86_400


def resize_segments(record_count: int) -> contextlib.AbstractContextManager:
    is_default = record_count == history_files.SEGMENT_RECORD_COUNT
    return contextlib.nullcontext() if is_default else use_small_segments(record_count)


def run_server(record_count: int, step_count: int) -> int:
    """Run `splittune serve` with a ledger that starts at step_count."""
    initialize_ledger = Ledger.__init__

    def initialize_with_steps(ledger, *arguments):
        initialize_ledger(ledger, *arguments)
        ledger._summary.step_count = step_count

    Ledger.__init__ = initialize_with_steps
    with resize_segments(record_count):
        return run_splittune(sys.argv[4:])


async def write_full_histories(directories: list[Path], record_count: int, segment_count: int) -> None:
    for directory in directories:
        with contextlib.closing(DirectoryDisk(directory)) as disk:
            files, step_count = history_files.HistoryFiles(disk), record_count * segment_count
            for index in range(segment_count):
                if directory == directories[0]:
                    records = np.zeros(record_count, STEP_RECORD_DTYPE)
                    records["step_number"] = index * record_count + 1 + np.arange(record_count)
                    records["token_count"] = 1
                    await files.write_steps(StoredSteps.from_bytes(records.tobytes()))
                else:
                    name = f"history-{index:08d}"
                    (directory / name).hardlink_to(directories[0] / name)
            await files.write_coverage(HistoryCoverage(step_count), step_count)


def get_history_sizes(pool: LocalPool) -> list[int]:
    with contextlib.suppress(FileNotFoundError):
        directories = [server.data_directory for server in pool.servers]
        return [sum(path.stat().st_size for path in directory.glob("history-*")) for directory in directories]
    return get_history_sizes(pool)


def wait_for_three_copies(pool: LocalPool, step_count: int) -> float:
    """Return the seconds until each step has exactly three copies."""
    start_time = time.monotonic()
    with pool.create_client() as client:
        while sum(get_history_sizes(pool)) != 3 * step_count * ROW_SIZE_BYTES or {3} != set(
            map(len, client.get_history_holders().groups)
        ):
            time.sleep(0.5)
    return round(time.monotonic() - start_time, 1)


def measure_pool(directory: Path, server_count: int, record_count: int, segment_count: int) -> dict:
    from tests.support.jobs import copy_tiny_job  # It imports PyTorch, which the servers need not load.

    step_count, results = record_count * segment_count, {}
    job = copy_tiny_job(directory / "job", pool={"peer_timeout_seconds": 5.0})
    with LocalPool(job, directory / "pool", server_count=server_count, thread_count=1) as pool:
        for index, server in enumerate(pool.servers):
            server.zone = f"zone-{index % 3}"
            server.launcher = (
                sys.executable,
                "-m",
                __spec__.name,
                "server",
                str(record_count),
                str(step_count),
            )
        pool.start_servers()
        for index in range(server_count):
            pool.kill_server(index)
        with resize_segments(record_count):
            directories = [server.data_directory for server in pool.servers]
            asyncio.run(write_full_histories(directories, record_count, segment_count))
        pool.start_servers()
        results["seconds_to_shrink"] = wait_for_three_copies(pool, step_count)
        sizes = sorted(get_history_sizes(pool))
        results["bytes_by_server"] = sizes
        results["max_gb_a_day_at_3000_steps_per_second"] = round(
            sizes[-1] / step_count * STEPS_PER_DAY / 1e9, 2
        )

        process = psutil.Process(pool.servers[0].get_process().pid)
        read_bytes = process.io_counters().read_chars
        time.sleep(20)
        read_bytes = process.io_counters().read_chars - read_bytes
        results["scrubbed_records_per_second"] = round(read_bytes / ROW_SIZE_BYTES / 20)

        with pool.create_client() as client:
            start_time = time.monotonic()
            for first in range(1, step_count + 1, record_count):
                numbers = client.read_steps(first, record_count)["step_number"]
                assert np.array_equal(numbers, first + np.arange(record_count))
            results["read_records_per_second"] = round(step_count / (time.monotonic() - start_time))

        pool.kill_server(server_count - 1)
        shutil.rmtree(pool.servers[-1].data_directory)
        results["seconds_to_restore_copies"] = wait_for_three_copies(pool, step_count)
    return results


def main() -> int:
    if sys.argv[1:2] == ["server"]:
        return run_server(*map(int, sys.argv[2:4]))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--segments", type=int, default=16)
    parser.add_argument("--segment-records", type=int, default=history_files.SEGMENT_RECORD_COUNT)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        results = measure_pool(
            Path(directory), arguments.servers, arguments.segment_records, arguments.segments
        )
    print(json.dumps(results))
    return 0


if __name__ == "__main__":
    sys.exit(main())
