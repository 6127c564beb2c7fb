import math
import threading
from concurrent.futures import CancelledError
from contextlib import closing

import msgspec
import numpy as np
import pytest
import torch

from splittune.common.errors import InvalidInputError
from splittune.engine.engine import Engine
from splittune.engine.interface import NonFiniteStepsError
from splittune.engine.kernels.program import tracing
from splittune.engine.scheduler import RoundControl
from splittune.job.training_settings import TensorEncoding, TrainingSettings
from splittune.protocol.activations import SUPPORTED_ENCODINGS, decode_passes
from splittune.protocol.messages import Encoding, StepPayload
from tests.support.engines import (
    ARCHITECTURES,
    PROGRESS,
    build_settings,
    compute_reference,
    compute_round,
    corrupt_payload,
    generate_payloads,
    generate_weights,
    open_engine,
    replace_passes,
)

PRECISIONS = ["float32", "auto"]


@pytest.mark.parametrize("family", ARCHITECTURES)
@pytest.mark.parametrize(
    ("precision", "tolerance", "scalar_tolerance"), [("float32", 2e-5, 1e-4), ("auto", 0.2, 5e-3)]
)
def test_round_matches_autograd(family, precision, tolerance, scalar_tolerance):
    payloads = generate_payloads(ARCHITECTURES[family], 30)
    payloads += generate_payloads(ARCHITECTURES[family], 2, seed=1, max_note_length=150)
    payloads += generate_payloads(ARCHITECTURES[family], 5, seed=2, encoding=Encoding.FLOAT16)
    with open_engine(family, precision=precision) as engine:
        scores, gradients = compute_round(engine, payloads)
    expected_scores, expected_gradients = compute_reference(engine.settings, engine.weights, payloads)

    for score, expected in zip(scores, expected_scores, strict=True):
        assert score.loss == pytest.approx(expected.loss, abs=tolerance)
        assert score.scalar == float(np.float32(score.scalar))
    scalars, expected_scalars = (
        np.array([score.scalar for score in items]) for items in (scores, expected_scores)
    )
    assert np.abs(scalars - expected_scalars).max() <= scalar_tolerance * np.median(np.abs(expected_scalars))
    for name, expected in expected_gradients.items():
        assert (gradients[name] - expected).norm() <= tolerance * expected.norm(), name


@pytest.mark.parametrize("precision", PRECISIONS)
@pytest.mark.parametrize("encoding", SUPPORTED_ENCODINGS)
def test_plus_and_minus_take_the_same_numerical_path(precision, encoding):
    payloads = generate_payloads(ARCHITECTURES["neox"], 20, encoding=encoding, perturbation=0)
    with open_engine(precision=precision) as engine:
        scores, _ = compute_round(engine, payloads)
    assert [score.scalar for score in scores] == [0] * len(payloads)


def compute_swap_errors(precision, step_count):
    """Return the sum of each step's scalar and its scalar with the passes swapped."""
    payloads = generate_payloads(ARCHITECTURES["neox"], step_count, encoding=Encoding.FLOAT16)
    swapped = [msgspec.structs.replace(step, plus=step.minus, minus=step.plus) for step in payloads]
    with open_engine(precision=precision) as engine:
        scores = compute_round(engine, payloads + swapped)[0]
    return np.reshape([score.scalar for score in scores], (2, -1)).sum(axis=0)


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 2e-5), ("auto", 1e-3)])
def test_swapping_plus_and_minus_negates_the_scalar(precision, tolerance):
    """The minus pass is a difference from the plus pass, so rounding is not symmetric."""
    assert np.abs(compute_swap_errors(precision, 20)).max() <= tolerance


def test_rounding_neither_shifts_nor_scales_the_scalars():
    payloads, scalars = generate_payloads(ARCHITECTURES["neox"], 1000), []
    for precision in PRECISIONS:
        with open_engine(precision=precision) as engine:
            scalars.append([score.scalar for score in compute_round(engine, payloads)[0]])
    assert np.polyfit(*scalars, 1) == pytest.approx([1, 0], abs=0.005)


