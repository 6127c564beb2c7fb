import ctypes
import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from splittune.engine.codecs import select_element_type
from splittune.engine.kernels.codegen.elements import ElementType, get_element_size
from splittune.engine.kernels.updates import tile_update
from splittune.engine.optimizer import NEWTON_SCHULZ_COEFFICIENTS, TileKind, compute_update
from splittune.engine.schedule import compute_learning_rate_factor
from splittune.job.setting_limits import SETTING_LIMITS
from splittune.job.training_settings import MatrixOptimizer, TensorEncoding, TrainingSettings
from tests.support.engines import PROGRESS, decode_values, encode_values

FLOAT32 = TensorEncoding.FLOAT32
SETTINGS = TrainingSettings(
    update_encoding=FLOAT32, state_encoding=FLOAT32, momentum=0.9, matrix_momentum=0, linear_round_tokens=1
)
FACTOR = -compute_learning_rate_factor(PROGRESS, SETTINGS)
SHAPES = [(512, 512), (131, 200), (256, 40), (48, 300), (19, 7), (1, 1000)]


def generate_inputs(shape):
    """Return encoded gradients of two members, their normalized sum, and a momentum."""
    first, second, momentum = np.random.default_rng(0).normal(size=(3, *shape)).astype(np.float32)
    total = (first + second) * math.sqrt(PROGRESS.round_token_count) / np.linalg.norm(first + second)
    return [encode_values(first, FLOAT32), encode_values(second, FLOAT32)], total, momentum * total.std()


def compute_preconditioner(values, dominant_factor=1.0):
    """Return the matrix that shrinks the dominant input directions."""
    if min(values.shape) < 128:
        return np.eye(values.shape[1])
    sums = np.stack([values[index::16].sum(0, np.float64) for index in range(16)], 1)
    directions, triangle = np.linalg.qr(values.T @ np.linalg.qr(values @ np.linalg.qr(sums).Q).Q)
    scales = np.sqrt(abs(triangle.diagonal()).min() / abs(triangle.diagonal())).clip(1 / 16)
    return np.eye(values.shape[1]) + directions * (dominant_factor * scales - 1) @ directions.T


def compute_muon_direction(values, block_row_count=SETTINGS.muon_block_rows, dominant_factor=1.0):
    """Normalize the columns, then apply the Newton-Schulz polynomial to each block's singular values."""
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    blocks, preconditioner = [], compute_preconditioner(values, dominant_factor)
    values = values @ compute_preconditioner(values)
    for block in torch.from_numpy(values / np.linalg.norm(values, axis=0)).split(block_row_count):
        left, singular_values, right = torch.linalg.svd(block / block.norm(), full_matrices=False)
        for _ in range(SETTINGS.muon_iteration_count):
            singular_values *= linear + cubic * singular_values**2 + quintic * singular_values**4
        blocks.append(left * singular_values @ right)
    return torch.cat(blocks).numpy() @ preconditioner * math.sqrt(max(blocks[0].shape))


