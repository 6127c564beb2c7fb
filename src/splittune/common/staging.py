"""Output directories that receive their files only once all of them are complete.

A writer holds a lock file in the output directory and fills a staging directory beside it. It lists the
entries in the lock file before it moves them, so that it, or the next writer after a crash, can undo a
partial move. If the writer is killed, a process that runs this module does so at once.
"""

import fcntl
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from splittune.common.durability import create_directory, sync_path
from splittune.common.errors import InvalidInputError

_STAGING_PREFIX = ".staging-"
_LOCK_NAME = f"{_STAGING_PREFIX}lock"
_STAGING_NAME = f"{_STAGING_PREFIX}output"
# safetensors and tokenizers raise no OSError for an I/O error; their messages contain this text.
_RUST_IO_ERROR_TEXT = "(os error "


def check_directory_is_empty(parameter: str, directory: Path) -> None:
    """Raise InvalidInputError if directory holds anything but the remains of an interrupted run."""
    if not directory.exists():
        return
    partial_names = _list_partial_output(directory)  # First, since a cleanup may be removing them.
    names = {path.name for path in directory.iterdir()}.difference(partial_names)
    if any(not name.startswith((_STAGING_PREFIX, "lost+found")) for name in names):
        raise InvalidInputError(f"{parameter}={directory} is not empty; choose a new directory")


@contextmanager
def stage_directory(directory: Path, marker_name: str) -> Iterator[Path]:
    """Yield a temporary directory; on success, sync its entries and move them into directory.

    The file marker_name moves last, so its presence implies that of the others. An exception removes all
    new entries. An I/O error is raised as an OSError that names directory.
    """
    create_directory(directory)
    staging_directory = directory / _STAGING_NAME
    with _start_cleanup_process(directory), _open_lock_file(directory) as lock_file:
        _discard_output(directory, _list_partial_output(directory), lock_file)
        try:
            with _describe_io_errors(directory):
                staging_directory.mkdir()
                yield staging_directory
                _move_entries(directory, marker_name, lock_file)
            _discard_output(directory, [], lock_file)
            (directory / _LOCK_NAME).unlink()
        except BaseException:
            _discard_output(directory, _list_moved_names(directory), lock_file)
            (directory / _LOCK_NAME).unlink(missing_ok=True)
            raise


@contextmanager
def _open_lock_file(directory: Path) -> Iterator[BinaryIO]:
    path = directory / _LOCK_NAME
    while True:
        with path.open("ab", buffering=0) as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # Only a writer's lock is exclusive.
            except BlockingIOError:
                raise InvalidInputError(f"another process is writing to {directory}") from None
            fcntl.flock(file, fcntl.LOCK_EX)  # Waits for a cleanup process.
            if _is_linked(file, path):
                yield file
                return


def _is_linked(file: BinaryIO, path: Path) -> bool:
    """Return whether file is still at path. Its previous holder may have unlinked it before the lock."""
    try:
        return os.path.samestat(os.fstat(file.fileno()), path.stat())
    except FileNotFoundError:
        return False


@contextmanager
def _start_cleanup_process(directory: Path) -> Iterator[None]:
    """Run `_clean_up_after_exit` in a process that signals to this one's group do not reach."""
    with subprocess.Popen(
        [sys.executable, "-P", "-m", __name__, directory.resolve()],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    ) as process:
        try:
            yield
        finally:
            process.kill()


def _clean_up_after_exit(directory: Path) -> None:
    """Wait until the writer's exit closes the standard input, then remove all but complete output."""
    sys.stdin.buffer.read()
    path = directory / _LOCK_NAME
    with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        if _is_linked(file, path):
            _discard_output(directory, _list_partial_output(directory), file)
            path.unlink()


@contextmanager
def _describe_io_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if not isinstance(error, OSError) and _RUST_IO_ERROR_TEXT not in str(error):
            raise
        # copytree collects a (source, destination, reason) tuple for every file that failed.
        is_error_list = isinstance(error, shutil.Error) and isinstance(error.args[0], list)
        reason = error.args[0][0][2] if is_error_list else error
        raise OSError(f"cannot write {directory}: {reason}") from error


def _move_entries(directory: Path, marker_name: str, lock_file: BinaryIO) -> None:
    staging_directory = directory / _STAGING_NAME
    for path in staging_directory.rglob("*"):
        if path.suffix == ".safetensors":  # safetensors creates files with mode 0600, ignoring the umask.
            shutil.copymode(staging_directory / marker_name, path)
        sync_path(path)
    # Subdirectories move first, so output that appeared since the caller's check fails the first rename.
    paths = sorted(staging_directory.iterdir(), key=lambda path: (path.name == marker_name, path.is_file()))
    sync_path(staging_directory)
    (directory / _LOCK_NAME).write_text("".join(f"{path.name}\n" for path in paths), encoding="utf-8")
    os.fsync(lock_file.fileno())
    sync_path(directory)
    for path in paths:
        path.rename(directory / path.name)
        sync_path(directory)


def _read_listed_names(directory: Path) -> list[str]:
    try:
        return (directory / _LOCK_NAME).read_text(encoding="utf-8").split("\n")[:-1]
    except FileNotFoundError:
        return []


def _list_moved_names(directory: Path) -> list[str]:
    """Return the listed entries that have left the staging directory, in the order of their moves."""
    staging_directory = directory / _STAGING_NAME
    return [name for name in _read_listed_names(directory) if not (staging_directory / name).exists()]


def _list_partial_output(directory: Path) -> list[str]:
    """Return the entries that a writer has moved, unless it has moved all of them."""
    moved_names = _list_moved_names(directory)
    return [] if moved_names == _read_listed_names(directory) else moved_names


def _discard_output(directory: Path, moved_names: list[str], lock_file: BinaryIO) -> None:
    """Delete moved_names and all staging entries but the lock file. Can be repeated after a crash."""
    for path in (directory / name for name in reversed(moved_names)):
        if path.exists():
            path.rename(directory / _STAGING_NAME / path.name)
    lock_file.truncate(0)
    for path in directory.glob(f"{_STAGING_PREFIX}*"):
        if path.is_dir():
            shutil.rmtree(path)
        elif path.name != _LOCK_NAME:
            path.unlink()


if __name__ == "__main__":
    _clean_up_after_exit(Path(sys.argv[1]))
