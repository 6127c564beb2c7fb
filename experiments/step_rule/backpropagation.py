"""Print what backpropagation through the front gains against a fixed back: a bound for any step rule.

Usage: backpropagation.py JOB_DIRECTORY DEVICE_INDEX...
"""

import sys
from pathlib import Path

import torch
from torch.nn import functional

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.evaluation.roofline import select_gemm_dtype
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import NoteScorer, load_tokenizer
from splittune.model.transformer import predict_segments

BATCH_COUNT, NOTES_PER_BATCH = 200, 16

job, generator = JobDirectory(Path(sys.argv[1])), PickNoteGenerator()
settings, tokenizer = job.load_settings(), load_tokenizer(job)
for device_index in map(int, sys.argv[2:]):
    weights = load_base_weights(job)
    scorer = NoteScorer.from_job(job, generator.generate_notes(device_index, 400, "heldout"))
    base_score = scorer.compute_score(weights)
    tensors = [weights[tensor.name].requires_grad_() for tensor in settings.build_manifest().tensors]
    optimizer = torch.optim.Adam(tensors, lr=2e-4, fused=True)
    texts = generator.generate_notes(device_index, BATCH_COUNT * NOTES_PER_BATCH, "device")
    for index in range(BATCH_COUNT):
        segments = [tokenizer.encode_segments(text, 256)[0] for text in texts[index::BATCH_COUNT]]
        optimizer.param_groups[0]["lr"] = 2e-4 * min((index + 1) / 10, 1 - index / BATCH_COUNT)
        optimizer.zero_grad()
        predictions = predict_segments(settings.architecture, weights, segments, select_gemm_dtype("auto"))
        functional.cross_entropy(*predictions).backward()
        optimizer.step()
    final_weights = {name: weight.detach() for name, weight in weights.items()}
    print(f"{device_index=} base: {base_score} trained: {scorer.compute_score(final_weights)}", flush=True)
