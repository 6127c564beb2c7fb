"""Float32 arithmetic on weights. `add_update` defines a rank-one update; `add_updates` equals it."""

import contextlib
import functools

import numpy as np
from threadpoolctl import ThreadpoolController  # type: ignore[import-untyped]

from splittune.device.replay.directions import Float32Array
from splittune.device.replay.step_rule import COEFFICIENT_QUANTUM

_CACHE_BLOCK_ELEMENTS = 2**16
# Every multiple of the quantum up to this magnitude is a float32 value.
_EXACT_LIMIT = 2**24 * COEFFICIENT_QUANTUM
_MIN_GEMM_STEP_COUNT = 8
_MAX_INEXACT_FRACTION = 0.02

_find_thread_pools = functools.cache(ThreadpoolController)  # Scans the loaded libraries, which takes 1 ms.


def limit_blas_threads(thread_count: int | None) -> contextlib.AbstractContextManager[object]:
    """By default, BLAS takes every core of the handheld. None leaves its thread count unchanged."""
    if thread_count is None:
        return contextlib.nullcontext()
    limiter: contextlib.AbstractContextManager[object] = _find_thread_pools().limit(
        limits=thread_count, user_api="blas"
    )
    return limiter


def add_update(
    matrix: Float32Array, coefficient: np.float32, row_signs: Float32Array, column_signs: Float32Array
) -> None:
    """Add `coefficient * outer(row_signs, column_signs)` in place: one float32 addition per element."""
    signed_rows = np.stack([coefficient * column_signs, -coefficient * column_signs])
    row_selectors = (row_signs < 0).astype(np.intp)
    block_rows = max(1, _CACHE_BLOCK_ELEMENTS // len(column_signs))  # The temporary stays in the L2 cache.
    for start in range(0, len(matrix), block_rows):
        block = matrix[start : start + block_rows]
        block += signed_rows.take(row_selectors[start : start + block_rows], axis=0)


def add_updates(
    block: Float32Array, coefficients: Float32Array, row_signs: Float32Array, column_signs: Float32Array
) -> None:
    """Give the bits of one `add_update` per step, mostly through one matrix product.

    coefficients is [step_count], nonzero multiples of COEFFICIENT_QUANTUM; row_signs is
    [step_count, row_count]; column_signs is [step_count, column_count]. Temporaries have the size of block.
    """
    step_count = len(coefficients)
    if step_count < _MIN_GEMM_STEP_COUNT:
        for step in zip(coefficients, row_signs, column_signs, strict=True):
            add_update(block, *step)
        return

    # If a weight is a multiple of the quantum and no partial sum can exceed _EXACT_LIMIT, no addition
    # rounds. The result is then independent of the BLAS library's summation order, threads and FMA use.
    weight_limit = _EXACT_LIMIT - float(np.abs(coefficients).sum(dtype=np.float64))
    quantum_counts = block * np.float32(1 / COEFFICIENT_QUANTUM)
    is_inexact = (np.abs(block) > weight_limit) | (quantum_counts != np.rint(quantum_counts))
    del quantum_counts
    if np.count_nonzero(is_inexact) > _MAX_INEXACT_FRACTION * block.size:
        del is_inexact
        for steps in (slice(step_count // 2), slice(step_count // 2, None)):  # Raises weight_limit.
            add_updates(block, coefficients[steps], row_signs[steps], column_signs[steps])
        return

    row_updates = row_signs * coefficients[:, None]
    row_indices, column_indices = np.divmod(np.flatnonzero(is_inexact), block.shape[1])
    inexact_weights = block[row_indices, column_indices]
    if len(inexact_weights):
        for step_row_updates, step_column_signs in zip(row_updates, column_signs, strict=True):
            inexact_weights += step_row_updates.take(row_indices) * step_column_signs.take(column_indices)
    block += row_updates.T @ column_signs
    block[row_indices, column_indices] = inexact_weights


def decay_weights(weights: Float32Array, base_weights: Float32Array, fraction: float) -> None:
    """Subtract `fraction * (weights - base_weights)`, rounded to a multiple of COEFFICIENT_QUANTUM."""
    changes = weights - base_weights
    changes *= np.float32(fraction / COEFFICIENT_QUANTUM)
    np.rint(changes, out=changes)
    changes *= np.float32(COEFFICIENT_QUANTUM)
    weights -= changes
