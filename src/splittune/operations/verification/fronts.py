"""The check of P3: each digest that a device took of its live front equals the digest of a replay."""

import multiprocessing
import random
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import numpy as np

from splittune.common.machine import count_usable_cores
from splittune.device.replay.front import replay_front
from splittune.device.replay.updates import limit_blas_threads
from splittune.job.bundle import WEIGHTS_FILE_NAME
from splittune.operations.verification.device_evidence import DeviceEvidence
from splittune.operations.verification.report import Findings, Violation
from splittune.protocol.events import DigestEvent
from splittune.protocol.identifiers import derive_device_key, derive_seed
from splittune.protocol.step_records import StepRecords

_MAX_FRONT_BYTES_IN_MEMORY = 2 << 30
_MAX_WORKER_COUNT = 8
# Of all fronts. Loading one holds the GIL, and loading this much takes longer than starting processes.
_MIN_FRONT_BYTES_FOR_PROCESSES = 1 << 30


def check_fronts(
    findings: Findings,
    bundle_directory: Path,
    steps: StepRecords,
    devices: DeviceEvidence,
    replay_seconds: float,
) -> None:
    """Replay devices in random order, at least one, and start no further replay after replay_seconds.

    Replays use the pool's records, which the check of P1 compares with the acks, so an event log need
    not reach back to sequence 1.
    """
    digests: dict[str, list[DigestEvent]] = defaultdict(list)
    for event in sorted(devices.digests, key=lambda event: event.sequence):
        digests[event.device_id].append(event)
    # The digest of a base front says nothing about updates.
    device_ids = [device_id for device_id, events in digests.items() if events[-1].sequence]
    random.Random(len(steps)).shuffle(device_ids)
    device_keys = np.ascontiguousarray(steps["device_key"])
    deadline = time.monotonic() + replay_seconds
    results: dict[str, Violation | None] = {}

    front_bytes = (bundle_directory / WEIGHTS_FILE_NAME).stat().st_size
    worker_count = min(
        count_usable_cores(),
        _MAX_WORKER_COUNT,
        _MAX_FRONT_BYTES_IN_MEMORY // front_bytes,
        len(device_ids),
    )
    has_processes = worker_count > 1 and len(device_ids) * front_bytes > _MIN_FRONT_BYTES_FOR_PROCESSES

    def check_device(device_id: str) -> None:
        if device_id == device_ids[0] or time.monotonic() < deadline:
            device_steps = steps[np.flatnonzero(device_keys == np.uint64(derive_device_key(device_id)))]
            replay = partial(_replay_device, bundle_directory, device_steps, digests[device_id])
            results[device_id] = processes.submit(replay).result() if processes else replay()

    with (
        _create_process_pool(worker_count) if has_processes else nullcontext() as processes,
        ThreadPoolExecutor(max(1, worker_count)) as threads,
    ):
        list(threads.map(check_device, device_ids))

    findings.add_evidence("fronts with at least one update", len(results))
    step_count = sum(digests[device_id][-1].sequence for device_id in results)
    findings.add_evidence("replayed steps", step_count, is_required=False)
    for device_id in sorted(results):
        if violation := results[device_id]:
            findings.add_violation(violation)
    if len(results) < len(device_ids):
        findings.add_note(
            f"a random sample of {len(results):,} of {len(device_ids):,} fronts was replayed within "
            f"replay_seconds={replay_seconds:g}"
        )
    if unrecorded_count := len(set(devices.device_ids.values()).difference(device_ids)):
        findings.add_note(f"{unrecorded_count:,} devices have acks but recorded no digest after one")


def _create_process_pool(worker_count: int) -> ProcessPoolExecutor:
    context, blas_thread_count = multiprocessing.get_context("spawn"), count_usable_cores() // worker_count
    return ProcessPoolExecutor(worker_count, context, limit_blas_threads, (blas_thread_count,))


def _replay_device(
    bundle_directory: Path, steps: StepRecords, digests: list[DigestEvent]
) -> Violation | None:
    front = replay_front(bundle_directory)
    device_key = derive_device_key(digests[0].device_id)
    pairs = [
        (derive_seed(front.manifest.job_id, device_key, int(step["sequence"])), float(step["scalar"]))
        for step in steps[: digests[-1].sequence]
    ]
    matched_count = 0
    expected_digest = front.compute_digest()
    for event in digests:
        if event.sequence > len(pairs):
            message = (
                f"device {event.device_id} applied {event.sequence} steps, but the pool has {len(pairs)}"
            )
            return Violation(message, [])
        if event.sequence > front.step_count:
            matched_count = front.step_count
            front.apply_steps(pairs[matched_count : event.sequence])
            expected_digest = front.compute_digest()
        if event.digest != expected_digest:
            step_numbers: list[int] = steps["step_number"][matched_count : event.sequence].tolist()
            message = (
                f"the front of device {event.device_id} differs from its replay at sequence {event.sequence}"
            )
            if step_numbers:
                message += (
                    f"; the error is in sequences {matched_count + 1} to {event.sequence} "
                    f"(steps {step_numbers[0]} to {step_numbers[-1]})"
                )
            return Violation(message, step_numbers)
    return None
