"""Measure scalars on a back that trains on the same few payloads, as under `bench` (journal/0192).

repeated_payloads.py JOB STEP_COUNT ROUND_COUNT repeated|fresh

With "fresh", the same notes get new seeds in each round, as on real devices.
"""

import dataclasses
import os
import sys
from contextlib import closing
from pathlib import Path

import numpy as np

from splittune.device import FrontRuntime
from splittune.device.replay.front import Front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.workload import sample_steps
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights

ROUND_TOKEN_COUNT = 30_000  # Selects the learning rate of a 24-server pool's rounds.


def describe_scores(engine, exact_engine, payloads):
    scores, exact_scores = (item.compute_steps(payloads, lambda *_: None) for item in (engine, exact_engine))
    values = np.array(
        [
            (score.scalar, score.linearized_scalar, exact.scalar, exact.linearized_scalar)
            for score, exact in zip(scores, exact_scores, strict=True)
        ]
    ).T
    ranks = np.corrcoef(values.argsort().argsort())
    return (
        f"loss {np.mean([score.loss for score in scores]):.3f} mean {values[0].mean():.1f} "
        f"rms {np.sqrt(np.mean(values[0] ** 2)):.1f} negative {np.mean(values[0] < 0):.2f} "
        f"agreement {ranks[0, 1]:.2f} in float32 {ranks[2, 3]:.2f} "
        f"correlation with float32 {np.corrcoef(values)[0, 2]:.3f}"
    )


def train_back(job, step_count, round_count, is_fresh):
    settings = EngineSettings.from_job(job.load_settings(), int(os.environ.get("THREADS", 2)))
    runtime, weights = FrontRuntime(job.bundle_directory), load_base_weights(job)
    front, texts = Front(runtime.manifest, runtime.base_weights_path), PickNoteGenerator().sample_notes()
    steps = list(sample_steps(runtime.tokenizer, runtime.manifest.device, texts, step_count, seed=0))

    def compute_payloads(index):
        return [runtime.compute_payload(front, step, seed) for seed, step in enumerate(steps, index << 16)]

    payloads = compute_payloads(0)
    with (
        closing(Engine(settings, weights)) as engine,
        closing(Engine(dataclasses.replace(settings, precision="float32"), weights)) as exact_engine,
    ):
        for index in range(round_count):
            progress = RoundProgress(
                round_token_count=ROUND_TOKEN_COUNT,
                trained_token_count=index * ROUND_TOKEN_COUNT,
                token_budget=10**12,
                update_count=index,
            )
            engine.train_round(compute_payloads(index + 1) if is_fresh else payloads, progress)
            if (index + 1) % 50 == 0:
                for tile_index in range(len(engine.tiles)):
                    exact_engine.import_tile(tile_index, engine.export_tile(tile_index))
                print(index + 1, describe_scores(engine, exact_engine, payloads), flush=True)


if __name__ == "__main__":
    train_back(JobDirectory(Path(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4] == "fresh")
