"""Estimate the scalars' errors under candidate upload encodings (journal/1500).

    python -m experiments.precision.upload_encodings --job-directory job --sample-file sample

`benchmarks.engine.scalar_errors` writes the sample file. A step's error is the product of its inputs'
rounding errors and its scalar's gradient, so one backward pass serves all candidates. Prints the maximum and
the RMS, in standard deviations of the scalars.
"""

import argparse
import pickle
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from splittune.inference.definition import run_back
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.transformer import TorchOperations, Weights, build_positions
from splittune.protocol.messages import StepPayload


class Candidate(NamedTuple):
    plus_bit_count: int = 14
    difference_bit_count: int = 10
    block_length: int = 16  # 0 for a whole row.
    scales_per_octave: int = 8  # 0 for exact scales.
    rotation_size: int = 1
    subtracts_mean: bool = False
    uses_midpoint: bool = False


CANDIDATES = [
    *(Candidate(*counts) for counts in ((14, 10), (16, 8), (12, 12), (13, 9), (12, 10), (12, 8))),
    Candidate(uses_midpoint=True),
    Candidate(scales_per_octave=1),
    Candidate(subtracts_mean=True),
    *(Candidate(block_length=length, scales_per_octave=0) for length in (16, 64, 0)),
    *(Candidate(block_length=64, scales_per_octave=0, rotation_size=size) for size in (16, 64)),
    Candidate(block_length=0, scales_per_octave=0, rotation_size=64),
    Candidate(12, 8, block_length=64, scales_per_octave=0, rotation_size=64, subtracts_mean=True),
]


def compute_gradients(
    settings: JobSettings, weights: Weights, payload: StepPayload, passes: Tensor
) -> Tensor:
    positions = build_positions(2 * np.frombuffer(payload.note_lengths, "<u2").tolist())
    inputs = passes.clone().requires_grad_()
    operations = TorchOperations(settings.architecture, weights, positions, torch.float32)
    logits = run_back(operations, inputs.flatten(0, 1), settings.cut_layer)
    labels = torch.tensor(np.frombuffer(payload.labels, "<i4").tolist())
    plus_loss, minus_loss = (functional.cross_entropy(part, labels) for part in logits.chunk(2))
    return torch.autograd.grad((plus_loss - minus_loss) / (2 * settings.device.epsilon), inputs)[0]


def compute_row_errors(rows: Tensor, bit_count: int, candidate: Candidate) -> Tensor:
    rotation = torch.ones(1, 1)
    while len(rotation) < candidate.rotation_size:
        rotation = torch.kron(rotation, torch.tensor([[1.0, 1.0], [1.0, -1.0]]) / 2**0.5)
    if candidate.subtracts_mean:
        rows = rows - rows.mean(0)
    blocks = (rows.reshape(-1, len(rotation)) @ rotation).reshape(-1, candidate.block_length or rows.shape[1])
    scales = blocks.abs().amax(1, keepdim=True).clamp_min(1e-20) / (2 ** (bit_count - 1) - 1)
    if count := candidate.scales_per_octave:
        octaves = scales.log2().floor().exp2()
        scales = (scales / octaves * count).ceil() / count * octaves
    errors = (blocks / scales).round() * scales - blocks
    return (errors.reshape(-1, len(rotation)) @ rotation.T).reshape(rows.shape)


def compute_pass_errors(passes: Tensor, candidate: Candidate) -> Tensor:
    difference, fraction = passes[1] - passes[0], 0.5 * candidate.uses_midpoint
    common_errors = compute_row_errors(passes[0] + fraction * difference, candidate.plus_bit_count, candidate)
    difference_errors = compute_row_errors(difference, candidate.difference_bit_count, candidate)
    return common_errors + torch.stack([-fraction * difference_errors, (1 - fraction) * difference_errors])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--sample-file", type=Path, required=True)
    arguments = parser.parse_args()

    settings = JobDirectory(arguments.job_directory).load_settings()
    weights, rows = pickle.loads(arguments.sample_file.read_bytes())
    weights, step_errors = {name: weight.detach().float() for name, weight in weights.items()}, []
    for payload, array, _ in rows:
        passes = torch.tensor(array)
        gradients = compute_gradients(settings, weights, payload, passes)
        pass_errors = [passes.half() - passes, *(compute_pass_errors(passes, item) for item in CANDIDATES)]
        step_errors.append([float((gradients * errors).sum()) for errors in pass_errors])
    table = np.abs(step_errors).T / np.std([scalar for _, _, scalar in rows])
    for candidate, errors in zip(["float16", *CANDIDATES], table, strict=True):
        print(f"{errors.max():.3f} {np.sqrt(np.square(errors).mean()):.4f} {candidate}")


if __name__ == "__main__":
    main()
