"""Measure what one device can do to the model, with the production training code and frozen fronts.

    faulty_devices.py JOB_DIRECTORY CORPUS_DIRECTORY TOKEN_COUNT FAULT

100 devices train for TOKEN_COUNT tokens, and device 0 has FAULT. Then device 0 trains alone.
"""

import sys
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from splittune.evaluation.corpus import divide_notes, read_corpus
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.scoring import NoteScorer

job, corpus_directory, token_count = JobDirectory(Path(sys.argv[1])), Path(sys.argv[2]), int(sys.argv[3])
settings = apply_overrides(job.load_settings(), {"device": {"step_ratio": 0, "max_passes_per_note": 100}})
rng, vocabulary_size = np.random.default_rng(0), settings.architecture.vocabulary_size
FAULTS = {
    "none": lambda labels: labels,
    "random": lambda labels: rng.integers(vocabulary_size, size=len(labels)),
    "shifted": lambda labels: np.roll(labels, 1),
    "constant": lambda labels: np.full(len(labels), 777),
}
change_labels = FAULTS[sys.argv[4]]


class FaultyTraining(ServiceTraining):
    def _compute_payload(self, device_index, step):
        payload = super()._compute_payload(device_index, step)
        if device_index:
            return payload
        return msgspec.structs.replace(payload, labels=change_labels(step.labels).astype("<i4").tobytes())


devices = divide_notes(read_corpus(corpus_directory / "train.jsonl"), 100, seed=0)
scorer = NoteScorer.from_job(job, [note.text for note in read_corpus(corpus_directory / "heldout.jsonl")])
texts, sites = [[note.text for note in notes] for notes in devices], ["faulty"] + ["other"] * 99
# Rehearsal would count the other devices as an absent site, which one site's devices are not.
settings = apply_overrides(settings, {"training": {"rehearsal_ratio": 0}})
with closing(
    FaultyTraining(job, settings, texts, round_step_count=32, seed=0, device_sites=sites)
) as training:
    training.train_until(token_count)
    print(sys.argv[4], "among 100", scorer.compute_score(training.weights), flush=True)
    for step_count in (100, 500):
        training.train_until(token_count + 32 * step_count, "faulty")
        print(sys.argv[4], f"alone for {step_count=}", scorer.compute_score(training.weights), flush=True)
