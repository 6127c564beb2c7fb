"""Measure held-out accuracy against a pool's time, at one round size, in the simulation of `large_rounds`.

    python -m benchmarks.training_quality.learning_speed --job-directory JOB \\
        --corpus-directory DATA/generated --round-steps 12000 --stale-share 0.25 --steps-per-second 15000

JOB is the job that `python -m benchmarks.training_quality` prepares for the case `large-rounds`. Prints a
line of JSON after each --read-tokens, with the minutes that a pool at --steps-per-second would have taken.
"""

import argparse
import json
from contextlib import closing
from pathlib import Path

from benchmarks.training_quality.large_rounds import LargeRoundTraining
from splittune.common.machine import count_usable_cores
from splittune.evaluation.corpus import read_corpus
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--corpus-directory", type=Path, required=True)
    parser.add_argument("--round-steps", type=int, required=True)
    parser.add_argument("--steps-per-second", type=float, required=True)
    parser.add_argument("--stale-share", type=float, default=0.0)
    parser.add_argument("--token-budget", type=int, default=60_000_000)
    parser.add_argument("--read-tokens", type=int, default=5_000_000)
    parser.add_argument("--cores", type=int, default=count_usable_cores())
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()

    job = JobDirectory(arguments.job_directory)
    train_texts, heldout_texts = (
        [note.text for note in read_corpus(arguments.corpus_directory / f"{split}.jsonl")]
        for split in ("train", "heldout")
    )
    scorer = NoteScorer.from_job(job, heldout_texts, arguments.cores)
    training = LargeRoundTraining(
        job, train_texts, arguments.round_steps, arguments.seed, arguments.cores, arguments.stale_share
    )
    with closing(training):
        for token_count in range(arguments.read_tokens, arguments.token_budget + 1, arguments.read_tokens):
            training.train_until(token_count)
            score, round_count = scorer.compute_score(training.weights), training.totals.update_count
            reading = {
                "tokens": training.token_count,
                "rounds": round_count,
                "minutes": round(round_count * arguments.round_steps / arguments.steps_per_second / 60, 2),
                "accuracy": round(score.accuracy, 2),
                "loss": round(score.loss, 4),
            }
            print(json.dumps(reading), flush=True)


if __name__ == "__main__":
    main()
