"""The file synchronization that devices, servers and tools share."""

import os
from pathlib import Path


def sync_path(path: Path) -> None:
    """Make a file's content or a directory's entries durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
