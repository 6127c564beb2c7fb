"""Measure the distribution of one short step's gradient error in the default precision (journal/0213).

    python -m experiments.precision.gradient_tail JOB CORPUS WEIGHTS_FILE|base STEP_COUNT

The arguments are those of product_precision.py. The reference is the float32 engine. A step is one note of at
most 24 tokens, and counts with its worst matrix. The slope is the gradient's projection on the reference.

Needs commit 4c1d67b.
"""

import dataclasses
import itertools
import sys
from contextlib import ExitStack
from pathlib import Path

import msgspec
import numpy as np
import torch

from experiments.precision.product_precision import (
    build_payloads,
    build_settings,
    generate_batches,
    import_weights,
    open_engine,
    read_texts,
    run_front,
)
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TensorEncoding
from splittune.model.job_weights import load_base_weights
from splittune.protocol.messages import Encoding

MAX_STEP_TOKEN_COUNT = 24


def compute_tiles(engine, payload):
    gradients = {}
    engine.compute_steps([payload], gradients.__setitem__)
    return [np.frombuffer(gradients[index], "<f4", offset=4) for index in range(len(gradients))]


def get_group_name(tile, architecture):
    """Tiles that have rows of queries or keys count as a matrix of their own."""
    value_start = (architecture.head_count + architecture.key_value_head_count) * architecture.head_size
    has_scores = "attention_input" in tile.matrix_name and tile.rows.start < value_start
    return tile.matrix_name + (".scores" if has_scores else "")


def measure_tail(job, trained_weights, payloads):
    base_weights, engines, rows = load_base_weights(job), [], []
    with ExitStack() as stack:
        for variant in ("auto", "float32"):
            settings, types = build_settings(job, variant)
            training = msgspec.structs.replace(settings.training, gradient_encoding=TensorEncoding.FLOAT32)
            # Both passes are equal, so the midpoint pass gives the same gradient in less time.
            settings = dataclasses.replace(settings, training=training, uses_midpoint_gradient=True)
            engines.append(stack.enter_context(open_engine(settings, types, base_weights)))
            import_weights(engines[-1], settings, base_weights | trained_weights)
        names, matrix_indexes = np.unique(
            [get_group_name(tile, settings.architecture) for tile in engines[0].tiles], return_inverse=True
        )
        for payload in payloads:
            tiles = (compute_tiles(engine, payload) for engine in engines)
            products = np.array([(a @ a, a @ b, b @ b) for a, b in zip(*tiles, strict=True)], np.float64)
            actual, cross, expected = (np.bincount(matrix_indexes, column) for column in products.T)
            rows.append([np.sqrt((actual - 2 * cross + expected) / expected), abs(cross / expected - 1)])
    for title, values in zip(("relative error", "|slope - 1|"), np.swapaxes(rows, 0, 1), strict=True):
        has_scores = np.char.endswith(names, ".scores")
        for kind, mask in (("queries and keys", has_scores), ("other matrices", ~has_scores)):
            worst = values[:, mask].max(1)
            percentiles = np.percentile(worst, [50, 90, 99, 100]).round(2)
            print(
                f"{title}, {kind}: p50, 90, 99, 100 {percentiles}; {(worst > 0.5).sum()}/{len(worst)} > 0.5"
            )


def main(job_directory, corpus, weights_file, step_count):
    job = JobDirectory(Path(job_directory))
    settings, weights = build_settings(job, "auto")[0], load_base_weights(job)
    batches = generate_batches(job, read_texts(corpus, "heldout"), 0)
    notes = (note[: MAX_STEP_TOKEN_COUNT + 1] for batch in batches for step in batch for note in step)
    payloads = [
        build_payloads([[note]], [run_front(settings, weights, [[note]], torch.float32)] * 2, Encoding.INT8)[
            0
        ]
        for note in itertools.islice(notes, int(step_count))
    ]
    measure_tail(job, {} if weights_file == "base" else torch.load(weights_file), payloads)


if __name__ == "__main__":
    main(*sys.argv[1:])
