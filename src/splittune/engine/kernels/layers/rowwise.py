"""Kernels that treat each token separately: norms, activations and element-wise arithmetic."""

import math

import numpy as np

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    get_address,
    load_wide,
    load_wide_converted,
    prefetch_wide,
    prefetch_wide_converted,
    slice_columns,
    store_converted,
    store_vector,
)
from splittune.engine.kernels.codegen.memory import load_scalar
from splittune.engine.kernels.codegen.vectors import (
    WIDE_LANE_COUNT,
    Vector,
    broadcast_wide,
    compute_exponential,
    compute_magnitude,
    keep_lanes,
    multiply_add,
    reduce_sum,
    select_less,
    select_maximum,
)
from splittune.job.architecture import ActivationKind

_GELU, _GELU_TANH, _RELU, _SILU = range(4)
ACTIVATION_CODES = {
    ActivationKind.GELU: _GELU,
    ActivationKind.GELU_TANH: _GELU_TANH,
    ActivationKind.RELU: _RELU,
    ActivationKind.SILU: _SILU,
}
# The upper tail of the normal distribution is this polynomial to the power of -16, within 1.5e-7: Abramowitz
# and Stegun, formula 26.2.19. The coefficients are in descending order.
_TAIL_SERIES = tuple(
    2 ** (1 / 16) * coefficient
    for coefficient in (5.383e-6, 4.88906e-5, 3.80036e-5, 3.2776263e-3, 2.11410061e-2, 4.9867347e-2, 1.0)
)
_TAIL_DERIVATIVE_SERIES = tuple((-16 * np.polyder(_TAIL_SERIES)).tolist())
_MAX_TAIL_ARGUMENT = 9.0  # Keeps products of the tail normal.
_MIN_ROW_FACTOR = 1e-10  # Keeps a row of zeros finite.


@compile_kernel
def scale_rows(values: Matrix, multipliers: Matrix, divisors: Matrix) -> None:
    """Multiply or divide each row by its non-negative value in the one column that is present."""
    factors = multipliers if multipliers.address else divisors
    for row in range(values.row_count):
        factor = load_scalar(get_address(factors, row, 0)) + _MIN_ROW_FACTOR
        factor = factor if multipliers.address else 1 / factor
        for column in range(0, values.column_count, WIDE_LANE_COUNT):
            store_vector(values, row, column, load_wide(values, row, column) * factor)


@compile_inline
def _compute_statistics(
    inputs: Matrix, row: int, is_centered: bool, epsilon: float
) -> tuple[np.float32, np.float32]:
    """Return a row's mean (0 unless is_centered) and the reciprocal of its deviation from that mean."""
    total, squares = broadcast_wide(0.0), broadcast_wide(0.0)
    if is_centered:
        for column in range(0, inputs.column_count, WIDE_LANE_COUNT):
            total += load_wide(inputs, row, column)
    fraction = np.float32(1 / inputs.column_count)
    mean = reduce_sum(total) * fraction
    for column in range(0, inputs.column_count, WIDE_LANE_COUNT):
        centered = keep_lanes(load_wide(inputs, row, column) - mean, inputs.column_count - column, 0.0)
        squares = multiply_add(centered, centered, squares)
    return mean, np.float32(1) / math.sqrt(reduce_sum(squares) * fraction + np.float32(epsilon))


@compile_kernel
def apply_norm(inputs: Matrix, weight: Matrix, bias: Matrix, outputs: Matrix, epsilon: float) -> None:
    """Apply a layer norm, or an RMS norm if bias is absent. weight and bias have a row_stride of 0."""
    for row in range(inputs.row_count):
        mean, scale = _compute_statistics(inputs, row, bias.address != 0, epsilon)
        for column in range(0, inputs.column_count, WIDE_LANE_COUNT):
            value = (load_wide(inputs, row, column) - mean) * scale * load_wide(weight, row, column)
            prefetch_wide(inputs, row + 2, column)
            prefetch_wide(outputs, row + 2, column)
            if bias.address:
                value += load_wide(bias, row, column)
            store_vector(outputs, row, column, value)


