"""Leading steps that are computed at the previous version."""

from contextlib import closing

import numpy as np
import pytest

from splittune.engine.engine import Engine
from splittune.engine.interface import RoundProgress
from splittune.engine.scheduler import RoundControl
from tests.support.engines import ARCHITECTURES, build_settings, generate_payloads, generate_weights

ARCHITECTURE = ARCHITECTURES["neox"]
PAYLOADS = generate_payloads(ARCHITECTURE, 200, max_note_length=60)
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
