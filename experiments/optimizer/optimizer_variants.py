"""Train the back behind a frozen front with a variant of the optimizer, and score the validation split.

Usage: optimizer_variants.py CORPUS_DIRECTORY [NAME=VALUE ...]
CORPUS_DIRECTORY holds train.jsonl and a prepared job in job/. OPTIONS lists the names.
`full=adamw` or `full=muon` runs ordinary full training instead.
"""

import json
import math
import random
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch
from torch.nn import functional

from splittune.evaluation.corpus import read_corpus, split_validation_notes
from splittune.evaluation.full_training import FullTraining, FullTrainingSettings, _repeat_shuffled
from splittune.inference.definition import run_back, run_blocks
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import MatrixOptimizer
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import NoteScorer, group_segments, load_tokenizer
from splittune.model.transformer import _GroupedOperations

OPTIONS = {
    "full": "",
    "head_ratio": 0.1,
    "seed": 0,
    "threads": 1,
    "budget": 280_000,
    "round": 1024,
    "warmup": 0.05,
    "hold": 0.0,
    "decay_power": 1.0,
    "rate": 2e-4,
    "head_rate": 1e-4,
    "vector_rate": 1e-3,
    "scale": 1.0,
    "key_scale": 0.05,
    "query_scale": 1.0,
    "output_scale": 1.0,
    "depth_scale": 1.0,
    "momentum": 0.9,
    "head_momentum": 0.9,
    "vector_momentum": 0.9,
    "nesterov": 1,
    "beta2": 0.95,
    "normalize": 1,
    "block": 128,
    "iterations": 5,
    "polar": 0,
    "row_power": 1.0,
    "update": "float32",
    "state": "float32",
    "gradient": "float32",
    # Letters name the stages that transform the momentum; see transform_tiles.
    "matrix": "o",
    "head": "a",
}

# Steeper polynomials for the first iterations; each maps [0, m] into the next one's domain.
STEEP = [
    (7.2086, -15.5131, 9.0178),
    (3.9623, -2.5813, 0.4542),
    (3.9466, -2.5765, 0.4544),
    (3.8991, -2.5671, 0.4566),
]
SCHEDULES = {count: STEEP[:count] for count in (2, 3, 4)}


def normalize(values, dimensions):
    size = math.prod(values.shape[dimension] for dimension in dimensions)
    return values * (values.square().sum(dimensions, keepdim=True) / size + 1e-30).rsqrt()


def orthogonalize(tiles, block_rows):
    blocks = tiles.reshape(-1, block_rows, 512)
    blocks = (blocks / (blocks.norm(dim=(1, 2), keepdim=True) + 1e-20)).bfloat16()
    for linear, cubic, quintic in (
        SCHEDULES[options.iterations] if options.polar else [(3.4445, -4.775, 2.0315)] * options.iterations
    ):
        gram = blocks @ blocks.mT
        blocks = torch.baddbmm(
            blocks, torch.baddbmm(gram, gram, gram, beta=cubic, alpha=quintic), blocks, beta=linear
        )
    return blocks.float().view(tiles.shape).mul_(512**0.5)


def quantize(values, encoding):
    if encoding == "float32" or values.ndim == 1:
        return values
    if encoding == "bfloat16":
        return values.bfloat16().float()
    scales = values.abs().amax(-1, keepdim=True) / {"int8": 126.5, "int4": 7.49}[encoding] + 1e-30
    return (values / scales).round_().mul_(scales)


def transform_tiles(stages, direction, gradient, state, count):
    weight = (1 - options.beta2) / (1 - options.beta2**count)
    for stage in stages:
        if stage in "ar":  # Adam's second moment, per weight or per row.
            square = gradient.square() if stage == "a" else gradient.square().mean(-1, keepdim=True)
            moment = state.setdefault(stage, torch.zeros_like(square)).lerp_(square, weight)
            direction = direction * (moment + 1e-12).pow(-0.5 * (options.row_power if stage == "r" else 1))
        elif stage == "m":  # Running second moment of the transformed rows (NorMuon).
            square = direction.square().mean(-1, keepdim=True)
            moment = state.setdefault(stage, torch.zeros_like(square)).lerp_(square, weight)
            direction = direction * (moment + 1e-12).pow(-0.5 * options.row_power)
        elif stage in "oO":  # Orthogonalize row blocks, or the whole tile.
            direction = orthogonalize(direction, options.block if stage == "o" else 512)
        elif stage == "t":
            direction = direction.mT.contiguous()
        elif stage == "d":  # Damp the dominant input direction.
            vector = direction[direction.norm(dim=1).argmax()]
            for _ in range(2):
                vector = functional.normalize((direction @ vector) @ direction, dim=0)
            direction = direction.addr(direction @ vector, vector, alpha=-0.95)
        else:  # Scale rows, columns or the tile to a root mean square of 1.
            direction = normalize(direction, {"R": (-1,), "C": (-2,), "n": (-2, -1)}[stage])
    return direction


