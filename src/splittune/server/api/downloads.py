"""Responses that carry a temporary file."""

import asyncio
import contextlib
import os
from pathlib import Path

from aiohttp import web

_CHUNK_SIZE_BYTES = 1 << 20


async def stream_file(request: web.Request, path: Path) -> web.StreamResponse:
    """Send the file before returning, unlike `web.FileResponse`, so that the caller may delete it."""
    with path.open("rb") as file:
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        response.content_length = os.fstat(file.fileno()).st_size
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            while request.method != "HEAD" and (
                chunk := await asyncio.to_thread(file.read, _CHUNK_SIZE_BYTES)
            ):
                await response.write(chunk)
        return response
