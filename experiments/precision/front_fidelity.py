"""Correlate the pool's scalars with the float64 loss difference, for both graphs of a front (journal/0210).

    front_fidelity.py JOB CORPUS STEP_COUNT UPDATE_COUNT [WEIGHTS_FILE]

The front first takes UPDATE_COUNT random updates, and the reference uses its exact weights. CORPUS and
WEIGHTS_FILE, a trained back, are those of product_precision.py.

Needs commit 4c1d67b.
"""

import itertools
import random
import sys
from pathlib import Path

import msgspec
import numpy as np
import product_precision as precision
import torch
from torch.nn import functional

from splittune.device import FrontRuntime
from splittune.device.passes.packer import PackedStep
from splittune.device.replay.directions import generate_signs
from splittune.device.replay.front import replay_front
from splittune.inference.definition import run_back
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import convert_to_tensors, load_base_weights
from splittune.protocol.activations import encode_passes
from splittune.protocol.messages import Encoding
from tests.support.engines import compute_round


def compute_scalar(settings, weights, notes, passes):
    operations = precision.create_operations(settings, weights, [notes], torch.float64)
    labels = precision.concatenate_tokens([notes], slice(1, None))
    plus, minus = (run_back(operations, hidden, settings.cut_layer) for hidden in passes)
    return (functional.cross_entropy(plus, labels) - functional.cross_entropy(minus, labels)).item()


def compute_exact_passes(settings, weights, manifest, notes, seed):
    signs = torch.from_numpy(generate_signs(seed, manifest.sign_count)).double()
    vectors = iter(signs.split([size for tensor in manifest.tensors for size in tensor.shape]))
    direction = {
        tensor.name: next(vectors) if len(tensor.shape) == 1 else torch.outer(next(vectors), next(vectors))
        for tensor in manifest.tensors
    }
    return [
        precision.run_front(
            settings,
            weights | {name: weights[name] + epsilon * value for name, value in direction.items()},
            [notes],
            torch.float64,
        )
        for epsilon in (settings.epsilon, -settings.epsilon)
    ]


@torch.no_grad()
def measure_correlations(job, corpus, step_count, update_count, weights_file=None):
    settings, base_weights = precision.build_settings(job, "auto")[0], load_base_weights(job)
    runtime, front = FrontRuntime(job.bundle_directory), replay_front(job.bundle_directory)
    rng = random.Random(0)
    for _ in range(int(update_count)):
        front.apply_step(rng.getrandbits(53), rng.gauss())
        runtime.prepare_front(front)
    trained = base_weights | (torch.load(weights_file) if weights_file else {})
    weights = {
        name: weight.double() for name, weight in (trained | convert_to_tensors(front.weights)).items()
    }
    batches = precision.generate_batches(job, precision.read_texts(corpus, "heldout"), 0)
    expected, payloads = [], {"float32": [], "int8": []}
    # Seeds this small never select the base front.
    for seed, notes in enumerate(itertools.islice(itertools.chain.from_iterable(batches), int(step_count))):
        passes = compute_exact_passes(settings, weights, runtime.manifest, notes, seed)
        expected.append(compute_scalar(settings, weights, notes, passes))
        step = PackedStep(
            input_ids=np.concatenate([note[:-1] for note in notes]),
            labels=np.concatenate([note[1:] for note in notes]),
            note_lengths=np.array([len(note) - 1 for note in notes]),
            note_keys=(),
        )
        payload = runtime.compute_payload(front, step, seed, Encoding.INT8)
        plus, minus = encode_passes(torch.stack(passes).float().numpy(), Encoding.INT8)
        payloads["int8"].append(payload)
        payloads["float32"].append(msgspec.structs.replace(payload, plus=plus, minus=minus))
    row = {}
    for server_precision in ("auto", "bfloat16"):
        with precision.open_engine(*precision.build_settings(job, server_precision), base_weights) as engine:
            precision.import_weights(engine, settings, trained)
            for name, steps in payloads.items():
                actual = [score.scalar for score in compute_round(engine, steps)[0]]
                row[f"server={server_precision} front={name}"] = np.corrcoef(expected, actual)[0, 1]
    print(*sys.argv[1:], *(f"{name}: {value:.4f}" for name, value in row.items()), sep=" | ")


if __name__ == "__main__":
    torch.set_num_threads(precision.THREAD_COUNT)
    measure_correlations(JobDirectory(Path(sys.argv[1])), *sys.argv[2:])
