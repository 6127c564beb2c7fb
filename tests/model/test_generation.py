import numpy as np
import pytest

from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import NumpyOperations
from splittune.model import generation
from splittune.model.weight_arrays import load_base_arrays
from tests.support.jobs import copy_tiny_job


@pytest.fixture
def job(tmp_path):
    return copy_tiny_job(tmp_path)


def test_cached_decoding_gives_the_logits_of_whole_notes(job, monkeypatch):
    settings, weights, logits = job.load_settings(), load_base_arrays(job), []
    monkeypatch.setattr(
        generation, "run_back", lambda *arguments: logits.append(run_back(*arguments)) or logits[-1]
    )

    notes = generation.sample_notes(settings, weights, 40, seed=1)

    lengths = [len(note) - 1 for note in notes]
    assert len(set(lengths)) > 2
    for index, note in enumerate(notes):
        operations = NumpyOperations(settings.architecture, weights, [lengths[index]])
        expected = run_back(operations, operations.embed_tokens(note[:-1]), 0)
        rows = [sum(length > position for length in lengths[:index]) for position in range(lengths[index])]
        np.testing.assert_allclose(
            [logits[position][row] for position, row in enumerate(rows)], expected, atol=1e-4
        )


def test_steps_depend_only_on_the_seed(job):
    settings, weights = job.load_settings(), load_base_arrays(job)

    first, repeated, other = (generation.generate_steps(settings, weights, seed) for seed in (1, 1, 2))

    assert first == repeated != other
    assert max(step.token_count for step in first) <= settings.device.max_step_tokens