def split_tiles(values):
    return (
        [values] if values.ndim == 1 else [tile for rows in values.split(512) for tile in rows.split(512, 1)]
    )


def train_back(texts):
    settings, weights, tokenizer = job.load_settings(), load_base_weights(job), load_tokenizer(job)
    architecture, cut_layer = settings.architecture, settings.cut_layer
    names = list(architecture.get_back_shapes(cut_layer))
    leaves = {
        n: w.bfloat16() if w.ndim == 2 and "embedding" not in n else w.clone() for n, w in weights.items()
    }
    for name in names:
        leaves[name].requires_grad_()
    segments = [segment for text in texts for segment in tokenizer.encode_segments(text, 256)]
    batches = group_segments(_repeat_shuffled(segments, random.Random(options.seed)), options.round)
    states, token_count = {}, 0
    for count, batch in enumerate(batches, 1):
        gradients = {}
        for part in group_segments(batch, 1024 * options.threads):
            operations = _GroupedOperations(architecture, leaves, part, torch.bfloat16)
            inputs, labels = (
                torch.from_numpy(np.concatenate([s[r] for s in part])).long()
                for r in (slice(-1), slice(1, None))
            )
            hidden = run_blocks(operations, operations.embed_tokens(inputs), range(cut_layer))
            functional.cross_entropy(
                run_back(operations, hidden, cut_layer), labels, reduction="sum"
            ).backward()
            for name in names:
                gradient, leaves[name].grad = leaves[name].grad, None
                gradients[name] = gradients[name].float().add_(gradient) if name in gradients else gradient
        round_tokens = sum(len(segment) - 1 for segment in batch)
        fraction = (token_count + round_tokens / 2) / options.budget
        decay = max((1 - fraction) / (1 - options.warmup - options.hold), 0) ** options.decay_power
        factor = options.scale * min(fraction / options.warmup, 1, decay)
        for name in names:
            if weights[name].ndim == 1:
                stages, rate, beta = "a", options.vector_rate, options.vector_momentum
            elif name == "head.weight":
                stages, rate, beta = options.head, options.head_rate, options.head_momentum
            else:
                stages, beta = options.matrix, options.momentum
                rate = options.rate * options.depth_scale ** (int(name.split(".")[1]) - 3.5)
                rate *= options.output_scale if "output" in name else 1
            for index, (tile, gradient) in enumerate(
                zip(split_tiles(weights[name]), split_tiles(gradients[name]), strict=True)
            ):
                gradient = quantize(gradient.float(), options.gradient)
                if options.normalize:
                    gradient = gradient * (gradient.numel() ** 0.5 / (gradient.norm() + 1e-20))
                state = states.setdefault((name, index), {})
                if not state:
                    state["momentum"] = torch.zeros_like(gradient)
                momentum = state["momentum"].lerp_(gradient, 1 - beta)
                state["momentum"] = quantize(momentum, options.state)
                direction = gradient.lerp(momentum, beta) if options.nesterov and stages != "a" else momentum
                direction = quantize(
                    transform_tiles(stages, direction, gradient, state, count), options.update
                )
                tile_scale = (
                    (options.query_scale, options.key_scale, 1)[index]
                    if "attention_input.weight" in name
                    else 1
                )
                tile.add_(direction, alpha=-rate * factor * tile_scale)
            leaves[name].detach().copy_(weights[name])
        token_count += round_tokens
        if token_count >= options.budget:
            return weights


start_time, directory = time.monotonic(), Path(sys.argv[1])
overrides = dict(argument.split("=") for argument in sys.argv[2:])
options = SimpleNamespace(**OPTIONS | {name: type(OPTIONS[name])(value) for name, value in overrides.items()})
torch.set_num_threads(options.threads)
torch.set_flush_denormal(True)
job = JobDirectory(directory / "job")
train_texts, validation_texts = (
    [n.text for n in notes] for notes in split_validation_notes(read_corpus(directory / "train.jsonl"))
)
if options.full:
    full_settings = FullTrainingSettings(
        optimizer=MatrixOptimizer(options.full), learning_rate=options.rate, batch_tokens=options.round,
        head_learning_rate_ratio=options.head_ratio, key_learning_rate_ratio=options.key_scale,
    )  # fmt: skip
    training = FullTraining(job, train_texts, options.budget, full_settings, options.seed)
    training.train_until(options.budget)
    final_weights = training.weights
else:
    final_weights = {name: weight.detach() for name, weight in train_back(train_texts).items()}
score = NoteScorer.from_job(job, validation_texts).compute_score(final_weights)
print(
    directory.name,
    *sys.argv[2:],
    json.dumps([round(score.loss, 3), round(score.accuracy, 2), round(time.monotonic() - start_time)]),
)
