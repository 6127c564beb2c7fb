import numpy as np
import pytest
import torch

from splittune.protocol.errors import InvalidInputError
from splittune.protocol.training_settings import TensorEncoding
from splittune.training.codecs import apply_update, decode_matrices, encode_matrix

MAX_RELATIVE_ERRORS = {TensorEncoding.INT8: 1 / 250, TensorEncoding.BFLOAT16: 1 / 256, TensorEncoding.FLOAT32: 0}


def generate_matrix(seed: int) -> torch.Tensor:
    """Return a matrix of random shape whose rows have very different scales; the first is zero."""
    rng = np.random.default_rng(seed)
    row_count, column_count = rng.integers(2, 40, 2)
    matrix = rng.normal(size=(row_count, column_count)) * 10.0 ** rng.uniform(-12, 3, (row_count, 1))
    matrix[0] = 0
    return torch.from_numpy(matrix).float()


@pytest.mark.parametrize("encoding", TensorEncoding)
@pytest.mark.parametrize("seed", range(10))
def test_round_trip_error_is_bounded_per_row(encoding: TensorEncoding, seed: int) -> None:
    matrices = [generate_matrix(seed), generate_matrix(seed + 100)]
    buffer = b"".join(encode_matrix(matrix, encoding) for matrix in matrices)

    decoded = decode_matrices(buffer, [matrix.shape for matrix in matrices])

    for actual, expected in zip(decoded, matrices, strict=True):
        assert ((actual - expected).abs().amax(1) <= MAX_RELATIVE_ERRORS[encoding] * expected.abs().amax(1)).all()


@pytest.mark.parametrize("encoding", TensorEncoding)
@pytest.mark.parametrize("seed", range(10))
def test_update_is_one_float32_addition_within_a_strided_view(encoding: TensorEncoding, seed: int) -> None:
    matrix = generate_matrix(seed)
    row_count, column_count = matrix.shape
    update = encode_matrix(matrix, encoding)
    weights = torch.randn(50, 50, generator=torch.Generator().manual_seed(seed))
    expected = weights.numpy().copy()
    expected[:row_count, -column_count:] += decode_matrices(update, [matrix.shape])[0].numpy()

    apply_update(weights[:row_count, -column_count:], memoryview(bytearray(b"\0" + update))[1:])  # Unaligned.

    assert weights.numpy().tobytes() == expected.tobytes()


@pytest.mark.parametrize("seed", range(10))
def test_int8_products_are_exact_so_fused_multiply_add_cannot_change_them(seed: int) -> None:
    matrix = generate_matrix(seed)
    update = encode_matrix(matrix, TensorEncoding.INT8)
    scales = np.frombuffer(update, "<f4", len(matrix), offset=4).astype(np.float64)
    values = np.frombuffer(update, np.int8, matrix.numel(), offset=4 + 4 * len(matrix)).reshape(matrix.shape)

    assert np.array_equal(decode_matrices(update, [matrix.shape])[0].numpy(), scales[:, None] * values)


def test_invalid_update_is_rejected_before_weights_change() -> None:
    update, weights = encode_matrix(torch.ones(3, 5), TensorEncoding.INT8), torch.zeros(3, 5)
    truncations = [update[:length] for length in range(len(update))]

    for invalid_update in [*truncations, update + bytes(4), b"\x09" + update[1:], update[:2] + b"\x09" + update[3:]]:
        with pytest.raises(InvalidInputError):
            apply_update(weights, invalid_update)

    assert not weights.any()