def test_large_mean_of_the_head_inputs_adds_no_rounding_noise_to_scalars():
    settings, weights = build_settings(), generate_weights(ARCHITECTURES["neox"])
    head = weights["head.weight"]
    head[:, 1::2] = -head[:, ::2]  # Each row sums to 0, so the offset below does not change the logits.
    weights["final_norm.bias"] += 32
    payloads = generate_payloads(settings.architecture, 30)

    with closing(Engine(settings, weights)) as engine:
        scalars = [score.scalar for score in compute_round(engine, payloads)[0]]

    expected = [score.scalar for score in compute_reference(settings, weights, payloads)[0]]
    assert np.std(np.subtract(scalars, expected)) < 0.15 * np.std(expected)


def test_outliers_of_a_gated_mlp_add_no_rounding_noise_to_scalars():
    settings, weights = (
        build_settings("llama"),
        generate_weights(ARCHITECTURES["llama"]),
    )
    for layer in (1, 2):  # This scales one activation of each MLP without changing the MLP's output.
        weights[f"blocks.{layer}.mlp_input.weight"][settings.architecture.mlp_size] *= 1024
        weights[f"blocks.{layer}.mlp_output.weight"][:, 0] /= 1024
    payloads = generate_payloads(settings.architecture, 30)

    with closing(Engine(settings, weights)) as engine:
        scalars = [score.scalar for score in compute_round(engine, payloads)[0]]

    expected = [score.scalar for score in compute_reference(settings, weights, payloads)[0]]
    assert np.corrcoef(scalars, expected)[0, 1] > 0.98


def test_tokens_with_huge_activations_of_a_gated_mlp_add_no_rounding_noise_to_gradients():
    weights, gradients = generate_weights(ARCHITECTURES["llama"]), []
    weights["blocks.1.mlp_input.weight"][:, 3] *= 100  # The activations grow with that input's square.
    training = TrainingSettings(gradient_encoding=TensorEncoding.FLOAT32)
    for precision in PRECISIONS:
        with closing(
            Engine(build_settings("llama", precision=precision, training=training), weights)
        ) as engine:
            gradients.append(compute_round(engine, generate_payloads(ARCHITECTURES["llama"], 20))[1])

    for name, expected in gradients[0].items():
        assert (gradients[1][name] - expected).norm() <= 0.2 * expected.norm(), name


@pytest.mark.parametrize("magnitude", [30, 100, -30])
def test_large_inputs_of_the_start_token_add_no_rounding_noise_to_scalars(magnitude):
    settings, weights = (
        build_settings("llama", start_token_id=5),
        generate_weights(ARCHITECTURES["llama"]),
    )
    # Only the start token has feature 0. The norms scale it by 1024 without changing any layer's output.
    weights["embedding.weight"][:, 0] = 0
    weights["embedding.weight"][5, 0] = 100
    for name, weight in weights.items():
        if name.endswith("_output.weight"):
            weight[0] = 0
        elif name.startswith("blocks") and name.endswith("norm.weight"):
            weight[0] *= 1024
        elif name.endswith("_input.weight"):
            weight[:, 0] /= 1024
    payloads, rng = [], np.random.default_rng(0)
    for payload in generate_payloads(settings.architecture, 40):
        center, direction = rng.normal(size=(2, payload.token_count, settings.architecture.hidden_size))
        center[:, 0] = direction[:, 0] = 0
        center[0, 0] = magnitude
        step = replace_passes(payload, np.stack([center + 0.01 * direction, center]))
        note_lengths = np.array([payload.token_count], "<u2").tobytes()
        payloads.append(msgspec.structs.replace(step, note_lengths=note_lengths))

    with closing(Engine(settings, weights)) as engine:
        scalars = [score.scalar for score in compute_round(engine, payloads)[0]]

    expected = [score.scalar for score in compute_reference(settings, weights, payloads)[0]]
    assert np.corrcoef(scalars, expected)[0, 1] > 0.98


