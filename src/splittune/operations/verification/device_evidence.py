"""Condenses devices' event logs into arrays. Only the order of rows matters; their times are ignored."""

import multiprocessing
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from itertools import chain
from pathlib import Path

import numpy as np
import numpy.typing as npt

from splittune.common.errors import InvalidInputError
from splittune.common.machine import count_usable_cores
from splittune.protocol.events import (
    AckFields,
    DigestEvent,
    GrantEvent,
    RefusalEvent,
    StartEvent,
    SubmitEvent,
    read_events,
)
from splittune.protocol.identifiers import HASH_SIZE_BYTES, derive_device_key, derive_seed

HISTORY_DIRECTORY_NAME = "history"
ACK_DTYPE = np.dtype(
    [
        ("device_key", "<u8"),
        ("sequence", "<i8"),
        ("step_number", "<i8"),
        ("scored_version", "<i8"),
        ("staleness", "<i8"),
        ("scalar", "<f8"),
        ("payload_hash", f"V{HASH_SIZE_BYTES}"),
        ("has_correct_seed", "?"),
        ("has_upload", "?"),  # The log has every upload of this step, the committed payload among them.
        ("ticket_version", "<i8"),  # Of that upload.
    ]
)
_BYTES_PER_WORKER = 64 << 20  # Parsing this much takes longer than starting a process.


@dataclass(frozen=True, kw_only=True)
class DeviceEvidence:
    device_ids: dict[int, str]  # By device key.
    acks: npt.NDArray[np.void]  # A step appears once for each time that its ack was received.
    digests: list[DigestEvent]
    refusal_count: int
    refusals_without_retry_after: list[RefusalEvent]

    def describe_step(self, step: np.void) -> str:
        """Return the name of an ack or a step record for a violation's message."""
        device_key = int(step["device_key"])
        device = self.device_ids.get(device_key, f"with key {device_key:016x}")
        return f"step {step['step_number']} (device {device}, sequence {step['sequence']})"


def list_event_logs(run_directory: Path) -> list[Path]:
    return sorted((run_directory / HISTORY_DIRECTORY_NAME).glob("*.jsonl"))


def load_device_evidence(paths: Sequence[Path], job_id: str) -> DeviceEvidence:
    """Return what the event logs at paths recorded for job_id."""
    load = partial(_load_event_log, job_id=job_id)
    size_bytes = sum(path.stat().st_size for path in paths)
    worker_count = min(count_usable_cores(), len(paths), size_bytes // _BYTES_PER_WORKER)
    if worker_count > 1:
        with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
            parts = list(executor.map(load, paths, chunksize=1 + len(paths) // (16 * worker_count)))
    else:
        parts = [load(path) for path in paths]
    return DeviceEvidence(
        device_ids={key: device_id for part in parts for key, device_id in part.device_ids.items()},
        acks=np.concatenate([np.empty(0, ACK_DTYPE), *(part.acks for part in parts)]),
        digests=list(chain.from_iterable(part.digests for part in parts)),
        refusal_count=sum(part.refusal_count for part in parts),
        refusals_without_retry_after=[event for part in parts for event in part.refusals_without_retry_after],
    )


def _load_event_log(path: Path, job_id: str) -> DeviceEvidence:
    get_device_key = cache(derive_device_key)
    ticket_versions: dict[tuple[str, int, str], list[int]] = defaultdict(list)
    interrupted_steps: set[tuple[str, int]] = set()
    last_uploaded_sequences: dict[str, int] = {}
    acks: list[AckFields] = []
    digests: list[DigestEvent] = []
    refusals: list[RefusalEvent] = []
    is_selected_job: bool | None = None
    for event in read_events(path):
        # A rotated log lacks its start row. Until the next one, a seed identifies the job.
        if is_selected_job is None and isinstance(event, GrantEvent | AckFields):
            seed = derive_seed(job_id, get_device_key(event.device_id), max(event.sequence, 0))
            is_selected_job = event.seed == seed or None
        if isinstance(event, StartEvent):
            is_selected_job = event.job_id == job_id
            # Only acks are synced, so a power loss may have dropped later uploads of the same step.
            interrupted_steps.add((event.device_id, last_uploaded_sequences.get(event.device_id, 0)))
        elif not is_selected_job:
            continue
        elif isinstance(event, SubmitEvent):
            ticket_versions[event.device_id, event.sequence, event.payload_hash].append(event.ticket_version)
            last_uploaded_sequences[event.device_id] = event.sequence
        elif isinstance(event, AckFields):
            acks.append(event)
        elif isinstance(event, DigestEvent):
            digests.append(event)
        elif isinstance(event, RefusalEvent):
            refusals.append(event)

    def build_row(ack: AckFields) -> tuple[object, ...]:
        device_key = get_device_key(ack.device_id)
        versions = ticket_versions.get((ack.device_id, ack.sequence, ack.payload_hash), [])
        # Retries may upload the same payload under several tickets, any of which may have committed.
        ticket_version = ack.scored_version - ack.staleness
        has_upload = ticket_version in versions
        if versions and not has_upload and (ack.device_id, ack.sequence) not in interrupted_steps:
            has_upload, ticket_version = True, max(versions)
        return (
            device_key,
            ack.sequence,
            ack.step_number,
            ack.scored_version,
            ack.staleness,
            ack.scalar,
            bytes.fromhex(ack.payload_hash),
            ack.seed == derive_seed(job_id, device_key, max(ack.sequence, 0)),
            has_upload,
            ticket_version,
        )

    try:
        ack_rows = np.array([build_row(ack) for ack in acks], ACK_DTYPE)
    except (ValueError, OverflowError) as error:
        raise InvalidInputError(f"{path}: invalid ack row: {error}") from error
    return DeviceEvidence(
        device_ids={get_device_key(device_id): device_id for device_id in {ack.device_id for ack in acks}},
        acks=ack_rows,
        digests=digests,
        refusal_count=len(refusals),
        refusals_without_retry_after=[event for event in refusals if event.retry_after_seconds <= 0],
    )
