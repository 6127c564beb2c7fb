"""Downloads from the operator API that go to a file, so that memory does not grow with the model."""

import contextlib
import tempfile
from collections.abc import Iterator
from io import FileIO
from pathlib import Path

from splittune.common.errors import SplittuneError
from splittune.operations.client import OperatorClient


def download_file(client: OperatorClient, request_path: str, output_path: Path) -> None:
    """Try each of client's URLs until one sends the whole body."""
    with _convert_write_error(output_path):
        file = output_path.open("wb", buffering=0)
    with file:
        _download_body(client, request_path, file, output_path)


@contextlib.contextmanager
def download_temporary_file(client: OperatorClient, request_path: str, directory: Path) -> Iterator[Path]:
    """Yield a path to the body, in an unnamed file on directory's disk, which no crash leaves behind."""
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        _download_body(client, request_path, file, directory)
        file.seek(0)
        yield Path(f"/dev/fd/{file.fileno()}")


def _download_body(client: OperatorClient, request_path: str, file: FileIO, reported_path: Path) -> None:
    def write_chunks(chunks: Iterator[bytes]) -> None:
        with _convert_write_error(reported_path):
            file.truncate(file.seek(0))
        for chunk in chunks:
            with _convert_write_error(reported_path):
                while chunk:  # An unbuffered write may be partial.
                    chunk = chunk[file.write(chunk) :]

    client.stream_body(request_path, write_chunks)


@contextlib.contextmanager
def _convert_write_error(path: Path) -> Iterator[None]:
    """Distinguish a local failure, such as a full disk, from a network failure, which is retried."""
    try:
        yield
    except OSError as error:
        raise SplittuneError(f"cannot write {path}: {error.strerror}") from error
