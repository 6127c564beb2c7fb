"""Measure how long the upgrade from the last release stops acks: python -m benchmarks.faults.upgrade

Servers and devices start on that release, which is extracted from the repository's history.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.faults.ack_gaps import measure_recovery
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND
from splittune.emulation.pool.processes import ProcessGroup
from splittune.job.settings import JobDirectory
from splittune.operations.verification.verifier import verify_run
from tests.support.etcd import EtcdCluster
from tests.support.release import LAST_RELEASE, ReleasedPool, get_released_launcher, run_command

_SETTLE_SECONDS = 20.0


def measure_upgrade(job: JobDirectory, directory: Path, arguments: argparse.Namespace) -> bool:
    """Print the figures of one upgrade, and return whether a promise was violated."""
    with (
        EtcdCluster(directory / "etcd") as etcd,
        ReleasedPool(
            job,
            directory / "pool",
            LAST_RELEASE,
            server_count=arguments.servers,
            etcd_endpoints=etcd.endpoints,
        ) as pool,
        pool.create_client() as client,
        ProcessGroup() as group,
    ):
        pool.start_servers()
        command = [*get_released_launcher(LAST_RELEASE), "fleet", *(f"--url={url}" for url in pool.urls)]
        command += [f"--job-directory={job.path}", f"--output-directory={directory}"]
        command += [f"--devices={arguments.devices}", f"--rate={arguments.rate}", "--duration-seconds=3600"]
        group.start_process(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not any(path.stat().st_size for path in directory.glob("history/*.jsonl")):
            time.sleep(0.2)
        time.sleep(_SETTLE_SECONDS)
        stop_time = time.time()
        pool.upgrade_servers(signal.SIGTERM)
        serving_seconds = round(time.time() - stop_time, 1)
        time.sleep(_SETTLE_SECONDS)
        result = measure_recovery(directory, [("upgrade", stop_time)])[-1]
        print(json.dumps(result | {"stop_to_serving_seconds": serving_seconds}), flush=True)
        return verify_run(directory, job.path, client=client, replay_seconds=2).has_violation


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="EleutherAI/pythia-70m")
    parser.add_argument("--servers", type=int, default=3, help="each has one thread")
    parser.add_argument("--devices", type=int, default=8)
    parser.add_argument("--rate", type=float, default=4.0, help="offered steps a second")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()

    subprocess.run([*SPLITTUNE_COMMAND, "compile-kernels"], check=True)
    with tempfile.TemporaryDirectory(prefix="splittune-") as name:
        job = JobDirectory(Path(name, "job"))
        options = f"--model={arguments.model}", "--vocabulary-size=4096", f"--job-directory={job.path}"
        run_command(get_released_launcher(LAST_RELEASE), "prepare", *options)
        directories = [Path(name, f"run-{index}") for index in range(arguments.repeats)]
        return int(any(measure_upgrade(job, directory, arguments) for directory in directories))


if __name__ == "__main__":
    sys.exit(main())
