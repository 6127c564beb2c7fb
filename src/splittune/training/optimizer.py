"""The server optimizer, as a pure function of one tile's gradient and state.

Only a tile's owner runs it, so it need not be bit-exact across CPUs; `codecs.apply_update` is.
"""

import math
from enum import StrEnum

import torch

from splittune.protocol.ports import Buffer, RoundProgress
from splittune.protocol.training_settings import MatrixOptimizer, TensorEncoding, TrainingSettings
from splittune.training.codecs import decode_matrices, encode_matrix
from splittune.training.schedule import compute_learning_rate_factor

_SECOND_MOMENT_DECAY = 0.95


class TileKind(StrEnum):
    MATRIX = "matrix"  # Part of a block's weight matrix, [output features, input features].
    HEAD = "head"  # Rows of the output head, [tokens, input features].
    VECTOR = "vector"  # Concatenated biases and norm weights.


def compute_update(
    kind: TileKind,
    gradient: torch.Tensor,
    state: Buffer,
    progress: RoundProgress,
    settings: TrainingSettings,
    gemm_dtype: torch.dtype = torch.float32,
) -> tuple[bytes, bytes]:
    """Return (encoded update, new state) without changing gradient or state.

    gradient is float32 with the tile's shape, summed over the round's tokens. An empty state is the
    initial one.
    """
    gradient = gradient.reshape(-1, gradient.shape[-1])
    shape = (gradient.shape[0], gradient.shape[1])
    factor = compute_learning_rate_factor(progress, settings)
    gradient = gradient * (math.sqrt(progress.round_token_count) / (float(gradient.norm()) + 1e-20))
    uses_muon = kind is TileKind.MATRIX and settings.matrix_optimizer is MatrixOptimizer.MUON
    shapes = [shape] if uses_muon else [shape, shape]
    moments = decode_matrices(state, shapes) if len(state) else [torch.zeros(size) for size in shapes]
    momentum = moments[0].lerp_(gradient, 1 - settings.momentum)
    if uses_muon:
        direction = orthogonalize_blocks(
            gradient.lerp_(momentum, settings.momentum),
            settings.muon_block_rows,
            settings.muon_iteration_count,
            gemm_dtype,
        )
        update = encode_matrix(direction.mul_(-factor * settings.learning_rate), settings.update_encoding)
        return update, encode_matrix(momentum, settings.state_encoding)
    second_moment = moments[1].lerp_(gradient.square_(), 1 - _SECOND_MOMENT_DECAY)
    count = progress.update_count + 1
    factor *= math.sqrt(1 - _SECOND_MOMENT_DECAY**count) / (1 - settings.momentum**count)
    factor *= {
        TileKind.MATRIX: settings.learning_rate,
        TileKind.HEAD: settings.head_learning_rate,
        TileKind.VECTOR: settings.vector_learning_rate,
    }[kind]
    direction = momentum / second_moment.sqrt().add_(1e-12)
    return (
        encode_matrix(direction.mul_(-factor), settings.update_encoding),
        b"".join(encode_matrix(moment, TensorEncoding.BFLOAT16) for moment in moments),
    )


def orthogonalize_blocks(
    matrix: torch.Tensor, block_rows: int, iteration_count: int, gemm_dtype: torch.dtype
) -> torch.Tensor:
    """Return matrix with each block's singular values near-equal, at a root mean square of about 1."""
    blocks = matrix.reshape(-1, math.gcd(matrix.shape[0], block_rows), matrix.shape[1])
    blocks = (blocks / (blocks.norm(dim=(1, 2), keepdim=True) + 1e-20)).to(gemm_dtype)
    for _ in range(iteration_count):
        gram = blocks @ blocks.mT
        polynomial = torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315)
        blocks = torch.baddbmm(blocks, polynomial, blocks, beta=3.4445)
    return blocks.float().view(matrix.shape).mul_(math.sqrt(max(blocks.shape[1:])))
