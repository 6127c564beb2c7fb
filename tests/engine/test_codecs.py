import numpy as np
import pytest

from splittune.common.errors import InvalidInputError
from splittune.engine.codecs import compute_max_magnitude
from splittune.engine.kernels.codegen.elements import ElementType
from splittune.job.training_settings import TensorEncoding, TrainingSettings
from tests.support.engines import decode_values, encode_values, open_engine

MAX_RELATIVE_ERRORS = {
    TensorEncoding.INT8: 1 / 250,
    TensorEncoding.BFLOAT16: 1 / 256,
    TensorEncoding.FLOAT32: 0,
}


def generate_matrix(seed, shape=None):
    """Return a matrix whose rows have very different scales; the first of several is zero."""
    rng = np.random.default_rng(seed)
    row_count, column_count = shape or rng.integers(2, 40, 2)
    matrix = rng.normal(size=(row_count, column_count)) * 10.0 ** rng.uniform(-12, 3, (row_count, 1))
    matrix[: min(1, row_count - 1)] = 0
    return matrix.astype(np.float32)


@pytest.mark.parametrize("encoding", MAX_RELATIVE_ERRORS)
@pytest.mark.parametrize("seed", range(10))
def test_round_trip_error_is_bounded_per_row(encoding, seed):
    matrix = generate_matrix(seed)
    errors = decode_values(encode_values(matrix, encoding), matrix.shape) - matrix
    assert (abs(errors).max(1) <= MAX_RELATIVE_ERRORS[encoding] * abs(matrix).max(1)).all()


@pytest.mark.parametrize("encoding", [TensorEncoding.BFLOAT16, TensorEncoding.FLOAT32])
@pytest.mark.parametrize("value", [-123456.789, -np.inf, np.nan])
@pytest.mark.parametrize("index", [0, 70, -1])
def test_max_magnitude_covers_every_value_of_every_matrix(encoding, value, index):
    first, second = generate_matrix(0, (19, 7)), generate_matrix(1, (19, 7))
    second.flat[index] = value
    buffers = [encode_values(matrix, encoding) for matrix in (first, second)]

    magnitude = compute_max_magnitude(bytearray().join(buffers), second.shape)

    np.testing.assert_equal(magnitude, abs(decode_values(buffers[1], second.shape)).max())


@pytest.mark.parametrize("column_count", [481, 496, 497, 511, 512])
def test_int4_error_of_normal_rows_is_near_the_optimum_for_15_levels(column_count):
    matrix = generate_matrix(column_count, (65, column_count))

    decoded = decode_values(encode_values(matrix, TensorEncoding.INT4), matrix.shape)

    errors = np.linalg.norm((decoded - matrix)[1:], axis=1) / np.linalg.norm(matrix[1:], axis=1)
    assert errors.mean() < 0.118  # The optimum is 0.114; without clipping the error is 0.135.
    assert not decoded[0].any()


@pytest.mark.parametrize("column_count", [1, 15, 17, 33])
@pytest.mark.parametrize("magnitude", [1e-25, 1, 1e25])
def test_int4_preserves_rows_of_equal_magnitudes(column_count, magnitude):
    matrix = np.random.default_rng(0).choice([-magnitude, magnitude], (3, column_count)).astype(np.float32)
    decoded = decode_values(encode_values(matrix, TensorEncoding.INT4), matrix.shape)
    np.testing.assert_allclose(decoded, matrix, rtol=1 / 256)


def test_int4_clips_outliers_without_changing_the_values_that_share_their_bytes():
    matrix, outlier_columns = np.ones((1, 512), np.float32), [0, 1, 18, 19]
    matrix[0, outlier_columns] = [9, -9, 9, -9]

    [decoded] = decode_values(encode_values(matrix, TensorEncoding.INT4), matrix.shape)

    expected_levels = np.full(512, 2)
    expected_levels[outlier_columns] = [7, -7, 7, -7]
    assert np.array_equal(decoded, expected_levels * (decoded[0] / 7))


@pytest.mark.parametrize("name", ["gradient_encoding", "state_encoding"])
def test_int4_is_rejected_for_tensors_with_outliers(name):
    with pytest.raises(InvalidInputError, match=f"training.{name}=int4"):
        TrainingSettings(**{name: TensorEncoding.INT4})


@pytest.mark.parametrize("encoding", [*MAX_RELATIVE_ERRORS, TensorEncoding.INT4, ElementType.LEVELS_4])
def test_update_is_one_float32_addition_within_its_tile(encoding):
    with open_engine("opt") as engine:
        expected = [bytes(engine.export_tile(index)) for index in range(len(engine.tiles))]
        for index, tile in enumerate(engine.tiles):
            update = encode_values(generate_matrix(index, tile.shape), encoding)
            values = decode_values(update, tile.shape).astype(np.float32).ravel()
            expected[index] = (np.frombuffer(expected[index], np.float32) + values).tobytes()

            engine.apply_updates({index: memoryview(b"\0" + update)[1:]})  # Unaligned.

            assert [bytes(engine.export_tile(other)) for other in range(len(expected))] == expected


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("encoding", [TensorEncoding.INT8, TensorEncoding.INT4, ElementType.LEVELS_4])
def test_integer_products_are_exact_so_fused_multiply_add_cannot_change_them(encoding, seed):
    matrix = generate_matrix(seed)
    products = decode_values(encode_values(matrix, encoding), matrix.shape)
    assert np.array_equal(products.astype(np.float32), products)


def test_invalid_update_is_rejected_before_weights_change():
    with open_engine("opt") as engine:
        digest = engine.compute_digest()
        valid, update = (
            encode_values(np.ones(tile.shape, "f4"), TensorEncoding.INT8) for tile in engine.tiles[:2]
        )
        truncations = [update[:length] for length in range(1, len(update), 3)]
        for invalid in [
            *truncations,
            update + bytes(4),
            encode_values(np.ones(engine.tiles[1].shape, "f4"), ElementType.LOW_RANK_LEVELS_4),
            b"\x09" + update[1:],
            update[:2] + b"\x09" + update[3:],
        ]:
            with pytest.raises(InvalidInputError):
                engine.apply_updates({0: valid, 1: invalid})
        assert engine.compute_digest() == digest
