import hashlib
from contextlib import closing

import msgspec
import numpy as np
import pytest
import torch

from splittune.engine.engine import Engine
from splittune.engine.parameterization import add_initial_factors
from splittune.engine.tiles import build_tiles
from splittune.job.adapters import get_factor_names, get_trained_shapes
from splittune.job.training_settings import TensorEncoding, TrainingSettings
from tests.support.engines import (
    ARCHITECTURES,
    PROGRESS,
    build_settings,
    compute_reference,
    compute_round,
    generate_payloads,
    generate_weights,
    open_engine,
    randomize_up_factors,
)

RANK = 12
TRAINING = TrainingSettings(adapter_rank=RANK)


def open_trained_engine(family, **overrides):
    """Return an engine whose up factors have become large since its calibration."""
    engine = Engine(build_settings(family, **overrides), generate_weights(ARCHITECTURES[family]))
    randomize_up_factors(engine)
    return closing(engine)


def compute_adapter_reference(engine, family, payloads):
    """Return the scores of the merged model, and the factors' gradients by the chain rule."""
    weights, trained = generate_weights(ARCHITECTURES[family]), engine.weights
    factors = {
        name: [torch.tensor(trained[key]).double() for key in get_factor_names(name)]
        for name in weights
        if get_factor_names(name)[0] in trained
    }
    weights |= {name: weights[name] + up.T @ down for name, (down, up) in factors.items()}
    scores, gradients = compute_reference(engine.settings, weights, payloads)
    for name, (down, up) in factors.items():
        gradient, (down_name, up_name) = gradients.pop(name).double(), get_factor_names(name)
        gradients |= {down_name: up @ gradient, up_name: down @ gradient.T}
    return scores, gradients


@pytest.mark.parametrize("family", ARCHITECTURES)
@pytest.mark.parametrize(
    ("precision", "tolerance", "scalar_tolerance"), [("float32", 2e-5, 1e-4), ("auto", 0.2, 5e-3)]
)
def test_round_matches_autograd_of_the_merged_model(family, precision, tolerance, scalar_tolerance):
    payloads = generate_payloads(ARCHITECTURES[family], 30)
    payloads += generate_payloads(ARCHITECTURES[family], 2, seed=1, max_note_length=150)
    with open_trained_engine(family, precision=precision, training=TRAINING) as engine:
        engine._scheduler.max_gradient_sizes[:] = np.inf
        scores, gradients = compute_round(engine, payloads)
    expected_scores, expected_gradients = compute_adapter_reference(engine, family, payloads)

    (scalars, losses), (expected_scalars, expected_losses) = (
        np.array([(score.scalar, score.loss) for score in items]).T for items in (scores, expected_scores)
    )
    assert losses == pytest.approx(expected_losses, abs=min(tolerance, 1e-3))
    assert np.abs(scalars - expected_scalars).max() <= scalar_tolerance * np.median(np.abs(expected_scalars))
    assert gradients.keys() == expected_gradients.keys()
    for name, expected in expected_gradients.items():
        assert (gradients[name] - expected).norm() <= tolerance * expected.norm(), name


@pytest.mark.parametrize("family", ["neox", "llama"])
def test_clipping_limits_both_factors_like_a_whole_matrix(family):
    payloads, weights = generate_payloads(ARCHITECTURES[family], 10), generate_weights(ARCHITECTURES[family])
    with open_trained_engine(family, precision="float32", training=TRAINING) as engine:
        engine._scheduler.max_gradient_sizes[:] *= 0.1
        gradients, factors = compute_round(engine, payloads)[1], engine.weights
    names = [name for name in weights if get_factor_names(name)[0] in factors]
    for name in names:
        down, up = (factors[key] for key in get_factor_names(name))
        weights[name] += torch.tensor(up.T @ down)
    with closing(Engine(build_settings(family, precision="float32"), weights)) as merged:
        merged._scheduler.max_gradient_sizes[:] = engine._scheduler.max_gradient_sizes
        merged_gradients = compute_round(merged, payloads)[1]

    for name in names:
        (down_name, up_name), gradient = get_factor_names(name), merged_gradients[name].numpy()
        for key, expected in (
            (down_name, factors[up_name] @ gradient),
            (up_name, factors[down_name] @ gradient.T),
        ):
            assert np.linalg.norm(gradients[key].numpy() - expected) <= 1e-4 * np.linalg.norm(expected), key


def test_initial_adapters_leave_the_scalars_of_the_base_model():
    payloads, scalars = generate_payloads(ARCHITECTURES["neox"], 10), []
    for training in (TrainingSettings(), TRAINING):
        with open_engine(training=training) as engine:
            scalars.append([score.scalar for score in compute_round(engine, payloads)[0]])
    assert scalars[1] == pytest.approx(scalars[0], abs=1e-3)


def test_initial_factors_keep_their_stored_values():
    shapes = get_trained_shapes(ARCHITECTURES["llama"], 1, RANK)
    factors = add_initial_factors(shapes, {})
    digest = hashlib.sha256(b"".join(factors[name].tobytes() for name in shapes if name in factors))
    assert digest.hexdigest()[:16] == "c474dd2959356390"


def test_training_lowers_the_loss_with_equal_bits_on_any_thread_count():
    payloads, digests = generate_payloads(ARCHITECTURES["neox"], 8), set()
    training = msgspec.structs.replace(
        TRAINING, learning_rate=0.1, head_learning_rate=0.1, vector_learning_rate=0
    )
    for thread_count in (1, 3):
        with open_engine(training=training, thread_count=thread_count) as engine:
            losses = [sum(score.loss for score in engine.train_round(payloads, PROGRESS)) for _ in range(12)]
            digests.add(engine.compute_digest())
        assert losses[-1] < 0.9 * losses[0]
    assert len(digests) == 1


def test_keys_of_an_up_factor_get_their_fraction_of_the_rate():
    training = msgspec.structs.replace(
        TRAINING, update_encoding=TensorEncoding.FLOAT32, key_learning_rate_fraction=0
    )
    with open_engine("neox_tanh", training=training) as engine:
        engine.train_round(generate_payloads(engine.settings.architecture, 8), PROGRESS)
        is_updated = engine.weights["blocks.2.attention_input.up"].any(axis=0)
    assert is_updated.tolist() == [True] * 320 + [False] * 320 + [True] * 320


def test_tiles_hold_only_the_factors_and_the_vectors():
    names = {tile.matrix_name.rpartition(".")[2] for tile in build_tiles(ARCHITECTURES["qwen"], 1, RANK)}
    assert names == {"down", "up", "vectors"}


@pytest.mark.parametrize(
    ("rank", "widths"), [(8, [4096, 904]), (65, [2048, 2048, 904]), (512, [512] * 9 + [392])]
)
def test_factor_has_tiles_of_the_stored_widths(rank, widths):
    tiles = build_tiles(msgspec.structs.replace(ARCHITECTURES["neox"], vocabulary_size=5000), 1, rank)
    assert [tile.shape for tile in tiles if tile.matrix_name == "head.up"] == [
        (rank, width) for width in widths
    ]
