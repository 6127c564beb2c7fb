"""Runs a round's passes as a graph of single-threaded tasks, without ever taking the GIL.

A task repacks one tile's weights, runs one stage of one microbatch, or computes one tile's gradient over all
microbatches. A free thread takes the first task that is ready, in that order of kinds, with tiles in the
order of the forward pass. So the gradients whose updates the next round needs first leave first, and the
remaining gradients hide their exchange. A thread sleeps while no task is ready.

Earlier microbatches run ahead of later ones, so dropping the later ones wastes little work. The tasks of a
dropped microbatch do nothing.

Leading microbatches may be stale: they run on the packed weights of the previous version, while the threads
would otherwise wait for its updates. No tile is repacked until they have finished (journal/0243).
"""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_entry_point, compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import (
    FLOAT32_BYTES,
    ElementType,
    cast_element_type,
)
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    add_rows,
    clear_matrix,
    compute_squared_norm,
    read_matrix,
    round_up,
    slice_columns,
    slice_rows,
)
from splittune.engine.kernels.codegen.synchronization import (
    add_atomic,
    get_element_address,
    load_atomic,
    lock_mutex,
    read_event_count,
    read_nanoseconds,
    signal_event,
    unlock_mutex,
    wait_for_event,
    write_int32,
)
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.layers import attention
from splittune.engine.kernels.layers.losses import Labels
from splittune.engine.kernels.products import dispatch
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    PANEL_WIDTH,
    get_packed_size,
    get_row_capacity,
)
from splittune.engine.kernels.program.interpreter import Code, Microbatch, run_stage
from splittune.engine.kernels.program.truncation import Truncation, get_kept_count, update_truncation
from splittune.engine.kernels.updates.encodings import encode_rows
from splittune.engine.kernels.updates.low_rank import get_factors_size
from splittune.engine.kernels.updates.weight_tiles import (
    REPACKING_SCRATCH_BYTES,
    WeightTiles,
    is_tile_available,
    repack_tile,
)

Int64Array = npt.NDArray[np.int64]

# A matrix tile's gradient is left.T @ right over the saved operands with these offsets per row.
TILE_DTYPE = np.dtype(
    [(name, np.int64) for name in ("index", "first_stage")]  # first_stage is the first that reads the tile.
    + [(name, np.int64) for name in ("last_stage", "is_vector", "row", "column")]
    + [(name, np.int64) for name in ("left_offset", "right_offset", "element_type")]
)
ACCUMULATOR_BYTES = DEPTH_BLOCK_SIZE * (DEPTH_BLOCK_SIZE * FLOAT32_BYTES + VECTOR_BYTES)

REPACKING, STAGES, GRADIENTS, WAITING, ACTIVITY_COUNT = range(5)  # Indexes of `Progress.nanoseconds`.
# Sent through the pipe like tile indexes: no task reads the weights any longer; the version is overwritten;
# the number of kept microbatches is final.
WEIGHTS_RELEASED, VERSION_LOST, KEPT_COUNT_FINAL = -1, -2, -3

_NO_READY_TASK, _NO_TASK_LEFT = -1, -2


class Tokens(NamedTuple):
    """The inputs and results of a round. See `Microbatch` for the fields."""

    note_lengths: npt.NDArray[np.uint16]
    shares_start: npt.NDArray[np.bool_]
    step_stops: Int64Array  # The end of each step's tokens.
    upload_addresses: Int64Array
    segment_lengths: Int64Array
    gradient_sizes: npt.NDArray[np.float64]
    label_starts: Int64Array
    label_order: Int64Array
    labels: npt.NDArray[np.int32]
    results: npt.NDArray[np.float64]


class Chunk(NamedTuple):
    """Consecutive microbatches whose activations are in memory together."""

    token_starts: Int64Array  # Each of these three has one element for each microbatch, and then the end.
    note_starts: Int64Array
    saved_addresses: Int64Array
    private_count: int  # The later microbatches start only when lease_number is the oldest lease.
    stale_count: int  # Of the leading microbatches.
    lease_number: int
    oldest_lease_number: Int64Array
    vector_gradients: Matrix  # One row for each microbatch of this and the earlier chunks.
    accumulators: int  # The address of ACCUMULATOR_BYTES for each tile; 0 if the round has one chunk.
    truncation: Truncation
    is_first: bool
    is_last: bool


class Outputs(NamedTuple):
    """The last chunk fills a tile's gradient and squared norm, and then writes its index to the pipe."""

    gradients: Int64Array  # A result of `build_table`.
    squared_norms: npt.NDArray[np.float64]
    pipe: int


class Inputs(NamedTuple):
    """The weights that a round reads."""

    weights: WeightTiles
    version: int
    events: int  # The address of an `EventCount` that is signalled when a task may have become ready.


