"""Rounds on staged versions must give the bits of consecutive rounds, in any order of events."""

import asyncio
import ctypes
import random
import time
from collections import Counter
from contextlib import closing
from dataclasses import dataclass

import msgspec
import numpy as np
import pytest

from splittune.engine.engine import Engine
from splittune.engine.interface import ComputeReport, NonFiniteStepsError
from splittune.engine.kernels.codegen.synchronization import MUTEX_BYTES
from splittune.engine.kernels.program import tracing
from splittune.engine.kernels.program.task_queue import GRADIENTS, STAGES
from splittune.engine.optimizer import TileKind
from splittune.engine.schedule import compute_decay_fraction
from splittune.engine.trainer import EngineTrainer
from tests.support.engines import (
    ARCHITECTURES,
    PROGRESS,
    build_settings,
    corrupt_payload,
    generate_payloads,
    generate_weights,
)

ARCHITECTURE = ARCHITECTURES["neox"]
PAYLOADS = generate_payloads(ARCHITECTURE, 24)
VERSION_COUNT = 7  # More than can be staged at once.


@dataclass
class Round:
    digest: bytes
    result: tuple
    updates: list


@pytest.fixture(autouse=True, scope="module")
def use_small_stages():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(tracing, "_FORWARD_STAGE_WEIGHT_COUNT", 1)
        yield


def open_trainer(thread_count=3, **overrides):
    engine = Engine(build_settings(thread_count=thread_count, **overrides), generate_weights(ARCHITECTURE))
    return closing(EngineTrainer(engine))


@pytest.fixture
def trainer():
    with open_trainer() as instance:
        yield instance


@pytest.fixture(scope="module")
def rounds(use_small_stages):
    """The consecutive rounds on each version, with the updates that lead to the next."""
    results = []
    with open_trainer(thread_count=1) as trainer:
        engine = trainer.engine
        for version in range(VERSION_COUNT):
            # Every second round crosses a multiple of the decay's interval.
            progress = msgspec.structs.replace(PROGRESS, trained_token_count=10**10 - version % 2)
            assert bool(compute_decay_fraction(progress, engine.settings.training)) == version % 2
            gradients = {}
            scores = engine.compute_steps(PAYLOADS, gradients.__setitem__)
            updates = [engine.reduce_tile(0, i, [gradients[i]], progress) for i in sorted(gradients)]
            results.append(Round(engine.compute_digest(), (scores, gradients), updates))
            engine.apply_updates(dict(enumerate(updates)))
    assert results[0].result[0] != results[1].result[0]
    return results


async def compute_round(trainer, version, payloads=PAYLOADS, report=None):
    gradients = {}
    return await trainer.compute_steps(version, payloads, gradients.__setitem__, report), gradients


def stage_version(trainer, version, updates):
    for index, update in enumerate(updates):
        trainer.stage_update(version, index, update)


def run_scenario(coroutine):
    return asyncio.run(asyncio.wait_for(coroutine, 120))


@pytest.mark.parametrize("seed", range(4))
def test_overlapping_rounds_equal_consecutive_rounds(trainer, rounds, seed):
    rng = random.Random(seed)

    async def run_rounds():
        current = asyncio.create_task(compute_round(trainer, 0))
        for version in range(1, VERSION_COUNT):
            previous, current = current, asyncio.create_task(compute_round(trainer, version))
            updates = list(enumerate(rounds[version - 1].updates))
            for index, update in rng.sample(updates, len(updates)):
                await asyncio.sleep(rng.choice([0, 0, 0.002]))
                trainer.stage_update(version, index, update)
            assert await previous == rounds[version - 1].result
            assert await trainer.compute_digest() == rounds[version - 1].digest
            await trainer.commit_version(version)
        assert await current == rounds[-1].result

    run_scenario(run_rounds())


def test_optimizer_state_may_be_filled_in_after_a_round_has_read_its_update(trainer, rounds):
    updates = rounds[0].updates
    offsets = list(map(trainer.get_state_offset, updates))
    assert all(0 < offset < len(update) for offset, update in zip(offsets, updates, strict=True))
    buffers = [
        memoryview(bytearray(update[:offset].ljust(len(update), b"\xff")))
        for offset, update in zip(offsets, updates, strict=True)
    ]

    async def run_round():
        stage_version(trainer, 1, buffers)
        assert await compute_round(trainer, 1) == rounds[1].result
        for buffer, update in zip(buffers, updates, strict=True):
            buffer[:] = update
        await trainer.commit_version(1)
        assert await trainer.compute_digest() == rounds[1].digest

    run_scenario(run_round())


@pytest.mark.parametrize("seed", range(4))
def test_only_the_last_staged_tile_of_each_matrix_wakes_the_threads(trainer, seed):
    tiles = trainer.engine.tiles
    event_count = ctypes.c_int64.from_address(trainer.engine.store.events.address + 2 * MUTEX_BYTES)
    missing_counts = Counter(tile.matrix_name for tile in tiles)
    assert max(missing_counts.values()) > 1

    for index in random.Random(seed).sample(range(len(tiles)), len(tiles)):
        previous_count = event_count.value
        trainer.stage_update(1, index, b"")
        missing_counts[tiles[index].matrix_name] -= 1

        assert event_count.value - previous_count == (missing_counts[tiles[index].matrix_name] == 0)


