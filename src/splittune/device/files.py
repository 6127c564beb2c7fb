"""The lock on a device's data directory."""

import contextlib
import fcntl
import os
import sys
from collections.abc import Iterator
from pathlib import Path

from splittune.common.errors import SplittuneError


class DirectoryLockedError(SplittuneError):
    """Another `Device` has the data directory open."""


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create and lock directory. A forked child shares the lock, and cannot release it."""
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise DirectoryLockedError(
                f"data_directory={directory} is in use by another device process"
            ) from None
        owner_process_id = os.getpid()
        try:
            yield
        finally:
            # An owner that exits, as the parent of a daemon does, may leave the device to a child.
            is_exiting = isinstance(sys.exception(), GeneratorExit | SystemExit)
            if os.getpid() == owner_process_id and not is_exiting:
                fcntl.flock(file, fcntl.LOCK_UN)  # Closing the file would leave the lock to the children.
