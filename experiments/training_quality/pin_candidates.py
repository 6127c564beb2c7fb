"""Can notes that a pinned model generates show whether a later model is damaged? (journal/0570)

Usage: pin_candidates.py JOB_DIRECTORY DATA_DIRECTORY, with a job of `benchmarks.training_quality` for
MaintNorm and Banking77. Each line has the scores of a pin and of a candidate, as [loss, accuracy].
"""

import copy
import json
import random
import sys
from contextlib import closing
from pathlib import Path

import numpy as np

from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.evaluation.corpus import read_corpus
from splittune.inference.definition import run_blocks
from splittune.inference.numpy_operations import NumpyOperations
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.generation import sample_notes
from splittune.model.scoring import NoteScorer, Score, group_segments, load_tokenizer, score_tokens
from splittune.model.weight_arrays import load_base_arrays
from splittune.protocol.messages import StepPayload

ROUND_STEP_COUNT, STEP_TOKEN_COUNT = 32, 28


def score_sampled_notes(settings, source, other):
    """Return the scores of source and of other on about 2,000 tokens that source generates."""
    notes = []
    while sum(len(note) - 1 for note in notes) < 2048:
        notes += sample_notes(settings, source, 128, seed=len(notes))
    groups, architecture = list(group_segments(notes, 128)), settings.architecture
    return [
        Score.from_totals(np.concatenate([score_tokens(architecture, weights, group) for group in groups]))
        for weights in (source, other)
    ]


class Model:
    def __init__(self, job):
        self.settings, self.tokenizer = job.load_settings(), load_tokenizer(job)
        self.weights, self.totals, self.rng = load_base_arrays(job), RunningTotals(), random.Random(0)
        self.round_scores = []

    def build_payload(self, texts, label_fault=None):
        notes, lengths = [], []
        while sum(lengths) < STEP_TOKEN_COUNT:
            notes.append(self.tokenizer.encode_segments(self.rng.choice(texts), 64)[0])
            lengths.append(len(notes[-1]) - 1)
        operations = NumpyOperations(self.settings.architecture, self.weights, lengths)
        hidden = operations.embed_tokens(np.concatenate([note[:-1] for note in notes]))
        upload = run_blocks(operations, hidden, range(self.settings.cut_layer)).astype("<f2").tobytes()
        labels = [token_id for note in notes for token_id in note[1:]]
        if label_fault == "shuffled":
            self.rng.shuffle(labels)
        elif label_fault == "random":
            labels = self.rng.choices(range(self.settings.architecture.vocabulary_size), k=len(labels))
        return StepPayload(
            note_lengths=np.array(lengths, "<u2").tobytes(),
            labels=np.array(labels, "<i4").tobytes(),
            unseen_token_count=len(labels),
            plus=upload,
            minus=upload,
        )

    def train_copy(self, token_count, sources, **training):
        """A round's steps cycle through sources, each of which holds the arguments of build_payload."""
        result, settings = copy.copy(self), apply_overrides(self.settings, {"training": training})
        totals = result.totals = copy.deepcopy(self.totals)
        schedule, budget, result.round_scores = (
            settings.training.schedule,
            settings.training.get_token_budget(),
            [],
        )
        with closing(Engine(EngineSettings.from_job(settings, 1), self.weights)) as engine:
            while totals.token_count < self.totals.token_count + token_count:
                payloads = [
                    self.build_payload(*sources[index % len(sources)]) for index in range(ROUND_STEP_COUNT)
                ]
                round_size = sum(payload.token_count for payload in payloads), [0] * len(payloads)
                progress = build_round_progress(schedule, totals, budget, *round_size)
                result.round_scores.append(engine.train_round(payloads, progress))
                totals.add_round(*round_size)
            result.weights = self.weights | engine.copy_weights(is_averaged=True)
        return result


def main():
    job, data_directory = JobDirectory(Path(sys.argv[1])), Path(sys.argv[2])
    first, second, heldout = (
        [note.text for note in read_corpus(data_directory / f"{name}.jsonl")]
        for name in ("banking77/train", "maintnorm/train", "banking77/heldout")
    )
    scorer = NoteScorer.from_job(job, heldout[::8])

    def print_scores(label, pin, candidate):
        row = {"label": label, "tokens": [model.totals.token_count for model in (pin, candidate)]}
        for name, scores in (
            ("heldout", [scorer.compute_score(model.weights) for model in (pin, candidate)]),
            ("generated", score_sampled_notes(pin.settings, pin.weights, candidate.weights)),
        ):
            row[name] = [[round(score.loss, 2), round(score.accuracy, 1)] for score in scores]
        print(json.dumps(row), flush=True)

    earliest = Model(job).train_copy(2_000, [(first,)])
    early = earliest.train_copy(8_000, [(first,)])
    later = early.train_copy(29_000, [(first,)])
    pin = later.train_copy(110_000, [(first,)])
    for pair in (earliest, early), (early, later), (later, pin), (early, pin), (earliest, pin):
        print_scores("healthy", *pair)
    for label, sources, training in [
        ("healthy", [(first,)], {}),
        ("a second site joins", [(first,), (second,)], {}),
        ("only the second site, without rehearsal", [(second,)], {}),
        ("300 notes repeat", [(first[:: len(first) // 300],)], {}),
        ("half of the labels are shuffled", [(first,), (first, "shuffled")], {}),
        ("all labels are shuffled", [(first, "shuffled")], {}),
        ("learning_rate=0.1", [(first,)], {"learning_rate": 0.1}),
    ]:
        print_scores(label, pin, pin.train_copy(100_000, sources, **training))


if __name__ == "__main__":
    main()
