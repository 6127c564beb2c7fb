"""Responses that carry a large file."""

import asyncio
import contextlib
import logging
import os
import selectors
import socket
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from pathlib import Path
from typing import BinaryIO, TypeVar

from aiohttp import web

from splittune.common.buffers import Buffer
from splittune.common.checked_file import CheckedFile, DamagedFileError
from splittune.common.concurrency import run_until_first
from splittune.protocol.messages import RefusalCause
from splittune.server.interface import build_refusal

_logger = logging.getLogger(__name__)
_Export = TypeVar("_Export")
_CHUNK_SIZE_BYTES = 1 << 17
_VERIFIED_PART_BYTES = 1 << 22
_MAX_EXPORT_COUNT = 8
_PART_SECONDS = 0.1  # A client occupies a thread for no longer at a time.
_MAX_WAIT_SECONDS = 0.003  # The event loop waits for a slower client.
# Rounds use the event loop's default threads, and must not queue behind downloads.
_EXECUTOR = ThreadPoolExecutor(2, "download")


class ExportQueue:
    """Bounds the temporary files of one kind of download, and writes none for a client that has left."""

    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(_MAX_EXPORT_COUNT)
        self._write_lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def enter_export(
        self, request: web.Request, export: contextlib.AbstractAsyncContextManager[_Export]
    ) -> AsyncIterator[_Export]:
        """Yield the value of export. Raises RequestError at the limit."""
        if self._slots.locked():
            raise build_refusal(RefusalCause.UNAVAILABLE, 1.0)
        async with self._slots, contextlib.AsyncExitStack() as stack:
            async with self._write_lock:
                _get_open_transport(request)
                result = await stack.enter_async_context(export)
            yield result


async def stream_file(
    request: web.Request, path: Path, *, content: CheckedFile | None = None
) -> web.StreamResponse:
    """Send the file to the front end before returning, so that the caller may delete it.

    The kernel copies it on a thread. `web.FileResponse` would pass every chunk through the event loop,
    because uvloop has no `sendfile`. With content, which the file must always have, it accepts ranges.

    A client's checksum cannot tell which server has sent a damaged range, so that raises OSError.
    """
    with path.open("rb") as file:
        size_bytes = os.fstat(file.fileno()).st_size if content is None else content.size_bytes
        response, offset, stop = _build_response(request, size_bytes, accepts_range=content is not None)
        if content is not None and response.status == HTTPStatus.PARTIAL_CONTENT:
            await _verify_range(content, file, offset, stop)
        with _abort_on_error(request):
            await response.prepare(request)
            while offset < stop and request.method != "HEAD":
                offset = await _send_next_part(request, file, offset, stop)
        return response


async def stream_bytes(request: web.Request, body: bytes, content_type: str) -> web.StreamResponse:
    """Send a body that many requests share. `web.Response` would copy all of it for each, at once."""
    response = web.StreamResponse(headers={"Content-Type": content_type})
    response.content_length = len(body)
    with _abort_on_error(request):
        await response.prepare(request)
        for offset in range(0, 0 if request.method == "HEAD" else len(body), _CHUNK_SIZE_BYTES):
            await response.write(body[offset : offset + _CHUNK_SIZE_BYTES])
    return response


async def stream_parts(
    request: web.Request, parts: Iterator[Buffer], is_outdated: Callable[[], bool]
) -> web.StreamResponse:
    """Send the parts of a blocking iterator. Closes the connection as soon as is_outdated returns True."""
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})

    async def send_parts() -> None:
        await response.prepare(request)
        loop = asyncio.get_running_loop()
        while (part := await loop.run_in_executor(_EXECUTOR, lambda: next(parts, None))) is not None:
            await response.write(memoryview(part))

    async def abort_when_outdated() -> None:
        while not is_outdated():
            await asyncio.sleep(_PART_SECONDS)
        raise ConnectionAbortedError("the content is outdated")

    with _abort_on_error(request):
        await run_until_first(send_parts(), abort_when_outdated())
    return response


