"""Rounds in which a server samples the tokens of its backward pass, and their deep verification."""

import asyncio

import msgspec
import numpy as np

from experiments.promise_audit import faults
from experiments.promise_audit.front import STEP_DTYPE, generate_note
from experiments.promise_audit.sampling import LARGE_ROUND_TOKEN_COUNT
from experiments.promise_audit.workload import Workload

_NOTES_PER_STEP = 6
_BURST_TOKEN_COUNT = 3 * LARGE_ROUND_TOKEN_COUNT // 2
_MIN_LARGE_BATCH_COUNT = 3


def _build_burst(workload: Workload) -> list[dict]:
    bundle, payloads = workload.bundle, []
    while sum(len(payload["labels"]) // 4 for payload in payloads) < _BURST_TOKEN_COUNT:
        notes = [generate_note(workload.rng) for _ in range(_NOTES_PER_STEP)]
        payloads.append(bundle.build_payload(bundle.base_weights, len(payloads), notes, "int8"))
    return payloads


async def _count_large_batches(workload: Workload) -> int:
    """Return how often one member's steps of a round had at least LARGE_ROUND_TOKEN_COUNT tokens."""
    steps = np.frombuffer(await workload.read_step_records(), STEP_DTYPE)
    keys = np.column_stack([steps["scored_version"] + steps["version_lag"], steps["member_rank"]])
    indexes = np.unique(keys, axis=0, return_inverse=True)[1].ravel()
    return int((np.bincount(indexes, steps["token_count"]) >= LARGE_ROUND_TOKEN_COUNT).sum())


async def submit_large_batches(workload: Workload) -> None:
    """Upload each burst to one server. The coordinator is killed during another server's burst."""
    device_indexes = iter(range(100, 1000))

    async def submit_burst(url: str, payloads: list[dict]) -> None:
        devices = [workload.build_device(next(device_indexes), [url]) for _ in payloads]
        for device in devices:
            device.timeout_seconds = 60.0
        await asyncio.gather(*(d.submit_payload(p) for d, p in zip(devices, payloads, strict=True)))

    payloads = await asyncio.to_thread(_build_burst, workload)
    coordinator_index = await faults.find_coordinator(workload)
    url = workload.deployment.urls[coordinator_index - 1]
    await asyncio.gather(submit_burst(url, payloads), faults.kill_coordinator(workload, delay_seconds=2.0))
    await workload.wait_for_all_servers()
    while await _count_large_batches(workload) < _MIN_LARGE_BATCH_COUNT:
        payloads = await asyncio.to_thread(_build_burst, workload)
        await submit_burst(workload.rng.choice(workload.deployment.urls), payloads)


async def verify_deeply(workload: Workload) -> None:
    """`splittune verify --deep` must repeat every round. The pool must be paused."""
    directory, deployment = workload.directory, workload.deployment
    for payload_hash, payload in workload.recorder.record.payloads.items():
        path = directory / f"history/payloads/{payload_hash.hex()}.msgpack"
        path.write_bytes(msgspec.msgpack.encode(payload))
    print(await deployment.run_command("verify", str(directory), "--deep", *deployment.url_options))
