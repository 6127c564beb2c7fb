"""A server's teachers on its disk, where they outlast a restart and need no memory but the page cache.

The files hold only weights that the pool once served as a checkpoint. Deleting them loses no acked step.
"""

import contextlib
import hashlib
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from splittune.common.checked_file import DamagedFileError
from splittune.common.durability import commit_file, create_directory
from splittune.job.architecture import WeightShapes
from splittune.model.tensor_files import encode_header

_INDEX_NAME = "teachers.json"
_TEMPORARY_NAME = ".tmp"


class StoredTeacher(msgspec.Struct, frozen=True, kw_only=True):
    file_name: str
    version: int  # Whose average the file holds.
    # The number and the record of that version's last step, which identify its history.
    step_count: int
    last_record: bytes
    sites: frozenset[str] = frozenset()  # For which it generates.


def write_teacher_file(
    directory: Path,
    shapes: WeightShapes,
    weights: Mapping[str, npt.NDArray[np.float32]],
    report_tensor: Callable[[], None] = lambda: None,
) -> Path:
    """Return a temporary file for `commit_teacher_file`. Looks up one tensor at a time."""
    create_directory(directory)
    with (path := directory / _TEMPORARY_NAME).open("wb") as file:
        file.write(encode_header(shapes, {}))
        for name in shapes:
            file.write(np.ascontiguousarray(weights[name]).data)
            report_tensor()
    return path


def commit_teacher_file(temporary_path: Path) -> Path:
    """Make the file durable under a name that is its checksum, and return that path."""
    path = temporary_path.with_name(_compute_file_name(temporary_path))
    commit_file(temporary_path, path)
    return path


def verify_teacher_file(path: Path) -> None:
    """Raises DamagedFileError or OSError."""
    if _compute_file_name(path) != path.name:
        raise DamagedFileError(f"{path} is damaged: its name is not its checksum")


def read_teacher_index(directory: Path) -> list[StoredTeacher]:
    """Return no teachers if the index is absent or damaged."""
    with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode((directory / _INDEX_NAME).read_bytes(), type=list[StoredTeacher])
    return []


def write_teacher_index(directory: Path, teachers: Sequence[StoredTeacher]) -> None:
    """Replace the index, and delete every file that it does not list."""
    kept_names = {teacher.file_name for teacher in teachers}
    if teachers:
        (directory / _TEMPORARY_NAME).write_bytes(msgspec.json.encode(teachers))
        commit_file(directory / _TEMPORARY_NAME, directory / _INDEX_NAME)
        kept_names.add(_INDEX_NAME)
    for path in directory.glob("*"):
        if path.name not in kept_names:
            path.unlink()


def _compute_file_name(path: Path) -> str:
    with path.open("rb") as file:
        return f"{hashlib.file_digest(file, xxhash.xxh3_128).hexdigest()}.safetensors"
