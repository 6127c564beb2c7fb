"""What the pool reports: read from a running pool, and saved so that a finished run can be verified."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from splittune.common.errors import InvalidInputError
from splittune.operations.client import OperatorClient
from splittune.operations.verification.read_recorder import (
    RecordingReader,
    append_read,
    create_read_log,
    get_pool_evidence_path,
)
from splittune.protocol.arithmetic import ArithmeticHistory
from splittune.protocol.steering import Revert, SettingChange
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords


class PoolSummary(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    job_id: str
    version: int
    step_count: int
    token_count: int
    budget_changes: list[tuple[int, int]]  # (first version that used it, token_budget)
    arithmetic_history: ArithmeticHistory = ArithmeticHistory()
    setting_changes: tuple[SettingChange, ...] = ()
    reverts: tuple[Revert, ...] = ()

    def get_last_revert(self, version: int) -> Revert | None:
        """Return the last revert that version includes."""
        return next((revert for revert in reversed(self.reverts) if revert.version <= version), None)


@dataclass(frozen=True)
class PoolEvidence:
    summary: PoolSummary
    steps: StepRecords  # The whole step history of summary.version.


def fetch_pool_evidence(client: OperatorClient) -> PoolEvidence:
    version = client.get_version()
    summary = msgspec.convert(version, PoolSummary, from_attributes=True)
    return PoolEvidence(summary, client.read_steps(1, version.step_count))


def save_pool_evidence(client: OperatorClient, run_directory: Path) -> None:
    """Save a last checkpoint read and the step history. Call it after devices and recorders have stopped."""
    read = RecordingReader(client, run_directory).read_pool(is_checkpoint=True)
    append_read(create_read_log(run_directory), read)
    write_pool_evidence(fetch_pool_evidence(client), run_directory)


def write_pool_evidence(evidence: PoolEvidence, run_directory: Path) -> None:
    path = get_pool_evidence_path(run_directory)
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(msgspec.msgpack.encode((evidence.summary, evidence.steps.tobytes())))
    temporary_path.replace(path)


def load_pool_evidence(run_directory: Path) -> PoolEvidence:
    path = get_pool_evidence_path(run_directory)
    if not path.exists():
        raise InvalidInputError(f"{path} does not exist: finish the run, or pass --url for a running pool")
    try:
        summary, step_bytes = msgspec.msgpack.decode(path.read_bytes(), type=tuple[PoolSummary, bytes])
        return PoolEvidence(summary, np.frombuffer(step_bytes, STEP_RECORD_DTYPE))
    except (msgspec.DecodeError, ValueError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
