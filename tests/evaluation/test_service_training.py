from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from splittune.device.replay.front import replay_front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.evaluation import service_training
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory
from splittune.model.scoring import evaluate_job
from tests.support.jobs import copy_tiny_job

DEVICE_TEXTS = [PickNoteGenerator().generate_notes(index, 10) for index in range(6)]


def train_service(job: JobDirectory) -> ServiceTraining:
    settings = job.load_settings()
    with closing(ServiceTraining(job, settings, DEVICE_TEXTS, round_step_count=6, seed=0)) as training:
        training.train_until(settings.training.token_budget)
    return training


def test_cached_and_uncached_fronts_equal_their_replay(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(service_training, "_FRONT_CACHE_BYTES", 1)  # Only device 0 is cached.
    job = copy_tiny_job(tmp_path, training={"token_budget": 1500, "min_round_count": 1})

    training = train_service(job)

    for index, steps in enumerate(training.acked_steps):
        weights = training.get_device_weights(index)
        assert len(steps) > 1
        for name, expected in replay_front(job.bundle_directory, steps).weights.items():
            assert np.array_equal(weights[name], expected)


def test_rounds_are_limited_when_the_budget_is_small(tmp_path: Path) -> None:
    training = train_service(copy_tiny_job(tmp_path, training={"token_budget": 1500, "min_round_count": 15}))

    assert training.totals.update_count >= 10
    assert training.size_limited_round_count >= 9


def test_training_ends_when_every_device_reaches_its_pass_limit(tmp_path: Path) -> None:
    job = copy_tiny_job(tmp_path, training={"token_budget": 10**6}, device={"max_passes_per_note": 2})
    corpus_token_count = evaluate_job(job, [text for texts in DEVICE_TEXTS for text in texts]).token_count

    assert train_service(job).token_count == 2 * corpus_token_count
