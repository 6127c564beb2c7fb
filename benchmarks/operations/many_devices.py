"""Measure a real pool's stalls, status and metrics after very many devices at many sites have had an ack.

    python -m benchmarks.operations.many_devices --devices 1000000 --sites 5000

The job is the tests' tiny one. TLS for so many devices would take most of the time, so each server submits
one-token steps to its own `StepService`. Rounds, snapshots, the history and monitoring are all real.
After the first steps, --active-devices continue, and one server is replaced by one with an empty disk.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.support.local_steps import LocalDevices
from splittune.cli import main as cli
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.job.settings import JobDirectory
from splittune.protocol.connection import PoolConnection
from splittune.server.admission.steps import StepService
from tests.support.browser import start_browser
from tests.support.jobs import copy_tiny_job

SERVER_COUNT = 3
CONCURRENT_STEP_COUNT = 1_500  # On each server, as on a saturated one with the reference model.
STEP_INTERVAL_SECONDS, PHASE_SECONDS = 3.0, 20.0
LOAD_VARIABLE = "MANY_DEVICES_LOAD"


async def submit_steps(steps: StepService, load: dict[str, int]) -> None:
    """Give each of this server's devices an ack, then continue with the active ones."""
    member, rng = steps._member, random.Random(load["index"])
    devices = LocalDevices(steps, load["sites"], token_count=1)

    async def run_devices(active_indexes: range) -> None:
        await asyncio.sleep(rng.uniform(0, STEP_INTERVAL_SECONDS))
        for index in new_indexes:
            await asyncio.sleep(rng.uniform(0, 0.3))  # Requests arrive spread out.
            await devices.submit_step(index, is_first=True)
        for index in itertools.cycle(active_indexes):
            await asyncio.sleep(rng.uniform(0, 2 * STEP_INTERVAL_SECONDS))
            await devices.submit_step(index)

    while not member.is_serving:
        await asyncio.sleep(0.1)
    is_filled = member.ledger.device_count >= load["devices"]
    new_indexes = iter(range(load["index"], 0 if is_filled else load["devices"], SERVER_COUNT))
    active_indexes = range(load["index"], load["active_devices"], SERVER_COUNT)
    await asyncio.gather(
        *(run_devices(active_indexes[slot::CONCURRENT_STEP_COUNT]) for slot in range(CONCURRENT_STEP_COUNT))
    )


def run_server() -> int:
    async def poll_member_with_load(steps: StepService) -> None:
        await asyncio.gather(poll_member(steps), submit_steps(steps, json.loads(os.environ[LOAD_VARIABLE])))

    poll_member, StepService.poll_member = StepService.poll_member, poll_member_with_load
    return cli.main()


def observe_pool(pool: LocalPool, name: str, is_done) -> None:
    """Request the status and the metrics in turn until is_done(status), and print the worst figures."""
    connection, rows = PoolConnection(pool.urls[:1], pool.operator_credential), []
    with pool.create_client() as client:
        first_status, first_time = client.get_status(), time.monotonic()
        while True:
            time.sleep(2)
            start_time, status, middle_time = time.monotonic(), client.get_status(), time.monotonic()
            metrics = connection.send_request("GET", "/metrics", timeout_seconds=60).body.splitlines()
            figures = [server.figures for server in status.servers if server.figures]
            rows.append(
                (
                    middle_time - start_time,
                    time.monotonic() - middle_time,
                    sum(not line.startswith(b"#") for line in metrics),
                    max(entry.max_event_loop_lag_seconds for entry in figures),
                    max(entry.resident_bytes for entry in figures) / 1e6,
                )
            )
            if is_done(status, time.monotonic() - first_time):
                break
    status_seconds, metrics_seconds, series_count, lag_seconds, megabytes = np.max(rows, 0)
    rate = (status.step_count - first_status.step_count) / (time.monotonic() - first_time)
    print(
        f"| {name} | {status.device_count:,}; {len(status.sites):,} | {rate:,.0f} | "
        f"{status.epoch - first_status.epoch} | {lag_seconds:.3f} | "
        f"{np.median(rows, 0)[0]:.2f}; {status_seconds:.2f} | {metrics_seconds:.2f} | {series_count:,.0f} | "
        f"{megabytes:.0f} |",
        flush=True,
    )


def measure_clients(pool: LocalPool) -> None:
    """Print the seconds of the command `status`, and those until the dashboard has laid out its sites."""
    start_time, credential_path = time.monotonic(), pool.secrets.operator_credential_path
    command = [*SPLITTUNE_COMMAND, "status", f"--url={pool.urls[0]}", f"--credential={credential_path}"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    command_seconds = time.monotonic() - start_time
    with start_browser() as browser:
        browser.get(pool.urls[0])
        browser.execute_script(
            "sessionStorage.setItem('splittune-token', arguments[0])", pool.operator_credential.token
        )
        start_time = time.monotonic()
        browser.refresh()
        while not browser.execute_script("return document.querySelector('#sites td')?.offsetHeight"):
            time.sleep(0.02)
        print(
            f"`status`: {command_seconds:.2f} s; dashboard: {time.monotonic() - start_time:.2f} s", flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--devices", type=int, default=1_000_000)
    parser.add_argument("--sites", type=int, default=5_000)
    parser.add_argument("--active-devices", type=int, default=100_000)
    parser.add_argument("--directory", type=Path, help="keeps the pool, so that a later run can continue it")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = arguments.directory or Path(name)
        job_path = directory / "job"
        job = JobDirectory(job_path) if job_path.exists() else copy_tiny_job(job_path)
        with LocalPool(job, directory / "pool", server_count=SERVER_COUNT, thread_count=1) as pool:
            for index, server in enumerate(pool.servers):
                load = {key: getattr(arguments, key) for key in ("devices", "sites", "active_devices")}
                server.launcher = sys.executable, "-m", __spec__.name
                server.environment[LOAD_VARIABLE] = json.dumps(load | {"index": index})
            pool.start_servers()
            print(
                "| Phase | Devices; sites | Steps/s | New epochs | Longest stall, s | "
                "Status, s: median; worst | Metrics, s | Series | MB |\n" + "|---" * 9 + "|"
            )
            observe_pool(pool, "First steps", lambda status, _: status.device_count >= arguments.devices)
            observe_pool(pool, "Later steps", lambda _, seconds: seconds > PHASE_SECONDS)
            measure_clients(pool)
            pool.kill_server(SERVER_COUNT - 1)
            shutil.rmtree(pool.servers[-1].data_directory)
            pool.start_server(SERVER_COUNT - 1)
            observe_pool(
                pool,
                "A replaced server",
                lambda status, seconds: (
                    status.serving_server_count == SERVER_COUNT and seconds > PHASE_SECONDS
                ),
            )
            pool.check_servers()


if __name__ == "__main__":
    sys.exit(run_server() if LOAD_VARIABLE in os.environ else main())
