"""Compare optimizers of adapters, with frozen fronts and the service's schedule and average (journal/1903).

Usage: adapter_preconditioning.py JOB CORPUS_DIRECTORY CACHE_DIRECTORY [NAME=VALUE ...], with the names of
`Options`. The engine computes the gradient of the merged weights, and PyTorch derives the factors' updates.
"""

import dataclasses
import itertools
import json
import math
import sys
import time
import tomllib
from pathlib import Path

import msgspec
import numpy as np
import torch
from cached_steps import describe_scores, group_steps
from plus_pass import remove_minus_pass
from prefix_cache import generate_steps

from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.engine.optimizer import NEWTON_SCHULZ_COEFFICIENTS
from splittune.engine.schedule import compute_average_weight, compute_learning_rate_factor
from splittune.engine.tiles import VECTORS_NAME, TiledTensors
from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import NumpyOperations
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TensorEncoding
from splittune.model.scoring import load_tokenizer
from splittune.model.weight_arrays import load_base_arrays


class Options(msgspec.Struct, forbid_unknown_fields=True):
    reads: list[float]  # In millions of tokens.
    round_tokens: int = 8192
    rank: int = 16
    head_rank: int = 0  # 0 selects rank.
    down_rate: float = 4e-3
    up_rate: float = 4e-3
    head_factor: float = 1.0  # Multiplies both rates for the head.
    vector_rate: float = 3e-3
    key_factor: float = 0.05
    momentum: float = 0.85
    initial_norm: float = 1.0  # Of a down factor's rows.
    whitened_fraction: float = 0.0  # Of the input directions. They shrink to the size of the next one.
    power: float = 0.5  # Of the inputs' second moment.
    whitens_start: bool = False  # Whether the initial down factor is preconditioned too.
    whitens_updates: bool = True
    sample: str = "notes"  # Or "random": the tokens that give the second moment.
    sample_tokens: int = 4096
    output_power: float = 0.0  # Of the second moment of the up factor's gradients (Shampoo).
    normalizes_columns: bool = True
    merge_rounds: int = 0  # After this many, the factors are merged and the up factor restarts from 0.
    threads: int = 1


def orthogonalize_rows(matrix):
    """Return a direction whose root mean square is about 1."""
    if options.normalizes_columns:
        matrix = matrix / (matrix.norm(dim=0) + 1e-15)
    matrix, (linear, cubic, quintic) = matrix / (matrix.norm() + 1e-12), NEWTON_SCHULZ_COEFFICIENTS
    for _ in range(5):
        gram = matrix @ matrix.T
        matrix = torch.addmm(
            matrix, torch.addmm(gram, gram, gram, beta=cubic, alpha=quintic), matrix, beta=linear
        )
    return matrix * math.sqrt(matrix.shape[1])


def build_preconditioner(samples, fraction, power):
    """Return a function that shrinks each row's components along the dominant directions of samples."""
    count = round(fraction * samples.shape[1])
    if not count:
        return lambda matrix: matrix
    _, values, directions = torch.svd_lowrank(samples, min(count + 16, *samples.shape), niter=3)
    count = min(count, len(values) - 1)
    directions, scales = directions[:, :count], (values[count] / values[:count]) ** (2 * power)
    return lambda matrix: torch.addmm(matrix, matrix @ directions * (scales - 1), directions.T)


def sample_inputs(weights):
    """Return each matrix's inputs on the base model."""
    tokenizer, inputs = load_tokenizer(job), {}
    with (corpus_directory / "train.jsonl").open() as file:
        texts = [json.loads(line)["text"] for line in itertools.islice(file, 1000)]
    notes = [note for text in texts for note in tokenizer.encode_segments(text, 256)]
    notes = [
        note[:-1] for note in notes[: np.cumsum(list(map(len, notes))).searchsorted(options.sample_tokens)]
    ]
    if options.sample == "random":
        shape = options.sample_tokens // 16, 16
        notes = np.random.RandomState(0).randint(settings.architecture.vocabulary_size, size=shape)
        notes[:, 0] = tokenizer.start_of_text_id

    class SamplingOperations(NumpyOperations):
        def apply_linear(self, name, values):
            inputs[f"{name}.weight"] = torch.from_numpy(values.copy())
            return super().apply_linear(name, values)

    operations = SamplingOperations(settings.architecture, weights, list(map(len, notes)))
    run_back(operations, operations.embed_tokens(np.concatenate(notes)), 0)
    return inputs


class Factor:
    def __init__(self, values):
        self.values, self.average, self.momentum = values, values.clone(), torch.zeros_like(values)

    def compute_nesterov(self, gradient):
        gradient = gradient / (gradient.norm() + 1e-12)
        return gradient.lerp(self.momentum.lerp_(gradient, 1 - options.momentum), options.momentum)

    def add_update(self, update, progress):
        self.values += update * compute_learning_rate_factor(progress, settings.training)
        self.average.lerp_(self.values, compute_average_weight(progress, settings.training))


class Vectors(Factor):
    def __init__(self, values):
        super().__init__(values)
        self.squares = torch.zeros_like(values)

    def apply_gradient(self, gradient, progress):
        gradient, count = gradient / gradient.norm(), progress.update_count + 1
        mean = self.momentum.lerp_(gradient, 0.1) / (1 - 0.9**count)
        square = self.squares.lerp_(gradient.square(), 0.05) / (1 - 0.95**count)
        self.add_update(-options.vector_rate * mean / (square.sqrt() + 1e-15), progress)

    def get_weights(self, attribute):
        return getattr(self, attribute)


