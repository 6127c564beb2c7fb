"""Print, for each tensor of the front, how much of the scalar's variance it causes and how much is signal.

Usage: tensor_gradients.py JOB_DIRECTORY
The signal is the squared norm of a device's mean gradient; the variance is that of one step's gradient.
"""

import sys
from collections import Counter
from pathlib import Path

import torch
from torch.nn import functional

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import load_tokenizer
from splittune.model.transformer import predict_segments

DEVICE_COUNT, STEP_COUNT, NOTES_PER_STEP = 3, 60, 2

job = JobDirectory(Path(sys.argv[1]))
settings, weights, tokenizer = job.load_settings(), load_base_weights(job), load_tokenizer(job)
names = [tensor.name for tensor in settings.build_manifest().tensors]
tensors = [weights[name].requires_grad_() for name in names]
variances, signals = Counter(), Counter()
for device_index in range(DEVICE_COUNT):
    texts = PickNoteGenerator().generate_notes(device_index, STEP_COUNT * NOTES_PER_STEP, "validation")
    sums = [torch.zeros_like(tensor) for tensor in tensors]
    for step_index in range(STEP_COUNT):
        segments = [tokenizer.encode_segments(text, 256)[0] for text in texts[step_index::STEP_COUNT]]
        loss = functional.cross_entropy(*predict_segments(settings.architecture, weights, segments))
        for name, total, gradient in zip(names, sums, torch.autograd.grad(loss, tensors), strict=True):
            variances[name] += float(gradient.square().sum()) / STEP_COUNT
            # Products of different steps' gradients estimate the signal without bias.
            signals[name] += 2 * float((total * gradient).sum()) / (STEP_COUNT * (STEP_COUNT - 1))
            total += gradient
for name in names:
    gradient_rms = (variances[name] / DEVICE_COUNT / weights[name].numel()) ** 0.5
    print(
        f"{name:34} weight_rms={weights[name].square().mean().sqrt():.3f} {gradient_rms=:.5f} "
        f"variance_share={variances[name] / variances.total():.5f} "
        f"signal_fraction={signals[name] / variances[name]:.3f}"
    )
