"""`replication.ports.Disk` on a directory of the local file system."""

import asyncio
import errno
import fcntl
import os
import shutil
import threading
import zlib
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice, starmap
from pathlib import Path
from typing import TypeVar

from splittune.common.buffers import Buffer
from splittune.common.durability import evict_cached_pages, sync_path
from splittune.common.errors import InvalidInputError

_Result = TypeVar("_Result")
_THREAD_COUNT = 4
_CLOSE_TIMEOUT_SECONDS = 1.5
_MAX_BUFFER_COUNT = os.sysconf("SC_IOV_MAX")


def _write_buffers(descriptor: int, offset: int, buffers: Sequence[Buffer]) -> None:
    """Write in few system calls, because each must regain the GIL (journal/0490)."""
    views = deque(memoryview(buffer).cast("B") for buffer in buffers if len(buffer))
    while views:
        written_bytes = os.pwritev(descriptor, list(islice(views, _MAX_BUFFER_COUNT)), offset)
        offset += written_bytes
        while views and written_bytes >= len(views[0]):
            written_bytes -= len(views.popleft())
        if written_bytes:
            views[0] = views[0][written_bytes:]


def _lock_directory(path: Path) -> int:
    """Return a descriptor that holds the lock. Raises InvalidInputError if another process has it."""
    sync_path(path.resolve().parent)
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise InvalidInputError(f"data directory {path} is in use by another process") from None
    return descriptor


class DirectoryDisk:
    """Runs blocking file calls on threads. Holds an exclusive lock on the directory until `close`."""

    def __init__(self, path: Path) -> None:
        if not path.is_dir():  # A frozen file system blocks mkdir even for an existing directory.
            path.mkdir(parents=True, exist_ok=True, mode=0o700)
        self._path = path
        self._descriptor = _lock_directory(path)
        self._directory_stat: os.stat_result | None = os.fstat(self._descriptor)
        self._executors: dict[tuple[str, int], ThreadPoolExecutor] = {}

    def close(self) -> None:
        """Release the directory once pending calls have ended. Returns before that if one hangs."""

        def release_directory() -> None:
            for executor in self._executors.values():
                executor.shutdown()
            os.close(self._descriptor)

        thread = threading.Thread(target=release_directory, name="disk-close", daemon=True)
        thread.start()
        thread.join(_CLOSE_TIMEOUT_SECONDS)

    async def write(self, name: str, offset: int, buffers: Sequence[Buffer]) -> None:
        def write_file() -> None:
            descriptor = os.open(self._path / name, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                _write_buffers(descriptor, offset, buffers)
            finally:
                os.close(descriptor)

        await self._run_ordered(name, write_file)

    async def sync(self, name: str) -> None:
        def sync_file() -> None:
            sync_path(self._path / name)
            os.fsync(self._descriptor)

        await self._run_ordered(name, sync_file)

    async def read(self, name: str, offset: int, size_bytes: int) -> bytes:
        return await self._run_ordered(name, lambda: self._read_file(name, offset, size_bytes))

    async def read_ranges(self, ranges: Sequence[tuple[str, int, int]]) -> list[bytes]:
        name = ranges[0][0] if ranges else ""
        thread_key = f"ranges/{name}-{ranges[:1]}"  # Spreads concurrent calls over the threads.
        return await self._run_ordered(thread_key, lambda: list(starmap(self._read_file, ranges)))

    async def read_linked(
        self, name: str, offset: int, size_bytes: int, find_next: Callable[[bytes], int | None]
    ) -> list[bytes]:
        def read_rows(offset: int | None = offset) -> list[bytes]:
            rows = []
            with suppress(FileNotFoundError), (self._path / name).open("rb", buffering=0) as file:
                while offset is not None:
                    if len(row := os.pread(file.fileno(), size_bytes, offset)) < size_bytes:
                        break
                    rows.append(row)
                    offset = find_next(row)
            return rows

        return await self._run_ordered(name, read_rows)

    async def evict_cached_pages(self, name: str) -> None:
        def evict_pages() -> None:
            with suppress(FileNotFoundError):
                evict_cached_pages(self._path / name)

        await self._run_ordered(name, evict_pages)

    async def link_file(self, name: str, new_name: str) -> None:
        await self._run_ordered(new_name, lambda: os.link(self._path / name, self._path / new_name))

    async def rename_file(self, name: str, new_name: str) -> None:
        await self._run_ordered(new_name, lambda: os.replace(self._path / name, self._path / new_name))

    async def reopen_directory(self) -> bool:
        """Raises InvalidInputError while another process uses the new directory."""

        def replace_descriptor() -> bool:
            if self._has_same_directory():
                return False
            self._directory_stat = None
            with suppress(OSError):  # The new directory's user may be waiting for the old one.
                fcntl.flock(self._descriptor, fcntl.LOCK_UN)
            old_descriptor, self._descriptor = self._descriptor, _lock_directory(self._path)
            self._directory_stat = os.fstat(self._descriptor)
            with suppress(OSError):
                os.close(old_descriptor)
            return True

        if is_replaced := await self._run_on_thread("reopen", replace_descriptor):
            self._executors = {}  # The old directory may block their threads, which otherwise end.
        return is_replaced

    async def get_free_bytes(self) -> int:
        return await self._run_ordered("", lambda: shutil.disk_usage(self._path).free)

    async def list_sizes(self) -> dict[str, int]:
        def list_files() -> dict[str, int]:
            sizes = {}
            for path in self._path.iterdir():
                with suppress(FileNotFoundError):  # Another thread deleted it.
                    sizes[path.name] = path.stat().st_size
            return sizes

        return await self._run_ordered("", list_files)

    async def delete(self, name: str) -> None:
        await self._run_ordered(name, lambda: (self._path / name).unlink(missing_ok=True))

    def _read_file(self, name: str, offset: int, size_bytes: int) -> bytes:
        try:  # A file object costs two more transfers of the GIL, for each tile and round of a replay.
            descriptor = os.open(os.path.join(self._path, name), os.O_RDONLY)
        except FileNotFoundError:
            return b""
        try:
            return os.pread(descriptor, size_bytes, offset)
        finally:
            os.close(descriptor)

    def _has_same_directory(self) -> bool:
        directory_stat = self._directory_stat  # Another thread may clear it during `os.stat`.
        return directory_stat is not None and os.path.samestat(os.stat(self._path), directory_stat)

    async def _run_ordered(self, name: str, call: Callable[[], _Result]) -> _Result:
        directory_stat = self._directory_stat

        def call_in_directory() -> _Result:
            if directory_stat is not self._directory_stat or not self._has_same_directory():
                raise OSError(errno.ESTALE, f"data directory {self._path} was replaced")
            return call()

        return await self._run_on_thread(name, call_in_directory)

    async def _run_on_thread(self, name: str, call: Callable[[], _Result]) -> _Result:
        # One thread per name keeps call order. Each name prefix has its own threads, so that a large
        # snapshot never delays the round log or a history read.
        key = (name.partition("-")[0], zlib.crc32(name.encode()) % _THREAD_COUNT)
        if key not in self._executors:
            self._executors[key] = ThreadPoolExecutor(1, thread_name_prefix="disk")
        return await asyncio.get_running_loop().run_in_executor(self._executors[key], call)
