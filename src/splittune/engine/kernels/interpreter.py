"""Executes the traced sequence of kernel calls on one microbatch."""

from enum import IntEnum, auto
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels import attention, clipping, products, rowwise
from splittune.engine.kernels.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.matrices import (
    Matrix,
    add_rows,
    clear_matrix,
    copy_matrix,
    round_up,
    slice_rows,
)

# The columns of a token's results. The projection is dot(gradient of the summed losses, plus - minus).
# IS_CORRECT is 1 if no logit of the plus pass exceeds that of the label, and otherwise 0.
PLUS_LOSS, MINUS_LOSS, PROJECTION, IS_CORRECT, RESULT_COUNT = range(5)
MAX_OPERAND_COUNT = 5
OPERAND_DTYPE = np.dtype(
    [(name, np.int64) for name in ("region", "offset", "offset_per_row", "row_stride", "width", "item_size")]
)


class Opcode(IntEnum):
    """Each comment lists the operands; brackets mark optional ones."""

    LOAD_PLUS = auto()  # outputs
    LOAD_MINUS = auto()  # outputs
    LOAD_MIDPOINT = auto()  # outputs
    COPY = auto()  # source, target
    ADD = auto()  # source, totals
    PACK = auto()  # source, packed
    MULTIPLY = auto()  # inputs, packed weights, [bias], [addend], outputs
    NORM = auto()  # inputs, weight, [bias], outputs
    NORM_BACKWARD = auto()  # inputs, weight, [bias], gradients, weight gradient
    ACTIVATION = auto()  # inputs, outputs, [derivatives]
    ACTIVATION_BACKWARD = auto()  # derivatives, output gradients, input gradients
    ATTENTION = auto()  # cosines, sines, projections, context
    ATTENTION_BACKWARD = auto()  # cosines, sines, projections, context gradients, projection gradients
    LOSS = auto()  # logits, [gradients]; the minus pass has none
    CORRECT_PLUS_LOSS = auto()  # the head's inputs, their rounded copy, their gradients
    CORRECT_MINUS_LOSS = auto()  # the head's inputs, their rounded copy, their gradients in the plus pass
    PROJECT_DIFFERENCE = auto()  # gradients at the cut
    CLIP = auto()  # gradients


class Region(IntEnum):
    """The memory to which an operand's offsets are relative."""

    ABSOLUTE = 0  # Starts at address 0.
    SCRATCH = 1  # Belongs to a thread, and is valid during one stage.
    SAVED = 2  # Belongs to a microbatch, and is valid until the weights' gradients are complete.
    VECTOR_GRADIENTS = 3


class Code(NamedTuple):
    """The instructions of the plus pass and then of the minus pass, in stages, and the model's constants."""

    opcodes: npt.NDArray[np.int64]
    operands: npt.NDArray[np.void]  # [len(opcodes), MAX_OPERAND_COUNT]
    stage_starts: npt.NDArray[np.int64]  # Indexes into opcodes; the last is len(opcodes).
    first_minus_stage: int
    clip_indexes: npt.NDArray[np.int64]  # For each instruction, the number of earlier CLIP instructions.
    max_gradient_sizes: npt.NDArray[np.float64]  # By clip index; infinite until calibrated.
    scratch_bytes_per_row: int
    item_size: int  # Of the operands of the linear layers' products.
    head_size: int
    activation_code: int
    norm_epsilon: float


class Microbatch(NamedTuple):
    """Consecutive segments that one thread computes together."""

    note_lengths: npt.NDArray[np.uint16]
    labels: npt.NDArray[np.int32]
    upload_addresses: npt.NDArray[np.int64]  # For each token, of its float16 (plus, minus) activations.
    results: npt.NDArray[np.float64]  # [token_count, RESULT_COUNT]
    segment_lengths: npt.NDArray[np.int64]  # For each token, of its segment.
    gradient_sizes: npt.NDArray[np.float64]  # [token_count, clip index], before clipping.
    saved_address: int
    vector_gradients: Matrix


