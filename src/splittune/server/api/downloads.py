"""Responses that carry a temporary file."""

import asyncio
import contextlib
import os
import selectors
import socket
import time
from pathlib import Path
from typing import BinaryIO

from aiohttp import web

_PART_SECONDS = 0.1  # A slow client occupies a thread for no longer at a time.


async def stream_file(request: web.Request, path: Path) -> web.StreamResponse:
    """Send the file to the front end before returning, so that the caller may delete it.

    The kernel copies it on a thread. `web.FileResponse` would pass every chunk through the event loop,
    because uvloop has no `sendfile`.
    """
    with path.open("rb") as file:
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        size_bytes = response.content_length = os.fstat(file.fileno()).st_size
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            offset = size_bytes if request.method == "HEAD" else 0
            while offset < size_bytes and (transport := request.transport) and not transport.is_closing():
                if transport.get_write_buffer_size():  # The headers.
                    await asyncio.sleep(0.001)
                    continue
                # The thread has descriptors of its own, because it outlives a cancellation.
                connection = socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno()))
                source = os.fdopen(os.dup(file.fileno()), "rb")
                offset = await asyncio.get_running_loop().run_in_executor(
                    None, _send_part, connection, source, offset, size_bytes
                )
        return response


def _send_part(connection: socket.socket, file: BinaryIO, offset: int, size_bytes: int) -> int:
    """Send from offset on for at most _PART_SECONDS, close both arguments, and return the next offset."""
    deadline = time.monotonic() + _PART_SECONDS
    with connection, file, selectors.PollSelector() as selector:
        if connection.family is not socket.AF_UNIX:
            raise ConnectionRefusedError("only the front end's socket carries unencrypted bytes")
        selector.register(connection, selectors.EVENT_WRITE)
        while (
            offset < size_bytes and (seconds := deadline - time.monotonic()) > 0 and selector.select(seconds)
        ):
            with contextlib.suppress(BlockingIOError):
                offset += os.sendfile(connection.fileno(), file.fileno(), offset, size_bytes - offset)
    return offset
