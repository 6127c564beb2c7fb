# mypy: disable-error-code="import-untyped, no-untyped-call"
"""Measures the rate of each operand type's multiplying instructions, with all totals in registers."""

import time
from typing import Any

import numpy as np
from numba.core import cgutils
from numba.core.types import int64, void

from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX512,
    Intrinsic,
    compile_entry_point,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.elements import ElementType, get_element_size
from splittune.engine.kernels.codegen.memory import (
    emit_address,
    load_full_vector,
    load_scalar,
    store_full_vector,
)
from splittune.engine.kernels.codegen.vectors import LANE_COUNT, VECTOR_BYTES, emit_broadcast, multiply_add
from splittune.engine.kernels.products.integer_microkernel import add_byte_products, add_short_products
from splittune.engine.kernels.products.layouts import WORD_BYTES

_ROW_COUNT, _VECTOR_COUNT = (4, 4) if HAS_AVX512 else (5, 1)
_WORD_COUNT, _REPEAT_COUNT = 1024, 200


def _build_loop(add_products: Intrinsic) -> Intrinsic:
    @define_intrinsic(void(int64))
    def run_loop(builder: Any, address: Any) -> None:
        vectors = [
            emit_address(builder, address, index, VECTOR_BYTES) for index in range(_ROW_COUNT * _VECTOR_COUNT)
        ]
        columns = [load_full_vector(builder, vector) for vector in vectors[:_VECTOR_COUNT]]
        totals = [cgutils.alloca_once_value(builder, load_full_vector(builder, vector)) for vector in vectors]
        with cgutils.for_range(builder, address.type(_WORD_COUNT)) as loop:
            words = emit_address(builder, address, loop.index, _ROW_COUNT * WORD_BYTES)
            for row in range(_ROW_COUNT):
                left = emit_broadcast(
                    builder, load_scalar(builder, emit_address(builder, words, row, WORD_BYTES))
                )
                for column, total in zip(columns, totals[row::_ROW_COUNT], strict=True):
                    builder.store(add_products(builder, left, column, builder.load(total)), total)
        for vector, total in zip(vectors, totals, strict=True):
            store_full_vector(
                builder,
                emit_address(builder, vector, _WORD_COUNT, _ROW_COUNT * WORD_BYTES),
                builder.load(total),
            )

    return run_loop


_run_byte_loop, _run_short_loop, _run_float_loop = map(
    _build_loop, (add_byte_products, add_short_products, multiply_add)
)


@compile_entry_point
def _run_loops(address: int, element_size: int) -> None:
    for _ in range(_REPEAT_COUNT):
        if element_size == 1:
            _run_byte_loop(address)
        elif element_size == 2:
            _run_short_loop(address)
        else:
            _run_float_loop(address)


def measure_instruction_limit(element_type: ElementType, duration_seconds: float) -> float:
    """Return the calling thread's operations a second. A multiplication and an addition count as two."""
    values, element_size = (
        np.full(2 * _WORD_COUNT * _ROW_COUNT, 0.1, np.float32),
        get_element_size(element_type),
    )
    _run_loops(values.ctypes.data, element_size)
    start_time, call_count = time.perf_counter(), 0
    while call_count == 0 or time.perf_counter() - start_time < duration_seconds:
        _run_loops(values.ctypes.data, element_size)
        call_count += 1
    word_count = call_count * _REPEAT_COUNT * _WORD_COUNT * _ROW_COUNT * _VECTOR_COUNT * LANE_COUNT
    return 2 * word_count * WORD_BYTES / element_size / (time.perf_counter() - start_time)
