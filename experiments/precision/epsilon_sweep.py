"""Correlate scalars with the true derivative for several epsilons, on the same steps and the same back.

Usage, with the repository on PYTHONPATH: epsilon_sweep.py JOB_DIRECTORY STEP_COUNT TRAINING_STEP_COUNT
"""

import dataclasses
import json
import sys
from pathlib import Path

import numpy as np
import torch

from benchmarks.engine.scalar_fidelity import StepSample, train_back
from splittune.device import FrontRuntime
from splittune.device.replay.front import Front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.engine.engine_settings import EngineSettings
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.job_weights import load_base_weights

GROUP_STEP_COUNT = 400

torch.set_num_threads(1)
job, step_count, training_step_count = JobDirectory(Path(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3])
texts, weights = PickNoteGenerator().sample_notes(), load_base_weights(job)
settings = EngineSettings.from_job(job.load_settings(), thread_count=1)
if training_step_count:
    weights = train_back(settings, weights, StepSample(job, texts[1::2], training_step_count))
sample, runtime = StepSample(job, texts[::2], step_count), FrontRuntime(job.bundle_directory)
front = Front(runtime.manifest, runtime.base_weights_path)
derivatives = sample.compute_derivatives(settings, weights)
for epsilon in (4e-4, 1e-3, 5e-4, 3e-4, 2e-4):
    runtime.manifest = apply_overrides(job.load_settings(), {"device": {"epsilon": epsilon}}).build_manifest()
    sample.payloads = [runtime.compute_payload(front, step, seed) for seed, step in enumerate(sample.steps)]
    scalars = sample.compute_scalars(dataclasses.replace(settings, epsilon=epsilon), weights)
    pairs = np.array([scalars, derivatives])
    errors, groups = abs(pairs[0] - pairs[1]), np.array_split(pairs, step_count // GROUP_STEP_COUNT, axis=1)
    row = {
        "training_step_count": training_step_count,
        "epsilon": epsilon,
        "correlation": round(np.corrcoef(pairs)[0, 1], 3),
        "group_correlations": [round(np.corrcoef(group)[0, 1], 3) for group in groups],
        "derivative_std": round(pairs[1].std(), 2),
        "median_error": round(np.median(errors), 2),
        "worst_pairs": pairs.T[np.argsort(-errors)[:4]].round(1).tolist(),
    }
    print(json.dumps(row), flush=True)
