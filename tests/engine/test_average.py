"""The weights' average in a job of 10 billion tokens."""

from contextlib import closing

import numpy as np
import pytest

from splittune.engine.codecs import build_update
from splittune.engine.engine import Engine
from splittune.engine.interface import RoundProgress
from splittune.engine.schedule import compute_average_weight
from splittune.job.training_settings import TensorEncoding, TrainingSettings
from tests.support.engines import (
    ARCHITECTURES,
    encode_values,
    generate_payloads,
    generate_weights,
    open_engine,
)

AGE_TOKENS = 10**10


def iterate_progress(round_token_count, token_count):
    for index in range(token_count // round_token_count):
        yield RoundProgress(
            round_token_count=round_token_count,
            trained_token_count=AGE_TOKENS + index * round_token_count,
            token_budget=10**15,
            update_count=index,
        )


def compute_loss(engine, payloads):
    return np.mean([score.loss for score in engine.compute_steps(payloads, lambda *_: None)])


@pytest.mark.parametrize("round_token_count", [100_000, 500_000])
def test_average_has_nine_tenths_of_the_live_gain_within_30m_tokens(round_token_count):
    payloads = generate_payloads(ARCHITECTURES["neox"], 2)
    with open_engine(training=TrainingSettings(learning_rate=6e-3, head_learning_rate=3e-3)) as engine:
        base_loss = compute_loss(engine, payloads)
        for progress in iterate_progress(round_token_count, 30_000_000):
            engine.train_round(payloads, progress)
        live_loss, average = compute_loss(engine, payloads), engine.copy_weights(is_averaged=True)
    with closing(Engine(engine.settings, generate_weights(ARCHITECTURES["neox"]) | average)) as engine:
        average_loss = compute_loss(engine, payloads)

    assert base_loss - live_loss > 1
    assert base_loss - average_loss > 0.9 * (base_loss - live_loss)


def test_rounds_of_one_step_are_not_lost_to_rounding():
    settings, token_count, distance = TrainingSettings(), 320_000, 2e-4
    with open_engine() as engine:
        index = len(engine.tiles) - 1  # Its norm weights are near 1, where float32's spacing is 1e-7.
        base = engine.copy_weights()["final_norm.weight"]
        update, zeros = (
            encode_values(np.full(engine.tiles[index].shape, value, np.float32), TensorEncoding.FLOAT32)
            for value in (distance, 0)
        )
        for progress in iterate_progress(32, token_count):
            engine.apply_updates({index: build_update(update, compute_average_weight(progress, settings))})
            update = zeros
        average = engine.copy_weights(is_averaged=True)["final_norm.weight"]

    expected_change = distance * -np.expm1(-token_count / settings.average_window_tokens)
    np.testing.assert_allclose(average - base, expected_change, rtol=0.3)


@pytest.mark.parametrize("age_tokens", [3 * 10**6, 10**8, AGE_TOKENS, 10**13])
@pytest.mark.parametrize("round_token_count", [1, 32, 4000, 7000])
def test_every_round_gets_at_least_the_weight_of_its_tokens(age_tokens, round_token_count):
    for token_count in range(age_tokens, age_tokens + 20 * round_token_count, round_token_count):
        progress = RoundProgress(
            round_token_count=round_token_count,
            trained_token_count=token_count,
            token_budget=1,
            update_count=1,
        )
        window_tokens = min((token_count + round_token_count) / 8, 5_000_000)
        expected = -np.expm1(-round_token_count / window_tokens)
        assert compute_average_weight(progress, TrainingSettings()) >= 0.99 * expected


def test_every_round_of_one_step_changes_the_average():
    payloads, heads = generate_payloads(ARCHITECTURES["neox"], 1), set()
    with open_engine() as engine:
        engine.train_round(payloads, next(iterate_progress(100_000, 100_000)))
        for progress in iterate_progress(32, 320):
            engine.train_round(payloads, progress)
            heads.add(engine.copy_weights(is_averaged=True)["head.weight"].tobytes())

    assert len(heads) == 10
