"""Decides whether the files of a disk count as copies, also while no round uses it (journal/0550).

A copy is data that this disk has synced, identified by its content, while `holds_copies` is true.
"""

import asyncio
import errno
import logging
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from typing import TypeVar

from splittune.common.buffers import Buffer
from splittune.common.concurrency import ChangeSignal, get_time
from splittune.common.errors import SplittuneError
from splittune.replication.formats.round_log import parse_entry_names
from splittune.replication.ports import Disk, is_damage_error

_Result = TypeVar("_Result")
MARKER_NAME = "marker"
PROBE_INTERVAL_SECONDS = 1.0
MAX_PROBE_AGE_SECONDS = 20.0
_TICK_SECONDS = 0.5
_logger = logging.getLogger(__name__)


class MonitoredDisk:
    """A `Disk` whose calls raise OSError instead of hanging, and instead of using a replaced directory."""

    def __init__(self, disk: Disk, incarnation: str, timeout_seconds: float, signal: ChangeSignal) -> None:
        """The disk has failed once a call takes timeout_seconds. signal is notified when `error` changes."""
        self.error = ""  # Describes the failure, until a probe passes again.
        self._disk = disk
        self._incarnation = incarnation
        self._timeout_seconds = timeout_seconds
        self._signal = signal
        self._running_seconds = 0.0  # Counts ticks, so a pause of the process is no hang of the disk.
        self._passed_seconds = 0.0  # Its value when the last probe passed.
        self._read_seconds = 0.0  # Likewise for its read alone; -inf after a failed one.
        self._pending_calls: dict[asyncio.Timeout, tuple[float, str]] = {}  # Start and file name, in order.
        self._hung_names: set[str] = set()
        self._is_replaced = False  # The directory has other contents, which have not been accepted yet.
        self._replacement_sizes: dict[str, int] | None = None  # The last listing of such contents.
        self._min_sizes: dict[str, int] = {}  # Of the files that must exist. No file is ever truncated.
        self._known_names: set[str] | None = None  # Of accepted and created files. None during the start.
        self._deleted_names: set[str] = set()  # They stay known until a later listing starts.
        self._probe_count = 0
        self._synced_marker = b""

    @property
    def holds_copies(self) -> bool:
        """Whether the disk has recently passed a write, and a read that bypassed the page cache."""
        return not self.error and self._running_seconds - self._passed_seconds < MAX_PROBE_AGE_SECONDS

    @property
    def is_readable(self) -> bool:
        """Whether others can copy from the disk. That also holds for a read-only one, which is no copy."""
        is_recent = self._running_seconds - self._read_seconds < MAX_PROBE_AGE_SECONDS
        return self.holds_copies or (is_recent and not (self._hung_names or self._is_replaced))

    @property
    def pending_seconds(self) -> float:
        """The age of the oldest unfinished call, or 0."""
        return next((self._running_seconds - start for start, _ in self._pending_calls.values()), 0.0)

    @asynccontextmanager
    async def open_directory(self) -> AsyncIterator[None]:
        """Make one attempt to start. The block checks the files, and calls `accept_directory`."""
        try:
            await self.reopen_directory()
            await self._wait_for_hung_calls()
            self._is_replaced, self._hung_names = False, set()
            self._known_names, self._synced_marker = None, b""
            yield
        except OSError as error:
            self._set_error(str(error))
            raise
        if not (self._is_replaced or self._hung_names):
            self._record_passed_probe()

    async def accept_directory(self) -> None:
        """From now on, detect any replacement of the current files."""
        await self._write_marker(is_durable=False)  # The first probe syncs it.
        await self._compare_files(accepts_files=True)

    async def check_marker(self) -> None:
        """Raise OSError if other contents have replaced the accepted ones. It precedes every change."""
        prefix = self._synced_marker[: len(self._incarnation)]  # A concurrent probe writes the same bytes.
        try:
            [content] = await self._track_call(
                MARKER_NAME, self._get_disk().read_ranges([(MARKER_NAME, 0, len(prefix))])
            )
        except OSError as error:
            if is_damage_error(error):  # The probe reports it.
                return
            raise
        if content != prefix:
            self._report_replacement()
        self._get_disk()

    async def monitor_forever(
        self,
        check_directory: Callable[[Disk], Awaitable[None]],
        update_files: Callable[[Collection[str], Collection[str]], None],
    ) -> None:
        """check_directory raises SplittuneError or OSError unless a replaced directory may be used.

        update_files receives the names of files that have lost content, and after a failure those that exist.
        """
        while True:
            read_seconds = -math.inf
            try:
                await self._check_continuity()
                read_seconds = self._running_seconds
                if is_replaced := self._is_replaced:
                    await check_directory(self._disk)
                await self._write_marker()
                update_files(*await self._compare_files(accepts_files=is_replaced))
                self._record_passed_probe()
            except (OSError, SplittuneError) as error:
                self._set_error(str(error))
            self._read_seconds = read_seconds
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def write(self, name: str, offset: int, buffers: Sequence[Buffer]) -> None:
        await self._change_file(name, lambda: self._disk.write(name, offset, buffers))

    async def sync(self, name: str) -> None:
        await self._track_call(name, self._get_disk().sync(name))
        self._min_sizes.setdefault(name, 0)

    async def read(self, name: str, offset: int, size_bytes: int) -> bytes:
        return await self._track_call(name, self._get_disk().read(name, offset, size_bytes))

    async def read_ranges(self, ranges: Sequence[tuple[str, int, int]]) -> list[bytes]:
        return await self._track_call(MARKER_NAME, self._get_disk().read_ranges(ranges))

    async def read_linked(
        self, name: str, offset: int, size_bytes: int, find_next: Callable[[bytes], int | None]
    ) -> list[bytes]:
        return await self._track_call(name, self._get_disk().read_linked(name, offset, size_bytes, find_next))

    async def evict_cached_pages(self, name: str) -> None:
        await self._track_call(name, self._get_disk().evict_cached_pages(name))

    async def link_file(self, name: str, new_name: str) -> None:
        await self._change_file(new_name, lambda: self._disk.link_file(name, new_name))

    async def rename_file(self, name: str, new_name: str) -> None:
        self._min_sizes.pop(name, None)
        self._min_sizes.pop(new_name, None)
        await self._change_file(new_name, lambda: self._disk.rename_file(name, new_name))

    async def get_free_bytes(self) -> int:
        return await self._track_call(MARKER_NAME, self._get_disk().get_free_bytes())

    async def list_sizes(self) -> dict[str, int]:
        return await self._track_call(MARKER_NAME, self._get_disk().list_sizes())

    async def delete(self, name: str) -> None:
        if self._has_foreign_entry([name]) and name in await self.list_sizes():
            self._report_replacement()
        await self.check_marker()
        self._min_sizes.pop(name, None)
        await self._track_call(name, self._get_disk().delete(name))
        if all(name != pending_name for _, pending_name in self._pending_calls.values()):
            self._deleted_names.add(name)

    async def reopen_directory(self) -> bool:
        if is_replaced := await self._track_call(MARKER_NAME, self._disk.reopen_directory()):
            self._is_replaced, self._hung_names = True, set()
        return is_replaced

    def _get_disk(self) -> Disk:
        if self._hung_names or self._is_replaced:
            raise OSError(self.error)
        return self._disk

    async def _change_file(self, name: str, call: Callable[[], Awaitable[None]]) -> None:
        await self.check_marker()
        if self._known_names is not None:
            self._known_names.add(name)
        self._deleted_names.discard(name)
        await self._track_call(name, call())

    def _has_foreign_entry(self, names: Iterable[str]) -> bool:
        """A copy of another directory may bring its log entries before its marker, or have no marker."""
        return self._known_names is not None and bool(parse_entry_names(set(names) - self._known_names))

    def _report_replacement(self) -> None:
        self._is_replaced, self._synced_marker, self._replacement_sizes = True, b"", None
        self._fail_pending_calls("the contents of the data directory were replaced")

    def _record_passed_probe(self) -> None:
        self._is_replaced, self._hung_names = False, set()
        self._passed_seconds = self._running_seconds
        self._set_error("")

    async def _track_call(self, name: str, call: Awaitable[_Result]) -> _Result:
        try:
            async with asyncio.timeout(None) as timeout:
                self._pending_calls[timeout] = self._running_seconds, name
                return await call
        except TimeoutError as error:  # Callers would take this type for a timeout of their own.
            raise OSError(str(error) or self.error) from None
        finally:
            self._pending_calls.pop(timeout, None)

    def _fail_pending_calls(self, error: str) -> None:
        self._set_error(error)
        while self._pending_calls:
            self._pending_calls.popitem()[0].reschedule(get_time())

    def _set_error(self, error: str) -> None:
        if error != self.error:
            _logger.warning("%s", f"the disk failed: {error}" if error else "the disk works again")
            self.error = error
            self._signal.notify()

    async def detect_hangs(self) -> None:
        """Run forever. Without it, no call has a timeout."""
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            self._running_seconds += _TICK_SECONDS
            if self.pending_seconds > self._timeout_seconds:
                self._hung_names.update(name for _, name in self._pending_calls.values())
                self._fail_pending_calls(f"a read or write has taken more than {self._timeout_seconds:g} s")

    async def _wait_for_hung_calls(self) -> None:
        for name in sorted(self._hung_names):  # Each waits for the earlier calls on its file.
            await self._track_call(name, self._disk.read(name, 0, 0))

    async def _check_continuity(self) -> None:
        """Raise OSError while a file hangs, and until replaced contents are equal in two probes."""
        if await self.reopen_directory():
            self._report_replacement()
        await self._wait_for_hung_calls()
        if self._synced_marker and not await self._verify_marker():
            self._report_replacement()
        if self._is_replaced:
            previous_sizes = self._replacement_sizes
            self._replacement_sizes = await self._track_call(MARKER_NAME, self._disk.list_sizes())
            if self._replacement_sizes != previous_sizes:  # A copy may be in progress.
                raise OSError(self.error)

    def _build_marker(self) -> bytes:
        return f"{self._incarnation} {self._probe_count:012d}\n".encode()

    async def _write_marker(self, *, is_durable: bool = True) -> None:
        self._probe_count += 1
        try:
            await self._track_call(MARKER_NAME, self._disk.write(MARKER_NAME, 0, [self._build_marker()]))
            if is_durable:
                await self._track_call(MARKER_NAME, self._disk.sync(MARKER_NAME))
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):  # A full disk still has its files.
                return
            await self._delete_damaged_marker(error)
            raise
        self._synced_marker = self._build_marker()
        if self.error and not await self._verify_marker():  # Otherwise the next probe reads it.
            raise OSError("a synced write cannot be read back")

    async def _verify_marker(self) -> bool:
        """Return whether the disk has the last marker that this process has synced, or a later one."""
        try:
            await self._track_call(MARKER_NAME, self._disk.evict_cached_pages(MARKER_NAME))
            read = self._disk.read(MARKER_NAME, 0, len(self._synced_marker))
            return self._synced_marker <= await self._track_call(MARKER_NAME, read) <= self._build_marker()
        except OSError as error:
            await self._delete_damaged_marker(error)
            raise

    async def _delete_damaged_marker(self, error: OSError) -> None:
        if is_damage_error(error):  # Its block may be the only bad one.
            with suppress(OSError):
                await self._track_call(MARKER_NAME, self._disk.delete(MARKER_NAME))

    async def _compare_files(self, *, accepts_files: bool) -> tuple[Collection[str], Collection[str]]:
        """Return the arguments of update_files. Unless accepts_files, raises OSError for a foreign file."""
        min_sizes = dict(self._min_sizes)
        if self._known_names is not None:
            self._known_names -= self._deleted_names
        self._deleted_names.clear()
        sizes = await self._track_call(MARKER_NAME, self._disk.list_sizes())
        if not accepts_files and (self._is_replaced or self._has_foreign_entry(sizes)):
            self._report_replacement()
            raise OSError(self.error)
        self._known_names = {*(self._known_names or ()), *sizes}
        lost_names = [
            name for name, size in min_sizes.items() if self._is_replaced or sizes.get(name, -1) < size
        ]
        self._min_sizes = dict.fromkeys(sorted(self._min_sizes.keys() - min_sizes.keys()), 0) | sizes
        return lost_names, sizes.keys() if self.error else ()