@pytest.mark.parametrize("pass_index", [0, 1])
@pytest.mark.parametrize("encoding", SUPPORTED_ENCODINGS)
@pytest.mark.parametrize("value", [math.nan, math.inf])
@pytest.mark.parametrize("precision", PRECISIONS)
def test_non_finite_steps_are_identified_and_leave_no_trace(pass_index, encoding, value, precision):
    payloads = generate_payloads(ARCHITECTURES["neox"], 20, encoding=encoding)
    corrupted = list(payloads)
    for index in (3, 4, 17):
        corrupted[index] = corrupt_payload(payloads[index], value, pass_index)
    emitted = []
    training = TrainingSettings(gradient_encoding=TensorEncoding.FLOAT32)
    with open_engine(precision=precision, training=training) as engine:
        expected_scores, expected_gradients = compute_round(engine, payloads[:11])
        with pytest.raises(NonFiniteStepsError) as raised:
            engine.compute_steps(corrupted, lambda _, gradient: emitted.append(gradient))
        scores, gradients = compute_round(engine, payloads[:11])

    assert list(raised.value.step_indexes) == [3, 4, 17]
    assert all(np.isfinite(np.frombuffer(gradient, np.float32, offset=4)).all() for gradient in emitted)
    assert scores == expected_scores
    assert all(torch.equal(gradients[name], expected) for name, expected in expected_gradients.items())


def test_cancelled_computation_raises():
    cancellation = threading.Event()
    cancellation.set()
    with open_engine() as engine, pytest.raises(CancelledError):
        engine.compute_steps(
            generate_payloads(ARCHITECTURES["neox"], 3),
            lambda *_: None,
            RoundControl(cancellation=cancellation),
        )


def test_training_lowers_loss_and_imported_tiles_reproduce_the_engine():
    payloads = generate_payloads(ARCHITECTURES["neox"], 5)
    with open_engine() as engine, open_engine() as replica:
        losses = [sum(score.loss for score in engine.train_round(payloads, PROGRESS)) for _ in range(4)]
        assert losses == sorted(set(losses), reverse=True)
        assert replica.compute_digest() != engine.compute_digest()

        for tile_index in range(len(engine.tiles)):
            replica.import_tile(tile_index, bytes(engine.export_tile(tile_index)))

        assert replica.compute_digest() == engine.compute_digest()
        assert compute_round(replica, payloads)[0] == compute_round(engine, payloads)[0]


def test_linearized_scalars_correlate_with_scalars():
    with open_engine(precision="float32") as engine:
        scores, _ = compute_round(engine, generate_payloads(ARCHITECTURES["neox"], 32, 0))
        assert (
            np.corrcoef([(score.scalar, score.linearized_scalar) for score in scores], rowvar=False)[0, 1]
            > 0.95
        )


def test_wrong_sizes_are_rejected():
    with pytest.raises(InvalidInputError, match=r"blocks\.1\.attention_norm\.weight has shape=\(40,\)"):
        Engine(build_settings("neox"), generate_weights(ARCHITECTURES["opt"]))
    with open_engine() as engine:
        with pytest.raises(InvalidInputError, match="bytes, not 8"):
            engine.import_tile(0, bytes(8))
        with pytest.raises(InvalidInputError, match="buffer of 3 bytes"):
            engine.reduce_tile(0, 0, [bytes(3)], PROGRESS)
        with pytest.raises(InvalidInputError, match="at least one step"):
            compute_round(engine, [])


@pytest.mark.parametrize("precision", PRECISIONS)
def test_results_do_not_depend_on_thread_count(precision):
    payloads, results = generate_payloads(ARCHITECTURES["opt"], 40), []
    for thread_count in (1, 2, 5):
        with open_engine("opt", precision=precision, thread_count=thread_count) as engine:
            results.append((engine.train_round(payloads, PROGRESS), engine.compute_digest()))
    assert results[0] == results[1] == results[2]


@pytest.mark.parametrize("max_activation_bytes", [1, 1 << 20, 16 << 20])
def test_round_in_chunks_equals_the_whole_round(max_activation_bytes):
    payloads = generate_payloads(ARCHITECTURES["opt"], 40)
    with open_engine("opt", precision="float32") as engine:
        expected_scores, expected_gradients = compute_round(engine, payloads)
    with open_engine("opt", precision="float32", max_activation_bytes=max_activation_bytes) as engine:
        compute_round(engine, payloads[:9])  # Leaves values in the accumulators.
        scores, gradients = compute_round(engine, payloads)
    assert scores == expected_scores
    for name, expected in expected_gradients.items():
        assert (gradients[name] - expected).norm() <= 1e-5 * expected.norm(), name


