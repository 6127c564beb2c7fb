"""Allocates a round's memory, starts the compute threads on its task graph, and emits their gradients.

Rounds overlap. One at a time owns the packed weights, from its first task until its last stage ends. The next
round then queues for the threads, each of which enters it on finding no unstarted task of the earlier one.
"""

import contextlib
import itertools
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.engine.batches import MIN_FED_TOKEN_COUNT, concatenate_steps, get_max_microbatch_count
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.gradient_buffers import GradientBuffers
from splittune.engine.interface import StepFeed
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import Matrix, ThreadArena
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.layers.losses import PROJECTION
from splittune.engine.kernels.products.layouts import get_row_capacity
from splittune.engine.kernels.program import shared_products, task_graph, task_queue
from splittune.engine.kernels.program.adapter_tracing import build_trace
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.engine.kernels.program.task_graph import Chunk, Inputs, Outputs, Progress, Tokens
from splittune.engine.kernels.program.task_queue import Int64Array, Publication, TaskQueue
from splittune.engine.optimizer import TileKind
from splittune.engine.round_resources import RoundLease, RoundResources
from splittune.engine.round_steps import RestartError, RoundSteps
from splittune.engine.tile_pipe import TilePipe
from splittune.engine.tiles import VECTORS_NAME, Tile
from splittune.engine.weight_store import ArrayHold, WeightStore
from splittune.engine.workers import lower_thread_priority
from splittune.job.server_cost import DEFERRED_MEMORY_FRACTION, MIN_DEFERRED_TOKEN_COUNT
from splittune.protocol.messages import StepPayload

# A larger gradient counts as non-finite, because the squared norm of the members' sum could overflow.
_MAX_SQUARED_NORM = 2.0**100
_MAX_FED_TOKEN_COUNT = 1 << 17  # A round with an open feed reserves addresses for this many.
_FED_MEMORY_FRACTION = 0.8  # Of the shared memory. The rest covers the padding of the microbatches.


