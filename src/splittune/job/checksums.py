"""Checks that a copy of a job has the files that `prepare` wrote.

`base_digest` covers the front's weights, the embedding and the tokenizer. checksums.json, which jobs from
before release 0.3.1 lack, maps the path of each other file that `prepare` derives from the model
or from the previous job to its SHA-256.
"""

from pathlib import Path

import msgspec
from safetensors import SafetensorError, safe_open

from splittune.common.checked_file import DamagedFileError
from splittune.common.durability import commit_file, hash_file, sync_path
from splittune.common.errors import InvalidInputError
from splittune.job import bundle
from splittune.job.settings import JobDirectory
from splittune.protocol.access import ACCESS_RULES_FILE_NAME, read_access_rules

_FILE_NAME = "checksums.json"
REMEDY = "restore it from another copy of the job"


def compute_job_checksums(job: JobDirectory) -> dict[str, str]:
    return {name: hash_file(path) for name, path in _list_files(job).items()}


def has_checksums(job: JobDirectory) -> bool:
    return (job.path / _FILE_NAME).exists()


def write_checksums(job: JobDirectory) -> None:
    checksums = compute_job_checksums(job)
    checksums[ACCESS_RULES_FILE_NAME] = hash_file(job.path / ACCESS_RULES_FILE_NAME)
    temporary_path = job.path / f".{_FILE_NAME}.tmp"
    temporary_path.write_bytes(msgspec.json.format(msgspec.json.encode(checksums)) + b"\n")
    commit_file(temporary_path, job.path / _FILE_NAME)


def delete_checksums(job: JobDirectory) -> None:
    (job.path / _FILE_NAME).unlink(missing_ok=True)
    sync_path(job.path)


def require_checksums(job: JobDirectory) -> None:
    if not has_checksums(job):
        raise InvalidInputError(
            f"{job.path} has no {_FILE_NAME}, like every job from before release 0.3.1; run "
            f"`splittune upgrade-job --job-directory {job.path} --model MODEL` once, with the model that "
            "the job was prepared from"
        )


def verify_job_files(job: JobDirectory) -> None:
    """Read every weight and graph. Raises DamagedFileError, or OSError for a missing file."""
    bundle.verify_base_digest(
        job.bundle_directory,
        job.load_settings().base_digest,
        lambda name: hash_file(job.bundle_directory / name),
    )
    checksums = _read_checksums(job.path / _FILE_NAME)
    for path in (job.path / name for name in checksums):
        if not path.exists() and path.name != bundle.LEGACY_GRAPH_FILE_NAME:
            raise DamagedFileError(f"{path} is missing; {REMEDY}")
    for name, path in _list_files(job).items():
        verify_checksum(path, checksums.get(name))
        if name not in checksums and path.suffix == ".safetensors":
            try:
                safe_open(path, framework="numpy")  # Compares the file's size with its header.
            except SafetensorError as error:
                raise DamagedFileError(f"{path} is damaged: {error}; {REMEDY}") from error


def read_back_checksum(job: JobDirectory) -> str | None:
    """Return the SHA-256 that `prepare` recorded for the back's base weights."""
    return _read_checksums(job.path / _FILE_NAME).get(job.back_weights_path.name)


def verify_access_rules(job: JobDirectory) -> None:
    """Like verify_job_files, for the rules that a pool starts with. Only their owner can read them."""
    path = job.path / ACCESS_RULES_FILE_NAME
    if not path.exists():
        raise DamagedFileError(f"{path} is missing; {REMEDY}")
    verify_checksum(path, _read_checksums(job.path / _FILE_NAME).get(path.name))
    read_access_rules(job.path)


def verify_checksum(path: Path, expected_sha256: str | None) -> None:
    if (sha256 := hash_file(path)) != (expected_sha256 or sha256):
        raise DamagedFileError(f"{path} is damaged: it lacks sha256={expected_sha256}; {REMEDY}")


def _list_files(job: JobDirectory) -> dict[str, Path]:
    paths = [job.back_weights_path, job.bundle_directory / bundle.GRAPH_FILE_NAME]
    paths += filter(Path.is_file, [job.adapter_weights_path, *job.huggingface_directory.rglob("*")])
    if job.load_settings().architecture.has_learned_positions:
        paths.append(job.position_weights_path)
    return {path.relative_to(job.path).as_posix(): path for path in paths}


def _read_checksums(path: Path) -> dict[str, str]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, str])
    except FileNotFoundError:
        return {}
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedFileError(f"{path} is damaged: {error}; {REMEDY}") from error
