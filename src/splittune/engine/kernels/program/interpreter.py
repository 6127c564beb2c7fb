"""Executes the traced sequence of kernel calls on one microbatch."""

from enum import IntEnum, auto
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import cast_element_type
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    add_rows,
    clear_matrix,
    combine_rows,
    copy_matrix,
    stream_rows,
)
from splittune.engine.kernels.codegen.memory import fence_stores
from splittune.engine.kernels.layers import attention, clipping, head_norms, losses, rowwise, uploads
from splittune.engine.kernels.products import dispatch
from splittune.engine.kernels.products.layouts import PassOperands, get_row_capacity
from splittune.engine.kernels.program import shared_products, unrounded_products

_STRIP_HEIGHT = 16
MAX_OPERAND_COUNT = 12
OPERAND_DTYPE = np.dtype(
    [
        (name, np.int64)
        for name in ("region", "offset", "offset_per_row", "row_stride", "width", "element_type")
    ]
)


class Opcode(IntEnum):
    """Each comment lists the operands; brackets mark optional ones."""

    # These work on each row by itself.
    LOAD = auto()  # plus, minus - plus
    ADD = auto()  # source, totals
    SUM = auto()  # two terms, their sum
    ROUND = auto()  # source, [subtrahend], [factors], the result in the type of a product
    SAVE = auto()  # source, its copy in Region.DEFERRED
    SAMPLE = auto()  # source, its copy in Region.SAMPLES
    GATHER = auto()  # source, centers, the float16 rows of their difference in Region.UNROUNDED
    ROW_NORMS = auto()  # source, the norm of each row
    SCALE_ROWS = auto()  # values, [a multiplier for each row], [a divisor for each row]
    NORM = auto()  # inputs, weight, [bias], outputs
    NORM_BACKWARD = auto()  # inputs, weight, [bias], gradients, weight gradient or each row's term of it
    HEAD_NORM = auto()  # projections, weight, outputs
    HEAD_NORM_BACKWARD = auto()  # projections, weight, gradients, weight gradient
    ACTIVATION = auto()  # inputs, outputs, [derivatives]
    ACTIVATION_BACKWARD = auto()  # derivatives, output gradients, input gradients
    PLUS_LOSS = auto()  # logits, which become their gradients
    MINUS_LOSS = auto()  # logits
    PROJECT_DIFFERENCE = auto()  # gradients at the cut
    # These work on one segment at a time.
    ATTENTION = auto()  # cosines, sines, projections (rotated in place), context
    ATTENTION_BACKWARD = auto()  # cosines, sines, projections, context gradients, projection gradients
    CLIP = auto()  # gradients, [row weights]
    # These work on the whole microbatch.
    # packed weights, [bias], the `PassOperands` of the plus pass, [those of the difference],
    # [a target of GATHER], [the calibration of a frozen matrix]
    MULTIPLY = auto()
    PACK_INPUTS = auto()  # source, packed, [bias gradient]
    PACK_GRADIENTS = auto()  # source, packed, [bias gradient]


class Region(IntEnum):
    """The memory to which an operand's offsets are relative."""

    ABSOLUTE = 0  # Starts at address 0.
    SCRATCH = 1  # Belongs to a thread, and is valid during one stage.
    SAVED = 2  # Belongs to a microbatch, and is valid until the weights' gradients are complete.
    VECTOR_GRADIENTS = 3
    SAMPLES = 4  # Exists only during calibration.
    UNROUNDED = 5  # Belongs to a thread, and holds the inputs of one of `unrounded_products`.
    DEFERRED = 6  # Belongs to a microbatch, and holds what its minus pass reads; see `deferral`.


class Code(NamedTuple):
    """The instructions in stages, and the model's constants."""

    opcodes: npt.NDArray[np.int64]
    operands: npt.NDArray[np.void]  # [len(opcodes), MAX_OPERAND_COUNT]
    stage_starts: npt.NDArray[np.int64]  # Indexes into opcodes; the last is len(opcodes).
    clip_indexes: npt.NDArray[np.int64]  # For each instruction, the number of earlier CLIP instructions.
    max_gradient_sizes: npt.NDArray[np.float64]  # By clip index; infinite until calibrated.
    samples_address: npt.NDArray[np.int64]  # One element; 0 skips the SAMPLE instructions.
    scratch_bytes_per_row: int
    unrounded_bytes_per_row: int  # 0 if no product is unrounded.
    part_weight_count: int  # See `shared_products`.
    head_count: int
    head_size: int
    activation_code: int
    norm_epsilon: float