@pytest.mark.parametrize("max_activation_bytes", [1 << 20, 1 << 24, 1 << 26, 1 << 32])
def test_concurrent_rounds_do_not_share_live_activations(max_activation_bytes):
    """The limits give several chunks, no private microbatch, some, and only private ones."""
    batches = [generate_payloads(ARCHITECTURE, count) for count in (90, 31, 60, 75)]

    async def run_rounds():
        expected = [await compute_round(trainer, 0, batch) for batch in batches]
        for _ in range(5):
            assert await asyncio.gather(*(compute_round(trainer, 0, batch) for batch in batches)) == expected

    with open_trainer(max_activation_bytes=max_activation_bytes) as trainer:
        run_scenario(run_rounds())


def test_version_two_ahead_is_computed_and_discarded_without_trace(trainer, rounds):
    async def run_rounds():
        stage_version(trainer, 2, rounds[1].updates)
        stage_version(trainer, 1, rounds[0].updates)
        assert await compute_round(trainer, 2) == rounds[2].result
        assert await trainer.compute_digest() == rounds[0].digest
        await trainer.discard_staged(0)
        stage_version(trainer, 1, [b""] * len(trainer.tile_sizes))
        stage_version(trainer, 2, rounds[0].updates)
        assert await compute_round(trainer, 2) == rounds[1].result
        assert await compute_round(trainer, 0) == rounds[0].result

    run_scenario(run_rounds())


def test_blocks_run_before_the_head_is_staged_and_waiting_threads_sleep(trainer, rounds):
    tiles, report = trainer.engine.tiles, ComputeReport()

    async def run_round():
        for index, tile in enumerate(tiles):
            if tile.kind is not TileKind.HEAD:
                trainer.stage_update(1, index, rounds[0].updates[index])
        task = asyncio.create_task(compute_round(trainer, 1, PAYLOADS * 20, report))
        cpu_seconds = 1
        while cpu_seconds > 0.025:  # Threads that poll would reach the scenario's timeout.
            start_seconds = time.process_time()
            await asyncio.sleep(0.5)
            cpu_seconds = time.process_time() - start_seconds
        assert not task.done() and not report.is_step_count_final.is_set()
        task.cancel()
        await asyncio.wait([task])

    observed_controls = []
    compute_steps = trainer.engine.compute_steps
    trainer.engine.compute_steps = lambda *arguments: (
        observed_controls.append(arguments[2]) or compute_steps(*arguments)
    )
    run_scenario(run_round())
    trainer.close()
    assert observed_controls[0].nanoseconds[STAGES] > 0 == observed_controls[0].nanoseconds[GRADIENTS]


def test_report_separates_work_from_waiting(trainer, rounds):
    report = ComputeReport()

    async def run_round():
        task = asyncio.create_task(compute_round(trainer, 1, report=report))
        await asyncio.sleep(1)
        start_time = time.monotonic()
        stage_version(trainer, 1, rounds[0].updates)
        await task
        return time.monotonic() - start_time

    assert run_scenario(run_round()) - report.busy_seconds > 0
    assert report.busy_seconds > 0 and report.wait_seconds > 0.5 and report.is_step_count_final.is_set()


def test_gradients_leave_in_the_order_of_the_forward_pass():
    with open_trainer(thread_count=1) as trainer:
        _, gradients = run_scenario(compute_round(trainer, 0))
        names = list(dict.fromkeys(trainer.engine.tiles[index].matrix_name for index in gradients))
    shapes = ARCHITECTURE.get_back_shapes(trainer.engine.settings.cut_layer)
    assert names == ["vectors", *(name for name, shape in shapes.items() if len(shape) == 2)]


def test_non_finite_step_is_found_while_the_next_round_waits(trainer, rounds):
    payloads = list(PAYLOADS)
    payloads[5] = corrupt_payload(payloads[5], np.inf)

    async def run_rounds():
        for index, update in list(enumerate(rounds[0].updates))[1:]:
            trainer.stage_update(1, index, update)
        later = asyncio.create_task(compute_round(trainer, 1))
        await asyncio.sleep(0.1)
        with pytest.raises(NonFiniteStepsError) as error:
            await compute_round(trainer, 0, payloads)
        assert error.value.step_indexes == [5]
        assert await compute_round(trainer, 0) == rounds[0].result
        trainer.stage_update(1, 0, rounds[0].updates[0])
        assert await later == rounds[1].result

    run_scenario(run_rounds())


def test_calls_out_of_order_fail_instead_of_using_other_weights(trainer, rounds):
    async def run_rounds():
        trainer.stage_update(1, 0, rounds[0].updates[0])
        with pytest.raises(AssertionError, match="already staged"):
            trainer.stage_update(1, 0, b"")
        with pytest.raises(AssertionError, match="cannot stage"):
            trainer.stage_update(5, 0, b"")
        with pytest.raises(AssertionError, match="cannot commit"):
            await trainer.commit_version(1)
        await trainer.discard_staged(0)
        stage_version(trainer, 1, rounds[0].updates)
        await trainer.commit_version(1)
        with pytest.raises(AssertionError, match="precedes the committed"):
            await compute_round(trainer, 0)
        assert await compute_round(trainer, 1) == rounds[1].result

    run_scenario(run_rounds())
