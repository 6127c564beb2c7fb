"""Downloads from the operator API that go to a file, so that memory does not grow with the model."""

import contextlib
import http.client
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from splittune.administration.client import OperatorRejectedError, OperatorUnavailableError
from splittune.protocol.connection import normalize_url
from splittune.protocol.credentials import Credential, create_client_context
from splittune.protocol.messages import Rejection
from splittune.protocol.operator import OPERATOR_PREFIX

_RETRY_SECONDS = 0.5
_CONNECT_TIMEOUT_SECONDS = 4.0
_CHUNK_SIZE_BYTES = 1 << 20


def download_file(
    urls: Sequence[str], credential: Credential, request_path: str, output_path: Path, timeout_seconds: float
) -> None:
    """Try each of urls until one sends the whole body. timeout_seconds limits retries and each read."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        for url in map(normalize_url, urls):
            try:
                return _download_once(url, credential, request_path, output_path, timeout_seconds)
            except (OSError, http.client.HTTPException) as error:
                failure = f"cannot copy {url}{OPERATOR_PREFIX}{request_path} to {output_path}: {error}"
        if time.monotonic() >= deadline:
            raise OperatorUnavailableError(f"no download within {timeout_seconds=:g}: {failure}")
        time.sleep(_RETRY_SECONDS)


def _download_once(
    url: str, credential: Credential, request_path: str, output_path: Path, timeout_seconds: float
) -> None:
    connection = http.client.HTTPSConnection(
        url.removeprefix("https://"),
        context=create_client_context(credential.ca_certificate),
        timeout=_CONNECT_TIMEOUT_SECONDS,
    )
    with contextlib.closing(connection):
        headers = {"Authorization": credential.authorization}
        connection.request("GET", OPERATOR_PREFIX + request_path, headers=headers)
        connection.sock.settimeout(timeout_seconds)
        with connection.getresponse() as response:
            if response.status != http.HTTPStatus.OK:
                with contextlib.suppress(msgspec.DecodeError):
                    raise OperatorRejectedError(msgspec.json.decode(response.read(), type=Rejection))
                raise http.client.HTTPException(f"HTTP status {response.status}")
            with output_path.open("wb") as file:
                shutil.copyfileobj(response, file, _CHUNK_SIZE_BYTES)
            if response.length:  # read(size) reports a truncated body only if it is chunked.
                raise http.client.HTTPException(f"the last {response.length} bytes are missing")