class Progress(NamedTuple):
    """The counters that the threads of one chunk share."""

    task_order: Int64Array  # All tasks, by priority.
    claim_counts: Int64Array  # By task. The thread that raises it from 0 runs the task.
    completion_counts: Int64Array  # By task.
    stage_completion_counts: Int64Array
    missing_tile_counts: Int64Array  # By stage: the tiles that it is the first to read, until repacked.
    nanoseconds: Int64Array  # By activity, summed over the threads.
    stop_flag: Int64Array  # Once its one element is nonzero, no further task starts.


def create_progress(
    tiles: npt.NDArray[np.void], stage_count: int, microbatch_count: int, thread_count: int
) -> Progress:
    task_count = 2 * len(tiles) + stage_count * microbatch_count
    # About two microbatches per thread are in progress. With one, threads would idle behind the last.
    window_size = 2 * thread_count
    stages, indexes = np.divmod(np.arange(stage_count * microbatch_count), microbatch_count)
    priorities = np.maximum(indexes, window_size) + stages * window_size / stage_count
    task_order = np.arange(task_count)
    task_order[len(tiles) : -len(tiles)] = len(tiles) + np.argsort(priorities, kind="stable")
    return Progress(
        task_order=task_order,
        claim_counts=np.zeros(task_count, np.int64),
        completion_counts=np.zeros(task_count, np.int64),
        stage_completion_counts=np.zeros(stage_count, np.int64),
        missing_tile_counts=np.bincount(tiles["first_stage"], minlength=stage_count),
        nanoseconds=np.zeros(ACTIVITY_COUNT, np.int64),
        stop_flag=np.zeros(1, np.int64),
    )


def get_scratch_size(code: Code, max_token_count: int, max_note_length: int) -> int:
    """Return the number of bytes that each thread needs, for microbatches of up to max_token_count tokens."""
    max_row_bytes = int(code.operands["row_stride"].max())
    buffer_bytes = get_row_capacity(max_token_count) * code.scratch_bytes_per_row
    return max(
        ACCUMULATOR_BYTES + get_factors_size(DEPTH_BLOCK_SIZE, DEPTH_BLOCK_SIZE),
        REPACKING_SCRATCH_BYTES,
        buffer_bytes
        + attention.get_workspace_size(max_note_length, max_row_bytes)
        + dispatch.ROW_WORKSPACE_BYTES,
    )


@compile_inline
def _load_counter(counters: Int64Array, index: int) -> int:
    return int(load_atomic(get_element_address(counters, index)))


@compile_inline
def _add_to_counter(counters: Int64Array, index: int, term: int) -> int:
    """Return the counter's new value."""
    return int(add_atomic(get_element_address(counters, index), term)) + term


@compile_inline
def _claim_task(
    tiles: npt.NDArray[np.void], inputs: Inputs, chunk: Chunk, progress: Progress, start: int
) -> int:
    """Claim the first ready task from the index start of `Progress.task_order` on."""
    result, first_gradient_task = _NO_TASK_LEFT, len(progress.claim_counts) - len(tiles)
    microbatch_count = len(chunk.token_starts) - 1
    has_shared_memory = _load_counter(chunk.oldest_lease_number, 0) == chunk.lease_number
    last_stage = len(progress.stage_completion_counts) - 1
    can_repack = _load_counter(progress.stage_completion_counts, last_stage) >= chunk.stale_count
    for task in progress.task_order[start:]:
        if _load_counter(progress.claim_counts, task):
            continue
        if task < len(tiles):
            is_ready = can_repack and is_tile_available(inputs.weights, inputs.version, tiles[task]["index"])
        elif task < first_gradient_task:
            stage, index = divmod(task - len(tiles), microbatch_count)
            if stage == 0:
                is_ready = has_shared_memory or index < chunk.private_count
            else:
                is_ready = _load_counter(progress.completion_counts, task - microbatch_count) > 0
            is_ready &= index < chunk.stale_count or _load_counter(progress.missing_tile_counts, stage) == 0
        else:
            stage = tiles[task - first_gradient_task]["last_stage"]
            is_ready = _load_counter(progress.stage_completion_counts, stage) == microbatch_count
        if not is_ready:
            result = _NO_READY_TASK
        elif _add_to_counter(progress.claim_counts, task, 1) == 1:
            return int(task)
    return result


@compile_inline
def _get_microbatch(tokens: Tokens, chunk: Chunk, index: int) -> Microbatch:
    start, stop, vectors = chunk.token_starts[index], chunk.token_starts[index + 1], chunk.vector_gradients
    notes = slice(chunk.note_starts[index], chunk.note_starts[index + 1])
    return Microbatch(
        tokens.note_lengths[notes],
        tokens.shares_start[notes],
        tokens.upload_addresses[start:stop],
        tokens.segment_lengths[start:stop],
        tokens.gradient_sizes[start:stop],
        Labels(tokens.label_starts[start : stop + 1], tokens.label_order, tokens.labels, tokens.results),
        chunk.saved_addresses[index],
        slice_rows(vectors, vectors.row_count - (len(chunk.token_starts) - 1) + index, 1),
    )


