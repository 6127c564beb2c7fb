"""Compare the gradient norms of degenerate uploads with those of honest steps of the same length.

    python -m benchmarks.engine.upload_weight --job-directory job --training-steps 0 1000

Each figure is the largest ratio, over the sampled steps, to the gradient norm of the unaltered step.
median_tile is the largest, over all uploads, of the median of the tiles' ratios.
"""

import argparse
import dataclasses
import json
import math
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.engine.scalar_fidelity import StepSample
from splittune.common.buffers import Buffer
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import NonFiniteStepsError, RoundProgress
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TensorEncoding
from splittune.model.job_weights import load_base_weights
from splittune.protocol.activations import decode_passes, encode_passes
from splittune.protocol.messages import StepPayload

_ROUND_STEP_COUNT = 8


def generate_uploads(
    step: StepPayload, hidden_size: int, max_activation: float
) -> Iterator[tuple[str, StepPayload]]:
    honest = decode_passes(step, hidden_size)[0]
    noise = np.random.default_rng(0).normal(size=honest.shape)
    activations = {f"scale_{scale:g}": honest * scale for scale in (0, 1e-6, 1e-4, 1e-2, 30)}
    activations |= {f"noise_{scale:g}": noise * scale for scale in (1e-2, 1, 100)}
    activations |= {"constant": np.ones_like(honest), "repeated_row": honest[[-1] * len(honest)]}
    for name, values in activations.items():
        plus, minus = encode_passes(
            np.stack([values, values]).clip(-max_activation, max_activation), step.encoding
        )
        upload = msgspec.structs.replace(step, plus=plus, minus=minus)
        yield name, upload
        if name in ("scale_0", "noise_1", "repeated_row"):
            yield f"{name}_one_label", msgspec.structs.replace(upload, labels=step.labels[:4] * len(honest))


def compute_tile_norms(engine: Engine, step: StepPayload) -> np.ndarray:
    norms = np.full(len(engine.tiles), math.inf)

    def add_tile(tile_index: int, gradient: Buffer) -> None:
        values = np.frombuffer(gradient, "<f4", engine.tiles[tile_index].size, offset=4)
        norms[tile_index] = math.sqrt(np.einsum("i,i", values, values, dtype=np.float64))

    with suppress(NonFiniteStepsError):
        engine.compute_steps([step], add_tile)
    return norms


def train_engine(engine: Engine, payloads: list[StepPayload]) -> float:
    """Train on payloads as a whole job, and return the mean loss of the last quarter of them."""
    budget, trained_token_count, losses = sum(step.token_count for step in payloads), 0, []
    for update_count, start in enumerate(range(0, len(payloads), _ROUND_STEP_COUNT)):
        steps = payloads[start : start + _ROUND_STEP_COUNT]
        progress = RoundProgress(
            round_token_count=sum(step.token_count for step in steps),
            trained_token_count=trained_token_count,
            token_budget=budget,
            update_count=update_count,
        )
        losses += [score.loss for score in engine.train_round(steps, progress)]
        trained_token_count += progress.round_token_count
    return float(np.mean(losses[-len(losses) // 4 :]))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--training-steps", type=int, nargs="+", default=[0])
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()

    job, texts = JobDirectory(arguments.job_directory), PickNoteGenerator().sample_notes()
    job_settings = job.load_settings()
    settings = EngineSettings.from_job(job_settings, arguments.threads)
    training = msgspec.structs.replace(settings.training, gradient_encoding=TensorEncoding.FLOAT32)
    settings = dataclasses.replace(settings, training=training)
    steps = StepSample(job, texts[::2], arguments.steps).payloads
    for step_count in arguments.training_steps:
        result: dict[str, float] = {"training_step_count": step_count}
        with closing(Engine(settings, load_base_weights(job))) as engine:
            if step_count:
                result["loss"] = train_engine(engine, StepSample(job, texts[1::2], step_count).payloads)
            for step in steps:
                honest_norms = compute_tile_norms(engine, step)
                for name, upload in generate_uploads(
                    step, job_settings.architecture.hidden_size, job_settings.max_activation
                ):
                    norms = compute_tile_norms(engine, upload)
                    for key, ratio in (
                        (name, np.linalg.norm(norms) / np.linalg.norm(honest_norms)),
                        ("median_tile", np.median(norms / honest_norms)),
                    ):
                        result[key] = max(result.get(key, 0), round(float(ratio), 1))
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
