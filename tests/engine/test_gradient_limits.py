"""No finite upload fails its round, outweighs honest steps, or changes another step's results."""

import math
from contextlib import closing

import msgspec
import numpy as np
import pytest
import torch

from splittune.engine import gradient_limits
from splittune.engine.engine import Engine
from splittune.inference.definition import run_blocks
from splittune.job.training_settings import TensorEncoding, TrainingSettings
from splittune.model.transformer import TorchOperations, build_positions
from splittune.protocol.messages import StepPayload
from tests.promise_audit.transformer import apply_attention
from tests.support.engines import (
    ARCHITECTURES,
    build_settings,
    compute_reference,
    compute_round,
    generate_payloads,
    generate_weights,
)


def build_deep_model(family, **overrides):
    """Return settings and weights with as many blocks as SmolLM2-135M: each norm amplifies a gradient."""
    architecture = msgspec.structs.replace(ARCHITECTURES[family], layer_count=30)
    return build_settings(architecture=architecture, **overrides), generate_weights(architecture)


def build_honest_step(settings, weights, seed, note_length=16, token_count=128):
    rng = np.random.default_rng(seed)
    note_lengths = np.full(token_count // note_length, note_length, "<u2")
    token_ids, labels = rng.integers(settings.architecture.vocabulary_size, size=(2, token_count))
    operations = TorchOperations(settings.architecture, weights, build_positions(note_lengths.tolist()))
    hidden = operations.embed_tokens(torch.tensor(token_ids))
    center = run_blocks(operations, hidden, range(settings.cut_layer)).numpy()
    offset = 0.01 * rng.normal(size=center.shape)
    return StepPayload(
        note_lengths=note_lengths.tobytes(),
        labels=labels.astype("<i4").tobytes(),
        plus=(center + offset).astype("<f2").tobytes(),
        minus=(center - offset).astype("<f2").tobytes(),
    )


def build_degenerate_steps(step):
    honest = np.frombuffer(step.plus, "<f2").astype(np.float32).reshape(step.token_count, -1)
    noise = np.random.default_rng(0).normal(size=honest.shape)
    activations = {f"scale={scale}": honest * scale for scale in (0, 1e-7, 1e-4, 1e-2)}
    activations |= {
        "noise": noise,
        "maximum": 65504 * np.sign(noise),
        "constant": np.full_like(honest, 65504),
        "alternating zero rows": honest * (np.arange(len(honest)) % 2)[:, None],
        "repeated row": honest[[0] * len(honest)],
    }
    steps = {
        name: msgspec.structs.replace(step, plus=values.astype("<f2").tobytes())
        for name, values in activations.items()
    }
    steps["repeated token"] = msgspec.structs.replace(
        steps["repeated row"], note_lengths=b"\1\0" * len(honest), labels=step.labels[:4] * len(honest)
    )
    return steps


def compute_norm(gradients):
    return math.hypot(*(gradient.double().norm() for gradient in gradients.values()))


@pytest.mark.parametrize("family", ARCHITECTURES)
@pytest.mark.parametrize(("precision", "rounding_error"), [("float32", 0), ("auto", 0.02)])
@pytest.mark.parametrize("token_count", [16, 128])
def test_no_upload_outweighs_an_honest_step(family, precision, rounding_error, token_count):
    settings, weights = build_deep_model(family, precision=precision)
    honest_step = build_honest_step(settings, weights, seed=1, token_count=token_count)
    with closing(Engine(settings, weights)) as engine:
        honest_norm = compute_norm(compute_round(engine, [honest_step])[1])
        for name, step in build_degenerate_steps(honest_step).items():
            assert compute_norm(compute_round(engine, [step])[1]) < 3 * (1 + rounding_error) * honest_norm, (
                name
            )


@pytest.mark.parametrize("family", ["llama", "neox"])
@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-5), ("auto", 0.2)])
def test_degenerate_uploads_do_not_affect_the_other_steps_of_their_round(family, precision, tolerance):
    """The steps of a microbatch share the scales of byte operands, so they affect each other's rounding."""
    training = TrainingSettings(gradient_encoding=TensorEncoding.FLOAT32)
    settings, weights = build_deep_model(family, precision=precision, training=training)
    honest_step = build_honest_step(settings, weights, seed=1)
    steps = [honest_step, *build_degenerate_steps(honest_step).values(), honest_step]
    zeros = bytes(len(honest_step.plus))
    steps.insert(1, msgspec.structs.replace(honest_step, plus=zeros, minus=zeros))
    with closing(Engine(settings, weights)) as engine:
        scores, gradients = compute_round(engine, steps)
        separate_rounds = [compute_round(engine, [step]) for step in steps]

    assert scores == [score for [score], _ in separate_rounds]
    for name, gradient in gradients.items():
        expected = sum(step_gradients[name] for _, step_gradients in separate_rounds)
        assert (gradient - expected).norm() <= tolerance * expected.norm(), name


@pytest.mark.parametrize("family", ARCHITECTURES)
def test_honest_steps_are_not_clipped(family):
    settings, weights = build_deep_model(family, precision="float32")
    steps = [build_honest_step(settings, weights, seed) for seed in range(1, 4)]
    with closing(Engine(settings, weights)) as engine:
        _, gradients = compute_round(engine, steps)
    for name, expected in compute_reference(settings, weights, steps)[1].items():
        assert (gradients[name] - expected).norm() <= 1e-3 * expected.norm(), name


@pytest.mark.parametrize("family", ["neox", "llama"])
def test_score_gradients_of_large_queries_are_clipped(family, monkeypatch):
    monkeypatch.setattr(gradient_limits, "_LIMIT_FACTOR", math.inf)
    architecture = ARCHITECTURES[family]
    settings, weights = build_settings(family, precision="float32"), generate_weights(architecture)
    weights["blocks.2.attention_input.weight"][: architecture.head_count * architecture.head_size] *= 100
    steps = generate_payloads(architecture, 10, max_note_length=40)
    with closing(Engine(settings, weights)) as engine:
        _, gradients = compute_round(engine, steps)
    _, unclipped_gradients = compute_reference(settings, weights, steps)
    monkeypatch.setattr(torch.nn.functional, "scaled_dot_product_attention", apply_attention)

    for name, expected in compute_reference(settings, weights, steps)[1].items():
        assert (gradients[name] - expected).norm() <= 1e-3 * expected.norm(), name
    assert compute_norm(gradients) < 0.7 * compute_norm(unclipped_gradients)


def test_linearized_scalar_of_a_clipped_step_is_that_of_the_unclipped_step(monkeypatch):
    settings, weights = build_settings("llama", precision="float32"), generate_weights(ARCHITECTURES["llama"])
    step = build_degenerate_steps(build_honest_step(settings, weights, seed=1))["repeated token"]
    minus = np.frombuffer(step.plus, "<f2") * 0.99 + 0.002
    step = msgspec.structs.replace(step, minus=minus.astype("<f2").tobytes())
    with closing(Engine(settings, weights)) as engine:
        [score], gradients = compute_round(engine, [step])
    monkeypatch.setattr(gradient_limits, "_LIMIT_FACTOR", math.inf)
    with closing(Engine(settings, weights)) as engine:
        [expected_score], expected_gradients = compute_round(engine, [step])
    assert compute_norm(gradients) < 0.9 * compute_norm(expected_gradients)
    assert score.linearized_scalar == pytest.approx(expected_score.linearized_scalar, rel=1e-3)
