"""Background tasks that both the server and its front end run."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from splittune.common.errors import InvalidInputError

_logger = logging.getLogger(__name__)
_CERTIFICATE_POLL_SECONDS = 1.0


async def run_until_first_exit(coroutines: list[Coroutine[Any, Any, None]]) -> None:
    """Run coroutines until one returns or raises, then cancel the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    for task in finished:
        task.result()


async def watch_certificate(path: Path, certificate: bytes, reload_certificate: Callable[[], None]) -> None:
    """Forever: call reload_certificate on a thread when the file at path differs from the loaded one."""
    logged_message = None
    while True:
        await asyncio.sleep(_CERTIFICATE_POLL_SECONDS)
        try:
            if (content := await asyncio.to_thread(path.read_bytes)) != certificate:
                await asyncio.to_thread(reload_certificate)
                certificate, logged_message = content, None
                _logger.info("loaded a new certificate from %s", path)
        except (InvalidInputError, OSError) as error:
            if str(error) != logged_message:
                logged_message = str(error)
                _logger.warning("keeping the previous certificate, and retrying: %s", error)
