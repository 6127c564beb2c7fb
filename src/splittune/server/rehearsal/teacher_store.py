"""Freezes the average as a teacher for rehearsal, and gives a restarted server its teachers back."""

import asyncio
import contextlib
import errno
import logging
import shutil
import threading
from collections.abc import Sequence
from pathlib import Path

import msgspec
import psutil

from splittune.common.checked_file import DamagedFileError
from splittune.common.machine import get_memory_headroom_bytes
from splittune.engine.rehearsal import teacher_files
from splittune.engine.rehearsal.planner import Rehearsal
from splittune.engine.rehearsal.teacher_files import StoredTeacher
from splittune.job.server_cost import estimate_server_cost
from splittune.job.settings import JobSettings
from splittune.model.generation import estimate_generation_bytes
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.protocol.steering import Revert, is_version_undone
from splittune.server.disk_calls import run_disk_call
from splittune.server.reads import PoolReader

_logger = logging.getLogger(__name__)
TEACHER_DIRECTORY_NAME = "rehearsal"


def count_missing_bytes(settings: JobSettings, weight_bytes: int, teacher_count: int) -> int:
    """Return the memory that a further teacher without a file lacks, or 0.

    Neither a server at light load nor a new teacher has reached its peak, so the rest of each is reserved.
    """
    growth_bytes = max(0, estimate_server_cost(settings).memory_bytes - psutil.Process().memory_info().rss)
    required_bytes = growth_bytes + weight_bytes + (teacher_count + 1) * estimate_generation_bytes(settings)
    available_bytes = min(psutil.virtual_memory().available, get_memory_headroom_bytes())
    return max(0, required_bytes - int(available_bytes))


class TeacherStore:
    """Serves one `Rehearsal`. Calls must not overlap, and can be repeated after a PoolUnavailableError."""

    def __init__(
        self, rehearsal: Rehearsal, data_directory: Path, settings: JobSettings, reader: PoolReader
    ) -> None:
        self._rehearsal = rehearsal
        self._directory = data_directory / TEACHER_DIRECTORY_NAME
        self._settings = settings
        self._reader = reader
        self._teachers: dict[int, StoredTeacher] = {}  # By version.
        self._index: list[StoredTeacher] | None = None  # None if the directory may hold other files.
        self._is_restored = self._lacks_space = False

    async def update_teachers(self, member_count: int, reverts: Sequence[Revert] = ()) -> None:
        """Call after each `Rehearsal.update_counts`."""
        if not self._is_restored:
            await self._restore_teachers(reverts)
            self._is_restored = True
        if self._rehearsal.needs_teacher:
            try:
                await self._add_stored_teacher(member_count)
            except OSError as error:
                await self._add_memory_teacher(error)
        await self._write_index()

    async def _restore_teachers(self, reverts: Sequence[Revert]) -> None:
        index = await asyncio.to_thread(teacher_files.read_teacher_index, self._directory)
        index = [teacher for teacher in index if not is_version_undone(reverts, teacher.version)]
        for teacher in [teacher for teacher in index if await self._is_valid(teacher)]:
            self._teachers[teacher.version] = teacher
            self._rehearsal.restore_teacher(
                teacher.version, self._directory / teacher.file_name, teacher.sites
            )
            _logger.info("continuing to rehearse on notes that version %d generates", teacher.version)

    async def _is_valid(self, teacher: StoredTeacher) -> bool:
        """A teacher of an abandoned history would train what a restore or a rollback has undone."""
        if await self._read_record(teacher.step_count) != teacher.last_record:
            return False
        try:
            await asyncio.to_thread(teacher_files.verify_teacher_file, self._directory / teacher.file_name)
        except (DamagedFileError, OSError) as error:
            _logger.warning("discarding the rehearsal weights of version=%d: %s", teacher.version, error)
            return False
        return True

    async def _read_record(self, step_number: int) -> bytes:
        return (await self._reader.read_steps(step_number, 1, skip_missing=True)).tobytes()

    async def _add_stored_teacher(self, member_count: int) -> None:
        await self._reader.check_directory()
        log_bytes = estimate_server_cost(self._settings).get_log_bytes(member_count)
        required_bytes = self._reader.weight_bytes + log_bytes
        free_bytes = (await run_disk_call(self._reader, shutil.disk_usage, self._directory.parent)).free
        if free_bytes < required_bytes:
            raise OSError(errno.ENOSPC, f"{self._directory} has {free_bytes=} of {required_bytes=}")
        self._index = None
        if count_missing_bytes(self._settings, self._reader.weight_bytes, self._rehearsal.teacher_count):
            pool_version, path = await self._write_held_version()
        else:
            pool_version, path = await self._write_copy()
        path = await run_disk_call(self._reader, teacher_files.commit_teacher_file, path)
        version, step_count = pool_version.version, pool_version.step_count
        self._teachers[version] = StoredTeacher(
            file_name=path.name,
            version=version,
            step_count=step_count,
            last_record=await self._read_record(step_count),
        )
        self._rehearsal.add_teacher(version, path)
        _logger.info("rehearsing absent sites on notes that version %d generates", version)

    async def _write_copy(self) -> tuple[PoolVersion, Path]:
        """No commit waits for the disk."""
        back = await self._reader.read_weights()
        shapes = {name: tensor.shape for name, tensor in back.weights.items()}
        path = await run_disk_call(
            self._reader, teacher_files.write_teacher_file, self._directory, shapes, back.weights
        )
        return back.pool_version, path

    async def _write_held_version(self) -> tuple[PoolVersion, Path]:
        """A long hold delays commits, so this raises TimeoutError if a round time passes without progress."""
        timeout_seconds, has_progress = self._settings.pool.target_round_seconds, threading.Event()
        async with self._reader.hold_latest() as (pool_version, held):
            arguments = self._directory, held.shapes, held.get_weights(WeightKind.AVERAGE), has_progress.set
            write = asyncio.create_task(
                run_disk_call(self._reader, teacher_files.write_teacher_file, *arguments)
            )
            has_progress.set()
            while has_progress.is_set():
                has_progress.clear()
                await asyncio.wait([write], timeout=timeout_seconds)
                if write.done():
                    return pool_version, write.result()
        with contextlib.suppress(ValueError):  # The version is no longer held.
            await write
        raise TimeoutError(f"a write to {self._directory} stalled for {timeout_seconds=}")

    async def _add_memory_teacher(self, error: OSError) -> None:
        missing_bytes = count_missing_bytes(
            self._settings, self._reader.weight_bytes, self._rehearsal.teacher_count
        )
        if not missing_bytes:
            back = await self._reader.read_weights()
            self._rehearsal.add_teacher(back.pool_version.version, back.weights)
            _logger.warning("rehearsing absent sites from weights that a restart will lose: %s", error)
        elif not self._lacks_space:
            _logger.warning(
                "cannot rehearse further absent sites: %s, and memory has missing_bytes=%d",
                error,
                missing_bytes,
            )
        self._lacks_space = missing_bytes > 0

    async def _write_index(self) -> None:
        index = [
            msgspec.structs.replace(self._teachers[version], sites=sites)
            for version, sites in self._rehearsal.list_teachers()
            if version in self._teachers
        ]
        if index != self._index:
            self._index, self._teachers = index, {teacher.version: teacher for teacher in index}
            try:
                await self._reader.check_directory()
                await run_disk_call(self._reader, teacher_files.write_teacher_index, self._directory, index)
            except OSError as error:
                _logger.warning("cannot update %s: %s", self._directory, error)
