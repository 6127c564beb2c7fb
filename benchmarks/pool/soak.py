"""Check that servers' disks and memory and etcd's files stay bounded: python -m benchmarks.pool.soak"""

import argparse
import json
import sys
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.support.loaded_pool import LoadedPool, add_load_arguments, start_loaded_pool
from splittune.replication.formats.history_files import parse_segment_name

_SAMPLE_INTERVAL_SECONDS = 1.0
_WINDOW_COUNT = 6
_MAX_GROWTH_RATIO = 1.1  # Of the peak in the last third of the run over the peak in the middle third.
_UNBOUNDED_MEASURES = ("step_count", "version", "history_bytes")


def sum_file_sizes(paths: Iterable[Path]) -> int:
    size_bytes = 0
    for path in paths:
        with suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


def take_sample(run: LoadedPool) -> dict[str, int]:
    """Return each measure of the server or etcd member where it is largest."""
    version = run.client.get_version()
    processes = [psutil.Process(server.get_process().pid) for server in run.pool.servers]
    server_files = [list(server.data_directory.rglob("*")) for server in run.pool.servers]
    etcd_directories = list((run.directory / "etcd").glob("*/member"))
    return {
        "step_count": version.step_count,
        "version": version.version,
        "history_bytes": max(
            sum_file_sizes(p for p in paths if parse_segment_name(p.name) is not None)
            for paths in server_files
        ),
        "other_disk_bytes": max(
            sum_file_sizes(p for p in paths if parse_segment_name(p.name) is None) for paths in server_files
        ),
        "file_count": max(map(len, server_files)),
        "resident_bytes": max(process.memory_info().rss for process in processes),
        "descriptor_count": max(process.num_fds() for process in processes),
        "etcd_database_bytes": max(sum_file_sizes([path / "snap" / "db"]) for path in etcd_directories),
        "etcd_directory_bytes": max(sum_file_sizes(path.rglob("*")) for path in etcd_directories),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser)
    parser.add_argument("--minutes", type=float, default=30.0)
    arguments = parser.parse_args()

    windows: list[dict[str, int]] = []
    with start_loaded_pool(arguments, 60 * arguments.minutes) as run:
        for index in range(_WINDOW_COUNT):
            deadline, samples = time.monotonic() + 60 * arguments.minutes / _WINDOW_COUNT, []
            while time.monotonic() < deadline:
                run.pool.check_servers()
                samples.append(take_sample(run))
                time.sleep(_SAMPLE_INTERVAL_SECONDS)
            windows.append({name: max(sample[name] for sample in samples) for name in samples[0]})
            end_minute = (index + 1) * arguments.minutes / _WINDOW_COUNT
            print(json.dumps({"end_minute": end_minute, "peaks": windows[-1]}), flush=True)
        print(json.dumps({"fleet": run.wait_for_fleet(), "epoch": run.client.get_status().epoch}))
        report = run.verify_promises()

    growing_measures = [
        name
        for name in windows[0].keys() - _UNBOUNDED_MEASURES
        if max(peaks[name] for peaks in windows[4:])
        > _MAX_GROWTH_RATIO * max(peaks[name] for peaks in windows[2:4])
    ]
    print(
        f"{report.format_text()}\nstill growing: {', '.join(sorted(growing_measures)) or 'only the history'}"
    )
    return int(bool(growing_measures) or report.has_violation)


if __name__ == "__main__":
    sys.exit(main())
