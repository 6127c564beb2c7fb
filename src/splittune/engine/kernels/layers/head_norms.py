"""The RMS norm of each query head and key head, as in Qwen3.

A row of projections has head_count query heads, then the key heads, then as many value heads. The weight and
its gradient have one head's columns for the queries, followed by one head's columns for the keys.
"""

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.matrices import ABSENT_MATRIX, Matrix, copy_matrix, slice_columns
from splittune.engine.kernels.layers.rowwise import apply_norm, backpropagate_norm


@compile_inline
def _get_value_start(projections: Matrix, query_width: int) -> int:
    return (projections.column_count + query_width) // 2


@compile_kernel
def apply_head_norm(inputs: Matrix, weight: Matrix, outputs: Matrix, head_count: int, epsilon: float) -> None:
    """Normalize the queries and keys, and copy the values."""
    size = weight.column_count // 2
    value_start, width = _get_value_start(inputs, head_count * size), inputs.column_count
    for start in range(0, value_start, size):
        head_weight = slice_columns(weight, 0 if start < head_count * size else size, size)
        source, target = slice_columns(inputs, start, size), slice_columns(outputs, start, size)
        apply_norm(source, head_weight, ABSENT_MATRIX, target, epsilon)
    copy_matrix(slice_columns(inputs, value_start, width), slice_columns(outputs, value_start, width))


@compile_kernel
def backpropagate_head_norm(
    inputs: Matrix,
    weight: Matrix,
    gradients: Matrix,
    weight_gradient: Matrix,
    head_count: int,
    epsilon: float,
) -> None:
    """Replace the gradients of the outputs with those of the inputs, and add to weight_gradient."""
    size = weight.column_count // 2
    for start in range(0, _get_value_start(inputs, head_count * size), size):
        weight_start = 0 if start < head_count * size else size
        backpropagate_norm(
            slice_columns(inputs, start, size),
            slice_columns(weight, weight_start, size),
            slice_columns(gradients, start, size),
            slice_columns(weight_gradient, weight_start, size),
            False,
            epsilon,
        )
