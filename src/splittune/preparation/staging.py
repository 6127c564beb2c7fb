"""Output directories that receive their files only once all of them are complete."""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from splittune.protocol.durability import sync_path
from splittune.protocol.errors import InvalidInputError

STAGING_PREFIX = ".staging-"


def check_directory_is_empty(parameter: str, directory: Path) -> None:
    """Raise InvalidInputError if directory holds anything but the remains of an interrupted run."""
    if directory.exists() and any(
        not path.name.startswith((STAGING_PREFIX, "lost+found")) for path in directory.iterdir()
    ):
        raise InvalidInputError(f"{parameter}={directory} is not empty; choose a new directory")


@contextmanager
def stage_directory(directory: Path, marker_name: str) -> Iterator[Path]:
    """Yield a temporary directory; on success, sync its entries and move them into directory.

    The file marker_name moves last, so its presence implies that of the others. Subdirectories move first,
    so the slower of two concurrent writers fails before it replaces a file.
    """
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=STAGING_PREFIX, dir=directory) as staging_name:
        staging_directory = Path(staging_name)
        yield staging_directory
        for path in staging_directory.rglob("*"):
            if path.suffix == ".safetensors":  # safetensors creates files with mode 0600, ignoring the umask.
                shutil.copymode(staging_directory / marker_name, path)
            sync_path(path)
        entries = sorted(
            staging_directory.iterdir(), key=lambda path: (path.name == marker_name, path.is_file())
        )
        for path in entries:
            path.rename(directory / path.name)
            sync_path(directory)