@compile_inline
def _resolve_operand(operand: np.void, region_addresses: tuple[int, ...], row_count: int) -> Matrix:
    offset = operand["offset"] + operand["offset_per_row"] * round_up(row_count, products.BLOCK_HEIGHT)
    address = region_addresses[operand["region"]] + offset
    return Matrix(address, operand["row_stride"], row_count, operand["width"], operand["item_size"])


@compile_kernel
def run_stage(code: Code, stage: int, microbatch: Microbatch, scratch: int) -> None:
    """Execute one stage. scratch is the address of `task_graph.get_scratch_size` bytes."""
    row_count, uploads, results = len(microbatch.labels), microbatch.upload_addresses, microbatch.results
    regions = 0, scratch, microbatch.saved_address, microbatch.vector_gradients.address
    workspace = scratch + round_up(row_count, products.BLOCK_HEIGHT) * code.scratch_bytes_per_row
    if stage == 0:
        clear_matrix(microbatch.vector_gradients)
    for index in range(code.stage_starts[stage], code.stage_starts[stage + 1]):
        opcode = code.opcodes[index]
        first = _resolve_operand(code.operands[index, 0], regions, row_count)
        second = _resolve_operand(code.operands[index, 1], regions, row_count)
        third = _resolve_operand(code.operands[index, 2], regions, row_count)
        fourth = _resolve_operand(code.operands[index, 3], regions, row_count)
        fifth = _resolve_operand(code.operands[index, 4], regions, row_count)
        if opcode <= Opcode.LOAD_MIDPOINT:
            rowwise.average_uploads(
                uploads, int(opcode == Opcode.LOAD_MINUS), int(opcode != Opcode.LOAD_PLUS), first
            )
        elif opcode == Opcode.COPY:
            copy_matrix(first, second)
        elif opcode == Opcode.ADD:
            add_rows(first, second)
        elif opcode == Opcode.PACK:
            products.pack_panels(first, second.address, second.item_size, True)
        elif opcode == Opcode.MULTIPLY:
            products.multiply_packed(first, second.address, third.address, fourth, fifth)
        elif opcode == Opcode.NORM:
            rowwise.apply_norm(first, second, third, fourth, code.norm_epsilon)
        elif opcode == Opcode.NORM_BACKWARD:
            rowwise.backpropagate_norm(first, second, fourth, fifth, third.address != 0, code.norm_epsilon)
        elif opcode == Opcode.ACTIVATION:
            rowwise.apply_activation(first, second, third, code.activation_code)
        elif opcode == Opcode.ACTIVATION_BACKWARD:
            rowwise.backpropagate_activation(first, second, third)
        elif opcode == Opcode.LOSS:
            losses = results[:, PLUS_LOSS if second.address else MINUS_LOSS]
            rowwise.compute_losses(first, second, microbatch.labels, losses, results[:, IS_CORRECT])
        elif opcode in (Opcode.CORRECT_PLUS_LOSS, Opcode.CORRECT_MINUS_LOSS):
            losses = results[:, PLUS_LOSS if opcode == Opcode.CORRECT_PLUS_LOSS else MINUS_LOSS]
            rowwise.correct_losses(first, second, third, losses)
        elif opcode == Opcode.PROJECT_DIFFERENCE:
            rowwise.project_difference(first, uploads, results[:, PROJECTION])
        elif opcode == Opcode.CLIP:
            clip_index = code.clip_indexes[index]
            max_size, sizes = code.max_gradient_sizes[clip_index], microbatch.gradient_sizes[:, clip_index]
            clipping.clip_gradients(first, microbatch.segment_lengths, max_size, sizes)
        else:
            heads, start = attention.Heads(code.head_size, first, second, workspace), 0
            for length in microbatch.note_lengths:
                projections, context = slice_rows(third, start, length), slice_rows(fourth, start, length)
                if opcode == Opcode.ATTENTION:
                    attention.apply_attention(projections, context, heads)
                else:
                    attention.backpropagate_attention(
                        projections, context, slice_rows(fifth, start, length), heads
                    )
                start += length