class Microbatch(NamedTuple):
    """Consecutive segments that one thread computes together."""

    note_lengths: npt.NDArray[np.uint16]  # Without a shared start token.
    shares_start: npt.NDArray[np.bool_]  # By note: whether its start token is the first of its segment.
    upload_addresses: npt.NDArray[np.int64]  # [token_count, uploads.UPLOAD_FIELD_COUNT]
    segment_lengths: npt.NDArray[np.int64]  # For each token, of its segment.
    gradient_sizes: npt.NDArray[np.float64]  # [token_count, clip index], before clipping.
    labels: losses.Labels
    saved_address: int
    deferred_address: int
    vector_gradients: Matrix
    offers: npt.NDArray[np.int64]  # The one row of `shared_products` that this microbatch owns.
    events: int  # The address of the threads' `EventCount`.
    weights: unrounded_products.UnpackedWeights


class _Rows(NamedTuple):
    """The rows of a microbatch on which an instruction works."""

    region_addresses: tuple[int, int, int, int, int, int, int]
    capacity: int
    start: int
    stop: int
    notes: attention.Notes  # Valid if the rows are a segment.


@compile_inline
def _resolve_operand(operand: np.void, rows: _Rows) -> Matrix:
    address = rows.region_addresses[operand["region"]] + operand["offset"]
    # Rotary tables have a row for each position in a note, and gathered rows have their own indexes.
    if operand["region"] not in (Region.ABSOLUTE, Region.UNROUNDED):
        address += operand["offset_per_row"] * rows.capacity + operand["row_stride"] * rows.start
    return Matrix(
        address,
        operand["row_stride"],
        rows.stop - rows.start,
        operand["width"],
        cast_element_type(operand["element_type"]),
    )


@compile_inline
def _resolve_pass(code: Code, index: int, start: int, rows: _Rows) -> PassOperands:
    return PassOperands(
        _resolve_operand(code.operands[index, start], rows),
        _resolve_operand(code.operands[index, start + 1], rows),
        _resolve_operand(code.operands[index, start + 2], rows),
        _resolve_operand(code.operands[index, start + 3], rows),
    )


@compile_inline
def _multiply_passes(
    code: Code,
    microbatch: Microbatch,
    product: unrounded_products.Product,
    plus: PassOperands,
    difference: PassOperands,
    workspace: int,
) -> None:
    token_uploads = microbatch.upload_addresses
    if product.inputs.address and unrounded_products.count_rows(token_uploads):
        unrounded_products.multiply_rows(microbatch.weights, product, token_uploads, plus, workspace)
        _, row_stride, row_count, depth, element_type = plus.inputs
        skipped_inputs = Matrix(0, row_stride, row_count, depth, element_type)
        plus = PassOperands(skipped_inputs, plus.addend, plus.outputs, plus.plus_outputs)
    shared_products.multiply_passes(
        product.weights,
        product.bias,
        plus,
        difference,
        microbatch.offers,
        microbatch.events,
        code.part_weight_count,
    )


