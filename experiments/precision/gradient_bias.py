"""Split the int8 gradient's error into bias and noise, by tensor (journal/0192).

    python -m experiments.precision.gradient_bias JOB CORPUS WEIGHTS_FILE|base VARIANT...

The reference is the float32 engine. For the arguments, see product_precision.py.

Needs commit 4c1d67b.
"""

import dataclasses
import itertools
import sys
from pathlib import Path

import msgspec
import numpy as np
import torch

from experiments.precision import product_precision as precision
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TensorEncoding
from splittune.model.job_weights import load_base_weights
from splittune.protocol.messages import Encoding
from tests.support.engines import compute_round

BATCH_COUNT = 20  # In each of two disjoint rounds.
UPDATE_RMS = 3e-4  # Of the noise that stands for the next version's update.


def compute_gradients(job, variant, base_weights, cases):
    """Return the gradient by name for each (weights, payloads, is_clipped)."""
    settings, types = precision.build_settings(job, variant)
    training = msgspec.structs.replace(settings.training, gradient_encoding=TensorEncoding.FLOAT32)
    results = []
    with precision.open_engine(
        dataclasses.replace(settings, training=training), types, base_weights
    ) as engine:
        limits = engine._scheduler.max_gradient_sizes.copy()
        for weights, payloads, is_clipped in cases:
            matrices = {name: weights[name].numpy() for name in engine.weights}
            matrices["vectors"] = np.concatenate([item for item in matrices.values() if item.ndim == 1])[None]
            for index, tile in enumerate(engine.tiles):
                engine.import_tile(index, matrices[tile.matrix_name][tile.rows, tile.columns].tobytes())
            engine._scheduler.max_gradient_sizes[:] = limits if is_clipped else np.inf
            results.append(compute_round(engine, payloads)[1])
    return results


def compute_cosine(left, right):
    return ((left * right).sum() / left.norm() / right.norm()).item()


def measure_bias(job, corpus, weights_file, *variants):
    settings, base_weights = precision.build_settings(job, "auto")[0], load_base_weights(job)
    weights = base_weights | ({} if weights_file == "base" else torch.load(weights_file))
    next_weights = {
        name: weight + UPDATE_RMS * torch.randn_like(weight) * (weight.ndim == 2)
        for name, weight in weights.items()
    }
    batches = precision.generate_batches(job, precision.read_texts(corpus, "heldout"), 0)
    first, second = (
        [
            payload
            for batch in itertools.islice(batches, BATCH_COUNT)
            for payload in precision.build_payloads(
                batch, [precision.run_front(settings, weights, batch, torch.float32)] * 2, Encoding.FLOAT16
            )
        ]
        for _ in range(2)
    )
    cases = [(weights, first, False), (weights, first, True), (weights, second, True)]
    cases.append((next_weights, second, True))
    expected = compute_gradients(job, "float32", base_weights, cases)
    for variant in variants:
        actual = compute_gradients(job, variant, base_weights, cases)
        print(f"{variant:42} unclipped clipped slope | cosine of errors: other notes, next version")
        for name in (name for name in expected[0] if expected[0][name].ndim == 2):
            errors = [left[name] - right[name] for left, right in zip(actual, expected, strict=True)]
            values = [(errors[index].norm() / expected[index][name].norm()).item() for index in (0, 1)]
            values.append(
                ((actual[1][name] * expected[1][name]).sum() / expected[1][name].norm() ** 2).item()
            )
            values += [compute_cosine(errors[1], error) for error in errors[2:]]
            print(f"{name:42}", " ".join(f"{value:7.3f}" for value in values), flush=True)


if __name__ == "__main__":
    torch.manual_seed(0)
    torch.set_num_threads(precision.THREAD_COUNT)
    measure_bias(JobDirectory(Path(sys.argv[1])), *sys.argv[2:])
