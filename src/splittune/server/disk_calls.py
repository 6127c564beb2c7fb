"""File operations in the data directory that bypass the member's `MonitoredDisk`."""

import asyncio
from collections.abc import Callable
from typing import NoReturn, ParamSpec, Protocol, TypeVar

from splittune.common.concurrency import run_until_first

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_POLL_SECONDS = 0.25  # A replaced directory fails its check for at least a probe's interval.


class DirectoryOwner(Protocol):
    async def check_directory(self) -> None:
        """Raise OSError while the disk hangs, and until a replaced directory is accepted."""


async def run_disk_call(
    owner: DirectoryOwner,
    function: Callable[_Parameters, _Result],
    *arguments: _Parameters.args,
    **options: _Parameters.kwargs,
) -> _Result:
    """Like `asyncio.to_thread`, but raises OSError once the disk has failed, so that no lock outlasts it.

    function may still continue after that, so it must not change the caller's state.
    """

    async def watch_directory() -> NoReturn:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            await owner.check_directory()

    return await run_until_first(asyncio.to_thread(function, *arguments, **options), watch_directory())