@compile_kernel
def _sum_gradient(tile: np.void, chunk: Chunk, total: Matrix, operands: Int64Array) -> None:
    kept_count = get_kept_count(chunk.truncation)
    if tile["is_vector"]:
        clear_matrix(total)
        row_count = chunk.vector_gradients.row_count - (len(chunk.token_starts) - 1) + kept_count
        rows = slice_rows(chunk.vector_gradients, 0, row_count)
        terms = slice_columns(rows, tile["column"], total.column_count)
        add_rows(terms, Matrix(total.address, 0, 1, total.column_count, ElementType.FLOAT32))
        return
    operands, element_type = operands[:kept_count], cast_element_type(tile["element_type"])
    for index in range(len(operands)):
        token_count = chunk.token_starts[index + 1] - chunk.token_starts[index]
        address, row_capacity = chunk.saved_addresses[index], get_row_capacity(token_count)
        left = tile["left_offset"] * row_capacity + get_packed_size(token_count, tile["row"], element_type)
        right = tile["right_offset"] * row_capacity + get_packed_size(
            token_count, tile["column"], element_type
        )
        operands[index, 0], operands[index, 1], operands[index, 2] = (
            address + left,
            address + right,
            token_count,
        )
    dispatch.accumulate_gradient(operands, element_type, total, not chunk.is_first)


@compile_inline
def _send_value(outputs: Outputs, value: int) -> None:
    while not write_int32(outputs.pipe, value):
        pass


@compile_kernel
def _compute_gradient(
    tile: np.void, chunk: Chunk, outputs: Outputs, scratch: int, operands: Int64Array
) -> None:
    index = tile["index"]
    gradient = read_matrix(outputs.gradients, index, 0)
    address = chunk.accumulators + index * ACCUMULATOR_BYTES if chunk.accumulators else scratch
    row_stride = round_up(gradient.column_count, PANEL_WIDTH) * FLOAT32_BYTES + VECTOR_BYTES
    total = Matrix(address, row_stride, gradient.row_count, gradient.column_count, ElementType.FLOAT32)
    _sum_gradient(tile, chunk, total, operands)
    if chunk.is_last:
        outputs.squared_norms[index] = compute_squared_norm(total)
        encode_rows(total, gradient, scratch + ACCUMULATOR_BYTES)
        _send_value(outputs, index)


@compile_entry_point
def run_tasks(
    code: Code,
    tiles: npt.NDArray[np.void],
    inputs: Inputs,
    tokens: Tokens,
    chunk: Chunk,
    outputs: Outputs,
    progress: Progress,
    scratch: int,
    operands: Int64Array,
) -> None:
    """Run tasks until all have started.

    Threads call this together, each with its own scratch address and uninitialized operands [microbatch, 3].
    """
    microbatch_count = len(chunk.token_starts) - 1
    first_gradient_task = len(progress.claim_counts) - len(tiles)
    first_backward_stage = len(progress.stage_completion_counts)
    for tile in tiles:
        first_backward_stage = min(first_backward_stage, tile["last_stage"])
    order_start = 0  # All earlier tasks are claimed.
    while True:
        start_time, event_count = read_nanoseconds(), read_event_count(inputs.events)
        if _load_counter(progress.stop_flag, 0):
            return
        while order_start < len(progress.task_order) and _load_counter(
            progress.claim_counts, progress.task_order[order_start]
        ):
            order_start += 1
        task = _claim_task(tiles, inputs, chunk, progress, order_start)
        if task == _NO_TASK_LEFT:
            return
        if task == _NO_READY_TASK:
            activity = WAITING
            wait_for_event(inputs.events, event_count)
        elif task < len(tiles):
            activity = REPACKING
            if repack_tile(inputs.weights, inputs.version, tiles[task]["index"], scratch):
                if _add_to_counter(progress.missing_tile_counts, tiles[task]["first_stage"], -1) == 0:
                    signal_event(inputs.events)
            else:
                _send_value(outputs, VERSION_LOST)
        elif task < first_gradient_task:
            activity = STAGES
            stage, index = divmod(task - len(tiles), microbatch_count)
            lock_mutex(inputs.events)
            has_all_tiles = stage >= first_backward_stage and index >= chunk.stale_count
            is_final = update_truncation(chunk.truncation, index + 1 if has_all_tiles else 0)
            unlock_mutex(inputs.events)
            if is_final and chunk.is_last:
                _send_value(outputs, KEPT_COUNT_FINAL)
            if index < get_kept_count(chunk.truncation):
                run_stage(code, stage, _get_microbatch(tokens, chunk, index), scratch)
            _add_to_counter(progress.completion_counts, task, 1)
            is_complete = _add_to_counter(progress.stage_completion_counts, stage, 1) == microbatch_count
            signal_event(inputs.events)
            if is_complete and chunk.is_last and stage == len(progress.stage_completion_counts) - 1:
                _send_value(outputs, WEIGHTS_RELEASED)
        else:
            activity = GRADIENTS
            _compute_gradient(tiles[task - first_gradient_task], chunk, outputs, scratch, operands)
        _add_to_counter(progress.nanoseconds, activity, read_nanoseconds() - start_time)
