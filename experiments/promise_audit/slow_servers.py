"""Servers that delay the rounds, but stay below the peer timeout."""

import asyncio
import os
import signal
import sys

import psutil

from experiments.promise_audit.client import AuditDevice
from experiments.promise_audit.front import generate_note
from experiments.promise_audit.workload import Workload

_HOG_NAMES = ("hog-0", "hog-1")
_MIN_TRUNCATION_COUNT = 3
_STOP_SECONDS, _RUN_SECONDS = 0.3, 0.03


def _set_affinity(pid: int, cores: set[int]) -> None:
    for thread in psutil.Process(pid).threads():
        os.sched_setaffinity(thread.id, cores)


async def _submit_burst(workload: Workload, devices: list[AuditDevice]) -> None:
    """Give each server more than the 1,024 tokens of a round that it never drops."""
    bundle = workload.bundle
    note_lists = [[generate_note(workload.rng) for _ in range(6)] for _ in devices]
    payloads = await asyncio.to_thread(
        lambda: [bundle.build_payload(bundle.base_weights, 0, notes, "int8") for notes in note_lists]
    )
    await asyncio.gather(*map(AuditDevice.submit_payload, devices, payloads))


async def starve_server(workload: Workload) -> None:
    """One server shares one core with CPU hogs, until it has dropped steps from several rounds."""
    deployment, cores = workload.deployment, os.sched_getaffinity(0)
    name = f"server-{workload.rng.choice(deployment.indexes)}"
    for hog_name in _HOG_NAMES:
        deployment.start_process(hog_name, [sys.executable, "-c", "while True: pass"])
    for process_name in (name, *_HOG_NAMES):
        _set_affinity(deployment.processes[process_name].pid, {max(cores)})
    devices = list(map(workload.build_device, range(100, 260)))
    directory = deployment.observed_directory
    while len({path.parent for path in directory.glob("*/*.truncated")}) < _MIN_TRUNCATION_COUNT:
        await _submit_burst(workload, devices)
    await deployment.stop_processes(_HOG_NAMES)
    _set_affinity(deployment.processes[name].pid, cores)


async def stall_server_until_evicted(workload: Workload) -> None:
    """Stop and continue one server until the pool evicts it."""
    deployment = workload.deployment
    index = workload.rng.choice(deployment.indexes)
    process = deployment.processes[f"server-{index}"]
    while f"server-{index} delays the rounds; demotion=EVICTED" not in deployment.read_server_log(index):
        process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(_STOP_SECONDS)
        process.send_signal(signal.SIGCONT)
        await asyncio.sleep(_RUN_SECONDS)


async def wait_for_evicted_server(workload: Workload) -> None:
    """It must return by itself, and neither change of members may reset an optimizer state."""
    for index in workload.deployment.indexes:
        await workload.wait_for_state(index, "serving")
    resets = (await workload.call_operator("version"))["optimizer_resets"]
    assert not resets, f"{resets=}"
