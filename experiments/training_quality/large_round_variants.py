"""Compare optimizer settings and stale shares on the quality table's large rounds, computing the front once.

Without --variant, the command links each round into every subdirectory of --round-directory. A variant
consumes the rounds of one such subdirectory. The optimizer counts a round's tokens --scale times.

Needs commit 4c1d67b.
"""

import argparse
import dataclasses
import pickle
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import torch

from benchmarks.training_quality.large_rounds import RoundSource
from splittune.engine import optimizer
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.evaluation.corpus import read_corpus
from splittune.evaluation.scores import compute_site_scores
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TrainingSettings
from splittune.model.scoring import NoteScorer
from splittune.model.weight_arrays import load_base_arrays, load_front_arrays

MEMBER_COUNT = 12
MAX_QUEUED_ROUND_COUNT = 12


def write_rounds(job: JobDirectory, arguments: argparse.Namespace) -> None:
    texts = [note.text for note in read_corpus(arguments.corpus_directory / "train.jsonl")]
    source = RoundSource(job, texts, 0, ThreadPoolExecutor(arguments.threads))
    for index in range(arguments.round_count):
        path = arguments.round_directory / "partial"
        path.write_bytes(pickle.dumps(source.generate_round(arguments.step_count)))
        while any(arguments.round_directory.glob(f"*/{index - MAX_QUEUED_ROUND_COUNT}")):
            time.sleep(1)
        for directory in filter(Path.is_dir, arguments.round_directory.iterdir()):
            (directory / str(index)).hardlink_to(path)
        path.unlink()


def train_variant(job: JobDirectory, arguments: argparse.Namespace) -> None:
    variant, settings = arguments.variant, EngineSettings.from_job(job.load_settings(), arguments.threads)
    vars(optimizer).update(variant.get("optimizer", {}))
    training = msgspec.convert(variant.get("training", {}), TrainingSettings)
    settings = dataclasses.replace(settings, uses_midpoint_gradient=True, training=training)
    engine, stale_count = Engine(settings, load_base_arrays(job)), variant["stale_member_count"]
    notes = [
        type(note)(text=note.text, site="all")
        for note in read_corpus(arguments.corpus_directory / "heldout.jsonl")
    ]
    scorer = NoteScorer.from_job(job, [note.text for note in notes], arguments.threads)
    updates, token_count = {}, 0

    def compute_shares(ranks: range, weight: int) -> None:
        for rank in ranks:
            engine.compute_steps(
                payloads[rank::MEMBER_COUNT],
                lambda tile, gradient: gradients[tile].extend([gradient] * weight),
            )

    def reduce_tile(tile: int):
        return engine.reduce_tile(engine.store.version, tile, gradients[tile], progress)

    for index in range(arguments.round_count):
        while not (path := arguments.round_directory / str(index)).exists():
            time.sleep(1)
        payloads, gradients = pickle.loads(path.read_bytes()), [[] for _ in engine.tiles]
        path.unlink()
        compute_shares(range(stale_count), 1)
        if updates:
            engine.apply_updates(updates)
        if index and index % arguments.read_interval == 0:
            weights = load_front_arrays(job) | engine.copy_weights(is_averaged=True)
            score = compute_site_scores(notes, scorer.compute_totals(weights))["all"]
            print(
                f"{index} rounds, {token_count} tokens: {score.accuracy:.2f} ({score.loss:.4f})", flush=True
            )
        compute_shares(range(stale_count, MEMBER_COUNT), variant.get("current_weight", 1))
        progress = RoundProgress(
            round_token_count=arguments.scale * sum(payload.token_count for payload in payloads),
            trained_token_count=token_count,
            token_budget=training.get_token_budget(),
            update_count=index,
        )
        token_count += progress.round_token_count
        updates = dict(enumerate(engine.workers.run_tasks(reduce_tile, range(len(engine.tiles)))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("job", "corpus", "round"):
        parser.add_argument(f"--{name}-directory", type=Path, required=True)
    parser.add_argument("--step-count", type=int, default=9500)
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=199)
    parser.add_argument("--read-interval", type=int, default=22, help="in rounds")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument(
        "--variant",
        type=lambda text: tomllib.loads(text.replace(" ", "\n")),
        help="such as 'stale_member_count=3 current_weight=2 training.learning_rate=6e-4'",
    )
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    (train_variant if arguments.variant else write_rounds)(JobDirectory(arguments.job_directory), arguments)


if __name__ == "__main__":
    main()
