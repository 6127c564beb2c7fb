"""A backup directory, and its creation from a running pool.

| Path                 | Content                                                     |
|----------------------|-------------------------------------------------------------|
| `backup.json`        | `BackupManifest`; written last                              |
| `job/`               | The job directory, including its secrets                    |
| `state.bin`          | Weights, optimizer state and ledger (`replication.state_export`) |
| `history.bin`        | The pool's steps to step_count, as `STEP_RECORD_DTYPE` rows |
| `extensions.bin`     | An `EXTENSION_DTYPE` row for each; since format version 2   |
| `note-keys.bin`      | Their note keys; since format version 2                     |
| `pinned.safetensors` | The pinned checkpoint, if there is one                      |
| `checkpoints/`       | The catalog's other checkpoints, as `VERSION.safetensors`   |
"""

import contextlib
import shutil
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

import msgspec

from splittune.common.credentials import Credential
from splittune.common.durability import hash_file
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.common.secrets import SecretsDirectory, ignore_transient_files
from splittune.common.staging import check_directory_is_empty, stage_directory
from splittune.job.checksums import verify_access_rules, verify_job_files
from splittune.job.settings import JobDirectory
from splittune.operations.client import (
    OperatorClient,
    OperatorRejectedError,
    OperatorUnavailableError,
)
from splittune.operations.downloads import download_file
from splittune.operations.enrollment import read_enrolled_device_ids
from splittune.operations.job_comparison import compare_job_files, compare_job_settings
from splittune.protocol.checkpoint_catalog import SavedCheckpoint
from splittune.protocol.status import HeldoutPoint, count_missing_steps
from splittune.protocol.stored_steps import MAX_STORED_STEPS_PER_REQUEST
from splittune.replication.formats.history_coverage import HistoryCoverage, StepRange, find_gaps
from splittune.replication.recovery.state_export import StateHeader, verify_state

MANIFEST_NAME = "backup.json"
JOB_NAME = "job"
STATE_NAME = "state.bin"
HISTORY_NAMES = "history.bin", "extensions.bin", "note-keys.bin"  # See `StoredSteps.list_contents`.
PINNED_NAME = "pinned.safetensors"
_RETRY_SECONDS = 0.5


class BackupManifest(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 2
    job_id: str
    version: int
    step_count: int
    missing_step_ranges: list[tuple[int, int]] = []  # (first, last) steps whose records the pool lacked.
    is_pinned_checkpoint_missing: bool = False
    missing_checkpoint_versions: list[int] = []  # Includes the pinned one. Absent before release 0.4.0.
    created_at: datetime
    sha256_by_path: dict[str, str]
    heldout_curve: list[HeldoutPoint] = []

    def describe_missing_data(self) -> str:
        """Return lines to append to a command's output; empty if no history or checkpoint is missing."""
        text = ""
        if ranges := self.missing_step_ranges:
            count = sum(last - first + 1 for first, last in ranges)
            text += (
                f"\nThe history lacks {count:,} steps between {ranges[0][0]:,} and {ranges[-1][1]:,}, which "
                "no running server held. The weights include them."
            )
        if self.is_pinned_checkpoint_missing:
            text += "\nThe backup lacks the pinned checkpoint, which no running server held."
        if versions := ", ".join(map(str, self.missing_checkpoint_versions)):
            text += f"\nThese checkpoints were lost, or were deleted during the backup: {versions}."
        return text


def create_backup(job: JobDirectory, client: OperatorClient, output_directory: Path) -> BackupManifest:
    """Save one version that contains every step acked before the call. A failure leaves no backup."""
    check_directory_is_empty("output_directory", output_directory)
    if output_directory.resolve().is_relative_to(job.path.resolve()):
        raise InvalidInputError(f"output_directory={output_directory} must be outside {job.path}")
    job.check_job_id(client.get_version().job_id)
    compare_job_settings(client, job)
    with stage_directory(output_directory, MANIFEST_NAME) as directory:
        output_directory.chmod(0o700)
        created_at = datetime.now(UTC)
        download_file(client, "/state", directory / STATE_NAME)
        with (directory / STATE_NAME).open("rb") as file:
            header = verify_state(file)
        missing_versions = [
            entry.version
            for entry in header.list_checkpoints()
            if not _download_checkpoint(client, entry, directory / get_checkpoint_name(header, entry))
        ]
        pinned = header.pinned_checkpoint
        missing_step_ranges = _download_history(client, header.step_count, directory, client.timeout_seconds)
        heldout_curve = client.get_status().health.heldout_curve
        shutil.copytree(job.path, directory / JOB_NAME, ignore=ignore_transient_files)
        _verify_job_copy(JobDirectory(directory / JOB_NAME), job, client, client.credential)
        manifest = BackupManifest(
            job_id=header.job_id,
            version=header.version,
            step_count=header.step_count,
            missing_step_ranges=missing_step_ranges,
            is_pinned_checkpoint_missing=pinned is not None and pinned.version in missing_versions,
            missing_checkpoint_versions=missing_versions,
            created_at=created_at,
            sha256_by_path=_hash_files(directory),
            heldout_curve=[point for point in heldout_curve if point.version <= header.version],
        )
        for entry in header.list_checkpoints():
            if manifest.sha256_by_path.get(get_checkpoint_name(header, entry)) not in (None, entry.sha256):
                raise SplittuneError(
                    f"the checkpoint of version={entry.version} arrived damaged; run it again"
                )
        (directory / MANIFEST_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(manifest)))
    return manifest


