"""A local pool on a 3-member etcd under a steady `splittune fleet` load, for the soak and recovery runs."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.emulation.pool.processes import ProcessGroup, pin_to_cores
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient
from splittune.operations.verification.report import Report
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import SetTokenBudget
from tests.support.etcd import EtcdCluster
from tests.support.jobs import copy_tiny_job


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, help="default: the tests' tiny model")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1, help="of each server")
    parser.add_argument("--pin-servers", action="store_true", help="give each server --threads cores")
    parser.add_argument("--trace-directory", type=Path, help="for the servers' traces and logs")
    parser.add_argument("--zones", type=int, default=1)
    parser.add_argument("--etcd-cores", type=int, default=0, help="that no server uses")
    parser.add_argument("--devices", type=int, default=100)
    parser.add_argument("--rate", type=float, default=100.0, help="offered steps a second")
    parser.add_argument("--load-generator", action="store_true", help="use precomputed activations")


@dataclass(frozen=True)
class LoadedPool:
    directory: Path
    etcd: EtcdCluster
    pool: LocalPool
    client: OperatorClient
    fleet: subprocess.Popen[bytes]

    def wait_for_fleet(self) -> dict[str, Any]:
        return json.loads(self.fleet.communicate()[0])

    def get_cpu_seconds(self) -> dict[str, float]:
        """Return the totals of the servers, of their front ends, and of this process's finished children."""
        servers = [psutil.Process(server.get_process().pid) for server in self.pool.servers]
        children = [child for server in servers for child in server.children()]
        return {
            "servers": sum(sum(server.cpu_times()[:2]) for server in servers),
            "front_ends": sum(sum(child.cpu_times()[:2]) for child in children),
            "clients": sum(psutil.Process().cpu_times()[2:4]),
        }

    def count_cpu_seconds_since(self, start_seconds: dict[str, float]) -> dict[str, float]:
        return {name: round(value - start_seconds[name], 1) for name, value in self.get_cpu_seconds().items()}

    def verify_promises(self) -> Report:
        return verify_run(self.directory, self.pool.job.path, client=self.client)


@contextmanager
def open_pool(arguments: argparse.Namespace) -> Iterator[tuple[Path, EtcdCluster, LocalPool]]:
    """Yield the run's directory, a running etcd, and a pool whose servers are not started."""
    with tempfile.TemporaryDirectory(prefix="splittune-") as name, ExitStack() as stack:
        directory = Path(name)
        job = JobDirectory(arguments.job_directory or directory / "job")
        if not arguments.job_directory:
            copy_tiny_job(job.path)
        cores = sorted(os.sched_getaffinity(0))
        with pin_to_cores(cores[: arguments.etcd_cores]):
            etcd = stack.enter_context(EtcdCluster(directory / "etcd", member_count=3))
        stack.enter_context(pin_to_cores(cores[arguments.etcd_cores :]))
        pool = LocalPool(
            job,
            directory / "pool",
            server_count=arguments.servers,
            thread_count=arguments.threads,
            etcd_endpoints=etcd.endpoints,
            is_temporary=True,
        )
        for index, server in enumerate(pool.servers):
            if arguments.zones > 1:
                server.zone = f"zone-{index % arguments.zones}"
            if arguments.pin_servers:
                server.cores = cores[arguments.etcd_cores + index * arguments.threads :][: arguments.threads]
            if arguments.trace_directory:
                arguments.trace_directory.mkdir(parents=True, exist_ok=True)
                server.log_path = arguments.trace_directory / server.log_path.name
                server.extra_arguments = [f"--trace-file={server.log_path.with_suffix('.jsonl')}"]
        yield directory, etcd, stack.enter_context(pool)


def build_fleet_command(
    arguments: argparse.Namespace, pool: LocalPool, output_directory: Path, duration_seconds: float
) -> list[str]:
    return [
        *(*SPLITTUNE_COMMAND, "fleet", "--json"),
        *(f"--url={url}" for url in pool.urls),
        f"--job-directory={pool.job.path}",
        f"--output-directory={output_directory}",
        f"--devices={arguments.devices}",
        f"--rate={arguments.rate}",
        f"--duration-seconds={duration_seconds}",
        *(["--load-generator"] if arguments.load_generator else []),
    ]


@contextmanager
def start_loaded_pool(arguments: argparse.Namespace, duration_seconds: float) -> Iterator[LoadedPool]:
    """Yield once the first step is committed."""
    with (
        open_pool(arguments) as (directory, etcd, pool),
        OperatorClient(pool.urls, pool.operator_credential) as client,
        ProcessGroup() as group,
    ):
        job = pool.job
        pool.start_servers()
        mean_step_tokens = job.load_settings().device.mean_step_tokens
        client.execute_command(SetTokenBudget(int(2 * arguments.rate * duration_seconds * mean_step_tokens)))
        command = build_fleet_command(arguments, pool, directory, duration_seconds)
        fleet = group.start_process(command, stdout=subprocess.PIPE)
        while not client.get_version().step_count:
            if fleet.poll() is not None:
                raise RuntimeError(f"the fleet exited with code {fleet.returncode} before its first step")
            time.sleep(0.2)
        yield LoadedPool(directory, etcd, pool, client, fleet)
