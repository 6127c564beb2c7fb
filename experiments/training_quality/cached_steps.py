"""Steps of the unperturbed base front, which the first run computes into a cache file."""

import json
import pickle
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from splittune.inference.definition import run_blocks
from splittune.inference.numpy_operations import NumpyOperations, limit_blas_threads
from splittune.model.scoring import group_segments, load_tokenizer
from splittune.model.weight_arrays import load_front_arrays
from splittune.protocol.messages import StepPayload


def fill_cache(job, path, cache_path, token_count):
    settings, tokenizer, weights = job.load_settings(), load_tokenizer(job), load_front_arrays(job)
    texts = [json.loads(line)["text"] for line in path.read_text().splitlines()]
    random.Random(0).shuffle(texts)
    notes, total = [], 0
    for text in texts:
        notes += tokenizer.encode_segments(text, 256)
        if (total := total + len(notes[-1]) - 1) > token_count:
            break

    def run_front(batch):
        operations = NumpyOperations(settings.architecture, weights, [len(note) - 1 for note in batch])
        hidden = operations.embed_tokens(np.concatenate([note[:-1] for note in batch]))
        return run_blocks(operations, hidden, range(settings.cut_layer)).astype("<f2").tobytes()

    limit_blas_threads(1)
    with cache_path.open("wb") as file, ThreadPoolExecutor(8) as executor:
        file.writelines(executor.map(run_front, group_segments(notes, 512)))
    cache_path.with_suffix(".pickle").write_bytes(pickle.dumps(notes))


def load_steps(job, path, cache_path, token_count, max_step_tokens=1):
    """Yield steps of up to max_step_tokens tokens, or of one longer note."""
    if not cache_path.with_suffix(".pickle").exists():
        fill_cache(job, path, cache_path, token_count)
    row_bytes = 2 * job.load_settings().architecture.hidden_size
    with cache_path.open("rb") as file:
        for notes in group_segments(
            pickle.loads(cache_path.with_suffix(".pickle").read_bytes()), max_step_tokens
        ):
            lengths = [len(note) - 1 for note in notes]
            rows = file.read(sum(lengths) * row_bytes)
            yield StepPayload(
                note_lengths=np.array(lengths, "<u2").tobytes(),
                labels=np.concatenate([note[1:] for note in notes]).astype("<i4").tobytes(),
                plus=rows,
                minus=rows,
                unseen_token_count=sum(lengths),
            )


def group_steps(steps, token_count):
    group, total = [], 0
    for step in steps:
        group.append(step)
        if (total := total + step.token_count) >= token_count:
            yield group
            group, total = [], 0


def describe_scores(steps, scores):
    token_count = sum(step.token_count for step in steps)
    accuracy = sum(score.unseen_correct_count for score in scores) / token_count
    return f"{100 * accuracy:.2f} ({sum(score.unseen_loss_sum for score in scores) / token_count:.4f})"
