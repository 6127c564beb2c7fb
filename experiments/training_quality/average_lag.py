"""Measure how much of the live weights' gain on new text the average has, in an old job (journal/0271).

    average_lag.py JOB FIRST_CORPUS NEW_CORPUS AGE_TOKENS

The job trains on 100,000 tokens of FIRST_CORPUS. Its age is then set to AGE_TOKENS. Each round of 32 steps
of NEW_CORPUS counts as 200,000 tokens in the schedule, so 150 rounds stand for 30M tokens at the peak rate.
"""

import sys
from contextlib import closing
from pathlib import Path

import msgspec

from splittune.evaluation import service_training
from splittune.evaluation.corpus import read_corpus
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.scoring import NoteScorer

ROUND_TOKEN_COUNT = 200_000

job, corpora, age_tokens = JobDirectory(Path(sys.argv[1])), list(map(Path, sys.argv[2:4])), int(sys.argv[4])
overrides = {"device": {"step_ratio": 0}, "training": {"rehearsal_ratio": 0}}
texts = [[note.text for note in read_corpus(corpus / "train.jsonl")] for corpus in corpora]
scorer = NoteScorer.from_job(job, [note.text for note in read_corpus(corpora[1] / "heldout.jsonl")][::4])
training = service_training.ServiceTraining(
    job,
    apply_overrides(job.load_settings(), overrides),
    [site_texts[index::32] for site_texts in texts for index in range(32)],
    round_step_count=32,
    seed=0,
    device_sites=["first"] * 32 + ["new"] * 32,
)
build_round_progress = service_training.build_round_progress
with closing(training):
    training.train_until(100_000, "first")
    for round_index in range(151):
        if round_index in (0, 50, 100, 150):
            average = training.weights
            live = average | training._engine.copy_weights()
            print(round_index * ROUND_TOKEN_COUNT, *map(scorer.compute_score, (live, average)), flush=True)
        service_training.build_round_progress = lambda *arguments, index=round_index: msgspec.structs.replace(
            build_round_progress(*arguments),
            round_token_count=ROUND_TOKEN_COUNT,
            trained_token_count=age_tokens + index * ROUND_TOKEN_COUNT,
        )
        training.train_until(training.token_count + 1, "new")
