"""Leading steps that are computed at the previous version."""

from contextlib import closing

import numpy as np
import pytest

from splittune.engine.engine import Engine
from splittune.engine.interface import RoundProgress
from splittune.engine.kernels.program import task_queue
from splittune.engine.scheduler import RoundControl
from splittune.job.training_settings import TrainingSettings
from splittune.operations.verification.executors import repeat_update, score_batch
from splittune.protocol.messages import Encoding
from tests.support.engines import ARCHITECTURES, build_settings, generate_payloads, generate_weights

ARCHITECTURE = ARCHITECTURES["neox"]
PAYLOADS = generate_payloads(ARCHITECTURE, 200, max_note_length=60)
FLOAT16_PAYLOADS = generate_payloads(ARCHITECTURE, 20, seed=1, max_note_length=60, encoding=Encoding.FLOAT16)
PROGRESS = RoundProgress(
    round_token_count=10**5, trained_token_count=10**6, token_budget=10**9, update_count=9
)


def compute_steps(engine, payloads, **options):
    gradients = {}
    scores = engine.compute_steps(payloads, gradients.__setitem__, RoundControl(**options))
    return scores, {index: bytes(gradient) for index, gradient in gradients.items()}


def open_engine(precision="float32", thread_count=3, **overrides):
    """Return an engine that has computed at version 0, and has version 1 staged."""
    engine = Engine(
        build_settings(thread_count=thread_count, precision=precision, **overrides),
        generate_weights(ARCHITECTURE),
    )
    for index, gradient in compute_steps(engine, PAYLOADS[:20])[1].items():
        engine.store.stage_update(1, index, engine.reduce_tile(0, index, [gradient], PROGRESS))
    return closing(engine)


def read_values(gradient):
    return np.frombuffer(gradient, "<f4", offset=4)


def test_each_step_has_the_scalar_and_the_gradient_of_the_version_that_it_reports():
    with open_engine() as engine:
        scores, gradients = compute_steps(engine, PAYLOADS, version=1, max_stale_step_count=30)
        count = sum(score.version_lag for score in scores)
        old_scores, _ = compute_steps(engine, PAYLOADS[: count + 1], version=0)
        old_gradients = compute_steps(engine, PAYLOADS[:count], version=0)[1]
        new_scores, new_gradients = compute_steps(engine, PAYLOADS[count:], version=1)

    assert 20 < count <= 30 and all(score.version_lag for score in scores[:count])
    assert old_scores[count].loss != new_scores[0].loss
    assert [(s.scalar, s.loss) for s in scores] == [
        (s.scalar, s.loss) for s in old_scores[:count] + new_scores
    ]
    for index, gradient in gradients.items():
        expected_values = read_values(old_gradients[index]) + read_values(new_gradients[index])
        assert np.abs(read_values(gradient) - expected_values).max() < 1e-4 * np.abs(expected_values).max()


def test_truncated_round_keeps_three_times_its_stale_tokens_and_is_repeatable():
    with open_engine("auto") as engine:
        flag = np.ones(1, np.int64)
        result = compute_steps(engine, PAYLOADS, version=1, max_stale_step_count=30, truncation_flag=flag)
    payloads, count = PAYLOADS[: len(result[0])], sum(score.version_lag for score in result[0])
    with open_engine("auto", thread_count=1) as engine:
        assert result == compute_steps(engine, payloads, version=1, max_stale_step_count=count)

    token_counts = [payload.token_count for payload in payloads]
    assert 0 < 3 * sum(token_counts[:count]) <= sum(token_counts) and len(payloads) < len(PAYLOADS)


def test_truncated_round_with_stale_steps_is_repeatable_on_any_number_of_threads():
    with open_engine("auto", thread_count=8) as engine:
        flag = np.ones(1, np.int64)
        result = compute_steps(engine, PAYLOADS, version=1, max_stale_step_count=45, truncation_flag=flag)
    payloads, count = PAYLOADS[: len(result[0])], sum(score.version_lag for score in result[0])
    with open_engine("auto", thread_count=1) as engine:
        assert result == compute_steps(engine, payloads, version=1, max_stale_step_count=count)

    assert 0 < count < len(payloads) < len(PAYLOADS)


@pytest.mark.parametrize("step_count", [1, 200])
def test_no_step_is_stale_once_the_new_version_is_packed(step_count):
    with open_engine() as engine:
        expected_result = compute_steps(engine, PAYLOADS[:step_count], version=1)

        assert (
            compute_steps(engine, PAYLOADS[:step_count], version=1, max_stale_step_count=30)
            == expected_result
        )


@pytest.mark.parametrize(
    "training", [TrainingSettings(), TrainingSettings(adapter_rank=12)], ids=["full", "adapters"]
)
def test_stale_float16_steps_keep_their_version_through_a_commit_and_in_verification(monkeypatch, training):
    payloads = PAYLOADS[:10] + FLOAT16_PAYLOADS + PAYLOADS[10:]
    with open_engine("auto", training=training) as engine:
        tiles = [bytes(engine.export_tile(index)) for index in range(len(engine.tiles))]
        updates = {index: engine.store.get_last_update(1, index) for index in range(len(tiles))}
        expected_result = compute_steps(engine, payloads, version=1, max_stale_step_count=30)
    with open_engine("auto", training=training) as engine:
        publish_microbatches = task_queue.publish_microbatches

        def commit_and_publish(*arguments):
            engine.store.commit_version(1)
            publish_microbatches(*arguments)

        with monkeypatch.context() as patches:
            patches.setattr(task_queue, "publish_microbatches", commit_and_publish)
            assert compute_steps(engine, payloads, version=1, max_stale_step_count=30) == expected_result
        engine.store.apply_deferred()
        assert not engine.store.has_deferred_versions  # The round has released its hold.

        repeat_update(engine, tiles, updates, payloads[0])
        assert score_batch(engine, payloads, stale_step_count=30) == expected_result

    assert sum(score.version_lag for score in expected_result[0]) > 20


def test_float16_step_is_not_stale_if_its_version_was_overwritten_before_the_round():
    with open_engine("auto") as engine:
        engine.store.commit_version(1)
        payloads = PAYLOADS[:10] + FLOAT16_PAYLOADS + PAYLOADS[10:]
        scores, _ = compute_steps(engine, payloads, max_stale_step_count=30)
        expected_scores, _ = compute_steps(engine, FLOAT16_PAYLOADS)

    assert 0 < sum(score.version_lag for score in scores) <= 10
    assert scores[10:30] == expected_scores
