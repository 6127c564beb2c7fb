import dataclasses
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from splittune.engine.codecs import allocate_gradient, view_matrices
from splittune.engine.engine import Engine
from splittune.engine.kernels.codegen.compilation import compile_entry_point
from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.codegen.matrices import Arena, build_table, view_array
from splittune.engine.kernels.updates.encodings import sum_encoded
from splittune.engine.kernels.updates.low_rank import get_factors_size
from splittune.engine.optimizer import sum_gradients
from splittune.job.training_settings import TensorEncoding, TrainingSettings
from tests.support.engines import (
    ARCHITECTURES,
    PROGRESS,
    build_settings,
    compute_round,
    decode_values,
    encode_values,
    generate_payloads,
    generate_weights,
)

# Slightly above the least relative error of equally spaced levels on normally distributed values.
MAX_ERRORS = {
    ElementType.LOW_RANK_LEVELS_4: 0.36,
    ElementType.LOW_RANK_LEVELS_6: 0.26,
    ElementType.LOW_RANK_LEVELS_16: 0.13,
}
SHAPES = [(512, 512), (131, 200), (300, 129)]

sum_matrices = compile_entry_point(sum_encoded)


def generate_gradient(seed, shape):
    """Return noise plus five directions that have 100 times its norm, and the noise alone."""
    rng = np.random.default_rng(seed)
    noise = rng.normal(size=shape)
    gradient = noise + 45 * rng.normal(size=(shape[0], 5)) @ rng.normal(size=(5, shape[1]))
    return gradient.astype(np.float32), noise


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("element_type", MAX_ERRORS)
def test_dominant_directions_do_not_add_to_the_error(element_type, shape):
    gradient, noise = generate_gradient(0, shape)
    error = decode_values(encode_values(gradient, element_type), shape) - gradient
    assert np.linalg.norm(error) < MAX_ERRORS[element_type] * np.linalg.norm(noise)


@pytest.mark.parametrize("shape", [*SHAPES, (1, 700), (64, 200)])
@pytest.mark.parametrize("encoding", [TensorEncoding.COMPRESSED, TensorEncoding.FLOAT32])
def test_sum_of_gradients_is_close_to_that_of_their_values(encoding, shape):
    rng = np.random.default_rng(0)
    gradients = [encode_values(rng.normal(size=shape).astype(np.float32), ElementType.INT8) for _ in range(5)]
    expected = sum(decode_values(gradient, shape) for gradient in gradients)

    error = decode_values(sum_gradients(shape, gradients, encoding), shape) - expected

    max_error = 1e-6 if encoding is TensorEncoding.FLOAT32 else MAX_ERRORS[ElementType.LOW_RANK_LEVELS_16]
    assert np.linalg.norm(error) < max_error * np.linalg.norm(expected)


@pytest.mark.parametrize("element_type", [ElementType.LEVELS_4, *MAX_ERRORS])
def test_small_and_zero_rows_and_columns_keep_their_own_scale(element_type):
    matrix = np.random.default_rng(0).normal(size=(256, 256)).astype(np.float32)
    matrix[0], matrix[:, 0] = 0, 0
    matrix[1] *= 1e-6
    matrix[:, 1] *= 1e-6

    errors = decode_values(encode_values(matrix, element_type), matrix.shape) - matrix

    for axis in (0, 1):
        assert (np.linalg.norm(errors, axis=axis) <= 0.5 * np.linalg.norm(matrix, axis=axis)).all()


@pytest.mark.parametrize("shape", SHAPES)
def test_kernel_sums_gradients_of_mixed_types(shape):
    buffers = [
        encode_values(generate_gradient(seed, shape)[0], element_type)
        for seed, element_type in enumerate([ElementType.INT8, ElementType.LEVELS_4, *MAX_ERRORS])
    ]
    total, workspace = np.full(np.add(shape, 16), np.nan, np.float32)[:-16, :-16], Arena()
    terms = build_table([view_matrices(buffer, shape, 1)[0] for buffer in buffers])

    sum_matrices(terms, 0, len(terms), view_array(total), workspace.reserve_bytes(get_factors_size(*shape)))

    np.testing.assert_allclose(total, sum(decode_values(buffer, shape) for buffer in buffers), atol=1e-3)


@pytest.mark.parametrize(
    ("shape", "back_weight_count", "max_bits_per_weight"),
    [((512, 512), 10**7, 3.82), ((512, 512), 10**9, 3.07), ((512, 64), 10**9, 8.6), ((1, 9000), 10**7, 8.1)],
)
def test_gradient_size(shape, back_weight_count, max_bits_per_weight):
    gradient = allocate_gradient(shape, TensorEncoding.COMPRESSED, back_weight_count)

    assert max_bits_per_weight - 0.2 < 8 * len(gradient) / np.prod(shape) < max_bits_per_weight


@pytest.mark.parametrize("axis", [0, 1])
@pytest.mark.parametrize("count", [1, 3, 15])
def test_matrix_with_fewer_nonzero_rows_or_columns_than_the_rank_is_almost_exact(count, axis):
    """The head's gradient for a few tokens has such rows."""
    matrix = np.zeros((256, 256), np.float32)
    matrix[:count] = np.random.default_rng(0).normal(size=(count, 256))
    matrix = np.ascontiguousarray(np.swapaxes(matrix, 0, axis))

    errors = decode_values(encode_values(matrix, ElementType.LOW_RANK_LEVELS_4), matrix.shape) - matrix

    assert np.linalg.norm(errors) < 0.01 * np.linalg.norm(matrix)


@pytest.mark.parametrize("max_activation_bytes", [1 << 20, 1 << 30])
def test_compressed_rounds_are_accurate_and_independent_of_the_thread_count(max_activation_bytes):
    architecture = replace(ARCHITECTURES["neox"], hidden_size=136, head_size=34, mlp_size=650)
    payloads, weights, digests = generate_payloads(architecture, 20), generate_weights(architecture), []
    for thread_count in (1, 3):
        settings = build_settings(
            architecture=architecture, thread_count=thread_count, max_activation_bytes=max_activation_bytes
        )
        with closing(Engine(settings, weights)) as engine:
            gradients = compute_round(engine, payloads)[1]
            for _ in range(3):
                engine.train_round(payloads, PROGRESS)
            digests.append(engine.compute_digest())
    settings = dataclasses.replace(
        settings, training=TrainingSettings(gradient_encoding=TensorEncoding.FLOAT32)
    )
    with closing(Engine(settings, weights)) as engine:
        expected_gradients = compute_round(engine, payloads)[1]

    assert digests[0] == digests[1]
    errors = [(gradients[name] - value).norm() / value.norm() for name, value in expected_gradients.items()]
    assert 0.05 < max(errors) < MAX_ERRORS[ElementType.LOW_RANK_LEVELS_6]
