"""Keeps a client from timing out while a slow operator request is in progress (journal/0117).

The client's timeout limits silence, so it detects a failed server equally fast at any model size.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from aiohttp import web

from splittune.protocol.connection import PROGRESS_PREFERENCE
from splittune.server.replies import send_interim_response
from splittune.server.services import Services

_INTERVAL_SECONDS = 1.0
# A request that handles the back more slowly than this counts as stuck, for example on a failed disk.
_MIN_BYTES_PER_SECOND = 1e6


@contextlib.asynccontextmanager
async def report_progress(
    services: Services, send_report: Callable[[], Awaitable[None]]
) -> AsyncIterator[None]:
    """Call send_report once per interval until the block ends or counts as stuck, if the member serves."""

    async def send_reports() -> None:
        await asyncio.sleep(_INTERVAL_SECONDS)
        with contextlib.suppress(OSError):
            size_bytes = (await asyncio.to_thread(services.job.back_weights_path.stat)).st_size
            wait_seconds = services.settings.pool.get_request_timeout_seconds()
            deadline = time.monotonic() + wait_seconds + size_bytes / _MIN_BYTES_PER_SECOND
            while time.monotonic() < deadline:
                if services.member.is_serving:
                    await send_report()
                await asyncio.sleep(_INTERVAL_SECONDS)

    task = asyncio.create_task(send_reports())
    try:
        yield
    finally:
        task.cancel()


async def send_heartbeat(request: web.Request) -> None:
    """Send `102 Processing` if the front end asked for it on behalf of its client."""
    if request.headers.get("Prefer") == PROGRESS_PREFERENCE:
        send_interim_response(request)
