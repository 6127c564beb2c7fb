"""Measure full training's accuracy on a token budget too large for `splittune compare` on one machine.

Start it with torchrun, one process per two cores. Rank 0 prints the held-out score as JSON.
"""

import argparse
import os
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec
import torch
from torch import distributed

from splittune.cli.compare import parse_full_settings
from splittune.common.machine import count_usable_cores
from splittune.device.notes.packer import TokenIds
from splittune.evaluation.corpus import read_corpus
from splittune.evaluation.full_training import FullTraining
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer


class DataParallelTraining(FullTraining):
    """Every rank draws the same batch and computes a share of its gradient."""

    def compute_gradients(self, segments: Sequence[TokenIds], loss_scale: float) -> None:
        super().compute_gradients(
            segments[distributed.get_rank() :: distributed.get_world_size()], loss_scale
        )
        weights = list(self.weights.values())
        gradients = [torch.zeros_like(weight) if weight.grad is None else weight.grad for weight in weights]
        total = torch.cat([gradient.flatten().bfloat16() for gradient in gradients])
        distributed.all_reduce(total)
        for weight, part in zip(weights, total.split([weight.numel() for weight in weights]), strict=True):
            weight.grad = part.float().view_as(weight)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--job-directory", "--train", "--heldout"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument("--token-budget", type=int, required=True)
    parser.add_argument("--full-settings", type=parse_full_settings, required=True)
    arguments = parser.parse_args()

    torch.set_num_threads(max(1, count_usable_cores() // int(os.environ["LOCAL_WORLD_SIZE"])))
    job, token_budget = JobDirectory(arguments.job_directory), arguments.token_budget
    scorer = NoteScorer.from_job(job, [note.text for note in read_corpus(arguments.heldout)])
    texts = [note.text for note in read_corpus(arguments.train)]
    training = DataParallelTraining(job, texts, token_budget, arguments.full_settings, seed=0)
    distributed.init_process_group("gloo")
    for percent in range(5, 101, 5):
        training.train_until(token_budget * percent // 100)
        if distributed.get_rank() == 0:
            print(f"{training.token_count:,} of {token_budget:,} tokens", file=sys.stderr)
    if distributed.get_rank() == 0:
        print(msgspec.json.encode(scorer.compute_score(training.weights)).decode())
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