@compile_kernel
def backpropagate_norm(
    inputs: Matrix,
    weight: Matrix,
    gradients: Matrix,
    weight_gradient: Matrix,
    is_centered: bool,
    epsilon: float,
) -> None:
    """Replace the gradients of a norm's outputs with those of its inputs.

    Adds each row's term to weight_gradient if its row_stride is 0, and otherwise stores it in that row.
    """
    for row in range(inputs.row_count):
        mean, scale = _compute_statistics(inputs, row, is_centered, epsilon)
        total, projection = broadcast_wide(0.0), broadcast_wide(0.0)
        for column in range(0, inputs.column_count, WIDE_LANE_COUNT):
            normalized = (load_wide(inputs, row, column) - mean) * scale
            prefetch_wide(inputs, row + 2, column)
            gradient = load_wide(gradients, row, column)
            earlier = (
                broadcast_wide(0.0) if weight_gradient.row_stride else load_wide(weight_gradient, row, column)
            )
            store_vector(weight_gradient, row, column, multiply_add(gradient, normalized, earlier))
            weighted = gradient * load_wide(weight, row, column)
            total += weighted
            projection = multiply_add(weighted, normalized, projection)
        mean_gradient = reduce_sum(total) / inputs.column_count if is_centered else 0.0
        mean_projection = reduce_sum(projection) / inputs.column_count
        for column in range(0, inputs.column_count, WIDE_LANE_COUNT):
            normalized = (load_wide(inputs, row, column) - mean) * scale
            weighted = load_wide(gradients, row, column) * load_wide(weight, row, column)
            store_vector(
                gradients, row, column, (weighted - mean_gradient - normalized * mean_projection) * scale
            )


@compile_inline
def _evaluate_series(coefficients: tuple[float, ...], value: Vector) -> Vector:
    result = broadcast_wide(coefficients[0])
    for coefficient in coefficients[1:]:
        result = multiply_add(result, value, coefficient)
    return result


@compile_inline
def _evaluate_activation(code: int, value: Vector) -> tuple[Vector, Vector]:
    """Return the activation of value and its derivative. Each activation is value * gate(value)."""
    if code == _GELU:
        magnitude = compute_magnitude(value)
        magnitude = select_less(_MAX_TAIL_ARGUMENT, magnitude, _MAX_TAIL_ARGUMENT, magnitude)
        tail = reciprocal = 1.0 / _evaluate_series(_TAIL_SERIES, magnitude)
        for _ in range(4):
            tail = tail * tail
        series = _evaluate_series(_TAIL_DERIVATIVE_SERIES, magnitude) * magnitude
        slope = multiply_add(series, reciprocal, 1.0) * tail  # The derivative at -magnitude.
        return select_maximum(value, 0.0) - magnitude * tail, select_less(value, 0.0, slope, 1.0 - slope)
    if code == _RELU:
        gate, gate_derivative = select_less(0.0, value, 1.0, 0.0), broadcast_wide(0.0)
    else:
        linear = 1.0 if code == _SILU else math.sqrt(8 / math.pi)
        quadratic = value * value * (0.0 if code == _SILU else 0.044715 * linear)
        gate = 1.0 / (1.0 + compute_exponential(0.0 - value * (linear + quadratic)))
        gate_derivative = gate * (1.0 - gate) * multiply_add(quadratic, 3.0, linear)
    return value * gate, multiply_add(value, gate_derivative, gate)


@compile_inline
def _activate_rows(inputs: Matrix, outputs: Matrix, derivatives: Matrix, code: int) -> None:
    width = outputs.column_count
    is_gated = inputs.column_count > width
    first_derivatives = slice_columns(derivatives, 0, width)
    for row in range(outputs.row_count):
        for column in range(0, width, WIDE_LANE_COUNT):
            prefetch_wide(inputs, row + 1, column)
            value, derivative = _evaluate_activation(code, load_wide(inputs, row, column))
            if is_gated:
                prefetch_wide(inputs, row + 1, width + column)
                prefetch_wide(outputs, row + 1, column)
                if derivatives.address:
                    prefetch_wide_converted(derivatives, row + 1, width + column)
                    store_converted(derivatives, row, width + column, value)
                factor = load_wide(inputs, row, width + column)
                value, derivative = value * factor, derivative * factor
            store_vector(outputs, row, column, value)
            if derivatives.address:
                prefetch_wide_converted(derivatives, row + 1, column)
                store_converted(first_derivatives, row, column, derivative)


@compile_kernel
def apply_activation(inputs: Matrix, outputs: Matrix, derivatives: Matrix, code: int) -> None:
    """Apply the activation, gated if inputs is wider than outputs.

    derivatives is optional, and has the shape of inputs.
    """
    if derivatives.address:
        _activate_rows(inputs, outputs, derivatives, code)
    else:  # The constant removes the derivative's instructions.
        _activate_rows(inputs, outputs, ABSENT_MATRIX, code)


@compile_kernel
def backpropagate_activation(derivatives: Matrix, output_gradients: Matrix, input_gradients: Matrix) -> None:
    width = output_gradients.column_count
    for start in range(0, derivatives.column_count, width):
        factors, targets = (
            slice_columns(derivatives, start, width),
            slice_columns(input_gradients, start, width),
        )
        for row in range(targets.row_count):
            for column in range(0, width, WIDE_LANE_COUNT):
                prefetch_wide_converted(factors, row + 2, column)
                prefetch_wide(output_gradients, row + 1, column)
                if targets.address != output_gradients.address:
                    prefetch_wide(targets, row + 1, column)
                product = load_wide(output_gradients, row, column) * load_wide_converted(factors, row, column)
                store_vector(targets, row, column, product)
