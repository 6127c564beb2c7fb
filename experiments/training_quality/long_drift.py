"""Train a tiny model with the production engine for the equivalent of months, on notes that keep changing.

    long_drift.py prepare JOB PRETRAINING_CORPUS
    long_drift.py train JOB PROBE_CORPUS ROUND_COUNT MATRIX_TARGET VECTOR_TARGET

At the horizon, rounds of 200,000 tokens have a rate of 1.4e-4, and a horizon has 50,000 rounds. The weights'
random walk depends on rate ** 2 * rounds, so 1,500 rounds at 8e-4 stand for one horizon of 10 billion tokens.
Matrices and vectors decay with that time constant toward a target: zero, base or none. A probe trains a copy
on PROBE_CORPUS, which the job has never seen. Run it from the repository's root (journal/0224).

Needs commit 4c1d67b.
"""

import dataclasses
import itertools
import json
import random
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
import torch

from splittune.device import FrontRuntime
from splittune.device.replay.front import Front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.workload import sample_steps
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.evaluation.corpus import read_corpus
from splittune.evaluation.full_training import FullTraining
from splittune.evaluation.options import FullTrainingSettings
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import MatrixOptimizer
from splittune.model.families import convert_from_canonical
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.scoring import NoteScorer
from splittune.model.weight_arrays import load_base_arrays
from splittune.protocol.messages import Encoding
from tests.support.models import build_model, save_model

ERA_COUNT, ERA_STEP_COUNT, ERA_ROUND_COUNT = 32, 2000, 750
ROUND_STEP_COUNT, PROBE_ROUND_COUNT = 4, 750
RATE_FACTOR, HORIZON_ROUNDS, DECAY_INTERVAL_ROUNDS = 8 / 6, 1500, 10


def read_texts(corpus, split):
    return [note.text for note in read_corpus(Path(corpus, f"{split}.jsonl"))]


def prepare_pretrained_job(job, corpus):
    model = build_model(intermediate_size=256)
    with tempfile.TemporaryDirectory() as directory:
        random_job = JobDirectory(Path(directory, "job"))
        prepare_job(PrepareOptions(model=save_model(model, Path(directory, "random"))), random_job.path)
        settings = FullTrainingSettings(MatrixOptimizer.MUON, 3e-3, 2048, 1, 1)
        training = FullTraining(random_job, read_texts(corpus, "train")[:30_000], 1_500_000, settings, seed=0)
        training.train_until(1_500_000)
        model.load_state_dict(convert_from_canonical(model.config, training.weights))
        prepare_job(PrepareOptions(model=save_model(model, Path(directory, "trained"))), job.path)


def compute_payloads(runtime, texts, step_count):
    front = Front(runtime.manifest, runtime.base_weights_path)
    steps = sample_steps(runtime.tokenizer, runtime.manifest.device, texts, step_count, seed=0)
    return [runtime.compute_payload(front, step, seed, Encoding.INT8) for seed, step in enumerate(steps)]


def generate_era(era_index):
    """Return the notes of one site with 8 pickers."""
    generator = PickNoteGenerator(seed=era_index, site_count=100)
    site_index = generator.get_site_index(0)
    devices = (index for index in itertools.count() if generator.get_site_index(index) == site_index)
    return [text for index in itertools.islice(devices, 8) for text in generator.generate_notes(index, 300)]


