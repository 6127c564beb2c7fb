"""The file synchronization and checksums that devices, servers and tools share."""

import contextlib
import fcntl
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path


def sync_path(path: Path) -> None:
    """Make a file's content or a directory's entries durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError:
        # Linux marks the pages of a failed write-back clean. Evicting them makes later reads, also those
        # of another process, return what the disk holds.
        _evict_pages(descriptor)
        raise
    finally:
        os.close(descriptor)


def evict_cached_pages(path: Path) -> None:
    """Advise the kernel to read the file from the disk the next time."""
    with path.open("rb") as file:
        _evict_pages(file.fileno())


def _evict_pages(descriptor: int) -> None:
    if hasattr(os, "posix_fadvise"):
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def create_directory(directory: Path) -> None:
    """Create directory and its missing ancestors, and make their entries durable."""
    missing_directories = [path for path in (directory, *directory.parents) if not path.exists()]
    directory.mkdir(parents=True, exist_ok=True)
    for path in missing_directories:
        sync_path(path.parent)


def commit_file(temporary_path: Path, path: Path) -> None:
    """Rename temporary_path to path. After a power loss, path has either its old or its new content."""
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Wait until no other block holds the lock of directory. It is not reentrant."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def hash_file(path: Path) -> str:
    """Return the hexadecimal SHA-256 of the file's content."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
