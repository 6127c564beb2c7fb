"""Adapts an `Engine` to the event loop, as an `interface.Trainer`."""

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from enum import Flag, auto
from functools import partial
from typing import Any, TypeVar

from splittune.common.buffers import Buffer
from splittune.engine.arithmetic import detect_arithmetic
from splittune.engine.codecs import get_state_offset
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.held_version import HeldVersion
from splittune.engine.interface import ComputeReport, RoundProgress, StepScore, TileDelta
from splittune.engine.kernels.program.task_queue import WAITING
from splittune.engine.scheduler import RoundControl
from splittune.job.settings import JobDirectory
from splittune.model.weight_arrays import open_base_arrays
from splittune.protocol.messages import StepPayload

Result = TypeVar("Result")

_MAX_CONCURRENT_CALL_COUNT = 4
_ACTIVITY_NAMES = "repacking", "stages", "gradients", "deferred", "waiting"  # Of `RoundControl.nanoseconds`.


class _Access(Flag):
    """What a call uses. Two calls that share a bit run in order, unless neither is a write."""

    COMMITTED = auto()  # The float32 weights, the average and their hashes.
    STAGED = auto()  # The packed weights, and the meaning of version numbers.


@dataclass
class _Users:
    """The unfinished calls that use one bit of _Access."""

    last_write: Future[Any] | None = None  # It runs after all earlier calls.
    reads: set[Future[Any]] = field(default_factory=set)  # Since that write.