@pytest.mark.parametrize("family", ARCHITECTURES)
@pytest.mark.parametrize("precision", PRECISIONS)
def test_score_does_not_depend_on_the_other_steps_of_its_round(family, precision):
    architecture = ARCHITECTURES[family]
    payloads = generate_payloads(architecture, 8)
    payloads += generate_payloads(architecture, 2, seed=1, max_note_length=150)
    payloads += generate_payloads(architecture, 6, seed=2, max_note_length=2, encoding=Encoding.FLOAT16)
    for step, factor in zip(payloads[:3], (0, 1e-6, 1e4), strict=True):
        payloads.append(replace_passes(step, factor * decode_passes(step, architecture.hidden_size)))
    rng = np.random.default_rng(0)

    with open_engine(family, precision=precision) as engine:
        expected = [engine.compute_steps([step], lambda *_: None)[0] for step in payloads]
        for step_count in (2, 7, 60):
            indexes = rng.integers(len(payloads), size=step_count)
            scores = engine.compute_steps([payloads[index] for index in indexes], lambda *_: None)
            assert scores == [expected[index] for index in indexes]


@pytest.mark.parametrize("family", ["neox", "llama"])
def test_last_step_of_a_large_round_contributes_to_every_gradient(family):
    payloads = generate_payloads(ARCHITECTURES[family], 200)
    training = TrainingSettings(gradient_encoding=TensorEncoding.FLOAT32)
    with open_engine(family, training=training) as engine:
        whole, first, last = (
            compute_round(engine, steps)[1] for steps in (payloads, payloads[:150], payloads[150:])
        )
    for name, expected in last.items():
        assert (whole[name] - first[name] - expected).norm() <= 0.1 * expected.norm(), name


def test_one_token_contributes_to_every_row_of_the_head():
    [payload] = generate_payloads(ARCHITECTURES["neox"], 1, max_note_length=1)
    with open_engine(training=TrainingSettings(gradient_encoding=TensorEncoding.FLOAT32)) as engine:
        assert compute_round(engine, [payload])[1]["head.weight"].any(dim=1).all()


@pytest.mark.parametrize("family", ARCHITECTURES)
def test_stage_boundaries_do_not_change_results(family, monkeypatch):
    payloads = generate_payloads(ARCHITECTURES[family], 20)
    with open_engine(family) as engine:
        expected = engine.train_round(payloads, PROGRESS), engine.compute_digest()
    monkeypatch.setattr(tracing, "_FORWARD_STAGE_WEIGHT_COUNT", 1)
    monkeypatch.setattr(tracing, "_BACKWARD_STAGE_WEIGHT_COUNT", 1)
    with open_engine(family, thread_count=3) as engine:
        assert (engine.train_round(payloads, PROGRESS), engine.compute_digest()) == expected


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"labels": np.int32([0, 600]).tobytes()}, "vocabulary_size=600"),
        ({"labels": np.int32([-1, 0]).tobytes()}, "vocabulary_size=600"),
        ({"labels": bytes(7)}, "do not match note_lengths"),
        ({"minus": bytes(254)}, "do not match note_lengths"),
        ({"note_lengths": b"\3\0"}, "do not match note_lengths"),
        ({"note_lengths": b"\2\0\0"}, "do not match note_lengths"),
        ({"note_lengths": b"\2\0\0\0"}, "max_position_count=512"),
        ({"note_lengths": b"\1\2"}, "max_position_count=512"),
        ({"note_lengths": b"", "labels": b"", "plus": b"", "minus": b""}, "max_position_count=512"),
    ],
)
def test_inconsistent_payload_is_rejected(fields, message):
    valid_fields = {"note_lengths": b"\2\0", "labels": bytes(8), "plus": bytes(256), "minus": bytes(256)}
    with open_engine() as engine, pytest.raises(InvalidInputError, match=message):
        compute_round(engine, [StepPayload(**valid_fields | fields)])


def test_digest_changes_with_any_bit_of_any_tile():
    rng = np.random.default_rng(0)
    with open_engine("opt") as engine:
        digests = [engine.compute_digest()]
        for tile_index, tile in enumerate(engine.tiles):
            original = engine.export_tile(tile_index)
            for bit in range(32):
                words = np.frombuffer(original, np.uint32).copy()
                words[rng.choice([0, rng.integers(tile.size), -1])] ^= 1 << bit
                engine.import_tile(tile_index, words.tobytes())
                digests.append(engine.compute_digest())
            engine.import_tile(tile_index, original)
        assert engine.compute_digest() == digests[0]
    assert len(set(digests)) == len(digests)
