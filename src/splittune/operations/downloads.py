"""Downloads from the operator API that go to a file, so that memory does not grow with the model."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from splittune.common.credentials import Credential
from splittune.common.errors import SplittuneError
from splittune.operations.client import OperatorClient


def download_file(
    urls: Sequence[str], credential: Credential, request_path: str, output_path: Path, timeout_seconds: float
) -> None:
    """Try each of urls until one sends the whole body. timeout_seconds limits retries and each read."""

    def write_chunks(chunks: Iterator[bytes]) -> None:
        with _convert_write_error(output_path):
            output_path.write_bytes(b"")
        for chunk in chunks:
            with _convert_write_error(output_path), output_path.open("ab") as file:
                file.write(chunk)

    with OperatorClient(urls, credential, timeout_seconds) as client:
        client.stream_body(request_path, write_chunks)


@contextlib.contextmanager
def _convert_write_error(path: Path) -> Iterator[None]:
    """Distinguish a local failure, such as a full disk, from a network failure, which is retried."""
    try:
        yield
    except OSError as error:
        raise SplittuneError(f"cannot write {path}: {error.strerror}") from error