class Adapter:
    def __init__(self, name, base, inputs):
        is_head, width = name == "head.weight", settings.architecture.hidden_size
        rank = (is_head and options.head_rank) or options.rank
        self.base, self.base_average = base, base.clone()
        self.rates = torch.full([len(base)], 1.0)
        if name.endswith("attention_input.weight"):
            self.rates[width : 2 * width] = options.key_factor
        self.rate_factor = options.head_factor if is_head else 1
        self.precondition = build_preconditioner(inputs, options.whitened_fraction, options.power)
        down = torch.randn(rank, base.shape[1]).sign() * options.initial_norm / math.sqrt(base.shape[1])
        self.down = Factor(self.precondition(down) if options.whitens_start else down)
        if not options.whitens_updates:
            self.precondition = lambda matrix: matrix
        self.up = Factor(torch.zeros(rank, len(base)))
        self.up_gradients, self.precondition_outputs = [], lambda matrix: matrix

    def get_weights(self, attribute):
        if attribute == "average" and options.merge_rounds:
            return self.base_average
        return torch.addmm(self.base, getattr(self.up, attribute).T, getattr(self.down, attribute))

    def apply_gradient(self, gradient, progress):
        down_gradient, up_gradient = self.up.values @ gradient, self.down.values @ gradient.T
        if options.output_power:
            self.up_gradients = [*self.up_gradients[-31:], up_gradient / up_gradient.norm()]
            if progress.update_count % 8 == 7:
                samples = torch.cat(self.up_gradients)
                fraction = min(len(samples) / 4, 128) / samples.shape[1]
                self.precondition_outputs = build_preconditioner(samples, fraction, options.output_power)
        for factor, factor_gradient, precondition, rate in (
            (self.down, down_gradient, self.precondition, options.down_rate),
            (self.up, up_gradient, self.precondition_outputs, options.up_rate * self.rates),
        ):
            direction = precondition(
                orthogonalize_rows(precondition(factor.compute_nesterov(factor_gradient)))
            )
            factor.add_update(-rate * self.rate_factor * direction, progress)
        if options.merge_rounds:
            self.base_average.lerp_(
                self.get_weights("values"), compute_average_weight(progress, settings.training)
            )
            if (progress.update_count + 1) % options.merge_rounds == 0:
                self.base = self.get_weights("values")
                self.up.values.zero_()


def compute_round(attribute, steps):
    for name, parameter in parameters.items():
        engine.store._weights.matrices[name][:] = parameter.get_weights(attribute).numpy()
    engine.store.discard_staged(0)

    def store_gradient(index, buffer):
        tile = engine.tiles[index]
        gradients.get_tile(tile)[:] = np.frombuffer(buffer, "<f4", offset=4).reshape(tile.shape)

    return engine.compute_steps(steps, store_gradient)


torch.set_num_threads(1)
torch.manual_seed(0)
remove_minus_pass()
job, corpus_directory, cache_directory = JobDirectory(Path(sys.argv[1])), *map(Path, sys.argv[2:4])
options, settings = msgspec.convert(tomllib.loads("\n".join(sys.argv[4:])), Options), job.load_settings()
heldout_steps = list(generate_steps(job, corpus_directory / "heldout.jsonl", cache_directory, 10**6, 1, 1))
training_steps = generate_steps(job, corpus_directory / "train.jsonl", cache_directory, 10_000, 7, 1)
training = msgspec.structs.replace(settings.training, gradient_encoding=TensorEncoding.FLOAT32)
base_weights = load_base_arrays(job)
engine_settings = dataclasses.replace(
    EngineSettings.from_job(settings, options.threads), training=training, max_activation_bytes=1 << 30
)
engine = Engine(engine_settings, base_weights)
gradients = TiledTensors(settings.architecture.get_back_shapes(settings.cut_layer))
samples = sample_inputs(base_weights) if options.whitened_fraction else engine.store._weights.matrices
parameters = {
    name: Vectors(torch.tensor(matrix))
    if name == VECTORS_NAME
    else Adapter(name, torch.tensor(matrix), samples[name])
    for name, matrix in engine.store._weights.matrices.items()
}
token_count = 0
for update_count, round_steps in enumerate(group_steps(training_steps, options.round_tokens)):
    progress = RoundProgress(
        round_token_count=sum(step.token_count for step in round_steps),
        trained_token_count=token_count,
        token_budget=2**53,
        update_count=update_count,
    )
    scores = compute_round("values", round_steps)
    print(update_count + 1, describe_scores(round_steps, scores), round(time.process_time()), file=sys.stderr)
    for name, parameter in parameters.items():
        parameter.apply_gradient(torch.from_numpy(gradients.matrices[name]), progress)
    token_count += progress.round_token_count
    if token_count >= 1e6 * options.reads[0]:
        scores = compute_round("average", heldout_steps)
        print(f"{token_count / 1e6:.2f}M tokens: {describe_scores(heldout_steps, scores)}", flush=True)
        options.reads.pop(0)
        if not options.reads:
            break
engine.close()
