"""The cross-entropy loss, and the results for each label."""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    get_address,
    load_wide,
    prefetch_wide,
    store_vector,
)
from splittune.engine.kernels.codegen.vectors import (
    WIDE_LANE_COUNT,
    broadcast_wide,
    compute_exponential,
    keep_lanes,
    reduce_maximum,
    reduce_sum,
    select_maximum,
)

# The columns of a label's results. The projection is dot(gradient of the summed losses, plus - minus), for a
# token's first label. IS_CORRECT is 1 if no logit of the plus pass exceeds the label's, and otherwise 0.
PLUS_LOSS, MINUS_LOSS, PROJECTION, IS_CORRECT, RESULT_COUNT = range(5)


class Labels(NamedTuple):
    """The labels of some tokens. A start token that notes share has several."""

    starts: npt.NDArray[np.int64]  # For each token, and then the end: an index into order.
    order: npt.NDArray[np.int64]  # Indexes into values and results, sorted by token.
    values: npt.NDArray[np.int32]  # These two are in the order of the round's payloads.
    results: npt.NDArray[np.float64]  # [label, RESULT_COUNT]


@compile_inline
def slice_labels(labels: Labels, start: int, stop: int) -> Labels:
    return Labels(labels.starts[start : stop + 1], labels.order, labels.values, labels.results)


@compile_kernel
def compute_losses(logits: Matrix, is_plus: bool, labels: Labels) -> None:
    """Set each label's cross-entropy and, if is_plus, overwrite logits with the gradients of their sum."""
    width, column_index, results = logits.column_count, PLUS_LOSS if is_plus else MINUS_LOSS, labels.results
    for row in range(logits.row_count):
        indexes = labels.order[labels.starts[row] : labels.starts[row + 1]]
        maxima, totals = broadcast_wide(-math.inf), broadcast_wide(0.0)
        for column in range(0, width, WIDE_LANE_COUNT):
            maxima = select_maximum(
                maxima, keep_lanes(load_wide(logits, row, column), width - column, -math.inf)
            )
        maximum = reduce_maximum(maxima)
        for index in indexes:
            logit = memory.load_scalar(get_address(logits, row, labels.values[index]))
            results[index, column_index] = np.float64(maximum) - logit
            if is_plus:
                results[index, IS_CORRECT] = logit == maximum
        for column in range(0, width, WIDE_LANE_COUNT):
            exponential = compute_exponential(load_wide(logits, row, column) - maximum)
            prefetch_wide(logits, row + 1, column)
            if is_plus:
                store_vector(logits, row, column, exponential)
            totals += keep_lanes(exponential, width - column, 0.0)
        total = np.float64(reduce_sum(totals))
        for index in indexes:
            results[index, column_index] += math.log(total)
            if is_plus:
                address = get_address(logits, row, labels.values[index])
                memory.store_float32(address, 1, memory.load_scalar(address) - total / len(indexes))
        if is_plus:
            for column in range(0, width, WIDE_LANE_COUNT):
                store_vector(logits, row, column, load_wide(logits, row, column) * (len(indexes) / total))
