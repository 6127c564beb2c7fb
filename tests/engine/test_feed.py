"""Steps that arrive while a round runs must give the bits of a round that had them from its start."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from splittune.engine.interface import NonFiniteStepsError, StepFeed
from splittune.engine.kernels.program import task_graph
from tests.engine.test_stale_steps import ARCHITECTURE, compute_steps, open_engine
from tests.support.engines import corrupt_payload, generate_payloads

PAYLOADS = generate_payloads(ARCHITECTURE, 200, max_note_length=60)


def count_tokens(payloads):
    return sum(payload.token_count for payload in payloads)


def wait_until_computed(feed, payloads):
    deadline = time.monotonic() + 120
    while feed.computed_token_count < count_tokens(payloads):
        assert time.monotonic() < deadline
        time.sleep(0.002)


def feed_steps(engine, payloads, stops, stale_count=0, waits=True, **options):
    """Feed the batches that end at stops. The first stale_count steps may be stale."""
    feed = StepFeed(is_closed=False, is_stale_count_final=stale_count < stops[0])
    with ThreadPoolExecutor(1) as executor:
        first_stale_count = min(stale_count, stops[0])
        call = executor.submit(
            compute_steps,
            engine,
            payloads[: stops[0]],
            feed=feed,
            max_stale_step_count=first_stale_count,
            **options,
        )
        try:
            for start, stop in zip(stops, [*stops[1:], len(payloads)], strict=True):
                if waits:
                    wait_until_computed(feed, payloads[:start])
                feed.add_steps(payloads[start:stop], max(0, min(stop, stale_count) - start))
            assert not call.done()
        finally:
            feed.close()
        return call.result()


@pytest.mark.parametrize("precision", ["float32", "auto"])
def test_batches_change_no_bit(precision):
    rng = random.Random(0)
    with open_engine(precision) as engine:
        for step_count in (3, 40, 200, 200):
            payloads = PAYLOADS[:step_count]
            stops = sorted(rng.sample(range(1, step_count), min(step_count - 1, 9)))
            expected_result = compute_steps(engine, payloads, version=1)
            for waits in (True, False):
                assert feed_steps(engine, payloads, stops, waits=waits, version=1) == expected_result

    assert len(task_graph.run_tasks.signatures) == 1  # Another would compile during a round.


def test_passes_run_before_the_feed_is_closed():
    feed, is_final = StepFeed(is_closed=False), threading.Event()
    with open_engine() as engine, ThreadPoolExecutor(1) as executor:
        call = executor.submit(
            compute_steps,
            engine,
            PAYLOADS,
            feed=feed,
            version=2,
            report_dropped_steps=lambda _: is_final.set(),
        )
        try:
            while not feed.computed_token_count:
                time.sleep(0.002)
            assert feed.computed_token_count < 400  # The last microbatch. The others wait for their weights.
        finally:
            for index in range(len(engine.tiles)):
                engine.store.stage_update(2, index, b"")
        try:
            wait_until_computed(feed, PAYLOADS)
            assert not is_final.is_set()
        finally:
            feed.close()

        assert len(call.result()[0]) == len(PAYLOADS) and is_final.is_set()


@pytest.mark.parametrize(("step_count", "is_truncated"), [(200, False), (200, True), (90, False)])
def test_fed_stale_steps_stay_below_a_third_and_are_repeatable(step_count, is_truncated):
    options = {"version": 1, "truncation_flag": np.array([int(is_truncated)])}
    with open_engine("auto") as engine:
        result = feed_steps(engine, PAYLOADS[:step_count], [10, 45, 55, 70], stale_count=50, **options)
    payloads, count = PAYLOADS[: len(result[0])], sum(score.version_lag for score in result[0])
    with open_engine("auto", thread_count=1) as engine:
        assert result == compute_steps(engine, payloads, version=1, max_stale_step_count=count)

    assert 3 * count_tokens(payloads[:count]) <= count_tokens(payloads) and count <= 50
    assert count > 30 or step_count < 150


def test_steps_may_be_stale_although_their_batch_is_too_small_to_start():
    with open_engine() as engine:
        scores, _ = feed_steps(engine, PAYLOADS, [10, 12], stale_count=9, version=1)

    assert count_tokens(PAYLOADS[:12]) < engine.fed_token_counts.start
    assert 0 < sum(score.version_lag for score in scores) <= 9


def test_non_finite_step_of_a_later_batch_is_found():
    payloads = [corrupt_payload(step) if index == 140 else step for index, step in enumerate(PAYLOADS)]
    with open_engine() as engine, pytest.raises(NonFiniteStepsError) as error:
        feed_steps(engine, payloads, [100], version=1)

    assert error.value.step_indexes == [140]
