"""Steps of the unperturbed base front, which runs once for each distinct prefix of a block of notes."""

import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor
from functools import cache

import numpy as np
import torch

from splittune.evaluation.prefix_operations import PrefixOperations
from splittune.inference.definition import run_blocks
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import group_segments, load_tokenizer
from splittune.protocol.activations import (
    DEFAULT_ENCODING,
    DIFFERENCE_BIT_COUNT,
    PLUS_BIT_COUNT,
    encode_passes,
    get_block_size,
)
from splittune.protocol.messages import StepPayload

STEP_TOKEN_COUNT = 32
ARRAY_NAMES = ("rows", "row_indexes", "labels", "note_lengths")


def encode_notes(job, lines):
    tokenizer = load_tokenizer(job)
    encode_segments = cache(lambda text: tokenizer.encode_segments(text, 256))
    return [note for line in lines for note in encode_segments(json.loads(line)["text"])]


def compute_block(job, notes, gemm_dtype, thread_count):
    """Return the arrays of ARRAY_NAMES. row_indexes has the row of each token, in the order of notes."""
    settings = job.load_settings()
    weights = {
        name: weight.to(gemm_dtype) if name.startswith("blocks.") and weight.ndim == 2 else weight
        for name, weight in load_base_weights(job).items()
    }
    distinct_notes = sorted({note.tobytes(): note for note in notes}.values(), key=np.ndarray.tobytes)

    def run_front(batch):
        inputs = [note[:-1] for note in batch]
        operations = PrefixOperations(settings.architecture, weights, inputs, gemm_dtype)
        hidden = operations.embed_tokens(operations.token_ids)
        hidden = run_blocks(operations, hidden, range(settings.cut_layer))
        plus, _ = encode_passes(hidden.expand(2, -1, -1).numpy(), DEFAULT_ENCODING)
        return np.frombuffer(plus, np.uint8).reshape(len(hidden), -1), operations.row_indexes

    batches, rows, row_count, note_rows = list(group_segments(distinct_notes, 2048)), [], 0, {}
    with ThreadPoolExecutor(thread_count) as executor:
        for batch, (batch_rows, indexes) in zip(batches, executor.map(run_front, batches), strict=True):
            stops = np.cumsum([len(note) - 1 for note in batch])
            parts = np.split(row_count + indexes.numpy().astype(np.int32), stops[:-1])
            note_rows.update(zip(map(np.ndarray.tobytes, batch), parts, strict=True))
            rows.append(batch_rows)
            row_count += len(batch_rows)
    return (
        np.concatenate(rows),
        np.concatenate([note_rows[note.tobytes()] for note in notes]),
        np.concatenate([note[1:] for note in notes]).astype("<i4"),
        np.array([len(note) - 1 for note in notes], "<u2"),
    )


def split_block(arrays, skipped_token_count):
    """Yield steps of about STEP_TOKEN_COUNT tokens, or of a longer note."""
    rows, row_indexes, labels, note_lengths = arrays
    block_count = rows.shape[1] // get_block_size(PLUS_BIT_COUNT)
    starts = np.append(0, note_lengths.cumsum(dtype=np.int64))
    boundaries = np.unique([*starts.searchsorted(range(0, starts[-1], STEP_TOKEN_COUNT)), len(note_lengths)])
    for first, last in itertools.pairwise(boundaries[starts[boundaries] >= skipped_token_count].tolist()):
        tokens = slice(starts[first], starts[last])
        token_count = int(tokens.stop - tokens.start)
        yield StepPayload(
            note_lengths=note_lengths[first:last].tobytes(),
            labels=labels[tokens].tobytes(),
            plus=rows[row_indexes[tokens]].tobytes(),
            minus=bytes(token_count * block_count * get_block_size(DIFFERENCE_BIT_COUNT)),
            encoding=DEFAULT_ENCODING,
            unseen_token_count=token_count,
        )


def generate_steps(
    job, path, cache_directory, block_note_count, cached_block_count, thread_count, skipped_token_count=0
):
    """Yield the steps of the shuffled notes of path. cache_directory stores the leading blocks."""
    cache_directory.mkdir(parents=True, exist_ok=True)

    @cache
    def read_lines():
        lines = path.read_bytes().splitlines()
        random.Random(0).shuffle(lines)
        return lines

    for index in itertools.count():
        paths = [cache_directory / f"{path.stem}-{index}-{name}.npy" for name in ARRAY_NAMES]
        if paths[-1].exists():
            arrays = [np.asarray(np.load(array_path, "r")) for array_path in paths]
        else:
            notes = encode_notes(job, read_lines()[index * block_note_count : (index + 1) * block_note_count])
            if not notes:
                return
            if (token_count := sum(len(note) - 1 for note in notes)) <= skipped_token_count:
                skipped_token_count -= token_count
                continue
            gemm_dtype = torch.float32 if path.stem == "heldout" else torch.bfloat16
            arrays = compute_block(job, notes, gemm_dtype, thread_count)
            for array_path, array in zip(paths, arrays if index < cached_block_count else (), strict=False):
                np.save(array_path, array)
        yield from split_block(arrays, skipped_token_count)
        skipped_token_count = max(0, skipped_token_count - len(arrays[1]))
        del arrays
