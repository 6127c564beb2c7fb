import asyncio
from contextlib import closing

import pytest

from splittune.common.concurrency import ChangeSignal
from splittune.engine.engine import Engine
from splittune.engine.trainer import EngineTrainer
from splittune.replication.rounds.commit import StateDigestError
from splittune.replication.rounds.non_finite_steps import rehash_tiles
from splittune.replication.state.ledger import Ledger
from splittune.replication.state.replica import Replica
from tests.support.engines import ARCHITECTURES, PROGRESS, build_settings, generate_payloads, generate_weights


@pytest.mark.parametrize("round_count", [0, 2])
def test_rehashing_detects_only_a_weight_that_changed_after_its_last_write(round_count):
    architecture = ARCHITECTURES["neox"]

    async def change_weight(trainer):
        replica = Replica(trainer, Ledger("job", 1), ChangeSignal())
        await rehash_tiles(replica, 0)
        digest, weights = await replica.compute_digest(), next(iter(trainer.engine.weights.values()))
        weights[(0,) * weights.ndim] = 1e38
        assert await replica.compute_digest() == digest
        with pytest.raises(StateDigestError):
            await rehash_tiles(replica, 0)

    with closing(EngineTrainer(Engine(build_settings(), generate_weights(architecture)))) as trainer:
        for _ in range(round_count):
            trainer.engine.train_round(generate_payloads(architecture, 4), PROGRESS)
        asyncio.run(change_weight(trainer))
