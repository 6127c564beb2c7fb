import asyncio

from splittune.engine.trainer import EngineTrainer, load_engine
from splittune.job.settings import JobDirectory
from splittune.server.admission.load import CapacityEstimator
from splittune.server.warm_up import warm_up_trainer
from tests.support.jobs import copy_tiny_job


def test_warm_up_measures_the_speed_and_leaves_the_weights_unchanged(tmp_path):
    copy_tiny_job(tmp_path / "job")
    job = JobDirectory(tmp_path / "job")
    settings = job.load_settings()
    capacity = CapacityEstimator(settings.pool.target_round_seconds, settings.device.mean_step_tokens)
    trainer = EngineTrainer(load_engine(job, thread_count=1))
    try:
        digest = trainer.engine.compute_digest()
        asyncio.run(warm_up_trainer(trainer, settings, capacity))
        assert trainer.engine.compute_digest() == digest
    finally:
        trainer.close()
    assert capacity.tokens_per_second > 0
