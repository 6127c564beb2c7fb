import asyncio
import contextlib
import threading
from types import SimpleNamespace

import numpy as np

from splittune.engine.trainer import EngineTrainer, load_engine
from splittune.job.settings import JobDirectory
from splittune.replication.state.ledger import Ledger
from splittune.server.reads import PoolReader
from tests.support.jobs import copy_tiny_job


def test_copy_of_the_weights_releases_the_replica_lock_and_excludes_later_writes(tmp_path, monkeypatch):
    copy_tiny_job(tmp_path / "job")
    engine = load_engine(JobDirectory(tmp_path / "job"), thread_count=1)
    expected_weights, copy_weights, may_copy = engine.copy_weights(), engine.copy_weights, threading.Event()
    monkeypatch.setattr(
        engine, "copy_weights", lambda **options: may_copy.wait(30) and copy_weights(**options)
    )

    async def read_during_write(trainer):
        is_released = asyncio.Event()

        @contextlib.asynccontextmanager
        async def hold_version():
            yield 0
            is_released.set()

        member = SimpleNamespace(
            ledger=Ledger("job", 1), hold_version=hold_version, wait_until_current=lambda: asyncio.sleep(0, 0)
        )
        read = asyncio.create_task(PoolReader("job", member, trainer).read_weights())
        await is_released.wait()
        write = asyncio.create_task(trainer.import_tile(0, bytes(4 * trainer.tile_sizes[0])))
        assert not (await asyncio.wait([read, write], timeout=0.1))[0]
        may_copy.set()
        await write
        return (await read).weights

    with contextlib.closing(EngineTrainer(engine)) as trainer:
        weights = asyncio.run(read_during_write(trainer))
    assert all(np.array_equal(weights[name], expected) for name, expected in expected_weights.items())
    assert not all(np.array_equal(weights[name], engine.weights[name]) for name in weights)
