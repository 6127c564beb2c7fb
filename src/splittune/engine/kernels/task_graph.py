"""Runs a round's passes as a graph of single-threaded tasks, without ever taking the GIL.

A task is one stage of one microbatch, or one tile's gradient over all microbatches. A free thread takes
the first task that is ready, in the order: tiles, then stages from the earliest. So gradients leave early,
minus passes come last, and no thread waits for a slower one while other work remains.
"""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels import attention
from splittune.engine.kernels.compilation import compile_entry_point, compile_inline, compile_kernel
from splittune.engine.kernels.encodings import encode_rows
from splittune.engine.kernels.interpreter import Code, Microbatch, run_stage
from splittune.engine.kernels.matrices import (
    FLOAT32_BYTES,
    Matrix,
    add_rows,
    clear_matrix,
    compute_squared_norm,
    read_matrix,
    round_up,
    slice_columns,
    slice_rows,
)
from splittune.engine.kernels.products import (
    BLOCK_HEIGHT,
    DEPTH_BLOCK_SIZE,
    PANEL_WIDTH,
    accumulate_gradient,
    get_packed_size,
)
from splittune.engine.kernels.synchronization import (
    increment_atomic,
    load_atomic,
    sleep_microseconds,
    write_int32,
)
from splittune.engine.kernels.vectors import VECTOR_BYTES

Int64Array = npt.NDArray[np.int64]

# A matrix tile's gradient is left.T @ right over the packed, saved operands with these offsets per row.
TILE_DTYPE = np.dtype(
    [(name, np.int64) for name in ("last_stage", "is_vector", "row", "column", "left_offset", "right_offset")]
)
ACCUMULATOR_BYTES = DEPTH_BLOCK_SIZE * (DEPTH_BLOCK_SIZE * FLOAT32_BYTES + VECTOR_BYTES)

_NO_READY_TASK, _NO_TASK_LEFT = -1, -2
_POLL_MICROSECONDS = 50


class Tokens(NamedTuple):
    """The inputs and results of a round. See `Microbatch` for the fields."""

    note_lengths: npt.NDArray[np.uint16]
    labels: npt.NDArray[np.int32]
    upload_addresses: Int64Array
    results: npt.NDArray[np.float64]
    segment_lengths: Int64Array
    gradient_sizes: npt.NDArray[np.float64]


class Chunk(NamedTuple):
    """Consecutive microbatches whose activations are in memory together."""

    token_starts: Int64Array  # Each of these three has one element for each microbatch, and then the end.
    note_starts: Int64Array
    saved_addresses: Int64Array
    vector_gradients: Matrix  # One row for each microbatch of this and the earlier chunks.
    accumulators: int  # The address of ACCUMULATOR_BYTES for each tile; 0 if the round has one chunk.
    is_first: bool
    is_last: bool


class Outputs(NamedTuple):
    """The last chunk fills a tile's gradient and squared norm, and then writes its index to the pipe."""

    gradients: Int64Array  # A result of `build_table`.
    squared_norms: npt.NDArray[np.float64]
    pipe: int


class Progress(NamedTuple):
    """The counters that the threads of one chunk share."""

    claim_counts: Int64Array  # By task. The thread that raises it from 0 runs the task.
    completion_counts: Int64Array  # By task.
    stage_completion_counts: Int64Array
    stop_flag: Int64Array  # Once its one element is nonzero, no further task starts.


def create_progress(tile_count: int, stage_count: int, microbatch_count: int) -> Progress:
    task_count = tile_count + stage_count * microbatch_count
    return Progress(*(np.zeros(size, np.int64) for size in (task_count, task_count, stage_count, 1)))


def get_scratch_size(code: Code, max_token_count: int, max_note_length: int) -> int:
    """Return the number of bytes that each thread needs, for microbatches of up to max_token_count tokens."""
    buffer_bytes = round_up(max_token_count, BLOCK_HEIGHT) * code.scratch_bytes_per_row
    return max(
        ACCUMULATOR_BYTES, buffer_bytes + attention.get_workspace_size(max_note_length, code.head_size)
    )


@compile_inline
def _get_counter(counters: Int64Array, index: int) -> int:
    return int(counters.ctypes.data) + index * counters.itemsize


