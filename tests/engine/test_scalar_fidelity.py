import dataclasses

import numpy as np
import pytest

from benchmarks.engine.scalar_fidelity import StepSample
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.engine.engine_settings import EngineSettings
from splittune.model.job_weights import load_base_weights
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.protocol.messages import Encoding


def test_default_scalars_correlate_with_the_true_derivative_on_the_reference_model(tmp_path):
    texts = PickNoteGenerator().sample_notes()
    options = PrepareOptions(model="EleutherAI/pythia-70m", vocabulary_size=4096, texts=texts)
    job = prepare_job(options, tmp_path / "job")
    settings, weights = EngineSettings.from_job(job.load_settings(), thread_count=2), load_base_weights(job)
    # One of these steps crosses a jump of the loss, which lowers the correlation to 0.74 at epsilon=1e-3.
    sample = StepSample(
        job, texts[::2], step_count=400, encoding=job.load_settings().pool.get_upload_encoding()
    )

    scalars, derivatives = (
        sample.compute_scalars(settings, weights),
        sample.compute_derivatives(settings, weights),
    )

    assert np.corrcoef(scalars, derivatives)[0, 1] >= 0.9
    assert 0.8 < np.std(scalars) / np.std(derivatives) < 1.2
    # With int8 uploads or forward products, the errors of ill-conditioned steps exceed the first bound.
    precise_settings = dataclasses.replace(settings, precision="float32")
    expected = StepSample(job, texts[::2], step_count=400).compute_scalars(precise_settings, weights)
    errors = np.abs(np.subtract(scalars, expected)) / np.std(expected)
    assert errors.max() < 0.25
    assert np.median(errors) < 0.005


@pytest.fixture(scope="module")
def int8_job(tmp_path_factory):
    texts = PickNoteGenerator().sample_notes()
    overrides = {"pool": {"uses_int8_passes": True, "uses_sampled_gradients": True}}
    options = PrepareOptions(
        model="EleutherAI/pythia-70m", vocabulary_size=4096, texts=texts, overrides=overrides
    )
    return prepare_job(options, tmp_path_factory.mktemp("int8") / "job")


def test_scalars_of_int8_passes_correlate_with_the_true_derivative_on_the_reference_model(int8_job):
    job, texts = int8_job, PickNoteGenerator().sample_notes()
    settings, weights = EngineSettings.from_job(job.load_settings(), thread_count=2), load_base_weights(job)
    sample = StepSample(job, texts[::2], step_count=400, encoding=Encoding.FLOAT16)

    scalars = sample.compute_scalars(settings, weights)
    derivatives = sample.compute_derivatives(settings, weights)

    assert settings.uses_int8_passes and settings.uses_sampled_gradients
    assert np.corrcoef(scalars, derivatives)[0, 1] >= 0.9
    assert 0.8 < np.std(scalars) / np.std(derivatives) < 1.2
    # With int8 queries and keys in the plus pass, the median error is twice as large.
    expected = sample.compute_scalars(dataclasses.replace(settings, precision="float32"), weights)
    assert np.median(np.abs(np.subtract(scalars, expected))) < 0.055 * np.std(expected)


# Not strict, because the errors depend on the CPU type.
@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="Rounding changes ill-conditioned steps (journal/0943)."
)
def test_no_scalar_of_int8_passes_has_a_large_error(int8_job):
    texts, weights = PickNoteGenerator().sample_notes()[::2], load_base_weights(int8_job)
    settings = EngineSettings.from_job(int8_job.load_settings(), thread_count=2)

    scalars, expected = (
        StepSample(int8_job, texts, step_count=400, encoding=encoding).compute_scalars(
            dataclasses.replace(settings, precision=precision), weights
        )
        for encoding, precision in ((Encoding.INT8, "auto"), (Encoding.FLOAT16, "float32"))
    )

    assert np.abs(np.subtract(scalars, expected)).max() / np.std(expected) < 0.25
