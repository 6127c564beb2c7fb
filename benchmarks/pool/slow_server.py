"""Latency of a local pool under steady load, when one of its servers suddenly loses CPU time.

    taskset -c 0-8 python -m benchmarks.pool.slow_server --job-directory JOB --rate 400 none hog stop:20:50

Each server is pinned to --threads cores, and the fleet to the remaining ones. `hog` runs a busy process on
half of the last server's cores. `stop:A:B` stops that server for A ms of every B ms. Each disturbance gets
a new pool and lasts for the measured time. Prints one JSON row for each. With a --rate above the capacity,
`none` measures an overload.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.emulation.pool.processes import ProcessGroup
from splittune.job.settings import JobDirectory
from splittune.protocol.control import SetTokenBudget
from splittune.protocol.events import AckEvent, RefusalEvent, StartEvent, TimeoutEvent, read_events

_FLEET_START_SECONDS = 12.0
_WARMUP_SECONDS = 12.0
_STEP_INTERVAL_SECONDS = 2.6


def disturb_server(pool: LocalPool, disturbance: str, end_time: float) -> None:
    kind, *milliseconds = disturbance.split(":")
    cores = pool.servers[-1].cores
    with ProcessGroup() as group:
        for core in cores[: (len(cores) + 1) // 2] if kind == "hog" else ():
            group.start_process([sys.executable, "-c", "while True: pass"], cores=[core])
        while kind == "stop" and time.time() < end_time:
            stop_seconds, period_seconds = (int(value) / 1000 for value in milliseconds)
            pool.pause_server(-1)
            time.sleep(stop_seconds)
            pool.resume_server(-1)
            time.sleep(period_seconds - stop_seconds)
        time.sleep(max(0.0, end_time - time.time()))


def summarize_requests(history_directory: Path, end_time: float) -> dict[str, object]:
    """Describe the requests from the start of the load, which includes the warm-up."""
    failure_counts, site_ack_counts, site_device_counts = Counter[str](), Counter[str](), Counter[str]()
    upload_seconds, move_count = [], 0
    for path in history_directory.glob("*.jsonl"):
        site = url = ""
        for event in read_events(path):
            if isinstance(event, StartEvent):
                site_device_counts[site := event.site] += 1
            elif isinstance(event, AckEvent) and event.time < end_time:
                upload_seconds.append(event.time - event.sent_time)
                site_ack_counts[site] += 1
                move_count, url = move_count + (url not in ("", event.url)), event.url
            elif isinstance(event, RefusalEvent | TimeoutEvent) and event.time < end_time:
                failure_counts[f"{event.request} {getattr(event, 'cause', 'timeout')}"] += 1
    ack_count = len(upload_seconds)
    min_site_acks = min(site_ack_counts[site] / count for site, count in site_device_counts.items())
    return {
        "uploads_within_2_seconds": round(sum(seconds <= 2 for seconds in upload_seconds) / ack_count, 4),
        "moved_fraction": round(move_count / ack_count, 4),
        "min_site_share": round(min_site_acks * site_device_counts.total() / ack_count, 2),
        "failure_counts": failure_counts,
    }


def measure_disturbance(arguments: argparse.Namespace, disturbance: str) -> dict[str, object]:
    cores, job = sorted(os.sched_getaffinity(0)), JobDirectory(arguments.job_directory)
    with (
        tempfile.TemporaryDirectory(prefix="splittune-") as directory,
        LocalPool(
            job,
            Path(directory, "pool"),
            server_count=arguments.servers,
            thread_count=arguments.threads,
            is_temporary=True,
        ) as pool,
        pool.create_client() as client,
        ProcessGroup() as group,
    ):
        for server in pool.servers:
            server.cores, cores = cores[: arguments.threads], cores[arguments.threads :]
        pool.start_servers()
        client.execute_command(SetTokenBudget(10**9))
        start_time = time.time() + _FLEET_START_SECONDS
        command = [
            *(*SPLITTUNE_COMMAND, "fleet", "--json", "--load-generator"),
            *(f"--url={url}" for url in pool.urls),
            f"--job-directory={job.path}",
            f"--output-directory={directory}",
            f"--devices={round(arguments.rate * _STEP_INTERVAL_SECONDS)}",
            f"--rate={arguments.rate}",
            f"--start-time={start_time}",
            f"--warmup-seconds={_WARMUP_SECONDS}",
            f"--duration-seconds={arguments.duration_seconds}",
        ]
        fleet = group.start_process(command, cores=cores, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        time.sleep(start_time + _WARMUP_SECONDS - time.time())
        first_version = client.get_version().version
        end_time = start_time + _WARMUP_SECONDS + arguments.duration_seconds
        disturb_server(pool, disturbance, end_time)
        round_count = client.get_version().version - first_version
        [stage] = json.loads(fleet.communicate()[0])["stages"]
        requests = summarize_requests(Path(directory, "history"), end_time)
        warnings = [line for line in pool.servers[-1].log_path.read_text().splitlines() if "WARNING" in line]
    names = (
        "steps_per_second",
        "on_time_fraction",
        "worst_window_on_time_fraction",
        "ack_p50_seconds",
        "ack_p99_seconds",
    )
    return {
        "disturbance": disturbance,
        **{name: stage[name] and round(stage[name], 3) for name in names},
        "period_seconds": round(arguments.duration_seconds / round_count, 3),
        **requests,
        "warning_count": len(warnings),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("disturbances", nargs="+")
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--threads", type=int, default=2, help="of each server")
    parser.add_argument("--rate", type=float, default=400.0, help="offered steps a second")
    parser.add_argument("--duration-seconds", type=float, default=30.0)
    arguments = parser.parse_args()
    for disturbance in arguments.disturbances:
        print(json.dumps(measure_disturbance(arguments, disturbance)), flush=True)


if __name__ == "__main__":
    main()