def compute_relative_error(buffer, expected):
    return np.linalg.norm(decode_values(buffer, expected.shape) - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(
    ("element_type", "tolerance"), [(ElementType.FLOAT32, 1e-4), (ElementType.BFLOAT16, 0.1)]
)
def test_muon_without_momentum_has_no_state(shape, element_type, tolerance):
    (gradients, total, _), key_rows = generate_inputs(shape), range(shape[0] // 3, shape[0] // 2)

    update, state = compute_update(
        TileKind.MATRIX, shape, gradients, b"", PROGRESS, SETTINGS, element_type, key_rows
    )

    direction = compute_muon_direction(total)
    direction[key_rows.start : key_rows.stop] *= SETTINGS.key_learning_rate_fraction
    assert len(state) == 0
    assert compute_relative_error(update, FACTOR * SETTINGS.learning_rate * direction) < tolerance


@pytest.mark.parametrize(("rate_factor", "dominant_rate_factor"), [(0.5, 0.5), (0.8, 0.6), (1.0, 0.6)])
def test_rate_along_dominant_directions_is_capped(rate_factor, dominant_rate_factor):
    shape, settings = (128, 512), replace(SETTINGS, reference_round_tokens=10_000)
    (gradients, total, _), token_count = generate_inputs(shape), round(10_000 * rate_factor**2)
    progress = replace(PROGRESS, round_token_count=token_count, trained_token_count=1_000_000 - token_count)

    update, _ = compute_update(TileKind.MATRIX, shape, gradients, b"", progress, settings)

    direction = compute_muon_direction(total, dominant_factor=dominant_rate_factor / rate_factor)
    assert compute_relative_error(update, -rate_factor * settings.learning_rate * direction) < 1e-4


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("kind", [TileKind.HEAD, TileKind.MATRIX])
def test_muon_uses_nesterov_momentum(shape, kind):
    gradients, total, momentum = generate_inputs(shape)
    settings = replace(SETTINGS, matrix_momentum=0.9) if kind is TileKind.MATRIX else SETTINGS
    learning_rate = settings.learning_rate if kind is TileKind.MATRIX else settings.head_learning_rate

    update, state = compute_update(
        kind, shape, gradients, encode_values(momentum, FLOAT32), PROGRESS, settings
    )

    momentum = 0.9 * momentum + 0.1 * total
    direction = compute_muon_direction(0.9 * momentum + 0.1 * total)
    assert compute_relative_error(state, momentum) < 1e-5
    assert compute_relative_error(update, FACTOR * learning_rate * direction) < 1e-4


@pytest.mark.parametrize("kind", TileKind)
@pytest.mark.parametrize("scale", [0, 1e-30, 1e-20, 1e-12, 2.0**40])
@pytest.mark.parametrize(("side", "rank"), [(64, 64), (128, 128), (128, 1)])
def test_update_is_bounded_at_any_gradient_scale_and_zero_for_unused_inputs(kind, scale, side, rank):
    left, right = np.random.default_rng(0).normal(size=(2, rank, side))
    gradient = (scale * left.T @ right / math.sqrt(rank)).astype(np.float32)
    gradient[:, 3] = 0
    encoding = select_element_type(TensorEncoding.COMPRESSED, gradient.shape, ElementType.LOW_RANK_LEVELS_6)

    update, _ = compute_update(
        kind, gradient.shape, [encode_values(gradient, encoding)], b"", PROGRESS, TrainingSettings()
    )

    values = decode_values(update, gradient.shape)
    assert np.abs(values).max() < 0.01
    assert not values[:, 3].any()


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("kind", TileKind)
def test_adam_matches_pytorch(shape, kind):
    rates = dict.fromkeys(["learning_rate", "head_learning_rate", "vector_learning_rate"], 1e-3)
    optimizer = MatrixOptimizer.MUON if kind is TileKind.VECTOR else MatrixOptimizer.ADAMW
    settings = replace(SETTINGS, matrix_optimizer=optimizer, **rates)
    gradients, total, momentum = generate_inputs(shape)
    moments = {"exp_avg": momentum, "exp_avg_sq": 2 * momentum**2}
    state = b"".join(encode_values(moment, FLOAT32) for moment in moments.values())

    update, state = compute_update(kind, shape, gradients, state, PROGRESS, settings)

    weight = torch.zeros(shape)
    weight.grad = torch.from_numpy(total)
    adam = torch.optim.Adam([weight], lr=-FACTOR * 1e-3, betas=(0.9, 0.95), eps=1e-12)
    adam.state[weight] = {name: torch.from_numpy(moment) for name, moment in moments.items()}
    adam.state[weight]["step"] = torch.tensor(float(PROGRESS.update_count))
    adam.step()
    assert compute_relative_error(update, weight.numpy()) < 1e-5
    assert compute_relative_error(state, moments["exp_avg"]) < 1 / 256
    assert compute_relative_error(state[len(state) // 2 :], moments["exp_avg_sq"]) < 1 / 256


@pytest.mark.parametrize("optimizer", MatrixOptimizer)
@pytest.mark.parametrize("kind", TileKind)
@pytest.mark.parametrize(
    ("encoding", "bit_count", "max_error"),
    [(TensorEncoding.INT4, 4, 0.118), (TensorEncoding.COMPRESSED, 2, 0.35)],
)
def test_only_muon_updates_have_fewer_than_8_bits(kind, optimizer, encoding, bit_count, max_error):
    """No quantizer with 4 levels has an error below 0.343 on normally distributed values."""
    shape, settings = (512, 512), replace(SETTINGS, matrix_optimizer=optimizer)
    gradients, _, _ = generate_inputs(shape)

    int8_update, update = (
        compute_update(kind, shape, gradients, b"", PROGRESS, replace(settings, update_encoding=value))[0]
        for value in (TensorEncoding.INT8, encoding)
    )

    if kind is TileKind.VECTOR or optimizer is MatrixOptimizer.ADAMW:
        assert update == int8_update
    else:
        assert bit_count / 8 < len(update) / len(int8_update) < bit_count / 8 + 0.01
        assert compute_relative_error(update, decode_values(int8_update, shape)) < max_error


@pytest.mark.parametrize("flushes_denormals", [False, True])
def test_update_is_bounded_when_the_squares_of_one_block_underflow(flushes_denormals):
    """The head's rows of tokens that never occur have vanishing gradients late in a job."""
    shape = (2 * SETTINGS.muon_block_rows, 512)
    torch.set_flush_denormal(flushes_denormals)
    try:
        for exponent in np.arange(-25, -8, 0.25):
            gradient = np.ones(shape, np.float32)
            gradient[: SETTINGS.muon_block_rows] = 10**exponent

            update, _ = compute_update(
                TileKind.HEAD, shape, [encode_values(gradient, FLOAT32)], b"", PROGRESS, SETTINGS
            )

            assert np.abs(decode_values(update, shape)).max() < 0.01, exponent
    finally:
        torch.set_flush_denormal(False)


def test_half_a_round_decays_momentum_by_the_square_root():
    gradients, total, momentum = generate_inputs((19, 7))
    settings = replace(SETTINGS, momentum=0.81, linear_round_tokens=2 * PROGRESS.round_token_count)

    _, state = compute_update(
        TileKind.HEAD, (19, 7), gradients, encode_values(momentum, FLOAT32), PROGRESS, settings
    )

    assert compute_relative_error(state, 0.9 * momentum + 0.1 * total) < 1e-5


@pytest.mark.parametrize("encoding", list(TensorEncoding))
def test_update_with_a_flipped_exponent_bit_is_not_returned(monkeypatch, encoding):
    shape, compute_tile_update = (19, 7), tile_update.compute_tile_update
    is_quantized = encoding in (TensorEncoding.INT8, TensorEncoding.INT4, TensorEncoding.COMPRESSED)

    def compute_with_fault(gradients, old_moments, new_moments, update, *arguments):
        compute_tile_update(gradients, old_moments, new_moments, update, *arguments)
        # The top byte of the last row's scale, or of the first value.
        address = update.address - 1 + (0 if is_quantized else get_element_size(update.element_type))
        ctypes.c_uint8.from_address(address).value ^= 0x40

    monkeypatch.setattr(tile_update, "compute_tile_update", compute_with_fault)
    settings = replace(SETTINGS, update_encoding=encoding)

    with pytest.raises(AssertionError, match="max_update="):
        compute_update(TileKind.MATRIX, shape, generate_inputs(shape)[0], b"", PROGRESS, settings)


def test_numba_infers_no_argument_type_in_python_after_the_first_call(monkeypatch):
    arguments = TileKind.MATRIX, (19, 7), generate_inputs((19, 7))[0], b"", PROGRESS, SETTINGS
    expected = compute_update(*arguments)
    monkeypatch.setattr(
        tile_update.compute_tile_update, "typeof_pyval", lambda value: pytest.fail(repr(value))
    )

    assert compute_update(*arguments) == expected


def test_non_finite_state_that_would_freeze_a_tile_is_not_returned():
    shape = (1, 64)
    gradient = encode_values(np.full(shape, np.nan, np.float32), FLOAT32)

    with pytest.raises(AssertionError, match="max_state=nan"):
        compute_update(TileKind.VECTOR, shape, [gradient], b"", PROGRESS, TrainingSettings())


@pytest.mark.parametrize(("token_count", "block_row_count"), [(16_383, 128), (16_384, 256), (300_000, 512)])
def test_larger_round_orthogonalizes_larger_blocks(token_count, block_row_count):
    (gradients, total, _), progress = (
        generate_inputs((512, 512)),
        replace(PROGRESS, round_token_count=token_count),
    )

    update, _ = compute_update(TileKind.MATRIX, total.shape, gradients, b"", progress, SETTINGS)

    factor = -SETTINGS.learning_rate * compute_learning_rate_factor(progress, SETTINGS)
    assert compute_relative_error(update, factor * compute_muon_direction(total, block_row_count)) < 1e-3


def test_update_is_small_along_the_dominant_input_direction():
    noise = np.random.default_rng(0).normal(size=(257, 256))
    gradient = (noise[1:] + 100 * noise[0][:, None]).astype(np.float32)  # The inputs have a large mean.

    update, _ = compute_update(
        TileKind.MATRIX, (256, 256), [encode_values(gradient, FLOAT32)], b"", PROGRESS, SETTINGS
    )

    values = decode_values(update, (256, 256))
    assert np.linalg.norm(values.sum(1) / 16) < 0.1 * np.median(np.linalg.svd(values, compute_uv=False))


@pytest.mark.parametrize(("token_count", "max_bits_per_weight"), [(33, 7.2), (300_000, 5.2)])
@pytest.mark.parametrize("stored_encoding", [TensorEncoding.INT8, TensorEncoding.BFLOAT16])
def test_state_of_an_earlier_release_continues_in_few_bits(token_count, max_bits_per_weight, stored_encoding):
    gradients, total, momentum = generate_inputs((512, 512))
    progress, settings = (
        replace(PROGRESS, round_token_count=token_count),
        TrainingSettings(linear_round_tokens=1),
    )
    scale = math.sqrt(token_count / PROGRESS.round_token_count)
    state = encode_values(scale * momentum, stored_encoding)

    update, state = compute_update(TileKind.HEAD, total.shape, gradients, state, progress, settings)

    assert 8 * (len(update) + len(state)) < max_bits_per_weight * total.size
    assert compute_relative_error(state, scale * (0.9 * momentum + 0.1 * total)) < 0.35


@pytest.mark.parametrize(
    ("token_count", "is_large_back", "expected_bits"),
    [(4095, False, 5), (4096, False, 3), (767, True, 5), (768, True, 3)],
)
def test_momentum_has_fewer_bits_in_large_rounds(token_count, is_large_back, expected_bits):
    shape, progress = (512, 512), replace(PROGRESS, round_token_count=token_count)
    gradients, _, _ = generate_inputs(shape)

    _, state = compute_update(
        TileKind.MATRIX, shape, gradients, b"", progress, TrainingSettings(), is_large_back=is_large_back
    )

    assert round(8 * len(state) / math.prod(shape)) == expected_bits


def compute_max_update(kind, shape, settings, round_count):
    """Run rounds at the peak rate. After the first, half of the columns have a gradient of 0."""
    rng, state, max_update = np.random.default_rng(0), b"", 0.0
    for index in range(round_count):
        gradient = rng.normal(size=shape).astype(np.float32)
        gradient[:, ::2] *= index == 0
        progress = replace(PROGRESS, round_token_count=10**6, trained_token_count=10**7, update_count=index)
        update, state = compute_update(
            kind,
            shape,
            [encode_values(gradient, FLOAT32)],
            state,
            progress,
            settings,
            ElementType.BFLOAT16,
            range(1),
        )
        max_update = max(max_update, np.abs(decode_values(update, shape)).max())
    return max_update


@pytest.mark.parametrize("momentum", [0.9, 0.95, 0.98, 0.99, 0.997, 0.999])
def test_adam_update_stays_near_its_learning_rate_at_any_momentum(momentum):
    settings = TrainingSettings(momentum=momentum, key_learning_rate_fraction=1)

    assert compute_max_update(TileKind.VECTOR, (1, 64), settings, 1500) < 2 * settings.vector_learning_rate


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize(
    ("kind", "shape"), [(TileKind.VECTOR, (1, 64)), (TileKind.HEAD, (130, 128)), (TileKind.MATRIX, (19, 200))]
)
def test_no_accepted_settings_approach_the_limit_at_which_a_server_exits(seed, kind, shape):
    rng = np.random.default_rng(seed)
    settings = TrainingSettings(
        **{
            name: limits[1 if "learning_rate" in name else rng.integers(2)]
            for name, limits in SETTING_LIMITS["training"].items()
        }
    )

    assert compute_max_update(kind, shape, settings, 200) < 10


@pytest.mark.parametrize("shape", [(48, 300), (19, 70), (128, 200)])
def test_whitening_directions_apply_to_the_gradient_and_to_the_update(shape):
    gradients, total, _ = generate_inputs(shape)
    basis = np.linalg.qr(np.random.default_rng(1).normal(size=(shape[1], 3))).Q.T
    directions = (np.sqrt([[0.99], [0.9], [0.5]]) * basis).astype(np.float16)
    whitening = np.eye(shape[1]) - directions.T.astype(np.float64) @ directions
    arguments = b"", PROGRESS, replace(SETTINGS, adapter_rank=shape[0])

    update, _ = compute_update(TileKind.MATRIX, shape, gradients, *arguments, whitening_directions=directions)

    whitened_gradient = encode_values((total @ whitening).astype(np.float32), FLOAT32)
    plain_update, _ = compute_update(TileKind.MATRIX, shape, [whitened_gradient], *arguments)
    assert compute_relative_error(update, decode_values(plain_update, shape) @ whitening) < 1e-4
