"""Servers that delay the rounds, but stay below the peer timeout."""

import asyncio
import os
import signal
import sys

import numpy as np

from tests.promise_audit.client import AuditDevice
from tests.promise_audit.front import STEP_DTYPE, generate_note
from tests.promise_audit.workload import Workload

_HOG_NAMES = ("hog-0", "hog-1")
_MIN_TRUNCATION_COUNT = 3
_MIN_STALE_ROUND_COUNT = 2
_STOP_SECONDS, _RUN_SECONDS = 0.3, 0.03


async def _submit_burst(workload: Workload, devices: list[AuditDevice]) -> None:
    """Give each server more than the 1,024 tokens of a round that it never drops."""
    bundle = workload.bundle
    note_lists = [[generate_note(workload.rng) for _ in range(6)] for _ in devices]
    payloads = await asyncio.to_thread(
        lambda: [bundle.build_payload(bundle.base_weights, 0, notes) for notes in note_lists]
    )
    await asyncio.gather(*map(AuditDevice.submit_payload, devices, payloads))


async def submit_backlog(workload: Workload) -> None:
    """Upload bursts, until several rounds have steps that were scored at the previous version."""
    (trigger_path := workload.deployment.observed_directory / "backlog").touch()
    groups = [list(map(workload.build_device, range(start, start + 300))) for start in (300, 600)]
    versions = set()
    while len(versions) < _MIN_STALE_ROUND_COUNT:
        await asyncio.gather(*(_submit_burst(workload, devices) for devices in groups))
        steps = np.frombuffer(await workload.read_step_records(), STEP_DTYPE)
        versions = set(steps["scored_version"][steps["version_lag"] > 0].tolist())
    trigger_path.unlink()


async def starve_server(workload: Workload) -> None:
    """One server shares one core with CPU hogs, until it has dropped steps from several rounds."""
    deployment, cores = workload.deployment, os.sched_getaffinity(0)
    name = f"server-{workload.slow_server_index}"
    for hog_name in _HOG_NAMES:
        deployment.start_process(hog_name, [sys.executable, "-c", "while True: pass"])
    for process_name in (name, *_HOG_NAMES):
        deployment.set_process_cores(process_name, {max(cores)})
    devices = list(map(workload.build_device, range(100, 260)))
    directory = deployment.observed_directory
    while len({path.parent for path in directory.glob("*/truncated")}) < _MIN_TRUNCATION_COUNT:
        await _submit_burst(workload, devices)
    await deployment.stop_processes(_HOG_NAMES)
    deployment.set_process_cores(name, cores)


async def stall_server_until_demoted(workload: Workload) -> None:
    """Stop and continue one server until the pool has taken its tiles and its steps."""
    deployment = workload.deployment
    index = workload.slow_server_index
    process, text = (
        deployment.processes[f"server-{index}"],
        f"server-{index} delays the rounds; demotion=NO_STEPS",
    )
    initial_count = deployment.read_server_log(index).count(text)
    while deployment.read_server_log(index).count(text) == initial_count:
        process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(_STOP_SECONDS)
        process.send_signal(signal.SIGCONT)
        await asyncio.sleep(_RUN_SECONDS)


async def wait_for_every_server_to_compute(workload: Workload) -> None:
    """A demoted server must get its steps back by itself."""
    for index in workload.deployment.indexes:
        await workload.wait_for_state(index, "serving")
    first_step_number, ranks = (await workload.call_operator("version"))["step_count"] + 1, set()
    while len(ranks) < len(workload.deployment.indexes):
        await asyncio.sleep(1)
        content = await workload.read_step_records(first_step_number)
        ranks = set(np.frombuffer(content, STEP_DTYPE)["member_rank"].tolist())
