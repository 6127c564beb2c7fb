"""Allocates a round's memory, starts the compute threads on its task graph, and emits their gradients.

Rounds overlap. One at a time owns the packed weights, from its first task until its last stage ends. The next
round then queues for the threads, each of which enters it on finding no unstarted task of the earlier one.
"""

import contextlib
import itertools
import os
import select
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.engine.batches import (
    Partition,
    concatenate_steps,
    count_stale_microbatches,
    list_valid_counts,
    partition_notes,
)
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.gradient_buffers import GradientBuffers
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import Matrix, ThreadArena
from splittune.engine.kernels.layers.losses import PROJECTION
from splittune.engine.kernels.products.layouts import get_row_capacity
from splittune.engine.kernels.program import task_graph
from splittune.engine.kernels.program.adapter_tracing import build_trace
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.engine.kernels.program.task_graph import Chunk, Inputs, Int64Array, Outputs, Tokens
from splittune.engine.kernels.program.truncation import Truncation, create_truncation, get_kept_count
from splittune.engine.optimizer import TileKind
from splittune.engine.round_resources import CANCELLATION_POLL_SECONDS, RoundLease, RoundResources
from splittune.engine.tiles import VECTORS_NAME, Tile
from splittune.engine.weight_store import WeightStore
from splittune.engine.workers import lower_thread_priority
from splittune.protocol.messages import StepPayload

# A larger gradient counts as non-finite, because the squared norm of the members' sum could overflow.
_MAX_SQUARED_NORM = 2.0**100
_THREAD_EXIT = -4  # Sent through the pipe instead of a tile index.


@dataclass
class RoundControl:
    """Connects a call on the compute threads to its caller."""

    version: int | None = None  # None selects the committed version.
    cancellation: threading.Event = field(default_factory=threading.Event)
    truncation_flag: Int64Array = field(default_factory=lambda: np.zeros(1, np.int64))
    report_dropped_steps: Callable[[int], object] = lambda step_count: None  # Called before any gradient.
    max_stale_step_count: int = 0  # See `ComputeReport`.
    stale_step_count: int = 0  # The result.
    # By activity (see `task_graph.REPACKING`), summed over the threads.
    nanoseconds: Int64Array = field(default_factory=lambda: np.zeros(task_graph.ACTIVITY_COUNT, np.int64))


class _PreemptedError(Exception):
    """A round that has emitted nothing must yield the packed weights to one of an earlier version."""


