"""The file synchronization and checksums that devices, servers and tools share."""

import hashlib
import os
from pathlib import Path


def sync_path(path: Path) -> None:
    """Make a file's content or a directory's entries durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def commit_file(temporary_path: Path, path: Path) -> None:
    """Rename temporary_path to path. After a power loss, path has either its old or its new content."""
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


def hash_file(path: Path) -> str:
    """Return the hexadecimal SHA-256 of the file's content."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
