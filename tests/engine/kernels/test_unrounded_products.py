"""The plus pass of float16 uploads, which multiplies in float32 at the default precision."""

from contextlib import closing

import msgspec
import numpy as np
import pytest
import torch

from splittune.engine.engine import Engine
from splittune.engine.scheduler import RoundControl
from splittune.job.training_settings import TrainingSettings
from splittune.protocol.messages import Encoding
from tests.support.engines import (
    ARCHITECTURES,
    PROGRESS,
    build_settings,
    compute_round,
    generate_payloads,
    generate_weights,
    open_engine,
    randomize_up_factors,
)


def generate_float16_payloads(family, step_count):
    return generate_payloads(ARCHITECTURES[family], step_count, encoding=Encoding.FLOAT16)


@pytest.mark.parametrize("family", ARCHITECTURES)
def test_losses_are_those_of_float32_products_at_a_staged_version(family):
    payloads, losses = generate_float16_payloads(family, 20), []
    with open_engine(family) as engine, open_engine(family, precision="float32") as float32_engine:
        gradients = {}
        engine.compute_steps(payloads, gradients.__setitem__)
        for index, gradient in gradients.items():
            update = engine.reduce_tile(0, index, [gradient], PROGRESS)
            engine.store.stage_update(1, index, update)
            float32_engine.apply_updates({index: update})
        for scores in (
            engine.compute_steps(payloads, lambda *_: None, RoundControl(version=1)),
            compute_round(float32_engine, payloads)[0],
        ):
            losses.append([score.loss for score in scores])

    assert np.abs(np.subtract(*losses)).max() < 2e-6  # With int16 products, it exceeds 2e-5.


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
@pytest.mark.parametrize(("family", "rank"), [("neox", 12), ("opt", 12), ("opt", 300), ("llama", 70)])
def test_losses_with_adapters_are_those_of_float32_products(family, rank, dtype):
    # The head's up factor has several tiles.
    architecture = msgspec.structs.replace(ARCHITECTURES[family], vocabulary_size=4700)
    payloads, losses = generate_payloads(architecture, 20, encoding=Encoding.FLOAT16), []
    weights = generate_weights(architecture)
    for name, weight in weights.items():
        if weight.ndim == 2:  # The code of a weight near 0 does not determine it.
            weights[name] = (weight + 4 * weight.sign() * weight.std()).mul(0.2).to(dtype).float()
    for precision in ("auto", "float32"):
        settings = build_settings(
            architecture=architecture, precision=precision, training=TrainingSettings(adapter_rank=rank)
        )
        with closing(Engine(settings, weights)) as engine:
            randomize_up_factors(engine)
            losses.append([score.loss for score in compute_round(engine, payloads)[0]])

    assert np.abs(np.subtract(*losses)).max() < 3e-6  # With int16 products, it exceeds 5e-5.


@pytest.mark.parametrize(
    "training", [TrainingSettings(), TrainingSettings(adapter_rank=12)], ids=["full", "adapters"]
)
@pytest.mark.parametrize("family", ["neox", "opt", "llama"])
def test_score_does_not_depend_on_the_encodings_of_the_other_steps(family, training):
    payloads = generate_float16_payloads(family, 12) + generate_payloads(ARCHITECTURES[family], 60, seed=1)
    order = np.random.default_rng(0).permutation(len(payloads))
    with open_engine(family, training=training) as engine:
        randomize_up_factors(engine)
        expected_scores = [compute_round(engine, [payload])[0][0] for payload in payloads]
        scores, _ = compute_round(engine, [payloads[index] for index in order])

    assert scores == [expected_scores[index] for index in order]


def test_round_fails_if_the_tiles_have_passed_its_version():
    payloads = generate_float16_payloads("neox", 2)
    with open_engine() as engine:
        compute_round(engine, payloads)
        for index in range(len(engine.tiles)):
            engine.store.stage_update(1, index, b"")
        engine.store.commit_version(1)

        with pytest.raises(AssertionError, match="precedes the committed version"):
            engine.compute_steps(payloads, lambda *_: pytest.fail("got a gradient"), RoundControl(version=0))
