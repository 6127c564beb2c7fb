"""The lock on a device's data directory."""

import fcntl
from pathlib import Path
from typing import BinaryIO

from splittune.common.errors import SplittuneError


class DirectoryLockedError(SplittuneError):
    """Another `Device` has the data directory open."""


def lock_directory(directory: Path) -> BinaryIO:
    """Create and lock directory. Closing the returned file, or exiting the process, releases the lock."""
    directory.mkdir(parents=True, exist_ok=True)
    file = (directory / "lock").open("ab")
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        file.close()
        raise DirectoryLockedError(
            f"data_directory={directory} is in use by another device process"
        ) from None
    return file
