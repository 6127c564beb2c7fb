"""Adapts an `Engine` to the event loop, as a `ports.Trainer`."""

import asyncio
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from typing import Any, TypeVar

from torch import Tensor

from splittune.common.buffers import Buffer
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import ComputeReport, RoundProgress, StepScore
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights
from splittune.model.transformer import Weights
from splittune.protocol.messages import StepPayload

Result = TypeVar("Result")

_MAX_CONCURRENT_CALL_COUNT = 4


class EngineTrainer:
    """Calls that read weights run concurrently. One that writes runs alone, after all earlier calls.

    A cancelled write still completes, so the weights never hold a part of one.
    """

    def __init__(self, engine: Engine) -> None:
        self.engine = engine
        self.tile_sizes = [tile.size for tile in engine.tiles]
        self._executor = ThreadPoolExecutor(_MAX_CONCURRENT_CALL_COUNT, thread_name_prefix="trainer")
        self._pending_calls: list[tuple[Future[Any], bool]] = []  # (call, whether it writes weights)
        self._version = 0
        self._version_changed = asyncio.Event()
        self._staged_updates: dict[int, dict[int, Buffer]] = {}

    def close(self) -> None:
        """Wait for running calls, then close the engine."""
        self._executor.shutdown()
        self.engine.close()

    def stage_update(self, version: int, tile_index: int, update: Buffer) -> None:
        self._staged_updates.setdefault(version, {})[tile_index] = update

    async def commit_version(self, version: int) -> None:
        updates = self._staged_updates.pop(version)
        assert version == self._version + 1 and len(updates) == len(self.tile_sizes)
        self._version = version
        self._version_changed.set()  # Calls that it wakes run after the write that the next line submits.
        await self.apply_updates({index: update for index, update in updates.items() if update})

    async def discard_staged(self, version: int) -> None:
        self._staged_updates.clear()
        self._version = version

    async def compute_steps(
        self,
        version: int,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        report: ComputeReport | None = None,
    ) -> list[StepScore]:
        while self._version < version:
            self._version_changed.clear()
            await self._version_changed.wait()
        assert version == self._version
        report, start_time = report or ComputeReport(), time.monotonic()
        loop, cancellation = asyncio.get_running_loop(), threading.Event()

        def deliver_gradient(tile_index: int, gradient: Buffer) -> None:
            if not cancellation.is_set():
                emit_gradient(tile_index, gradient)

        def schedule_delivery(tile_index: int, gradient: Buffer) -> None:
            loop.call_soon_threadsafe(deliver_gradient, tile_index, gradient)

        try:
            return await self._run_call(
                partial(self.engine.compute_steps, list(payloads), schedule_delivery, cancellation)
            )
        finally:
            cancellation.set()
            report.busy_seconds = time.monotonic() - start_time
            report.is_draining.set()

    async def reduce_tile(
        self, tile_index: int, gradients: Sequence[Buffer], optimizer_state: Buffer, progress: RoundProgress
    ) -> tuple[Buffer, Buffer]:
        task = partial(self.engine.reduce_tile, tile_index, list(gradients), optimizer_state, progress)
        return await asyncio.wrap_future(self.engine.workers.submit(task))

    async def apply_updates(self, updates: Mapping[int, Buffer]) -> None:
        await self._run_call(partial(self.engine.apply_updates, dict(updates)), writes_weights=True)

    async def export_tile(self, tile_index: int) -> Buffer:
        return await self._run_call(partial(self.engine.export_tile, tile_index))

    async def import_tile(self, tile_index: int, weights: Buffer) -> None:
        await self._run_call(partial(self.engine.import_tile, tile_index, weights), writes_weights=True)

    async def compute_digest(self) -> bytes:
        if all(call.done() for call, is_write in self._pending_calls if is_write):
            return self.engine.compute_digest()  # It takes less time than a switch to another thread.
        return await self._run_call(self.engine.compute_digest)

    async def read_weights(self, function: Callable[[Weights], Result]) -> Result:
        """Call function on the live weights in a thread. The next commit waits for it, so keep it short."""
        return await self._run_call(partial(function, self.engine.weights))

    async def export_weights(self) -> dict[str, Tensor]:
        """Return a copy of the float32 weights by canonical name."""
        return await self.read_weights(lambda weights: {name: weights[name].clone() for name in weights})

    async def _run_call(self, function: Callable[[], Result], *, writes_weights: bool = False) -> Result:
        self._pending_calls = [entry for entry in self._pending_calls if not entry[0].done()]
        conflicts = [call for call, is_write in self._pending_calls if is_write or writes_weights]

        def run_after_conflicts() -> Result:
            # The executor starts calls in order, so every conflicting call is running or finished.
            wait(conflicts)
            return function()

        call = self._executor.submit(run_after_conflicts)
        self._pending_calls.append((call, writes_weights))
        result = asyncio.wrap_future(call)
        # If the caller is cancelled, nobody else retrieves the exception, and asyncio would log it.
        result.add_done_callback(lambda future: future.cancelled() or future.exception())
        return await asyncio.shield(result)


def load_engine(job: JobDirectory, thread_count: int) -> Engine:
    """Return an engine that holds the job's base weights."""
    settings = EngineSettings.from_job(job.load_settings(), thread_count)
    return Engine(settings, load_base_weights(job))