class DriftTraining:
    def __init__(self, settings, base_weights, targets_by_rank):
        self.engine, self.round_count = Engine(settings, base_weights), 0
        self._targets = {
            name: base_weights[name] * (targets_by_rank[weight.ndim] == "base")
            for name, weight in self.engine.weights.items()
            if targets_by_rank[weight.ndim] != "none"
        }

    def train_rounds(self, payloads, round_count):
        """Return the mean loss of the rounds."""
        rng, losses = random.Random(self.round_count), []
        for _ in range(round_count):
            steps = rng.sample(payloads, ROUND_STEP_COUNT)
            progress = RoundProgress(
                round_token_count=sum(step.token_count for step in steps),
                trained_token_count=10**10,  # Constant, which disables the engine's own decay.
                token_budget=10**15,
                update_count=self.round_count,
            )
            losses += [score.loss for score in self.engine.train_round(steps, progress)]
            self.round_count += 1
            if self.round_count % DECAY_INTERVAL_ROUNDS == 0:
                for name, target in self._targets.items():
                    weight = self.engine.weights[name]
                    weight += DECAY_INTERVAL_ROUNDS / HORIZON_ROUNDS * (target - weight)
                self.engine.apply_updates(dict.fromkeys(range(len(self.engine.tiles)), b""))
        return np.mean(losses)


def compute_scalars(engine, payloads):
    return [score.scalar for score in engine.compute_steps(payloads, lambda *_: None)]


def train_with_drift(job, probe_corpus, round_count, matrix_target, vector_target):
    runtime, base = FrontRuntime(job.bundle_directory), load_base_arrays(job)
    settings = EngineSettings.from_job(job.load_settings(), thread_count=1)
    rates = {
        name: getattr(settings.training, name) * RATE_FACTOR
        for name in ("learning_rate", "head_learning_rate", "vector_learning_rate")
    }
    constant_rate = {"reference_round_tokens": 1, "linear_round_tokens": 1, "horizon_tokens": 200_000}
    training_settings = msgspec.structs.replace(settings.training, **rates, **constant_rate)
    settings = dataclasses.replace(settings, training=training_settings)
    eras = [compute_payloads(runtime, generate_era(index), ERA_STEP_COUNT) for index in range(ERA_COUNT)]
    probe_payloads = compute_payloads(runtime, read_texts(probe_corpus, "train"), 3000)
    scorer = NoteScorer.from_job(job, read_texts(probe_corpus, "heldout")[::4])
    arguments = settings, base, {2: matrix_target, 1: vector_target}
    training, probe = DriftTraining(*arguments), DriftTraining(*arguments)
    exact_engine = Engine(dataclasses.replace(settings, precision="float32"), base)
    tile_indexes, era_losses = range(len(exact_engine.tiles)), []
    with closing(training.engine), closing(probe.engine), closing(exact_engine):
        for era_count in range(int(round_count) // ERA_ROUND_COUNT + 1):
            payloads = eras[era_count % ERA_COUNT]
            if era_count in (0, 2, 8) or era_count % ERA_COUNT == 0:
                for engine, index in itertools.product((probe.engine, exact_engine), tile_indexes):
                    engine.import_tile(index, training.engine.export_tile(index))
                scalars = [compute_scalars(engine, payloads[:400]) for engine in (probe.engine, exact_engine)]
                probe.round_count = training.round_count
                probe.train_rounds(probe_payloads, PROBE_ROUND_COUNT)
                score = scorer.compute_score(base | probe.engine.copy_weights(is_averaged=True))
                weights = training.engine.weights
                row = {
                    "rounds": training.round_count,
                    "cycle_loss": np.mean(era_losses[-ERA_COUNT:] or [np.nan]),
                    "probe_loss": score.loss,
                    "probe_accuracy": score.accuracy,
                    "scalar_correlation": np.corrcoef(*scalars)[0, 1],
                } | {
                    suffix: np.mean([weights[name].std() for name in weights if name.endswith(suffix)])
                    for suffix in ("mlp_input.weight", "head.weight", "norm.weight", "input.bias")
                }
                print(json.dumps({name: round(float(value), 4) for name, value in row.items()}), flush=True)
            era_losses.append(training.train_rounds(payloads, ERA_ROUND_COUNT))


if __name__ == "__main__":
    torch.set_num_threads(1)
    command = {"prepare": prepare_pretrained_job, "train": train_with_drift}[sys.argv[1]]
    command(JobDirectory(Path(sys.argv[2])), *sys.argv[3:])
