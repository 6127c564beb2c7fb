"""Score many rules for the weights' average on one run, with frozen fronts (journal/0271).

    average_windows.py train JOB CORPUS DIRECTORY SITE:TOKENS,SITE:TOKENS,... [SETTINGS_JSON]
    average_windows.py score JOB CORPUS DIRECTORY POWER...

`train` gives the sites their turns, and stores the mean live weights of each 40th of the devices' tokens.
`score` combines those means. A POWER of the form P@F restarts the average at the fraction F of the job.
"""

import json
import sys
from contextlib import closing
from pathlib import Path

import numpy as np
import torch

from splittune.evaluation.corpus import divide_notes, read_corpus
from splittune.evaluation.prefix_operations import PrefixOperations
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import group_segments, load_tokenizer
from splittune.model.transformer import run_model
from splittune.model.weight_arrays import load_base_arrays

PART_COUNT = 40


def train_sites(job, corpus, directory, turns, overrides="{}"):
    turns = [(site or None, int(count)) for site, count in (turn.split(":") for turn in turns.split(","))]
    stops = np.cumsum([count for _, count in turns])
    overrides = {"device": {"step_ratio": 0}, "training": json.loads(overrides)}
    devices, base = divide_notes(read_corpus(corpus / "train.jsonl"), 64, 0), load_base_arrays(job)
    sites = sorted({note.site or "" for notes in devices for note in notes})
    devices = [[note for note in notes if (note.site or "") == site] for notes in devices for site in sites]
    devices = [notes for notes in devices if notes]
    training = ServiceTraining(
        job,
        apply_overrides(job.load_settings(), overrides),
        [[note.text for note in notes] for notes in devices],
        round_step_count=32,
        seed=0,
        device_sites=[notes[0].site or "" for notes in devices],
    )
    directory.mkdir(parents=True, exist_ok=True)
    with closing(training):
        for index in range(PART_COUNT):
            sums, count = dict.fromkeys(training._engine.weights, 0), 0
            while training.token_count < stops[-1] * (index + 1) // PART_COUNT:
                site = turns[np.searchsorted(stops, training.token_count, "right")][0]
                training.train_until(training.token_count + 1, site)
                for name, weight in training._engine.weights.items():
                    sums[name] += weight - base[name]
                count += 1
            means = {name: (total / count).astype(np.float16) for name, total in sums.items()}
            np.savez(directory / f"{index}.npz", token_count=training.totals.token_count, **means)
    print(dict(training.site_token_counts))


@torch.no_grad()
def compute_score(job, weights, texts):
    """Return accuracy and loss, with bfloat16 products."""
    tokenizer, architecture = load_tokenizer(job), job.load_settings().architecture
    segments = sorted((tokenizer.encode_segments(text, 2048)[0] for text in texts), key=np.ndarray.tolist)
    weights = {
        name: weight.bfloat16() if "mlp" in name and weight.ndim == 2 else weight
        for name, weight in weights.items()
    }
    totals = np.zeros(3)
    for batch in group_segments(segments, 2048):
        operations = PrefixOperations(architecture, weights, [note[:-1] for note in batch], torch.bfloat16)
        logits = run_model(operations, operations.token_ids)[operations.row_indexes]
        labels = torch.from_numpy(np.concatenate([note[1:] for note in batch])).long()
        loss = torch.nn.functional.cross_entropy(logits, labels, reduction="sum")
        totals += [100 * (logits.argmax(1) == labels).sum().item(), loss.item(), len(labels)]
    return f"{totals[0] / totals[2]:.2f} ({totals[1] / totals[2]:.3f})"


def score_rules(job, corpus, directory, *rules):
    torch.set_num_threads(1)
    parts = [np.load(directory / f"{index}.npz") for index in range(PART_COUNT)]
    stops = np.array([0, *(part["token_count"] for part in parts)], float)
    notes = read_corpus(corpus / "heldout.jsonl")
    for rule in rules:
        power, _, fraction = rule.partition("@")
        positions = np.maximum(stops - stops[round(float(fraction or 0) * PART_COUNT)], 0)
        shares, weights = np.diff((positions / positions[-1]) ** (float(power) + 1)), load_base_weights(job)
        for part, share in zip(parts, shares, strict=True):
            for name in set(part) & set(weights) if share > 1e-4 else ():
                weights[name] = weights[name].add(torch.from_numpy(part[name]), alpha=share)
        scores = {
            site: compute_score(job, weights, [note.text for note in notes if note.site == site])
            for site in dict.fromkeys(note.site for note in notes)
        }
        print(directory.name, rule, scores, flush=True)


if __name__ == "__main__":
    command, job_path, corpus_path, output_path, *arguments = sys.argv[1:]
    function = {"train": train_sites, "score": score_rules}[command]
    function(JobDirectory(Path(job_path)), Path(corpus_path), Path(output_path), *arguments)
