"""Run benchmarks.training_quality.full_training with a Muon step that is a third shorter (journal/0450).

    python -m experiments.optimizer.gram_newton_schulz ARGUMENTS_OF_FULL_TRAINING

It evaluates the same five Newton-Schulz iterations, but on the Gram matrix, and multiplies only the lower
triangle of each symmetric product. Only the rounding differs.
"""

import math

import torch
from torch import Tensor

from benchmarks.training_quality import full_training as benchmark
from splittune.evaluation import full_training

_BLOCK_ROW_COUNT = 256
# The Gram matrix is recomputed for each group, since every iteration multiplies its rounding errors by 12.
_ITERATION_GROUPS = 2, 3


def multiply_symmetric(left: Tensor, right: Tensor) -> Tensor:
    """Return left @ right.T, which must be symmetric."""
    product = left.new_empty(len(left), len(left))
    for start in range(0, len(left), _BLOCK_ROW_COUNT):
        stop = start + _BLOCK_ROW_COUNT
        rows = left[start:stop] @ right[:stop].T
        product[start:stop, :stop], product[:start, start:stop] = rows, rows[:, :start].T
    return product


def orthogonalize_matrix(matrix: Tensor, iteration_groups: tuple[int, ...]) -> Tensor:
    """matrix has a Frobenius norm of 1, and at most as many rows as columns."""
    for iteration_count in iteration_groups:
        gram, factor = multiply_symmetric(matrix, matrix), None
        for index in range(iteration_count):
            polynomial = multiply_symmetric(gram, gram).float().mul_(2.0315).add_(gram, alpha=-4.775)
            polynomial.diagonal().add_(3.4445)
            polynomial = polynomial.to(matrix.dtype)
            factor = polynomial if factor is None else multiply_symmetric(polynomial, factor)
            if index + 1 < iteration_count:
                gram = multiply_symmetric(multiply_symmetric(polynomial, gram), polynomial)
        assert factor is not None
        matrix = factor @ matrix
    return matrix


@torch.no_grad()
def apply_muon_step(weight: Tensor, momentum: Tensor, learning_rate: float, gemm_dtype: torch.dtype) -> None:
    assert weight.grad is not None
    direction = weight.grad.lerp_(momentum.lerp_(weight.grad, 0.1), 0.9)
    direction /= direction.norm().clamp(min=1e-20)
    is_tall = weight.shape[0] > weight.shape[1]
    matrix = direction.to(gemm_dtype)
    matrix = matrix.T.contiguous() if is_tall else matrix
    update = orthogonalize_matrix(matrix, _ITERATION_GROUPS)
    update = update.T.contiguous() if is_tall else update
    weight.add_(update, alpha=-0.2 * math.sqrt(max(weight.shape)) * learning_rate)


if __name__ == "__main__":
    full_training.apply_muon_step = apply_muon_step
    benchmark.main()