@dataclass
class RoundControl:
    """Connects a call on the compute threads to its caller."""

    version: int | None = None  # None selects the committed version.
    cancellation: threading.Event = field(default_factory=threading.Event)
    feed: StepFeed = field(default_factory=StepFeed)
    truncation_flag: Int64Array = field(default_factory=lambda: np.zeros(1, np.int64))
    report_dropped_steps: Callable[[int], object] = lambda step_count: None  # Called before any gradient.
    max_stale_step_count: int = 0  # See `ComputeReport`.
    deferred_fraction: float = 0.0  # Likewise.
    stale_step_count: int = 0  # The result.
    # By activity (see `task_queue.REPACKING`), summed over the threads.
    nanoseconds: Int64Array = field(default_factory=lambda: np.zeros(task_queue.ACTIVITY_COUNT, np.int64))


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
        self._scratch, self._scratch_bytes = ThreadArena(), 0
        self._gradient_buffers = GradientBuffers([tile.shape for tile in tiles], settings.gradient_encoding)
        self._resources = RoundResources(settings.max_activation_bytes, store.events)
        self._deferred_bytes = int(DEFERRED_MEMORY_FRACTION * self._resources.shared_bytes)
        if not 0 < MIN_DEFERRED_TOKEN_COUNT * self._trace.deferred_bytes_per_row <= self._deferred_bytes:
            self._deferred_bytes = 0
        self._saved_bytes = (
            (self._resources.shared_bytes - self._deferred_bytes) // VECTOR_BYTES * VECTOR_BYTES
        )

    @property
    def max_gradient_sizes(self) -> npt.NDArray[np.float64]:
        """The limits of `kernels.clipping`, in the backward pass's order. Writable between rounds."""
        return self._trace.code.max_gradient_sizes

    @property
    def max_chunk_token_count(self) -> int:
        """A longer round cannot be truncated, and needs a float32 accumulator for each weight."""
        return max(1, self._settings.max_activation_bytes // self._trace.saved_bytes_per_row)

    @property
    def fed_token_counts(self) -> range:
        """See `Trainer.fed_token_counts`."""
        row_count = int(_FED_MEMORY_FRACTION * self._saved_bytes) // self._trace.saved_bytes_per_row
        return range(MIN_FED_TOKEN_COUNT, min(_MAX_FED_TOKEN_COUNT, row_count, self.max_chunk_token_count))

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
        buffers, views = self._gradient_buffers.acquire_buffers()  # They outlive the threads.
        gradients = dict(enumerate(buffers))
        version = self._store.version if control.version is None else control.version
        concatenate = partial(
            concatenate_steps,
            architecture=self._settings.architecture,
            clip_count=len(self.max_gradient_sizes),
        )

        def count_kept_tokens(queue: TaskQueue) -> int:
            last_chunk_start = steps.partition.microbatch_starts[-2]
            return int(steps.partition.token_starts[last_chunk_start + task_queue.get_kept_count(queue)])

        def handle_values(values: list[int], queue: TaskQueue, outputs: Outputs) -> None:
            for value in values:
                if value == task_queue.WEIGHTS_RELEASED:
                    self._resources.release_weights(lease)
                elif value == task_queue.KEPT_COUNT_FINAL:
                    is_dropped = steps.tokens.step_stops > count_kept_tokens(queue)
                    control.report_dropped_steps(int(np.count_nonzero(is_dropped)))
                elif value == task_queue.VERSION_LOST:
                    raise AssertionError(f"{version=} precedes the committed version={self._store.version}")
                elif not (squared_norm := outputs.squared_norms[value]) <= _MAX_SQUARED_NORM:
                    raise FloatingPointError(f"the gradient of tile_index={value} has {squared_norm=}")
                else:
                    emit_gradient(value, gradients.pop(value))
            if control.cancellation.is_set():
                raise CancelledError
            # This version's updates may depend on the result of that round.
            if len(gradients) == len(buffers) and self._resources.has_earlier_waiter(version):
                raise RestartError

        while gradients:
            steps = RoundSteps(
                payloads, control.feed, concatenate, self.fed_token_counts.stop, self.max_chunk_token_count
            )
            with (
                contextlib.suppress(RestartError),
                self._resources.acquire_lease(version, control.cancellation) as lease,
                contextlib.closing(ArrayHold(self._store, version - 1)) as stale_weights,
            ):
                if version > 0 and (self._store.table.packed_versions == version - 1).all():
                    is_needed = self._trace.code.unrounded_bytes_per_row > 0
                    steps.allow_stale_steps(
                        control.max_stale_step_count, stale_weights if is_needed else None
                    )
                for start, stop in itertools.pairwise(steps.partition.microbatch_starts.tolist()):
                    outputs = Outputs(views, np.empty(len(self._tiles)), -1)
                    chunk = self._allocate_chunk(steps, range(start, stop), lease)
                    queue = self._run_chunk(version, steps, chunk, outputs, lease, handle_values, control)
        tokens, control.stale_step_count = steps.tokens, steps.count_stale_steps()
        self._restore_projections(tokens)
        return tokens._replace(results=tokens.results[: tokens.label_starts[count_kept_tokens(queue)]])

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

    def _allocate_chunk(self, steps: RoundSteps, indexes: range, lease: RoundLease) -> Chunk:
        """Return a chunk without microbatches. Each chunk of a round reuses the memory of the one before."""
        all_count = len(steps.partition.token_starts) - 1
        is_last, has_chunks = indexes.stop == all_count, len(indexes) < all_count
        if steps.max_fed_token_count:
            all_count = get_max_microbatch_count(steps.max_fed_token_count)
        count, vector_size = len(indexes) if has_chunks else all_count, self._trace.vector_size
        row_bytes = vector_size * FLOAT32_BYTES
        vector_address = lease.private_memory.vector_gradients.reserve_bytes(all_count * row_bytes)
        accumulator_bytes = len(self._tiles) * task_graph.ACCUMULATOR_BYTES
        return Chunk(
            token_starts=np.zeros(count + 1, np.int64),
            note_starts=np.zeros(count + 1, np.int64),
            saved_addresses=np.zeros(count + 1, np.int64),
            deferred_addresses=np.zeros(count, np.int64),
            vector_gradients=Matrix(vector_address, row_bytes, all_count, vector_size, ElementType.FLOAT32),
            offers=shared_products.create_offers(count),
            first_index=indexes.start,
            accumulators=self._resources.accumulators.reserve_bytes(accumulator_bytes) if has_chunks else 0,
            is_last=is_last,
        )

    def _publish_microbatches(
        self, steps: RoundSteps, chunk: Chunk, queue: TaskQueue, lease: RoundLease, deferred_fraction: float
    ) -> None:
        """Give the threads the microbatches of chunk that no later step can change."""
        count = min(steps.ready_count - chunk.first_index, len(queue.next_stages))
        boundaries = slice(chunk.first_index, chunk.first_index + count + 1)
        chunk.token_starts[: count + 1] = steps.partition.token_starts[boundaries]
        chunk.note_starts[: count + 1] = steps.partition.note_starts[boundaries]
        token_counts, row_bytes = np.diff(chunk.token_starts[: count + 1]), self._trace.saved_bytes_per_row
        row_counts = np.array(list(map(get_row_capacity, token_counts.tolist())), np.int64)
        offsets = np.append(0, row_counts.cumsum()) * row_bytes
        # With several chunks, every task waits for the shared memory, because it holds the accumulators.
        private_bytes = self._resources.private_bytes
        private_count = 0 if chunk.accumulators else int(np.searchsorted(offsets, private_bytes, "right")) - 1
        private_address = lease.private_memory.saved_activations.reserve_bytes(private_bytes)
        row_count = steps.max_fed_token_count + len(queue.next_stages) * get_row_capacity(1)
        shared_bytes = row_count * row_bytes if steps.max_fed_token_count else int(offsets[-1])
        shared_address = self._resources.reserve_shared_bytes(lease, shared_bytes)
        if not chunk.accumulators and shared_bytes <= self._saved_bytes:
            # Stale microbatches precede the repacking, so their minus passes cannot wait.
            fresh_numbers = np.maximum(np.arange(count + 1) - steps.stale_count, 0)
            sizes = np.diff(np.ceil(deferred_fraction * fresh_numbers)).astype(np.int64) * row_counts
            lease.blocks_repacking = self._defer_microbatches(
                chunk, queue, sizes, shared_address + self._saved_bytes
            )
        else:
            lease.blocks_repacking = self._deferred_bytes > 0
        shared_address -= offsets[private_count]
        is_private = np.arange(len(offsets)) < private_count
        chunk.saved_addresses[: count + 1] = offsets + np.where(is_private, private_address, shared_address)
        if steps.is_closed:  # A round with several chunks drops no microbatch.
            queue.is_valid_count[count if chunk.accumulators else steps.list_valid_counts()] = True
        scratch_bytes = task_graph.get_scratch_size(
            self._trace.deferring_code,
            int(token_counts.max(initial=1)),
            int(steps.tokens.note_lengths.max()) + 1,  # With a shared start token.
        )
        self._scratch_bytes = max(self._scratch_bytes, scratch_bytes)  # A thread needs the GIL to enlarge it.
        publication = Publication(
            count,
            steps.stale_count,
            private_count,
            self._scratch_bytes,
            steps.is_stale_count_final,
            steps.is_closed,
        )
        task_queue.publish_microbatches(queue, np.array(publication, np.int64))

    def _defer_microbatches(
        self, chunk: Chunk, queue: TaskQueue, row_counts: Int64Array, address: int
    ) -> bool:
        """Defer the minus passes with nonzero row_counts while the memory lasts. Return whether any is."""
        trace, sizes = self._trace, row_counts * self._trace.deferred_bytes_per_row
        is_deferred = (sizes > 0) & (sizes.cumsum() < self._deferred_bytes)
        indexes = np.flatnonzero(is_deferred & (chunk.deferred_addresses[: len(sizes)] == 0))  # Unpublished.
        chunk.deferred_addresses[indexes] = address + (sizes.cumsum() - sizes)[indexes]
        queue.deferred_counts[indexes] = len(trace.deferring_code.stage_starts) - len(trace.code.stage_starts)
        return bool(is_deferred.any())

    def _run_chunk(
        self,
        version: int,
        steps: RoundSteps,
        chunk: Chunk,
        outputs: Outputs,
        lease: RoundLease,
        handle_values: Callable[[list[int], TaskQueue, Outputs], None],
        control: RoundControl,
    ) -> TaskQueue:
        """Return or raise only after all threads have stopped, because they write to the round's memory."""
        code, tiles, inputs = self._trace.code, self._tile_table, Inputs(self._store.table, version)
        progress = Progress(np.zeros(task_queue.ACTIVITY_COUNT, np.int64), np.zeros(1, np.int64))

        def run_thread() -> None:
            try:
                operands, task = (
                    np.empty((len(queue.next_stages), 3), np.int64),
                    np.array([task_queue.WAITING, 0]),
                )
                is_finished = False
                while not is_finished:
                    size_bytes = task_queue.get_published_scratch_bytes(queue)
                    scratch = self._scratch.reserve_bytes(size_bytes)
                    is_finished = task_graph.run_tasks(
                        (code, self._trace.deferring_code),
                        tiles,
                        inputs,
                        steps.storage,
                        chunk,
                        outputs,
                        queue,
                        progress,
                        scratch,
                        size_bytes,
                        operands,
                        task,
                    )
            finally:
                pipe.report_exit()

        pipe, calls = TilePipe(), []
        try:
            outputs = outputs._replace(pipe=pipe.write_descriptor)
            queue = task_queue.create_queue(
                tiles,
                len(code.stage_starts) - 1,
                len(chunk.token_starts) - 1,
                thread_count=self._settings.thread_count,
                events=self._store.events.address,
                pipe=pipe.write_descriptor if chunk.is_last else -1,
                lease_number=lease.number,
                oldest_lease_number=self._resources.oldest_lease_number,
                last_reader_number=lease.last_reader_number,
                truncation_flag=control.truncation_flag,
            )
            control.feed.notify = pipe.wake_reader
            steps.read_feed()
            self._publish_microbatches(steps, chunk, queue, lease, control.deferred_fraction)
            for _ in range(self._settings.thread_count):
                calls.append(self._threads.submit(run_thread))
                pipe.writer_count += 1
            while pipe.writer_count:
                steps.report_progress(task_queue.get_backward_count(queue))
                handle_values(pipe.read_values(), queue, outputs)
                if steps.stale_weights and task_queue.has_finished_stale_microbatches(queue):
                    steps.stale_weights.close()
                if steps.read_feed():
                    self._publish_microbatches(steps, chunk, queue, lease, control.deferred_fraction)
        finally:
            self._store.events.publish_value(progress.stop_flag.ctypes.data, 1)
            pipe.close()
            control.nanoseconds += progress.nanoseconds
        for call in calls:
            call.result()
        return queue
