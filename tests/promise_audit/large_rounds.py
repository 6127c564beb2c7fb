"""Rounds in which a server computes thousands of tokens, and their deep verification."""

import asyncio
from collections import Counter

import msgspec
import numpy as np

from tests.promise_audit import faults
from tests.promise_audit.front import STEP_DTYPE, generate_note, is_generated
from tests.promise_audit.sampling import LARGE_ROUND_TOKEN_COUNT
from tests.promise_audit.workload import Workload

_NOTES_PER_STEP = 6
_BURST_TOKEN_COUNT = 3 * LARGE_ROUND_TOKEN_COUNT // 2
_MIN_LARGE_BATCH_COUNT = 3


def _build_burst(workload: Workload) -> list[dict]:
    bundle, payloads = workload.bundle, []
    while sum(len(payload["labels"]) // 4 for payload in payloads) < _BURST_TOKEN_COUNT:
        notes = [generate_note(workload.rng) for _ in range(_NOTES_PER_STEP)]
        payloads.append(bundle.build_payload(bundle.base_weights, len(payloads), notes))
    return payloads


async def _list_large_batches(workload: Workload) -> list[tuple[int, int]]:
    """Return each (produced version, member rank) with at least LARGE_ROUND_TOKEN_COUNT tokens."""
    steps = np.frombuffer(await workload.read_step_records(), STEP_DTYPE)
    token_counts = Counter()
    for step in steps:
        version = int(step["scored_version"]) + int(step["version_lag"]) + 1
        token_counts[version, int(step["member_rank"])] += int(step["token_count"])
    return [key for key, token_count in token_counts.items() if token_count >= LARGE_ROUND_TOKEN_COUNT]


def _has_overlapped(workload: Workload, version: int, rank: int) -> bool:
    """Return whether the member began its batch of the committed attempt before it applied the parent."""
    directory = workload.deployment.observed_directory / str(version)
    epoch = max(int(path.name.partition("-")[0]) for path in directory.glob("*.result"))
    result = msgspec.msgpack.decode((directory / f"{epoch}-{rank}.result").read_bytes())
    return "that overlapped their parent" in result["features"]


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
    (trigger_path := workload.deployment.observed_directory / "delay-commits").touch()
    while True:
        batches = await _list_large_batches(workload)
        if len(batches) >= _MIN_LARGE_BATCH_COUNT and any(_has_overlapped(workload, *key) for key in batches):
            break
        payloads = await asyncio.to_thread(_build_burst, workload)
        await submit_burst(workload.rng.choice(workload.deployment.urls), payloads)
    trigger_path.unlink()


async def wait_for_recomputed_rehearsal(workload: Workload) -> None:
    """Return once a round that the checker recomputes has a generated step."""
    while True:
        steps = np.frombuffer(await workload.read_step_records(), STEP_DTYPE)
        versions = (steps["scored_version"] + steps["version_lag"] + 1)[is_generated(steps)]
        if (versions % workload.recorder.record.sample_interval == 0).any():
            return
        await asyncio.sleep(1)


async def verify_deeply(workload: Workload) -> None:
    """`splittune verify --deep` must repeat every round. The pool must be paused."""
    directory, deployment = workload.directory, workload.deployment
    for payload_hash, payload in workload.recorder.record.payloads.items():
        path = directory / f"history/payloads/{payload_hash.hex()}.msgpack"
        path.write_bytes(msgspec.msgpack.encode(payload))
    print(await deployment.run_command("verify", str(directory), "--deep", *deployment.url_options))
