import math

import numpy as np
import pytest
import torch

from splittune.protocol.training_settings import TensorEncoding, TrainingSettings
from splittune.training.optimizer import NEWTON_SCHULZ_COEFFICIENTS, TileKind, compute_update
from splittune.training.schedule import compute_learning_rate_factor
from tests.support.engines import PROGRESS, decode_values, encode_values

FLOAT32 = TensorEncoding.FLOAT32
SETTINGS = TrainingSettings(update_encoding=FLOAT32, state_encoding=FLOAT32, momentum=0.9)
FACTOR = -compute_learning_rate_factor(PROGRESS, SETTINGS)
SHAPES = [(512, 512), (256, 40), (48, 300), (19, 7), (1, 1000)]


def generate_inputs(shape):
    """Return encoded gradients of two members, their normalized sum, and a momentum."""
    first, second, momentum = np.random.default_rng(0).normal(size=(3, *shape)).astype(np.float32)
    total = (first + second) * math.sqrt(PROGRESS.round_token_count) / np.linalg.norm(first + second)
    return [encode_values(first, FLOAT32), encode_values(second, FLOAT32)], total, momentum * total.std()


def orthogonalize_blocks(
    matrix: torch.Tensor, block_rows: int, iteration_count: int, gemm_dtype: torch.dtype
) -> torch.Tensor:
    """Return matrix with each block's singular values near-equal, at a root mean square of about 1."""
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    blocks = matrix.reshape(-1, math.gcd(matrix.shape[0], block_rows), matrix.shape[1])
    blocks = (blocks / (blocks.norm(dim=(1, 2), keepdim=True) + 1e-20)).to(gemm_dtype)
    for _ in range(iteration_count):
        gram = blocks @ blocks.mT
        polynomial = torch.baddbmm(gram, gram, gram, beta=cubic, alpha=quintic)
        blocks = torch.baddbmm(blocks, polynomial, blocks, beta=linear)
    return blocks.float().view(matrix.shape).mul_(math.sqrt(max(blocks.shape[1:])))


def compute_relative_error(buffer, expected):
    return np.linalg.norm(decode_values(buffer, expected.shape) - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(("dtype", "tolerance"), [(torch.float32, 1e-4), (torch.bfloat16, 0.1)])
def test_muon_matches_pytorch(shape, dtype, tolerance):
    (gradients, total, momentum), key_rows = generate_inputs(shape), range(shape[0] // 3, shape[0] // 2)
    state = encode_values(momentum, FLOAT32)

    update, state = compute_update(
        TileKind.MATRIX, shape, gradients, state, PROGRESS, SETTINGS, dtype, key_rows
    )

    momentum = 0.9 * momentum + 0.1 * total
    direction = torch.from_numpy(0.9 * momentum + 0.1 * total)
    direction = orthogonalize_blocks(
        direction, SETTINGS.muon_block_rows, SETTINGS.muon_iteration_count, torch.float32
    )
    direction[key_rows.start : key_rows.stop] *= SETTINGS.key_learning_rate_fraction
    assert compute_relative_error(state, momentum) < 1e-5
    assert compute_relative_error(update, FACTOR * SETTINGS.learning_rate * direction.numpy()) < tolerance


@pytest.mark.parametrize("shape", SHAPES)
def test_adam_matches_pytorch(shape):
    gradients, total, momentum = generate_inputs(shape)
    moments = {"exp_avg": momentum, "exp_avg_sq": 2 * momentum**2}
    state = b"".join(encode_values(moment, FLOAT32) for moment in moments.values())

    update, state = compute_update(TileKind.HEAD, shape, gradients, state, PROGRESS, SETTINGS)

    weight = torch.zeros(shape)
    weight.grad = torch.from_numpy(total)
    adam = torch.optim.Adam([weight], lr=-FACTOR * SETTINGS.head_learning_rate, betas=(0.9, 0.95), eps=1e-12)
    adam.state[weight] = {name: torch.from_numpy(moment) for name, moment in moments.items()}
    adam.state[weight]["step"] = torch.tensor(float(PROGRESS.update_count))
    adam.step()
    assert compute_relative_error(update, weight.numpy()) < 1e-5
    assert compute_relative_error(state, moments["exp_avg"]) < 1 / 256
    assert compute_relative_error(state[len(state) // 2 :], moments["exp_avg_sq"]) < 1 / 256
