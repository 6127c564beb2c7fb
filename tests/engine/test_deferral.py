"""Minus passes that follow the gradients."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from splittune.engine import scheduler
from splittune.engine.interface import NonFiniteStepsError, StepFeed
from splittune.engine.kernels.program import task_queue
from splittune.engine.scheduler import RoundControl
from splittune.protocol.messages import Encoding
from tests.engine.test_stale_steps import PAYLOADS, compute_steps
from tests.engine.test_stale_steps import open_engine as open_staged_engine
from tests.support.engines import ARCHITECTURES, corrupt_payload, generate_payloads, open_engine


def compute_deferred(engine, payloads, deferred_fraction=1.0, **options):
    control, gradients = RoundControl(deferred_fraction=deferred_fraction, **options), {}
    scores = engine.compute_steps(payloads, gradients.__setitem__, control)
    assert control.nanoseconds[task_queue.DEFERRED_STAGES] > 0
    return scores, {index: bytes(gradient) for index, gradient in gradients.items()}


@pytest.mark.parametrize("deferred_fraction", [0.4, 1.0])
@pytest.mark.parametrize("family", ARCHITECTURES)
def test_deferral_changes_no_bit(family, deferred_fraction):
    architecture = ARCHITECTURES[family]
    payloads = generate_payloads(architecture, 60, max_note_length=40)
    payloads[5:5] = generate_payloads(architecture, 5, seed=1, encoding=Encoding.FLOAT16)
    with open_engine(family, thread_count=3) as engine:
        assert compute_deferred(engine, payloads, deferred_fraction) == compute_steps(engine, payloads)


def test_fed_round_with_stale_steps_and_a_truncation_keeps_its_bits():
    feed, options = StepFeed(is_closed=False), {"version": 1, "max_stale_step_count": 20}
    with open_staged_engine("auto") as engine, ThreadPoolExecutor(1) as executor:
        control_options = options | {"feed": feed, "truncation_flag": np.ones(1, np.int64)}
        result = executor.submit(compute_deferred, engine, PAYLOADS[:60], **control_options)
        feed.add_steps(PAYLOADS[60:])
        feed.close()
        scores, gradients = result.result()
    assert scores[0].version_lag and not scores[-1].version_lag
    with open_staged_engine("auto") as engine:
        assert (scores, gradients) == compute_steps(engine, PAYLOADS[: len(scores)], **options)


def test_next_version_is_not_packed_under_deferred_passes():
    with open_staged_engine("auto", thread_count=4) as engine, ThreadPoolExecutor(1) as executor:
        expected_results = [compute_steps(engine, PAYLOADS, version=version) for version in (0, 1)]
        for _ in range(10):
            has_started = threading.Event()
            options = {"version": 0, "report_dropped_steps": lambda _, event=has_started: event.set()}
            earlier_result = executor.submit(compute_deferred, engine, PAYLOADS, **options)
            has_started.wait()
            later_result = compute_deferred(engine, PAYLOADS, version=1)
            assert [earlier_result.result(), later_result] == expected_results


def test_microbatches_beyond_the_memory_are_not_deferred(monkeypatch):
    monkeypatch.setattr(scheduler, "MIN_DEFERRED_TOKEN_COUNT", 1)
    monkeypatch.setattr(scheduler, "DEFERRED_MEMORY_FRACTION", 0.001)
    with open_engine() as engine:
        token_count = sum(payload.token_count for payload in PAYLOADS)
        assert (
            engine._scheduler._deferred_bytes < token_count * engine._scheduler._trace.deferred_bytes_per_row
        )
        assert compute_deferred(engine, PAYLOADS) == compute_steps(engine, PAYLOADS)


def test_non_finite_minus_pass_fails_its_round_after_the_gradients():
    payloads = generate_payloads(ARCHITECTURES["neox"], 20, encoding=Encoding.FLOAT16)
    payloads[7] = corrupt_payload(payloads[7], pass_index=1)
    with open_engine() as engine, pytest.raises(NonFiniteStepsError) as error:
        compute_deferred(engine, payloads)
    assert error.value.step_indexes == [7]
