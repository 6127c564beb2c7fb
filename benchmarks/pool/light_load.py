"""Bytes that a lightly loaded pool writes for paced devices, and its rate for closed-loop devices.

    python -m benchmarks.pool.light_load --job-directory JOB [--command OTHER_CHECKOUT/.venv/bin/splittune]

It uses only `splittune up` and `splittune fleet`, so it can measure any release.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import psutil

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND
from tests.support.commands import read_ack_rows


def count_written_bytes(process: psutil.Process) -> int:
    return sum(child.io_counters().write_bytes for child in process.children(recursive=True))


def run_workload(arguments: argparse.Namespace, fleet_options: list[str]) -> dict[str, object]:
    command = [arguments.command] if arguments.command else SPLITTUNE_COMMAND
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        job_option = f"--job-directory={shutil.copytree(arguments.job_directory, Path(directory, 'job'))}"
        pool_options = [f"--servers={arguments.servers}", f"--threads={arguments.threads}"]
        pool_options += [f"--port={arguments.port}", f"--data-directory={directory}/pool"]
        with subprocess.Popen([*command, "up", job_option, *pool_options], stdout=subprocess.PIPE) as pool:
            try:
                if not any(b"is serving" in line for line in pool.stdout or ()):
                    raise RuntimeError("the pool exited before it served")
                start_bytes = count_written_bytes(psutil.Process(pool.pid))
                urls = [f"--url=https://127.0.0.1:{arguments.port + i}" for i in range(arguments.servers)]
                fleet = [*command, "fleet", "--json", job_option, f"--output-directory={directory}/fleet"]
                report = json.loads(subprocess.check_output([*fleet, *urls, *fleet_options]))
                written_bytes = count_written_bytes(psutil.Process(pool.pid)) - start_bytes
                acks = read_ack_rows(Path(directory, "fleet"))
            finally:
                pool.terminate()
    [stage] = report["stages"]
    names = ("steps_per_second", "on_time_fraction", "ack_p50_seconds", "ack_p99_seconds", "refusal_counts")
    round_count = len({ack["scored_version"] for ack in acks})
    return {"written_megabytes": written_bytes // 10**6, "round_count": round_count} | {
        name: stage[name] for name in names
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--command", help="default: this checkout's splittune")
    parser.add_argument("--directory", type=Path, help="for the pool's data; must be on a disk")
    parser.add_argument("--workload", action="append", choices=["paced", "sparse", "closed-loop"])
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2, help="of each server")
    parser.add_argument("--port", type=int, default=8470)
    arguments = parser.parse_args()
    workloads = {
        "paced": ["--load-generator", "--devices=73", "--rate=28", "--duration-seconds=40"],
        # It is long enough for a snapshot.
        "sparse": ["--load-generator", "--devices=13", "--rate=5", "--duration-seconds=120"],
        "closed-loop": ["--devices=32", "--steps=1500"],
    }
    for name in arguments.workload or workloads:
        print(json.dumps({"workload": name} | run_workload(arguments, workloads[name])), flush=True)


if __name__ == "__main__":
    main()
