"""Measure what losing the whole optimizer state costs, as in a power loss of every server.

    optimizer_resets.py JOB_DIRECTORY CORPUS_DIRECTORY TOKEN_COUNT RESET_COUNT SEED

The resets are evenly spaced, and the last one precedes the final 5% of the tokens.
"""

import sys
from contextlib import closing
from pathlib import Path

import numpy as np

from splittune.evaluation.corpus import divide_notes, read_corpus
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.scoring import NoteScorer

job, corpus_directory = JobDirectory(Path(sys.argv[1])), Path(sys.argv[2])
token_count, reset_count, seed = map(int, sys.argv[3:6])
settings = apply_overrides(job.load_settings(), {"device": {"step_ratio": 0}})
devices = divide_notes(read_corpus(corpus_directory / "train.jsonl"), 100, seed=0)
texts = [[note.text for note in notes] for notes in devices]
scorer = NoteScorer.from_job(job, [note.text for note in read_corpus(corpus_directory / "heldout.jsonl")])
with closing(ServiceTraining(job, settings, texts, round_step_count=32, seed=seed)) as training:
    for reset_token_count in np.linspace(0, 0.95 * token_count, reset_count + 1)[1:]:
        training.train_until(reset_token_count)
        training._optimizer_states.clear()
        training.totals.update_count = 0  # Restarts Adam's bias correction, as the pool does.
    training.train_until(token_count)
    print(f"{reset_count=} {seed=}", scorer.compute_score(training.weights), flush=True)
