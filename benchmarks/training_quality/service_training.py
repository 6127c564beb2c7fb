"""Measure the service's accuracy with a model that is too large for `splittune compare`, in one process.

Prints the held-out score of the averaged weights, with the base front, as JSON. See also full_training.py.
"""

import argparse
import json
import sys
from contextlib import closing
from pathlib import Path

import msgspec

from splittune.common.machine import count_usable_cores
from splittune.evaluation.corpus import divide_notes, read_corpus
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--job-directory", "--train", "--heldout"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument("--token-budget", type=int, required=True)
    parser.add_argument("--round-steps", type=int, default=32)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=count_usable_cores())
    arguments = parser.parse_args()

    job = JobDirectory(arguments.job_directory)
    devices = divide_notes(read_corpus(arguments.train), None, arguments.seed)
    training = ServiceTraining(
        job,
        job.load_settings(),
        [[note.text for note in notes] for notes in devices],
        round_step_count=arguments.round_steps,
        seed=arguments.seed,
        device_sites=[notes[0].site or "" for notes in devices],
        thread_count=arguments.threads,
    )
    with closing(training):
        while (token_count := training.token_count) < arguments.token_budget:
            training.train_until(token_count + 1)
            if training.token_count == token_count:  # Every device is idle.
                break
            print(f"{training.token_count:,} of {arguments.token_budget:,} tokens", file=sys.stderr)
        weights, counts = (
            training.weights,
            {"tokens": training.token_count, "rounds": training.totals.update_count},
        )
    del training  # Frees the engine's memory.
    heldout_texts = [note.text for note in read_corpus(arguments.heldout)]
    score = NoteScorer.from_job(job, heldout_texts, arguments.threads).compute_score(weights)
    print(json.dumps(counts | msgspec.structs.asdict(score)))


if __name__ == "__main__":
    main()
