import asyncio
import weakref
from contextlib import closing

import numpy as np
import pytest

from splittune.engine.codecs import build_update
from splittune.engine.engine import Engine
from splittune.engine.interface import TileDelta
from splittune.engine.trainer import EngineTrainer
from splittune.engine.weight_store import MAX_DEFERRED_VERSION_COUNT
from splittune.job.training_settings import TensorEncoding
from splittune.protocol.messages import WeightKind
from tests.support.engines import (
    ARCHITECTURES,
    build_settings,
    encode_values,
    generate_payloads,
    generate_weights,
)

ARCHITECTURE = ARCHITECTURES["neox"]
PAYLOADS = generate_payloads(ARCHITECTURE, 2)


@pytest.fixture
def trainers():
    """A trainer under test, and one that never holds a version."""
    first, second = (
        EngineTrainer(Engine(build_settings(), generate_weights(ARCHITECTURE))) for _ in range(2)
    )
    with closing(first), closing(second):
        yield first, second


def stage_version(trainers, version, seed=0):
    """Leave some tiles unchanged, so that only the others have an average."""
    rng = np.random.default_rng([version, seed])
    for index, tile in enumerate(trainers[0].engine.tiles):
        matrix = encode_values(rng.normal(0, 0.01, tile.shape).astype(np.float32), TensorEncoding.INT8)
        update = build_update(matrix, 0.3, decay_fraction=0.1 * (version % 2), state=rng.bytes(4))
        for trainer in trainers:
            trainer.stage_update(version, index, update if (index + version) % 3 else b"")


async def commit_version(trainers, version):
    stage_version(trainers, version)
    for trainer in trainers:
        await trainer.commit_version(version)


async def describe_trainer(trainer, version):
    tiles = [bytes(await trainer.export_tile(index)) for index in range(len(trainer.tile_sizes))]
    scores = await trainer.compute_steps(version, PAYLOADS, lambda *_: None)
    return tiles, scores, await trainer.compute_digest()


def describe_held(held, tile_count):
    weights = [
        {name: array.tobytes() for name, array in held.get_weights(kind).items()} for kind in WeightKind
    ]
    return weights, [bytes(held.export_tile(index)) for index in range(tile_count)]


async def describe_committed(trainer):
    async with trainer.hold_version() as held:
        return describe_held(held, len(trainer.tile_sizes))


@pytest.mark.parametrize("held_version", [0, 1, 2])
def test_commits_continue_beside_a_held_version_and_give_the_same_bits(trainers, held_version):
    trainer, reference = trainers

    async def run_scenario():
        for version in range(1, held_version + 1):
            await commit_version(trainers, version)
        expected = await describe_committed(reference)
        async with trainer.hold_version() as held:
            for version in range(held_version + 1, held_version + 1 + MAX_DEFERRED_VERSION_COUNT):
                stage_version([trainer], version, seed=1)  # An aborted attempt.
                await trainer.compute_steps(version, PAYLOADS, lambda *_: None)
                await trainer.discard_staged(version - 1)
                await commit_version(trainers, version)
                assert await describe_trainer(trainer, version) == await describe_trainer(reference, version)
                assert await describe_committed(trainer) == await describe_committed(reference)
                assert describe_held(held, len(trainer.tile_sizes)) == expected
        assert await describe_trainer(trainer, version) == await describe_trainer(reference, version)
        assert not trainer.engine.store.has_deferred_versions
        with pytest.raises(ValueError, match="no longer held"):
            held.export_tile(0)

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_commit", [True, False], ids=["commit", "catch-up"])
def test_write_that_cannot_be_deferred_waits_for_the_held_version(trainers, is_commit):
    trainer, reference = trainers
    version = MAX_DEFERRED_VERSION_COUNT + 1

    async def write_state():
        if is_commit:
            return await commit_version(trainers, version)
        for target in trainers:
            await target.advance_tiles({0: TileDelta(bytes(4 * target.tile_sizes[0]), [])})
            await target.discard_staged(version)

    async def run_scenario():
        expected = await describe_committed(reference)
        async with trainer.hold_version() as held:
            for deferred_version in range(1, version):
                await commit_version(trainers, deferred_version)
            write = asyncio.create_task(write_state())
            assert not (await asyncio.wait([write], timeout=0.1))[0]
            assert describe_held(held, len(trainer.tile_sizes)) == expected
        await write
        assert await describe_trainer(trainer, version) == await describe_trainer(reference, version)

    asyncio.run(run_scenario())


def test_deferred_updates_and_consumed_tiles_keep_no_optimizer_state(trainers):
    trainer, references = trainers[0], []

    async def commit_tracked_version(version):
        for index, tile in enumerate(trainer.engine.tiles):
            matrix = encode_values(np.ones(tile.shape, np.float32), TensorEncoding.INT8)
            update = np.frombuffer(build_update(matrix, 0.3, state=b"abcd"), np.uint8)
            references.append(weakref.ref(update))
            trainer.stage_update(version, index, update.data)
        await trainer.commit_version(version)

    def count_live_versions():
        return sum(reference() is not None for reference in references) / len(trainer.tile_sizes)

    async def run_scenario():
        await commit_tracked_version(1)
        async with trainer.hold_version() as held:
            for version in range(2, 2 + MAX_DEFERRED_VERSION_COUNT):
                await commit_tracked_version(version)
            assert count_live_versions() == 2  # The held one and the last one.
            assert len(list(held.consume_tiles())) == len(trainer.tile_sizes)
            assert count_live_versions() == 1

    asyncio.run(run_scenario())
