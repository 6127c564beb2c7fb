import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np

from splittune.engine.interface import TileDelta
from splittune.engine.trainer import EngineTrainer, load_engine
from splittune.protocol.messages import WeightKind
from splittune.replication.state.ledger import Ledger
from splittune.server.reads import PoolReader
from tests.support.jobs import copy_tiny_job


def test_read_of_the_weights_releases_the_replica_lock_and_excludes_later_writes(tmp_path):
    engine = load_engine(copy_tiny_job(tmp_path / "job"), thread_count=1)
    expected_weights = engine.copy_weights()

    async def read_during_write(trainer):
        lock = asyncio.Lock()
        member = SimpleNamespace(
            lineage_id="pool",
            ledger=Ledger("job", 1),
            hold_version=lambda: lock,
            wait_until_current=lambda: asyncio.sleep(0, 0),
        )
        async with PoolReader("job", member, trainer).hold_latest() as (_, held):
            assert not lock.locked()
            delta = TileDelta(bytes(4 * trainer.tile_sizes[0]), [])
            write = asyncio.create_task(trainer.advance_tiles({0: delta}))
            await asyncio.wait([write], timeout=0.1)
            weights = held.copy_weights(WeightKind.LIVE)
        await write
        return weights

    with contextlib.closing(EngineTrainer(engine)) as trainer:
        weights = asyncio.run(read_during_write(trainer))
    assert all(np.array_equal(weights[name], expected) for name, expected in expected_weights.items())
    assert not all(np.array_equal(weights[name], engine.weights[name]) for name in weights)
