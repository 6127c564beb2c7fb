"""Runs the tasks of a `TaskQueue`, each on one thread, without ever taking the GIL."""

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
    read_event_count,
    read_nanoseconds,
    wait_for_event,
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
from splittune.engine.kernels.program import shared_products, task_queue, unrounded_products
from splittune.engine.kernels.program.interpreter import Code, Microbatch, run_stage
from splittune.engine.kernels.program.task_queue import Int64Array, TaskQueue
from splittune.engine.kernels.updates.encodings import encode_rows
from splittune.engine.kernels.updates.low_rank import get_factors_size
from splittune.engine.kernels.updates.weight_tiles import (
    REPACKING_SCRATCH_BYTES,
    WeightTiles,
    repack_tile,
)

# A matrix tile's gradient is left.T @ right over the saved operands with these offsets per row.
TILE_DTYPE = np.dtype(
    [(name, np.int64) for name in ("index", "first_stage")]  # first_stage is the first that reads the tile.
    + [(name, np.int64) for name in ("last_stage", "is_vector", "row", "column")]
    + [(name, np.int64) for name in ("left_offset", "right_offset", "element_type")]
)
ACCUMULATOR_BYTES = DEPTH_BLOCK_SIZE * (DEPTH_BLOCK_SIZE * FLOAT32_BYTES + VECTOR_BYTES)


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

    # Each of these three has one element for each microbatch, and then the end. They are filled as needed.
    token_starts: Int64Array
    note_starts: Int64Array
    saved_addresses: Int64Array
    deferred_addresses: Int64Array  # By microbatch; 0 unless it defers its minus pass.
    vector_gradients: Matrix  # One row for each microbatch of the round.
    offers: Int64Array  # One row of `shared_products` for each microbatch.
    first_index: int  # Of its first microbatch, within the round.
    accumulators: int  # The address of ACCUMULATOR_BYTES for each tile; 0 if the round has one chunk.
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


class Progress(NamedTuple):
    nanoseconds: Int64Array  # By activity, summed over the threads.
    stop_flag: Int64Array  # Once its one element is nonzero, no further task starts.


def get_scratch_size(code: Code, max_token_count: int, max_note_length: int) -> int:
    """Return the number of bytes that each thread needs, for microbatches of up to max_token_count tokens."""
    max_row_bytes = int(code.operands["row_stride"].max())
    buffer_bytes = get_row_capacity(max_token_count) * (
        code.scratch_bytes_per_row + code.unrounded_bytes_per_row
    )
    return max(
        ACCUMULATOR_BYTES + get_factors_size(PANEL_WIDTH, DEPTH_BLOCK_SIZE**2 // PANEL_WIDTH),
        REPACKING_SCRATCH_BYTES,
        buffer_bytes + unrounded_products.get_workspace_size(max_token_count),
        buffer_bytes
        + attention.get_workspace_size(max_note_length, max_row_bytes)
        + dispatch.ROW_WORKSPACE_BYTES,
    )


@compile_inline
def _get_microbatch(
    tokens: Tokens, chunk: Chunk, index: int, events: int, weights: unrounded_products.UnpackedWeights
) -> Microbatch:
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
        chunk.deferred_addresses[index],
        slice_rows(vectors, chunk.first_index + index, 1),
        chunk.offers[index : index + 1],
        events,
        weights,
    )


@compile_kernel
def _sum_gradient(tile: np.void, chunk: Chunk, total: Matrix, operands: Int64Array) -> None:
    """operands has a row for each kept microbatch."""
    if tile["is_vector"]:
        clear_matrix(total)
        rows = slice_rows(chunk.vector_gradients, 0, chunk.first_index + len(operands))
        terms = slice_columns(rows, tile["column"], total.column_count)
        add_rows(terms, Matrix(total.address, 0, 1, total.column_count, ElementType.FLOAT32))
        return
    element_type = cast_element_type(tile["element_type"])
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
    dispatch.accumulate_gradient(operands, element_type, total, chunk.first_index > 0)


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
        task_queue.send_value(outputs.pipe, index)


@compile_entry_point
def run_tasks(
    codes: tuple[Code, Code],
    tiles: npt.NDArray[np.void],
    inputs: Inputs,
    tokens: Tokens,
    chunk: Chunk,
    outputs: Outputs,
    queue: TaskQueue,
    progress: Progress,
    scratch: int,
    scratch_bytes: int,
    operands: Int64Array,
    task: Int64Array,
) -> bool:
    """Run tasks until all have started. Return False if the next needs more than scratch_bytes.

    codes has `Trace.code` and `Trace.deferring_code`.

    Threads call this together, each with its own scratch address, uninitialized operands [microbatch, 3] and
    task. That holds a result of `claim_task` between calls, and (WAITING, 0) at first.
    """
    kind, index = task[0], task[1]
    while not load_atomic(get_element_address(progress.stop_flag, 0)):
        start_time, event_count = read_nanoseconds(), read_event_count(queue.events)
        if kind == task_queue.WAITING:
            kind, index = task_queue.claim_task(queue, inputs.weights, inputs.version)
        if kind == task_queue.FINISHED:
            break
        if task_queue.load_scratch_bytes(queue) > scratch_bytes:
            task[0], task[1] = kind, index
            return False
        if kind == task_queue.WAITING and shared_products.compute_offered_part(chunk.offers, queue.events):
            kind = task_queue.STAGES
        elif kind == task_queue.WAITING:
            if not load_atomic(get_element_address(progress.stop_flag, 0)):  # Set before the event.
                wait_for_event(queue.events, event_count)
        else:
            if kind in (task_queue.STAGES, task_queue.DEFERRED_STAGES):
                code, stage = codes[int(chunk.deferred_addresses[index] != 0)], queue.next_stages[index]
                if kind == task_queue.DEFERRED_STAGES:
                    stage = len(code.stage_starts) - 1 - queue.deferred_counts[index]
                weights = unrounded_products.UnpackedWeights(inputs.weights, outputs.pipe)
                microbatch = _get_microbatch(tokens, chunk, index, queue.events, weights)
                run_stage(code, stage, microbatch, scratch)
            elif kind == task_queue.GRADIENTS:
                kept_operands = operands[: task_queue.get_kept_count(queue)]
                _compute_gradient(tiles[index], chunk, outputs, scratch, kept_operands)
            elif not repack_tile(inputs.weights, inputs.version, tiles[index]["index"], scratch):
                task_queue.send_value(outputs.pipe, task_queue.VERSION_LOST)
                break
            task_queue.complete_task(queue, kind, index)
        add_atomic(get_element_address(progress.nanoseconds, kind), read_nanoseconds() - start_time)
        kind = task_queue.WAITING
    return True
