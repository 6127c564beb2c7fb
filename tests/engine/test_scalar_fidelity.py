import dataclasses

import numpy as np

from benchmarks.engine.scalar_fidelity import StepSample
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.engine.engine_settings import EngineSettings
from splittune.model.job_weights import load_base_weights
from splittune.model.preparation.prepare import PrepareOptions, prepare_job


def test_default_scalars_correlate_with_the_true_derivative_on_the_reference_model(tmp_path):
    texts = PickNoteGenerator().sample_notes()
    options = PrepareOptions(model="EleutherAI/pythia-70m", vocabulary_size=4096, texts=texts)
    job = prepare_job(options, tmp_path / "job")
    settings, weights = EngineSettings.from_job(job.load_settings(), thread_count=2), load_base_weights(job)
    # One of these steps crosses a jump of the loss, which lowers the correlation to 0.74 at epsilon=1e-3.
    sample = StepSample(job, texts[::2], step_count=400)

    scalars, derivatives = (
        sample.compute_scalars(settings, weights),
        sample.compute_derivatives(settings, weights),
    )

    assert np.corrcoef(scalars, derivatives)[0, 1] >= 0.9
    assert 0.8 < np.std(scalars) / np.std(derivatives) < 1.2
    # With int8 forward products, the errors of ill-conditioned steps exceed the first bound.
    precise_settings = dataclasses.replace(settings, precision="float32")
    expected = StepSample(job, texts[::2], step_count=400).compute_scalars(precise_settings, weights)
    errors = np.abs(np.subtract(scalars, expected)) / np.std(expected)
    assert errors.max() < 0.25
    assert np.median(errors) < 0.005
