"""Measure what the products' types cost in accuracy, scalar fidelity and gradient error (journal/0130).

    product_precision.py train JOB CORPUS TOKEN_COUNT ROUND_TOKEN_COUNT VARIANT [SEED [OUTPUT_FILE]]
    product_precision.py errors JOB CORPUS WEIGHTS_FILE|base VARIANT...

CORPUS is a directory with train.jsonl and heldout.jsonl. A VARIANT is a value of pool.precision, or "all" for
int8 in every product, optionally with exceptions: "all-head.forward-weight_gradient". "dense" is "auto"
without the sampling of the head's gradients, and "unsampled" is "auto" without that of rows.
Fronts are frozen.

Needs commit 4c1d67b.
"""

import dataclasses
import itertools
import json
import os
import random
import sys
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
import torch
from torch.nn import functional

from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.engine.kernels.products.precision import LAYER_KINDS, Product, ProductTypes
from splittune.inference.definition import run_back, run_blocks
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TensorEncoding
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import NoteScorer, group_segments, load_tokenizer
from splittune.model.transformer import TorchOperations, build_positions
from splittune.protocol.activations import encode_passes
from splittune.protocol.messages import Encoding, StepPayload
from tests.support.engines import compute_round

THREAD_COUNT = len(os.sched_getaffinity(0)) if "THREADS" not in os.environ else int(os.environ["THREADS"])
STEP_TOKEN_COUNT, BATCH_STEP_COUNT = 40, 8


def build_settings(job, variant):
    name, *exceptions = variant.split("-")
    settings = EngineSettings.from_job(job.load_settings(), THREAD_COUNT)
    precision = {"all": "int8", "dense": "auto", "unsampled": "auto"}.get(name, name)
    types = dataclasses.replace(
        settings, precision=precision, uses_int8_passes=True, uses_sampled_gradients=True
    ).product_types
    if name == "dense":
        types = dataclasses.replace(types, has_sparse_head=False)
    if name == "unsampled":
        types = dataclasses.replace(types, relative_row_threshold=0.0)
    if name == "all":
        pairs = itertools.product(LAYER_KINDS, Product)
        kept = (pair for pair in pairs if not {*pair, ".".join(pair)} & set(exceptions))
        types = ProductTypes(types.float_type, frozenset(kept))
    return settings, types


def open_engine(settings, types, base_weights):
    vars(settings)["product_types"] = types
    return closing(Engine(settings, base_weights))


def read_texts(corpus, split):
    return [json.loads(line)["text"] for line in Path(corpus, f"{split}.jsonl").read_text().splitlines()]


def generate_batches(job, texts, seed):
    """Yield lists of steps, each a list of notes, over endless shuffled passes."""
    tokenizer, rng = load_tokenizer(job), random.Random(seed)
    while True:
        notes = (
            note for text in rng.sample(texts, len(texts)) for note in tokenizer.encode_segments(text, 256)
        )
        steps = group_segments(notes, STEP_TOKEN_COUNT)
        while batch := list(itertools.islice(steps, BATCH_STEP_COUNT)):
            yield batch


def create_operations(settings, weights, batch, dtype):
    positions = build_positions([len(note) - 1 for step in batch for note in step])
    return TorchOperations(settings.architecture, weights, positions, dtype)


def concatenate_tokens(batch, part):
    return torch.from_numpy(np.concatenate([note[part] for step in batch for note in step])).long()


@torch.no_grad()
def run_front(settings, weights, batch, dtype):
    operations = create_operations(settings, weights, batch, dtype)
    hidden = operations.embed_tokens(concatenate_tokens(batch, slice(-1)))
    return run_blocks(operations, hidden, range(settings.cut_layer))


def build_payloads(batch, passes, encoding):
    sections = np.cumsum([sum(len(note) - 1 for note in step) for step in batch])[:-1]
    return [
        StepPayload(
            note_lengths=np.array([len(note) - 1 for note in step], "<u2").tobytes(),
            labels=np.concatenate([note[1:] for note in step]).astype("<i4").tobytes(),
            encoding=encoding,
            **dict(zip(("plus", "minus"), encode_passes(rows, encoding), strict=True)),
        )
        for step, rows in zip(batch, np.split(torch.stack(passes).float().numpy(), sections, 1), strict=True)
    ]