class EngineTrainer:
    """Runs each call after the earlier ones that conflict with it. Commits and rounds do not conflict.

    A cancelled write still completes, so the weights never hold a part of one.
    """

    def __init__(self, engine: Engine) -> None:
        self.engine = engine
        self.arithmetic = detect_arithmetic()
        self.tile_sizes = [tile.size for tile in engine.tiles]
        self.fed_token_counts = engine.fed_token_counts
        self._executor = ThreadPoolExecutor(_MAX_CONCURRENT_CALL_COUNT, thread_name_prefix="trainer")
        # Rounds wait for updates, so they must not occupy the threads that commits and reads need.
        self._round_executor = ThreadPoolExecutor(_MAX_CONCURRENT_CALL_COUNT, thread_name_prefix="round")
        self._users = {bit: _Users() for bit in _Access}
        self._held_versions: set[HeldVersion] = set()
        self._is_closed = False
        self._cancellations: set[threading.Event] = set()

    def close(self) -> None:
        """Cancel rounds, wait for running calls, then close the engine."""
        self._is_closed = True
        for held in self._held_versions:
            held.close()
        self._cancel_rounds()
        self._round_executor.shutdown()
        self._executor.shutdown()
        self.engine.close()

    def stage_update(self, version: int, tile_index: int, update: Buffer) -> None:
        self.engine.store.stage_update(version, tile_index, update)

    def get_state_offset(self, update: Buffer) -> int:
        return get_state_offset(update)

    async def commit_version(self, version: int) -> None:
        await self._run_call(partial(self.engine.store.commit_version, version), is_write=True)

    async def discard_staged(self, version: int) -> None:
        await self._replace_state(partial(self.engine.store.discard_staged, version))

    async def compute_steps(
        self,
        version: int,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        report: ComputeReport | None = None,
    ) -> list[StepScore]:
        loop, report = asyncio.get_running_loop(), report or ComputeReport()
        control = RoundControl(
            version,
            feed=report.feed,
            truncation_flag=report.truncation_flag,
            max_stale_step_count=report.max_stale_step_count,
            deferred_fraction=report.deferred_fraction,
            report_dropped_steps=lambda count: loop.call_soon_threadsafe(
                report.set_dropped_step_count, count
            ),
        )

        def deliver_gradient(tile_index: int, gradient: Buffer) -> None:
            if not control.cancellation.is_set():
                emit_gradient(tile_index, gradient)

        def schedule_delivery(tile_index: int, gradient: Buffer) -> None:
            loop.call_soon_threadsafe(deliver_gradient, tile_index, gradient)

        self._cancellations.add(control.cancellation)
        try:
            function = partial(self.engine.compute_steps, list(payloads), schedule_delivery, control)
            return await self._run_call(function, _Access.STAGED)
        finally:
            control.cancellation.set()
            self._cancellations.remove(control.cancellation)
            seconds = control.nanoseconds / (1e9 * self.engine.settings.thread_count)
            report.wait_seconds = float(seconds[WAITING])
            report.busy_seconds = float(seconds.sum() - seconds[WAITING])
            report.thread_seconds = dict(
                zip(_ACTIVITY_NAMES, (control.nanoseconds / 1e9).tolist(), strict=True)
            )

    async def sum_gradients(self, tile_index: int, gradients: Sequence[Buffer]) -> Buffer:
        task = self.engine.workers.submit(self.engine.sum_gradients, tile_index, list(gradients))
        return await asyncio.wrap_future(task)

    async def reduce_tile(
        self, version: int, tile_index: int, gradients: Sequence[Buffer], progress: RoundProgress
    ) -> Buffer:
        last_update = self.engine.store.get_last_update(version, tile_index)
        task = partial(self.engine.compute_update, tile_index, list(gradients), last_update, progress)
        return await asyncio.wrap_future(self.engine.workers.submit(task))

    async def advance_tiles(self, deltas: Mapping[int, TileDelta]) -> None:
        await self._replace_state(partial(self.engine.store.advance_tiles, dict(deltas)))

    async def export_tile(self, tile_index: int) -> Buffer:
        return await self._run_call(partial(self.engine.export_tile, tile_index))

    async def compute_digest(self) -> bytes:
        await self._wait_for_writes()
        return self.engine.compute_digest()  # It takes less time than a switch to another thread.

    @contextlib.asynccontextmanager
    async def hold_version(self) -> AsyncIterator[HeldVersion]:
        await self._wait_for_writes()
        held, last_write = self.engine.store.hold_version(), self._users[_Access.COMMITTED].last_write
        self._held_versions.add(held)
        try:
            yield held
        finally:
            held.close()
            self._held_versions.remove(held)
            has_new_write = self._users[_Access.COMMITTED].last_write is not last_write
            if (has_new_write or self.engine.store.has_deferred_versions) and not self._is_closed:
                self._submit_call(self.engine.store.apply_deferred, _Access.COMMITTED, is_write=True)

    async def _wait_for_writes(self) -> None:
        """Only the event loop submits calls, so no write runs until the caller next awaits."""
        while (write := self._users[_Access.COMMITTED].last_write) and not write.done():
            await asyncio.wait([_wrap_call(write)])

    def _cancel_rounds(self) -> None:
        for cancellation in self._cancellations:
            cancellation.set()

    async def _replace_state(self, function: Callable[[], None]) -> None:
        self._cancel_rounds()  # One that waits for a staged update would never end.
        await self._run_call(function, _Access.COMMITTED | _Access.STAGED, is_write=True)

    async def _run_call(
        self, function: Callable[[], Result], access: _Access = _Access.COMMITTED, *, is_write: bool = False
    ) -> Result:
        return await asyncio.shield(_wrap_call(self._submit_call(function, access, is_write=is_write)))

    def _submit_call(
        self, function: Callable[[], Result], access: _Access, *, is_write: bool
    ) -> Future[Result]:
        all_users = [self._users[bit] for bit in access]
        conflicts = [users.last_write for users in all_users if users.last_write]
        conflicts += [call for users in all_users if is_write for call in users.reads.copy()]

        def run_after_conflicts() -> Result:
            # Each executor starts calls in order, so the earliest unfinished call is always running.
            wait(conflicts)
            return function()

        executor = self._round_executor if access is _Access.STAGED else self._executor
        call = executor.submit(run_after_conflicts)
        for users in all_users:
            if is_write:
                users.last_write, users.reads = call, set()
            else:
                users.reads.add(call)
                call.add_done_callback(users.reads.discard)
        return call


def _wrap_call(call: Future[Result]) -> asyncio.Future[Result]:
    result = asyncio.wrap_future(call)
    # If the caller is cancelled, nobody else retrieves the exception, and asyncio would log it.
    result.add_done_callback(lambda future: future.cancelled() or future.exception())
    return result


def load_engine(job: JobDirectory, thread_count: int) -> Engine:
    """Return an engine that holds the job's base weights."""
    settings = EngineSettings.from_job(job.load_settings(), thread_count)
    return Engine(settings, open_base_arrays(job))