def get_checkpoint_name(header: StateHeader, checkpoint: SavedCheckpoint) -> str:
    """Return the path of checkpoint's file within a backup."""
    pinned = header.pinned_checkpoint
    is_pinned = pinned is not None and pinned.version == checkpoint.version
    return PINNED_NAME if is_pinned else f"checkpoints/{checkpoint.version}.safetensors"


def read_backup_manifest(directory: Path) -> BackupManifest:
    path = directory / MANIFEST_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=BackupManifest)
    except (FileNotFoundError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InvalidInputError(
            f"{path} is not a backup manifest that this release reads: {error}"
        ) from error


def verify_backup(directory: Path) -> BackupManifest:
    """Return the manifest. Raises InvalidInputError if a file is missing or damaged.

    The job directory may be absent as a whole: it holds the CA's key, so a server gets the backup without it.
    """
    manifest = read_backup_manifest(directory)
    sha256_by_path = _hash_files(directory)
    for name, sha256 in manifest.sha256_by_path.items():
        is_omitted = name.startswith(f"{JOB_NAME}/") and not (directory / JOB_NAME).exists()
        if sha256_by_path.get(name) != sha256 and not is_omitted:
            raise InvalidInputError(f"{directory / name} is missing or damaged; expected sha256={sha256}")
    return manifest


def _verify_job_copy(
    copy: JobDirectory, source: JobDirectory, client: OperatorClient, credential: Credential
) -> None:
    try:
        _verify_job(copy, credential)
    except (SplittuneError, OSError):
        _verify_job(source, credential)  # Its error names the file that the operator must replace.
        raise
    compare_job_files(client, copy, source.path)


def _verify_job(job: JobDirectory, credential: Credential) -> None:
    verify_job_files(job)
    verify_access_rules(job)
    secrets = SecretsDirectory(job.secrets_directory)
    secrets.verify_files(credential)
    secrets.create_peer_contexts()
    read_enrolled_device_ids(secrets)


def _download_history(
    client: OperatorClient, step_count: int, directory: Path, timeout_seconds: float
) -> list[StepRange]:
    """Write steps 1 to step_count, and return the inclusive ranges that the pool lacks."""
    gaps: list[StepRange] = []
    missing_count = surveyed_count = 0
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context((directory / name).open("wb")) for name in HISTORY_NAMES]
        for first_step_number in range(1, step_count + 1, MAX_STORED_STEPS_PER_REQUEST):
            count = min(MAX_STORED_STEPS_PER_REQUEST, step_count + 1 - first_step_number)
            deadline = time.monotonic() + timeout_seconds
            # A read also omits the steps of a holder that is restarting, or whose answer was lost.
            while len(steps := client.read_stored_steps(first_step_number, count)) < count:
                total_count = missing_count + count - len(steps)
                if total_count <= surveyed_count or total_count <= count_missing_steps(client.get_status()):
                    break
                if time.monotonic() > deadline:  # A server with a read-only disk surveys only on request.
                    if total_count <= (surveyed_count := client.get_history_holders().missing_step_count):
                        break
                    raise OperatorUnavailableError(
                        f"the pool sent only {len(steps)} of {count=} steps from {first_step_number=} "
                        f"within {timeout_seconds=:g}, and does not report the others as lost"
                    )
                time.sleep(_RETRY_SECONDS)
            for file, content in zip(files, steps.list_contents(), strict=True):
                file.write(content)
            missing_count += count - len(steps)
            gaps += find_gaps((first_step_number, first_step_number + count - 1), steps.step_numbers)
    return list(HistoryCoverage(step_count).add_gaps(gaps).gaps)


def _download_checkpoint(client: OperatorClient, checkpoint: SavedCheckpoint, path: Path) -> bool:
    """Return False if the pool reports, before or after the attempts, that it no longer has checkpoint."""

    def is_held() -> bool:
        return any(
            entry.version == checkpoint.version and entry.holder_ids for entry in client.list_checkpoints()
        )

    if not is_held():
        return False
    path.parent.mkdir(exist_ok=True)
    try:
        download_file(client, f"/checkpoint/{checkpoint.version}", path)
    except (OperatorUnavailableError, OperatorRejectedError):
        if is_held():
            raise
        path.unlink()
    return path.exists()


def _hash_files(directory: Path) -> dict[str, str]:
    paths = sorted(filter(Path.is_file, directory.rglob("*")))
    return {path.relative_to(directory).as_posix(): hash_file(path) for path in paths}