def train_back(job, corpus, token_count, round_token_count, variant, seed="0", output_file=None):
    (settings, types), weights = build_settings(job, variant), load_base_weights(job)
    # Both passes are equal, so the midpoint pass gives the same gradient in less time. It samples no rows.
    settings = dataclasses.replace(settings, uses_midpoint_gradient=not types.relative_row_threshold)
    encoding = Encoding.INT8 if types.int8_products else Encoding.FLOAT16
    front = {
        name: weight.bfloat16() if name.startswith("blocks") and weight.ndim == 2 else weight
        for name, weight in weights.items()
    }
    batches, trained_count = generate_batches(job, read_texts(corpus, "train"), int(seed)), 0
    scorer, round_count = (
        NoteScorer.from_job(job, read_texts(corpus, "heldout")),
        int(token_count) // int(round_token_count),
    )
    with open_engine(settings, types, weights) as engine:

        def encode_batch(batch):
            return build_payloads(batch, [run_front(settings, front, batch, torch.bfloat16)] * 2, encoding)

        for update_count in range(round_count):
            chosen, count = [], 0
            while count < int(round_token_count):
                chosen.append(next(batches))
                count += sum(len(note) - 1 for step in chosen[-1] for note in step)
            progress = RoundProgress(
                round_token_count=count,
                trained_token_count=trained_count,
                token_budget=10**12,
                update_count=update_count,
            )
            payloads = itertools.chain(*engine.workers.run_tasks(encode_batch, chosen))
            engine.train_round(list(payloads), progress)
            trained_count += count
            if (update_count + 1) * 4 % round_count < 4:
                trained, averaged = (
                    {
                        name: torch.as_tensor(weight)
                        for name, weight in engine.copy_weights(is_averaged=flag).items()
                    }
                    for flag in (False, True)
                )
                if output_file:
                    torch.save(trained, output_file)
                score = scorer.compute_score(weights | averaged)
                print(job.path.name, Path(corpus).name, trained_count, variant, seed, score, flush=True)


def perturb_front(settings, weights):
    """Return the weights of both passes for one rank-one direction of signs."""
    passes = dict(weights), dict(weights)
    for name, weight in weights.items():
        if name.startswith("blocks") and int(name.split(".")[1]) < settings.cut_layer:
            signs = [torch.randint(2, (size,)) * 2 - 1 for size in weight.shape]
            direction = settings.epsilon * (torch.outer(*signs) if weight.ndim == 2 else signs[0]).double()
            passes[0][name], passes[1][name] = weight + direction, weight - direction
    return passes


def import_weights(engine, settings, weights):
    names = settings.architecture.get_back_shapes(settings.cut_layer)
    matrices = {name: weights[name].numpy() for name in names}
    matrices["vectors"] = np.concatenate([value for value in matrices.values() if value.ndim == 1])[None]
    for index, tile in enumerate(engine.tiles):
        engine.import_tile(index, matrices[tile.matrix_name][tile.rows, tile.columns].tobytes())


def measure_errors(job, corpus, weights_file, *variants):
    settings, base_weights = build_settings(job, "auto")[0], load_base_weights(job)
    trained = base_weights | ({} if weights_file == "base" else torch.load(weights_file))
    weights = {name: weight.double() for name, weight in trained.items()}
    names = list(settings.architecture.get_back_shapes(settings.cut_layer))
    leaves = {name: weights[name].clone().requires_grad_() for name in names}
    payloads, scalars = {encoding: [] for encoding in Encoding}, []
    for batch in itertools.islice(
        generate_batches(job, read_texts(corpus, "heldout"), 0), int(os.environ.get("BATCHES", 64))
    ):
        passes = [
            run_front(settings, front, batch, torch.float64) for front in perturb_front(settings, weights)
        ]
        plus, minus = (
            functional.cross_entropy(
                run_back(create_operations(settings, back, batch, torch.float64), hidden, settings.cut_layer),
                concatenate_tokens(batch, slice(1, None)),
                reduction="none",
            )
            for hidden, back in zip(passes, (leaves, weights), strict=True)
        )
        plus.sum().backward()
        counts = [sum(len(note) - 1 for note in step) for step in batch]
        scalars += [part.mean().item() for part in (plus - minus).split(counts)]
        for encoding in Encoding:
            payloads[encoding] += build_payloads(batch, passes, encoding)
    for variant in variants:
        settings, types = build_settings(job, variant)
        training = msgspec.structs.replace(settings.training, gradient_encoding=TensorEncoding.FLOAT32)
        settings = dataclasses.replace(settings, training=training)
        with open_engine(settings, types, base_weights) as engine:
            engine._scheduler.max_gradient_sizes[:] = np.inf
            import_weights(engine, settings, trained)
            results = {encoding: compute_round(engine, payloads[encoding]) for encoding in Encoding}
        row = {
            f"{encoding} uploads": np.corrcoef(scalars, [score.scalar for score in scores])[0, 1]
            for encoding, (scores, _) in results.items()
        }
        gradients = results[Encoding.FLOAT16][1]
        for kind in LAYER_KINDS:
            row[kind] = np.mean(
                [
                    (
                        (torch.as_tensor(gradients[name]) - leaves[name].grad).norm()
                        / leaves[name].grad.norm()
                    ).item()
                    for name in names
                    if name.endswith(f"{kind}.weight")
                ]
            )
        print(f"{variant:60}", " ".join(f"{name} {value:.4f}" for name, value in row.items()), flush=True)


if __name__ == "__main__":
    torch.manual_seed(0)
    torch.set_num_threads(1 if sys.argv[1] == "train" else THREAD_COUNT)
    {"train": train_back, "errors": measure_errors}[sys.argv[1]](
        JobDirectory(Path(sys.argv[2])), *sys.argv[3:]
    )
