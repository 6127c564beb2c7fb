"""A truncated round must give the bits of a round that had only the remaining steps."""

import asyncio
import random
import time
from contextlib import closing

import pytest

from splittune.engine.engine import Engine
from splittune.engine.interface import ComputeReport, NonFiniteStepsError
from splittune.engine.kernels.program import tracing
from splittune.engine.trainer import EngineTrainer
from tests.support.engines import (
    ARCHITECTURES,
    build_settings,
    corrupt_payload,
    generate_payloads,
    generate_weights,
)

ARCHITECTURE = ARCHITECTURES["neox"]
PAYLOADS = generate_payloads(ARCHITECTURE, 300, max_note_length=60)


@pytest.fixture(autouse=True)
def use_small_stages(monkeypatch):
    monkeypatch.setattr(tracing, "_FORWARD_STAGE_WEIGHT_COUNT", 1)


def open_trainer(**overrides):
    engine = Engine(build_settings(thread_count=3, **overrides), generate_weights(ARCHITECTURE))
    return closing(EngineTrainer(engine))


def compute_round(trainer, payloads, truncation_seconds):
    report, gradients = ComputeReport(), {}

    def store_gradient(tile_index, gradient):
        assert report.is_step_count_final.is_set()
        gradients[tile_index] = bytes(gradient)

    async def compute_steps():
        if truncation_seconds == 0:
            report.truncation_flag[0] = 1
        elif truncation_seconds:
            asyncio.get_running_loop().call_later(truncation_seconds, report.truncation_flag.fill, 1)
        return await trainer.compute_steps(0, payloads, store_gradient, report)

    scores = asyncio.run(compute_steps())
    assert len(scores) == len(payloads) - report.dropped_step_count
    return scores, gradients


@pytest.mark.parametrize("precision", ["float32", "auto"])
def test_truncated_round_equals_a_round_of_its_leading_steps(precision):
    rng, step_counts = random.Random(0), set()
    with open_trainer(precision=precision) as trainer:
        start_time = time.monotonic()
        assert len((compute_round(trainer, PAYLOADS, None))[0]) == len(PAYLOADS)
        duration_seconds = time.monotonic() - start_time
        for fraction in [0.0, *(rng.random() * 0.7 for _ in range(8))]:
            result = compute_round(trainer, PAYLOADS, fraction * duration_seconds)
            step_counts.add(len(result[0]))
            assert result == compute_round(trainer, PAYLOADS[: len(result[0])], None)

    assert 0 < min(step_counts) < len(PAYLOADS)


def test_short_round_keeps_all_steps():
    with open_trainer() as trainer:
        scores, _ = compute_round(trainer, PAYLOADS[:10], 0)

    assert len(scores) == 10


def test_round_with_several_chunks_keeps_all_steps():
    with open_trainer(max_activation_bytes=1 << 22) as trainer:
        assert compute_round(trainer, PAYLOADS, 0) == compute_round(trainer, PAYLOADS, None)


def test_truncation_does_not_hide_a_non_finite_step_from_the_search():
    payloads = [corrupt_payload(step) if index in (3, 140) else step for index, step in enumerate(PAYLOADS)]
    with open_trainer() as trainer, pytest.raises(NonFiniteStepsError) as error:
        compute_round(trainer, payloads, 0)

    assert error.value.step_indexes == [3, 140]
