"""Reads versions and checkpoints while devices train, as evidence for P4.

An ack that is already in an event log when a read begins precedes that read, whatever any clock says.
"""

import hashlib
import logging
import os
import random
import threading
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Literal, Self

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.model.checkpoint_files import digest_checkpoint
from splittune.operations.client import OperatorClient
from splittune.operations.verification.device_evidence import list_event_logs
from splittune.protocol.events import AckFields, Event
from splittune.protocol.identifiers import derive_device_key, derive_seed
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion

EVIDENCE_DIRECTORY_NAME = "verification"
_SAMPLED_LOG_COUNT = 64
_LOG_TAIL_BYTES = 4096

_EVENT_DECODER = msgspec.json.Decoder(Event)
_logger = logging.getLogger(__name__)


class ReadRecord(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    job_id: str
    acked_step_number: int  # The highest one known to be acked when the read began; 0 if none.
    min_version: int  # The highest version known to be committed when the read began.
    version: int
    step_count: int
    checkpoint_digest: str | None  # Of the average. None for a read of the version alone.
    live_digest: str | None = None  # Of the live weights. Releases before 0.3.0 did not read them.

    def describe(self) -> str:
        return f"a {'checkpoint ' if self.checkpoint_digest else ''}read of version {self.version}"


def digest_weights(weights: Mapping[str, npt.NDArray[np.generic]]) -> str:
    """Return a hash of the tensors' bytes that is independent of a checkpoint's metadata."""
    digest = hashlib.sha256()
    for name in sorted(weights):
        digest.update(np.ascontiguousarray(weights[name]).data)
    return digest.hexdigest()


class RecordingReader:
    """Performs reads, each with the lower bound that earlier acks and earlier reads impose on it."""

    def __init__(self, client: OperatorClient, run_directory: Path) -> None:
        self._client = client
        self._run_directory = run_directory
        self._last_reads: dict[str, ReadRecord] = {}

    def read_pool(self, *, is_checkpoint: bool) -> ReadRecord:
        paths = list_event_logs(self._run_directory)
        sampled_paths = random.sample(paths, min(len(paths), _SAMPLED_LOG_COUNT))
        acks = [ack for path in sampled_paths for ack in read_last_acks(path)]
        result, digests = self._digest_checkpoint() if is_checkpoint else (self._client.get_version(), {})

        # A log may also hold the acks of other jobs; the seed identifies an ack's job.
        job_id = result.job_id
        acks = [
            ack
            for ack in acks
            if ack.seed == derive_seed(job_id, derive_device_key(ack.device_id), ack.sequence)
        ]
        bounds = [(0, 0), *((ack.step_number, ack.scored_version + 1) for ack in acks)]
        if last_read := self._last_reads.get(job_id):
            bounds.append((last_read.acked_step_number, max(last_read.version, last_read.min_version)))
        self._last_reads[job_id] = ReadRecord(
            job_id=job_id,
            acked_step_number=max(step_number for step_number, _ in bounds),
            min_version=max(version for _, version in bounds),
            version=result.version,
            step_count=result.step_count,
            checkpoint_digest=digests.get(WeightKind.AVERAGE),
            live_digest=digests.get(WeightKind.LIVE),
        )
        return self._last_reads[job_id]

    def _digest_checkpoint(self) -> tuple[PoolVersion, dict[WeightKind, str]]:
        results = []
        self._client.stream_body("/checkpoint", lambda chunks: results.append(digest_checkpoint(chunks)))
        return results[-1]


class ReadRecorder:
    """A context manager that records reads under run_directory from a background thread."""

    def __init__(
        self,
        client: OperatorClient,
        run_directory: Path,
        *,
        interval_seconds: float = 0.5,
        checkpoint_interval_seconds: float = 20.0,
        first_checkpoint_seconds: float = 0.0,
    ) -> None:
        self._client = client
        self._reader = RecordingReader(client, run_directory)
        self._run_directory = run_directory
        self._interval_seconds = interval_seconds
        self._checkpoint_interval_seconds = checkpoint_interval_seconds
        self._first_checkpoint_seconds = first_checkpoint_seconds
        self._stop_requested = threading.Event()
        self._thread = threading.Thread(target=self._record_reads, name="read-recorder", daemon=True)

    def __enter__(self) -> Self:
        # New acks would look lost beside the step history that an earlier run saved.
        get_pool_evidence_path(self._run_directory).unlink(missing_ok=True)
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop_requested.set()
        self._thread.join()

    def _record_reads(self) -> None:
        path = create_read_log(self._run_directory)
        next_checkpoint_time = time.monotonic() + self._first_checkpoint_seconds
        while not self._stop_requested.wait(self._interval_seconds):
            try:
                read = self._reader.read_pool(is_checkpoint=time.monotonic() >= next_checkpoint_time)
            except SplittuneError as error:  # P4 constrains answers; it does not promise one.
                _logger.debug("read failed: %s", error)
                self._client.reset_lineage()  # P4 also holds across a recovery.
                continue
            append_read(path, read)
            if read.checkpoint_digest:
                next_checkpoint_time = time.monotonic() + self._checkpoint_interval_seconds


def get_pool_evidence_path(run_directory: Path) -> Path:
    return run_directory / EVIDENCE_DIRECTORY_NAME / "pool.msgpack"


def create_read_log(run_directory: Path) -> Path:
    """Return a new path for one writer's reads, so that no row follows one that a crash left incomplete."""
    directory = run_directory / EVIDENCE_DIRECTORY_NAME
    directory.mkdir(parents=True, exist_ok=True)
    return directory / f"reads-{os.urandom(6).hex()}.jsonl"


def append_read(path: Path, read: ReadRecord) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(read) + b"\n")


def load_reads(run_directory: Path, job_id: str) -> list[ReadRecord]:
    reads: list[ReadRecord] = []
    for path in sorted((run_directory / EVIDENCE_DIRECTORY_NAME).glob("reads-*.jsonl")):
        complete_rows, _, _ = path.read_bytes().rpartition(b"\n")
        try:
            reads += msgspec.json.Decoder(ReadRecord).decode_lines(complete_rows)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{path}: {error}") from error
    return [read for read in reads if read.job_id == job_id]


def read_last_acks(path: Path) -> list[AckFields]:
    """Return the acks in the shortest tail of an event log that has one."""
    with path.open("rb") as file:
        size_bytes, tail_bytes = file.seek(0, os.SEEK_END), _LOG_TAIL_BYTES
        while True:
            offset = file.seek(max(0, size_bytes - tail_bytes))
            complete_rows = file.read().split(b"\n")[1 if offset else 0 : -1]
            try:
                events = [_EVENT_DECODER.decode(row) for row in complete_rows]
            except msgspec.DecodeError as error:
                raise InvalidInputError(f"{path}: {error}") from error
            acks: list[AckFields] = [event for event in events if isinstance(event, AckFields)]
            if acks or not offset:
                return acks
            tail_bytes *= 8
