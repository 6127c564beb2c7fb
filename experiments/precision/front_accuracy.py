"""Train with one graph of the front, and score the held-out notes in float32 (journal/0210).

    front_accuracy.py JOB CORPUS TOKEN_COUNT int8|float32 SEED

32 devices share the notes and train their fronts. Uploads and servers use int8 in both variants.

Needs commit 4c1d67b.
"""

import sys
from contextlib import closing
from pathlib import Path

import msgspec
from product_precision import read_texts

from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer

DEVICE_COUNT = 32


def measure_accuracy(job, corpus, token_count, variant, seed):
    settings, texts = job.load_settings(), read_texts(corpus, "train")
    training_settings = msgspec.structs.replace(settings.training, token_budget=int(token_count))
    settings = msgspec.structs.replace(settings, training=training_settings)
    device_texts = [texts[index::DEVICE_COUNT] for index in range(DEVICE_COUNT)]
    scorer = NoteScorer.from_job(job, read_texts(corpus, "heldout"))
    training = ServiceTraining(job, settings, device_texts, round_step_count=DEVICE_COUNT, seed=int(seed))
    with closing(training):
        if variant == "float32":
            training._runtime._int8_graph = None
        training.train_until(int(token_count))
        print(*sys.argv[2:], training.token_count, scorer.compute_score(training.weights))


if __name__ == "__main__":
    measure_accuracy(JobDirectory(Path(sys.argv[1])), *sys.argv[2:])
