"""Checks that a copy of a job has the files that `prepare` wrote.

`base_digest` covers the front's weights, the embedding and the tokenizer. checksums.json, which jobs from
before release 0.3.1 lack, maps the path of each other file that `prepare` derives from the model
or from the previous job to its SHA-256.
"""

from pathlib import Path

import msgspec
from safetensors import SafetensorError, safe_open

from splittune.common.checked_file import DamagedFileError
from splittune.common.durability import hash_file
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
    (job.path / _FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(checksums)) + b"\n")


def verify_job_files(job: JobDirectory) -> None:
    """Read every weight and graph. Raises DamagedFileError, or OSError for a missing file."""
    bundle.verify_base_digest(
        job.bundle_directory,
        job.load_settings().base_digest,
        lambda name: hash_file(job.bundle_directory / name),
    )
    checksums = _read_checksums(job.path / _FILE_NAME)
    for path in (job.path / name for name in (*checksums, ACCESS_RULES_FILE_NAME)):
        if not path.exists() and path.name != bundle.INT8_GRAPH_FILE_NAME:
            raise DamagedFileError(f"{path} is missing; {REMEDY}")
    read_access_rules(job.path)
    for name, path in _list_files(job).items():
        if (sha256 := hash_file(path)) != checksums.get(name, sha256):
            raise DamagedFileError(f"{path} is damaged: it lacks sha256={checksums[name]}; {REMEDY}")
        if name not in checksums and path.suffix == ".safetensors":
            try:
                safe_open(path, framework="numpy")  # Compares the file's size with its header.
            except SafetensorError as error:
                raise DamagedFileError(f"{path} is damaged: {error}; {REMEDY}") from error


def _list_files(job: JobDirectory) -> dict[str, Path]:
    paths = [job.back_weights_path, job.bundle_directory / bundle.GRAPH_FILE_NAME]
    paths += job.bundle_directory.glob(bundle.INT8_GRAPH_FILE_NAME)  # An operator may delete it.
    paths += filter(Path.is_file, job.huggingface_directory.rglob("*"))
    paths.append(job.path / ACCESS_RULES_FILE_NAME)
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
