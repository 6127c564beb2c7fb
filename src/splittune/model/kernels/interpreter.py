"""Executes a list of kernel calls on one microbatch, without returning to Python in between."""

from enum import IntEnum, auto
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.model.kernels import attention, products, rowwise
from splittune.model.kernels.compilation import compile_entry_point, compile_inline
from splittune.model.kernels.matrices import Matrix, add_rows, copy_matrix, slice_rows

MAX_OPERAND_COUNT = 5
OPERAND_DTYPE = np.dtype(
    [(name, np.int64) for name in ("region", "offset", "offset_per_row", "row_stride", "width", "item_size")]
)


class Opcode(IntEnum):
    """Each comment lists the operands; brackets mark optional ones."""

    AVERAGE_UPLOADS = auto()  # first, second, outputs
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
    LOSS = auto()  # logits, [gradients]
    PROJECT_DIFFERENCE = auto()  # gradients, plus, minus


class Invocation(NamedTuple):
    """The arguments of one pass over a microbatch."""

    region_addresses: npt.NDArray[np.int64]
    attention_workspace: int
    row_capacity: int  # The number of rows that each buffer has room for.
    note_lengths: npt.NDArray[np.uint16]
    labels: npt.NDArray[np.int32]
    losses: npt.NDArray[np.float64]  # Output, for each token.
    projections: npt.NDArray[np.float64]  # Output of PROJECT_DIFFERENCE, for each token.
    head_size: int
    activation_code: int
    norm_epsilon: float


@compile_inline
def _resolve_operand(operand: np.void, invocation: Invocation) -> Matrix:
    offset = operand["offset"] + operand["offset_per_row"] * invocation.row_capacity
    address = invocation.region_addresses[operand["region"]] + offset
    return Matrix(
        address, operand["row_stride"], len(invocation.labels), operand["width"], operand["item_size"]
    )


@compile_entry_point
def run_instructions(
    opcodes: npt.NDArray[np.int64], operands: npt.NDArray[np.void], invocation: Invocation
) -> None:
    """Execute opcodes in order. operands has shape [len(opcodes), MAX_OPERAND_COUNT]."""
    for index, opcode in enumerate(opcodes):
        first = _resolve_operand(operands[index, 0], invocation)
        second = _resolve_operand(operands[index, 1], invocation)
        third = _resolve_operand(operands[index, 2], invocation)
        fourth = _resolve_operand(operands[index, 3], invocation)
        fifth = _resolve_operand(operands[index, 4], invocation)
        if opcode == Opcode.AVERAGE_UPLOADS:
            rowwise.average_uploads(first, second, third)
        elif opcode == Opcode.COPY:
            copy_matrix(first, second)
        elif opcode == Opcode.ADD:
            add_rows(first, second)
        elif opcode == Opcode.PACK:
            products.pack_panels(first, second.address, second.item_size, True)
        elif opcode == Opcode.MULTIPLY:
            products.multiply_packed(first, second.address, third.address, fourth, fifth)
        elif opcode == Opcode.NORM:
            rowwise.apply_norm(first, second, third, fourth, invocation.norm_epsilon)
        elif opcode == Opcode.NORM_BACKWARD:
            rowwise.backpropagate_norm(
                first, second, fourth, fifth, third.address != 0, invocation.norm_epsilon
            )
        elif opcode == Opcode.ACTIVATION:
            rowwise.apply_activation(first, second, third, invocation.activation_code)
        elif opcode == Opcode.ACTIVATION_BACKWARD:
            rowwise.backpropagate_activation(first, second, third)
        elif opcode == Opcode.LOSS:
            rowwise.compute_losses(first, second, invocation.labels, invocation.losses)
        elif opcode == Opcode.PROJECT_DIFFERENCE:
            rowwise.project_difference(first, second, third, invocation.projections)
        else:
            heads, start = (
                attention.Heads(invocation.head_size, first, second, invocation.attention_workspace),
                0,
            )
            for length in invocation.note_lengths:
                projections, context = slice_rows(third, start, length), slice_rows(fourth, start, length)
                if opcode == Opcode.ATTENTION:
                    attention.apply_attention(projections, context, heads)
                else:
                    attention.backpropagate_attention(
                        projections, context, slice_rows(fifth, start, length), heads
                    )
                start += length