class RoundScheduler:
    def __init__(
        self, settings: EngineSettings, weights: PackedWeights, store: WeightStore, tiles: Sequence[Tile]
    ) -> None:
        self._settings = settings
        self._store = store
        self._tiles = tiles
        self._trace = build_trace(weights)
        ranks = {name: rank for rank, name in enumerate([VECTORS_NAME, *self._trace.first_stage_indexes])}
        indexes = sorted(range(len(tiles)), key=lambda index: ranks[tiles[index].matrix_name])
        rows = [(index, *self._describe_tile(tiles[index])) for index in indexes]
        self._tile_table = np.array(rows, task_graph.TILE_DTYPE)
        self._threads = ThreadPoolExecutor(settings.thread_count, "compute", lower_thread_priority)
        self._scratch = ThreadArena()
        self._gradient_buffers = GradientBuffers([tile.shape for tile in tiles], settings.gradient_encoding)
        self._resources = RoundResources(settings.max_activation_bytes, store.events)

    @property
    def max_gradient_sizes(self) -> npt.NDArray[np.float64]:
        """The limits of `kernels.clipping`, in the backward pass's order. Writable between rounds."""
        return self._trace.code.max_gradient_sizes

    @property
    def max_chunk_token_count(self) -> int:
        """A longer round cannot be truncated, and needs a float32 accumulator for each weight."""
        return max(1, self._settings.max_activation_bytes // self._trace.saved_bytes_per_row)

    def close(self) -> None:
        self._threads.shutdown()

    def run_round(
        self,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        control: RoundControl,
    ) -> Tokens:
        """Emit each tile's gradient and return the tokens with their results, for at least one step.

        The results omit dropped steps. Raises FloatingPointError or CancelledError.
        """
        tokens = concatenate_steps(payloads, self._settings.architecture, len(self.max_gradient_sizes))
        buffers, views = self._gradient_buffers.acquire_buffers()  # They outlive the threads.
        gradients = dict(enumerate(buffers))
        version = self._store.version if control.version is None else control.version
        inputs = Inputs(self._store.table, version, self._store.events.address)
        partition = partition_notes(tokens.note_lengths, tokens.segment_lengths, self.max_chunk_token_count)
        step_stops = tokens.step_stops

        def count_kept_tokens() -> int:
            last_chunk_start = partition.microbatch_starts[-2]
            return int(partition.token_starts[last_chunk_start + get_kept_count(truncations[-1])])

        def handle_values(values: list[int], squared_norms: npt.NDArray[np.float64]) -> None:
            for value in values:
                if value == task_graph.WEIGHTS_RELEASED:
                    self._resources.release_weights(lease)
                elif value == task_graph.KEPT_COUNT_FINAL:
                    control.report_dropped_steps(int(np.count_nonzero(step_stops > count_kept_tokens())))
                elif value == task_graph.VERSION_LOST:
                    raise AssertionError(f"{version=} precedes the committed version={self._store.version}")
                elif not (squared_norm := squared_norms[value]) <= _MAX_SQUARED_NORM:
                    raise FloatingPointError(f"the gradient of tile_index={value} has {squared_norm=}")
                else:
                    emit_gradient(value, gradients.pop(value))
            if control.cancellation.is_set():
                raise CancelledError
            # This version's updates may depend on the result of that round.
            if len(gradients) == len(buffers) and self._resources.has_earlier_waiter(version):
                raise _PreemptedError

        while gradients:
            with (
                contextlib.suppress(_PreemptedError),
                self._resources.acquire_lease(version, control.cancellation) as lease,
            ):
                stale_count = 0
                has_previous_version = (
                    version > 0 and (self._store.table.packed_versions == version - 1).all()
                )
                if has_previous_version and len(partition.microbatch_starts) == 2:
                    stale_count = count_stale_microbatches(
                        partition.token_starts, step_stops, control.max_stale_step_count
                    )
                control.stale_step_count = int(
                    np.count_nonzero(step_stops <= partition.token_starts[stale_count])
                )
                truncations = self._create_truncations(
                    partition, step_stops, stale_count, control.truncation_flag
                )
                for chunk in self._allocate_chunks(partition, truncations, stale_count, lease):
                    self._run_chunk(inputs, tokens, chunk, views, handle_values, control)
        self._restore_projections(tokens)
        return tokens._replace(results=tokens.results[: tokens.label_starts[count_kept_tokens()]])

    def _restore_projections(self, tokens: Tokens) -> None:
        """Undo the effect of clipping on the projections, which give the linearized scalars."""
        with np.errstate(all="ignore"):
            gains = np.fmax(tokens.gradient_sizes / self.max_gradient_sizes, 1)
            indexes = tokens.label_order[tokens.label_starts[:-1]]
            tokens.results[indexes, PROJECTION] *= gains[:, self._trace.is_clip_propagated].prod(axis=1)

    def _describe_tile(self, tile: Tile) -> tuple[int, ...]:
        if tile.kind is TileKind.VECTOR:
            return 0, len(self._trace.code.stage_starts) - 2, True, 0, tile.columns.start, 0, 0, 0
        operands = self._trace.gradient_operands[tile.matrix_name]
        fields = (
            operands.output_gradients.offset_per_row,
            operands.inputs.offset_per_row,
            operands.output_gradients.element_type,
        )
        first_stage = self._trace.first_stage_indexes[tile.matrix_name]
        return first_stage, operands.stage_index, False, tile.rows.start, tile.columns.start, *fields

    def _allocate_chunks(
        self, partition: Partition, truncations: Sequence[Truncation], stale_count: int, lease: RoundLease
    ) -> Iterator[Chunk]:
        """Yield the round's chunks. Each reuses the memory of the one before."""
        token_starts, note_starts, microbatch_starts = partition
        row_capacities = [get_row_capacity(count) for count in np.diff(token_starts).tolist()]
        sizes_bytes = [capacity * self._trace.saved_bytes_per_row for capacity in row_capacities]
        chunks = list(itertools.starmap(range, itertools.pairwise(microbatch_starts.tolist())))
        offsets = np.cumsum([0, *sizes_bytes])
        saved_bytes = max(int(offsets[chunk.stop] - offsets[chunk.start]) for chunk in chunks)
        # With several chunks, every task waits for the shared memory, because it holds the accumulators.
        private_bytes = self._resources.private_bytes
        private_count = int(np.searchsorted(offsets, private_bytes, "right")) - 1 if len(chunks) == 1 else 0
        private_address = lease.private_memory.saved_activations.reserve_bytes(private_bytes)
        shared_address = self._resources.reserve_shared_bytes(lease, saved_bytes) - offsets[private_count]
        addresses = offsets + np.where(
            np.arange(len(offsets)) < private_count, private_address, shared_address
        )
        vector_size = self._trace.vector_size
        vector_address = lease.private_memory.vector_gradients.reserve_bytes(
            len(sizes_bytes) * vector_size * FLOAT32_BYTES
        )
        accumulator_bytes = len(self._tiles) * task_graph.ACCUMULATOR_BYTES
        for chunk, truncation in zip(chunks, truncations, strict=True):
            boundaries = slice(chunk.start, chunk.stop + 1)
            yield Chunk(
                token_starts=token_starts[boundaries],
                note_starts=note_starts[boundaries],
                saved_addresses=addresses[boundaries] - offsets[chunk.start],
                private_count=private_count,
                stale_count=stale_count,
                lease_number=lease.number,
                oldest_lease_number=self._resources.oldest_lease_number,
                vector_gradients=Matrix(
                    vector_address, vector_size * FLOAT32_BYTES, chunk.stop, vector_size, ElementType.FLOAT32
                ),
                accumulators=self._resources.accumulators.reserve_bytes(accumulator_bytes)
                if len(chunks) > 1
                else 0,
                truncation=truncation,
                is_first=chunk is chunks[0],
                is_last=chunk is chunks[-1],
            )

    def _run_chunk(
        self,
        inputs: Inputs,
        tokens: Tokens,
        chunk: Chunk,
        gradient_views: Int64Array,
        handle_values: Callable[[list[int], npt.NDArray[np.float64]], None],
        control: RoundControl,
    ) -> None:
        """Return or raise only after all threads have stopped, because they write to the round's memory."""
        code, token_counts = self._trace.code, np.diff(chunk.token_starts)
        progress = task_graph.create_progress(
            self._tile_table, len(code.stage_starts) - 1, len(token_counts), self._settings.thread_count
        )
        scratch_bytes = task_graph.get_scratch_size(
            code,
            int(token_counts.max()),
            int(tokens.note_lengths.max()) + 1,  # With a shared start token.
        )

        def run_thread() -> None:
            try:
                scratch = self._scratch.reserve_bytes(scratch_bytes)
                operands = np.empty((len(token_counts), 3), np.int64)
                task_graph.run_tasks(
                    code, self._tile_table, inputs, tokens, chunk, outputs, progress, scratch, operands
                )
            finally:
                pipe.report_exit()

        pipe, calls = _TilePipe(), []
        outputs = Outputs(gradient_views, np.empty(len(self._tiles)), pipe.write_descriptor)
        try:
            for _ in range(self._settings.thread_count):
                calls.append(self._threads.submit(run_thread))
                pipe.writer_count += 1
            while pipe.writer_count:
                handle_values(pipe.read_values(), outputs.squared_norms)
        finally:
            self._store.events.publish_value(progress.stop_flag.ctypes.data, 1)
            pipe.close()
            control.nanoseconds += progress.nanoseconds
        for call in calls:
            call.result()

    def _create_truncations(
        self, partition: Partition, step_stops: Int64Array, stale_count: int, flag: Int64Array
    ) -> list[Truncation]:
        """Return one for each chunk. A round with several chunks drops no microbatch."""
        valid_counts = list(np.diff(partition.microbatch_starts)[:, None])
        if len(valid_counts) == 1:
            valid_counts = [list_valid_counts(partition.token_starts, step_stops, stale_count)]
        return [create_truncation(flag, counts, self._settings.thread_count) for counts in valid_counts]


class _TilePipe:
    """Carries the indexes of finished tiles from the compute threads, which do not hold the GIL."""

    def __init__(self) -> None:
        self._read_descriptor, self.write_descriptor = os.pipe()
        self.writer_count = 0  # Threads whose exit has not been read yet.
        self._poller = select.poll()
        self._poller.register(self._read_descriptor, select.POLLIN)

    def report_exit(self) -> None:
        os.write(self.write_descriptor, np.int32(_THREAD_EXIT).tobytes())

    def read_values(self) -> list[int]:
        """Return the values that arrive within a short timeout."""
        if not self._poller.poll(1000 * CANCELLATION_POLL_SECONDS):
            return []
        values = memoryview(os.read(self._read_descriptor, 4096)).cast("i").tolist()
        self.writer_count -= values.count(_THREAD_EXIT)
        return [value for value in values if value != _THREAD_EXIT]

    def close(self) -> None:
        """Wait until every writer has exited, then close the pipe."""
        while self.writer_count:
            self.read_values()
        os.close(self._read_descriptor)
        os.close(self.write_descriptor)
