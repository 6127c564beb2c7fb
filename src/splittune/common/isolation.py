"""Confines defects in monitoring code, which must not stop acks or the replay of a log.

All members run that code on the same data, so an uncaught exception would stop them all at one version, and
again after each restart.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager

_RESTART_DELAY_SECONDS = 10.0
_logger = logging.getLogger(__name__)


@contextmanager
def isolate_failure(activity: str) -> Iterator[None]:
    """Log an exception of the block with its traceback, and continue after the block."""
    try:
        yield
    except Exception:
        _logger.exception("%s failed; training continues", activity)


async def run_isolated(activity: str, run: Callable[[], Awaitable[None]]) -> None:
    """Await run() forever, again after each failure."""
    while True:
        with isolate_failure(activity):
            await run()
        await asyncio.sleep(_RESTART_DELAY_SECONDS)
