"""Reloads a renewed certificate, in both the server and its front end."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

from splittune.common.errors import InvalidInputError

_logger = logging.getLogger(__name__)
_CERTIFICATE_POLL_SECONDS = 1.0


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