@compile_inline
def _claim_task(code: Code, tiles: npt.NDArray[np.void], microbatch_count: int, progress: Progress) -> int:
    result = _NO_TASK_LEFT
    for task in range(len(progress.claim_counts)):
        if load_atomic(_get_counter(progress.claim_counts, task)):
            continue
        if task < len(tiles):
            counter = _get_counter(progress.stage_completion_counts, tiles[task]["last_stage"])
            is_ready = load_atomic(counter) == microbatch_count
        else:
            stage = (task - len(tiles)) // microbatch_count
            is_ready = (
                stage in (0, code.first_minus_stage)
                or load_atomic(_get_counter(progress.completion_counts, task - microbatch_count)) > 0
            )
            if is_ready and code.first_minus_stage < stage == len(code.stage_starts) - 2:
                # The minus pass's last stage reads a gradient of the plus pass.
                last_plus_task = task - (stage - code.first_minus_stage + 1) * microbatch_count
                is_ready = load_atomic(_get_counter(progress.completion_counts, last_plus_task)) > 0
        if not is_ready:
            result = _NO_READY_TASK
        elif increment_atomic(_get_counter(progress.claim_counts, task)) == 0:
            return task
    return result


@compile_inline
def _get_microbatch(tokens: Tokens, chunk: Chunk, index: int) -> Microbatch:
    start, stop, vectors = chunk.token_starts[index], chunk.token_starts[index + 1], chunk.vector_gradients
    return Microbatch(
        tokens.note_lengths[chunk.note_starts[index] : chunk.note_starts[index + 1]],
        tokens.labels[start:stop],
        tokens.upload_addresses[start:stop],
        tokens.results[start:stop],
        tokens.segment_lengths[start:stop],
        tokens.gradient_sizes[start:stop],
        chunk.saved_addresses[index],
        slice_rows(vectors, vectors.row_count - (len(chunk.token_starts) - 1) + index, 1),
    )


@compile_kernel
def _sum_gradient(tile: np.void, chunk: Chunk, item_size: int, total: Matrix) -> None:
    if tile["is_vector"]:
        clear_matrix(total)
        terms = slice_columns(chunk.vector_gradients, tile["column"], total.column_count)
        add_rows(terms, Matrix(total.address, 0, 1, total.column_count, FLOAT32_BYTES))
        return
    operands = np.empty((len(chunk.token_starts) - 1, 3), np.int64)
    for index in range(len(operands)):
        token_count = chunk.token_starts[index + 1] - chunk.token_starts[index]
        address, row_capacity = chunk.saved_addresses[index], round_up(token_count, BLOCK_HEIGHT)
        left, right = (
            address + tile["left_offset"] * row_capacity,
            address + tile["right_offset"] * row_capacity,
        )
        operands[index, 0] = left + get_packed_size(token_count, tile["row"], item_size)
        operands[index, 1] = right + get_packed_size(token_count, tile["column"], item_size)
        operands[index, 2] = token_count
    accumulate_gradient(operands, item_size, total, not chunk.is_first)


@compile_entry_point
def run_tasks(
    code: Code,
    tiles: npt.NDArray[np.void],
    tokens: Tokens,
    chunk: Chunk,
    outputs: Outputs,
    progress: Progress,
    scratch: int,
) -> None:
    """Run tasks until all have started. Threads call this together, each with its own scratch address."""
    microbatch_count = len(chunk.token_starts) - 1
    while not load_atomic(_get_counter(progress.stop_flag, 0)):
        task = _claim_task(code, tiles, microbatch_count, progress)
        if task == _NO_TASK_LEFT:
            return
        if task == _NO_READY_TASK:
            sleep_microseconds(_POLL_MICROSECONDS)
        elif task >= len(tiles):
            stage, index = divmod(task - len(tiles), microbatch_count)
            run_stage(code, stage, _get_microbatch(tokens, chunk, index), scratch)
            increment_atomic(_get_counter(progress.completion_counts, task))
            increment_atomic(_get_counter(progress.stage_completion_counts, stage))
        else:
            gradient = read_matrix(outputs.gradients, task, 0)
            address = chunk.accumulators + task * ACCUMULATOR_BYTES if chunk.accumulators else scratch
            row_stride = round_up(gradient.column_count, PANEL_WIDTH) * FLOAT32_BYTES + VECTOR_BYTES
            total = Matrix(address, row_stride, gradient.row_count, gradient.column_count, FLOAT32_BYTES)
            _sum_gradient(tiles[task], chunk, code.item_size, total)
            if chunk.is_last:
                encode_rows(total, gradient)
                outputs.squared_norms[task] = compute_squared_norm(total)
                while not write_int32(outputs.pipe, task):
                    sleep_microseconds(_POLL_MICROSECONDS)
