"""Measure the errors of the engine's scalars, against float64 on a device's unrounded passes.

    python -m benchmarks.engine.scalar_errors --job-directory job --notes notes.jsonl --sample-file sample

Prints one JSON row for each upload encoding and precision. Errors are in standard deviations of the exact
scalars. The passes and the exact scalars take minutes to compute, so the sample file keeps them.
"""

import argparse
import dataclasses
import json
import os
import pickle
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import msgspec
import numpy as np

from benchmarks.engine.scalar_fidelity import StepSample, train_back
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.tiles import TiledTensors
from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import NumpyOperations, compute_softmax
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import convert_to_tensors
from splittune.model.transformer import Weights
from splittune.model.weight_arrays import open_base_arrays
from splittune.protocol.activations import SUPPORTED_ENCODINGS, encode_passes
from splittune.protocol.messages import Encoding, StepPayload

_ROUND_STEP_COUNT = 100
_EXACT_BATCH_STEP_COUNT = 10
_ERROR_THRESHOLDS = (0.3, 0.1)


class ExactStep(NamedTuple):
    payload: StepPayload  # Without its passes.
    passes: np.ndarray
    scalar: float


def compute_exact_steps(
    job: JobDirectory, settings: EngineSettings, weights: Weights, texts: Sequence[str], step_count: int
) -> list[ExactStep]:
    all_passes = []

    def record_passes(passes: np.ndarray, _: Encoding) -> tuple[bytes, bytes]:
        all_passes.append(passes.copy())
        return b"", b""

    with mock.patch("splittune.device.runtime.encode_passes", record_passes):
        sample = StepSample(job, texts, step_count, settings.thread_count)
    exact_weights, scalars = {name: weight.double().numpy() for name, weight in weights.items()}, []
    for start in range(0, step_count, _EXACT_BATCH_STEP_COUNT):
        batch = slice(start, start + _EXACT_BATCH_STEP_COUNT)
        note_lengths = [length for step in sample.steps[batch] for length in step.note_lengths.tolist()]
        operations = NumpyOperations(settings.architecture, exact_weights, note_lengths)
        labels = np.concatenate([step.labels for step in sample.steps[batch]])
        plus_losses, minus_losses = (
            -np.log(
                compute_softmax(run_back(operations, hidden, settings.cut_layer))[range(len(labels)), labels]
            )
            for hidden in np.concatenate(all_passes[batch], axis=1, dtype=np.float64)
        )
        stops = np.cumsum([step.token_count for step in sample.steps[batch]])
        differences = np.split(plus_losses - minus_losses, stops[:-1])
        scalars += [float(part.mean()) / (2 * settings.epsilon) for part in differences]
    return list(map(ExactStep, sample.payloads, all_passes, scalars))


def load_weights(engine: Engine, weights: Weights) -> None:
    """Adapters that weights lacks keep their initial values."""
    shapes = {name: weight.shape for name, weight in engine.weights.items()}
    tensors = TiledTensors(shapes, {**engine.weights, **weights})
    for index, tile in enumerate(engine.tiles):
        engine.import_tile(index, tensors.get_tile(tile).tobytes())


def measure_errors(engine: Engine, steps: Sequence[ExactStep], encoding: Encoding) -> dict[str, float]:
    payloads, scalars = [], []
    for step in steps:
        plus, minus = encode_passes(step.passes, encoding)
        payloads.append(msgspec.structs.replace(step.payload, plus=plus, minus=minus, encoding=encoding))
    for start in range(0, len(steps), _ROUND_STEP_COUNT):
        scores = engine.compute_steps(payloads[start : start + _ROUND_STEP_COUNT], lambda *_: None)
        scalars += [score.scalar for score in scores]
    expected = np.array([step.scalar for step in steps])
    errors = np.abs(scalars - expected) / expected.std()
    return {
        "step_count": len(steps),
        "max_error": round(errors.max(), 4),
        "rms_error": round(np.sqrt(np.square(errors).mean()), 5),
        **{f"count_above_{limit}": int((errors > limit).sum()) for limit in _ERROR_THRESHOLDS},
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--notes", type=Path, required=True, help="JSON Lines with `text`")
    parser.add_argument("--sample-file", type=Path, required=True, help="written unless it exists")
    parser.add_argument("--steps", type=int, default=3000)
    parser.add_argument("--training-steps", type=int, default=0, help="first train the back on other notes")
    parser.add_argument("--precisions", nargs="+", default=["auto", "float32"])
    parser.add_argument("--encodings", nargs="+", type=Encoding, default=SUPPORTED_ENCODINGS)
    arguments = parser.parse_args()

    job = JobDirectory(arguments.job_directory)
    settings = EngineSettings.from_job(job.load_settings(), len(os.sched_getaffinity(0)))
    if not arguments.sample_file.exists():
        texts = [json.loads(line)["text"] for line in arguments.notes.read_bytes().splitlines()]
        weights: Weights = convert_to_tensors(open_base_arrays(job))
        if arguments.training_steps:
            sample = StepSample(job, texts[1::2], arguments.training_steps, settings.thread_count)
            weights, texts = train_back(settings, weights, sample), texts[::2]
        rows = list(map(tuple, compute_exact_steps(job, settings, weights, texts, arguments.steps)))
        arguments.sample_file.write_bytes(pickle.dumps((weights, rows)))
    weights, rows = pickle.loads(arguments.sample_file.read_bytes())
    for precision in arguments.precisions:
        # As in a pool, the calibration uses the base weights.
        with closing(
            Engine(dataclasses.replace(settings, precision=precision), open_base_arrays(job))
        ) as engine:
            load_weights(engine, weights)
            for encoding in arguments.encodings:
                errors = measure_errors(engine, [ExactStep(*row) for row in rows], encoding)
                print(json.dumps({"precision": precision, "encoding": encoding} | errors), flush=True)


if __name__ == "__main__":
    main()
