"""Runs a round's passes as a graph of single-threaded tasks.

Each microbatch runs its stages in order. Once all have finished a stage, one task for each tile of that
stage computes the tile's gradient over all tokens and emits it. Tiles run first and then the earliest
stage, so gradients leave early, minus passes come last, and no thread waits for a slower one.
"""

import collections
import threading
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from splittune.model.kernels.matrices import ABSENT_MATRIX, Arena
from splittune.protocol.messages import StepPayload
from splittune.protocol.ports import Buffer
from splittune.training.batches import Microbatch, split_chunks, split_microbatches
from splittune.training.engine_settings import EngineSettings
from splittune.training.gradients import MAX_SQUARED_NORM, view_gradient
from splittune.training.optimizer import TileKind
from splittune.training.passes import Passes
from splittune.training.tiles import Tile
from splittune.training.workers import TaskGroup, WorkerPool


class StepResult(NamedTuple):
    """Float32 means over a step's tokens."""

    loss: float
    scalar: float
    linearized_scalar: float  # dot(gradient at the cut, plus - minus) / (2 * epsilon)


class RoundScheduler:
    def __init__(
        self, settings: EngineSettings, passes: Passes, tiles: Sequence[Tile], workers: WorkerPool
    ) -> None:
        self._settings = settings
        self._passes = passes
        self._tiles = tiles
        self._workers = workers
        self._saved_activations = Arena()
        self._round_lock = threading.Lock()  # A cancelled round may still be using the arena.
        self._stage_tile_indexes = collections.defaultdict[int, list[int]](list)
        for tile_index, tile in enumerate(tiles):
            self._stage_tile_indexes[passes.get_last_stage(tile)].append(tile_index)

    def run_round(
        self,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        cancellation: threading.Event,
    ) -> list[StepResult]:
        """Emit each tile's gradient and return the results. Raises FloatingPointError or CancelledError."""
        settings, passes = self._settings, self._passes
        if not payloads:
            for tile_index, tile in enumerate(self._tiles):
                emit_gradient(tile_index, bytes(tile.size * settings.gradient_dtype.itemsize))
            return []
        microbatches = split_microbatches(payloads, settings.architecture)
        chunks = split_chunks(microbatches, settings.max_activation_bytes // passes.saved_bytes_per_row)
        accumulators = collections.defaultdict[int, Arena](Arena)  # By tile index; unused with one chunk.

        def compute_tile(chunk: list[Microbatch], tile_index: int) -> None:
            tile = self._tiles[tile_index]
            if chunk is not chunks[-1]:
                if tile.kind is not TileKind.VECTOR:
                    passes.sum_matrix_gradients(tile, chunk, ABSENT_MATRIX, accumulators[tile_index])
                return
            gradient = np.empty(tile.size * settings.gradient_dtype.itemsize, np.uint8).data
            encoded = view_gradient(gradient, tile.shape)
            if tile.kind is TileKind.VECTOR:
                squared_norm = passes.sum_vector_gradients(tile, microbatches, encoded)
            else:
                squared_norm = passes.sum_matrix_gradients(
                    tile, chunk, encoded, accumulators.pop(tile_index, None)
                )
            if not squared_norm <= MAX_SQUARED_NORM:
                raise FloatingPointError(f"the gradient of {tile_index=} has {squared_norm=}")
            emit_gradient(tile_index, gradient)

        with self._round_lock:
            for chunk in chunks:
                self._run_chunk(chunk, partial(compute_tile, chunk), cancellation)
        return self._summarize_steps(payloads, microbatches)

    def _run_chunk(
        self, chunk: list[Microbatch], compute_tile: Callable[[int], None], cancellation: threading.Event
    ) -> None:
        passes, tasks = self._passes, TaskGroup(self._workers, cancellation)
        remaining_counts, count_lock = [len(chunk)] * len(passes.stages), threading.Lock()

        def run_stage(microbatch: Microbatch, stage_index: int) -> None:
            passes.run_stage(microbatch, stage_index)
            with count_lock:
                remaining_counts[stage_index] -= 1
                is_stage_complete = remaining_counts[stage_index] == 0
            if is_stage_complete:
                for tile_index in self._stage_tile_indexes[stage_index]:
                    tasks.submit_task(0, partial(compute_tile, tile_index))
            if stage_index + 1 < len(passes.stages):
                tasks.submit_task(stage_index + 1, partial(run_stage, microbatch, stage_index + 1))

        row_count = sum(microbatch.row_capacity for microbatch in chunk)
        address = self._saved_activations.reserve_bytes(row_count * passes.saved_bytes_per_row)
        for microbatch in chunk:
            microbatch.saved_address = address
            address += microbatch.row_capacity * passes.saved_bytes_per_row
        # With the longest first, the threads finish at almost the same time.
        for microbatch in sorted(chunk, key=lambda microbatch: -microbatch.token_count):
            tasks.submit_task(0, partial(run_stage, microbatch, 0))
        tasks.wait_for_tasks()

    def _summarize_steps(
        self, payloads: Sequence[StepPayload], microbatches: list[Microbatch]
    ) -> list[StepResult]:
        token_counts = np.array([payload.token_count for payload in payloads])
        token_values = np.hstack(
            [(batch.plus_losses, batch.minus_losses, batch.projections) for batch in microbatches]
        )
        with np.errstate(all="ignore"):
            sums = np.add.reduceat(token_values, token_counts.cumsum() - token_counts, axis=1)
            plus_losses, minus_losses, projections = sums / token_counts
            differences = projections if self._settings.uses_midpoint_gradient else plus_losses - minus_losses
            distance = 2 * self._settings.epsilon
            results = np.stack([plus_losses, differences / distance, projections / distance], 1).astype(
                np.float32
            )
        if not np.isfinite(results).all():
            raise FloatingPointError("a loss or scalar is not finite")
        return [StepResult(*values) for values in results.tolist()]