@contextlib.contextmanager
def _abort_on_error(request: web.Request) -> Iterator[None]:
    """Close the connection on an OSError. After the headers, an error response would be part of the body."""
    try:
        yield
    except OSError as error:
        if not isinstance(error, ConnectionError):
            _logger.warning("aborted the response to path=%r: %s", request.path, error)
        if request.transport is not None:
            request.transport.abort()


def _get_open_transport(request: web.Request) -> asyncio.Transport:
    if request.transport is None or request.transport.is_closing():
        raise ConnectionResetError("the client closed the connection")
    return request.transport


async def _send_next_part(request: web.Request, file: BinaryIO, offset: int, stop: int) -> int:
    """Wait until the client reads, send some bytes from offset on, and return the next offset."""
    while (transport := _get_open_transport(request)).get_write_buffer_size():  # The headers.
        await asyncio.sleep(0.001)
    with contextlib.ExitStack() as stack:
        # The thread has descriptors of its own, because it outlives a cancellation.
        descriptor = os.dup(transport.get_extra_info("socket").fileno())
        connection = stack.enter_context(socket.socket(fileno=descriptor))
        await _wait_until_writable(connection)
        arguments = connection, os.fdopen(os.dup(file.fileno()), "rb"), offset, stop
        stack.pop_all()
    return await asyncio.shield(asyncio.get_running_loop().run_in_executor(_EXECUTOR, _send_part, *arguments))


async def _verify_range(content: CheckedFile, file: BinaryIO, offset: int, stop: int) -> None:
    def verify_part(start: int) -> None:
        content.read_range(start, min(start + _VERIFIED_PART_BYTES, stop), file.fileno())

    try:
        for start in range(offset, stop, _VERIFIED_PART_BYTES):
            await asyncio.get_running_loop().run_in_executor(_EXECUTOR, verify_part, start)
    except DamagedFileError as error:  # It would be taken for the client's mistake.
        raise OSError(f"{error}; restore it from another copy of the job") from error


def _build_response(
    request: web.Request, size_bytes: int, accepts_range: bool
) -> tuple[web.StreamResponse, int, int]:
    """Return the response, and the start and the stop of its content in the file."""
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
    start, stop = 0, size_bytes
    if accepts_range and "Range" in request.headers:
        try:
            start, stop, _ = request.http_range.indices(size_bytes)
        except ValueError:
            start = stop
        if start >= stop:
            response.set_status(HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)
            response.headers["Content-Range"] = f"bytes */{size_bytes}"
        else:
            response.set_status(HTTPStatus.PARTIAL_CONTENT)
            response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size_bytes}"
    response.content_length = stop - start
    return response, start, stop


async def _wait_until_writable(connection: socket.socket) -> None:
    loop, is_writable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_writer(connection, is_writable.set)
    try:
        await is_writable.wait()
    finally:
        loop.remove_writer(connection)


def _send_part(connection: socket.socket, file: BinaryIO, offset: int, stop: int) -> int:
    """Send from offset on for at most _PART_SECONDS, close both arguments, and return the next offset."""
    deadline = time.monotonic() + _PART_SECONDS
    with connection, file, selectors.PollSelector() as selector:
        if connection.family is not socket.AF_UNIX:
            raise ConnectionRefusedError("only the front end's socket carries unencrypted bytes")
        selector.register(connection, selectors.EVENT_WRITE)
        while offset < stop and time.monotonic() < deadline and selector.select(_MAX_WAIT_SECONDS):
            with contextlib.suppress(BlockingIOError):
                if not (sent_bytes := os.sendfile(connection.fileno(), file.fileno(), offset, stop - offset)):
                    raise ConnectionAbortedError(f"the file ends at {offset=}, before {stop=}")
                offset += sent_bytes
    return offset
