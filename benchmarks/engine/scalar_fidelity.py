"""Correlate the engine's scalars with the true directional derivative, before and after training the back.

    python -m benchmarks.engine.scalar_fidelity --job-directory job --training-steps 0 3000

Payloads are the device runtime's uploads. The true derivative comes from autograd on the unsplit model.
"""

import argparse
import dataclasses
import json
import os
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

import numpy as np
import torch
from torch.nn import functional

from splittune.device import FrontRuntime
from splittune.device.replay.directions import generate_signs
from splittune.device.replay.front import Front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.workload import sample_steps
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import convert_to_tensors, load_base_weights
from splittune.model.transformer import TorchOperations, Weights, build_positions, run_model
from splittune.protocol.activations import DEFAULT_ENCODING
from splittune.protocol.messages import Encoding

_ROUND_STEP_COUNT = 8


class StepSample:
    """Steps of one device with the base front. A step's seed is its index."""

    def __init__(
        self,
        job: JobDirectory,
        texts: Sequence[str],
        step_count: int,
        thread_count: int = 1,
        encoding: Encoding = DEFAULT_ENCODING,
    ) -> None:
        runtime = FrontRuntime(job.bundle_directory, thread_count=thread_count)
        front = Front(runtime.manifest, runtime.base_weights_path)
        self.manifest = runtime.manifest
        self.steps = list(sample_steps(runtime.tokenizer, self.manifest.device, texts, step_count, seed=0))
        self.payloads = [
            runtime.compute_payload(front, step, seed, encoding) for seed, step in enumerate(self.steps)
        ]

    def compute_scalars(self, settings: EngineSettings, weights: Weights) -> list[float]:
        with closing(Engine(settings, weights)) as engine:
            return [score.scalar for score in engine.compute_steps(self.payloads, lambda *_: None)]

    def compute_derivatives(self, settings: EngineSettings, weights: Weights) -> list[float]:
        derivatives, tensors = [], self.manifest.tensors
        leaves = {tensor.name: weights[tensor.name].detach().requires_grad_() for tensor in tensors}
        for seed, step in enumerate(self.steps):
            positions = build_positions(step.note_lengths.tolist())
            operations = TorchOperations(settings.architecture, {**weights, **leaves}, positions)
            logits = run_model(operations, torch.tensor(step.input_ids.tolist()))
            loss = functional.cross_entropy(logits, torch.tensor(step.labels.tolist()))
            signs = torch.tensor(generate_signs(seed, self.manifest.sign_count))
            sign_vectors = iter(signs.split([size for tensor in tensors for size in tensor.shape]))
            derivatives.append(0.0)
            for gradient in torch.autograd.grad(loss, list(leaves.values())):
                while gradient.ndim:
                    gradient = next(sign_vectors) @ gradient
                derivatives[-1] += gradient.item()
        return derivatives


def train_back(settings: EngineSettings, weights: Weights, sample: StepSample) -> Weights:
    """Return the weights after a job whose token budget is that of sample."""
    token_budget, trained_token_count = sum(step.token_count for step in sample.steps), 0
    with closing(Engine(settings, weights)) as engine:
        for update_count, start in enumerate(range(0, len(sample.payloads), _ROUND_STEP_COUNT)):
            payloads = sample.payloads[start : start + _ROUND_STEP_COUNT]
            progress = RoundProgress(
                round_token_count=sum(payload.token_count for payload in payloads),
                trained_token_count=trained_token_count,
                token_budget=token_budget,
                update_count=update_count,
            )
            engine.train_round(payloads, progress)
            trained_token_count += progress.round_token_count
        return {**weights, **convert_to_tensors(engine.weights)}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--notes", type=Path, help="JSON Lines with `text` (default: generated notes)")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--training-steps", type=int, nargs="+", default=[0])
    arguments = parser.parse_args()

    job, thread_count = JobDirectory(arguments.job_directory), len(os.sched_getaffinity(0))
    texts = PickNoteGenerator().sample_notes()
    if arguments.notes:
        texts = [json.loads(line)["text"] for line in arguments.notes.read_bytes().splitlines()]
    settings = EngineSettings.from_job(job.load_settings(), thread_count)
    variants = {
        "default": settings,
        "float32": dataclasses.replace(settings, precision="float32"),
    }
    sample = StepSample(job, texts[::2], arguments.steps, thread_count)
    for step_count in arguments.training_steps:
        weights: Weights = load_base_weights(job)
        if step_count:
            weights = train_back(settings, weights, StepSample(job, texts[1::2], step_count, thread_count))
        derivatives = sample.compute_derivatives(settings, weights)
        correlations = {
            name: round(np.corrcoef(sample.compute_scalars(variant, weights), derivatives)[0, 1], 3)
            for name, variant in variants.items()
        }
        print(json.dumps({"training_step_count": step_count} | correlations), flush=True)


if __name__ == "__main__":
    main()
