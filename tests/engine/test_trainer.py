import asyncio
import threading
from contextlib import closing

import pytest

from splittune.engine.engine import Engine
from splittune.engine.interface import TileDelta
from splittune.engine.trainer import EngineTrainer
from tests.support.engines import ARCHITECTURES, PROGRESS, build_settings, generate_payloads, generate_weights

ARCHITECTURE = ARCHITECTURES["neox"]


@pytest.fixture
def trainer():
    with closing(EngineTrainer(Engine(build_settings(), generate_weights(ARCHITECTURE)))) as instance:
        yield instance


def test_round_equals_the_synchronous_round(trainer):
    payloads = generate_payloads(ARCHITECTURE, 20)

    async def run_round():
        reductions = {}

        def start_reduction(tile_index, gradient):
            reductions[tile_index] = asyncio.create_task(
                trainer.reduce_tile(0, tile_index, [gradient], PROGRESS)
            )

        scores = await trainer.compute_steps(0, payloads, start_reduction)
        assert len(reductions) == len(trainer.tile_sizes)
        await trainer.advance_tiles(
            {index: TileDelta(None, [await task]) for index, task in reductions.items()}
        )
        return scores, await trainer.compute_digest()

    with closing(Engine(build_settings(), generate_weights(ARCHITECTURE))) as engine:
        expected = engine.train_round(payloads, PROGRESS), engine.compute_digest()
    assert asyncio.run(run_round()) == expected


def test_write_waits_for_a_cancelled_read(trainer, monkeypatch):
    has_started, may_finish, observed_sums = threading.Event(), threading.Event(), []

    def sum_head_slowly(tile_index):
        has_started.set()
        may_finish.wait()
        observed_sums.append(float(abs(trainer.engine.weights["head.weight"][0]).sum()))

    monkeypatch.setattr(trainer.engine, "export_tile", sum_head_slowly)

    async def run_scenario():
        read = asyncio.create_task(trainer.export_tile(0))
        await asyncio.to_thread(has_started.wait)
        read.cancel()
        delta = TileDelta(bytes(4 * trainer.tile_sizes[0]), [])
        write = asyncio.create_task(trainer.advance_tiles({0: delta}))
        await asyncio.wait([write], timeout=0.2)
        may_finish.set()
        await trainer.export_tile(0)

    asyncio.run(run_scenario())
    assert observed_sums[0] > 0
    assert observed_sums[1] == 0


def test_cancelled_computation_emits_nothing_further_and_does_not_affect_the_next(trainer):
    payloads, emitted_indexes = generate_payloads(ARCHITECTURE, 60), []

    async def run_scenario():
        expected = await trainer.compute_steps(0, payloads[:9], lambda *_: None)
        task = asyncio.create_task(
            trainer.compute_steps(0, payloads, lambda index, _: emitted_indexes.append(index))
        )
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        emitted_indexes.clear()
        assert await trainer.compute_steps(0, payloads[:9], lambda *_: None) == expected
        await trainer.advance_tiles({})

    asyncio.run(run_scenario())
    assert emitted_indexes == []
