"""Measures how a backup delays acks, and how long backup and restore take, on a local pool of 3 servers."""

import argparse
import contextlib
import json
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from splittune.device import Device
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.job.settings import JobDirectory

DEVICE_COUNT = 4


def time_command(*arguments: str) -> float:
    start_time = time.monotonic()
    subprocess.run([*SPLITTUNE_COMMAND, *arguments], check=True, stdout=subprocess.DEVNULL)
    return round(time.monotonic() - start_time, 2)


def measure_backups(pool: LocalPool, backup_directory: Path, repeat_count: int) -> None:
    ack_times: list[float] = []

    def train_device(device: Device) -> None:
        while device.run_step().ack:
            ack_times.append(time.monotonic())

    def compute_max_gap(duration_seconds: float) -> float:
        now = time.monotonic()
        return round(np.diff(np.clip([*sorted(ack_times), now], now - duration_seconds, now)).max(), 2)

    with ThreadPoolExecutor(DEVICE_COUNT) as executor, contextlib.ExitStack() as stack:
        for index in range(DEVICE_COUNT):
            credential = pool.secrets.issue_credential(f"device-{index}")
            notes = PickNoteGenerator(seed=1).generate_notes(index, 5000)
            device = Device(pool.urls, credential, pool.directory / credential.id, notes)
            executor.submit(train_device, stack.enter_context(device))
        while len(ack_times) < 20:
            pool.check_servers()
            time.sleep(0.1)
        arguments = [f"--job-directory={pool.job.path}", f"--url={pool.urls[0]}"]
        for _ in range(repeat_count):
            shutil.rmtree(backup_directory, ignore_errors=True)
            seconds = time_command("backup", *arguments, f"--output-directory={backup_directory}")
            result = {"backup_seconds": seconds, "max_ack_gap_seconds": compute_max_gap(seconds)}
            time.sleep(seconds)
            print(json.dumps(result | {"control_gap_seconds": compute_max_gap(seconds)}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    job = JobDirectory(arguments.job_directory)
    with tempfile.TemporaryDirectory() as name:
        with LocalPool(job, Path(name, "old"), thread_count=2, is_temporary=True) as pool:
            pool.start_servers()
            measure_backups(pool, Path(name, "backup"), arguments.repeats)
        with LocalPool(job, Path(name, "new"), thread_count=2, is_temporary=True) as pool:
            seconds = time_command(
                "restore",
                f"--backup-directory={name}/backup",
                f"--data-directory={pool.servers[0].data_directory}",
                f"--member-id={pool.servers[0].member_id}",
                f"--metadata-file={pool.directory}/metadata.sqlite",
            )
            pool.start_servers()
        state_bytes = Path(name, "backup", "state.bin").stat().st_size
        print(json.dumps({"restore_seconds": seconds, "state_bytes": state_bytes}))


if __name__ == "__main__":
    main()
