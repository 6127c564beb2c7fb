"""Compare models with the best possible predictor, on held-out tokens whose prefix is frequent in training.

    frequent_prefixes.py JOB CORPUS WEIGHTS_FILE...

After a prefix with 300 occurrences or more, the most frequent next token is nearly the Bayes-optimal choice.
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np
import torch
from safetensors.torch import load_file

from splittune.evaluation.corpus import read_corpus
from splittune.job.settings import JobDirectory
from splittune.model.scoring import group_segments, load_tokenizer
from splittune.model.transformer import predict_segments

MIN_PREFIX_COUNT = 300


class Prefix:
    def __init__(self):
        self.children, self.label_counts = {}, Counter()


def encode_split(job, corpus, split):
    """Yield each distinct note's tokens and number of occurrences."""
    tokenizer = load_tokenizer(job)
    for text, count in Counter(note.text for note in read_corpus(corpus / f"{split}.jsonl")).items():
        yield tokenizer.encode_segments(text, 2048)[0], count


def main(job, corpus, weights_paths):
    notes = [note for note, count in encode_split(job, corpus, "heldout") for _ in range(count)]
    root, prefixes = Prefix(), []
    for note in notes:
        prefix = root
        for label in note[1:].tolist():
            prefixes.append(prefix)
            prefix = prefix.children.setdefault(label, Prefix())
    for note, count in encode_split(job, corpus, "train"):
        prefix = root
        for label in note[1:].tolist():
            prefix.label_counts[label] += count
            if not (prefix := prefix.children.get(label)):
                break
    labels = np.concatenate([note[1:] for note in notes])
    is_frequent = np.array([prefix.label_counts.total() >= MIN_PREFIX_COUNT for prefix in prefixes])
    predictions = {"counts": [(prefix.label_counts.most_common(1) or [[-1]])[0][0] for prefix in prefixes]}
    architecture = job.load_settings().architecture
    for path in weights_paths:
        weights, batches = load_file(path), group_segments(notes, 1024)
        logits = (predict_segments(architecture, weights, batch)[0] for batch in batches)
        predictions[path] = torch.cat([rows.argmax(1) for rows in logits]).numpy()
    print(f"{is_frequent.mean():.1%} of {len(labels)} tokens have a frequent prefix")
    for name, predicted in predictions.items():
        is_correct = labels == predicted
        frequent, rare = is_correct[is_frequent].mean(), is_correct[~is_frequent].mean()
        print(f"{name}: {frequent:.2%} there, {rare:.2%} elsewhere")


if __name__ == "__main__":
    main(JobDirectory(Path(sys.argv[1])), Path(sys.argv[2]), sys.argv[3:])