@compile_inline
def _run_instruction(code: Code, index: int, microbatch: Microbatch, rows: _Rows, workspace: int) -> None:
    opcode, tokens = code.opcodes[index], slice(rows.start, rows.stop)
    first, second = (
        _resolve_operand(code.operands[index, 0], rows),
        _resolve_operand(code.operands[index, 1], rows),
    )
    third, fourth = (
        _resolve_operand(code.operands[index, 2], rows),
        _resolve_operand(code.operands[index, 3], rows),
    )
    fifth = _resolve_operand(code.operands[index, 4], rows)
    if opcode == Opcode.LOAD:
        uploads.load_uploads(microbatch.upload_addresses[tokens], first, second)
    elif opcode == Opcode.ADD:
        add_rows(first, second)
    elif opcode == Opcode.SUM:
        combine_rows(first, second, 1.0, third)
    elif opcode == Opcode.ROUND:
        dispatch.round_rows(first, second, third, fourth, workspace)
    elif opcode == Opcode.SAVE:
        stream_rows(first, second)
    elif opcode == Opcode.SAMPLE:
        if code.samples_address[0]:
            copy_matrix(first, second)
    elif opcode == Opcode.GATHER:
        unrounded_products.gather_rows(microbatch.upload_addresses, rows.start, first, second, third)
    elif opcode == Opcode.ROW_NORMS:
        clipping.compute_row_norms(first, second)
    elif opcode == Opcode.SCALE_ROWS:
        rowwise.scale_rows(first, second, third)
    elif opcode == Opcode.NORM:
        rowwise.apply_norm(first, second, third, fourth, code.norm_epsilon)
    elif opcode == Opcode.NORM_BACKWARD:
        rowwise.backpropagate_norm(first, second, fourth, fifth, third.address != 0, code.norm_epsilon)
    elif opcode == Opcode.HEAD_NORM:
        head_norms.apply_head_norm(first, second, third, code.head_count, code.norm_epsilon)
    elif opcode == Opcode.HEAD_NORM_BACKWARD:
        head_norms.backpropagate_head_norm(first, second, third, fourth, code.head_count, code.norm_epsilon)
    elif opcode == Opcode.ACTIVATION:
        rowwise.apply_activation(first, second, third, code.activation_code)
    elif opcode == Opcode.ACTIVATION_BACKWARD:
        rowwise.backpropagate_activation(first, second, third)
    elif opcode in (Opcode.ATTENTION, Opcode.ATTENTION_BACKWARD):
        heads = attention.Heads(code.head_size, first, second, workspace)
        if opcode == Opcode.ATTENTION:
            attention.apply_attention(third, fourth, rows.notes, heads)
        else:
            attention.backpropagate_attention(third, fourth, fifth, rows.notes, heads)
    elif opcode in (Opcode.PLUS_LOSS, Opcode.MINUS_LOSS):
        labels = losses.slice_labels(microbatch.labels, rows.start, rows.stop)
        losses.compute_losses(first, opcode == Opcode.PLUS_LOSS, labels)
    elif opcode == Opcode.PROJECT_DIFFERENCE:
        labels = losses.slice_labels(microbatch.labels, rows.start, rows.stop)
        uploads.project_difference(first, microbatch.upload_addresses[tokens], labels)
    elif opcode == Opcode.CLIP:
        clip_index = code.clip_indexes[index]
        size = clipping.clip_gradients(first, second, code.max_gradient_sizes[clip_index])
        microbatch.gradient_sizes[tokens, clip_index] = size
    elif opcode == Opcode.MULTIPLY:
        plus, difference = _resolve_pass(code, index, 2, rows), _resolve_pass(code, index, 6, rows)
        product = unrounded_products.Product(
            first.address,
            second.address,
            _resolve_operand(code.operands[index, 10], rows),
            _resolve_operand(code.operands[index, 11], rows),
        )
        _multiply_passes(code, microbatch, product, plus, difference, workspace)
    else:
        dispatch.pack_gradient_operand(first, second, opcode == Opcode.PACK_GRADIENTS, third)


@compile_inline
def _run_instructions(
    code: Code, start: int, stop: int, microbatch: Microbatch, rows: _Rows, workspace: int
) -> None:
    """Execute the instructions from start to stop. Those for single rows run together on each strip."""
    while start < stop:
        strip_stop, is_rowwise = start + 1, code.opcodes[start] < Opcode.ATTENTION
        while is_rowwise and strip_stop < stop and code.opcodes[strip_stop] < Opcode.ATTENTION:
            strip_stop += 1
        height = _STRIP_HEIGHT if is_rowwise else rows.stop - rows.start
        for row in range(rows.start, rows.stop, height):
            strip = _Rows(rows.region_addresses, rows.capacity, row, min(row + height, rows.stop), rows.notes)
            for index in range(start, strip_stop):
                _run_instruction(code, index, microbatch, strip, workspace)
        start = strip_stop


@compile_kernel
def run_stage(code: Code, stage: int, microbatch: Microbatch, scratch: int) -> None:
    """Execute one stage. scratch is the address of `task_graph.get_scratch_size` bytes.

    Consecutive instructions that need not see all rows run together on a few, so their operands stay cached.
    """
    row_count, capacity = len(microbatch.segment_lengths), get_row_capacity(len(microbatch.segment_lengths))
    regions = (
        0,
        scratch,
        microbatch.saved_address,
        microbatch.vector_gradients.address,
        code.samples_address[0],
        scratch + capacity * code.scratch_bytes_per_row,
        microbatch.deferred_address,
    )
    workspace = regions[Region.UNROUNDED.value] + capacity * code.unrounded_bytes_per_row
    if stage == 0:
        clear_matrix(microbatch.vector_gradients)
    start, stage_stop = code.stage_starts[stage], code.stage_starts[stage + 1]
    while start < stage_stop:
        stop, is_whole = start + 1, code.opcodes[start] >= Opcode.MULTIPLY
        while not is_whole and stop < stage_stop and code.opcodes[stop] < Opcode.MULTIPLY:
            stop += 1
        row = note_stop = 0
        while row < row_count:
            note_start, row_stop = note_stop, row_count if is_whole else row
            while not is_whole and row_stop < row + microbatch.segment_lengths[row]:
                row_stop, note_stop = row_stop + microbatch.note_lengths[note_stop], note_stop + 1
            notes = attention.Notes(
                microbatch.note_lengths[note_start:note_stop], microbatch.shares_start[note_start:note_stop]
            )
            _run_instructions(
                code, start, stop, microbatch, _Rows(regions, capacity, row, row_stop, notes), workspace
            )
            row = row_stop
        start = stop
    fence_stores()
