"""Lets threads that have no task compute columns of another thread's large product (journal/1721).

With a large model, one thread needs seconds for a long step, while the others have finished. A column's
result does not depend on the thread that computes it.

An offer is a row of a table, which holds a product's arguments and two counters. Its owner changes the
arguments only while no part is unfinished, so they are valid for a thread that has claimed a part.
"""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import has_integer_codes
from splittune.engine.kernels.codegen.matrices import Matrix, read_matrix, round_up
from splittune.engine.kernels.codegen.memory import fence_stores
from splittune.engine.kernels.codegen.synchronization import (
    add_atomic,
    get_element_address,
    load_atomic,
    read_event_count,
    signal_event,
    store_atomic,
    wait_for_event,
)
from splittune.engine.kernels.products import dispatch
from splittune.engine.kernels.products.layouts import PANEL_WIDTH, PassOperands

Int64Array = npt.NDArray[np.int64]

PART_WEIGHT_COUNT = 2**20  # Such a part takes about 1 ms, and waking a thread a twentieth of that.
_MIN_PART_COUNT = 3
_UNCLAIMED_COUNT, _UNFINISHED_COUNT, _PART_COUNT, _PART_WIDTH, _WEIGHTS, _BIAS, _PLUS = range(7)
_MATRIX_FIELD_COUNT = len(Matrix._fields)
_PASS_FIELD_COUNT = len(PassOperands._fields) * _MATRIX_FIELD_COUNT
_DIFFERENCE = _PLUS + _PASS_FIELD_COUNT


def create_offers(offer_count: int) -> Int64Array:
    return np.zeros((offer_count, _DIFFERENCE + _PASS_FIELD_COUNT), np.int64)


@compile_inline
def _write_operands(offer: Int64Array, start: int, operands: PassOperands) -> None:
    for matrix in operands:
        offer[start], offer[start + 1], offer[start + 2] = matrix.address, matrix.row_stride, matrix.row_count
        offer[start + 3], offer[start + 4] = matrix.column_count, matrix.element_type.value
        start += _MATRIX_FIELD_COUNT


@compile_inline
def _read_operands(offers: Int64Array, index: int, start: int) -> PassOperands:
    return PassOperands(
        read_matrix(offers, index, start),
        read_matrix(offers, index, start + _MATRIX_FIELD_COUNT),
        read_matrix(offers, index, start + 2 * _MATRIX_FIELD_COUNT),
        read_matrix(offers, index, start + 3 * _MATRIX_FIELD_COUNT),
    )


@compile_kernel
def compute_offered_part(offers: Int64Array, events: int) -> bool:
    """Compute one unclaimed part of the first offer that has any. Return whether there was one."""
    for index in range(len(offers)):
        offer = offers[index]
        counter = get_element_address(offer, _UNCLAIMED_COUNT)
        unclaimed_count = add_atomic(counter, -1) if load_atomic(counter) > 0 else 0
        if unclaimed_count > 0:
            plus, difference = (
                _read_operands(offers, index, _PLUS),
                _read_operands(offers, index, _DIFFERENCE),
            )
            start = (offer[_PART_COUNT] - unclaimed_count) * offer[_PART_WIDTH]
            columns = start, min(start + offer[_PART_WIDTH], plus.outputs.column_count)
            dispatch.multiply_passes(offer[_WEIGHTS], offer[_BIAS], plus, difference, columns)
            fence_stores()
            if add_atomic(get_element_address(offer, _UNFINISHED_COUNT), -1) == 1:
                signal_event(events)
            return True
    return False


@compile_kernel
def multiply_passes(
    weights: int,
    bias: int,
    plus: PassOperands,
    difference: PassOperands,
    offers: Int64Array,
    events: int,
    part_weight_count: int,
) -> None:
    """Like `dispatch.multiply_passes`, for all columns. offers has only the caller's row."""
    width = plus.outputs.column_count
    part_width = round_up(max(part_weight_count // plus.inputs.column_count, 1), PANEL_WIDTH)
    part_count = (width + part_width - 1) // part_width
    if part_count < _MIN_PART_COUNT or not has_integer_codes(plus.inputs.element_type):
        dispatch.multiply_passes(weights, bias, plus, difference, (0, width))
        return
    offer = offers[0]
    offer[_PART_COUNT], offer[_PART_WIDTH], offer[_WEIGHTS], offer[_BIAS] = (
        part_count,
        part_width,
        weights,
        bias,
    )
    _write_operands(offer, _PLUS, plus)
    _write_operands(offer, _DIFFERENCE, difference)
    store_atomic(get_element_address(offer, _UNFINISHED_COUNT), part_count)
    store_atomic(get_element_address(offer, _UNCLAIMED_COUNT), part_count)
    signal_event(events)
    while compute_offered_part(offers, events):
        pass
    while True:
        event_count = read_event_count(events)
        if not load_atomic(get_element_address(offer, _UNFINISHED_COUNT)):
            return
        wait_for_event(events, event_count)
