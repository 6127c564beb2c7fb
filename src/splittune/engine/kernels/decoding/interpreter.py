"""Executes a traced forward pass on one batch, without the GIL."""

from enum import IntEnum, auto
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_entry_point, compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    add_rows,
    clear_matrix,
    copy_matrix,
    read_matrix,
)
from splittune.engine.kernels.codegen.memory import load_scalar
from splittune.engine.kernels.decoding import attention, products
from splittune.engine.kernels.layers import head_norms, rowwise
from splittune.engine.kernels.products import dispatch
from splittune.engine.kernels.products.layouts import ABSENT_PASS, PassOperands

MAX_OPERAND_COUNT = 4
FIELD_COUNT = len(Matrix._fields)


class Opcode(IntEnum):
    """Each comment lists the operands; brackets mark optional ones."""

    FILL = auto()  # [a repeated row, or else zeros], outputs
    ADD = auto()  # source, totals
    NORM = auto()  # inputs, weight, [bias], outputs
    HEAD_NORM = auto()  # projections, weight, outputs
    ACTIVATION = auto()  # inputs, outputs
    ADD_PRODUCT = auto()  # inputs, weights, totals
    ADD_TRANSPOSED_PRODUCT = auto()  # inputs, weights, totals
    ROUND = auto()  # source, [centers], [factors], the result in the type of a packed product
    ADD_PACKED_PRODUCT = auto()  # rounded inputs, packed weights, totals
    STORE_KEYS = auto()  # see `attention.store_keys`
    ATTENTION = auto()  # see `attention.attend_to_ancestors`
    SELECT = auto()  # logits, which become probabilities


class Code(NamedTuple):
    opcodes: npt.NDArray[np.int64]
    operands: npt.NDArray[np.int64]  # For each instruction, the fields of MAX_OPERAND_COUNT matrices.
    first_query_index: int  # From this instruction on, only the rows that have a query matter.
    workspace: int  # The address of `dispatch.ROW_WORKSPACE_BYTES` bytes.
    head_count: int
    activation_code: int
    norm_epsilon: float


class Queries(NamedTuple):
    """One for each of the first rows of a batch."""

    token_order: npt.NDArray[np.int64]
    ranges: npt.NDArray[np.int64]  # A start and a stop in token_order.
    # The results: the probability of the range, and its most likely tokens, padded with probability 0.
    totals: npt.NDArray[np.float64]
    token_ids: npt.NDArray[np.int64]
    probabilities: npt.NDArray[np.float32]


@compile_kernel
def _select_tokens(logits: Matrix, queries: Queries) -> None:
    token_ids, probabilities, last_index = queries.token_ids, queries.probabilities, -1
    for row in range(logits.row_count):
        attention.apply_softmax(logits, row)
        address = logits.address + row * logits.row_stride
        total = 0.0 * load_scalar(address)  # NaN marks a row that is not finite, even with an empty range.
        for order_index in range(queries.ranges[row, 0], queries.ranges[row, 1]):
            token_id = queries.token_order[order_index]
            probability = load_scalar(address + token_id * FLOAT32_BYTES)
            total += probability
            if probability > probabilities[row, last_index]:
                index = probabilities.shape[1] - 1
                while index and probability > probabilities[row, index - 1]:
                    token_ids[row, index] = token_ids[row, index - 1]
                    probabilities[row, index] = probabilities[row, index - 1]
                    index -= 1
                token_ids[row, index], probabilities[row, index] = token_id, probability
        queries.totals[row] = total


@compile_inline
def _read_operand(code: Code, index: int, operand_index: int, row_count: int) -> Matrix:
    matrix = read_matrix(code.operands, index, operand_index * FIELD_COUNT)
    return Matrix(matrix.address, matrix.row_stride, row_count, matrix.column_count, matrix.element_type)


@compile_entry_point
def run_instructions(
    code: Code, start: int, stop: int, row_count: int, forest: attention.Forest, queries: Queries
) -> None:
    for index in range(start, stop):
        opcode = code.opcodes[index]
        count = row_count if index < code.first_query_index else len(queries.totals)
        first, second = _read_operand(code, index, 0, count), _read_operand(code, index, 1, count)
        third, fourth = _read_operand(code, index, 2, count), _read_operand(code, index, 3, count)
        if opcode == Opcode.FILL:
            if first.address:
                copy_matrix(first, second)
            else:
                clear_matrix(second)
        elif opcode == Opcode.ADD:
            add_rows(first, second)
        elif opcode == Opcode.NORM:
            rowwise.apply_norm(first, second, third, fourth, code.norm_epsilon)
        elif opcode == Opcode.HEAD_NORM:
            head_norms.apply_head_norm(first, second, third, code.head_count, code.norm_epsilon)
        elif opcode == Opcode.ACTIVATION:
            rowwise.apply_activation(first, second, ABSENT_MATRIX, code.activation_code)
        elif opcode == Opcode.ADD_PRODUCT:
            products.add_product(first, second, third)
        elif opcode == Opcode.ADD_TRANSPOSED_PRODUCT:
            products.add_transposed_product(first, second, third)
        elif opcode == Opcode.ROUND:
            dispatch.round_rows(first, second, third, fourth, code.workspace)
        elif opcode == Opcode.ADD_PACKED_PRODUCT:
            if count:
                operands, columns = PassOperands(first, third, third, ABSENT_MATRIX), (0, third.column_count)
                dispatch.multiply_passes(second.address, 0, operands, ABSENT_PASS, columns)
        elif opcode == Opcode.STORE_KEYS:
            attention.store_keys(first, second, third, fourth, forest)
        elif opcode == Opcode.ATTENTION:
            attention.attend_to_ancestors(first, second, third, fourth, forest)
        else:
            _select_tokens(first, queries)
