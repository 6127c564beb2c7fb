"""Measure full training's accuracy on a token budget too large for `splittune compare`, on all usable cores.

Prints the held-out score as JSON after each of --read-count equal parts of the budget.
"""

import argparse
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import torch
from safetensors.torch import save_file

from splittune.cli.compare import parse_full_settings
from splittune.common.machine import count_usable_cores
from splittune.evaluation.corpus import read_corpus
from splittune.evaluation.full_training import FullTraining
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--job-directory", "--train", "--heldout"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument("--token-budget", type=int, required=True)
    parser.add_argument("--full-settings", type=parse_full_settings, required=True)
    parser.add_argument("--head-learning-rate-ratio", type=float)
    parser.add_argument("--read-count", type=int, default=1)
    parser.add_argument("--threads", type=int, default=count_usable_cores())
    parser.add_argument(
        "--intra-op-threads", type=int, default=1, help="of --threads; for a batch of one microbatch"
    )
    parser.add_argument(
        "--weights", type=Path, help="write the weights to this safetensors file at each read"
    )
    arguments = parser.parse_args()

    torch.set_num_threads(arguments.intra_op_threads)
    job, token_budget = JobDirectory(arguments.job_directory), arguments.token_budget
    settings = arguments.full_settings
    if (ratio := arguments.head_learning_rate_ratio) is not None:
        settings = msgspec.structs.replace(settings, head_learning_rate_ratio=ratio)
    heldout_texts = [note.text for note in read_corpus(arguments.heldout)]
    scorer = NoteScorer.from_job(job, heldout_texts, arguments.threads)
    texts = [note.text for note in read_corpus(arguments.train)]
    with ThreadPoolExecutor(max(1, arguments.threads // arguments.intra_op_threads)) as executor:
        training = FullTraining(job, texts, token_budget, settings, seed=0, executor=executor)
        for read_number in range(1, arguments.read_count + 1):
            while training.token_count < token_budget * read_number // arguments.read_count:
                training.train_until(training.token_count + 1)
                print(f"{training.token_count:,} of {token_budget:,} tokens", file=sys.stderr)
            if arguments.weights:
                save_file(training.weights, arguments.weights)
            score = msgspec.structs.asdict(scorer.compute_score(training.weights))
            print(json.dumps({"tokens": training.token_count} | score), flush=True)


if __name__ == "__main__":
    main()
