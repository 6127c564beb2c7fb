"""Responses that carry a large file."""

import asyncio
import contextlib
import os
import selectors
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from pathlib import Path
from typing import BinaryIO

from aiohttp import web

_PART_SECONDS = 0.1  # A client occupies a thread for no longer at a time.
_MAX_WAIT_SECONDS = 0.003  # The event loop waits for a slower client.
# Rounds use the event loop's default threads, and must not queue behind downloads.
_EXECUTOR = ThreadPoolExecutor(2, "download")


async def stream_file(request: web.Request, path: Path, *, accepts_range: bool = False) -> web.StreamResponse:
    """Send the file to the front end before returning, so that the caller may delete it.

    The kernel copies it on a thread. `web.FileResponse` would pass every chunk through the event loop,
    because uvloop has no `sendfile`. Set accepts_range only if every request gets the same file.
    """
    loop = asyncio.get_running_loop()
    with path.open("rb") as file:
        response, offset, stop = _build_response(request, os.fstat(file.fileno()).st_size, accepts_range)
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            offset = stop if request.method == "HEAD" else offset
            while offset < stop and (transport := request.transport) and not transport.is_closing():
                if transport.get_write_buffer_size():  # The headers.
                    await asyncio.sleep(0.001)
                    continue
                with socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno())) as connection:
                    await _wait_until_writable(connection)
                    # The thread has descriptors of its own, because it outlives a cancellation.
                    arguments = connection.dup(), os.fdopen(os.dup(file.fileno()), "rb"), offset, stop
                offset = await asyncio.shield(loop.run_in_executor(_EXECUTOR, _send_part, *arguments))
        return response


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
